//! Whose turn it is, among many jobs and owners.

use crate::crew::{Crew, HERE};
use tablestack_protocol::TaskNumber;
use tablestack_protocol::tasks::TaskState::Running;

/// Opens so many jobs of ten tasks, and returns all their tasks.
fn open_jobs(crew: &mut Crew, owner: u64, jobs: usize, slots: u32, priority: i8) -> Vec<TaskNumber> {
    let open = |_| {
        crew.open_job(owner);
        crew.submit::<10>(HERE, slots, priority)
    };
    (0..jobs).flat_map(open).collect()
}

fn running(crew: &Crew, tasks: &[TaskNumber]) -> Vec<TaskNumber> {
    tasks.iter().copied().filter(|&task| crew.states([task]) == [Running]).collect()
}

#[test]
fn owners_share_the_slots_evenly_however_many_jobs_each_has() {
    let mut crew = Crew::new();
    let owners = [(1, 30), (2, 1), (3, 2)].map(|(owner, jobs)| open_jobs(&mut crew, owner, jobs, 1, 0));
    crew.hire(HERE, 12, 0);
    for round in 0..12 {
        assert_eq!(owners.each_ref().map(|tasks| running(&crew, tasks).len()), [4; 3]);
        crew.finish(running(&crew, &owners[round % 3])[0]);
    }
    assert_eq!(running(&crew, &owners[2][..10]).len(), 2, "an owner's jobs share its slots evenly");
}

#[test]
fn owners_take_turns_on_a_single_slot() {
    let mut crew = Crew::new();
    let owners = [(1, 30), (2, 1)].map(|(owner, jobs)| open_jobs(&mut crew, owner, jobs, 1, 0));
    crew.hire(HERE, 1, 0);
    for round in 0..12 {
        crew.finish(running(&crew, &owners[round % 2])[0]);
    }
}

#[test]
fn a_priority_counts_for_more_than_an_owners_share() {
    let mut crew = Crew::new();
    let owners = [(1, 0), (2, 1)].map(|(owner, priority)| open_jobs(&mut crew, owner, 1, 1, priority));
    crew.hire(HERE, 12, 0);
    assert_eq!(owners.each_ref().map(|tasks| running(&crew, tasks).len()), [2, 10]);
}

#[test]
fn jobs_that_fit_no_worker_keep_no_later_job_from_its_turn() {
    let mut crew = Crew::new();
    open_jobs(&mut crew, 1, 50, 9, 5);
    let narrow = open_jobs(&mut crew, 1, 8, 1, 0);
    crew.hire(HERE, 8, 0);
    assert!(narrow.chunks(10).all(|job| running(&crew, job) == job[..1]));
}
