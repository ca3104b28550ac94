//! What the map partition keeps of a job's file.

use crate::scenario::{Call, JOB, MAP, Scenario};
use tablestack_protocol::codec;
use tablestack_protocol::jobs::{
    Advice, Job, JobRefusal, JobState, OpenJob, PinBlocks, RelayPins, RetryJob, SealJob, StopJob,
};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};

fn with_an_open_job() -> Scenario {
    let mut scenario = Scenario::new(1);
    scenario.call(MAP, OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false }).unwrap();
    scenario
}

/// The job after a call that is not refused.
fn job_after(scenario: &mut Scenario, call: impl Into<Call>) -> Job {
    scenario.call(MAP, call).unwrap();
    scenario.job()
}

fn pin(block: u32, estimate: Option<u64>) -> PinBlocks {
    PinBlocks {
        job: JOB,
        from: block,
        hashes: vec![[1; 16]],
        advice: Advice::default(),
        last: false,
        estimate,
    }
}

#[test]
fn the_estimate_that_has_seen_most_of_the_file_is_kept() {
    let scenario = &mut with_an_open_job();
    let pins = [pin(0, None), pin(1, Some(70)), pin(2, Some(80)), pin(1, Some(70)), pin(3, None)];
    let expected = pins.map(|pin| job_after(scenario, pin).expected_tasks());
    assert_eq!(expected, [None, Some(70), Some(80), Some(80), Some(80)]);

    let of_another_file = PinBlocks { hashes: vec![[2; 16]], ..pin(3, Some(5)) };
    assert!(scenario.call(MAP, of_another_file).is_err());
    assert_eq!(scenario.job().expected_tasks(), Some(80));
    assert_eq!(job_after(scenario, StopJob { job: JOB, flaw: None }).expected_tasks(), None);
}

#[test]
fn only_the_seal_says_when_a_job_is_done() {
    for (estimate, tasks, state) in [(0, 1, JobState::Running), (u64::MAX, 0, JobState::Done)] {
        let scenario = &mut with_an_open_job();
        let job = job_after(scenario, PinBlocks { last: true, ..pin(0, Some(estimate)) });
        assert_eq!(job.state, JobState::Running);
        let job = job_after(scenario, SealJob { job: JOB, tasks });
        assert_eq!((job.state, job.expected_tasks()), (state, Some(tasks)));
    }
}

/// So every submitter of a file plans alike.
#[test]
fn a_resumed_submission_is_told_who_was_spared_the_first_time() {
    let mut scenario = with_an_open_job();
    let mut pin = |blocks, spared| {
        let advice = Advice { spared, may_wait: true, ..Advice::default() };
        let answer = scenario.call(MAP, PinBlocks { hashes: vec![[1; 16]; blocks], advice, ..pin(0, None) });
        let pinned: Vec<Advice> = codec::decode(&answer.ok()?).unwrap();
        Some(pinned.into_iter().map(|advice| advice.spared).collect::<Vec<_>>())
    };
    assert_eq!(pin(1, vec![0]), Some(vec![vec![0]]));
    assert_eq!(pin(2, vec![]), Some(vec![vec![0], vec![]]));
    assert_eq!(pin(3, vec![0; 100]), None);
}

#[test]
fn a_chunk_of_another_cut_is_refused() {
    let mut scenario = with_an_open_job();
    let mut is_refused = |chunk, numbers: &[u32]| {
        let task = |&number: &u32| NewTask {
            number,
            id: number.to_string().into(),
            slots: 1,
            spec: Spec::default(),
        };
        let tasks = numbers.iter().map(task).collect();
        let answer = scenario.call(1, Submit { job: JOB, reuses: false, chunk, tasks, edges: Vec::new() });
        answer.inspect_err(|refusal| assert!(refusal.is(JobRefusal::CutDifferently))).is_err()
    };
    assert!(!is_refused(0, &[0, 1]) && !is_refused(0, &[0, 1]));
    assert!(is_refused(0, &[0, 1, 2]), "task 2 would be lost");
    assert!(is_refused(1, &[1, 2]), "the edges of task 1 would count twice");
    assert!(!is_refused(1, &[2]));
}

#[test]
fn pins_that_were_relayed_before_a_cancellation_count_after_the_retry() {
    let (mut scenario, relay) = (with_an_open_job(), 1);
    scenario.call(MAP, pin(0, None)).unwrap();
    scenario.settle(&[MAP, relay]);
    scenario.call(relay, RelayPins(pin(1, None))).unwrap();
    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.settle(&[MAP, relay]);
    scenario.call(MAP, RetryJob { job: JOB }).unwrap();
    assert!(scenario.call(MAP, PinBlocks { hashes: vec![[2; 16]], ..pin(1, None) }).is_err());
    scenario.call(MAP, pin(2, None)).unwrap();
}
