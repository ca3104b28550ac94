//! Stores join, drain, die and are given up, mostly under a running night.

use crate::driving::Background;
use crate::harness::*;
use serde_json::Value;
use std::fs;
use std::net::TcpListener;
use std::process::Stdio;

const SIZES: [usize; 3] = [700, 60_000, 3_000_000];

fn start(cluster: &Cluster, arguments: &[&str]) -> Background {
    Background::start(cluster.command(arguments).stdout(Stdio::null()).stderr(Stdio::null()))
}

fn put_files(cluster: &Cluster) {
    for size in SIZES {
        cluster.put(&format!("/kept/{size}"), &noise(1, size));
    }
}

#[track_caller]
fn check_files(cluster: &Cluster) {
    for size in SIZES {
        assert!(cluster.get(&format!("/kept/{size}")) == noise(1, size));
    }
}

fn generate(cluster: &Cluster, name: &str, tasks: u32) -> String {
    let (file, tasks) = (cluster.path(&format!("{name}.jsonl")), format!("--tasks={tasks}"));
    fs::write(&file, cluster.run(&["generate", "night", &tasks, "--seed=1"]).ok().stdout).unwrap();
    file
}

/// Starts a paced night, and returns once some of it is done.
fn start_night(cluster: &Cluster) -> Background {
    let night = start(cluster, &["run", &generate(cluster, "night", 8000), "--name=night", "--rate=500"]);
    eventually("the night is under way", || cluster.done("night") > Some(100));
    night
}

#[track_caller]
fn verify_night(cluster: &Cluster, mut night: Background) {
    assert!(night.0.wait().unwrap().success());
    cluster.run(&["verify", &cluster.path("night.jsonl"), "--name=night"]).ok();
}

fn stores(cluster: &Cluster) -> Vec<Value> {
    cluster.run(&["node", "list", "--json"]).ok().json()["nodes"].as_array().unwrap().clone()
}

fn column(cluster: &Cluster, name: &str) -> Vec<u64> {
    stores(cluster).iter().map(|store| store[name].as_u64().unwrap()).collect()
}

fn holds_files(cluster: &Cluster, store: &str) -> bool {
    ["blob_logs", "checkpoints", "volumes"]
        .iter()
        .any(|part| !files_under(&cluster.node(store).data.join(part)).is_empty())
}

#[test]
fn the_stores_double_and_the_initial_stores_leave_during_a_night() {
    let cluster = Cluster::start(&["--partitions=7", "--checkpoint-after=64K"]);
    put_files(&cluster);
    cluster.run(&["node", "drain", "store-1"]).fails(1, "join another store first");
    let night = start_night(&cluster);

    cluster.up_with(&["--add-stores=3"]).ok();
    eventually("the replicas are even", || column(&cluster, "replicas") == [4; 6]);
    eventually("the new stores lead", || column(&cluster, "leads")[3..].iter().all(|&leads| leads > 0));

    cluster.run(&["node", "drain", "store-1", "store-2", "store-3"]).ok();
    eventually("their files are gone", || !STORES.iter().any(|store| holds_files(&cluster, store)));
    cluster.run(&["node", "remove", "store-1", "store-2", "store-3"]).ok();
    eventually("they have exited", || !STORES.iter().any(|it| is_running(cluster.node(it).pid.unwrap())));
    verify_night(&cluster, night);

    // The wiped store knows only the cluster's first map, none of whose stores is left.
    cluster.wipe("store-5");
    cluster.kill(&["store-4", "store-6"]);
    cluster.heal();
    check_files(&cluster);
}

#[test]
fn a_dead_stores_replicas_are_rebuilt_and_it_can_still_come_back() {
    let cluster = Cluster::start(&["--stores=4", "--partitions=7", "--dead-after=5"]);
    put_files(&cluster);
    let night = start_night(&cluster);
    cluster.kill(&["store-1"]);
    eventually("it has no replica left", || column(&cluster, "replicas")[0] == 0);
    cluster.await_health();
    // A second loss would have taken a majority.
    cluster.kill(&["store-2"]);
    check_files(&cluster);
    cluster.heal();
    eventually("it has a share again", || column(&cluster, "replicas")[0] > 3);
    verify_night(&cluster, night);
}

#[test]
fn a_move_survives_the_death_of_everything() {
    let cluster =
        Cluster::start(&["--workers=0", "--partitions=7", "--catch-up-rate=1M", "--checkpoint-after=64K"]);
    put_files(&cluster);
    cluster.up_with(&["--add-stores=1"]).ok();
    let _drain = start(&cluster, &["node", "drain", "store-1"]);
    for left in [7, 5, 3] {
        eventually("more has moved", || column(&cluster, "replicas")[0] <= left);
        cluster.kill_all();
        cluster.heal();
    }
    cluster.run(&["node", "remove", "store-1"]).ok();
    cluster.kill(&["store-2"]);
    check_files(&cluster);
}

#[test]
fn a_store_joins_by_hand_and_is_the_same_store_after_a_wipe() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=7"]);
    let address = TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap().to_string();
    let (config, data) = (cluster.path("store.toml"), cluster.path("newcomer"));
    let command = [
        "store",
        "--config",
        &config,
        "--data",
        &data,
        "--join",
        &address,
        "--zone=far",
        "--replica-threads=1",
    ];
    for wiped in [false, false, true] {
        if wiped {
            fs::remove_dir_all(&data).unwrap();
        }
        let _store = start(&cluster, &[&command[..], &["--disk-reserve=16M"]].concat());
        // It is alone in its zone, so every partition wants a replica there.
        eventually("it has every partition", || column(&cluster, "replicas").get(3) == Some(&8));
        cluster.run(&["node", "settle"]).ok();
        cluster.await_health();
        assert_eq!(stores(&cluster).len(), 4);
    }
}

#[test]
fn a_rolling_restart_transfers_leadership_and_loses_nothing() {
    let cluster = Cluster::start(&[]);
    let night = start_night(&cluster);
    for store in STORES {
        cluster.terminate(store);
        assert!(cluster.log(store).contains("no longer leading"));
        cluster.heal();
    }
    verify_night(&cluster, night);
}

#[test]
fn partitions_are_recovered_from_a_replica_that_lagged() {
    let cluster = Cluster::start(&[]);
    put_files(&cluster);
    let _night = start_night(&cluster);
    cluster.run(&["node", "abandon", "store-2"]).fails(2, "store-2 answers");
    cluster.kill(&["store-1"]);
    cluster.put("/lost", b"only on the others");
    cluster.kill(&["store-2", "store-3"]);
    let (config, data) = (cluster.path("store.toml"), cluster.path("store-1"));
    let _survivor =
        start(&cluster, &["store", "--config", &config, "--node=1", "--data", &data, "--disk-reserve=16M"]);

    let abandon = ["node", "abandon", "store-2", "store-3"];
    eventually("it says what it risks", || cluster.run(&abandon).stderr.contains("This can lose data"));
    cluster.run(&["status"]).fails(3, "have no leader");
    cluster.abandon(&abandon[2..]).ok();
    assert!(cluster.abandon(&abandon[2..]).ok().stderr.contains("abandoned already"));

    check_files(&cluster);
    cluster.run(&["fs", "stat", "/lost"]).fails(1, "/lost");
    assert_eq!(cluster.run(&["job", "wait", "night", "--json"]).json()["state"], "cancelled");
    cluster.run(&["job", "rm", "night"]).ok();
    cluster.run(&["fs", "rm", "-r", "/night-1"]).ok();
    let again = generate(&cluster, "again", 2000);
    cluster.run(&["run", &again, "--name=again"]).ok();
    cluster.run(&["verify", &again, "--name=again"]).ok();
}

/// The restarted store might have come back as an old copy, without what only it and the dead one had.
#[test]
fn a_restart_beside_a_store_that_is_gone_for_good_is_explained_and_can_be_recovered() {
    let cluster = Cluster::start(&[]);
    put_files(&cluster);
    cluster.kill(&["store-2", "store-3"]);
    let (config, data) = (cluster.path("store.toml"), cluster.path("store-2"));
    let _restarted =
        start(&cluster, &["store", "--config", &config, "--node=2", "--data", &data, "--disk-reserve=16M"]);

    let why = "it waits for store-3, without which store-2 cannot vote after a restart";
    eventually("status says why", || cluster.run(&["status"]).stderr.contains(why));
    cluster.run(&["fs", "ls", "/", "--timeout=3"]).fails(3, "");
    cluster.abandon(&["store-3"]).ok();
    check_files(&cluster);
}

#[test]
fn one_partition_is_recovered_while_the_map_serves_and_regains_its_replicas() {
    let cluster = Cluster::start(&["--stores=5"]);
    put_files(&cluster);
    let _night = start_night(&cluster);
    let replicas = |partition: usize| {
        let replicas = cluster.status()["partitions"][partition]["replicas"].as_array().unwrap().clone();
        replicas.iter().map(|replica| replica["node"].as_str().unwrap().to_owned()).collect::<Vec<_>>()
    };
    let (map, mut lost) = (replicas(0), replicas(2));
    lost.sort_by_key(|store| map.contains(store));
    cluster.kill(&[&lost[0], &lost[1]]);
    eventually("the map has a leader", || cluster.run(&["job", "list", "--timeout=1"]).code == Some(0));

    cluster.abandon(&[&lost[0]]).fails(2, "name it too");
    cluster.abandon(&[&lost[0], &lost[1]]).ok();
    assert_eq!(cluster.run(&["job", "wait", "night", "--json"]).json()["state"], "cancelled");
    cluster.run(&["node", "settle"]).ok();
    cluster.await_health();
    assert_eq!(replicas(2).len(), 3);
    check_files(&cluster);

    cluster.up_with(&[]).ok();
    eventually("it has been turned away", || cluster.log(&lost[0]).contains("has been removed"));
    assert!(!files_under(&cluster.node(&lost[0]).data.join("blob_logs")).is_empty());
}
