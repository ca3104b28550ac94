//! When calls gather before they are logged, and when they do not.

use crate::client::weighed;
use crate::cluster::{Cluster, STEP, seconds};
use crate::{A, AWAY, HOME};
use bytes::Bytes;
use std::time::Duration;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::frames::{Ask, Request, Wait};
use tablestack_protocol::mail::RemoveMailbox;
use tablestack_protocol::procedure::{CallId, Invocation};
use tablestack_replica::{Config, ConnectionId};

/// Makes a call in every step for a second. Returns the entries that took.
fn entries_for(cluster: &mut Cluster, can_wait: Wait) -> u64 {
    let (before, _) = cluster.database(A, HOME);
    for _ in 0..seconds(1.0).div_duration_f64(STEP) as u32 {
        call(cluster, can_wait);
        cluster.step();
    }
    cluster.answer(cluster.serial).unwrap();
    cluster.database(A, HOME).0 - before
}

pub fn call(cluster: &mut Cluster, can_wait: Wait) {
    cluster.serial += 1;
    let id = CallId { at: cluster.stamp.time, nonce: cluster.serial.into() };
    let invocation = Invocation::new(Some(id), &RemoveMailbox { mailbox: "other".into() });
    let ask = Ask::Call { partition: HOME, can_wait, proof: Bytes::new(), invocation, blob: Bytes::new() };
    let (now, request) = (cluster.now, Request { id: cluster.serial, stamp: cluster.stamp, ask });
    cluster.replica_thread(A).request(now, ConnectionId(100), weighed(request));
}

/// How long four calls take, one after another.
fn time_of_calls(cluster: &mut Cluster, can_wait: Wait) -> Duration {
    let began = cluster.now;
    for _ in 0..4 {
        call(cluster, can_wait);
        cluster.answer(cluster.serial).unwrap();
    }
    cluster.now - began
}

fn cluster() -> Cluster {
    Cluster::with(3, Config { gather: seconds(0.05), ..Config::default() })
}

fn busy_cluster() -> Cluster {
    let mut cluster = cluster();
    entries_for(&mut cluster, Wait::ToGather);
    cluster
}

#[test]
fn a_busy_leader_logs_at_a_steady_pace_and_its_ticks_take_no_entry_of_their_own() {
    let entries = entries_for(&mut busy_cluster(), Wait::ToGather);
    assert!((20..=21).contains(&entries), "{entries} entries");
}

#[test]
fn a_loaded_leader_whose_commits_are_slow_logs_half_as_often() {
    let entries = |loaded_from_bytes| {
        let mut cluster =
            Cluster::with(3, Config { gather: 2 * STEP, loaded_from_bytes, ..Config::default() });
        entries_for(&mut cluster, Wait::ToGather);
        entries_for(&mut cluster, Wait::ToGather)
    };
    let (unloaded, loaded) = (entries(u32::MAX), entries(0));
    assert!(unloaded >= 95 && loaded <= 55, "{unloaded} and {loaded} entries");
}

#[test]
fn a_call_that_cannot_wait_passes_those_that_gather() {
    let idle = time_of_calls(&mut cluster(), Wait::No);
    assert_eq!(time_of_calls(&mut busy_cluster(), Wait::No), idle);
    assert!(time_of_calls(&mut busy_cluster(), Wait::ToGather) > idle);
}

/// How long it takes the home of a name to hear that another partition asks for it.
fn time_to_ask_for_a_name(loaded_from_bytes: u32) -> Duration {
    let config =
        Config { gather: seconds(0.05), gather_from_calls: 0, loaded_from_bytes, ..Config::default() };
    let mut cluster = Cluster::with(3, config);
    cluster.run_until(|cluster| cluster.leader_of(AWAY).is_some());
    cluster.run(seconds(2.0));
    let (asker, home) = (cluster.leader_of(AWAY).unwrap(), cluster.leader_of(HOME).unwrap());
    let write = FileOp::Write { path: "/name".parse().unwrap(), content: NewContent::Empty, replace: true };
    let id = CallId { at: cluster.stamp.time, nonce: 1 };
    let (invocation, can_wait) = (Invocation::new(Some(id), &Transact { ops: vec![write] }), Wait::ToGather);
    let ask = Ask::Call { partition: AWAY, can_wait, proof: Bytes::new(), invocation, blob: Bytes::new() };
    let id = cluster.ask(asker, ask);
    assert_eq!(cluster.answer(id), Err(tablestack_protocol::Refusal::Parked));
    let sent = cluster.database(asker, AWAY).1.streams.mark(HOME);
    cluster.run_until(|cluster| cluster.database(home, HOME).1.streams.received.get(&AWAY) >= Some(&sent))
}

#[test]
fn messages_about_names_gather_only_if_their_sender_is_loaded() {
    let (at_once, gathered) = (time_to_ask_for_a_name(u32::MAX), time_to_ask_for_a_name(0));
    assert!(at_once <= 4 * STEP && gathered >= seconds(0.05), "{at_once:?}, {gathered:?}");
}

#[test]
fn calls_that_cannot_wait_are_no_reason_to_gather() {
    let mut cluster = cluster();
    entries_for(&mut cluster, Wait::No);
    assert!(!cluster.replica_thread(A).is_gathering());
}

#[test]
fn no_call_waits_once_the_load_has_gone() {
    let mut cluster = busy_cluster();
    cluster.run(seconds(1.0));
    assert_eq!(time_of_calls(&mut cluster, Wait::ToGather), time_of_calls(&mut cluster, Wait::No));
}
