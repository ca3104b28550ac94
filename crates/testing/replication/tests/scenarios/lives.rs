//! A run of a replica that has ended never passes for a later one than the run that has recovered since.

use crate::cluster::{Cluster, Disks, seconds};
use crate::{A, B, C, D, E, HOME};
use tablestack_protocol::admin::SetStoreState;
use tablestack_protocol::cluster::{ReplicaRole, StoreState};
use tablestack_protocol::{NodeId, Time};

impl Cluster {
    /// Gives a store a life of a high number, by any way of counting.
    fn age(&mut self, node: NodeId) {
        self.wall_clocks.insert(node, Time(1 << 50));
        for _ in 0..3 {
            self.restart(node);
            self.converge();
            self.run_until(|cluster| cluster.role(node) != ReplicaRole::Recovering);
        }
        self.wall_clocks.clear();
    }

    /// Moves C's replicas to D, and back.
    fn move_away_and_back(&mut self) {
        self.replace(C, D);
        self.await_drained(C);
        self.restart(C);
        self.administer(SetStoreState { store: C, state: StoreState::Active, accepts_loss: false });
        self.administer(SetStoreState { store: D, state: StoreState::Draining, accepts_loss: false });
        self.await_drained(D);
    }

    #[track_caller]
    fn never_recovers_again(&mut self, node: NodeId) {
        for _ in 0..1000 {
            self.step();
            assert_ne!(self.role(node), ReplicaRole::Recovering);
        }
    }
}

#[test]
fn a_replica_that_has_moved_back_is_not_taken_for_a_twin_by_a_store_that_missed_the_moves() {
    let mut cluster = Cluster::of(3);
    cluster.age(C);
    cluster.kill(B);
    cluster.move_away_and_back();
    cluster.restart(B);
    cluster.never_recovers_again(C);
}

#[test]
fn a_frozen_store_makes_no_majority_though_its_replica_has_moved_away_and_back() {
    let mut cluster = Cluster::of(3);
    cluster.age(C);
    let frozen = std::mem::take(cluster.store(C));
    cluster.restart(C);
    cluster.run_until(|cluster| cluster.role(C) != ReplicaRole::Recovering);
    cluster.move_away_and_back();
    cluster.isolate(B);
    cluster.run(seconds(3.0));
    cluster.save(cluster.leader().unwrap(), "on A and the new C");

    *cluster.store(C) = frozen;
    cluster.network.clear();
    cluster.heal();
    cluster.isolate(A);
    cluster.run(seconds(10.0));
    assert_eq!(cluster.leader(), None);
    cluster.heal();
    assert_eq!(cluster.words(), ["on A and the new C"]);
}

#[test]
fn a_run_that_only_one_store_has_heard_of_does_not_replace_a_later_one() {
    let mut cluster = Cluster::of(5);
    cluster.isolate(E);
    cluster.isolate(B);
    cluster.cuts.retain(|&link| link != (B, E));
    for _ in 0..3 {
        cluster.restart(B);
        cluster.run(seconds(0.2));
    }
    cluster.heal();
    cluster.isolate(E);
    cluster.restart_from(B, Disks::new());
    cluster.run_until(|cluster| cluster.statuses(HOME)[&B].role == ReplicaRole::Follower);
    cluster.heal();
    cluster.never_recovers_again(B);
}
