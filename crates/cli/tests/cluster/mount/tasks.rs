//! Tasks that write through a mount. See `tasks.py`.

use super::sharing::play_on;
use crate::harness::Cluster;

#[track_caller]
fn play(name: &str) {
    play_on(Cluster::start(&["--workers=1", "--partitions=2"]), "tasks.py", name, &["--timeout=2"]);
}

#[test]
fn a_task_is_not_done_before_its_save_has_landed() {
    play("save_in_an_outage");
}

#[test]
fn a_task_whose_save_is_refused_at_its_exit_runs_again() {
    play("refused_at_exit");
}

#[test]
fn a_task_is_not_done_before_its_mapped_pages_are_saved() {
    play("mapped");
}

#[test]
fn a_task_that_ignores_a_refused_save_runs_again() {
    play("refusal_ignored");
}

#[test]
fn a_task_whose_mount_dies_runs_again_and_others_go_on() {
    play("mount_dies");
}

#[test]
fn a_task_is_done_though_its_mount_was_told_to_stop() {
    play("mount_ends");
}
