//! Workers that have more slots than they run programs, and what else a worker's flags promise.

use super::{query, script};
use crate::harness::{Cluster, eventually};
use serde_json::json;
use std::thread::sleep;
use std::time::Duration;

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
