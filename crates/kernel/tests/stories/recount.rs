//! A loan that was on its way when its borrower was forced must not be mistaken for a later one.

use crate::story::{Story, write};
use tablestack_kernel::Header;
use tablestack_protocol::PartitionId;
use tablestack_protocol::files::Transact;
use tablestack_protocol::procedures::{Answer, Call};
use tablestack_protocol::streams::Trim;

const HOME: usize = 1;
const FORCED: usize = 2;

fn call(story: &mut Story, at: usize, call: impl Into<Call>) -> Answer {
    let answer = story.call(at, call);
    story.kernels[at].check().unwrap();
    answer
}

fn write_file(story: &mut Story, at: usize, replace: bool) -> Answer {
    call(story, at, Transact { ops: vec![write("/file", replace)] })
}

/// Carries the oldest parcel that `from` has for the other.
fn deliver_one(story: &mut Story, from: usize) {
    let to = if from == HOME { FORCED } else { HOME };
    let mut delivery = story.delivery(from, to);
    delivery.parcels.truncate(1);
    let delivered = vec![(PartitionId(to as u16), delivery.first + 1)];
    if !delivery.parcels.is_empty() {
        call(story, to, delivery).unwrap();
        call(story, from, Trim { delivered }).unwrap();
    }
}

#[test]
fn a_name_is_in_one_place_though_its_loan_crossed_with_a_forcing() {
    for existed in [false, true] {
        let story = &mut Story::new(2);
        if existed {
            write_file(story, HOME, false).unwrap();
        }
        write_file(story, FORCED, true).unwrap_err();
        deliver_one(story, FORCED);
        story.entry_with(FORCED, Header { forced: 1, ..Header::default() }, None::<Call>);
        (0..10).flat_map(|_| [FORCED, HOME]).for_each(|from| deliver_one(story, from));

        let [home, forced] = [HOME, FORCED].map(|at| &story.kernels[at].files);
        assert!(forced.parked.is_empty());
        assert!(forced.loans.iter().any(|(_, loan)| loan.held().is_some_and(|held| held.exclusive)));
        assert!(home.entries.is_empty() && !home.lent.is_empty());
        assert!(write_file(story, HOME, false).is_err(), "a second file of that name was made");
    }
}
