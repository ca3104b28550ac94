//! `task cancel`

use super::{error, log, query, script};
use crate::harness::{Cluster, eventually, is_running};
use serde_json::json;
use std::fs;

#[test]
fn a_cancelled_task_stops_its_dependants_are_skipped_and_a_retry_runs_both() {
    let cluster = Cluster::start(&["--workers=1"]);
    let body = format!("echo $$ | tee out; until [ -e {} ]; do sleep 0.05; done", cluster.path("go"));
    let mut victim = script("victim", &body, json!({"outputs": {"out": "/out"}}));
    victim["retries"] = 3.into();
    let later = json!({"id": "later", "after": ["victim"], "sim": {}});
    cluster.with_job("submit", "job", [victim, later, script("other", &body, json!({}))]).ok();
    eventually("it prints", || cluster.run(&["task", "log", "job", "victim"]).code == Some(0));
    let printed = cluster.run(&["task", "log", "job", "victim"]).text();

    assert_eq!(cluster.run(&["task", "cancel", "job", "victim", "--json"]).ok().json()["state"], "cancelled");
    assert!(!is_running(printed.trim().parse().unwrap()));
    cluster.run(&["task", "cancel", "job", "victim"]).ok();
    cluster.await_state("job", "other", "running");
    cluster.kill_all();
    cluster.heal();
    fs::write(cluster.path("go"), "").unwrap();
    let report = cluster.run(&["job", "wait", "job", "--json"]).fails(1, "failed").json();
    assert_eq!(["done", "failed", "skipped", "cancelled"].map(|count| &report[count]), [1, 0, 1, 1]);
    let rows = query(
        &cluster,
        "select id, cancelled from tasks t join jobs using (job) where t.state = 'cancelled'",
    );
    assert_eq!(rows, json!([{"id": "victim", "cancelled": 1}]));
    let attempts = query(&cluster, "select outcome from attempts where task = 'victim'");
    assert_eq!(attempts, json!([{"outcome": "cancelled"}]));
    assert!(error(&cluster, "job", "later").contains("needs task victim"));
    assert_eq!(log(&cluster, "job", "victim")["stdout"], printed);
    cluster.run(&["fs", "stat", "/out"]).fails(1, "/out");
    cluster.run(&["task", "cancel", "job", "other"]).fails(1, "had already ended, and is done");
    cluster.run(&["task", "cancel", "job", "missing"]).fails(1, "has no task missing");

    cluster.run(&["job", "retry", "job"]).ok();
    let report = cluster.run(&["job", "wait", "job", "--json"]).ok().json();
    assert_eq!([&report["done"], &report["cancelled"]], [3, 0]);
}

#[test]
fn a_task_whose_worker_is_dead_is_cancelled_when_its_lease_ends() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1"]);
    cluster.with_job("submit", "job", [script("t", "sleep 3600", json!({}))]).ok();
    cluster.await_state("job", "t", "running");
    cluster.kill(&["worker-1"]);
    cluster.run(&["task", "cancel", "job", "t"]).ok();
    assert_eq!(cluster.run(&["job", "wait", "job", "--json"]).json()["cancelled"], 1);
}

#[test]
fn a_cancellation_that_was_saved_before_an_outage_is_not_reported_as_no_change() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1"]);
    cluster.with_job("submit", "job", [script("t", "sleep 3600", json!({}))]).ok();
    cluster.await_state("job", "t", "running");
    cluster.pause("worker-1");
    std::thread::scope(|scope| {
        let cancelling = scope.spawn(|| cluster.run(&["task", "cancel", "job", "t", "--timeout=5"]));
        let is_saved = || query(&cluster, "select id from sys.tasks where cancelled") != json!([]);
        eventually("the cancellation is saved", is_saved);
        cluster.kill(&["store-1", "worker-1"]);
        cancelling.join().unwrap().fails(3, "check before you repeat it");
    });
}
