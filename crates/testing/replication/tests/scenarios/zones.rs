//! A move survives the loss of any zone. The stores between which the replicas move share one.

use crate::cluster::{Cluster, Disks, STEP, seconds};
use crate::{A, AWAY, B, C, D, HOME};
use tablestack_protocol::cluster::{RaiseFormat, ReplicaRole};
use tablestack_protocol::{Format, NodeId, PartitionId};

pub const PARTITIONS: [PartitionId; 3] = [PartitionId::MAP, HOME, AWAY];

/// Returns as soon as some store has a map in which both `old` and D are voters of the partition.
fn in_mid_move(format: Format, old: NodeId, partition: PartitionId) -> Cluster {
    let mut cluster = Cluster::of(3);
    cluster.administer(RaiseFormat(format));
    cluster.save(A, "kept");
    cluster.replace(old, D);
    cluster.run_until(|cluster| cluster.newest_map().partitions[&partition].leavers().len() == 1);
    cluster
}

/// Each partition's move, from a leader's store and from a follower's, at each step until it has ended.
fn at_every_moment(story: impl Fn(&dyn Fn() -> Cluster, NodeId)) {
    for (partition, old) in PARTITIONS.into_iter().flat_map(|it| [(it, A), (it, C)]) {
        for steps in [0, 1, 2, 3, 5, 8, 13, 21, 34] {
            let begin = || {
                let mut cluster = in_mid_move(Format::CURRENT, old, partition);
                cluster.run(STEP * steps);
                cluster
            };
            story(&begin, old);
        }
    }
}

fn zones(old: NodeId) -> Vec<Vec<NodeId>> {
    [A, B, C].map(|node| if node == old { vec![old, D] } else { vec![node] }).into()
}

#[track_caller]
pub fn all_partitions_commit(cluster: &mut Cluster) {
    for partition in PARTITIONS {
        let committed = |cluster: &Cluster| cluster.statuses(partition).values().map(|it| it.committed).max();
        let goal = committed(cluster).map(|index| index + 10);
        cluster.run_until(|cluster| committed(cluster) > goal);
    }
}

#[test]
fn every_partition_goes_on_without_any_one_zone() {
    at_every_moment(|begin, old| {
        for zone in zones(old) {
            let mut cluster = begin();
            zone.iter().for_each(|&node| cluster.kill(node));
            all_partitions_commit(&mut cluster);
            assert_eq!(cluster.words(), ["kept"]);
        }
    });
}

#[test]
fn in_format_13_the_zone_of_the_move_was_needed() {
    let mut cluster = in_mid_move(Format(13), C, HOME);
    cluster.run_until(|cluster| [A, B].iter().all(|node| has_both_voters(cluster, *node)));
    [C, D].into_iter().for_each(|node| cluster.kill(node));
    cluster.run(seconds(15.0));
    assert_eq!(cluster.leader(), None);
}

fn has_both_voters(cluster: &Cluster, node: NodeId) -> bool {
    cluster.stores[&node].map.as_ref().is_some_and(|map| map.partitions[&HOME].leavers().len() == 1)
}

#[test]
fn the_move_ends_after_a_power_cut_that_empties_the_disks_of_one_zone() {
    at_every_moment(|begin, old| {
        for zone in zones(old) {
            let mut cluster = begin();
            cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
            zone.iter().for_each(|&node| cluster.restart_from(node, Disks::new()));
            cluster.await_drained(old);
            cluster.await_no_excuse();
            cluster.confirm();
            assert_eq!(cluster.words(), ["kept"]);
        }
    });
}

#[test]
fn a_move_turns_back_if_the_new_store_dies_while_the_old_one_leads() {
    let mut cluster = in_mid_move(Format::CURRENT, A, HOME);
    // With only one follower that keeps up, and that about to stop, A has nobody to transfer to.
    [B, C].into_iter().for_each(|node| cluster.replica_thread(node).leave());
    cluster.kill(D);
    cluster.run_until(|cluster| cluster.newest_map().partitions[&HOME].is_at_rest());
    assert!(cluster.newest_map().partitions[&HOME].replicas.contains(&A));
    cluster.kill(B);
    cluster.save(A, "on A and C");
    assert_eq!(cluster.words(), ["kept", "on A and C"]);
}

/// Keeps every store in the middle of the move from C to D.
fn held_in_mid_move() -> Cluster {
    let mut cluster = in_mid_move(Format::CURRENT, C, HOME);
    let mut left = cluster.nodes();
    while !left.is_empty() {
        for node in left.extract_if(.., |&mut node| has_both_voters(&cluster, node)).collect::<Vec<_>>() {
            cluster.store(node).late_maps = Some(Vec::new());
        }
        cluster.step();
    }
    cluster.run(seconds(0.5));
    cluster
}

#[test]
fn neither_store_of_a_move_makes_a_majority_without_the_other() {
    for away in [C, D] {
        let mut cluster = held_in_mid_move();
        [B, away].into_iter().for_each(|node| cluster.isolate(node));
        let requests = [cluster.post(A, "doubtful"), cluster.look(A, 0)];
        cluster.run(seconds(5.0));
        assert!(requests.iter().all(|id| cluster.answers[id].is_err()));
        assert_eq!(cluster.leader(), None);
    }
}

#[test]
fn old_disks_in_the_zone_of_a_move_lose_no_write() {
    let mut cluster = held_in_mid_move();
    let old = [C, D].map(|node| (node, cluster.copy_disks(node)));
    cluster.isolate(B);
    cluster.save(A, "on A, C and D");
    cluster.heal();
    cluster.isolate(A);
    for (node, disks) in old {
        cluster.store(node).disks = disks;
        cluster.restart(node);
    }
    cluster.run(seconds(10.0));
    assert_eq!((cluster.leader(), cluster.role(D)), (None, ReplicaRole::Recovering));
    cluster.heal();
    [A, B].into_iter().for_each(|node| cluster.deliver_maps(node));
    cluster.await_drained(C);
    assert_eq!(cluster.words(), ["kept", "on A, C and D"]);
}

#[test]
fn a_move_ends_whenever_the_format_is_raised_and_whichever_stores_then_crash() {
    for (moment, victims) in
        (0..30).flat_map(|it| [&[][..], &[A, D], &[A, B, C, D]].map(|victims| (it, victims)))
    {
        let mut cluster = Cluster::of(3);
        cluster.save(A, "kept");
        cluster.replace(A, D);
        cluster.run(seconds(0.07 * f64::from(moment)));
        cluster.administer(RaiseFormat(Format::CURRENT));
        victims.iter().for_each(|&victim| cluster.restart(victim));
        cluster.await_drained(A);
        cluster.run_until(|cluster| [C, D].iter().all(|&node| cluster.role(node) != ReplicaRole::Recovering));
        cluster.kill(B);
        assert_eq!(cluster.words(), ["kept"]);
    }
}
