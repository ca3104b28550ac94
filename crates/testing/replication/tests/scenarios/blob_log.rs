//! Bytes that no row refers to do not stay on the blob log, however they got there.

use crate::assignments::{assignment, idle_worker};
use crate::catching_up::{churn, cramped};
use crate::client::session;
use crate::cluster::{Cluster, Store, seconds};
use crate::{A, B, HOME};
use tablestack_engine::Database;
use tablestack_protocol::codec;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Effects, Exchange, Report};
use tablestack_protocol::files::FileOp;

/// Replaces the one file, and waits until every replica has a checkpoint of that.
fn write_and_rest(cluster: &mut Cluster, bytes: &[u8]) {
    let call = cluster.write_file(A, "/file", bytes);
    cluster.answer(call).unwrap();
    cluster.run(2 * cluster.config.checkpoint_idle);
}

#[test]
fn an_idle_partition_gives_back_its_log_and_its_dead_blob_log() {
    let mut cluster = Cluster::with(3, cramped());
    churn(&mut cluster);
    cluster.run(seconds(2.0));
    for node in cluster.nodes() {
        let disk = cluster.disk(node, HOME);
        assert_eq!(disk.blob_log.len(), 1_000);
        assert!(disk.entries.values().all(|entry| entry.placement().is_none()));
    }
}

#[test]
fn the_bytes_of_an_entry_that_was_overwritten_do_not_stay_on_the_blob_log() {
    let mut cluster = Cluster::of(3);
    cluster.run(2 * cluster.config.checkpoint_idle);
    cluster.isolate(A);
    cluster.write_file(A, "/file", b"never committed");
    cluster.run(3 * cluster.config.checkpoint_idle);
    assert!(!cluster.disk(A, HOME).blob_log.is_empty());
    cluster.heal();
    cluster.run(3 * cluster.config.checkpoint_idle);
    assert!(cluster.disk(A, HOME).blob_log.is_empty());
}

#[test]
fn a_write_that_a_checkpoint_has_overtaken_leaves_no_freed_bytes_on_the_blob_log() {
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
    assert_eq!(cluster.disk(B, HOME).blob_log.len(), b"kept".len());
}

#[test]
fn a_restart_releases_blobs_that_the_last_incarnation_had_no_time_to() {
    let mut cluster = Cluster::of(3);
    write_and_rest(&mut cluster, b"soon replaced");
    let unreleased = cluster.disk(B, HOME).blob_log.clone();
    write_and_rest(&mut cluster, b"kept");
    cluster.disk(B, HOME).blob_log.extend(unreleased);
    cluster.restart(B);
    cluster.run(2 * cluster.config.checkpoint_idle);
    assert_eq!(cluster.disk(B, HOME).blob_log.len(), b"kept".len());
}

#[test]
fn a_late_checkpoint_leaves_no_freed_bytes_on_the_blob_log() {
    let mut cluster = Cluster::of(3);
    write_and_rest(&mut cluster, b"soon replaced");
    let old = cluster.disk(A, HOME).clone();
    write_and_rest(&mut cluster, b"kept");
    cluster.disk(B, HOME).blob_log.extend(old.blob_log);
    cluster.replica_thread(B).checkpoint_received(old.checkpoint.unwrap());
    cluster.run(seconds(1.0));
    assert_eq!(cluster.disk(B, HOME).blob_log.len(), b"kept".len());
}

/// No call frees them, but a tick, after a store has come to rest and taken its checkpoint.
#[test]
fn the_bytes_that_a_dead_worker_had_staged_do_not_stay_on_the_blob_log() {
    let mut cluster = idle_worker();
    let lease_id = assignment(&mut cluster, &[]).unwrap().lease_id;
    let bytes = b"never committed";
    let content = NewContent::InBlob { offset: 0, len: bytes.len() as u32, checksum: codec::checksum(bytes) };
    let files = vec![FileOp::Write { path: "/file".parse().unwrap(), content, replace: true }];
    let reports = vec![Report {
        lease_id,
        part: 0,
        effects: Effects { files, ..Effects::default() },
        outcome: None,
        worked: None,
    }];
    let session = session();
    let exchange = Exchange {
        session,
        opening: None,
        lent: 1,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports,
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    };
    let call = cluster.call(A, HOME, exchange, bytes);
    cluster.answer(call).unwrap();

    let has_bytes = |database: &Database| database.content.extents().next().is_some();
    let has_saved_them =
        |store: &Store| store.disks[&HOME].checkpoint.as_ref().is_some_and(|it| has_bytes(&it.database));
    cluster.run_until(|cluster| cluster.stores.values().any(has_saved_them));
    cluster.run_until(|cluster| !has_bytes(cluster.database(A, HOME).1));
    cluster.run(2 * cluster.config.checkpoint_idle);
    for node in cluster.nodes() {
        assert_eq!(cluster.disk(node, HOME).blob_log.len(), 0, "store {node} keeps freed bytes");
    }
}
