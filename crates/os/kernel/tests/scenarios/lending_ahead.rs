//! A new file is lent to the partitions where several tasks wait for its writer, unless they are down.

use crate::scenario::{Call, JOB, Kernel, Scenario, write};
use tablestack_engine::Header;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{PartitionId, SessionId, Stamp, TaskRef, Time, WorkerId};

const SESSION: SessionId = SessionId { worker: WorkerId(1), stay: 1 };

fn entry(scenario: &mut Scenario, seconds: u64, call: impl Into<Call>) {
    let time = Time(1 + seconds * 1_000_000);
    let header = Header { stamp: Stamp { time, ..Stamp::default() }, ..Header::default() };
    scenario.entry_with(1, header, [call]).remove(0).unwrap();
}

fn exchange(opening: Option<Opening>, reports: Vec<Report>) -> Exchange {
    Exchange {
        session: SESSION,
        opening,
        lent: 2,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports,
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    }
}

#[test]
fn a_file_is_not_lent_ahead_to_a_partition_that_could_not_give_it_back() {
    let scenario = &mut Scenario::new(2);
    let task = |number| NewTask { number, id: format!("{number}").into(), slots: 1, spec: Spec::default() };
    let waiting = |writer| (0..3).map(move |number| (writer, TaskRef { partition: PartitionId(2), number }));
    let (tasks, edges) = ((0..2).map(task).collect(), (0..2).flat_map(waiting).collect());
    entry(scenario, 0, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges });
    let worker =
        Worker { name: "worker".into(), node: "node".into(), slots: 2, equipment: Default::default() };
    entry(scenario, 0, exchange(Some(Opening { worker, at: Time(1), rests: false }), Vec::new()));

    // Partition 2 never answers, which is plain to see by the time of the second.
    for (lease_id, (seconds, path)) in (0..).zip([(0, "/early"), (3, "/late")]) {
        let effects = Effects { files: vec![write(path, false)], ..Effects::default() };
        let outcome = Some(Outcome::Done { result: [0; 32] });
        entry(
            scenario,
            seconds,
            exchange(None, vec![Report { lease_id, part: 0, effects, outcome, worked: None }]),
        );
    }
    let files = &scenario.databases[1].os().files;
    let lent: Vec<_> = files.lent.iter().map(|(key, _)| key.name.as_str()).collect();
    assert_eq!((files.names.entries().len(), lent), (2, vec!["early"]));
}
