//! Calls that no correct client sends.

use crate::story::{JOB, MAP, Story};
use tablestack_protocol::exchange::{Exchange, Opening, Worker};
use tablestack_protocol::jobs::{OpenJob, StopJob};
use tablestack_protocol::limits::{MAX_ERROR_BYTES, MAX_PATH_BYTES};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{GrantId, Time, WorkerId};

/// The first would read `/file`. Resolving the second takes time by the square of its length.
#[test]
fn a_task_that_reads_what_is_not_a_path_is_refused() {
    for path in ["elsewhere/file", &"/a".repeat(MAX_PATH_BYTES)] {
        let spec = Spec { reads: [path].into_iter().collect(), ..Spec::default() };
        let tasks = vec![NewTask { number: 0, id: "reader".into(), slots: 1, spec }];
        assert!(Story::new(1).call(1, Submit { job: JOB, chunk: 0, tasks, edges: Vec::new() }).is_err());
    }
}

#[test]
fn a_worker_that_lends_more_than_it_has_gets_no_grant() {
    let (mut story, grant) = (Story::new(1), GrantId { worker: WorkerId(1), stay: 1 });
    let worker = Worker { name: "worker".into(), node: "node".into(), slots: 1 };
    let opening = Some(Opening { worker, at: Time(1) });
    let exchange = Exchange {
        grant,
        opening,
        lent: 2,
        leaving: false,
        resend_from: None,
        renewals: 0,
        reports: Vec::new(),
    };
    assert!(story.call(1, exchange).is_err());
    assert!(story.kernels[1].scheduler.grants.is_empty());
}

/// A page of jobs must fit in a frame.
#[test]
fn only_the_start_of_a_long_flaw_is_kept() {
    let mut story = Story::new(1);
    story.call(MAP, OpenJob { name: "job".into(), block_lines: 1 }).unwrap();
    story.call(MAP, StopJob { job: JOB, flaw: Some("€".repeat(MAX_ERROR_BYTES)) }).unwrap();
    assert_eq!(story.job().flaw.unwrap().chars().count(), MAX_ERROR_BYTES / "€".len());
}
