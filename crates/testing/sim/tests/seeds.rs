//! A short sweep. `docs/simulator.md` says how to run a long one.

use std::thread;
use tablestack_sim::{Scenario, run};

const SEEDS_A_THREAD: u64 = 8;

/// Runs the first `seeds` seeds, each changed like this, and demands that none breaks a promise.
fn sweep(seeds: u64, change: fn(Scenario) -> Scenario) {
    thread::scope(|scope| {
        for first in (0..seeds).step_by(SEEDS_A_THREAD as usize) {
            scope.spawn(move || {
                for scenario in (first..seeds.min(first + SEEDS_A_THREAD)).map(Scenario::draw).map(change) {
                    assert_eq!(run(&scenario, false).violation, None, "{}", scenario.replay_command());
                }
            });
        }
    });
}

#[test]
fn the_first_seeds_keep_every_promise() {
    sweep(32, |scenario| scenario);
}

#[test]
fn the_first_seeds_keep_every_promise_while_replicas_move() {
    sweep(16, Scenario::with_moves);
}

#[test]
fn large_files_keep_every_promise_while_holders_fail_and_drain() {
    sweep(16, Scenario::with_bytes);
    sweep(8, |scenario| scenario.with_bytes().with_moves());
}

#[test]
fn no_copy_of_a_disk_and_no_second_bootstrap_breaks_a_promise() {
    sweep(8, Scenario::with_old_disks);
    sweep(8, |scenario| scenario.with_moves().with_old_disks());
}

#[test]
fn excusing_the_stores_that_stay_away_breaks_no_promise() {
    sweep(8, Scenario::with_absences);
    sweep(8, |scenario| scenario.with_moves().with_absences());
}

#[test]
fn losing_a_zone_in_the_middle_of_a_move_breaks_no_promise() {
    sweep(8, Scenario::with_zones);
}

#[test]
fn stores_that_run_the_log_slowly_break_no_promise() {
    sweep(8, |scenario| scenario.with_moves().with_laggards());
}

#[test]
fn raising_the_format_breaks_no_promise() {
    sweep(16, Scenario::with_raise);
    sweep(8, |scenario| scenario.with_moves().with_raise());
}

#[test]
fn the_widest_stripes_break_no_promise() {
    sweep(16, Scenario::with_wide_stripes);
    sweep(4, |scenario| scenario.with_wide_stripes().with_unsafe_recovery());
    sweep(4, |scenario| scenario.with_wide_stripes().with_raise());
}

#[test]
fn retired_stores_serve_no_client_that_could_know() {
    sweep(16, Scenario::with_retired);
}

#[test]
fn partitions_work_again_after_an_unsafe_recovery() {
    sweep(8, Scenario::with_unsafe_recovery);
}

#[test]
fn partitions_work_again_after_an_unsafe_recovery_beside_excused_stores() {
    sweep(8, |scenario| scenario.with_unsafe_recovery().with_absences());
}

/// In this seed, a replica runs the repair's first entries itself and gets the last ones as deltas.
#[test]
fn replicas_agree_however_they_have_followed_a_repair() {
    assert_eq!(run(&Scenario::draw(147).with_unsafe_recovery().with_absences(), false).violation, None);
}

#[test]
fn a_disk_from_before_an_unsafe_recovery_catches_up() {
    sweep(8, Scenario::with_undone);
    sweep(8, Scenario::with_undone_and_whole_logs);
}

#[test]
fn a_store_that_wakes_after_its_replacement_breaks_no_promise() {
    sweep(8, Scenario::with_twins);
}

#[test]
fn an_unsafe_recovery_harms_no_bystanders() {
    sweep(8, |scenario| Scenario { bystanders: true, ..scenario.with_unsafe_recovery() });
}

#[test]
fn overload_alone_runs_no_task_twice() {
    sweep(8, Scenario::with_overload);
}

#[test]
fn a_stuttering_leader_delays_no_reassignment() {
    sweep(8, Scenario::with_stutter);
    sweep(8, Scenario::with_lone_stutter);
}

#[test]
fn of_two_tasks_that_delete_each_others_inputs_one_is_done() {
    sweep(8, Scenario::with_duels);
}

#[test]
fn tasks_that_rearrange_the_tree_which_they_read_are_serializable() {
    sweep(8, Scenario::with_melees);
}

#[test]
fn tasks_read_the_right_files_while_names_are_remade_by_their_job_and_from_outside() {
    sweep(8, Scenario::with_remakes);
}

#[test]
fn tasks_that_replace_one_file_need_few_attempts() {
    sweep(12, Scenario::with_races);
}

#[test]
fn reserves_keep_every_promise_for_very_uneven_tasks() {
    sweep(16, Scenario::with_uneven);
}

#[test]
fn jobs_that_are_steered() {
    sweep(16, Scenario::with_steering);
}

#[test]
fn memory_and_gpus_add_up_like_slots() {
    sweep(16, Scenario::with_needs);
}

#[test]
fn a_lone_worker_is_not_passed_round_with_part_of_its_memory_behind_it() {
    assert_eq!(run(&Scenario::draw(277).with_needs(), false).violation, None);
}

#[test]
fn what_is_too_large_is_split_or_fails_alone() {
    sweep(11, Scenario::with_giants);
}

#[test]
fn calls_that_gather_break_no_promise() {
    sweep(16, Scenario::with_gathering);
}

#[test]
fn a_seed_repeats_exactly() {
    for scenario in (8..11).map(Scenario::draw).chain([Scenario::draw(11).with_raise()]) {
        let first = run(&scenario, false);
        let again = thread::spawn(move || run(&scenario, false)).join().unwrap();
        assert_eq!(first, again);
        assert_ne!(first.history, 0);
    }
}

/// One store had just restarted, so a new volume could not do without another that had just been killed.
#[test]
fn a_large_write_does_not_wait_for_a_tunnel_to_a_dead_store() {
    assert_eq!(run(&Scenario::draw(46_006_553), false).violation, None);
}

#[test]
fn the_number_of_replicas_changes_among_faults() {
    sweep(8, Scenario::with_resizes);
    sweep(4, |scenario| scenario.with_zones().with_resizes());
}
