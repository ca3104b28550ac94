//! A save carries only what has changed, and no unsaved byte is deleted. See `standing.py`.

use super::sharing::play_from;

#[test]
fn a_lock_revives_no_old_truncation() {
    play_from("standing.py", "old_truncation", &[]);
}

#[test]
fn a_creators_locked_write_keeps_other_ranges() {
    play_from("standing.py", "creators_range", &[]);
}

#[test]
fn changes_under_whole_and_adjacent_locks_are_merged() {
    play_from("standing.py", "merged_ranges", &[]);
}

#[test]
fn changes_under_ranges_of_a_lock_file_are_merged() {
    play_from("standing.py", "ranges_of_a_lock_file", &[]);
}

#[test]
fn a_close_undoes_no_later_chmod() {
    play_from("standing.py", "later_mode", &[]);
}

#[test]
fn a_chmod_reaches_those_who_stand_in_the_directory() {
    let flags: &[&str] = if rustix::process::geteuid().is_root() { &["--allow-other"] } else { &[] };
    play_from("standing.py", "mode_of_a_working_directory", flags);
}

#[test]
fn another_users_new_file_is_that_users() {
    let flags: &[&str] = if rustix::process::geteuid().is_root() { &["--allow-other"] } else { &[] };
    play_from("standing.py", "owner_of_a_new_file", flags);
}

#[test]
fn a_programs_files_are_dated_in_the_order_of_their_last_writes() {
    play_from("standing.py", "order_of_times", &[]);
}

#[test]
fn make_elsewhere_sees_a_change_whose_writer_saves_another_file_first() {
    play_from("standing.py", "make_beside_a_writer_of_two_files", &[]);
}

#[test]
fn a_file_that_is_refused_ahead_of_another_fails_its_own_close() {
    play_from("standing.py", "earlier_write_is_refused", &[]);
}

#[test]
fn a_mount_that_is_stopped_keeps_all_unsaved_bytes() {
    play_from("standing.py", "stopped_mount", &["--timeout=2"]);
}

#[test]
fn the_bytes_of_every_refused_save_are_kept() {
    play_from("standing.py", "many_refusals", &[]);
}

#[test]
fn a_save_that_landed_before_its_lock_expired_is_not_called_lost() {
    play_from("standing.py", "landed_before_the_lock_expired", &["--timeout=2"]);
}

#[test]
fn an_edit_undoes_no_append_that_only_a_neighbour_was_shown() {
    play_from("standing.py", "edit_beside_a_follower", &[]);
}

#[test]
fn unrelated_locks_merge_no_changes_of_the_same_bytes() {
    play_from("standing.py", "unrelated_locks", &[]);
}

#[test]
fn a_writers_chmod_follows_its_bytes_and_its_directory() {
    play_from("standing.py", "writers_mode", &[]);
}
