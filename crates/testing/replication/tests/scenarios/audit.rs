//! A replica differs in a way that no delta shows: by one row's value, in a page of the same shape.

use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, HOME};
use std::sync::Arc;
use tablestack_kernel::Os;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_protocol::{Format, NodeId};
use tablestack_replica::Config;

/// With samples of one page, so that a pass takes many.
fn with_file(config: Config) -> Cluster {
    let mut cluster = Cluster::with(3, Config { audit_bytes: 1, audit_interval: seconds(0.1), ..config });
    let id = cluster.write_file(A, "/file", b"bytes");
    cluster.answer(id).unwrap();
    cluster.run(2 * cluster.config.checkpoint_idle);
    cluster
}

impl Cluster {
    /// Changes the file's row in a store's checkpoint. It counts from the next start.
    fn spoil(&mut self, node: NodeId) {
        let database = Arc::make_mut(&mut self.disk(node, HOME).checkpoint.as_mut().unwrap().database);
        let files = &mut database.tables_mut::<Os>().files;
        let (key, mut node) = files.names.entries().first().unwrap().clone();
        node.created_at.0 += 1;
        files.names.write(&key, Some(node));
    }

    fn file_row(&self, node: NodeId) -> String {
        format!("{:?}", self.database(node, HOME).1.tables::<Os>().files.names.entries().first())
    }

    fn divergences(&mut self) -> [u64; 3] {
        [A, B, C].map(|node| self.replica_thread(node).divergences())
    }
}

#[test]
fn the_odd_one_of_a_quiet_partition_takes_the_others_tables_even_if_it_leads() {
    for (odd, divergences) in [(A, [1, 0, 0]), (B, [0, 1, 0])] {
        let mut cluster = with_file(Config::default());
        let right = cluster.file_row(C);
        cluster.spoil(odd);
        cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
        assert_eq!(cluster.await_leader(), A);
        assert_ne!(cluster.file_row(odd), right);
        cluster.run_until(|cluster| cluster.file_row(odd) == right);
        cluster.converge();
        assert_eq!(cluster.divergences(), divergences);
    }
}

#[test]
fn a_page_that_every_delta_keeps_is_compared_too() {
    let mut cluster =
        with_file(Config { delta_from_bytes: 0, delta_interval: seconds(0.2), ..Config::default() });
    cluster.spoil(B);
    cluster.restart(B);
    let end = cluster.now + seconds(30.0);
    while cluster.file_row(B) != cluster.file_row(C) {
        assert!(cluster.now < end);
        cluster.save(A, "word");
    }
    assert_eq!(cluster.divergences(), [0, 1, 0]);
}

#[test]
fn of_two_that_differ_neither_gives_way_until_the_third_is_back() {
    let mut cluster = with_file(Config::default());
    let right = cluster.file_row(C);
    cluster.spoil(A);
    cluster.nodes().into_iter().for_each(|node| cluster.restart(node));
    cluster.run_until(|cluster| cluster.leader() == Some(A) && cluster.role(B) == ReplicaRole::Follower);
    cluster.store(C).paused = true;
    cluster.isolate(C);
    cluster.run(seconds(20.0));
    assert_eq!((cluster.file_row(B), cluster.replica_thread(A).divergences()), (right.clone(), 0));

    cluster.store(C).paused = false;
    cluster.heal();
    assert!(cluster.run_until(|cluster| cluster.file_row(A) == right) < seconds(5.0));
    assert_eq!(cluster.divergences(), [1, 0, 0]);
}

#[test]
fn replicas_that_begin_in_different_formats_do_not_differ() {
    let mut cluster = Cluster { now: seconds(5.0), ..Cluster::unborn(3, Config::default()) };
    cluster.start_bootstrapped();
    Format::FIRST_ROLLING.as_process(|| cluster.restart(C));
    cluster.run(seconds(5.0));
    cluster.converge();
    assert_eq!(cluster.replica_thread(C).divergences(), 0);
}
