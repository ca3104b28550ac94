//! A majority of the replicas know that they have lost their logs.

use crate::cluster::{Cluster, Disks, Store, seconds};
use crate::disk::Disk;
use crate::{A, B, C, D, E, HOME};
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::ReplicaRole::{Follower, Recovering};
use tablestack_replica::Effect;

fn lose_log(disk: &mut Disk) {
    (disk.state, disk.entries) = Default::default();
}

fn lose_checkpoint(disk: &mut Disk) {
    disk.checkpoint = None;
}

fn lose_all(disk: &mut Disk) {
    *disk = Disk::default();
}

impl Cluster {
    /// One word is in every checkpoint, and another only in the logs of A and B.
    fn with_two_words() -> Cluster {
        let mut cluster = Cluster::of(3);
        cluster.save(A, "old");
        cluster.run(2 * cluster.config.checkpoint_idle);
        cluster.cut(A, C);
        cluster.save(A, "new");
        cluster
    }

    fn harm(&mut self, nodes: &[NodeId], harm: fn(&mut Disk)) {
        for &node in nodes {
            harm(self.disk(node, HOME));
            self.restart(node);
        }
    }

    #[track_caller]
    pub fn stays_without_leader(&mut self) {
        let end = self.now + seconds(10.0);
        self.run_until(|cluster| cluster.now >= end || cluster.leader().is_some());
        assert_eq!(self.leader(), None);
    }

    fn accept_loss(&mut self) {
        let map = self.newest_map().after_unsafe_recovery(&[], 0);
        self.carry_out(A, Effect::KeepMap(map.unwrap().into()));
    }
}

#[test]
fn a_majority_that_has_lost_its_logs_waits_until_the_loss_is_accepted() {
    for harm in [lose_log, lose_checkpoint, lose_all] {
        for harmed in [&[A, B][..], &[A, B, C]] {
            let mut cluster = Cluster::with_two_words();
            cluster.harm(harmed, harm);
            cluster.heal();
            cluster.stays_without_leader();
            // By now they have new logs, which must not pass for the old.
            cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
            cluster.stays_without_leader();
            assert!(harmed.iter().all(|node| cluster.statuses(HOME)[node].incomplete));

            let has_old = [A, B, C].iter().any(|&node| cluster.disk(node, HOME).checkpoint.is_some());
            cluster.accept_loss();
            cluster.await_repair();
            assert_eq!(cluster.words(), Vec::from_iter(has_old.then_some("old")));
            cluster.converge();
        }
    }
}

#[test]
fn accepting_one_loss_does_not_accept_the_next() {
    let mut cluster = Cluster::with_two_words();
    cluster.harm(&[A, B, C], lose_log);
    cluster.heal();
    cluster.accept_loss();
    cluster.converge();
    cluster.run(seconds(2.0));
    cluster.harm(&[A, B, C], lose_log);
    cluster.stays_without_leader();
}

#[test]
fn a_folder_that_is_brought_back_ends_the_wait_and_nothing_is_lost() {
    let mut cluster = Cluster::with_two_words();
    let kept = cluster.copy_disks(B);
    cluster.harm(&[A, B], lose_all);
    cluster.heal();
    cluster.stays_without_leader();
    cluster.restart_from(B, kept);
    assert_eq!(cluster.words(), ["old", "new"]);
}

#[test]
fn a_replica_is_recovering_until_its_disk_says_that_it_has_caught_up() {
    let mut cluster = Cluster::with_two_words();
    cluster.heal();
    for node in [C, B, A] {
        cluster.harm(&[node], lose_all);
        cluster.run_until(|cluster| cluster.role(node) != Recovering);
        cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
    }
    assert_eq!(cluster.words(), ["old", "new"]);
}

/// B has recovered by A's response, and has none of A's entries yet.
#[test]
fn the_best_log_is_not_given_up_when_it_was_the_last_with_a_write() {
    let mut cluster = Cluster::with_two_words();
    cluster.harm(&[B], lose_all);
    cluster.restart(A);
    cluster.store(A).stalled = true;
    cluster.heal();
    cluster.run(seconds(0.5));
    cluster.harm(&[A], lose_all);
    cluster.stays_without_leader();
}

/// A has missed the moves, and B and C have forgotten them, though only C is still a voter.
#[test]
fn former_voters_with_empty_disks_do_not_revive_their_configuration() {
    let mut cluster = Cluster::of(3);
    cluster.stores.extend([(D, Store::default()), (E, Store::default())]);
    cluster.isolate(A);
    for (old, new) in [(A, D), (B, E)] {
        cluster.replace(old, new);
        cluster.await_drained(old);
    }
    let leader = cluster.await_leader();
    cluster.save(leader, "after the moves");

    cluster.heal();
    cluster.network.clear();
    [D, E].into_iter().for_each(|node| cluster.isolate(node));
    [B, C].into_iter().for_each(|node| cluster.restart_from(node, Disks::new()));
    cluster.run(seconds(10.0));
    assert_eq!((cluster.role(B), cluster.role(C)), (Recovering, Recovering));

    cluster.heal();
    cluster.run_until(|cluster| cluster.role(C) == Follower);
    assert_eq!(cluster.words(), ["after the moves"]);
}

/// D and E have never restarted, and are a majority of those that are left. C is slower than they.
#[test]
fn an_unsafe_recovery_goes_on_from_the_best_log_though_most_that_are_left_lack_it() {
    for are_excused in [true, false] {
        let mut cluster = Cluster::of(5);
        [D, E].into_iter().for_each(|node| cluster.isolate(node));
        cluster.save(A, "on A, B and C");
        if are_excused {
            [D, E].into_iter().for_each(|node| cluster.await_excused(node));
        }
        [A, B].into_iter().for_each(|node| cluster.kill(node));
        if !are_excused {
            cluster.restart(C);
        }
        cluster.run(seconds(3.0));
        cluster.network.clear();
        cluster.heal();
        cluster.stays_without_leader();

        let map = cluster.newest_map().after_unsafe_recovery(&[A, B], 0).unwrap();
        cluster.isolate(C);
        for node in [C, D, E] {
            cluster.carry_out(node, Effect::KeepMap(map.clone().into()));
        }
        cluster.run(seconds(5.0));
        cluster.heal();
        cluster.run(seconds(3.0));
        cluster.await_repair();
        assert_eq!(cluster.words(), ["on A, B and C"]);
    }
}
