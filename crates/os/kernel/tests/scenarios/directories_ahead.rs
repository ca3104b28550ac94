//! Tasks that wait for another partition's new file need not ask for the directories above it.

use crate::scenario::{JOB, Kernel, Scenario, write};
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{PartitionId, SessionId, TaskRef, Time, WorkerId};

const HOME: usize = 1;
const WRITER: usize = 2;
const READER: usize = 3;
const ALL: &[usize] = &[HOME, WRITER, READER];
const OUTPUT: &str = "/night/sample/model";

fn exchange(partition: usize, opening: Option<Opening>, reports: Vec<Report>) -> Exchange {
    let session = SessionId { worker: WorkerId(partition as u64), stay: 1 };
    Exchange {
        session,
        opening,
        lent: 8,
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

/// One task with these `reads` is running, and three wait for it elsewhere. Its partition has made `/night/sample`.
fn start(reads: &[&str]) -> Scenario {
    let mut scenario = Scenario::new(3);
    scenario.entry(HOME, [Transact { ops: vec![write("/night/reference", false)] }]);
    scenario.entry(
        WRITER,
        [Transact { ops: vec![write("/night/sample/a/in", false), write("/night/sample/b/in", false)] }],
    );
    scenario.settle(ALL);
    let task = |number, reads: &[&str], after| {
        let spec = Spec { reads: reads.iter().copied().collect(), after, ..Spec::default() };
        NewTask { number, id: format!("{number}").into(), slots: 1, spec }
    };
    let edges = (0..3).map(|number| (0, TaskRef { partition: PartitionId(READER as u16), number })).collect();
    scenario
        .entry(WRITER, [Submit { job: JOB, reuses: false, chunk: 0, tasks: vec![task(0, reads, 0)], edges }]);
    let tasks = (0..3).map(|number| task(number, &[OUTPUT], 1)).collect();
    scenario.entry(READER, [Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }]);
    for partition in [WRITER, READER] {
        let worker = Worker {
            name: format!("{partition}").into(),
            node: "node".into(),
            slots: 8,
            equipment: Default::default(),
        };
        scenario.entry(
            partition,
            [exchange(partition, Some(Opening { worker, at: Time(1), rests: false }), Vec::new())],
        );
    }
    scenario.settle(ALL);
    scenario
}

fn finish(scenario: &mut Scenario) {
    let effects = Effects { files: vec![write(OUTPUT, false)], ..Effects::default() };
    let report = Report {
        lease_id: 0,
        part: 0,
        effects,
        outcome: Some(Outcome::Done { result: [0; 32] }),
        worked: None,
    };
    scenario.entry(WRITER, [exchange(WRITER, None, vec![report])]);
}

fn readers_run(scenario: &Scenario) -> bool {
    scenario.databases.iter().for_each(|database| database.check().unwrap());
    let tasks = &scenario.databases[READER].os().scheduler.parts.get(&JOB).unwrap().tasks;
    (0..3).all(|number| tasks.get(number).unwrap().state == TaskState::Running)
}

#[test]
fn readers_start_with_the_news_if_the_output_is_beside_the_inputs() {
    let mut scenario = start(&["/night/sample/a/in", "/night/sample/b/in"]);
    finish(&mut scenario);
    scenario.deliver(WRITER, READER);
    assert!(readers_run(&scenario));
}

#[test]
fn readers_start_a_hop_later_if_it_is_elsewhere() {
    let mut scenario = start(&[]);
    finish(&mut scenario);
    for (from, to) in [(WRITER, READER), (WRITER, HOME), (HOME, READER)] {
        assert!(!readers_run(&scenario));
        scenario.deliver(from, to);
    }
    assert!(readers_run(&scenario));
}

#[test]
fn a_directory_that_was_lent_ahead_is_recalled_before_it_moves() {
    let mut scenario = start(&["/night/sample/a/in", "/night/sample/b/in"]);
    let (from, to) = ("/night/sample".parse().unwrap(), "/night/moved".parse().unwrap());
    scenario.entry(HOME, [Transact { ops: vec![FileOp::Rename { from, to, replace: false }] }]);
    scenario.settle(&[HOME, WRITER]);
    assert!(!scenario.databases[HOME].os().files.parked.is_empty());
    scenario.settle(ALL);
    assert!(scenario.databases[HOME].os().files.parked.is_empty());
}
