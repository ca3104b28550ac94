//! The store orders truncations and appends. See `logs.py`.

use super::sharing::{play_from, play_on};
use crate::harness::Cluster;

#[test]
fn an_idle_redirect_wipes_no_later_append() {
    play_from("logs.py", "idle_redirect", &[]);
}

#[test]
fn an_open_redirect_fails_rather_than_overwrite_appends() {
    play_from("logs.py", "open_redirect", &[]);
}

#[test]
fn an_open_redirect_undoes_no_truncation() {
    play_from("logs.py", "emptied_beside_a_redirect", &[]);
}

#[test]
fn of_two_redirects_one_fails_unless_they_agree() {
    play_from("logs.py", "two_redirects", &[]);
}

#[test]
fn two_redirects_that_agree_succeed_though_they_are_saved_half_way() {
    play_from("logs.py", "two_redirects_with_progress", &[]);
}

#[test]
fn a_killed_program_empties_nothing() {
    play_from("logs.py", "killed_before_its_truncation", &[]);
}

#[test]
fn no_reader_sees_an_append_before_it_has_its_place() {
    play_from("logs.py", "unsaved_append", &[]);
}

#[test]
fn readers_of_a_busy_log_see_exactly_the_final_log() {
    play_from("logs.py", "busy_logs", &[]);
}

#[test]
fn readers_of_linuxs_pages_see_no_zeros_where_a_log_has_grown() {
    play_from("logs.py", "readers_of_pages", &[]);
}

#[test]
fn a_lock_does_not_make_a_log_shrink_after_an_append() {
    play_from("logs.py", "appends_beside_a_lock", &[]);
}

#[test]
fn a_read_that_waits_for_a_truncation_gets_no_zeros() {
    play_from("logs.py", "read_during_a_truncation", &[]);
}

#[test]
fn a_growing_log_is_read_though_its_entry_cannot_follow() {
    play_from("logs.py", "unfollowed_version", &[]);
}

#[test]
fn sendfile_has_all_that_was_saved_before_the_open() {
    play_from("logs.py", "sendfile_after_open", &[]);
}

#[test]
fn a_reader_of_pages_gets_no_zeros_after_another_machines_truncation() {
    play_from("logs.py", "shrunk_by_a_save", &[]);
}

#[test]
fn no_lock_shows_zeros_in_a_log_that_another_machine_keeps_emptying() {
    play_from("logs.py", "emptied_logs", &[]);
}

#[test]
fn a_locks_holder_reads_the_pages_of_a_file_that_has_shrunk() {
    play_from("logs.py", "shorter_under_a_lock", &[]);
}

#[test]
fn a_mapped_last_page_saves_no_zeros_over_an_append() {
    play_from("logs.py", "mapped_last_page", &[]);
}

#[test]
fn a_flag_of_pwritev2_or_fcntl_makes_a_write_an_append() {
    play_from("logs.py", "late_ways_to_append", &[]);
}

#[test]
fn a_reader_follows_a_log_that_is_larger_than_the_cache() {
    play_from("logs.py", "larger_than_the_cache", &["--cache=2"]);
}

#[test]
fn an_idle_editor_keeps_no_reader_from_following() {
    play_from("logs.py", "beside_an_idle_editor", &[]);
}

#[test]
fn copies_within_linux_go_on_after_another_machines_append() {
    play_from("logs.py", "copies", &[]);
}

#[test]
fn no_machine_writes_into_the_middle_of_an_append() {
    play_from("logs.py", "whole_appends", &[]);
}

#[test]
fn emptying_a_log_tears_no_asynchronous_append() {
    play_from("logs.py", "emptied_during_asynchronous_writes", &[]);
}

#[test]
fn make_notices_a_file_that_is_closed_long_after_its_write() {
    play_from("logs.py", "late_close", &[]);
}

#[test]
fn a_listing_during_renames_has_the_names_that_stay_as_on_a_local_disk() {
    play_from("logs.py", "renamed_during_a_listing", &[]);
}

#[test]
fn a_tasks_move_is_a_change_of_the_file() {
    play_on(Cluster::start(&["--workers=1", "--partitions=2"]), "logs.py", "moved_by_a_task", &[]);
}

#[test]
fn a_write_drops_privileges_and_undoes_no_chmod() {
    let flags: &[&str] = if rustix::process::geteuid().is_root() { &["--allow-other"] } else { &[] };
    play_from("logs.py", "privileges", flags);
}
