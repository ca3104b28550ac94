//! A backup of three stores is restored, and a fourth that has joined since is started too.

use crate::cluster::{Cluster, Disks, Store, seconds};
use crate::{A, AWAY, B, C, D, HOME};
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_protocol::admin::{AddStore, Revoke, SetStoreState};
use tablestack_protocol::cluster::{self, ClusterMap, ReplicaRole, StoreState};
use tablestack_protocol::frames::Ask;
use tablestack_protocol::roles::{Credential, Role};
use tablestack_protocol::{NodeId, PartitionId, Refusal};
use tablestack_replica::Effect;

const INITIAL: [NodeId; 3] = [A, B, C];

type Backup = [(Disks, Option<Arc<ClusterMap>>); 3];

impl Cluster {
    fn stop_all(&mut self) {
        self.nodes().into_iter().for_each(|node| self.kill(node));
        self.network.clear();
        self.run(seconds(1.0));
    }

    /// The wall clocks are right, so time passes while the stores are down.
    fn start_on_time(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.restart(node);
            let (now, wall) = (self.now, tablestack_protocol::Time(1 << 50).after(self.now));
            self.replica_thread(node).start_clock(now, wall);
        }
    }

    fn backed_up() -> (Cluster, Backup) {
        let mut cluster = Cluster::of(3);
        cluster.save(A, "backup");
        cluster.run(seconds(1.0));
        cluster.stop_all();
        let backup = INITIAL.map(|node| (cluster.copy_disks(node), cluster.store(node).map.clone()));
        cluster.start_on_time(&INITIAL);
        cluster.converge();
        (cluster, backup)
    }

    fn save_word(&mut self, word: &str) {
        let leader = self.await_leader();
        self.save(leader, word);
        self.run(seconds(1.0));
    }

    fn restore(&mut self, backup: Backup) {
        self.stop_all();
        for (node, image) in INITIAL.into_iter().zip(backup) {
            (self.store(node).disks, self.store(node).map) = image;
        }
    }

    /// D has taken C's place, and has the word "mistake".
    fn restored_after_growing() -> Cluster {
        let (mut cluster, backup) = Cluster::backed_up();
        cluster.replace(C, D);
        cluster.await_drained(C);
        cluster.save_word("mistake");
        cluster.restore(backup);
        cluster
    }

    fn is_revived(&self, node: NodeId) -> bool {
        self.statuses(HOME).get(&node).is_some_and(|it| it.revived)
    }
}

#[test]
fn stores_that_have_gone_on_from_a_backup_stop_when_a_later_store_is_back() {
    // The restored log is shorter or longer than the undone one, and the restored stores may restart once more.
    for (alone, restarts) in [(0.0, false), (30.0, false), (0.0, true), (30.0, true)] {
        let mut cluster = Cluster::restored_after_growing();
        cluster.start_on_time(&INITIAL);
        cluster.save_word("since");
        cluster.run(seconds(alone));
        cluster.start_on_time(if restarts { &[A, B, C, D] } else { &[D] });
        cluster.run_until(|cluster| cluster.is_revived(A) && cluster.is_revived(B));
        cluster.run(seconds(5.0));
        cluster.start_on_time(&[A, B, C, D]);
        cluster.run(seconds(5.0));
        assert!(cluster.is_revived(A) && cluster.is_revived(B) && cluster.leader().is_none());
        assert!(cluster.set_aside.contains(&(C, HOME)), "what it has saved since is not deleted");

        cluster.kill(D);
        cluster.carry_out(
            A,
            Effect::KeepMap(cluster.newest_map().after_unsafe_recovery(&[D], 0).unwrap().into()),
        );
        cluster.run(seconds(5.0));
        assert_eq!(cluster.words(), ["backup", "since"]);
    }
}

#[test]
fn whenever_the_later_store_starts_the_replicas_agree_or_say_why_not() {
    let mut outcomes = BTreeSet::new();
    for moment in 0..60 {
        let mut cluster = Cluster::restored_after_growing();
        cluster.start_on_time(&INITIAL);
        cluster.run(seconds(0.3 + 0.015 * f64::from(moment)));
        cluster.start_on_time(&[D]);
        cluster.run(seconds(8.0));
        for partition in [PartitionId::MAP, HOME, AWAY] {
            let replicas = Vec::from_iter(cluster.statuses(partition).into_values());
            let newest = replicas.iter().map(|it| it.committed).max().unwrap();
            let agree =
                replicas.iter().all(|it| it.role != ReplicaRole::Recovering && it.committed + 3 > newest);
            assert!(agree || replicas.iter().any(|it| it.revived), "at {moment}: {replicas:#?}");
        }
        assert!([A, B, C, D].into_iter().all(|node| cluster.replica_thread(node).divergences() == 0));
        outcomes.insert(cluster.is_revived(A));
    }
    assert_eq!(outcomes.len(), 2, "the moments lie on both sides of the cold start");
}

#[test]
fn partitions_that_have_not_moved_serve_nothing_either() {
    let (mut cluster, backup) = Cluster::backed_up();
    cluster.stores.insert(D, Store::default());
    cluster.administer(AddStore(cluster::Store::new(D, "host:14", "")));
    cluster.start_on_time(&[D]);
    cluster.run_until(|cluster| {
        cluster.newest_map().held_by(D).count() > 0 && cluster.newest_map().is_at_rest()
    });
    cluster.run(seconds(1.0));
    let map = cluster.newest_map().clone();
    let unmoved = *map.partitions.keys().find(|&&id| !map.holds(D, id)).unwrap();
    cluster.restore(backup);
    cluster.start_on_time(&INITIAL);
    cluster.save_word("since");
    cluster.start_on_time(&[D]);
    cluster.run(seconds(5.0));
    let read = tablestack_protocol::procedure::Invocation::new(None, &cluster::GetMap);
    let id =
        cluster.ask(cluster.leader_of(unmoved).unwrap(), Ask::Read { partition: unmoved, read, wait_ms: 0 });
    assert_eq!(cluster.answer(id), Err(Refusal::OutOfStep));
}

#[test]
fn a_learner_from_the_undone_time_is_set_aside_and_copied_anew() {
    let (mut cluster, backup) = Cluster::backed_up();
    cluster.save_word("mistake");
    cluster.stores.insert(D, Store::default());
    cluster.administer(AddStore(cluster::Store::new(D, "host:14", "")));
    cluster.administer(SetStoreState { store: C, state: StoreState::Draining, accepts_loss: false });
    cluster.start_on_time(&[D]);
    cluster.run_until(|cluster| {
        cluster.stores[&D]
            .disks
            .get(&HOME)
            .and_then(|it| it.state.as_ref())
            .is_some_and(|it| it.committed() > 10)
    });
    assert!(!cluster.newest_map().is_voter(D, HOME));
    cluster.restore(backup);
    cluster.start_on_time(&INITIAL);
    cluster.save_word("since");
    cluster.start_on_time(&[D]);
    cluster.run_until(|cluster| cluster.set_aside.contains(&(D, HOME)));
}

/// All replicas of one partition go back, and no other does.
#[test]
fn a_partition_that_has_gone_back_answers_nothing_before_it_finds_out() {
    let (mut cluster, backup) = Cluster::backed_up();
    cluster.save_word("mistake");
    cluster.stop_all();
    for (node, (disks, _)) in INITIAL.into_iter().zip(backup) {
        *cluster.disk(node, HOME) = disks[&HOME].clone();
    }
    cluster.start_on_time(&INITIAL);
    let leader = cluster.await_leader();
    for id in [cluster.look(leader, 0), cluster.post(leader, "word")] {
        assert_eq!(cluster.answer(id), Err(Refusal::OutOfStep));
    }
}

#[test]
fn a_whole_restore_serves_as_soon_as_the_map_partition_has_answered() {
    let (mut cluster, backup) = Cluster::backed_up();
    cluster.save_word("mistake");
    cluster.restore(backup);
    cluster.start_on_time(&INITIAL);
    cluster.await_leader();
    let elected_at = cluster.now;
    assert_eq!(cluster.words(), ["backup"]);
    assert!(cluster.now - elected_at < seconds(1.0));
}

/// C is away when the backup is made, so its folder is not in it, and the others go on from the backup without asking it.
#[test]
fn a_store_that_was_excused_in_the_backup_brings_no_later_time_into_it() {
    for has_later_map in [true, false] {
        let mut cluster = Cluster::of(3);
        cluster.save(A, "backup");
        cluster.kill(C);
        cluster.await_excused(C);
        cluster.stop_all();
        let [a, b] = [A, B].map(|node| (cluster.copy_disks(node), cluster.store(node).map.clone()));
        cluster.start_on_time(&INITIAL);
        cluster.await_no_excuse();
        cluster.save_word("mistake");
        let later = (cluster.copy_disks(C), cluster.store(C).map.clone());
        cluster.restore([a, b, later]);
        cluster.start_on_time(&[A, B]);
        cluster.confirm();
        cluster.save_word("since");
        // These versions of the restored stores' map overtake C's.
        for number in (0..100).filter(|_| !has_later_map) {
            cluster.ask(
                cluster.leader_of(PartitionId::MAP).unwrap(),
                Ask::Confirm { partition: PartitionId::MAP },
            );
            cluster.administer(Revoke(Credential { role: Role::Observer, number }));
        }

        cluster.start_on_time(&[C]);
        if has_later_map {
            cluster.run_until(|cluster| cluster.is_revived(A) && cluster.is_revived(B));
            cluster.run(seconds(5.0));
            assert_eq!(cluster.leader(), None);
        } else {
            cluster.await_no_excuse();
            assert!(cluster.set_aside.contains(&(C, HOME)));
            cluster.kill(A);
            cluster.run(seconds(3.0));
            assert_eq!(cluster.words(), ["backup", "since"]);
        }
    }
}
