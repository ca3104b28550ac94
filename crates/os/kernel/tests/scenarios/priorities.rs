//! An urgent task gets the first slot that fits it, also on a partition that has a backlog of its own.

use crate::crew::{Crew, HERE, THERE};
use tablestack_protocol::TaskNumber;
use tablestack_protocol::tasks::TaskState::{Ready, Running};

const URGENT: i8 = 100;

/// Each of so many workers, with each time that the urgent task has waited: just long enough to be heard of, or long.
fn cases(workers: usize) -> impl Iterator<Item = (usize, u64)> {
    (0..workers).flat_map(|worker| [(worker, 1), (worker, 10)])
}

#[test]
fn an_urgent_task_gets_the_first_slot_that_comes_free_anywhere() {
    for (freed, ticks) in cases(8) {
        let mut crew = Crew::new();
        let running: [_; 8] = crew.submit(HERE, 1, 0);
        (0..8).for_each(|_| _ = crew.hire(HERE, 1, 0));
        let backlog: [_; 2] = crew.submit(HERE, 1, 0);
        let [urgent] = crew.submit(THERE, 1, URGENT);
        crew.wait(ticks);
        crew.finish(running[freed]);
        crew.wait(2);
        assert_eq!((crew.states([urgent]), crew.states(backlog)), ([Running], [Ready; 2]));
    }
}

#[test]
fn a_wide_urgent_task_gets_the_slots_of_a_worker_as_they_come_free_one_by_one() {
    for (worker, ticks) in cases(4) {
        let mut crew = Crew::new();
        let running: [_; 12] = crew.submit(HERE, 1, 0);
        (0..4).for_each(|_| _ = crew.hire(HERE, 3, 0));
        let backlog: [_; 2] = crew.submit(HERE, 1, 0);
        let backlog_there: [_; 2] = crew.submit(THERE, 1, 0);
        let [urgent] = crew.submit(THERE, 3, URGENT);
        crew.wait(ticks);
        for &task in &running[3 * worker..][..3] {
            crew.finish(task);
            crew.wait(2);
        }
        assert_eq!(crew.states([urgent]), [Running]);
        assert_eq!([crew.states(backlog), crew.states(backlog_there)], [[Ready; 2]; 2]);
    }
}

#[test]
fn slots_go_by_priority_whichever_partition_has_the_task() {
    let mut crew = Crew::new();
    let [mut running] = crew.submit(HERE, 1, 0);
    crew.hire(HERE, 1, 0);
    let places = [(THERE, 9), (HERE, 7), (THERE, 5), (THERE, 4), (HERE, 0), (THERE, -3)];
    let ranked = places.map(|(at, priority)| crew.submit::<1>(at, 1, priority)[0]);
    for next in ranked {
        crew.wait(5);
        crew.finish(running);
        crew.wait(5);
        assert_eq!(crew.states([next]), [Running], "task {next}");
        running = next;
    }
}

#[test]
fn an_urgent_task_that_fits_no_worker_keeps_none_from_its_work() {
    let mut crew = Crew::new();
    let [first, second] = crew.submit(HERE, 1, 0);
    crew.hire(HERE, 1, 0);
    crew.submit::<1>(THERE, 2, URGENT);
    crew.wait(10);
    crew.finish(first);
    assert_eq!(crew.states([second]), [Running]);
}

#[test]
fn tasks_that_fit_no_worker_keep_no_other_from_its_turn() {
    let mut crew = Crew::new();
    crew.submit_of_widths(HERE, (0..17_000).map(|task| 1000 + task), 0);
    let narrow: [_; 2] = crew.submit(HERE, 1, 0);
    crew.hire(HERE, 2, 0);
    assert_eq!(crew.states(narrow), [Running; 2]);
}

#[test]
fn a_worker_that_goes_to_an_urgent_task_first_starts_tasks_on_its_other_slots() {
    let mut crew = Crew::new();
    let lesser: [_; 4] = crew.submit(HERE, 1, 0);
    let urgent = crew.submit(THERE, 1, URGENT);
    crew.wait(1);
    crew.hire(HERE, 4, 0);
    assert_eq!(crew.states(lesser), [Running, Running, Running, Ready]);
    crew.wait(1);
    assert_eq!(crew.states(urgent), [Running]);
}

/// Each partition has a backlog, and a full worker. The one that is [`THERE`] has started a task in the latest tick.
fn with_turnover_there(urgent_slots: u32) -> (Crew, [TaskNumber; 4], [TaskNumber; 4], TaskNumber) {
    let mut crew = Crew::new();
    let running_here: [_; 4] = crew.submit(HERE, 1, 0);
    crew.hire(HERE, 4, 0);
    let running_there: [_; 2] = crew.submit(THERE, 1, 0);
    crew.hire(THERE, 2, 0);
    crew.wait(5);
    let backlog_here = crew.submit(HERE, 1, 0);
    crew.submit::<4>(THERE, 1, 0);
    crew.finish(running_there[0]);
    let [urgent] = crew.submit(THERE, urgent_slots, URGENT);
    crew.wait(1);
    (crew, running_here, backlog_here, urgent)
}

#[test]
fn no_worker_is_sent_for_an_urgent_task_while_slots_come_free_beside_it() {
    let (mut crew, running, backlog, _) = with_turnover_there(1);
    crew.finish(running[0]);
    assert_eq!(crew.states(backlog), [Running, Ready, Ready, Ready]);
}

#[test]
fn one_tick_after_they_have_stopped_it_gets_the_next_slot_anywhere() {
    let (mut crew, running, backlog, urgent) = with_turnover_there(1);
    crew.wait(1);
    crew.finish(running[0]);
    crew.wait(2);
    assert_eq!((crew.states([urgent]), crew.states(backlog)), ([Running], [Ready; 4]));
}

#[test]
fn slots_that_are_too_few_for_an_urgent_task_do_not_keep_it_from_a_wider_worker() {
    let (mut crew, running, backlog, urgent) = with_turnover_there(4);
    running.into_iter().for_each(|task| crew.finish(task));
    crew.wait(3);
    assert_eq!((crew.states([urgent]), crew.states(backlog)), ([Running], [Ready; 4]));
}

#[test]
fn a_want_that_stands_for_a_long_backlog_has_the_lowest_priority_in_it() {
    let mut crew = Crew::new();
    let backlog: [_; 8] = crew.submit(HERE, 1, 0);
    (1..=4).for_each(|priority| _ = crew.submit::<1>(THERE, 1, priority));
    crew.submit::<100>(THERE, 1, -1);
    crew.wait(1);
    crew.hire(HERE, 2, 0);
    crew.hire(HERE, 8, 0);
    assert!(crew.states(backlog).iter().filter(|&&state| state == Running).count() >= 6);
}
