//! `CALL drain_worker` reaches a worker whatever it is called by now.

use crate::driving::FOR_EVER;
use crate::harness::Cluster;
use rustix::process::Signal;
use serde_json::json;

#[test]
fn a_worker_is_drained_by_its_former_name_and_its_namesake_is_not() {
    let cluster = Cluster::start(&["--workers=0"]);
    let mut session = cluster.session();
    let worker = cluster.start_worker(&["--name=host", "--slots=2"]);
    session.await_rows("select count(*) > 0 from workers", "t");
    let former = session.query("select min(worker) from workers");
    let _namesake = cluster.start_worker(&["--name=host", "--slots=1"]);
    let states =
        |slots: u32| format!("select count(*) from workers where slots = {slots} and state = 'active'");

    worker.pause();
    session.await_rows(&states(2), "0");
    worker.signal(Signal::CONT);
    cluster
        .with_job("submit", "before", [json!({"id": "t", "slots": 2, "sim": {"sleep_ms": FOR_EVER}})])
        .ok();
    cluster.await_state("before", "t", "running");
    assert_ne!(cluster.explain("before", "t")["worker"], former);

    session.query(&format!("call drain_worker('{former}')"));
    assert_eq!(session.query(&states(2)), "0");
    session.await_rows(&states(1), "1");
    session.query("call cancel_job('before')");
    session.await_rows("select sum(busy) from workers", "0");
    session.query(&format!("call drain_worker('{former}')"));
    cluster.with_job("run", "after", [json!({"id": "t", "sim": {}})]).ok();
    assert!(!cluster.explain("after", "t")["worker"].as_str().unwrap().starts_with(&former));
}

/// Each partition has a store to itself. Returns the name of the one worker, and the partition where a task keeps it.
fn with_a_busy_worker() -> (Cluster, String, usize) {
    let apart = ["--stores=4", "--replicas=1", "--partitions=2"];
    let cluster = Cluster::start(&[&apart[..], &["--workers=1", "--slots=1"]].concat());
    cluster.with_job("submit", "long", [json!({"id": "t", "sim": {"sleep_ms": FOR_EVER}})]).ok();
    cluster.await_state("long", "t", "running");
    let mut session = cluster.session();
    let name = session.query("select worker from leases");
    let partition = session.query("select partition_id from leases").parse().unwrap();
    (cluster, name, partition)
}

#[test]
fn a_worker_is_drained_while_another_partition_is_down() {
    let (cluster, name, partition) = with_a_busy_worker();
    cluster.kill(&[&cluster.leader(3 - partition)]);
    cluster.session().query(&format!("call drain_worker('{name}')"));
    cluster.heal();
    let mut session = cluster.session();
    session.query("call cancel_job('long')");
    session.await_rows("select count(*) from workers where state in ('active', 'draining')", "0");
}

#[test]
fn a_worker_that_may_be_at_a_partition_that_is_down_is_not_reported_as_drained() {
    let (cluster, name, partition) = with_a_busy_worker();
    cluster.pause("worker-1");
    cluster.kill(&[&cluster.leader(partition)]);
    let error = cluster.session().try_query(&format!("call drain_worker('{name}')")).unwrap_err();
    assert!(error.to_string().contains(&format!("partition {partition} is unavailable")), "{error}");
    cluster.resume("worker-1");
}

#[test]
fn a_paused_worker_leaves_only_if_the_drain_has_said_that_it_may() {
    let cluster = Cluster::start(&["--workers=1", "--partitions=1"]);
    let mut session = cluster.session();
    session.await_rows("select count(*) from workers where state = 'active'", "1");
    let name = session.query("select min(worker) from workers");
    cluster.pause("worker-1");
    let error = session.try_query(&format!("call drain_worker('{name}')")).unwrap_err().to_string();
    let was_told = session.query("select count(*) > 0 from events where kind = 'worker_drained'") == "t";
    assert!(error.contains(if was_told { "may still leave" } else { "cannot be told" }), "{error}");
    cluster.resume("worker-1");
}
