//! A short sweep. `docs/simulator.md` says how to run a long one.

use std::thread;
use tablestack_sim::{Scenario, run};

const THREADS: u64 = 4;
const SEEDS_A_THREAD: u64 = 8;

#[test]
fn the_first_seeds_keep_every_promise() {
    thread::scope(|scope| {
        for first in (0..THREADS).map(|thread| thread * SEEDS_A_THREAD) {
            scope.spawn(move || {
                for scenario in (first..first + SEEDS_A_THREAD).map(Scenario::draw) {
                    assert_eq!(run(&scenario, false).violation, None, "{}", scenario.replay_command());
                }
            });
        }
    });
}

#[test]
fn a_seed_repeats_exactly() {
    for scenario in (8..11).map(Scenario::draw) {
        let first = run(&scenario, false);
        let again = thread::spawn(move || run(&scenario, false)).join().unwrap();
        assert_eq!(first, again);
        assert_ne!(first.history, 0);
    }
}

#[test]
fn the_first_seeds_keep_every_promise_while_replicas_move() {
    thread::scope(|scope| {
        for first in (0..THREADS).map(|thread| thread * SEEDS_A_THREAD / 2) {
            scope.spawn(move || {
                for scenario in
                    (first..first + SEEDS_A_THREAD / 2).map(|seed| Scenario::draw(seed).with_moves())
                {
                    assert_eq!(run(&scenario, false).violation, None, "{}", scenario.replay_command());
                }
            });
        }
    });
}

#[test]
fn partitions_that_are_forced_back_work_again() {
    for scenario in (0..8).map(|seed| Scenario::draw(seed).with_forcing()) {
        assert_eq!(run(&scenario, false).violation, None, "{}", scenario.replay_command());
    }
}

#[test]
fn overload_alone_runs_no_task_twice() {
    for scenario in (0..8).map(|seed| Scenario::draw(seed).with_overload()) {
        assert_eq!(run(&scenario, false).violation, None, "{}", scenario.replay_command());
    }
}

#[test]
fn of_two_tasks_that_delete_each_others_inputs_one_is_done() {
    for scenario in (0..8).map(|seed| Scenario::draw(seed).with_duels()) {
        assert_eq!(run(&scenario, false).violation, None, "{}", scenario.replay_command());
    }
}
