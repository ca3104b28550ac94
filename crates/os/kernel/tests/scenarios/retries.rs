//! News of a retry reaches a job's partitions at different times.

use crate::scenario::{Call, JOB, Kernel, MAP, Scenario};
use tablestack_engine::Header;
use tablestack_protocol::exchange::{Blame, Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::growing::{
    Additions, BeginJob, CloseJob, Ending, FindEnding, Grow, NamedTask, Yield, home,
};
use tablestack_protocol::jobs::{AwaitRound, JobRefusal, JobState, RetryJob, StopJob};
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{Name, PartitionId, Refusal, SessionId, Time, WorkerId, codec};

const ALL: &[usize] = &[MAP, 1, 2];

fn task(id: &Name, after: &[Name]) -> NamedTask {
    let (id, after, reads, work) = (id.clone(), after.to_vec(), Default::default(), Default::default());
    NamedTask {
        id,
        slots: 1,
        priority: 0,
        retries: 0,
        after,
        reads,
        work,
        needs: Default::default(),
        terms: Default::default(),
    }
}

/// A new worker comes, ends the task that it is given, if any, and leaves.
fn work(scenario: &mut Scenario, at: usize, outcome: &Outcome, tasks: Vec<NamedTask>) {
    let session = SessionId {
        worker: WorkerId(scenario.databases[at].os().scheduler.worker_rows.len() as u64),
        stay: 1,
    };
    let exchange = Exchange {
        session,
        opening: None,
        lent: 1,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports: vec![],
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    };
    let opening = Opening {
        worker: Worker {
            name: "worker".into(),
            node: "node".into(),
            slots: 1,
            equipment: Default::default(),
        },
        at: Time(1),
        rests: false,
    };
    scenario.call(at, Exchange { opening: Some(opening), ..exchange.clone() }).unwrap();
    let yields = Yield { value: None, additions: Additions { constants: Vec::new(), tasks } };
    let effects = Effects { yields: Some(Box::new(yields)), ..Effects::default() };
    let report = Report { lease_id: 0, part: 0, effects, outcome: Some(outcome.clone()), worked: None };
    scenario.call(at, Exchange { leaving: true, reports: vec![report], ..exchange }).unwrap();
}

#[test]
fn a_new_task_is_not_skipped_for_a_failure_that_is_being_retried() {
    let mut scenario = Scenario::new(2);
    scenario
        .call(MAP, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
        .unwrap();
    scenario.settle(ALL);
    let homes = scenario.job().partitions;
    let id_at = |at: u16, stem: &str| {
        let mut ids = (0..).map(|number| Name::from(format!("{stem}-{number}")));
        ids.find(|id| home(&homes, id) == PartitionId(at)).unwrap()
    };
    let (parent, child, other) = (id_at(1, "parent"), id_at(1, "child"), id_at(2, "other"));
    let (failed, done) =
        (Outcome::Failed { error: "not yet".into(), blame: Blame::Task }, Outcome::Done { result: [0; 32] });

    let additions = Additions { constants: Vec::new(), tasks: vec![task(&parent, &[]), task(&other, &[])] };
    scenario.call(1, Grow { job: JOB, additions }).unwrap();
    scenario.call(MAP, CloseJob { job: JOB }).unwrap();
    for at in [1, 2] {
        scenario.settle(ALL);
        work(&mut scenario, at, &failed, Vec::new());
    }
    scenario.settle(ALL);

    scenario.call(MAP, RetryJob { job: JOB }).unwrap();
    scenario.deliver(MAP, 1);
    work(&mut scenario, 1, &done, vec![task(&child, &[other])]);
    // Partition 2 hears of the retry, and of the child, before it has revived its task.
    scenario.entry(2, [scenario.delivery(MAP, 2), scenario.delivery(1, 2)]);
    for at in [2, 1] {
        work(&mut scenario, at, &done, Vec::new());
        scenario.settle(ALL);
    }
    let job = scenario.job();
    assert_eq!((job.state, job.progress.done, job.progress.skipped), (JobState::Done, 3, 0));
}

/// More tasks than one entry revives.
const TASKS: usize = 50_000;

/// One task has failed, and [`TASKS`] others were skipped for that.
fn large_failed_job() -> Scenario {
    let mut scenario = Scenario::new(1);
    scenario
        .call(MAP, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
        .unwrap();
    scenario.settle(&[MAP, 1]);
    let first = [Name::from("first")];
    let mut tasks = vec![task(&first[0], &[])];
    tasks.extend((1..=TASKS).map(|number| task(&number.to_string().into(), &first)));
    scenario.call(1, Grow { job: JOB, additions: Additions { constants: Vec::new(), tasks } }).unwrap();
    scenario.call(MAP, CloseJob { job: JOB }).unwrap();
    work(&mut scenario, 1, &Outcome::Failed { error: "not yet".into(), blame: Blame::Task }, Vec::new());
    while scenario.job().state == JobState::Running {
        scenario.settle(&[MAP, 1]);
    }
    scenario
}

#[test]
fn a_partition_that_has_heard_of_a_retry_tells_no_old_failure() {
    let mut scenario = large_failed_job();
    let round = codec::decode(&scenario.call(MAP, RetryJob { job: JOB }).unwrap()).unwrap();
    let has_heard =
        |scenario: &Scenario| scenario.databases[1].ask(&AwaitRound { job: JOB, round }).map(drop);
    assert_eq!(has_heard(&scenario), Err(Refusal::NotYet));
    scenario.deliver(MAP, 1);
    assert_eq!((has_heard(&scenario), scenario.databases[1].has_chores()), (Ok(()), true));
    let found = scenario.databases[1].ask(&FindEnding { job: JOB, id: TASKS.to_string().into() });
    assert!(codec::decode::<Option<Ending>>(&found.unwrap()).unwrap().is_none());
}

/// How many of the job's tasks on a partition are shown in a state.
fn count(scenario: &Scenario, at: usize, state: TaskState) -> usize {
    let part = &scenario.databases[at].os().scheduler.parts[&JOB];
    part.tasks.iter_from(0).filter(|(_, task)| task.is_defined() && part.state_of(task) == state).count()
}

#[test]
fn the_counts_agree_with_the_rows_during_a_retry_and_after_it_is_cancelled() {
    let mut scenario = large_failed_job();
    assert_eq!(count(&scenario, 1, TaskState::Skipped), TASKS);
    scenario.call(MAP, RetryJob { job: JOB }).unwrap();
    scenario.deliver(MAP, 1);
    assert!(scenario.databases[1].has_chores());
    assert_eq!(count(&scenario, 1, TaskState::Waiting), TASKS);

    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.settle(&[MAP, 1]);
    assert_eq!(scenario.job().progress.skipped, 0);
    assert_eq!(count(&scenario, 1, TaskState::Cancelled), TASKS + 1);
    scenario.databases[1].check().unwrap();
}

#[test]
fn the_parts_of_a_retry_that_the_map_partition_has_lost_are_stopped() {
    let mut scenario = large_failed_job();
    let earlier = scenario.databases[MAP].clone();
    scenario.call(MAP, RetryJob { job: JOB }).unwrap();
    scenario.drain(&[MAP, 1]);
    scenario.recover(MAP, earlier, 1);
    for _ in 0..3 {
        scenario.drain(&[MAP, 1]);
        scenario.entry_with(1, Header { ticks: 2, ..Header::default() }, None::<Call>);
    }
    assert_eq!((scenario.job().state, scenario.job().settled), (JobState::Cancelled, true));
    assert_eq!(count(&scenario, 1, TaskState::Cancelled), TASKS + 1);
}

#[test]
fn a_saved_task_gets_its_row_though_its_job_is_cancelled_while_it_is_on_its_way() {
    let mut scenario = Scenario::new(2);
    scenario
        .call(MAP, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
        .unwrap();
    scenario.settle(ALL);
    let tasks = (0..20).map(|number| task(&number.to_string().into(), &[])).collect();
    scenario.call(1, Grow { job: JOB, additions: Additions { constants: Vec::new(), tasks } }).unwrap();
    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.deliver(MAP, 2);
    scenario.settle(ALL);
    assert_eq!([1, 2].map(|at| count(&scenario, at, TaskState::Cancelled)).iter().sum::<usize>(), 20);
    assert_eq!(scenario.job().progress.tasks, 20);
}

#[test]
fn a_job_that_a_partition_may_have_forgotten_is_not_retried_or_else_is_cancelled_and_settles() {
    for retried_before in [false, true] {
        let mut scenario = Scenario::new(1);
        let earlier = scenario.databases[1].clone();
        scenario
            .call(MAP, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
            .unwrap();
        scenario.settle(&[MAP, 1]);
        let additions = Additions { constants: Vec::new(), tasks: vec![task(&"only".into(), &[])] };
        scenario.call(1, Grow { job: JOB, additions }).unwrap();
        scenario.call(MAP, CloseJob { job: JOB }).unwrap();
        work(&mut scenario, 1, &Outcome::Failed { error: "no".into(), blame: Blame::Task }, Vec::new());
        scenario.settle(&[MAP, 1]);
        if retried_before {
            scenario.call(MAP, RetryJob { job: JOB }).unwrap();
            scenario.settle(&[MAP, 1]);
        }

        scenario.recover(1, earlier, 1);
        scenario.settle(&[MAP, 1]);
        let refusal = scenario.call(MAP, RetryJob { job: JOB }).unwrap_err();
        assert!(refusal.is(match retried_before {
            true => JobRefusal::Is(JobState::Cancelled),
            false => JobRefusal::MayLackTasks,
        }));
        assert!(scenario.job().settled);
    }
}
