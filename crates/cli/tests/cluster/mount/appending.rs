//! An append appends, and is never torn, dropped or starved. See `appending.py`.

use super::sharing::play_from;

#[test]
fn a_log_that_is_emptied_while_in_use_stays_in_order() {
    play_from("appending.py", "emptied_log", &[]);
}

#[test]
fn an_append_goes_to_the_end_whatever_size_linux_remembers() {
    play_from("appending.py", "stale_offset", &[]);
}

#[test]
fn a_failed_truncation_leaves_a_log_as_it_was() {
    play_from("appending.py", "failed_truncation", &["--timeout=2"]);
}

#[test]
fn a_log_is_not_emptied_after_its_truncation_has_timed_out() {
    play_from("appending.py", "unanswered_emptying", &["--timeout=2"]);
}

#[test]
fn an_outage_drops_neither_of_two_appenders() {
    play_from("appending.py", "two_appenders_in_an_outage", &["--timeout=2"]);
}

#[test]
fn an_append_under_a_lock_reports_its_real_offset() {
    play_from("appending.py", "offsets_under_a_lock", &[]);
}

#[test]
fn a_read_after_a_locked_append_gives_the_right_page() {
    play_from("appending.py", "pages_under_a_lock", &[]);
}

#[test]
fn a_neighbours_lock_tears_no_append() {
    play_from("appending.py", "long_appends_beside_a_lock", &[]);
}

#[test]
fn a_large_append_gets_its_turn_among_small_ones() {
    play_from("appending.py", "large_append", &[]);
}

#[test]
fn an_exec_saves_an_append() {
    play_from("appending.py", "exec_after_an_append", &[]);
}

#[test]
fn an_append_follows_a_log_that_another_machine_has_rotated() {
    play_from("appending.py", "rotated_log", &[]);
}

#[test]
fn an_append_that_was_put_off_follows_a_later_edit() {
    play_from("appending.py", "late_append_after_an_edit", &["--timeout=2"]);
}

#[test]
fn emptying_a_log_tears_no_append() {
    play_from("appending.py", "emptied_during_a_write", &[]);
}

#[test]
fn emptying_a_log_waits_for_an_append_that_stalls() {
    play_from("appending.py", "emptied_during_a_stalled_write", &[]);
}

#[test]
fn a_save_follows_a_file_that_another_machine_has_moved_to_another_directory() {
    play_from("appending.py", "moved_log", &[]);
}

#[test]
fn a_lock_follows_a_file_that_another_machine_has_moved_to_another_directory() {
    play_from("appending.py", "moved_before_a_lock", &[]);
}

#[test]
fn an_append_that_may_lie_under_an_edit_is_not_simply_called_lost() {
    play_from("appending.py", "append_in_doubt_under_an_edit", &["--timeout=2"]);
}
