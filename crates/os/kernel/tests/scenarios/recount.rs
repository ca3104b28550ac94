//! A loan that was on its way during its borrower's unsafe recovery must not be mistaken for a later one.

use crate::scenario::{Call, Kernel, Scenario, write};
use tablestack_engine::Header;
use tablestack_protocol::PartitionId;
use tablestack_protocol::files::Transact;
use tablestack_protocol::procedure::Answer;
use tablestack_protocol::streams::Trim;

const HOME: usize = 1;
const RECOVERED: usize = 2;

fn call(scenario: &mut Scenario, at: usize, call: impl Into<Call>) -> Answer {
    let answer = scenario.call(at, call);
    scenario.databases[at].check().unwrap();
    answer
}

fn write_file(scenario: &mut Scenario, at: usize, replace: bool) -> Answer {
    call(scenario, at, Transact { ops: vec![write("/file", replace)] })
}

/// Carries the oldest batch that `from` has for the other.
fn deliver_one(scenario: &mut Scenario, from: usize) {
    let to = if from == HOME { RECOVERED } else { HOME };
    let mut delivery = scenario.delivery(from, to);
    delivery.batches.truncate(1);
    let delivered = vec![(PartitionId(to as u16), delivery.first + 1)];
    if !delivery.batches.is_empty() {
        call(scenario, to, delivery).unwrap();
        call(scenario, from, Trim { delivered }).unwrap();
    }
}

#[test]
fn a_name_is_in_one_place_though_its_loan_crossed_with_an_unsafe_recovery() {
    for existed in [false, true] {
        let scenario = &mut Scenario::new(2);
        if existed {
            write_file(scenario, HOME, false).unwrap();
        }
        write_file(scenario, RECOVERED, true).unwrap_err();
        deliver_one(scenario, RECOVERED);
        scenario.entry_with(RECOVERED, Header { unsafe_recoveries: 1, ..Header::default() }, None::<Call>);
        (0..10).flat_map(|_| [RECOVERED, HOME]).for_each(|from| deliver_one(scenario, from));

        let [home, recovered] = [HOME, RECOVERED].map(|at| &scenario.databases[at].os().files);
        assert!(recovered.parked.is_empty());
        assert!(
            recovered.names.loans().iter().any(|(_, loan)| loan.held().is_some_and(|held| held.exclusive))
        );
        assert!(home.names.entries().is_empty() && !home.lent.is_empty());
        assert!(write_file(scenario, HOME, false).is_err(), "a second file of that name was made");
    }
}
