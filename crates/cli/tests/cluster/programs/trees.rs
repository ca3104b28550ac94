//! However an attempt ends, none of its processes and nothing of its folder is left.

use super::{error, script};
use crate::driving::Background;
use crate::harness::{Cluster, STORES, eventually};
use crate::process::Process;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::path::Path;

/// Starts a child, an orphan, and a daemon in a session of its own with a child, all deaf to SIGTERM.
const TREE: &str = r#"
    trap '' TERM HUP
    mkdir locked; touch locked/file; chmod 500 locked
    sleep 600 & echo $! >> pids
    (sleep 600 & echo $! >> pids)
    if [ -z "$NO_DAEMON" ]; then
        (setsid sh -c 'sleep 600 & echo $! $$ >> pids; touch daemon; wait' &)
        until [ -e daemon ]; do sleep 0.01; done
    fi
    (pwd; for pid in $PPID $$ $(cat pids); do cat /proc/$pid/stat; done) > "$NOTE.draft"
    mv "$NOTE.draft" "$NOTE"
"#;

struct Tree {
    worker: Background,
    cluster: Cluster,
    keeper: Process,
    folder: String,
    /// The program comes first.
    processes: Vec<Process>,
}

impl Tree {
    /// Runs [`TREE`] and `then`, with `more` added to its `exec`.
    fn plant(then: &str, mut more: Value) -> Tree {
        let cluster = Cluster::start(&["--workers=0"]);
        let worker = cluster.start_worker(&["--scratch", &cluster.path("")]);
        more["env"]["NOTE"] = cluster.path("note").into();
        let first_time = format!("[ -e \"$NOTE\" ] && exit 0\n{TREE}{then}");
        cluster.with_job("submit", "tree", [script("t", &first_time, more)]).ok();
        eventually("the tree has grown", || Path::new(&cluster.path("note")).exists());
        let note = fs::read_to_string(cluster.path("note")).unwrap();
        let (folder, stats) = note.split_once('\n').unwrap();
        let mut processes = stats.lines().map(Process::described_by);
        let keeper = processes.next().unwrap();
        Tree { worker, cluster, keeper, folder: folder.into(), processes: processes.collect() }
    }

    #[track_caller]
    fn standing() -> Tree {
        let tree = Tree::plant("wait", json!({}));
        assert!(tree.processes.len() == 5 && tree.processes.iter().all(Process::is_running));
        tree
    }

    fn has_ended(&self) -> bool {
        !self.processes.iter().any(Process::is_running)
    }

    #[track_caller]
    fn await_end(&self) {
        eventually("the tree has ended", || self.has_ended());
    }

    #[track_caller]
    fn await_removal(&self) {
        self.await_end();
        eventually("its folder has gone", || !Path::new(&self.folder).exists());
    }

    #[track_caller]
    fn await_free_rerun(&self) {
        assert_eq!(self.cluster.run(&["job", "wait", "tree", "--json"]).ok().json()["reruns"], 1);
    }
}

#[test]
fn leftovers_that_are_to_be_killed_end_before_the_result_is_recorded() {
    let tree = Tree::plant("exit 0", json!({"leftovers": "kill"}));
    tree.cluster.run(&["job", "wait", "tree"]).ok();
    assert!(tree.has_ended());
    tree.await_removal();
    eventually("the idle keeper has gone", || !tree.keeper.exists());
}

#[test]
fn a_timeout_ends_the_tree() {
    let tree = Tree::plant("wait", json!({"timeout_s": 8}));
    tree.cluster.await_state("tree", "t", "failed");
    assert!(tree.has_ended());
}

#[test]
fn cancelling_ends_the_tree() {
    let tree = Tree::standing();
    tree.cluster.run(&["job", "cancel", "tree"]).ok();
    tree.await_removal();
}

#[test]
fn killing_the_worker_ends_the_tree() {
    let tree = Tree::standing();
    tree.worker.signal(Signal::KILL);
    tree.await_removal();
    eventually("the keeper has gone", || !tree.keeper.is_running());
    let _another = tree.cluster.start_worker(&[]);
    tree.await_free_rerun();
}

#[test]
fn a_worker_that_cannot_renew_its_lease_ends_the_tree() {
    let tree = Tree::standing();
    STORES.iter().for_each(|store| tree.cluster.pause(store));
    tree.await_removal();
    STORES.iter().for_each(|store| tree.cluster.resume(store));
    tree.await_free_rerun();
}

#[test]
fn the_tree_of_a_paused_worker_ends_without_it() {
    let tree = Tree::standing();
    tree.worker.signal(Signal::STOP);
    tree.await_end();
    tree.worker.signal(Signal::CONT);
    tree.await_removal();
    tree.await_free_rerun();
}

#[test]
fn the_worker_ends_the_tree_of_a_keeper_that_is_killed() {
    let tree = Tree::plant("wait", json!({"env": {"NO_DAEMON": "yes"}}));
    tree.keeper.signal(Signal::KILL);
    tree.await_removal();
    tree.cluster.await_state("tree", "t", "failed");
    assert!(error(&tree.cluster, "tree", "t").contains("kept its program was killed"));
}

#[test]
fn a_program_that_is_signalled_along_with_its_worker_uses_no_retry() {
    let tree = Tree::standing();
    tree.worker.signal(Signal::TERM);
    tree.processes[0].signal(Signal::KILL);
    tree.await_removal();
    let _another = tree.cluster.start_worker(&[]);
    tree.await_free_rerun();
}

#[test]
fn a_tree_that_has_stopped_its_keeper_ends_all_the_same() {
    let tree = Tree::plant("kill -STOP $PPID; wait", json!({"timeout_s": 8}));
    tree.cluster.await_state("tree", "t", "failed");
    assert!(tree.has_ended());
    let error = error(&tree.cluster, "tree", "t");
    assert!(error.contains("timed out"), "{error}");
    tree.await_removal();
}

#[test]
fn a_tree_that_has_stopped_its_keeper_ends_though_its_worker_is_paused_or_killed() {
    for signal in [Signal::STOP, Signal::KILL] {
        let tree = Tree::plant(r#"kill -STOP $PPID; touch "$NOTE.stopped"; wait"#, json!({}));
        eventually("the keeper has been stopped", || Path::new(&tree.cluster.path("note.stopped")).exists());
        tree.worker.signal(signal);
        tree.await_end();
    }
}

#[test]
fn a_tree_that_holds_its_keeper_stopped_ends_though_its_worker_is_paused_or_killed() {
    // The program has the keeper stopped again at once, so it gets no time to act.
    let hold = r#"
        for _ in 1 2 3 4; do setsid timeout 90 sh -c "while kill -STOP $PPID; do :; done" & done
        touch "$NOTE.stopped"; wait"#;
    for signal in [Signal::STOP, Signal::KILL] {
        let tree = Tree::plant(hold, json!({}));
        eventually("the keeper is held", || {
            Path::new(&tree.cluster.path("note.stopped")).exists() && tree.keeper.has_stopped()
        });
        tree.worker.signal(signal);
        tree.await_end();
        tree.worker.signal(Signal::KILL);
        tree.await_removal();
    }
}

#[test]
fn the_tree_of_a_keeper_that_is_killed_ends_though_its_worker_is_paused() {
    let tree = Tree::plant("wait", json!({"env": {"NO_DAEMON": "yes"}}));
    tree.worker.pause();
    tree.keeper.try_signal(Signal::KILL);
    tree.await_end();
    tree.worker.signal(Signal::CONT);
    tree.await_removal();
}

#[test]
fn a_warden_that_was_stopped_or_killed_comes_back() {
    for signal in [Signal::STOP, Signal::KILL] {
        let tree = Tree::plant("wait", json!({"env": {"NO_DAEMON": "yes"}}));
        let worker = Process::with_id(tree.worker.0.id() as i32).unwrap();
        eventually("the warden has begun", || worker.child("task-warden").is_some());
        let first = worker.child("task-warden").unwrap();
        tree.worker.pause();
        first.signal(signal);
        eventually("the warden is out of action", || first.has_stopped());
        tree.worker.signal(Signal::CONT);
        eventually("a warden is at work", || {
            worker.child("task-warden").is_some_and(|warden| !warden.has_stopped())
        });
        tree.worker.pause();
        tree.keeper.try_signal(Signal::KILL);
        tree.await_end();
        tree.worker.signal(Signal::CONT);
        tree.await_removal();
    }
}

#[test]
fn no_task_waits_for_a_keeper_that_is_busy_with_the_last_ones_folder() {
    let cluster = Cluster::start(&["--workers=1", "--slots=1"]);
    cluster.with_job("run", "first", [script("t", "cat /proc/$PPID/stat", json!({}))]).ok();
    let keeper = Process::described_by(&cluster.run(&["task", "log", "first", "t"]).ok().text());
    keeper.try_signal(Signal::STOP);
    cluster.with_job("submit", "next", [script("t", "true", json!({}))]).ok();
    cluster.await_state("next", "t", "done");
    keeper.try_signal(Signal::CONT);
}
