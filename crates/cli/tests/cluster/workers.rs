//! Workers that die, stall and leave, and tasks whose inputs and effects are too large for one call.

use crate::driving::{FOR_EVER, micros};
use crate::harness::{Cluster, eventually};
use serde_json::{Value, json};

/// The process that runs a task.
fn host_of(cluster: &Cluster, job: &str, task: &str) -> String {
    cluster.await_state(job, task, "running");
    cluster.explain(job, task)["worker"].as_str().unwrap().split('/').next().unwrap().into()
}

#[test]
fn a_killed_workers_task_starts_elsewhere_within_ten_seconds() {
    let cluster = Cluster::start(&[]);
    cluster.with_job("submit", "long", [json!({"id": "t", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    let victim = host_of(&cluster, "long", "t");
    let before_death = cluster.with_client(async |client| Ok(client.stamp().time.0));
    cluster.kill(&[&victim]);
    eventually("the task has started again", || cluster.explain("long", "t")["attempts"] == 2);
    assert_ne!(host_of(&cluster, "long", "t"), victim);
    let delay = micros(&cluster.explain("long", "t")["started_at"]) - before_death;
    assert!(delay < 10_000_000, "{delay} µs");
}

#[test]
fn a_worker_paused_beyond_its_lease_comes_back_as_another() {
    let cluster = Cluster::start(&["--workers=1"]);
    cluster.with_job("submit", "long", [json!({"id": "t", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    let host = host_of(&cluster, "long", "t");
    let first_incarnation = cluster.explain("long", "t")["worker"].clone();
    cluster.pause(&host);
    cluster.await_state("long", "t", "ready");
    cluster.resume(&host);
    assert_eq!(host_of(&cluster, "long", "t"), host);
    assert_ne!(cluster.explain("long", "t")["worker"], first_incarnation);
}

#[test]
fn a_worker_that_is_told_to_leave_finishes_what_it_can_and_gives_back_the_rest() {
    let cluster = Cluster::start(&["--workers=0"]);
    let patient = cluster.start_worker(&["--drain=600"]);
    cluster.with_job("submit", "short", [json!({"id": "t", "sim": {"sleep_ms": 1500}})]).ok();
    eventually("the task has started", || cluster.explain("short", "t")["attempts"] == 1);
    assert!(patient.terminate());
    assert_eq!(cluster.run(&["job", "wait", "short", "--json"]).ok().json()["reruns"], 0);

    let hasty = cluster.start_worker(&["--drain=0.1"]);
    cluster.with_job("submit", "long", [json!({"id": "t", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    cluster.await_state("long", "t", "running");
    assert!(hasty.terminate());
    cluster.await_state("long", "t", "ready");
}

#[test]
fn large_inputs_and_effects_pass_through_little_memory() {
    let cluster = Cluster::start(&["--workers=0"]);
    let _worker = cluster.start_worker(&["--buffer=2", "--cache=1"]);
    let sizes = (0..3000).map(|file| file % 7 * 300).chain([65_536, 65_537, 1 << 20, (5 << 20) + 1]);
    let writes: Vec<_> = sizes
        .enumerate()
        .map(|(file, bytes)| json!({"path": format!("/out/{file}"), "bytes": bytes}))
        .collect();
    let reads: Vec<_> = (0..writes.len()).rev().map(|file| format!("/done/{file}")).collect();
    let mail = |to: &'static str| {
        (0..5000).map(move |k| json!({"to": to, "bytes": if k == 9 { 65_536 } else { k % 3 * 400 }}))
    };
    let sends: Vec<Value> = mail("sorter").chain(mail("summer")).collect();
    let renames = [json!({"from": "/out", "to": "/done"})];

    let mut tasks = vec![
        json!({"id": "writer", "sim": {"writes": writes, "renames": renames, "sends": sends}}),
        json!({"id": "another", "sim": {"sends": sends}}),
        json!({"id": "sorter", "messages": 10_000, "sim": {"reads": reads}}),
        json!({"id": "summer", "messages": 10_000, "collect": {"writes": [{"path": "/sum", "bytes": 3 << 20}]}}),
    ];
    let reader = |number| json!({"id": format!("reader{number}"), "group": format!("g{number}"), "after": ["writer"], "sim": {"reads": reads}});
    tasks.extend((0..4).map(reader));
    cluster.with_job("run", "large", tasks).ok();
    cluster.verify("large");
}
