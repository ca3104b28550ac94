//! Bytes that no row refers to do not stay on the tape, however they got there.

use crate::catching_up::{churn, cramped};
use crate::cluster::{Cluster, seconds};
use crate::{A, B, HOME};

/// Replaces the one file, and waits until every replica has a checkpoint of that.
fn write_and_rest(cluster: &mut Cluster, bytes: &[u8]) {
    let call = cluster.write_file(A, "/file", bytes);
    cluster.answer(call).unwrap();
    cluster.run(2 * cluster.config.checkpoint_idle);
}

#[test]
fn an_idle_partition_gives_back_its_log_and_its_dead_tape() {
    let mut cluster = Cluster::with(3, cramped());
    churn(&mut cluster);
    cluster.run(seconds(2.0));
    for node in cluster.nodes() {
        let disk = cluster.disk(node, HOME);
        assert_eq!(disk.tape.len(), 1_000);
        assert!(disk.entries.values().all(|entry| entry.placement().is_none()));
    }
}

#[test]
fn the_bytes_of_an_entry_that_was_overwritten_do_not_stay_on_the_tape() {
    let mut cluster = Cluster::of(3);
    cluster.run(2 * cluster.config.checkpoint_idle);
    cluster.isolate(A);
    cluster.write_file(A, "/file", b"never committed");
    cluster.run(3 * cluster.config.checkpoint_idle);
    assert!(!cluster.disk(A, HOME).tape.is_empty());
    cluster.heal();
    cluster.run(3 * cluster.config.checkpoint_idle);
    assert!(cluster.disk(A, HOME).tape.is_empty());
}

#[test]
fn a_write_that_a_checkpoint_has_overtaken_leaves_no_freed_bytes_on_the_tape() {
    let mut cluster = Cluster::of(3);
    cluster.run(2 * cluster.config.checkpoint_idle);
    cluster.store(B).log_stalled = true;
    for bytes in [&b"soon replaced"[..], b"kept"] {
        let call = cluster.write_file(A, "/file", bytes);
        cluster.answer(call).unwrap();
        cluster.cuts.insert((A, B));
    }
    cluster.run(2 * cluster.config.checkpoint_idle);
    let checkpoint = cluster.disk(A, HOME).checkpoint.clone().unwrap();
    cluster.heal();
    cluster.send_checkpoint(A, B, checkpoint);
    cluster.run(seconds(1.0));
    cluster.store(B).log_stalled = false;
    cluster.run(2 * cluster.config.checkpoint_idle);
    assert_eq!(cluster.disk(B, HOME).tape.len(), b"kept".len());
}

#[test]
fn a_restart_gives_back_tape_that_the_last_life_had_no_time_to() {
    let mut cluster = Cluster::of(3);
    write_and_rest(&mut cluster, b"soon replaced");
    let unreleased = cluster.disk(B, HOME).tape.clone();
    write_and_rest(&mut cluster, b"kept");
    cluster.disk(B, HOME).tape.extend(unreleased);
    cluster.restart(B);
    cluster.run(2 * cluster.config.checkpoint_idle);
    assert_eq!(cluster.disk(B, HOME).tape.len(), b"kept".len());
}

#[test]
fn a_late_checkpoint_leaves_no_freed_bytes_on_the_tape() {
    let mut cluster = Cluster::of(3);
    write_and_rest(&mut cluster, b"soon replaced");
    let old = cluster.disk(A, HOME).clone();
    write_and_rest(&mut cluster, b"kept");
    cluster.disk(B, HOME).tape.extend(old.tape);
    cluster.shard(B).checkpoint_received(old.checkpoint.unwrap());
    cluster.run(seconds(1.0));
    assert_eq!(cluster.disk(B, HOME).tape.len(), b"kept".len());
}
