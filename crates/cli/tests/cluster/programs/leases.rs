//! A program lives no longer than its lease, whatever happens to its worker.

use super::{error, script};
use crate::driving::Background;
use crate::harness::{Cluster, eventually, is_running};
use crate::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

/// The first attempt notes its keeper and itself, and never ends. The next says whether the first still runs.
/// A busy machine soon uses a process's number again, so the first is known by its start time too.
const TWO_ATTEMPTS: &str = r#"
    if [ -e "$NOTE" ]; then
        read keeper first started < "$NOTE"
        if cut -d' ' -f3,22 /proc/$first/stat | grep -qx "[^Z] $started"; then echo beside; else echo after; fi > out
    else
        echo first > out; echo $PPID $$ $(cut -d' ' -f22 /proc/$$/stat) > "$NOTE.draft"
        mv "$NOTE.draft" "$NOTE"; exec sleep 600
    fi
"#;

/// A task runs on one worker, which can be cut off and suspended, and another worker is idle.
struct Scene {
    first: Background,
    _second: Background,
    cluster: Cluster,
    keeper: i32,
    program: i32,
}

impl Scene {
    fn new() -> Scene {
        Scene::with(json!({}))
    }

    /// `more` is added to the task's `exec`.
    fn with(mut more: Value) -> Scene {
        let cluster = Cluster::start(&["--workers=0"]);
        let (library, source) = (
            cluster.path("outage.so"),
            concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/programs/outage.c"),
        );
        let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o", &library]).status();
        assert!(compiled.unwrap().success());
        let [cut, suspended, stuck] = ["cut", "suspended", "stuck"].map(|fault| cluster.path(fault));
        let variables =
            [("LD_PRELOAD", &*library), ("CUT", &cut), ("SUSPENDED", &suspended), ("STUCK", &stuck)];
        let first = cluster.start_worker_with(&["--name=first"], &variables);

        more["env"]["NOTE"] = cluster.path("note").into();
        more["outputs"]["out"] = "/out".into();
        cluster.with_job("submit", "job", [script("t", TWO_ATTEMPTS, more)]).ok();
        eventually("the program runs", || fs::exists(cluster.path("note")).unwrap());
        let note = fs::read_to_string(cluster.path("note")).unwrap();
        let pids: Vec<_> = note.split_whitespace().take(2).map(|pid| pid.parse().unwrap()).collect();
        let _second = cluster.start_worker(&["--name=second"]);
        Scene { first, _second, cluster, keeper: pids[0], program: pids[1] }
    }

    fn switch_on(&self, fault: &str) {
        fs::write(self.cluster.path(fault), "").unwrap();
    }

    fn signal_machine(&self, signal: Signal) {
        self.first.signal(signal);
        for pid in [self.program, self.keeper] {
            kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
        }
        let worker = Process::with_id(self.first.0.id() as i32).unwrap();
        worker.child("task-warden").unwrap().signal(signal);
    }

    fn output(&self) -> String {
        self.cluster.run(&["job", "wait", "job"]).ok();
        String::from_utf8(self.cluster.get("/out")).unwrap()
    }
}

#[test]
fn a_program_has_ended_before_its_next_attempt_when_its_worker_is_cut_off_and_then_paused() {
    let scene = Scene::new();
    scene.switch_on("cut");
    thread::sleep(Duration::from_millis(3_500));
    scene.first.signal(Signal::STOP);
    assert_eq!(scene.output(), "after\n");
}

#[test]
fn a_program_whose_machine_was_suspended_is_killed_on_waking_and_has_no_effect() {
    let scene = Scene::new();
    scene.switch_on("suspended");
    // A worker that still ran would wake its keeper.
    scene.first.pause();
    scene.signal_machine(Signal::STOP);
    assert_eq!(scene.output(), "beside\n");
    // Neither its monotonic clock nor a store tells the machine that the lease has ended.
    scene.switch_on("cut");
    scene.signal_machine(Signal::CONT);
    eventually("the program has ended", || !is_running(scene.program));
    ["suspended", "cut"].iter().for_each(|fault| fs::remove_file(scene.cluster.path(fault)).unwrap());
    assert!(scene.first.terminate());
    assert_eq!(scene.cluster.get("/out"), b"beside\n");
}

#[test]
fn a_worker_that_leaves_gives_a_task_back_only_when_its_program_has_ended() {
    let scene = Scene::new();
    // The worker drops the program after five seconds, and its keeper does nothing about that.
    kill_process(Pid::from_raw(scene.keeper).unwrap(), Signal::STOP).unwrap();
    scene.first.signal(Signal::TERM);
    assert_eq!(scene.output(), "after\n");
}

#[test]
fn a_worker_that_leaves_keeps_the_lease_of_a_program_that_is_slow_to_die() {
    let scene = Scene::new();
    scene.switch_on("stuck");
    scene.first.signal(Signal::TERM);
    // This is longer than the five seconds for which the worker drains, and a lease after them.
    thread::sleep(Duration::from_secs(13));
    fs::remove_file(scene.cluster.path("stuck")).unwrap();
    assert_eq!(scene.output(), "after\n");
}

#[test]
fn a_program_times_out_though_its_keeper_never_wakes_by_itself() {
    let scene = Scene::with(json!({"timeout_s": 8}));
    let program = Process::with_id(scene.program).unwrap();
    kill_process(Pid::from_raw(scene.keeper).unwrap(), Signal::STOP).unwrap();
    scene.cluster.await_state("job", "t", "failed");
    assert!(!program.is_running());
    assert!(error(&scene.cluster, "job", "t").contains("timed out"));
}
