//! No fault makes replicas differ, so these stories spoil a checkpoint by hand.

use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, HOME};
use std::sync::Arc;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_protocol::membership::Abandon;
use tablestack_replica::{Config, Effect};

/// The partition has one file, which the `spoiled` replicas have lost. A is busy, and they have just
/// been sent a patch. No checkpoint arrives until the story says so.
fn diverged(spoiled: &[NodeId]) -> Cluster {
    let mut cluster =
        Cluster::with(3, Config { patch_from_bytes: 0, patch_interval: seconds(1.0), ..Config::default() });
    let id = cluster.write_file(A, "/file", b"bytes");
    cluster.answer(id).unwrap();
    cluster.run(2 * cluster.config.checkpoint_idle);
    for &node in spoiled {
        let checkpoint = cluster.disk(node, HOME).checkpoint.as_mut().unwrap();
        Arc::make_mut(&mut checkpoint.kernel).files.entries = Default::default();
        cluster.restart(node);
        cluster.run_until(|cluster| cluster.role(node) == ReplicaRole::Follower);
    }
    cluster.loses_checkpoints = true;
    let end = cluster.now + seconds(3.5);
    while cluster.now < end {
        cluster.save(A, "word");
    }
    cluster
}

fn has_file(cluster: &Cluster, node: NodeId) -> bool {
    !cluster.kernel(node, HOME).1.files.entries.is_empty()
}

/// Runs for a while, in which nobody may lead without the file.
fn watch(cluster: &mut Cluster, time: f64) {
    let end = cluster.now + seconds(time);
    while cluster.now < end {
        cluster.step();
        assert!(cluster.leader().is_none_or(|leader| has_file(cluster, leader)));
    }
}

#[test]
fn followers_that_a_patch_does_not_fit_say_so_and_take_their_leaders_tables() {
    let mut cluster = diverged(&[B, C]);
    for node in [B, C] {
        assert_eq!((cluster.role(node), cluster.shard(node).divergences()), (ReplicaRole::Rejoining, 1));
    }
    cluster.loses_checkpoints = false;
    cluster.converge();
    cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
    cluster.converge();
    assert!(cluster.nodes().into_iter().all(|node| has_file(&cluster, node)));
}

#[test]
fn a_diverged_follower_with_the_longest_log_passes_that_on_and_serves_nothing() {
    let mut cluster = diverged(&[B]);
    cluster.cut(A, C);
    cluster.save(A, "on A and B only");
    cluster.kill(A);
    let read = cluster.look(B, 0);
    watch(&mut cluster, 5.0);
    assert!(cluster.answer(read).is_err());
    assert_eq!(cluster.leader(), Some(C));
    assert_eq!(cluster.words().last().unwrap(), "on A and B only");
    cluster.loses_checkpoints = false;
    cluster.run_until(|cluster| has_file(cluster, B) && cluster.role(B) == ReplicaRole::Follower);
}

#[test]
fn a_restart_does_not_forget_a_divergence() {
    let mut cluster = diverged(&[B, C]);
    cluster.nodes().into_iter().rev().for_each(|node| cluster.restart(node));
    cluster.shard(A).leave();
    watch(&mut cluster, 5.0);
    cluster.restart(A);
    watch(&mut cluster, 5.0);
    assert_eq!(cluster.leader(), Some(A));
}

#[test]
fn diverged_replicas_go_on_by_themselves_only_when_they_are_forced() {
    let mut cluster = diverged(&[B, C]);
    let words = cluster.words();
    cluster.kill(A);
    watch(&mut cluster, 10.0);
    let forced = Abandon { stores: vec![A], partitions: cluster.map.partitions.keys().copied().collect() };
    let map = Arc::new(forced.applied_to(cluster.newest_map()).unwrap());
    [B, C].into_iter().for_each(|node| cluster.carry_out(node, Effect::KeepMap(map.clone())));
    assert_eq!(cluster.words(), words);
}

/// It logs nothing, so a generation that begins within its term would never settle.
#[test]
fn a_diverged_leader_still_hands_over_when_its_voters_have_changed() {
    let mut cluster = diverged(&[B, C]);
    cluster.isolate(A);
    watch(&mut cluster, 5.0);
    let mut map = cluster.newest_map().clone();
    map.version += 100;
    map.partitions.get_mut(&HOME).unwrap().generation += 1;
    [A, B, C].into_iter().for_each(|node| cluster.carry_out(node, Effect::KeepMap(map.clone().into())));
    cluster.heal();
    assert_eq!(cluster.await_leader(), A);
}
