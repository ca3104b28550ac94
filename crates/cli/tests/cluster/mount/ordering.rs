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
