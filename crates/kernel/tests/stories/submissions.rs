//! What the map partition keeps of a job's file.

use crate::story::{JOB, MAP, Story};
use tablestack_protocol::codec;
use tablestack_protocol::jobs::{Job, JobState, OpenJob, PinBlocks, SealJob, Spared, StopJob};
use tablestack_protocol::procedures::Call;

fn with_an_open_job() -> Story {
    let mut story = Story::new(1);
    story.call(MAP, OpenJob { name: "job".into(), block_lines: 1 }).unwrap();
    story
}

/// The job after a call that is not refused.
fn job_after(story: &mut Story, call: impl Into<Call>) -> Job {
    story.call(MAP, call).unwrap();
    story.job()
}

fn pin(block: u32, estimate: Option<u64>) -> PinBlocks {
    PinBlocks { job: JOB, from: block, hashes: vec![[1; 16]], spared: Vec::new(), last: false, estimate }
}

#[test]
fn the_estimate_that_has_seen_most_of_the_file_is_kept() {
    let story = &mut with_an_open_job();
    let pins = [pin(0, None), pin(1, Some(70)), pin(2, Some(80)), pin(1, Some(70)), pin(3, None)];
    let expected = pins.map(|pin| job_after(story, pin).expected_tasks());
    assert_eq!(expected, [None, Some(70), Some(80), Some(80), Some(80)]);

    let of_another_file = PinBlocks { hashes: vec![[2; 16]], ..pin(3, Some(5)) };
    assert!(story.call(MAP, of_another_file).is_err());
    assert_eq!(story.job().expected_tasks(), Some(80));
    assert_eq!(job_after(story, StopJob { job: JOB, flaw: None }).expected_tasks(), None);
}

#[test]
fn only_the_seal_says_when_a_job_is_done() {
    for (estimate, tasks, state) in [(0, 1, JobState::Running), (u64::MAX, 0, JobState::Done)] {
        let story = &mut with_an_open_job();
        let job = job_after(story, PinBlocks { last: true, ..pin(0, Some(estimate)) });
        assert_eq!(job.state, JobState::Running);
        let job = job_after(story, SealJob { job: JOB, tasks });
        assert_eq!((job.state, job.expected_tasks()), (state, Some(tasks)));
    }
}

/// So every submitter of a file plans alike.
#[test]
fn a_resumed_submission_is_told_who_was_spared_the_first_time() {
    let mut story = with_an_open_job();
    let mut pin = |blocks, spared| {
        let answer = story.call(MAP, PinBlocks { hashes: vec![[1; 16]; blocks], spared, ..pin(0, None) });
        answer.ok().map(|answer| codec::decode::<Vec<Spared>>(&answer).unwrap())
    };
    assert_eq!(pin(1, vec![0]), Some(vec![vec![0]]));
    assert_eq!(pin(2, vec![]), Some(vec![vec![0], vec![]]));
    assert_eq!(pin(3, vec![0; 100]), None);
}
