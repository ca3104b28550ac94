//! Two histories never pass for one: of two bootstraps, of both sides of an unsafe recovery, or of two runs of a store.

use crate::cluster::{Cluster, Disks, Store, seconds};
use crate::{A, B, C, D, E, HOME};
use std::mem;
use tablestack_protocol::admin::Revoke;
use tablestack_protocol::cluster::{ReplicaRole, StoreState};
use tablestack_protocol::roles::{Credential, Role};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_replica::{Config, Effect};

const ADMIN: Credential = Credential { role: Role::Admin, number: 1 };

impl Cluster {
    /// Stops a store, and takes its folder out.
    fn take_folder(&mut self, node: NodeId) -> Store {
        self.kill(node);
        mem::take(self.store(node))
    }

    fn boot_on(&mut self, node: NodeId, folder: Store) {
        *self.store(node) = folder;
        self.restart(node);
    }

    fn await_votes(&mut self) {
        self.run_until(|cluster| {
            cluster.statuses(HOME).values().all(|it| it.role != ReplicaRole::Recovering)
        });
    }

    /// Has all partitions go on with what they have. Returns once they serve again.
    fn accept_all_loss(&mut self, at: NodeId, nonce: u64) {
        let mut map = self.newest_map().after_unsafe_recovery(&[], 0).unwrap();
        map.sign(ADMIN, nonce);
        self.carry_out(at, Effect::KeepMap(map.into()));
        self.run_until(|cluster| {
            !cluster.newest_map().impositions.is_empty() && cluster.newest_map().is_at_rest()
        });
        self.await_repair();
    }

    /// The words, once all replicas vote and have the same tables.
    #[track_caller]
    fn agreed_words(&mut self) -> Vec<String> {
        self.run(seconds(2.0));
        self.await_votes();
        self.converge();
        self.words()
    }
}

#[test]
fn a_folder_of_an_earlier_bootstrap_stops_its_store_and_is_left_alone() {
    for has_its_map in [true, false] {
        let mut cluster = Cluster::unborn(3, Config::default());
        cluster.start_all_bootstrap();
        // Its terms and its log are then ahead of the next cluster's.
        for _ in 0..3 {
            cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
            cluster.converge();
            let leader = cluster.await_leader();
            cluster.save(leader, "old");
        }
        cluster.converge();
        let mut old = cluster.take_folder(C);
        old.map.take_if(|_| !has_its_map);
        old.disks.retain(|&partition, _| has_its_map || partition != PartitionId::MAP);
        let entries = old.disks[&HOME].entries.clone();

        cluster.network.clear();
        cluster.start_all_bootstrap();
        cluster.converge();
        let leader = cluster.await_leader();
        cluster.save(leader, "new");
        cluster.boot_on(C, old);
        cluster.run(seconds(10.0));
        assert_eq!(cluster.words(), ["new"]);
        assert_eq!(Vec::from_iter(cluster.superseded.clone()), [C]);
        assert_eq!(cluster.disk(C, HOME).entries, entries);

        cluster.restart_from(C, Disks::new());
        assert_eq!(cluster.agreed_words(), ["new"]);
    }
}

#[test]
fn a_folder_from_before_an_unsafe_recovery_brings_back_nothing_that_was_undone() {
    // The old log is shorter or longer than the new one, and with or without a checkpoint.
    for (before, after) in [(0.1, 0.1), (0.1, 15.0), (15.0, 0.1), (15.0, 40.0)] {
        let mut cluster = Cluster::unborn(3, Config::default());
        cluster.start_all_bootstrap();
        cluster.converge();
        cluster.run_until(|cluster| cluster.leader() == Some(A));
        cluster.save(A, "first");
        cluster.converge();
        cluster.kill(B);
        cluster.save(A, "undone");
        cluster.run(seconds(before + 0.5));
        let [_, old] = [A, C].map(|node| cluster.take_folder(node));
        cluster.network.clear();
        cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
        cluster.accept_all_loss(B, 1);
        let leader = cluster.await_leader();
        cluster.save(leader, "new");
        cluster.run(seconds(after));
        assert_eq!(cluster.set_aside, [], "what the partition goes on from is kept");

        cluster.boot_on(C, old);
        assert_eq!(cluster.agreed_words(), ["first", "new"]);
        assert!(after > before || cluster.set_aside.contains(&(C, HOME)));
    }
}

#[test]
fn two_unsafe_recoveries_from_one_map_are_two_histories() {
    let mut cluster = Cluster::of(3);
    let mut earlier = None;
    for (nonce, word) in [(1, "earlier"), (2, "later")] {
        earlier = Some(cluster.take_folder(C));
        cluster.network.clear();
        cluster.nodes().into_iter().for_each(|node| cluster.restart_from(node, Disks::new()));
        cluster.accept_all_loss(A, nonce);
        let leader = cluster.await_leader();
        cluster.save(leader, word);
        cluster.converge();
    }
    cluster.boot_on(C, earlier.unwrap());
    cluster.run_until(|cluster| cluster.superseded.contains(&C));
    assert_eq!(cluster.words(), ["later"]);
}

/// A write is saved by the new run and half of the others. The old run then wakes among the other half.
#[test]
fn a_store_that_wakes_after_its_replacement_makes_no_majority() {
    for (frozen, with_old, with_new) in
        [(B, &[A][..], &[C][..]), (A, &[B], &[C]), (B, &[A, C], &[D, E]), (A, &[B, C], &[D, E])]
    {
        for (has_copy, others_restart) in [(false, false), (true, false), (false, true)] {
            let mut cluster = Cluster::of(2 * with_old.len() + 1);
            cluster.save(A, "first");
            let disks = if has_copy { cluster.copy_disks(frozen) } else { Disks::new() };
            let old = mem::take(cluster.store(frozen));
            cluster.restart_from(frozen, disks);
            cluster.await_votes();
            for &node in with_old.iter().filter(|_| others_restart) {
                cluster.restart(node);
                cluster.await_votes();
            }
            with_old.iter().for_each(|&one| with_new.iter().for_each(|&other| cluster.cut(one, other)));
            with_old.iter().for_each(|&node| cluster.cut(node, frozen));
            cluster.run(seconds(4.0));
            let leader = cluster.await_leader();
            cluster.save(leader, "second");

            *cluster.store(frozen) = old;
            cluster.network.clear();
            cluster.heal();
            with_new.iter().for_each(|&node| cluster.isolate(node));
            for _ in 0..100 {
                cluster.run(seconds(0.1));
                with_old.iter().chain([&frozen]).for_each(|&node| _ = cluster.post(node, "wrong"));
            }
            cluster.heal();
            assert_eq!(cluster.agreed_words(), ["first", "second"]);
        }
    }
}

#[test]
fn a_map_that_a_revoked_admin_imposes_on_an_empty_store_goes_no_further() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "kept");
    cluster.administer(Revoke(ADMIN));
    cluster.converge();
    let mut forged = cluster.newest_map().clone();
    forged.revoked.clear();
    forged.version += 1 << 30;
    [A, B].iter().for_each(|node| forged.stores.get_mut(node).unwrap().state = StoreState::Removed);
    forged.sign(ADMIN, 0);

    cluster.restart_from(C, Disks::new());
    cluster.carry_out(C, Effect::KeepMap(forged.into()));
    cluster.run(seconds(10.0));
    assert_eq!(Vec::from_iter(cluster.superseded.clone()), [C]);
    assert_eq!(cluster.words(), ["kept"]);
    cluster.restart_from(C, Disks::new());
    assert_eq!(cluster.agreed_words(), ["kept"]);
}

/// If no disk knew its number, a power cut and a replacement could give that number to another run.
#[test]
fn a_life_recovers_only_once_another_disk_knows_of_it() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "kept");
    [A, C].into_iter().for_each(|node| cluster.store(node).stalled = true);
    cluster.restart(B);
    cluster.run(seconds(3.0));
    assert_eq!(cluster.role(B), ReplicaRole::Recovering);
    cluster.store(A).stalled = false;
    cluster.await_votes();
    assert_eq!(cluster.words(), ["kept"]);
}
