//! What calls leave behind stays in proportion to their weight, however they are aimed.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, Kernel, MAP, Scenario, write};
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::exchange::{Exchange, Opening, Worker};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::growing::{BeginJob, CloseJob, ReadEndings};
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::jobs::{JobState, OpenJob, RemoveJob, StopJob};
use tablestack_protocol::limits::{
    CRAMPED_DIVISOR, MAILBOX_MESSAGES, MAX_TASK_NUMBER, MAX_WORKER_ROWS, PAGE_ROWS,
};
use tablestack_protocol::mail::{Body, SendMail, Step};
use tablestack_protocol::procedure::{CallId, Invocation};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{Inode, JobId, PartitionId, Refusal, SessionId, TaskRef, Time, WorkerId};
use tablestack_tables::MemoryPages;

const HOME: usize = 1;
const BORROWER: usize = 2;

fn with_open_job() -> Scenario {
    let mut scenario = Scenario::new(2);
    scenario.call(MAP, OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false }).unwrap();
    scenario.settle(&[MAP, 1, 2]);
    scenario
}

fn tick(scenario: &mut Scenario, at: usize) {
    scenario.entry_with(at, Header { ticks: 1, ..*scenario.databases[at].header() }, None::<Call>);
}

/// A page of names that do not exist, and whose home is [`HOME`].
fn peeks(round: usize) -> Transact {
    let peek = |name| FileOp::Peek { directory: Inode::ROOT, name: format!("{round}-{name}").into() };
    Transact { ops: (0..PAGE_ROWS).map(peek).collect() }
}

#[test]
fn a_task_that_is_mentioned_costs_one_row_whatever_its_number() {
    let mut scenario = with_open_job();
    let far_apart = || (1..=1000).map(|row| row * (MAX_TASK_NUMBER / 1001));
    let receivers = far_apart().map(|number| TaskRef { partition: PartitionId(2), number });
    let edges = far_apart().zip(receivers).collect();
    scenario.call(1, Submit { job: JOB, reuses: false, chunk: 0, tasks: Vec::new(), edges }).unwrap();
    assert_eq!(scenario.databases[1].os().scheduler.parts[&JOB].tasks.iter_from(0).count(), 1000);

    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.call(MAP, RemoveJob { job: JOB }).unwrap();
    scenario.settle(&[MAP, 1, 2]);
    (0..200).for_each(|_| tick(&mut scenario, 1));
    assert!(scenario.databases[1].os().scheduler.parts.is_empty());
}

#[test]
fn a_job_has_no_part_where_it_has_no_tasks_and_ends_all_the_same() {
    let has_parts = |scenario: &Scenario| {
        scenario.databases.iter().any(|database| !database.os().scheduler.parts.is_empty())
    };
    let mut scenario = with_open_job();
    assert!(!has_parts(&scenario));
    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.settle(&[MAP, 1, 2]);
    assert!(scenario.job().settled && !has_parts(&scenario));
    let late =
        scenario.call(1, Submit { job: JOB, reuses: false, chunk: 0, tasks: Vec::new(), edges: Vec::new() });
    assert_eq!(late, Err(JobRefusal::Is(JobState::Cancelled).into()));
    scenario.call(MAP, RemoveJob { job: JOB }).unwrap();
    scenario.settle(&[MAP, 1, 2]);
    assert!(!has_parts(&scenario) && scenario.databases[1].os().scheduler.empty_parts.is_empty());

    let mut scenario = Scenario::new(2);
    scenario
        .call(MAP, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
        .unwrap();
    scenario.settle(&[MAP, 1, 2]);
    assert!(scenario.databases[1].ask(&ReadEndings { job: JOB, from: 0, wait: false }).is_ok());
    scenario.call(MAP, CloseJob { job: JOB }).unwrap();
    scenario.settle(&[MAP, 1, 2]);
    assert!(scenario.job().state == JobState::Done && !has_parts(&scenario));
}

#[test]
fn a_freeze_copies_no_part_until_that_changes() {
    let mut scenario = with_open_job();
    let chunk = |number| {
        let tasks =
            vec![NewTask { number, id: format!("t{number}").into(), slots: 1, spec: Spec::default() }];
        Submit { job: JOB, reuses: false, chunk: number, tasks, edges: Vec::new() }
    };
    scenario.call(1, chunk(0)).unwrap();
    let snapshot = scenario.databases[1].clone();
    assert!(std::ptr::eq(
        &*snapshot.os().scheduler.parts[&JOB],
        &*scenario.databases[1].os().scheduler.parts[&JOB]
    ));
    scenario.call(1, chunk(1)).unwrap();
    assert_eq!(snapshot.os().scheduler.parts[&JOB].progress.tasks, 1);
}

#[test]
fn a_small_job_that_has_ended_is_one_page_that_is_saved_once() {
    const JOBS: u32 = 100;
    let (mut scenario, mut disk) = (Scenario::new(1), MemoryPages::default());
    let pages_of_nothing = MemoryPages::default().save(&scenario.databases[1]);
    for job in (1..=JOBS).map(JobId) {
        scenario
            .call(MAP, OpenJob { name: job.to_string().into(), block_lines: 1, user: None, reuses: false })
            .unwrap();
        scenario.settle(&[MAP, 1]);
        let tasks = vec![NewTask { number: 0, id: "task".into(), slots: 1, spec: Spec::default() }];
        scenario.call(1, Submit { job, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
        if job.0.is_multiple_of(2) {
            scenario.call(MAP, StopJob { job, flaw: None }).unwrap();
        }
    }
    scenario.settle(&[MAP, 1]);
    let worker = Puppet::hire(&mut scenario, 1, JOBS);
    for lease in worker.leases(&scenario) {
        worker.report(&mut scenario, &lease, 0, Default::default(), DONE);
    }
    scenario.settle(&[MAP, 1]);
    assert_eq!(scenario.databases[1].os().scheduler.all_time().done, u64::from(JOBS / 2));
    assert!(disk.save(&scenario.databases[1]) < pages_of_nothing + 2 * u64::from(JOBS));
    assert!(disk.save(&scenario.databases[1]) < pages_of_nothing + u64::from(JOBS / 2));

    scenario.databases[1] = Database::blank(&OS);
    disk.load_into(&mut scenario.databases[1]).unwrap();
    assert_eq!(scenario.databases[1].os().scheduler.task(JOB, 0).unwrap().id, "task");
    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.call(MAP, RemoveJob { job: JOB }).unwrap();
    scenario.settle(&[MAP, 1]);
    assert!(!scenario.databases[1].os().scheduler.parts.contains_key(&JOB));
}

#[test]
fn lookups_leave_few_loans_behind() {
    let mut scenario = Scenario::new(2);
    for round in 0..10 {
        assert_eq!(scenario.call(BORROWER, peeks(round)), Err(Refusal::Parked));
        scenario.settle(&[HOME, BORROWER]);
    }
    assert!(scenario.databases[BORROWER].os().files.names.loans().len() < PAGE_ROWS);
    assert!(scenario.databases[HOME].os().files.lent.len() < PAGE_ROWS);
    scenario.databases.iter().for_each(|database| database.check().unwrap());
}

#[test]
fn only_so_many_lookups_wait_for_a_silent_partition_and_they_keep_nobody_out() {
    let mut scenario = Scenario::new(2);
    let answers = scenario.entry(BORROWER, (0..10).map(peeks));
    assert_eq!((&answers[0], &answers[9]), (&Err(Refusal::Parked), &Err(Refusal::Busy)));
    for op in [FileOp::Stat { path: "/light".parse().unwrap() }, write("/new", false)] {
        assert_eq!(scenario.call(BORROWER, Transact { ops: vec![op] }), Err(Refusal::Parked));
    }
    scenario.settle(&[HOME, BORROWER]);
    assert_eq!(scenario.call(BORROWER, peeks(10)), Err(Refusal::Parked));
}

#[test]
fn the_answers_of_lookups_do_not_displace_those_of_changes() {
    let mut scenario = Scenario::new(2);
    let change = Transact { ops: vec![write("/file", false)] };
    let change = Invocation::new(Some(CallId { at: Time(0), nonce: 0 }), &change);
    let repeat = |scenario: &mut Scenario| scenario.databases[BORROWER].call(&change.0, None).map(drop);
    assert_eq!(repeat(&mut scenario), Err(Refusal::Parked));
    // A refusal quotes its path, and a cramped store keeps only a few megabytes of answers.
    let missing = |round| format!("/{round}{}", "/a".repeat(2000)).parse().unwrap();
    scenario.entry_with(
        BORROWER,
        Header { held: true, ..*scenario.databases[BORROWER].header() },
        None::<Call>,
    );
    for round in 0..2000 {
        scenario.call(BORROWER, Transact { ops: vec![FileOp::Stat { path: missing(round) }] }).unwrap_err();
        scenario.deliver(BORROWER, HOME);
        scenario.deliver(HOME, BORROWER);
        tick(&mut scenario, BORROWER);
    }
    assert_eq!(repeat(&mut scenario), Ok(()));
}

#[test]
fn a_cramped_partition_takes_only_so_many_new_workers() {
    let opening = |id| {
        let worker =
            Worker { name: "worker".into(), node: "node".into(), slots: 1, equipment: Default::default() };
        let (session, opening) = (
            SessionId { worker: WorkerId(id), stay: 1 },
            Some(Opening { worker, at: Time(1), rests: false }),
        );
        Exchange {
            session,
            opening,
            lent: 1,
            reserve: 0,
            leaving: false,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports: vec![],
            lent_amounts: Default::default(),
            widest_elsewhere: 0,
        }
    };
    let most = MAX_WORKER_ROWS / CRAMPED_DIVISOR;
    let cramped = Header { held: true, ..Header::default() };
    let answers = Scenario::new(1).entry_with(1, cramped, (0..=most as u64).map(opening));
    assert_eq!(answers.iter().position(Result::is_err), Some(most));
}

#[test]
fn a_full_mailbox_cannot_fill_itself_further() {
    let mut scenario = Scenario::new(1);
    let step = |version, consume, sends| {
        let sends = vec![("box".into(), Body::Inline(Default::default())); sends];
        Step { mailbox: "box".into(), version, consume, state: Default::default(), sends }
    };
    let bodies = vec![Body::Inline(Default::default()); MAILBOX_MESSAGES as usize];
    scenario.call(1, SendMail { sender: "sender".into(), mailbox: "box".into(), bodies }).unwrap();
    assert!(matches!(scenario.call(1, step(0, 1, 2)), Err(Refusal::Full(_))));
    assert!(scenario.call(1, step(0, 1, 1)).is_ok());
}
