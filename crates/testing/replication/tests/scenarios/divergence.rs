//! No fault makes replicas differ, so these scenarios spoil a checkpoint by hand.

use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, HOME};
use std::sync::Arc;
use std::time::Duration;
use tablestack_kernel::Os;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_replica::{Config, Effect};

/// The partition has one file, which the `spoiled` replicas have lost. One that comes with a number also
/// has a stray row.
fn spoil(spoiled: &[(NodeId, Option<u32>)], config: Config) -> Cluster {
    let mut cluster =
        Cluster::with(3, Config { delta_from_bytes: 0, delta_interval: seconds(1.0), ..config });
    let id = cluster.write_file(A, "/file", b"bytes");
    cluster.answer(id).unwrap();
    cluster.run(2 * cluster.config.checkpoint_idle);
    for &(node, stray) in spoiled {
        let checkpoint = cluster.disk(node, HOME).checkpoint.as_mut().unwrap();
        let files = &mut Arc::make_mut(&mut checkpoint.database).tables_mut::<Os>().files;
        let entries = files.names.entries().clone();
        entries.iter().for_each(|(key, _)| drop(files.names.write(key, None)));
        if let Some(stray) = stray {
            files.visits.insert(entries.first().unwrap().1.inode, stray);
        }
        cluster.restart(node);
        cluster.run_until(|cluster| cluster.role(node) == ReplicaRole::Follower);
    }
    cluster
}

/// A is busy, and the `spoiled` have just been sent a delta. No checkpoint arrives until the scenario says so.
fn diverged(spoiled: &[(NodeId, Option<u32>)], config: Config) -> Cluster {
    let mut cluster = spoil(spoiled, config);
    cluster.loses_checkpoints = true;
    let end = cluster.now + seconds(3.5);
    while cluster.now < end {
        cluster.save(A, "word");
    }
    cluster
}

/// Runs a scenario twice. Followers that are spoiled alike would outvote A, so they go without the audit.
fn with_both_followers_diverged(scenario: impl Fn(Cluster)) {
    scenario(diverged(
        &[(B, None), (C, None)],
        Config { audit_interval: Duration::MAX, ..Config::default() },
    ));
    scenario(diverged(&[(B, None), (C, Some(1))], Config::default()));
}

fn has_file(cluster: &Cluster, node: NodeId) -> bool {
    !cluster.database(node, HOME).1.tables::<Os>().files.names.entries().is_empty()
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
fn followers_that_a_delta_does_not_fit_say_so_and_take_their_leaders_tables() {
    with_both_followers_diverged(|mut cluster| {
        for node in [B, C] {
            assert_eq!(
                (cluster.role(node), cluster.replica_thread(node).divergences()),
                (ReplicaRole::Recovering, 1)
            );
        }
        cluster.loses_checkpoints = false;
        cluster.converge();
        cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
        cluster.converge();
        assert!(cluster.nodes().into_iter().all(|node| has_file(&cluster, node)));
    });
}

#[test]
fn a_diverged_follower_with_the_longest_log_passes_that_on_and_serves_nothing() {
    let mut cluster = diverged(&[(B, None)], Config::default());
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
    with_both_followers_diverged(|mut cluster| {
        cluster.nodes().into_iter().rev().for_each(|node| cluster.restart(node));
        cluster.replica_thread(A).leave();
        watch(&mut cluster, 5.0);
        cluster.restart(A);
        watch(&mut cluster, 5.0);
        assert_eq!(cluster.leader(), Some(A));
    });
}

#[test]
fn diverged_replicas_go_on_by_themselves_only_after_an_unsafe_recovery() {
    with_both_followers_diverged(|mut cluster| {
        let words = cluster.words();
        cluster.kill(A);
        watch(&mut cluster, 10.0);
        let map = Arc::new(cluster.newest_map().after_unsafe_recovery(&[A], 0).unwrap());
        [B, C].into_iter().for_each(|node| cluster.carry_out(node, Effect::KeepMap(map.clone())));
        cluster.await_repair();
        assert_eq!(cluster.words(), words);
    });
}

/// A diverged leader logs nothing, so a configuration that begins within its term would never settle.
#[test]
fn a_diverged_leader_still_transfers_leadership_when_its_voters_have_changed() {
    with_both_followers_diverged(|mut cluster| {
        cluster.isolate(A);
        watch(&mut cluster, 5.0);
        let mut map = cluster.newest_map().clone();
        map.version += 100;
        map.partitions.get_mut(&HOME).unwrap().configuration += 1;
        [A, B, C].into_iter().for_each(|node| cluster.carry_out(node, Effect::KeepMap(map.clone().into())));
        cluster.heal();
        assert_eq!(cluster.await_leader(), A);
    });
}

/// This is beyond what the promises assume. The file is lost, but not in silence, and the replicas agree again.
#[test]
fn two_that_are_spoiled_alike_outvote_a_sound_leader_which_says_so() {
    let mut cluster = spoil(&[(B, None), (C, None)], Config::default());
    cluster.save(A, "before");
    cluster.run_until(|cluster| !has_file(cluster, A));
    cluster.converge();
    assert_eq!([A, B, C].map(|node| has_file(&cluster, node)), [false; 3]);
    assert_eq!([A, B, C].map(|node| cluster.replica_thread(node).divergences()), [1, 0, 0]);
    assert_eq!(cluster.words(), ["before"]);
}
