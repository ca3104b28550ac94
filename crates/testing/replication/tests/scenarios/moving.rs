//! Replicas move from store to store, while disks go back in time and maps come late.

use crate::cluster::{Cluster, Store, seconds};
use crate::{A, B, C, D, E, HOME};
use tablestack_protocol::admin::{AddStore, SetStoreState};
use tablestack_protocol::cluster::{self, ClusterMap, ReplicaRole, StoreState};
use tablestack_protocol::procedure::Call;
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_replica::{Config, Effect};

impl Cluster {
    pub fn administer(&mut self, call: impl Call + Clone) {
        loop {
            self.run_until(|cluster| cluster.leader_of(PartitionId::MAP).is_some());
            let id =
                self.call(self.leader_of(PartitionId::MAP).unwrap(), PartitionId::MAP, call.clone(), &[]);
            if self.answer(id).is_ok() {
                return;
            }
        }
    }

    /// Has `new` join, and `old` begin to drain.
    pub fn replace(&mut self, old: NodeId, new: NodeId) {
        self.stores.insert(new, Store::default());
        self.administer(AddStore(cluster::Store::new(new, &format!("host:1{new}"), "")));
        self.administer(SetStoreState { store: old, state: StoreState::Draining, accepts_loss: false });
        self.restart(new);
    }

    pub fn newest_map(&self) -> &ClusterMap {
        let maps = self.stores.values().filter_map(|store| store.map.as_deref());
        maps.max_by_key(|map| map.version).unwrap_or(&self.map)
    }

    #[track_caller]
    pub fn await_drained(&mut self, node: NodeId) {
        self.run_until(|cluster| {
            cluster.newest_map().is_at_rest() && cluster.newest_map().held_by(node).count() == 0
        });
    }
}

#[test]
fn a_move_ends_whichever_stores_crash_at_whichever_moment() {
    for (moment, victims) in
        (0..30).flat_map(|moment| [&[A][..], &[B], &[D], &[A, B, C, D]].map(|it| (moment, it)))
    {
        let mut cluster = Cluster::of(3);
        cluster.save(A, "kept");
        cluster.replace(A, D);
        cluster.run(seconds(0.07 * f64::from(moment)));
        victims.iter().for_each(|&victim| cluster.restart(victim));
        cluster.await_drained(A);
        cluster.run_until(|cluster| cluster.stores[&A].disks.values().all(|disk| disk.state.is_none()));
        cluster.run_until(|cluster| [C, D].iter().all(|&node| cluster.role(node) != ReplicaRole::Recovering));
        cluster.kill(B);
        assert_eq!(cluster.words(), ["kept"]);
    }
}

/// B and C are a majority of the bootstrap voters, and B's disk says that they still are.
#[test]
fn a_disk_from_before_a_move_does_not_revive_the_old_voters() {
    let mut cluster = Cluster::of(3);
    let old = cluster.copy_disks(B);
    cluster.isolate(C);
    cluster.cut(C, D);
    cluster.cut(C, E);
    cluster.replace(C, D);
    cluster.await_drained(C);
    cluster.replace(A, E);
    cluster.await_drained(A);
    let leader = cluster.await_leader();
    cluster.save(leader, "after the moves");

    cluster.heal();
    [A, D, E].into_iter().for_each(|node| cluster.isolate(node));
    cluster.cuts.retain(|&(from, to)| [from, to].iter().any(|node| [B, C].contains(node)));
    cluster.restart_from(B, old);
    cluster.run(seconds(10.0));
    assert_eq!(cluster.role(B), ReplicaRole::Recovering);
    assert_ne!(cluster.role(C), ReplicaRole::Leader);

    // A has no replica any more, and can only name its successors.
    cluster.cuts.retain(|&(from, to)| ![from, to].contains(&A));
    cluster.run_until(|cluster| {
        cluster.stores[&B].map.as_deref() == Some(cluster.newest_map())
            && !cluster.statuses(HOME).contains_key(&C)
    });
    assert_eq!(cluster.role(B), ReplicaRole::Recovering);
    cluster.heal();
    cluster.run_until(|cluster| cluster.role(B) != ReplicaRole::Recovering);
    assert_eq!(cluster.words(), ["after the moves"]);
}

/// Were D to stand without a pre-vote, A might vote for it, lose that vote with its disk, and recover by asking B and
/// C, who need not know of D.
#[test]
fn a_leader_whose_disk_is_stuck_invites_no_voter_of_an_unsettled_configuration() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "kept");
    cluster.replace(C, D);
    cluster.run_until(|cluster| {
        cluster.stores[&A].map.as_ref().is_some_and(|map| map.partitions[&HOME].replicas.contains(&D))
    });
    assert_eq!(cluster.leader(), Some(A));
    let term = cluster.statuses(HOME)[&A].term;
    for node in [B, C] {
        cluster.cut(node, D);
        cluster.store(node).stalled = true;
    }
    cluster.store(A).stalled = true;
    cluster.run(seconds(5.0));
    assert_eq!(cluster.statuses(HOME)[&D].term, term);

    cluster.heal();
    [B, C].into_iter().for_each(|node| cluster.store(node).stalled = false);
    cluster.run_until(|cluster| cluster.leader().is_some_and(|leader| leader != A));
    assert_eq!(cluster.words(), ["kept"]);
}

#[test]
fn a_leader_whose_disk_is_stuck_makes_way_though_its_configuration_has_not_settled() {
    let mut cluster = Cluster::of(3);
    cluster.replace(C, D);
    cluster.run_until(|cluster| {
        cluster.stores[&A].map.as_ref().is_some_and(|map| map.partitions[&HOME].replicas.contains(&D))
    });
    cluster.store(A).stalled = true;
    cluster.run_until(|cluster| cluster.leader().is_some_and(|leader| leader != A));
    cluster.save(cluster.leader().unwrap(), "saved without A");
}

#[test]
fn a_store_is_not_made_a_voter_for_a_replica_that_it_has_yet_to_drop() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "kept");
    cluster.replica_thread(C).leave();
    cluster.store(C).late_maps = Some(Vec::new());
    cluster.replace(C, D);
    cluster.await_drained(C);
    cluster.administer(SetStoreState { store: C, state: StoreState::Active, accepts_loss: false });
    cluster.administer(SetStoreState { store: D, state: StoreState::Draining, accepts_loss: false });
    cluster.run(seconds(5.0));
    assert!(cluster.newest_map().partitions.values().any(|it| it.learner() == Some(C)));
    assert!(cluster.newest_map().partitions.values().all(|it| !it.replicas.contains(&C)));

    for map in cluster.store(C).late_maps.take().unwrap() {
        cluster.carry_out(C, Effect::KeepMap(map));
    }
    cluster.await_drained(D);
    assert_eq!(cluster.words(), ["kept"]);
}

#[test]
fn a_move_ends_though_its_leader_is_cut_off_from_the_maps() {
    // Otherwise the map would soon get another leader.
    let mut cluster = Cluster::with(3, Config { hand_back: seconds(60.0), ..Config::default() });
    cluster.cut(A, C);
    cluster.replace(B, D);
    cluster.await_drained(B);
    assert_eq!((cluster.leader(), cluster.leader_of(PartitionId::MAP)), (Some(A), Some(C)));
}
