//! What was saved is still there after crashes, and after lost or damaged disks.

use crate::harness::*;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::{fs, thread};

/// Checkpoints come so often that a test meets several.
pub const CHECKPOINT_OFTEN: &str = "--checkpoint-after=64K";
/// In the log, attached, and in blocks.
const SIZES: [usize; 4] = [0, 700, 60_000, 5_000_000];

pub fn put_files(cluster: &Cluster, round: u64) {
    for size in SIZES {
        cluster.put(&format!("/{round}/{size}"), &noise(round, size));
    }
}

#[track_caller]
pub fn check_files(cluster: &Cluster, rounds: u64) {
    for (round, size) in (0..rounds).flat_map(|round| SIZES.map(|size| (round, size))) {
        let read = cluster.get(&format!("/{round}/{size}"));
        assert!(read == noise(round, size), "/{round}/{size} has changed");
    }
}

/// Replaces the disks of all stores but one, in turn. Whatever that one lacks is then missed.
pub fn rebuild_from(cluster: &Cluster, survivor: &str) {
    for store in STORES.into_iter().filter(|&store| store != survivor) {
        cluster.wipe(store);
        cluster.heal();
    }
}

fn damage(folder: &Path, extension: &str) -> usize {
    let mut files = files_under(folder);
    files.retain(|file| file.extension().is_some_and(|found| found == extension));
    for file in &files {
        let bytes: Vec<_> = fs::read(file).unwrap().into_iter().map(|byte| !byte).collect();
        fs::write(file, bytes).unwrap();
    }
    files.len()
}

fn tape_bytes(cluster: &Cluster, store: &str) -> u64 {
    let segments = files_under(&cluster.node(store).data.join("tapes"));
    segments.iter().filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum()
}

#[test]
fn saved_files_survive_the_death_of_everything() {
    for flags in [&[][..], &[CHECKPOINT_OFTEN]] {
        let cluster = Cluster::start(flags);
        for round in 0..3 {
            put_files(&cluster, round);
            cluster.kill_all();
            cluster.heal();
            check_files(&cluster, round + 1);
        }
    }
}

#[test]
fn an_acknowledged_job_finishes_by_itself_after_the_death_of_everything() {
    let cluster = Cluster::start(&[CHECKPOINT_OFTEN]);
    let job = cluster.path("job.jsonl");
    fs::write(&job, cluster.run(&["generate", "night", "--tasks=3000", "--seed=1"]).ok().stdout).unwrap();
    cluster.run(&["submit", &job, "--name=night"]).ok();
    cluster.kill_all();
    cluster.heal();
    assert_eq!(cluster.run(&["job", "wait", "night", "--json"]).ok().json()["state"], "done");
}

#[test]
fn a_wiped_store_catches_up_by_checkpoint_with_all_the_bytes() {
    let cluster = Cluster::start(&[CHECKPOINT_OFTEN]);
    (0..4).for_each(|round| put_files(&cluster, round));
    cluster.wipe("store-1");
    put_files(&cluster, 4);
    cluster.heal();
    assert!(cluster.log("store-1").contains("received a checkpoint"));
    rebuild_from(&cluster, "store-1");
    cluster.kill_all();
    cluster.heal();
    cluster.kill(&["store-2"]);
    check_files(&cluster, 5);
}

#[test]
fn a_store_that_was_down_catches_up_from_the_log() {
    let cluster = Cluster::start(&[]);
    let leader = cluster.leader(1);
    cluster.kill(&[&leader]);
    (0..8).for_each(|round| put_files(&cluster, round));
    cluster.heal();
    rebuild_from(&cluster, &leader);
    check_files(&cluster, 8);
}

#[test]
fn damaged_files_are_never_served() {
    let cluster = Cluster::start(&[CHECKPOINT_OFTEN]);
    (0..3).for_each(|round| put_files(&cluster, round));
    for extension in ["pack", "raftlog", "segment"] {
        cluster.kill(&["store-2"]);
        assert!(damage(&cluster.node("store-2").data, extension) > 0, "there is no {extension}");
        cluster.heal();
        check_files(&cluster, 3);
    }
    assert!(cluster.log("store-2").contains("setting it aside"));
}

#[test]
fn the_only_copy_is_not_set_aside() {
    let cluster = Cluster::start(&["--stores=1", CHECKPOINT_OFTEN]);
    put_files(&cluster, 0);
    let data = cluster.node("store-1").data;
    eventually("there is a checkpoint", || files_under(&data).iter().any(|file| file.ends_with("manifest")));
    cluster.kill_all();
    damage(&data, "pack");
    cluster.up_with(&[]).ok();
    eventually("the store has refused", || cluster.log("store-1").contains("has no other replica"));
}

/// By the founding map, the store would delete the partitions that have moved to it.
#[test]
fn a_store_with_only_copies_does_not_start_without_its_map() {
    let cluster = Cluster::start(&["--stores=2", "--replicas=1", "--workers=0"]);
    put_files(&cluster, 0);
    let has_checkpoint = || files_under(cluster.path("store-1/checkpoints/1").as_ref()).len() > 1;
    cluster.run(&["node", "drain", "store-2"]).ok();
    eventually("a partition that has moved has a checkpoint", has_checkpoint);
    cluster.kill_all();
    let map = cluster.node("store-1").data.join("map");
    let whole = fs::read(&map).unwrap();
    let (config, data) = (cluster.path("store.toml"), cluster.path("store-1"));
    let start = || cluster.run(&["store", "--config", &config, "--node=1", "--data", &data]);
    fs::write(&map, &whole[1..]).unwrap();
    start().fails(1, "has no other replica");
    fs::remove_file(&map).unwrap();
    start().fails(1, "has no other replica");
    fs::write(&map, whole).unwrap();
    cluster.heal();
    check_files(&cluster, 1);
}

#[test]
fn deleted_files_give_their_disk_back() {
    let cluster = Cluster::start(&[]);
    put_files(&cluster, 0);
    cluster.put("/large", &noise(9, 30_000_000));
    eventually("every store has it", || STORES.iter().all(|store| tape_bytes(&cluster, store) > 35_000_000));
    cluster.run(&["fs", "rm", "/large"]).ok();
    eventually("it has gone", || STORES.iter().all(|store| tape_bytes(&cluster, store) < 6_000_000));
    check_files(&cluster, 1);
}

#[test]
fn a_write_that_fails_stops_the_store_and_loses_nothing() {
    let cluster = Cluster::start(&[]);
    cluster.kill(&["store-1"]);
    // Writes beyond this limit on a file's size fail, as on a full disk.
    let script =
        r#"trap '' XFSZ; ulimit -f 1000; exec timeout 120 "$0" store --config "$1" --node 1 --data "$2""#;
    let mut cramped = Command::new("sh");
    cramped.args(["-c", script, env!("CARGO_BIN_EXE_tablestack")]);
    cramped.args([cluster.path("store.toml"), cluster.path("store-1")]);
    let outcome = thread::scope(|scope| {
        scope.spawn(|| put_files(&cluster, 0));
        Outcome::of(&mut cramped, &[])
    });
    outcome.fails(1, "the disk failed at");
    cluster.heal();
    rebuild_from(&cluster, "store-1");
    check_files(&cluster, 1);
}

#[test]
fn when_every_log_is_damaged_the_cluster_says_so_and_waits_to_be_forced() {
    let cluster = Cluster::start(&[CHECKPOINT_OFTEN]);
    cluster.run(&["node", "abandon"]).fails(2, "no partition has lost its logs");
    put_files(&cluster, 0);
    cluster.kill_all();
    STORES.iter().for_each(|store| assert!(damage(&cluster.node(store).data, "raftlog") > 0));
    // The second start finds new logs, and no damage.
    for start in 1..=2 {
        if start == 2 {
            cluster.kill_all();
        }
        cluster.up_with(&[]).ok();
        let lost = || {
            let partitions = cluster.status()["partitions"].as_array().unwrap().clone();
            let is_lost = |it: &serde_json::Value| it["stuck"]["stores"][2] == "store-3";
            !partitions.is_empty()
                && partitions.iter().all(|it| it["stuck"]["why"] == "logs_lost" && is_lost(it))
        };
        eventually("every partition has found its loss", lost);
        cluster.run(&["fs", "ls", "/", "--timeout=2"]).fails(3, "");
        cluster
            .run(&["status"])
            .fails(3, "the logs of store-1 and store-2 and store-3 are missing or damaged");
    }

    cluster.run(&["node", "abandon"]).fails(2, "This can lose data");
    cluster.run(&["node", "abandon", "--accept-data-loss"]).ok();
    cluster.heal();
    cluster.put("/after", &noise(1, 5_000_000));
    cluster.kill_all();
    cluster.heal();
    assert!(cluster.get("/after") == noise(1, 5_000_000));
}
