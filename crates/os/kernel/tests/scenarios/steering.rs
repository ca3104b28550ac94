//! Pausing a job, changing its priority, and retrying it after it was cancelled.

use crate::crew::{Crew, HERE, THERE};
use tablestack_protocol::jobs::{RetryJob, StopJob};
use tablestack_protocol::steering::{Change, SteerJob};
use tablestack_protocol::tasks::TaskState::{Done, Ready, Running};

fn crew() -> Crew {
    let mut crew = Crew::new();
    crew.hears_map = true;
    crew.open_job(1);
    crew
}

#[test]
fn a_paused_job_finishes_what_runs_and_starts_nothing_that_comes_later() {
    let mut crew = crew();
    let (job, [first, second]) = (crew.job, crew.submit(HERE, 1, 0));
    crew.hire(HERE, 1, 0);
    crew.command(SteerJob { job, change: Change::Pause }).unwrap();
    crew.wait(5);
    let [later] = crew.submit(THERE, 1, 0);
    crew.hire(THERE, 1, 0);
    crew.finish(first);
    crew.wait(20);
    assert_eq!(crew.states([first, second, later]), [Done, Ready, Ready]);
    crew.command(SteerJob { job, change: Change::Resume }).unwrap();
    crew.wait(5);
    assert_eq!(crew.states([second, later]), [Running; 2]);
}

#[test]
fn a_new_priority_reaches_every_task_that_waits_or_comes_later() {
    let mut crew = crew();
    let [running, rival] = crew.submit(HERE, 1, 5);
    crew.hire(HERE, 1, 0);
    crew.open_job(2);
    let first = crew.submit_of_widths(THERE, [1; 5000], 0);
    crew.command(SteerJob { job: crew.job, change: Change::Priority(6) }).unwrap();
    crew.wait(5);
    let [later] = crew.submit(HERE, 1, 0);
    assert!((first..=later).all(|task| crew.task(task).priority() == 6));
    crew.finish(running);
    crew.wait(5);
    assert_eq!((crew.states([rival]), crew.running()[0].0), ([Ready], crew.job));
}

#[test]
fn a_cancelled_job_is_retried_without_what_was_done() {
    let mut crew = crew();
    let (job, [done, stopped]) = (crew.job, crew.submit(HERE, 1, 0));
    let last = crew.submit_of_widths(HERE, [1; 5000], 0) + 4999;
    crew.hire(HERE, 1, 0);
    crew.finish(done);
    crew.command(StopJob { job, flaw: None }).unwrap();
    crew.command(RetryJob { job }).unwrap_err();
    crew.finish(stopped);
    crew.wait(5);
    crew.command(RetryJob { job }).unwrap();
    crew.wait(5);
    assert_eq!(crew.states([done, stopped]), [Done, Running]);
    crew.hire(HERE, 5000, 0);
    assert_eq!((crew.states([last]), crew.task(done).attempts, crew.running().len()), ([Running], 1, 5001));
}
