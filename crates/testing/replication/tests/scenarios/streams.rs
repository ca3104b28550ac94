//! Batches cross from one partition to another once and in order, by whatever way is open.

use crate::cluster::{Cluster, STEP, seconds};
use crate::{A, AWAY, B, C, D, E, HOME};
use bytes::Bytes;
use tablestack_kernel::OS;
use tablestack_protocol::frames::Ask;
use tablestack_protocol::mail::{Body, Inbox, Receive, Step};
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::{Name, NodeId, PartitionId, codec};
use tablestack_replica::Config;

/// A cluster with mailboxes on both work partitions.
fn two_homes(config: Config) -> Cluster {
    let mut cluster = Cluster::unborn(3, config);
    cluster.map.hashed_partitions = 2;
    cluster.bootstrap();
    cluster
}

fn mailbox(cluster: &Cluster, home: PartitionId) -> Name {
    (0..).map(|number| format!("box-{number}")).find(|name| cluster.map.home_of(name) == home).unwrap().into()
}

fn inbox(cluster: &Cluster, node: NodeId, home: PartitionId) -> Inbox {
    let read = Receive { mailbox: mailbox(cluster, home), limit: u32::MAX, wait: false };
    let read = OS.prepare(&Invocation::new(None, &read)).unwrap();
    codec::decode(&cluster.database(node, home).1.read(&read).unwrap()).unwrap()
}

/// Commits a step on `HOME` that sends a number to a mailbox on `AWAY`.
fn send(cluster: &mut Cluster, leader: NodeId, number: u8) {
    let sends = vec![(mailbox(cluster, AWAY), Body::Inline(vec![number; 100].into()))];
    let version = inbox(cluster, leader, HOME).version;
    let step = Step { mailbox: mailbox(cluster, HOME), version, consume: 0, state: Bytes::new(), sends };
    let call = cluster.call(leader, HOME, step, &[]);
    cluster.answer(call).unwrap();
}

fn arrived(cluster: &Cluster, node: NodeId) -> Vec<u8> {
    let number = |body| if let Body::Inline(bytes) = body { Some(bytes[0]) } else { None };
    inbox(cluster, node, AWAY).messages.into_iter().filter_map(|message| number(message.body)).collect()
}

fn all_arrive(cluster: &mut Cluster, node: NodeId, count: u8) {
    cluster.run_until(|cluster| arrived(cluster, node).len() >= count.into());
    cluster.run(seconds(1.0));
    assert_eq!(arrived(cluster, node), Vec::from_iter(0..count));
    assert!(cluster.database(node, HOME).1.outboxes().all(|(_, outbox)| outbox.first() == outbox.end()));
}

#[test]
fn a_hop_costs_one_message_and_one_commit() {
    let mut cluster = two_homes(Config::default());
    send(&mut cluster, A, 0);
    assert!(cluster.run_until(|cluster| arrived(cluster, B) == [0]) <= 4 * STEP);
}

#[test]
fn batches_arrive_once_and_in_order_though_they_or_their_receipts_are_lost() {
    for lost in [(A, B), (B, A)] {
        let mut cluster = two_homes(Config { stream_window_bytes: 500, ..Config::default() });
        for number in 0..30 {
            cluster.heal();
            cluster.cuts.extend((number % 10 < 4).then_some(lost));
            send(&mut cluster, A, number);
        }
        all_arrive(&mut cluster, C, 30);
    }
}

#[test]
fn a_stream_finds_the_receivers_next_leader() {
    let mut cluster = two_homes(Config::default());
    (0..5).for_each(|number| send(&mut cluster, A, number));
    cluster.kill(B);
    (5..10).for_each(|number| send(&mut cluster, A, number));
    assert!(cluster.run_until(|cluster| arrived(cluster, C).len() == 10) < seconds(1.5));
    all_arrive(&mut cluster, C, 10);
}

#[test]
fn the_senders_next_leader_goes_on_from_the_outbox() {
    let mut cluster = two_homes(Config::default());
    (0..5).for_each(|number| send(&mut cluster, A, number));
    cluster.cuts.insert((A, B));
    (5..10).for_each(|number| send(&mut cluster, A, number));
    cluster.kill(A);
    all_arrive(&mut cluster, C, 10);
}

#[test]
fn a_stream_goes_round_a_cut_between_two_leaders_and_returns_to_the_direct_way() {
    for cuts in [&[(A, B)][..], &[(B, A)], &[(A, B), (B, A)]] {
        let mut cluster = two_homes(Config::default());
        cluster.cuts.extend(cuts);
        (0..5).for_each(|number| send(&mut cluster, A, number));
        assert!(cluster.run_until(|cluster| arrived(cluster, C).len() == 5) < seconds(1.5));
        all_arrive(&mut cluster, C, 5);
        assert_eq!((cluster.leader(), cluster.leader_of(AWAY)), (Some(A), Some(B)));

        cluster.heal();
        (5..50).for_each(|number| send(&mut cluster, A, number));
        all_arrive(&mut cluster, C, 50);
        send(&mut cluster, A, 50);
        assert!(cluster.run_until(|cluster| arrived(cluster, B).len() == 51) <= 4 * STEP);
    }
}

#[test]
fn a_stream_finds_a_way_though_no_replica_of_its_receiver_is_in_reach() {
    const F: NodeId = NodeId(6);
    let mut cluster = Cluster::unborn(6, Config::default());
    (cluster.map.hashed_partitions, cluster.map.copies) = (2, 3);
    for (id, replicas) in [(HOME, [A, C, D]), (AWAY, [B, E, F])] {
        cluster.map.partitions.get_mut(&id).unwrap().replicas = replicas.into();
    }
    // Without a leader of the map, no replica moves.
    cluster.map.partitions.get_mut(&PartitionId::MAP).unwrap().replicas = vec![A, B];
    for near in [A, C] {
        [B, E, F].into_iter().for_each(|far| cluster.cut(near, far));
    }
    cluster.bootstrap();
    cluster.ask(A, Ask::Confirm { partition: HOME });
    (0..5).for_each(|number| send(&mut cluster, A, number));
    cluster.run_until(|cluster| arrived(cluster, B) == [0, 1, 2, 3, 4]);
}

#[test]
fn a_workers_call_passes_a_backlog_of_batches() {
    let mut cluster = two_homes(Config { entry_work_bytes: 2_000, apply_bytes: 1_000, ..Config::default() });
    let sends = vec![(mailbox(&cluster, AWAY), Body::Inline(vec![0; 500].into())); 1_800];
    let step = Step { mailbox: mailbox(&cluster, HOME), version: 0, consume: 0, state: Bytes::new(), sends };
    cluster.call(A, HOME, step, &[]);
    cluster.run_until(|cluster| !arrived(cluster, B).is_empty());
    let exchange = cluster.call(B, AWAY, crate::overload::heartbeat(), &[]);
    cluster.run_until(|cluster| cluster.answers.contains_key(&exchange));
    assert!(arrived(&cluster, B).len() < 1_200, "{}", arrived(&cluster, B).len());
    cluster.run_until(|cluster| arrived(cluster, B).len() == 1_800);
}
