//! A task reads files of another partition without loans, and still notices when they change.

use crate::story::{self, JOB, Story};
use tablestack_kernel::Header;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::files::Transact;
use tablestack_protocol::procedures::Call;
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{GrantId, Time, WorkerId};

const HOME: usize = 1;
const READER: usize = 2;
const ALL: &[usize] = &[1, 2, 3];

fn write(path: &str) -> Transact {
    Transact { ops: vec![story::write(path, true)] }
}

fn exchange(opening: Option<Opening>, reports: Vec<Report>) -> Exchange {
    let grant = GrantId { worker: WorkerId(1), stay: 1 };
    Exchange { grant, opening, lent: 64, leaving: false, resend_from: None, renewals: 0, reports }
}

/// Has a task running for each of `reads`.
fn start(reads: &[&str]) -> Story {
    let mut story = Story::new(3);
    story.entry(HOME, [write("/d/a"), write("/d/b")]);
    let task = |(number, path): (u32, &&str)| {
        let spec = Spec { reads: [*path].into_iter().collect(), ..Spec::default() };
        NewTask { number, id: format!("{number}").into(), slots: 1, spec }
    };
    let tasks = (0..).zip(reads).map(task).collect();
    story.call(READER, Submit { job: JOB, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    let worker = Worker { name: "worker".into(), node: "node".into(), slots: 64 };
    story.call(READER, exchange(Some(Opening { worker, at: Time(1) }), Vec::new())).unwrap();
    story.settle(ALL);
    story
}

/// Reports the first task done, and returns its state and attempts.
fn finish(story: &mut Story) -> (TaskState, u32) {
    let outcome = Some(Outcome::Done { result: [0; 32] });
    story
        .call(
            READER,
            exchange(None, vec![Report { ticket: 0, part: 0, effects: Effects::default(), outcome }]),
        )
        .unwrap();
    story.settle(ALL);
    story.kernels.iter().for_each(|kernel| kernel.check().unwrap());
    let task = story.kernels[READER].scheduler.parts.get(&JOB).unwrap().tasks.get(0).unwrap();
    (task.state, task.attempts)
}

fn lent(story: &Story) -> Vec<&str> {
    story.kernels[HOME].files.lent.iter().map(|(key, _)| key.name.as_str()).collect()
}

#[test]
fn only_a_file_that_several_tasks_read_is_lent() {
    let mut story = start(&["/d/a", "/d/b", "/d/b", "/d/b"]);
    assert_eq!(lent(&story), ["d", "b"]);
    assert_eq!(finish(&mut story), (TaskState::Done, 1));
}

#[test]
fn a_new_name_does_not_wait_for_the_readers() {
    let mut story = start(&["/d/a"]);
    story.entry(HOME, [write("/d/new")]);
    assert!(story.kernels[HOME].files.parked.is_empty());
}

#[test]
fn a_task_runs_again_if_its_own_input_was_replaced() {
    for writer in [HOME, READER, 3] {
        for (path, outcome) in [("/d/a", (TaskState::Running, 2)), ("/d/b", (TaskState::Done, 1))] {
            let mut story = start(&["/d/a"]);
            story.entry(writer, [write(path)]);
            story.settle(ALL);
            assert!(story.kernels[writer].files.parked.is_empty());
            assert_eq!(finish(&mut story), outcome, "partition {writer} replaced {path}");
        }
    }
}

#[test]
fn a_write_wakes_if_the_seal_comes_back_in_the_entry_that_parked_it() {
    let mut story = start(&["/d/a"]);
    finish(&mut story);
    for _ in 0..2 {
        story.kernels[READER].begin(Header { ticks: u8::MAX, ..Header::default() });
        story.kernels[READER].finish();
    }
    let seal_comes_back = story.delivery(READER, HOME);
    story.entry(HOME, [write("/d/a").into(), Call::from(seal_comes_back)]);
    let files = &story.kernels[HOME].files;
    assert!(files.sealed.is_empty() && files.parked.is_empty());
}

#[test]
fn a_task_with_more_inputs_than_are_asked_for_at_once_gets_the_latest_of_each() {
    let paths: Vec<_> = (0..40_000).map(|number| format!("/d/{number}")).collect();
    for rounds_before_a_change in 0..6 {
        let mut story = Story::new(3);
        story.entry(HOME, paths.iter().map(|path| write(path)));
        let spec = Spec { reads: paths.iter().map(String::as_str).collect(), ..Spec::default() };
        let tasks = vec![NewTask { number: 0, id: "reader".into(), slots: 1, spec }];
        story.call(READER, Submit { job: JOB, chunk: 0, tasks, edges: Vec::new() }).unwrap();
        let worker = Worker { name: "worker".into(), node: "node".into(), slots: 64 };
        story.call(READER, exchange(Some(Opening { worker, at: Time(1) }), Vec::new())).unwrap();
        for (from, to) in [(READER, HOME), (HOME, READER)].repeat(rounds_before_a_change) {
            story.deliver(from, to);
        }
        let had_started = story.kernels[READER].scheduler.parts[&JOB].leases > 0;
        story.entry(HOME, [write("/d/0")]);
        story.settle(ALL);
        let expected = if had_started { (TaskState::Running, 2) } else { (TaskState::Done, 1) };
        assert_eq!(finish(&mut story), expected, "after {rounds_before_a_change} rounds");
    }
}
