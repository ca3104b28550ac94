//! The number of voters changes while stores fail. Of five stores, A and D share a zone, and so do B and E.

use crate::cluster::{Cluster, Disks, STEP, Store, seconds};
use crate::zones::{PARTITIONS, all_partitions_commit};
use crate::{A, B, C, D, HOME};
use tablestack_protocol::admin::{AddStore, SetReplicas};
use tablestack_protocol::cluster::{self, Health, RaiseFormat};
use tablestack_protocol::{Format, NodeId, PartitionId};

const E: NodeId = NodeId(5);

/// Begins on `first` stores, and grows to `all`, which then have a replica of every partition.
fn grown(first: u32, all: u32) -> Cluster {
    let mut cluster = Cluster::of(first as usize);
    cluster.administer(RaiseFormat(Format::CURRENT));
    cluster.save(A, "kept");
    for node in (first + 1..=all).map(NodeId) {
        cluster.stores.insert(node, Store::default());
        cluster.administer(AddStore(cluster::Store::new(node, &format!("host:1{node}"), "")));
    }
    set(&mut cluster, all as u16);
    (first + 1..=all).for_each(|node| cluster.restart(NodeId(node)));
    cluster
}

fn set(cluster: &mut Cluster, replicas: u16) {
    cluster.administer(SetReplicas { replicas, volume_copies: 3 });
}

#[track_caller]
fn await_replicas(cluster: &mut Cluster, replicas: usize) {
    cluster.run_until(|cluster| {
        let map = cluster.newest_map();
        map.is_at_rest() && map.partitions.values().all(|it| it.replicas.len() == replicas)
    });
}

/// From three to five and from five to three, at each step after a partition's configuration has become joint.
fn at_every_moment(story: impl Fn(&dyn Fn() -> Cluster, usize)) {
    for (partition, replicas) in PARTITIONS.into_iter().flat_map(|it| [(it, 5), (it, 3)]) {
        for steps in [0, 1, 2, 3, 5, 8, 13, 21, 34] {
            let begin = || {
                let mut cluster = grown(3, 5);
                if replicas == 3 {
                    await_replicas(&mut cluster, 5);
                    set(&mut cluster, 3);
                }
                await_joint(&mut cluster, partition);
                cluster.run(STEP * steps);
                cluster
            };
            story(&begin, replicas);
        }
    }
}

fn await_joint(cluster: &mut Cluster, partition: PartitionId) {
    cluster.run_until(|cluster| cluster.newest_map().partitions[&partition].is_joint());
}

#[test]
fn every_partition_grows_to_five_voters_without_any_one_zone() {
    at_every_moment(|begin, replicas| {
        // The planner knows of no zones here, so it may shrink to any three stores.
        let zones: &[&[NodeId]] = if replicas == 5 { &[&[A, D], &[B, E], &[C]] } else { &[&[A], &[D], &[E]] };
        for zone in zones {
            let mut cluster = begin();
            zone.iter().for_each(|&node| cluster.kill(node));
            all_partitions_commit(&mut cluster);
            assert_eq!(cluster.words(), ["kept"]);
        }
    });
}

#[test]
fn a_resize_ends_after_a_power_cut_that_empties_a_disk() {
    at_every_moment(|begin, replicas| {
        for emptied in [A, C, E] {
            let mut cluster = begin();
            cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
            cluster.restart_from(emptied, Disks::new());
            await_replicas(&mut cluster, replicas);
            cluster.await_no_excuse();
            cluster.confirm();
            assert_eq!(cluster.words(), ["kept"]);
        }
    });
}

#[test]
fn one_replica_becomes_three_whichever_stores_crash_and_the_first_may_then_lose_its_disk() {
    for (moment, victims) in
        (0..30).flat_map(|it| [&[][..], &[A], &[B], &[A, B, C]].map(|victims| (it, victims)))
    {
        let mut cluster = grown(1, 3);
        cluster.run(seconds(0.07 * f64::from(moment)));
        victims.iter().for_each(|&victim| cluster.restart(victim));
        await_replicas(&mut cluster, 3);
        cluster.await_no_excuse();
        cluster.confirm();
        cluster.restart_from(A, Disks::new());
        all_partitions_commit(&mut cluster);
        assert_eq!(cluster.words(), ["kept"]);
    }
}

#[test]
fn three_replicas_become_one_whichever_stores_crash() {
    for (moment, victims) in
        (0..20).flat_map(|it| [&[][..], &[A], &[B], &[A, B, C]].map(|victims| (it, victims)))
    {
        let mut cluster = grown(3, 3);
        set(&mut cluster, 1);
        cluster.run(seconds(0.05 * f64::from(moment)));
        victims.iter().for_each(|&victim| cluster.restart(victim));
        await_replicas(&mut cluster, 1);
        assert_eq!(cluster.words(), ["kept"]);
    }
}

#[test]
fn five_voters_go_on_without_any_two_and_then_shrink_to_the_living() {
    let mut cluster = grown(3, 5);
    await_replicas(&mut cluster, 5);
    [A, B].into_iter().for_each(|node| cluster.kill(node));
    cluster.run_until(|cluster| {
        [A, B].iter().all(|node| cluster.newest_map().stores[node].health != Health::Up)
    });
    set(&mut cluster, 3);
    await_replicas(&mut cluster, 3);
    assert!([C, D, E].iter().all(|&node| cluster.newest_map().is_voter(node, HOME)));
    cluster.kill(C);
    all_partitions_commit(&mut cluster);
    assert_eq!(cluster.words(), ["kept"]);
}

#[test]
fn no_voter_leaves_until_each_that_stays_has_read_back_since_its_last_start() {
    for (replicas, restarts) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut cluster = grown(3, 5);
        await_replicas(&mut cluster, 5);
        cluster.nodes().into_iter().for_each(|node| cluster.store(node).reads_slowly = true);
        set(&mut cluster, replicas);
        cluster.run(seconds(3.0));
        let slowest = cluster.newest_map().partitions[&HOME].stayers().last().unwrap();
        cluster.nodes().into_iter().for_each(|node| cluster.store(node).reads_slowly = node == slowest);
        if restarts {
            cluster.restart(slowest);
            cluster.store(slowest).reads_slowly = true;
        }
        cluster.run(seconds(5.0));
        assert_eq!(cluster.newest_map().partitions[&HOME].replicas.len(), 5);
        assert!(cluster.statuses(HOME)[&slowest].behind.contains(&slowest));
        cluster.store(slowest).reads_slowly = false;
        await_replicas(&mut cluster, replicas.into());
    }
}

#[test]
fn a_shrinking_that_is_called_off_leaves_nobody_behind_and_the_next_reads_anew() {
    let mut cluster = grown(3, 3);
    cluster.nodes().into_iter().for_each(|node| cluster.store(node).reads_slowly = true);
    set(&mut cluster, 1);
    cluster.run(seconds(3.0));
    set(&mut cluster, 3);
    await_replicas(&mut cluster, 3);
    cluster.run_until(|cluster| cluster.statuses(HOME).values().all(|it| it.behind.is_empty()));

    let late =
        Vec::from_iter(cluster.nodes().into_iter().map(|it| (it, cluster.store(it).read_backs.clone())));
    set(&mut cluster, 1);
    cluster.run(seconds(1.0));
    for (node, answers) in late {
        answers.into_iter().for_each(|(id, number)| cluster.replica_thread(node).has_read_back(id, number));
    }
    cluster.run(seconds(3.0));
    assert_eq!(cluster.newest_map().partitions[&HOME].replicas.len(), 3);
}

#[test]
fn a_first_store_that_has_begun_anew_by_itself_stops_when_it_meets_the_cluster_that_it_had_grown_into() {
    let mut cluster = grown(1, 3);
    await_replicas(&mut cluster, 3);
    let mut anew = Cluster::unborn(1, Default::default());
    anew.serial = 1000;
    anew.start_all_bootstrap();
    anew.await_leader();
    anew.kill(A);
    cluster.kill(A);
    cluster.isolate(A);
    *cluster.store(A) = std::mem::take(anew.store(A));
    cluster.restart(A);
    cluster.run(seconds(10.0));
    assert!(cluster.role(A) == cluster::ReplicaRole::Leader && cluster.superseded.is_empty());
    cluster.heal();
    cluster.run(seconds(2.0));
    assert_eq!(Vec::from_iter(cluster.superseded.clone()), [A]);
}
