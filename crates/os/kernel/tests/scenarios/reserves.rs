//! Tasks that are leased ahead of their slots.

use crate::crew::{Crew, DONE, HERE, THERE};
use std::time::Duration;
use tablestack_protocol::TaskNumber;
use tablestack_protocol::exchange::{Outcome, Worked};
use tablestack_protocol::limits::{LEASE_TICKS, MAX_LOSSES, MAX_RESERVE_A_SLOT};
use tablestack_protocol::tasks::TaskState::{Done, Failed, Ready, Reserved, Running};

/// A worker of one slot runs the first task, and has the next two in its reserve.
fn backlog() -> (Crew, [TaskNumber; 5]) {
    let mut crew = Crew::new();
    let tasks = crew.submit(HERE, 1, 0);
    crew.hire(HERE, 1, 2);
    assert_eq!(crew.states(tasks), [Running, Ready, Ready, Ready, Ready], "others have not been asked yet");
    crew.wait(3);
    assert_eq!(crew.states(tasks), [Running, Reserved, Reserved, Ready, Ready]);
    (crew, tasks)
}

fn losses(crew: &Crew, task: TaskNumber) -> u8 {
    crew.task(task).pending().unwrap().history.as_ref().map_or(0, |history| history.losses)
}

#[test]
fn a_result_promotes_the_oldest_reservation_and_the_reserve_is_filled_again() {
    let (mut crew, tasks) = backlog();
    crew.finish(tasks[0]);
    assert_eq!(crew.states(tasks), [Done, Running, Reserved, Reserved, Ready]);
}

#[test]
fn a_task_that_is_still_reserved_can_be_done_and_has_the_times_that_its_worker_measured() {
    let (mut crew, tasks) = backlog();
    assert_eq!(crew.task(tasks[2]).started_at(), None);
    let started_at = crew.task(tasks[2]).leased_at.after(Duration::from_micros(7));
    crew.wait(1);
    crew.report(tasks[2], DONE, Some(Worked { started_at, micros: 5, usage: None, input_bytes: 0 }));
    assert_eq!(crew.states(tasks), [Running, Reserved, Done, Reserved, Ready]);
    let task = crew.task(tasks[2]);
    assert_eq!(
        [task.started_at(), task.ended_at()],
        [0, 5].map(|micros| Some(started_at.after(Duration::from_micros(micros))))
    );
}

#[test]
fn work_that_was_timed_by_a_clock_a_day_ahead_has_ended_when_it_is_reported() {
    let (mut crew, tasks) = backlog();
    let started_at = crew.task(tasks[0]).leased_at.after(Duration::from_secs(86_400));
    crew.report(tasks[0], DONE, Some(Worked { started_at, micros: 5, usage: None, input_bytes: 0 }));
    let task = crew.task(tasks[0]);
    assert_eq!(
        [task.started_at(), task.ended_at()],
        [5, 0].map(|micros| Some(task.finished_at.before(Duration::from_micros(micros))))
    );
}

#[test]
fn work_that_was_timed_by_a_fast_clock_has_not_outlasted_its_lease() {
    let (mut crew, tasks) = backlog();
    let leased_at = crew.task(tasks[0]).leased_at;
    crew.report(
        tasks[0],
        DONE,
        Some(Worked { started_at: leased_at, micros: 60_000_000, usage: None, input_bytes: 0 }),
    );
    let task = crew.task(tasks[0]);
    assert_eq!([task.started_at(), task.ended_at()], [Some(leased_at), Some(task.finished_at)]);
}

#[test]
fn a_returned_task_has_had_no_attempt_and_no_reserve_is_filled_until_it_has_a_slot() {
    let (mut crew, tasks) = backlog();
    crew.report(tasks[1], Outcome::Returned, None);
    assert_eq!(crew.states(tasks), [Running, Ready, Reserved, Ready, Ready]);
    crew.finish(tasks[0]);
    crew.finish(tasks[2]);
    assert_eq!(crew.states(tasks), [Done, Running, Done, Reserved, Reserved]);
    assert_eq!(crew.task(tasks[1]).attempts, 1);
}

#[test]
fn a_dead_workers_reservation_is_no_loss_but_a_task_that_kills_its_workers_fails_in_the_end() {
    let (mut crew, [innocent, poison, others @ ..]) = backlog();
    crew.kill(0);
    crew.wait(LEASE_TICKS);
    assert_eq!([losses(&crew, innocent), losses(&crew, poison)], [1, 0]);
    for death in 1..=MAX_LOSSES {
        let worker = crew.hire(HERE, 1, 2);
        while crew.states([poison]) != [Running] {
            for task in others.into_iter().chain([innocent]) {
                if crew.states([task]) == [Running] {
                    crew.finish(task);
                }
            }
            crew.wait(1);
            assert_ne!(crew.states([poison]), [Reserved]);
        }
        if death == MAX_LOSSES {
            crew.begin_last_probation(poison);
        }
        crew.kill(worker);
        crew.wait(LEASE_TICKS);
        assert_eq!(losses(&crew, poison), death);
    }
    assert_eq!(crew.states([poison]), [Failed]);
}

#[test]
fn an_urgent_task_goes_ahead_of_a_full_reserve() {
    let (mut crew, tasks) = backlog();
    let urgent = crew.submit(HERE, 1, 1);
    crew.finish(tasks[0]);
    assert_eq!(
        (crew.states(urgent), crew.states(tasks)),
        ([Running], [Done, Reserved, Reserved, Ready, Ready])
    );
}

#[test]
fn nothing_is_reserved_while_idle_workers_come_from_elsewhere() {
    let mut crew = Crew::new();
    crew.hire(HERE, 1, 8);
    (0..8).for_each(|_| _ = crew.hire(THERE, 1, 8));
    let tasks: [_; 9] = crew.submit(HERE, 1, 0);
    for _ in 0..20 {
        crew.wait(1);
        assert!(!crew.states(tasks).contains(&Reserved));
    }
    assert_eq!(crew.states(tasks), [Running; 9]);
}

#[test]
fn a_reserve_is_filled_at_once_if_all_other_partitions_lack_slots_too() {
    let mut crew = Crew::new();
    let _: [_; 5] = crew.submit(THERE, 1, 0);
    crew.wait(1);
    let tasks: [_; 5] = crew.submit(HERE, 1, 0);
    crew.hire(HERE, 1, 2);
    assert_eq!(crew.states(tasks), [Running, Reserved, Reserved, Ready, Ready]);
}

#[test]
fn a_reserve_is_bounded_whatever_the_worker_asks_for() {
    let mut crew = Crew::new();
    let tasks: [_; 40] = crew.submit(HERE, 1, 0);
    crew.hire(HERE, 2, u32::MAX);
    crew.wait(5);
    let reserved = crew.states(tasks).into_iter().filter(|&state| state == Reserved).count();
    assert_eq!(reserved as u32, 2 * MAX_RESERVE_A_SLOT);
}
