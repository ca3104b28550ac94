//! However an attempt ends, none of its processes and nothing of its folder is left.

use super::{error, script};
use crate::driving::Background;
use crate::harness::{Cluster, STORES, eventually, is_running};
use rustix::process::{Pid, Signal, kill_process};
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
    echo $PPID $PWD $$ $(cat pids) > "$NOTE.draft"; mv "$NOTE.draft" "$NOTE"
"#;

struct Tree {
    worker: Background,
    cluster: Cluster,
    keeper: i32,
    folder: String,
    pids: Vec<i32>,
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
        let words: Vec<_> = note.split_whitespace().collect();
        let pids = words[2..].iter().map(|pid| pid.parse().unwrap()).collect();
        Tree { worker, cluster, keeper: words[0].parse().unwrap(), folder: words[1].into(), pids }
    }

    #[track_caller]
    fn standing() -> Tree {
        let tree = Tree::plant("wait", json!({}));
        assert!(tree.pids.len() == 5 && tree.pids.iter().all(|&pid| is_running(pid)));
        tree
    }

    fn has_ended(&self) -> bool {
        !self.pids.iter().any(|&pid| is_running(pid))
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
fn what_a_program_leaves_running_ends_before_its_result_is_recorded() {
    let tree = Tree::plant("exit 0", json!({}));
    tree.cluster.run(&["job", "wait", "tree"]).ok();
    assert!(tree.has_ended());
    tree.await_removal();
    eventually("the idle keeper has gone", || !Path::new(&format!("/proc/{}", tree.keeper)).exists());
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
    eventually("the keeper has gone", || !is_running(tree.keeper));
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
    kill_process(Pid::from_raw(tree.keeper).unwrap(), Signal::KILL).unwrap();
    tree.await_removal();
    tree.cluster.await_state("tree", "t", "failed");
    assert!(error(&tree.cluster, "tree", "t").contains("kept its program was killed"));
}

#[test]
fn a_program_that_is_signalled_along_with_its_worker_uses_no_retry() {
    let tree = Tree::standing();
    tree.worker.signal(Signal::TERM);
    kill_process(Pid::from_raw(tree.pids[0]).unwrap(), Signal::KILL).unwrap();
    tree.await_removal();
    let _another = tree.cluster.start_worker(&[]);
    tree.await_free_rerun();
}
