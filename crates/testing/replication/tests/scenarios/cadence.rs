//! When calls gather before they are logged, and when they do not.

use crate::client::weighed;
use crate::cluster::{Cluster, STEP, seconds};
use crate::{A, HOME};
use bytes::Bytes;
use tablestack_protocol::frames::{Ask, Request};
use tablestack_protocol::mail::RemoveMailbox;
use tablestack_protocol::procedure::{CallId, Invocation};
use tablestack_replica::{Config, ConnectionId};

const CROWD: u64 = 16;

/// Makes a crowd's worth of calls in every step for a second, over so many connections. Returns the entries that took.
fn entries_for(cluster: &mut Cluster, connections: u64) -> u64 {
    let (before, _) = cluster.database(A, HOME);
    for _ in 0..seconds(1.0).div_duration_f64(STEP) as u32 {
        (0..CROWD).for_each(|caller| call_from(cluster, ConnectionId(100 + caller % connections)));
        cluster.step();
    }
    cluster.answer(cluster.serial).unwrap();
    cluster.database(A, HOME).0 - before
}

fn call_from(cluster: &mut Cluster, connection: ConnectionId) {
    cluster.serial += 1;
    let id = CallId { at: cluster.stamp.time, nonce: cluster.serial.into() };
    let invocation = Invocation::new(Some(id), &RemoveMailbox { mailbox: "other".into() });
    let ask =
        Ask::Call { partition: HOME, can_wait: false, proof: Bytes::new(), invocation, blob: Bytes::new() };
    let (now, request) = (cluster.now, Request { id: cluster.serial, stamp: cluster.stamp, ask });
    cluster.replica_thread(A).request(now, connection, weighed(request));
}

fn gathering_for(time: f64) -> Cluster {
    Cluster::with(3, Config { gather: seconds(time), gather_bytes: 1 << 10, ..Config::default() })
}

#[test]
fn the_calls_of_a_crowd_share_fewer_entries() {
    let (eager, gathered) =
        (entries_for(&mut gathering_for(0.0), CROWD), entries_for(&mut gathering_for(0.04), CROWD));
    assert!(gathered < eager / 2, "{gathered} entries, against {eager}");
}

#[test]
fn a_few_callers_never_wait_however_often_they_call() {
    assert_eq!(entries_for(&mut gathering_for(0.04), 3), entries_for(&mut gathering_for(0.0), 3));
}

#[test]
fn a_crowd_with_little_to_say_never_waits() {
    assert_eq!(entries_for(&mut Cluster::of(3), CROWD), entries_for(&mut gathering_for(0.0), CROWD));
}

#[test]
fn calls_stop_gathering_when_the_crowd_has_gone() {
    let mut cluster = gathering_for(0.04);
    entries_for(&mut cluster, CROWD);
    cluster.run(seconds(0.2));
    call_from(&mut cluster, ConnectionId(100));
    cluster.step();
    assert!(!cluster.replica_thread(A).is_gathering());
}

#[test]
fn a_burst_of_growth_makes_no_call_wait() {
    let mut cluster = Cluster::with(3, Config { gather_bytes: 1 << 10, crowd: 1, ..Config::default() });
    for _ in 0..100 {
        cluster.post(A, &"word".repeat(50));
        cluster.step();
        assert!(!cluster.replica_thread(A).is_gathering());
    }
}
