//! Calls that no correct client sends.

use crate::scenario::{JOB, Kernel, MAP, Scenario};
use tablestack_protocol::exchange::{Exchange, Opening, Worker};
use tablestack_protocol::jobs::{OpenJob, StopJob};
use tablestack_protocol::limits::{MAX_ERROR_BYTES, MAX_PATH_BYTES};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{SessionId, Time, WorkerId};

/// The first would read `/file`. Resolving the second takes time by the square of its length.
#[test]
fn a_task_that_reads_what_is_not_a_path_is_refused() {
    for path in ["elsewhere/file", &"/a".repeat(MAX_PATH_BYTES)] {
        let spec = Spec { reads: [path].into_iter().collect(), ..Spec::default() };
        let tasks = vec![NewTask { number: 0, id: "reader".into(), slots: 1, spec }];
        assert!(
            Scenario::new(1)
                .call(1, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() })
                .is_err()
        );
    }
}

#[test]
fn a_worker_that_lends_more_than_it_has_gets_no_session() {
    let (mut scenario, session) = (Scenario::new(1), SessionId { worker: WorkerId(1), stay: 1 });
    let worker =
        Worker { name: "worker".into(), node: "node".into(), slots: 1, equipment: Default::default() };
    let opening = Some(Opening { worker, at: Time(1), rests: false });
    let exchange = Exchange {
        session,
        opening,
        lent: 2,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports: Vec::new(),
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    };
    assert!(scenario.call(1, exchange).is_err());
    assert!(scenario.databases[1].os().scheduler.sessions.is_empty());
}

/// A page of jobs must fit in a frame.
#[test]
fn only_the_start_of_a_long_flaw_is_kept() {
    let mut scenario = Scenario::new(1);
    scenario.call(MAP, OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false }).unwrap();
    scenario.call(MAP, StopJob { job: JOB, flaw: Some("€".repeat(MAX_ERROR_BYTES)) }).unwrap();
    assert_eq!(scenario.job().flaw.unwrap().chars().count(), MAX_ERROR_BYTES / "€".len());
}
