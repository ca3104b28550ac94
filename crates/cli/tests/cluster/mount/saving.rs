//! Saves that an outage, a pause or a move holds up, and what tools see of changes. See `saving.py`.

use super::sharing::play_from;
use rustix::process::{Pid, Signal, kill_process};

#[test]
fn a_save_that_an_outage_refused_is_finished_later() {
    play_from("saving.py", "kept_through_an_outage", &["--timeout=2"]);
}

#[test]
fn appends_of_two_machines_outlast_an_outage_once_and_in_order() {
    play_from("saving.py", "appends_through_an_outage", &["--timeout=2"]);
}

#[test]
fn nothing_that_a_script_does_next_overtakes_a_save_that_is_put_off() {
    play_from("saving.py", "marker_after_output", &["--timeout=2"]);
}

#[test]
fn of_two_rewrites_the_first_to_be_saved_stays_and_the_other_fails() {
    play_from("saving.py", "order_of_writes", &[]);
}

#[test]
fn a_killed_program_replaces_only_the_version_that_it_has_seen() {
    play_from("saving.py", "last_gasp", &[]);
}

#[test]
fn a_save_follows_its_directory_unless_that_is_deleted() {
    play_from("saving.py", "moved_directory", &[]);
}

#[test]
fn appends_from_a_fresh_map_stay_whole() {
    play_from("saving.py", "appends_from_a_map", &[]);
}

#[test]
fn a_write_that_opts_out_of_appending_goes_to_its_offset() {
    play_from("saving.py", "no_append", &[]);
}

#[test]
fn a_file_has_one_inode_number_everywhere_and_in_all_versions() {
    play_from("saving.py", "inode_numbers", &[]);
}

#[test]
fn tar_and_make_notice_changes_and_nothing_else() {
    play_from("saving.py", "tar_and_make", &[]);
}

#[test]
fn a_reader_follows_another_machines_appends() {
    play_from("saving.py", "following", &[]);
}

#[test]
fn reads_that_wait_for_the_cluster_hold_up_no_others() {
    play_from("saving.py", "waiting_reads", &["--timeout=120"]);
}

#[test]
fn each_new_name_moves_the_time_of_a_large_directory() {
    play_from("saving.py", "large_directory", &[]);
}

#[test]
fn git_works_from_two_machines() {
    play_from("saving.py", "git", &[]);
}

#[test]
fn a_late_save_yields_to_a_later_one_and_is_reported() {
    let Some((mut here, _cluster)) = play_from("saving.py", "late_save", &[]) else { return };
    kill_process(Pid::from_child(&here.process), Signal::TERM).unwrap();
    assert_eq!(here.process.wait().unwrap().code(), Some(1));
    drop(here);
}
