//! A backup is restored under a worker that runs on.

use crate::story::{JOB, Story};
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{GrantId, Refusal, Time, WorkerId, codec};

/// The answer of an exchange of a worker with one slot, which opens its stay if it has had none.
fn exchange(story: &mut Story, renewals: u64, reports: Vec<Report>) -> Result<u64, Refusal> {
    let grant = GrantId { worker: WorkerId(1), stay: 1 };
    let worker = Worker { name: "worker".into(), node: "node".into(), slots: 1 };
    let opening = (renewals == 0).then_some(Opening { worker, at: Time(1) });
    let exchange = Exchange { grant, opening, lent: 1, leaving: false, resend_from: None, renewals, reports };
    story.call(1, exchange).map(|answer| codec::decode(&answer).unwrap())
}

fn submit(story: &mut Story, id: &str) {
    let tasks = vec![NewTask { number: 0, id: id.into(), slots: 1, spec: Spec::default() }];
    story.call(1, Submit { job: JOB, chunk: 0, tasks, edges: Vec::new() }).unwrap();
}

#[test]
fn a_result_from_an_undone_history_is_not_taken_for_the_task_that_has_its_ticket_now() {
    let mut story = Story::new(1);
    let renewals = exchange(&mut story, 0, Vec::new()).unwrap();
    let backup = story.kernels.clone();
    submit(&mut story, "undone");
    let renewals = exchange(&mut story, renewals, Vec::new()).unwrap();

    story.kernels = backup;
    submit(&mut story, "other");
    let outcome = Some(Outcome::Done { result: [1; 32] });
    let report = Report { ticket: 0, part: 0, effects: Effects::default(), outcome };
    let answer = exchange(&mut story, renewals, vec![report]);
    let part = story.kernels[1].scheduler.parts.get(&JOB).unwrap();
    assert_eq!((part.leases, part.progress.done, answer), (1, 0, Err(Refusal::GrantUndone)));
}

#[test]
fn a_stay_that_began_after_the_backup_is_undone_too() {
    let mut story = Story::new(1);
    let backup = story.kernels.clone();
    let renewals = exchange(&mut story, 0, Vec::new()).unwrap();
    story.kernels = backup;
    assert_eq!(exchange(&mut story, renewals, Vec::new()), Err(Refusal::GrantUndone));
}
