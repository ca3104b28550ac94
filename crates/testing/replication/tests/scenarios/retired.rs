//! Former voters boot again, and none of them knows that it was replaced.

use crate::cluster::{Cluster, Disks, Store, seconds};
use crate::{A, B, C, D, E, HOME};
use std::sync::Arc;
use tablestack_protocol::admin::{AddStore, SetStoreState};
use tablestack_protocol::cluster::{self, ClusterMap, ReplicaRole, StoreState};
use tablestack_protocol::frames::Ask;
use tablestack_protocol::{NodeId, Refusal};
use tablestack_replica::Effect;

const F: NodeId = NodeId(6);
const RETIRED: [NodeId; 3] = [A, B, C];
const CURRENT: [NodeId; 3] = [D, E, F];

type Image = (Disks, Option<Arc<ClusterMap>>);

impl Cluster {
    /// Returns the initial stores' disks from before the moves. Their maps name D, if that `joins_early`.
    fn with_initial_stores_replaced(joins_early: bool) -> (Cluster, [Image; 3]) {
        let mut cluster = Cluster::of(3);
        cluster.stores.extend(CURRENT.map(|node| (node, Store::default())));
        cluster.save(A, "old");
        if joins_early {
            cluster.administer(AddStore(cluster::Store::new(D, "host:14", "")));
            cluster.run(seconds(0.5));
        }
        let images = RETIRED.map(|node| (cluster.copy_disks(node), cluster.store(node).map.clone()));
        for (old, new) in RETIRED.into_iter().zip(CURRENT) {
            cluster.replace(old, new);
            cluster.await_drained(old);
            cluster.administer(SetStoreState { store: old, state: StoreState::Removed, accepts_loss: true });
            cluster.kill(old);
        }
        let leader = cluster.await_leader();
        cluster.save(leader, "new");
        (cluster, images)
    }

    fn boot_retired(&mut self, images: &[Image; 3]) {
        for (node, image) in RETIRED.into_iter().zip(images.clone()) {
            (self.store(node).disks, self.store(node).map) = image;
            self.restart(node);
        }
    }

    #[track_caller]
    fn retired_learn_of_their_removal_before_any_votes(&mut self) {
        self.run_until(|cluster| {
            let statuses = cluster.statuses(HOME);
            let mut roles = RETIRED.iter().filter_map(|node| statuses.get(node)).map(|it| it.role);
            assert!(roles.all(|role| role == ReplicaRole::Recovering));
            cluster.knows_of_removals()
        });
    }

    fn knows_of_removals(&self) -> bool {
        RETIRED.iter().all(|&node| self.stores[&node].map.as_ref().is_some_and(|map| map.is_removed(node)))
    }
}

#[test]
fn the_cluster_tells_stores_that_know_nobody_in_it() {
    for steps in 0..40 {
        let (mut cluster, images) = Cluster::with_initial_stores_replaced(false);
        (0..steps).for_each(|_| cluster.step());
        cluster.boot_retired(&images);
        cluster.retired_learn_of_their_removal_before_any_votes();
    }
}

#[test]
fn they_wait_for_a_slow_store_that_their_map_names() {
    let (mut cluster, images) = Cluster::with_initial_stores_replaced(true);
    // The map has no leader, so nobody calls them.
    [E, F].into_iter().for_each(|node| cluster.kill(node));
    cluster.run(seconds(3.0));
    cluster.store(D).paused = true;
    cluster.boot_retired(&images);
    cluster.run(seconds(1.5));
    cluster.store(D).paused = false;
    cluster.retired_learn_of_their_removal_before_any_votes();
}

#[test]
fn the_versions_that_they_make_while_cut_off_never_outrank_the_clusters() {
    let (mut cluster, images) = Cluster::with_initial_stores_replaced(false);
    RETIRED.into_iter().for_each(|old| CURRENT.into_iter().for_each(|new| cluster.cut(old, new)));
    cluster.boot_retired(&images);
    let version = |cluster: &Cluster| cluster.stores[&A].map.as_ref().map_or(0, |map| map.version);
    // Each silence of C makes two versions.
    while version(&cluster) < 60 {
        cluster.run_until(|cluster| cluster.role(C) != ReplicaRole::Recovering);
        cluster.run(seconds(1.0));
        cluster.kill(C);
        cluster.run(seconds(5.0));
        cluster.restart(C);
    }
    cluster.heal();
    cluster.run_until(Cluster::knows_of_removals);
    assert_eq!(cluster.words(), ["old", "new"]);
}

#[test]
fn while_a_store_of_their_map_is_silent_they_serve_only_a_client_that_has_looked_for_it() {
    let (mut cluster, images) = Cluster::with_initial_stores_replaced(true);
    CURRENT.into_iter().for_each(|node| cluster.kill(node));
    cluster.boot_retired(&images);
    let leader = cluster.await_leader();
    for request in [cluster.post(leader, "word"), cluster.look(leader, 0)] {
        assert_eq!(cluster.answer(request), Err(Refusal::Unconfirmed));
    }
    cluster.ask(leader, Ask::Confirm { partition: HOME });
    cluster.save(leader, "word");
}

/// In that copy's map it is the only store, so it has nobody to ask.
#[test]
fn a_copy_from_just_after_an_unsafe_recovery_does_not_vote_alone_once_there_are_others_again() {
    let mut cluster = Cluster::of(3);
    [B, C].into_iter().for_each(|node| cluster.kill(node));
    cluster.carry_out(
        A,
        Effect::KeepMap(cluster.newest_map().after_unsafe_recovery(&[B, C], 0).unwrap().into()),
    );
    cluster.run_until(|cluster| cluster.newest_map().is_removed(B) && cluster.newest_map().is_at_rest());
    let image = (cluster.copy_disks(A), cluster.store(A).map.clone());
    for node in [D, E] {
        cluster.stores.insert(node, Store::default());
        cluster.administer(AddStore(cluster::Store::new(node, &format!("host:1{node}"), "")));
        cluster.restart(node);
    }
    cluster.run_until(|cluster| cluster.newest_map().partitions.values().all(|it| it.replicas.len() == 3));
    cluster.run(seconds(2.0));
    cluster.save(cluster.leader().unwrap(), "since");

    // As a real store, it has no address for those that its map does not name.
    cluster.kill(A);
    cluster.cuts.extend([(A, D), (A, E)]);
    [D, E].into_iter().for_each(|node| cluster.replica_thread(node).peer_lost(A));
    cluster.run(seconds(0.5));
    (cluster.store(A).disks, cluster.store(A).map) = image;
    cluster.restart(A);
    cluster.run_until(|cluster| {
        assert_ne!(cluster.role(A), ReplicaRole::Leader);
        cluster.stores[&A].map.as_ref().is_some_and(|map| map.stores.contains_key(&E))
    });
    cluster.heal();
    assert_eq!(cluster.words(), ["since"]);
}
