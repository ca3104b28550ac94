//! A task reads files of another partition without loans, and still notices when they change.

use crate::scenario::{self, Call, JOB, Kernel, Scenario};
use tablestack_engine::Header;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::files::Transact;
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{SessionId, Time, WorkerId};

const HOME: usize = 1;
const READER: usize = 2;
const ALL: &[usize] = &[1, 2, 3];

fn write(path: &str) -> Transact {
    Transact { ops: vec![scenario::write(path, true)] }
}

fn exchange(opening: Option<Opening>, reports: Vec<Report>) -> Exchange {
    let session = SessionId { worker: WorkerId(1), stay: 1 };
    Exchange {
        session,
        opening,
        lent: 64,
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

/// Has a task running for each of `reads`.
fn start(reads: &[&str]) -> Scenario {
    let mut scenario = Scenario::new(3);
    scenario.entry(HOME, [write("/d/a"), write("/d/b")]);
    let task = |(number, path): (u32, &&str)| {
        let spec = Spec { reads: [*path].into_iter().collect(), ..Spec::default() };
        NewTask { number, id: format!("{number}").into(), slots: 1, spec }
    };
    let tasks = (0..).zip(reads).map(task).collect();
    scenario.call(READER, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    let worker =
        Worker { name: "worker".into(), node: "node".into(), slots: 64, equipment: Default::default() };
    scenario.call(READER, exchange(Some(Opening { worker, at: Time(1), rests: false }), Vec::new())).unwrap();
    scenario.settle(ALL);
    scenario
}

/// Reports the first task done, and returns its state and attempts.
fn finish(scenario: &mut Scenario) -> (TaskState, u32) {
    let outcome = Some(Outcome::Done { result: [0; 32] });
    scenario
        .call(
            READER,
            exchange(
                None,
                vec![Report { lease_id: 0, part: 0, effects: Effects::default(), outcome, worked: None }],
            ),
        )
        .unwrap();
    scenario.settle(ALL);
    scenario.databases.iter().for_each(|database| database.check().unwrap());
    let task = scenario.databases[READER].os().scheduler.parts.get(&JOB).unwrap().tasks.get(0).unwrap();
    (task.state, task.attempts)
}

fn lent(scenario: &Scenario) -> Vec<&str> {
    scenario.databases[HOME].os().files.lent.iter().map(|(key, _)| key.name.as_str()).collect()
}

#[test]
fn only_a_file_that_several_tasks_read_is_lent() {
    let mut scenario = start(&["/d/a", "/d/b", "/d/b", "/d/b"]);
    assert_eq!(lent(&scenario), ["d", "b"]);
    assert_eq!(finish(&mut scenario), (TaskState::Done, 1));
}

#[test]
fn a_new_name_does_not_wait_for_the_readers() {
    let mut scenario = start(&["/d/a"]);
    scenario.entry(HOME, [write("/d/new")]);
    assert!(scenario.databases[HOME].os().files.parked.is_empty());
}

#[test]
fn a_task_runs_again_if_its_own_input_was_replaced() {
    for writer in [HOME, READER, 3] {
        for (path, outcome) in [("/d/a", (TaskState::Running, 2)), ("/d/b", (TaskState::Done, 1))] {
            let mut scenario = start(&["/d/a"]);
            scenario.entry(writer, [write(path)]);
            scenario.settle(ALL);
            assert!(scenario.databases[writer].os().files.parked.is_empty());
            assert_eq!(finish(&mut scenario), outcome, "partition {writer} replaced {path}");
        }
    }
}

#[test]
fn a_write_wakes_if_the_reader_bits_expire_in_the_entry_that_parked_it() {
    let mut scenario = start(&["/d/a"]);
    finish(&mut scenario);
    scenario.entry_with(HOME, Header { ticks: u8::MAX, ..Header::default() }, None::<Call>);
    scenario.deliver(HOME, READER);
    let has_expired = scenario.delivery(READER, HOME);
    let answers = scenario.entry(HOME, [write("/d/a").into(), Call::from(has_expired)]);
    assert!(answers[0].is_err() && scenario.databases[HOME].os().files.parked.is_empty());
}

#[test]
fn a_task_with_more_inputs_than_are_asked_for_at_once_gets_the_latest_of_each() {
    let paths: Vec<_> = (0..40_000).map(|number| format!("/d/{number}")).collect();
    for rounds_before_a_change in 0..6 {
        let mut scenario = Scenario::new(3);
        scenario.entry(HOME, paths.iter().map(|path| write(path)));
        let spec = Spec { reads: paths.iter().map(String::as_str).collect(), ..Spec::default() };
        let tasks = vec![NewTask { number: 0, id: "reader".into(), slots: 1, spec }];
        scenario
            .call(READER, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() })
            .unwrap();
        let worker =
            Worker { name: "worker".into(), node: "node".into(), slots: 64, equipment: Default::default() };
        scenario
            .call(READER, exchange(Some(Opening { worker, at: Time(1), rests: false }), Vec::new()))
            .unwrap();
        for (from, to) in [(READER, HOME), (HOME, READER)].repeat(rounds_before_a_change) {
            scenario.deliver(from, to);
        }
        let had_started = scenario.databases[READER].os().scheduler.parts[&JOB].leases > 0;
        scenario.entry(HOME, [write("/d/0")]);
        scenario.settle(ALL);
        let expected = if had_started { (TaskState::Running, 2) } else { (TaskState::Done, 1) };
        assert_eq!(finish(&mut scenario), expected, "after {rounds_before_a_change} rounds");
    }
}
