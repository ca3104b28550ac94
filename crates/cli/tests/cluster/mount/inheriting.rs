//! Who holds a lock, and what it covers. See `inheriting.py`.

use super::sharing::play_from;

#[test]
fn an_expired_lock_stops_a_shell_whose_lock_file_has_a_newer_version() {
    play_from("inheriting.py", "replaced_lock_file", &[]);
}

#[test]
fn an_expired_lock_stops_a_background_job() {
    play_from("inheriting.py", "background_job", &[]);
}

#[test]
fn a_background_job_keeps_its_lock_on_a_directory() {
    play_from("inheriting.py", "background_job_in_a_directory", &[]);
}

#[test]
fn a_holder_sees_its_childs_append() {
    play_from("inheriting.py", "childs_append", &[]);
}

#[test]
fn a_lock_on_a_moved_file_shows_no_old_bytes() {
    play_from("inheriting.py", "moved_file", &[]);
}

#[test]
fn an_unlock_saves_what_was_written_before_the_lock() {
    play_from("inheriting.py", "writes_before_the_lock", &[]);
}

#[test]
fn a_lock_on_a_directory_covers_a_file_that_is_open_already() {
    play_from("inheriting.py", "open_file_under_a_directory_lock", &[]);
}

#[test]
fn a_lock_follows_a_rename_within_the_directory() {
    play_from("inheriting.py", "renamed_file", &[]);
}
