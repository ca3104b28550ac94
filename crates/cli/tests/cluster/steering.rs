//! The `job` and `task` commands, and which task gets a slot when.

use crate::driving::{FOR_EVER, micros};
use crate::harness::{Cluster, eventually};
use serde_json::json;

#[test]
fn a_job_is_explained_cancelled_and_removed() {
    let cluster = Cluster::start(&["--workers=1", "--slots=1"]);
    let tasks = [
        json!({"id": "slow", "sim": {"sleep_ms": FOR_EVER, "sends": [{"to": "later", "bytes": 1}]}}),
        json!({"id": "later", "after": ["slow"], "messages": 1, "sim": {}}),
    ];
    cluster.run(&["job", "show", "last"]).fails(1, "you have none");
    cluster.with_job("submit", "stuck", tasks).ok();
    cluster.await_state("last", "slow", "running");
    let later = cluster.explain("stuck", "later");
    assert_eq!(later["waits_for"], "1 earlier task and 1 message");
    assert_eq!(later["blocked_by"], json!([{"id": "slow", "state": "running"}]));
    cluster.run(&["task", "explain", "stuck", "nobody"]).fails(1, "has no task nobody");
    cluster.run(&["job", "rm", "stuck"]).fails(1, "job cancel stuck");
    cluster.run(&["job", "retry", "stuck"]).fails(1, "only a failed or cancelled job");

    assert_eq!(cluster.run(&["job", "cancel", "stuck", "--json"]).ok().json()["state"], "cancelled");
    assert_eq!(cluster.explain("stuck", "slow")["state"], "cancelled");
    cluster.run(&["job", "wait", "stuck"]).fails(1, "was cancelled");
    cluster.with_job("run", "next", [json!({"id": "needs the only slot", "sim": {}})]).ok();
    cluster.run(&["job", "cancel", "next"]).fails(1, "the job is done");

    cluster.run(&["job", "rm", "stuck"]).ok();
    let jobs = cluster.run(&["job", "list", "--json"]).ok().json();
    assert_eq!(jobs.as_array().unwrap().iter().map(|job| &job["job"]).collect::<Vec<_>>(), ["next"]);
}

#[test]
fn a_retry_reruns_only_what_failed_or_was_skipped() {
    let cluster = Cluster::start(&[]);
    let tasks = [
        json!({"id": "fine", "sim": {}}),
        json!({"id": "reader", "retries": 1, "sim": {"reads": ["/input"]}}),
        json!({"id": "follower", "after": ["fine", "reader"], "sim": {}}),
    ];
    let report = cluster.with_job("run", "needy", tasks).fails(1, "job retry needy").json();
    assert_eq!([&report["done"], &report["failed"], &report["skipped"]], [1, 1, 1]);
    assert_eq!(cluster.explain("needy", "reader")["attempts"], 2);
    assert!(cluster.run(&["job", "show", "needy"]).ok().text().contains("reader: /input: no such file"));

    cluster.put("/input", b"here now");
    cluster.run(&["job", "retry", "needy"]).ok();
    let report = cluster.run(&["job", "wait", "needy", "--json"]).ok().json();
    assert_eq!([&report["done"], &report["failed"], &report["skipped"]], [3, 0, 0]);
    assert_eq!(cluster.explain("needy", "fine")["attempts"], 1);
}

#[test]
fn higher_priorities_start_first() {
    let cluster = Cluster::start(&["--workers=0"]);
    let task = |priority: i8| json!({"id": format!("p{priority}"), "group": "g", "priority": priority, "sim": {"sleep_ms": 2}});
    cluster.with_job("submit", "ranked", [0, -100, 7, 100, -1].map(task)).ok();
    let _worker = cluster.start_worker(&["--slots=1"]);
    cluster.run(&["job", "wait", "ranked"]).ok();
    let started =
        ["p100", "p7", "p0", "p-1", "p-100"].map(|id| micros(&cluster.explain("ranked", id)["started_at"]));
    assert!(started.is_sorted(), "{started:?}");
}

#[test]
fn a_task_wider_than_every_worker_says_so_and_waits_for_a_wider_one() {
    let cluster = Cluster::start(&["--slots=4"]);
    cluster.with_job("submit", "wide", [json!({"id": "wide", "slots": 9, "sim": {}})]).ok();
    let reason = "a worker with 9 slots; none so wide has been found";
    eventually("the task says why it waits", || cluster.explain("wide", "wide")["waits_for"] == reason);
    let _worker = cluster.start_worker(&["--slots=9", "--name=big"]);
    cluster.run(&["job", "wait", "wide"]).ok();
    assert!(cluster.explain("wide", "wide")["worker"].as_str().unwrap().starts_with("big/0."));
}

#[test]
fn a_small_job_and_a_wide_one_do_not_queue_behind_a_large_one() {
    let cluster = Cluster::start(&["--slots=4"]);
    let task = |number: u32, slots: u32| json!({"id": format!("t{number}"), "slots": slots, "sim": {"sleep_ms": 100 + number % 50}});
    // This is ten minutes' work.
    cluster.with_job("submit", "large", (0..40_000).map(|number| task(number, 1))).ok();
    cluster.with_job("run", "small", (0..8).map(|number| task(number, 1))).ok();
    cluster.with_job("run", "wide", (0..2).map(|number| task(number, 4))).ok();
    let large = cluster.run(&["job", "cancel", "large", "--json"]).ok().json();
    assert!(large["done"].as_u64().unwrap() < 10_000, "{large}");
    cluster.verify("small");
    cluster.verify("wide");
}

#[test]
fn no_job_can_be_named_last() {
    let cluster = Cluster::start(&[]);
    cluster.run(&["exec", "--name=mine", "--", "true"]).ok();
    cluster.run(&["exec", "--name=last", "--", "false"]).fails(1, "no job can have that name");
    cluster.run(&["job", "wait", "last"]).ok();
}

#[test]
fn tasks_that_fit_no_worker_hold_up_nobody_at_any_number_of_priorities() {
    let cluster = Cluster::start(&["--workers=4", "--slots=4", "--partitions=4"]);
    let wide = |n: u32| json!({"id": n.to_string(), "group": (n / 4).to_string(), "slots": 8, "priority": 1 + n % 4, "sim": {}});
    cluster.with_job("submit", "wide", (0..32).map(wide)).ok();
    cluster
        .with_job("submit", "plain", (0..400).map(|n| json!({"id": n.to_string(), "sim": {"sleep_ms": 10}})))
        .ok();
    let state = || cluster.run(&["job", "show", "plain", "--json"]).json()["state"].clone();
    crate::harness::eventually("the plain job is done", || state() == "done");
}
