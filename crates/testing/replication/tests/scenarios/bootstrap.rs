//! A cluster begins only if no disk holds anything, and a newly bootstrapped disk gives no right to vote.

use crate::cluster::{Cluster, Disks, seconds};
use crate::disk::Disk;
use crate::{A, B, C, D, E, HOME};
use std::cell::Cell;
use tablestack_protocol::admin::AddStore;
use tablestack_protocol::cluster::ReplicaRole::{Candidate, Recovering};
use tablestack_protocol::cluster::{FolderId, Store};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_replica::{Config, LogState};

/// How many errors this thread has logged since it first asked.
fn errors_logged() -> usize {
    thread_local!(static ERRORS: Cell<usize> = const { Cell::new(0) });
    let count = || {
        ERRORS.set(ERRORS.get() + 1);
        std::io::sink()
    };
    let _ = tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR).with_writer(count).try_init();
    tracing::callsite::rebuild_interest_cache();
    ERRORS.get()
}

impl Cluster {
    /// Starts a store on what `--bootstrap` makes, and returns a copy of that.
    fn start_bootstrap(&mut self, node: NodeId) -> Disks {
        let state = Some(LogState::bootstrap(FolderId(self.serial)));
        let disks = self.disks_like(&Disk { state, ..Disk::default() });
        self.restart_from(node, disks.clone());
        disks
    }

    /// Returns the copies, in the order of the stores.
    pub fn start_all_bootstrap(&mut self) -> Vec<Disks> {
        self.nodes().into_iter().map(|node| self.start_bootstrap(node)).collect()
    }

    /// Three initial stores, and a write that only A and B have.
    fn with_a_write_that_c_lacks() -> (Cluster, Vec<Disks>) {
        let mut cluster = Cluster::unborn(3, Config::default());
        let copies = cluster.start_all_bootstrap();
        cluster.converge();
        cluster.run_until(|cluster| cluster.leader() == Some(A));
        cluster.isolate(C);
        cluster.save(A, "saved");
        cluster.heal();
        (cluster, copies)
    }
}

#[test]
fn a_cluster_begins_when_its_last_store_starts() {
    for stores in [1, 3, 5] {
        let mut cluster = Cluster::unborn(stores, Config::default());
        for node in cluster.nodes() {
            cluster.stays_without_leader();
            cluster.start_bootstrap(node);
        }
        assert!(cluster.run_until(|cluster| cluster.leader().is_some()) < seconds(1.0));
        cluster.converge();
    }
}

/// C hears B before the first election, and A after it.
#[test]
fn a_slow_bootstrap_is_not_taken_for_a_loss_of_logs() {
    let (mut cluster, errors) = (Cluster::unborn(3, Config::default()), errors_logged());
    [A, C].into_iter().for_each(|node| drop(cluster.start_bootstrap(node)));
    cluster.run(cluster.config.greeting_timeout * 2);
    cluster.start_bootstrap(B);
    (cluster.store(B).log_stalled, cluster.store(C).late_maps) = (true, Some(Vec::new()));
    cluster.run_until(|cluster| cluster.role(A) == Candidate);
    cluster.cut(A, C);
    cluster.run(seconds(0.2));
    cluster.store(B).log_stalled = false;
    cluster.run_until(|cluster| cluster.statuses(HOME)[&A].committed > 0);
    cluster.deliver_maps(C);
    cluster.delays.insert((A, B));
    cluster.cuts.clear();
    cluster.run(seconds(0.5));
    cluster.heal();
    cluster.converge();
    assert_eq!(errors_logged(), errors);

    [A, B].into_iter().for_each(|node| cluster.restart_from(node, Disks::new()));
    cluster.stays_without_leader();
    assert!(errors_logged() > errors);
}

#[test]
fn a_bootstrap_ends_whichever_stores_crash_at_whichever_moment() {
    for steps in 0..150 {
        for victims in [&[A][..], &[C], &[A, B], &[B, C], &[A, B, C]] {
            let mut cluster = Cluster::unborn(3, Config::default());
            cluster.start_all_bootstrap();
            (0..steps).for_each(|_| cluster.step());
            victims.iter().for_each(|&victim| cluster.restart(victim));
            cluster.converge();
        }
    }
}

#[test]
fn a_copy_from_any_moment_of_the_bootstrap_does_not_vote_until_it_has_caught_up() {
    for steps in (0..150).step_by(2) {
        let mut cluster = Cluster::unborn(3, Config::default());
        cluster.start_all_bootstrap();
        (0..steps).for_each(|_| cluster.step());
        let (disks, map) = (cluster.copy_disks(B), cluster.store(B).map.clone());
        cluster.converge();
        cluster.run_until(|cluster| cluster.leader() == Some(A));
        cluster.cut(A, C);
        cluster.save(A, "on A and B only");

        cluster.isolate(A);
        (cluster.store(B).disks, cluster.store(B).map) = (disks, map);
        cluster.restart(B);
        cluster.run(seconds(5.0));
        assert_eq!((cluster.leader(), cluster.role(B)), (None, Recovering));
        cluster.heal();
        assert_eq!(cluster.words(), ["on A and B only"]);
    }
}

#[test]
fn two_stores_that_are_bootstrapped_again_or_rolled_back_to_their_bootstrap_have_lost_their_logs() {
    for is_copy in [true, false] {
        let (mut cluster, copies) = Cluster::with_a_write_that_c_lacks();
        let kept = cluster.copy_disks(B);
        cluster.kill(C);
        for (node, copy) in [A, B].into_iter().zip(copies) {
            if is_copy { cluster.restart_from(node, copy) } else { drop(cluster.start_bootstrap(node)) }
        }
        cluster.stays_without_leader();
        cluster.restart(C);
        cluster.stays_without_leader();

        cluster.restart_from(B, kept);
        assert_eq!(cluster.words(), ["saved"]);
    }
}

/// The only log that has an entry is then one that nobody asks for.
#[test]
fn copies_from_the_bootstrap_do_not_begin_anew_beside_an_excused_store() {
    for is_empty in [false, true] {
        let (mut cluster, mut copies) = Cluster::with_a_write_that_c_lacks();
        cluster.kill(C);
        cluster.await_excused(C);
        let (kept, map) = (cluster.copy_disks(B), cluster.store(B).map.clone());
        if is_empty {
            copies[1].clear();
        }
        [A, B].into_iter().zip(copies).for_each(|(node, copy)| cluster.restart_from(node, copy));
        cluster.store(C).map = map;
        cluster.restart(C);
        cluster.stays_without_leader();

        cluster.restart_from(B, kept);
        cluster.await_no_excuse();
        assert_eq!(cluster.words(), ["saved"]);
    }
}

#[test]
fn a_partition_does_not_begin_anew_when_all_its_stores_are_bootstrapped_again() {
    let mut cluster = Cluster::unborn(5, Config::default());
    cluster.map.copies = 3;
    for (&id, partition) in &mut cluster.map.partitions {
        partition.replicas = if id == HOME { vec![A, B, C] } else { vec![C, D, E] };
    }
    cluster.start_all_bootstrap();
    let leader = cluster.await_leader();
    cluster.save(leader, "saved");
    [D, E].into_iter().for_each(|node| cluster.kill(node));
    [A, B, C].into_iter().for_each(|node| drop(cluster.start_bootstrap(node)));
    cluster.stays_without_leader();
    [D, E].into_iter().for_each(|node| cluster.restart(node));
    cluster.stays_without_leader();
}

#[test]
fn the_first_call_on_the_map_is_not_lost_under_the_bootstrapped_map() {
    let mut cluster = Cluster::unborn(3, Config::default());
    cluster.start_all_bootstrap();
    cluster.run_until(|cluster| cluster.leader_of(PartitionId::MAP).is_some());
    cluster.stores.insert(D, Default::default());
    let leader = cluster.leader_of(PartitionId::MAP).unwrap();
    let call = cluster.call(leader, PartitionId::MAP, AddStore(Store::new(D, "host:9", "")), &[]);
    cluster.answer(call).unwrap();
    cluster.run_until(|cluster| cluster.newest_map().stores.contains_key(&D));
    assert_eq!(cluster.newest_map().bootstrap_folders.len(), 3);
}
