//! Some partitions are wholly down, and the work that does not need them goes on.

use crate::driving::Background;
use crate::harness::*;
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;
use tablestack_protocol::cluster::{ClusterMap, PartitionKind};
use tablestack_protocol::{NodeId, PartitionId};

fn tasks(numbers: std::ops::Range<u32>) -> impl Iterator<Item = Value> {
    numbers.map(|number| json!({"id": format!("t{number}"), "sim": {}}))
}

/// Two stores that have the majority of a work partition, but not of the map.
fn victims(map: &ClusterMap) -> [String; 2] {
    let holds_map = |node: &NodeId| map.is_voter(*node, PartitionId::MAP);
    let pairs =
        map.of_kind(PartitionKind::Work).map(|id| [0, 1].map(|rank| map.partitions[&id].replicas[rank]));
    let pair = pairs.into_iter().find(|pair| !pair.iter().all(holds_map)).unwrap();
    pair.map(|node| map.stores[&node].name.to_string())
}

#[test]
fn jobs_go_on_beside_a_partition_that_is_down() {
    let cluster = Cluster::start(&["--stores=5"]);
    let victims = cluster.with_client(async |client| Ok(victims(&client.map())));
    let mut submit = cluster.command(&["submit", "-", "--name=early", "--rate=6400", "--timeout=8"]);
    let log = cluster.path("submitter.log");
    submit.env("TABLESTACK_LOG", "info,tablestack_client::submit=debug").stderr(File::create(&log).unwrap());
    let mut submitter = Background::start(submit.stdin(Stdio::piped()).stdout(Stdio::null()));
    let mut input = submitter.0.stdin.take().unwrap();
    let mut feed = |numbers| tasks(numbers).for_each(|task| writeln!(input, "{task}").unwrap());
    feed(0..1000);
    eventually("the early job has begun", || cluster.done("early") > Some(0));

    cluster.kill(&victims.each_ref().map(String::as_str));
    feed(1000..2000);
    eventually("the map knows", || {
        cluster.with_client(async |client| {
            let map = client.map();
            Ok(map.fit_for_new_work(PartitionKind::Work).len() < map.of_kind(PartitionKind::Work).count())
        })
    });
    cluster.with_job("run", "late", tasks(0..1000)).ok();
    cluster.verify("late");

    eventually("the early job's call to a partition that is down has timed out", || {
        fs::read_to_string(&log).unwrap().contains("a chunk got no answer")
    });
    let before = cluster.done("early");
    feed(2000..6000);
    eventually("the early job goes on", || cluster.done("early") > before.map(|done| done + 1000));
    cluster.heal();
    drop(input);
    assert!(submitter.0.wait().unwrap().success());
    eventually("the early job is done", || cluster.done("early") == Some(6000));
}

#[test]
fn a_cancellation_that_was_saved_is_not_reported_as_no_change() {
    let cluster = Cluster::with_job_that_cannot_settle("doomed");
    std::thread::scope(|scope| {
        let cancelling = scope.spawn(|| cluster.run(&["job", "cancel", "doomed", "--timeout=8"]));
        let state = || cluster.run(&["job", "list", "--json"]).ok().json()[0]["state"].clone();
        eventually("the cancellation is saved", || state() == "cancelled");
        cluster.kill(&["store-1"]);
        cancelling.join().unwrap().fails(3, "check before you repeat it");
    });
}

#[test]
fn a_wait_for_a_cancelled_job_names_the_partition_that_cannot_hear() {
    let cluster = Cluster::with_job_that_cannot_settle("doomed");
    cluster
        .with_client(async |client| Ok(client.jobs().cancel(client.jobs().get("doomed").await?.id).await?));
    let waited = cluster.run(&["job", "wait", "doomed", "--timeout=8"]);
    waited.fails(3, "job doomed is cancelled").fails(3, "is unavailable");
    // Its tasks there could still take effect.
    cluster.run(&["job", "rm", "doomed", "--timeout=8"]).fails(3, "cannot remove doomed");
    cluster.heal();
    cluster.run(&["job", "wait", "doomed"]).fails(1, "was cancelled");
    cluster.run(&["job", "rm", "doomed"]).ok();
}
