//! A replica that the log has left behind: what it is sent, how fast, and what `status` says meanwhile.

use crate::harness::*;
use crate::pieces::{PIECE_BYTES, WORK};
use crate::recovery::{CHECKPOINT_OFTEN, rebuild_from};
use serde_json::json;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use tablestack_protocol::limits::MAX_FRAME_BYTES;

/// Each file here is a folder of pieces.
const FILE_BYTES: usize = 4 << 20;

/// It keeps so little log that a store which misses two files needs a checkpoint.
fn start(flags: &[&str]) -> Cluster {
    let small = ["--partitions=1", "--workers=0", CHECKPOINT_OFTEN, "--kept-log=2M"];
    Cluster::start(&[&small, flags].concat())
}

fn put(cluster: &Cluster, number: u64) {
    cluster.put_pieces(&format!("/{number}"), &noise(number, FILE_BYTES));
}

fn follower(cluster: &Cluster, partition: usize) -> &'static str {
    let leader = cluster.leader(partition);
    STORES.into_iter().find(|&store| store != leader).unwrap()
}

/// A follower of the work partition, once it has all that was saved.
fn follower_with_all(cluster: &Cluster) -> &'static str {
    let store = follower(cluster, WORK);
    let goal = cluster.status()["partitions"][WORK]["committed"].as_u64();
    eventually("every replica has all pieces", || {
        let status = cluster.status();
        let replicas = status["partitions"][WORK]["replicas"].as_array().unwrap();
        replicas.iter().all(|replica| replica["committed"].as_u64() > goal)
    });
    store
}

fn kill_follower(cluster: &Cluster) -> &'static str {
    let store = follower_with_all(cluster);
    cluster.kill(&[store]);
    store
}

/// Puts files until the leader has written two more checkpoints, and so has dropped its log. Returns the next number.
fn outrun_the_log(cluster: &Cluster, mut number: u64) -> u64 {
    let manifest = cluster.node(&cluster.leader(WORK)).data.join(format!("checkpoints/{WORK}/manifest"));
    for _ in 0..3 {
        let before = fs::read(&manifest).ok();
        put(cluster, number);
        number += 1;
        eventually("there is another checkpoint", || fs::read(&manifest).ok() != before);
    }
    number
}

/// How many bytes of one kind came with each checkpoint of a partition.
fn received(cluster: &Cluster, store: &str, partition: usize, field: &str) -> Vec<usize> {
    let (log, partition) = (cluster.log(store), format!("partition={partition} "));
    let lines =
        log.lines().filter(|line| line.contains("received a checkpoint") && line.contains(&partition));
    let values = lines.flat_map(str::split_whitespace).filter_map(|word| word.strip_prefix(field));
    values.map(|bytes| bytes.parse().unwrap()).collect()
}

fn blob_log_received(cluster: &Cluster, store: &str) -> Vec<usize> {
    received(cluster, store, WORK, "blob_log_bytes=")
}

/// Spoils two pieces at the start of a store's blob log.
fn damage_two_pieces(cluster: &Cluster, store: &str) {
    let blob_log = fs::File::options().write(true).open(&segments(cluster, store)[0]).unwrap();
    blob_log.write_all_at(b"rot", 100).unwrap();
    blob_log.write_all_at(&[0; 4096], FILE_BYTES as u64 + 100).unwrap();
}

fn segments(cluster: &Cluster, store: &str) -> Vec<PathBuf> {
    files_under(&cluster.node(store).data.join(format!("blob_logs/{WORK}")))
}

/// The segments in which a store has the pieces of a file, and their offsets.
fn pieces_of(cluster: &Cluster, store: &str, number: u64) -> Vec<(PathBuf, u64)> {
    let read = |segment| (fs::read(&segment).unwrap(), segment);
    let segments: Vec<_> = segments(cluster, store).into_iter().map(read).collect();
    let find = |piece: &[u8]| {
        segments.iter().find_map(|(bytes, segment)| {
            let index = bytes.chunks(PIECE_BYTES).position(|chunk| chunk == piece)?;
            Some((segment.clone(), (index * PIECE_BYTES) as u64))
        })
    };
    noise(number, FILE_BYTES).chunks(PIECE_BYTES).filter_map(find).collect()
}

/// Puts files until a follower has got two by the log alone. Returns that follower, and the next number.
fn put_two_without_a_checkpoint(cluster: &Cluster, mut number: u64) -> (&'static str, u64) {
    let mut store = follower_with_all(cluster);
    eventually("a follower has kept up", || {
        let before = (store, blob_log_received(cluster, store));
        (number..number + 2).for_each(|number| put(cluster, number));
        number += 2;
        store = follower_with_all(cluster);
        before == (store, blob_log_received(cluster, store))
    });
    (store, number)
}

/// How many extents a store has fetched by itself.
fn mended(cluster: &Cluster, store: &str) -> usize {
    let log = cluster.log(store);
    let count =
        |line: &str| line.split_once("mended ")?.1.split_once(" damaged extents")?.0.parse::<usize>().ok();
    log.lines().filter_map(count).sum()
}

/// The refill after a start races with the transfer, so a damaged piece comes by either, or by both.
#[test]
fn a_store_that_was_down_is_sent_only_the_bytes_that_are_new_or_damaged() {
    let cluster = start(&[]);
    (0..10).for_each(|number| put(&cluster, number));
    let saved = outrun_the_log(&cluster, 10);
    let store = kill_follower(&cluster);
    let all = outrun_the_log(&cluster, saved);
    damage_two_pieces(&cluster, store);

    cluster.heal();
    let (received, new) = (blob_log_received(&cluster, store), (all - saved) as usize * FILE_BYTES);
    let sent_again = (0..=2).find(|pieces| received.iter().sum::<usize>() == new + pieces * PIECE_BYTES);
    let mended = mended(&cluster, store);
    assert!(mended <= 2 && sent_again.is_some_and(|pieces| pieces + mended >= 2), "{received:?}, {mended}");
    rebuild_from(&cluster, store);
    assert!((0..all).all(|number| cluster.has_pieces(&format!("/{number}"), &noise(number, FILE_BYTES))));
}

/// A store that is only paused has no refill afterwards, so the transfer must find the damage. It does not read again
/// what an earlier transfer has verified, so the damage is in files that came after any such.
#[test]
fn a_checkpoint_brings_the_pieces_that_its_receiver_has_damaged() {
    let cluster = start(&[]);
    (0..10).for_each(|number| put(&cluster, number));
    let (store, saved) = put_two_without_a_checkpoint(&cluster, outrun_the_log(&cluster, 10));
    let last_files = || [saved - 2, saved - 1].map(|number| pieces_of(&cluster, store, number));
    let intact = last_files();
    assert!(intact.iter().all(|pieces| pieces.len() == FILE_BYTES / PIECE_BYTES));
    cluster.pause(store);
    // The leader sends it a window of 16 MiB and one entry all the same, which it gets once it wakes.
    // The log that it keeps doubles with each transfer in a row.
    let transfers: usize = STORES.iter().map(|store| blob_log_received(&cluster, store).len()).sum();
    let past_window = saved + 5 + ((2 << 20) << transfers.min(6)) / FILE_BYTES as u64;
    (saved..past_window).for_each(|number| put(&cluster, number));
    let all = outrun_the_log(&cluster, past_window);
    for (pieces, rot) in intact.iter().zip([&b"rot"[..], &[0; 4096]]) {
        let (segment, offset) = &pieces[0];
        fs::File::options().write(true).open(segment).unwrap().write_all_at(rot, offset + 100).unwrap();
    }

    let earlier = blob_log_received(&cluster, store).len();
    cluster.resume(store);
    eventually("it has been sent a checkpoint", || blob_log_received(&cluster, store).len() > earlier);
    assert_eq!(last_files(), intact);
    let sent: usize = blob_log_received(&cluster, store)[earlier..].iter().sum();
    assert!(sent <= (all - saved) as usize * FILE_BYTES + 2 * PIECE_BYTES, "{sent}");
}

/// At its rate alone, each transfer would take so long that the log was gone again by its end.
#[test]
fn a_store_catches_up_while_clients_write_far_faster_than_the_catch_up_rate() {
    let cluster = start(&["--catch-up-rate=1M"]);
    let store = kill_follower(&cluster);
    let saved = outrun_the_log(&cluster, 0);
    let has_caught_up = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let began = std::time::Instant::now();
            let numbers = (0..saved).cycle().take_while(|_| began.elapsed() < DEADLINE * 2);
            numbers
                .take_while(|_| !has_caught_up.load(Ordering::Relaxed))
                .for_each(|number| put(&cluster, number));
        });
        cluster.heal();
        let committed = |replica: &serde_json::Value| replica["committed"].as_u64();
        let goal = committed(&cluster.status()["partitions"][WORK]);
        eventually("it follows the log", || {
            let status = cluster.status();
            status["partitions"][WORK]["replicas"].as_array().unwrap().iter().all(|it| committed(it) > goal)
        });
        has_caught_up.store(true, Ordering::Relaxed);
    });
    assert!(!blob_log_received(&cluster, store).is_empty());
    assert!(!cluster.log(store).contains("no replica in reach has them"));
}

/// A store that has only been paused goes on voting.
#[test]
fn status_fails_and_names_a_replica_that_votes_but_is_behind() {
    let cluster = start(&["--catch-up-rate=1M"]);
    let store = follower(&cluster, WORK);
    cluster.pause(store);
    // These take longer to send than the test waits.
    (0..DEADLINE.as_secs() / 3).for_each(|number| put(&cluster, number));
    outrun_the_log(&cluster, DEADLINE.as_secs());
    cluster.resume(store);
    let words = format!("partition {WORK}: {store} is catching up, and is ");
    eventually("status says that it is behind", || cluster.run(&["status"]).stderr.contains(&words));
    cluster.run(&["status"]).fails(1, "");
}

/// The rows of 64 tasks share a page. Long tasks have sections, and large pages have pieces: either is enough here.
#[test]
fn an_emptied_store_is_rebuilt_though_a_page_is_larger_than_a_frame() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0"]);
    let text = |seed| {
        noise(seed, 4_400_000).into_iter().map(|byte| char::from(b'0' + byte % 43)).collect::<String>()
    };
    let line =
        |number| json!({"id": format!("{number}"), "group": "all", "exec": {"argv": ["true", text(number)]}});
    cluster.with_job("submit", "long", (0..64).map(line)).ok();
    let checkpoint = cluster.node(&cluster.leader(1)).data.join("checkpoints/1/manifest");
    eventually("there is a checkpoint", || checkpoint.exists());
    let store = follower(&cluster, 1);
    // The first that it is sent may date from the middle of the submission.
    eventually("it is rebuilt from a checkpoint with all the lines", || {
        cluster.wipe(store);
        cluster.heal();
        let pages = received(&cluster, store, 1, "page_bytes=");
        *pages.last().expect("it was fed from the log") > MAX_FRAME_BYTES
    });
}
