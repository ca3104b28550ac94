//! News of a retry reaches a job's partitions at different times.

use crate::story::{JOB, MAP, Story};
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::growing::{
    Additions, BeginJob, CloseJob, Ending, FindEnding, Grow, NamedTask, Yield, home,
};
use tablestack_protocol::jobs::{AwaitRound, JobState, RetryJob};
use tablestack_protocol::{GrantId, Name, PartitionId, Refusal, Time, WorkerId, codec};

const ALL: &[usize] = &[MAP, 1, 2];

fn task(id: &Name, after: &[Name]) -> NamedTask {
    let (id, after, reads, work) = (id.clone(), after.to_vec(), Default::default(), Default::default());
    NamedTask { id, slots: 1, priority: 0, retries: 0, after, reads, work }
}

/// A new worker comes, ends the task that it is given, if any, and leaves.
fn work(story: &mut Story, at: usize, outcome: &Outcome, tasks: Vec<NamedTask>) {
    let grant = GrantId { worker: WorkerId(story.kernels[at].scheduler.visitors.len() as u64), stay: 1 };
    let exchange = Exchange {
        grant,
        opening: None,
        lent: 1,
        leaving: false,
        resend_from: None,
        renewals: 0,
        reports: vec![],
    };
    let opening =
        Opening { worker: Worker { name: "worker".into(), node: "node".into(), slots: 1 }, at: Time(1) };
    story.call(at, Exchange { opening: Some(opening), ..exchange.clone() }).unwrap();
    let yields = Yield { value: None, additions: Additions { constants: Vec::new(), tasks } };
    let effects = Effects { yields: Some(Box::new(yields)), ..Effects::default() };
    let report = Report { ticket: 0, part: 0, effects, outcome: Some(outcome.clone()) };
    story.call(at, Exchange { leaving: true, reports: vec![report], ..exchange }).unwrap();
}

#[test]
fn a_new_task_is_not_skipped_for_a_failure_that_is_being_retried() {
    let mut story = Story::new(2);
    story.call(MAP, BeginJob { name: "job".into() }).unwrap();
    story.settle(ALL);
    let homes = story.job().partitions;
    let id_at = |at: u16, stem: &str| {
        let mut ids = (0..).map(|number| Name::from(format!("{stem}-{number}")));
        ids.find(|id| home(&homes, id) == PartitionId(at)).unwrap()
    };
    let (parent, child, other) = (id_at(1, "parent"), id_at(1, "child"), id_at(2, "other"));
    let (failed, done) = (Outcome::Failed { error: "not yet".into() }, Outcome::Done { result: [0; 32] });

    let additions = Additions { constants: Vec::new(), tasks: vec![task(&parent, &[]), task(&other, &[])] };
    story.call(1, Grow { job: JOB, additions }).unwrap();
    story.call(MAP, CloseJob { job: JOB }).unwrap();
    for at in [1, 2] {
        story.settle(ALL);
        work(&mut story, at, &failed, Vec::new());
    }
    story.settle(ALL);

    story.call(MAP, RetryJob { job: JOB }).unwrap();
    story.deliver(MAP, 1);
    work(&mut story, 1, &done, vec![task(&child, &[other])]);
    // Partition 2 hears of the retry, and of the child, before it has revived its task.
    story.entry(2, [story.delivery(MAP, 2), story.delivery(1, 2)]);
    for at in [2, 1] {
        work(&mut story, at, &done, Vec::new());
        story.settle(ALL);
    }
    let job = story.job();
    assert_eq!((job.state, job.progress.done, job.progress.skipped), (JobState::Done, 3, 0));
}

#[test]
fn a_partition_that_has_heard_of_a_retry_tells_no_old_failure() {
    // More than one entry revives.
    const TASKS: usize = 50_000;
    let mut story = Story::new(1);
    story.call(MAP, BeginJob { name: "job".into() }).unwrap();
    story.settle(&[MAP, 1]);
    let first = [Name::from("first")];
    let mut tasks = vec![task(&first[0], &[])];
    tasks.extend((1..=TASKS).map(|number| task(&number.to_string().into(), &first)));
    story.call(1, Grow { job: JOB, additions: Additions { constants: Vec::new(), tasks } }).unwrap();
    story.call(MAP, CloseJob { job: JOB }).unwrap();
    work(&mut story, 1, &Outcome::Failed { error: "not yet".into() }, Vec::new());
    while story.job().state == JobState::Running {
        story.settle(&[MAP, 1]);
    }

    let round = codec::decode(&story.call(MAP, RetryJob { job: JOB }).unwrap()).unwrap();
    let has_heard = |story: &Story| story.kernels[1].read(&AwaitRound { job: JOB, round }.into()).map(drop);
    assert_eq!(has_heard(&story), Err(Refusal::NotYet));
    story.deliver(MAP, 1);
    assert_eq!((has_heard(&story), story.kernels[1].has_chores()), (Ok(()), true));
    let found = story.kernels[1].read(&FindEnding { job: JOB, id: TASKS.to_string().into() }.into());
    assert!(codec::decode::<Option<Ending>>(&found.unwrap()).unwrap().is_none());
}
