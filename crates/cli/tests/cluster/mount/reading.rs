//! A reader sees one version and its later appends, or an error. See `reading.py`.

use super::sharing::play_from;

#[test]
fn an_idle_writer_keeps_no_reader_from_following() {
    play_from("reading.py", "beside_an_idle_writer", &[]);
}

#[test]
fn a_reader_follows_appends_that_have_overlapped() {
    play_from("reading.py", "overlapping_appends", &[]);
}

#[test]
fn a_reader_follows_the_output_of_a_redirect() {
    play_from("reading.py", "output_of_a_redirect", &[]);
}

#[test]
fn a_neighbours_lock_gives_no_reader_a_mixture() {
    play_from("reading.py", "neighbours_lock", &[]);
}

#[test]
fn an_open_never_fails_for_a_neighbours_rename() {
    play_from("reading.py", "replaced_by_a_neighbour", &[]);
}

#[test]
fn a_writer_reads_on_after_its_own_merge() {
    play_from("reading.py", "own_merge", &[]);
}
