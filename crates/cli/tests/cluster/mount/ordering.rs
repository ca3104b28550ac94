//! What follows a write is not seen before it. See `ordering.py`.

use super::sharing::play_from;

#[test]
fn a_rename_publishes_mapped_pages() {
    play_from("ordering.py", "rename_after_mapped_pages", &[]);
}

#[test]
fn a_marker_waits_for_unmapped_pages() {
    play_from("ordering.py", "marker_after_mapped_pages", &[]);
}

#[test]
fn a_status_line_waits_for_a_save_that_is_put_off() {
    play_from("ordering.py", "status_line_after_output", &["--timeout=2"]);
}

#[test]
fn a_script_whose_output_was_refused_keeps_its_input() {
    play_from("ordering.py", "refused_output_keeps_the_input", &[]);
}

#[test]
fn a_file_that_is_refused_after_an_outage_replaces_no_other() {
    play_from("ordering.py", "refused_after_an_outage", &["--timeout=2"]);
}

#[test]
fn a_shell_that_becomes_its_last_step_deletes_no_input() {
    play_from("ordering.py", "refused_before_the_last_step", &[]);
}

#[test]
fn no_failure_that_a_script_ignores_clears_the_way_for_a_deletion() {
    play_from("ordering.py", "unheeded_failures", &[]);
}

#[test]
fn a_shell_hears_that_its_redirect_was_overtaken() {
    play_from("ordering.py", "redirect_that_was_overtaken", &[]);
}

#[test]
fn a_synchronous_write_is_saved_when_it_returns() {
    play_from("ordering.py", "synchronous_writes", &[]);
}

#[test]
fn a_long_synchronous_append_lands_in_one_piece() {
    play_from("ordering.py", "long_synchronous_appends", &[]);
}

#[test]
fn a_stopped_logger_keeps_its_lines_from_after_a_rotation() {
    play_from("ordering.py", "logger_that_is_stopped_after_a_rotation", &[]);
}

#[test]
fn a_readers_log_takes_in_its_neighbours_unsaved_appends() {
    play_from("ordering.py", "unplaced_appends", &[]);
}

#[test]
fn no_reader_gets_a_refused_append() {
    play_from("ordering.py", "refused_append", &[]);
}

#[test]
fn the_first_look_at_a_directory_misses_no_deletion() {
    play_from("ordering.py", "first_look_at_a_directory", &[]);
}

#[test]
fn a_slow_copy_outlasts_appends() {
    play_from("ordering.py", "get_of_a_growing_log", &[]);
}

#[test]
fn copies_of_a_growing_log_succeed() {
    play_from("ordering.py", "copies_of_a_growing_log", &[]);
}

#[test]
fn a_program_is_not_stopped_for_a_file_that_it_has_yet_to_close() {
    play_from("ordering.py", "refusal_ahead_of_its_close", &[]);
}
