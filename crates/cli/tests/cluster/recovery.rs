//! What was saved is still there after crashes, and after lost or damaged disks.

use crate::absences::store_command;
use crate::driving::Background;
use crate::harness::*;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, thread};

/// Checkpoints come so often that a test meets several.
pub const CHECKPOINT_OFTEN: &str = "--checkpoint-after=64K";
/// In the log, in a blob, and in blocks.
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

/// Spoils the files that have this extension, or are in a folder of that name.
fn damage(folder: &Path, extension: &str) -> usize {
    let mut files = files_under(folder);
    files.retain(|file| {
        file.extension().is_some_and(|found| found == extension) || file.starts_with(folder.join(extension))
    });
    for file in &files {
        let bytes: Vec<_> = fs::read(file).unwrap().into_iter().map(|byte| !byte).collect();
        fs::write(file, bytes).unwrap();
    }
    files.len()
}

/// The segments and volumes in a store's folder.
fn content_files(data: &Path) -> Vec<PathBuf> {
    ["blob_logs", "volumes"].map(|part| files_under(&data.join(part))).concat()
}

pub fn content_bytes(cluster: &Cluster, store: &str) -> u64 {
    content_files(&cluster.node(store).data)
        .iter()
        .filter_map(|file| file.metadata().ok())
        .map(|file| file.blocks() * 512)
        .sum()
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
    for extension in ["pack", "raftlog", "segment", "volumes"] {
        cluster.kill(&["store-2"]);
        assert!(damage(&cluster.node("store-2").data, extension) > 0, "there is no {extension}");
        cluster.heal();
        check_files(&cluster, 3);
    }
    assert!(cluster.log("store-2").contains("setting it aside"));
}

/// As in a copy that was made while the store ran. Each store is harmed only when `status` allows it.
#[test]
fn blob_logs_and_volumes_that_are_older_than_their_checkpoint_are_refilled_before_status_is_content() {
    let cluster = Cluster::start(&[CHECKPOINT_OFTEN, "--workers=0"]);
    (0..3).for_each(|round| put_files(&cluster, round));
    for (store, kept_bytes) in STORES.into_iter().zip([None, Some(100), Some(300_000)]) {
        let data = cluster.node(store).data;
        let is_saved = |blob_log: fs::DirEntry| {
            let manifest = data.join("checkpoints").join(blob_log.file_name()).join("manifest");
            let changed = |file: &Path| file.metadata().and_then(|it| it.modified()).ok();
            files_under(&blob_log.path()).iter().all(|segment| changed(segment) <= changed(&manifest))
        };
        eventually("checkpoints cover the blob logs", || {
            fs::read_dir(data.join("blob_logs"))
                .unwrap()
                .flatten()
                .filter(|it| it.file_name() != "shared")
                .all(is_saved)
        });
        cluster.kill(&[store]);
        for segment in content_files(&data) {
            let file = fs::File::options().write(true).open(&segment).unwrap();
            match kept_bytes {
                Some(bytes) => file.set_len(file.metadata().unwrap().len().min(bytes)).unwrap(),
                None => fs::remove_file(segment).unwrap(),
            }
        }
        cluster.heal();
    }
    check_files(&cluster, 3);
}

/// A start writes the blobs of later entries again, which hides a hole in the same block of the disk.
#[test]
fn a_lost_blob_is_refilled_though_it_shares_a_disk_block_with_a_later_one() {
    lose_an_early_blob(0);
}

#[test]
fn a_lost_blob_is_refilled_though_deleted_ones_lie_between_it_and_the_checkpoints_end() {
    lose_an_early_blob(40);
}

fn lose_an_early_blob(deleted_files: usize) {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", "--scrub-rest=86400"]);
    let (data, early) = (cluster.node("store-1").data, noise(1, 1500));
    cluster.put("/early", &early);
    // With these gone, the last live extent lies far before the checkpoint's end.
    for _ in 0..deleted_files {
        cluster.put("/freed", &noise(3, 15_000));
        cluster.run(&["fs", "rm", "/freed"]).ok();
    }
    eventually("there is a checkpoint", || data.join("checkpoints/1/manifest").exists());
    let late = noise(2, 1500);
    cluster.put("/late", &late);
    let segment_where = |holds: &dyn Fn(&[u8]) -> bool| {
        files_under(&data.join("blob_logs")).into_iter().find(|file| holds(&fs::read(file).unwrap()))
    };
    eventually("the store has both", || segment_where(&|bytes| bytes.ends_with(&late)).is_some());
    let segment = segment_where(&|bytes| bytes.starts_with(&early)).unwrap();
    cluster.kill(&["store-1"]);
    fs::remove_file(&segment).unwrap();
    cluster.heal();
    assert!(fs::read(&segment).unwrap().starts_with(&early));

    // It is as if the store had died after it had written the later blob, and before it had fetched the earlier.
    cluster.kill(&["store-1"]);
    let mut bytes = fs::read(&segment).unwrap();
    bytes[..early.len()].fill(0);
    fs::write(&segment, bytes).unwrap();
    cluster.heal();
    assert!(fs::read(&segment).unwrap().starts_with(&early));

    // A store that dies before it has fetched the early blob leaves a file of full length, with no hole to show that.
    cluster.kill(&["store-1"]);
    fs::write(&segment, vec![0; segment.metadata().unwrap().len() as usize]).unwrap();
    cluster.heal();
    assert!(fs::read(&segment).unwrap().starts_with(&early));
}

#[test]
fn the_only_copy_is_not_set_aside() {
    let cluster = Cluster::start(&["--stores=1", CHECKPOINT_OFTEN]);
    put_files(&cluster, 0);
    let data = cluster.node("store-1").data;
    eventually("there is a checkpoint", || files_under(&data).iter().any(|file| file.ends_with("manifest")));
    cluster.kill_all();
    damage(&data, "pack");
    // Packs this small would be mended whole from their parity.
    let is_parity = |file: &PathBuf| file.extension() == Some("parity".as_ref());
    files_under(&data).into_iter().filter(is_parity).try_for_each(fs::remove_file).unwrap();
    // Whether `up` sees it stop depends on how soon after listening it does.
    cluster.up_with(&[]);
    eventually("the store has refused", || cluster.log("store-1").contains("has no other replica"));
}

/// By the cluster's first map, the store would delete the partitions that have moved to it.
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
    eventually("every store has it", || {
        STORES.iter().all(|store| content_bytes(&cluster, store) > 35_000_000)
    });
    cluster.run(&["fs", "rm", "/large"]).ok();
    eventually("it has gone", || STORES.iter().all(|store| content_bytes(&cluster, store) < 6_000_000));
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
fn when_every_log_is_damaged_the_cluster_says_so_and_awaits_an_unsafe_recovery() {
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
    cluster.abandon(&[]).ok();
    cluster.heal();
    cluster.put("/after", &noise(1, 5_000_000));
    cluster.kill_all();
    cluster.heal();
    assert!(cluster.get("/after") == noise(1, 5_000_000));
}

#[test]
fn an_unsafe_recovery_waits_for_a_store_that_has_not_opened_all_its_partitions() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=2"]);
    cluster.await_health();
    cluster.kill(&STORES);
    STORES[1..].iter().for_each(|store| fs::remove_dir_all(cluster.node(store).data.join("logs")).unwrap());
    // The work partitions' thread cannot open its checkpoints for as long as this file exists.
    let (library, hangs) = (crate::bad_disk::library(&cluster), cluster.path("hangs"));
    fs::write(&hangs, []).unwrap();
    let _stores = [1, 2, 3].map(|n| {
        let mut store = store_command(&cluster, &format!("store-{n}"), &[&format!("--node={n}")]);
        let shim = [("LD_PRELOAD", &library), ("DISK_HANGS", &hangs)];
        Background::start(store.envs(shim.into_iter().filter(|_| n == 3)))
    });
    eventually("one partition has found its loss, and only store-3 is starting", || {
        let status = cluster.status();
        let partitions = status["partitions"].as_array().unwrap();
        let replicas = partitions.iter().flat_map(|it| it["replicas"].as_array().unwrap());
        let mut unheard = replicas.filter(|it| it["committed"].is_null());
        status["partitions"][0]["stuck"]["why"] == "logs_lost"
            && unheard.all(|it| it["node"] == "store-3" && it["role"] == "starting")
    });

    let log = fs::File::create(cluster.path("logs/abandon.log")).unwrap();
    let mut abandon = Background::start(cluster.abandoning(&[]).stderr(log));
    eventually("it waits, or has gone ahead", || cluster.log("abandon").contains('\n'));
    assert_eq!(cluster.log("abandon"), "waiting, since store-3 is still starting\n");
    fs::remove_file(&hangs).unwrap();
    assert!(abandon.0.wait().unwrap().success());
    cluster.await_health();
}

#[test]
fn status_is_content_as_soon_as_a_stopped_cluster_is_up_again() {
    let cluster = Cluster::start(&["--workers=0"]);
    for _ in 0..3 {
        cluster.down().ok();
        cluster.up_with(&[]).ok();
        cluster.run(&["status"]).ok();
    }
}
