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
