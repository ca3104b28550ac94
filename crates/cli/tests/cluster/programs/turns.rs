//! Workers that have more slots than they run programs, and what else a worker's flags promise.

use super::{query, script};
use crate::harness::{Cluster, eventually};
use serde_json::json;
use std::fs;
use std::thread::sleep;
use std::time::Duration;

const BARE: [&str; 3] = ["--stores=1", "--workers=0", "--partitions=2"];

#[test]
fn a_wide_program_keeps_its_place_for_a_turn() {
    let cluster = Cluster::start(&BARE);
    let _worker = cluster.start_worker(&["--slots=16", "--programs=2"]);
    let [began, gate, order] = ["began", "gate", "order"].map(|name| cluster.path(name));
    let wait = format!("touch {began}; until [ -e {gate} ]; do sleep 0.01; done");
    cluster.with_job("submit", "first", [script("it", &wait, json!({}))]).ok();
    eventually("the first program runs", || fs::exists(&began).unwrap());
    let mut wide = script("it", &format!("echo wide >> {order}"), json!({}));
    wide["slots"] = 2.into();
    cluster.with_job("submit", "wide", [wide]).ok();
    cluster.await_state("wide", "it", "running");
    let narrow = |number: u32| script(&number.to_string(), &format!("echo narrow >> {order}"), json!({}));
    cluster.with_job("submit", "narrow", (0..4).map(narrow)).ok();
    // Longer than any other task may wait for its turn.
    sleep(Duration::from_secs(4));
    fs::write(gate, "").unwrap();
    cluster.run(&["job", "wait", "narrow"]).ok();
    assert!(fs::read_to_string(order).unwrap().starts_with("wide"));
}

#[test]
fn a_wide_program_gives_up_its_place_for_a_pause_and_for_an_idle_worker() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=8"]);
    let _busy = cluster.start_worker(&["--slots=16", "--programs=2"]);
    let began = cluster.path("began");
    cluster
        .with_job("submit", "first", [script("it", &format!("touch {began}; sleep 3600"), json!({}))])
        .ok();
    eventually("the first program runs", || fs::exists(&began).unwrap());
    let mut wide = script("it", "true", json!({}));
    wide["slots"] = 2.into();
    cluster.with_job("submit", "wide", [wide]).ok();
    cluster.await_state("wide", "it", "running");
    cluster.run(&["job", "pause", "wide"]).ok();
    cluster.await_state("wide", "it", "ready");
    cluster.run(&["job", "resume", "wide"]).ok();
    cluster.await_state("wide", "it", "running");
    let _idle = cluster.start_worker(&["--slots=16", "--programs=2"]);
    cluster.await_state("wide", "it", "done");
    cluster.run(&["job", "cancel", "first"]).ok();
}

#[test]
fn a_worker_whose_tasks_are_held_is_not_idle() {
    let cluster = Cluster::start(&BARE);
    cluster.with_job("submit", "long", [json!({"id": "it", "sim": {"sleep_ms": 600_000}})]).ok();
    let mut worker = cluster.start_worker(&["--idle-exit=3", "--drain=0.1"]);
    cluster.await_state("long", "it", "running");
    cluster.pause("store-1");
    // Its lease runs out, and then its idleness would.
    sleep(Duration::from_secs(9));
    cluster.resume("store-1");
    sleep(Duration::from_secs(2));
    assert!(worker.0.try_wait().unwrap().is_none());
}

#[test]
fn a_worker_gathers_nothing_for_a_task_that_avoids_it() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let _busy = cluster.start_worker(&["--name=busy", "--slots=8", "--resource=gpu=1"]);
    let gpu = json!({"gpu": 1});
    let first = [
        json!({"id": "train", "resources": gpu, "sim": {"sleep_ms": 600_000}}),
        json!({"id": "gate", "labels": ["second"], "sim": {}}),
        json!({"id": "typo", "resources": gpu, "after": ["gate"], "exec": {"argv": ["no-such-program"]}}),
    ];
    cluster.with_job("submit", "first", first).ok();
    cluster.await_state("first", "train", "running");
    let _free = cluster.start_worker(&["--name=free", "--slots=8", "--resource=gpu=1", "--label=second"]);
    let has_failed = "select 1 as it from attempts where task = 'typo' and outcome is not null";
    eventually("the wrong task has been tried", || query(&cluster, has_failed) != json!([]));
    sleep(Duration::from_secs(1));
    let task = |id: u32| json!({"id": id.to_string(), "group": id.to_string(), "resources": gpu, "sim": {}});
    cluster.with_job("submit", "second", (0..40).map(task)).ok();
    eventually("the other job is done", || cluster.done("second") == Some(40));
}

#[test]
fn verify_gives_a_program_the_variables_that_a_worker_does() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1", "--partitions=1"]);
    let names = "TABLESTACK_SLOTS TABLESTACK_ATTEMPT TABLESTACK_MEMORY_MB PYTHONHASHSEED OMP_NUM_THREADS";
    let mut task = script("it", &format!("printenv {names} > o"), json!({"outputs": {"o": "/out"}}));
    (task["slots"], task["memory_mb"]) = (2.into(), 100.into());
    cluster.with_job("run", "job", [task.clone()]).ok();
    cluster
        .run_with_input(&["verify", "-", "--name=job", "--run-programs"], task.to_string().as_bytes())
        .ok();
}
