//! How long a silent worker keeps its lease while stores pause and wake.

use crate::assignments::idle_worker;
use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, HOME};
use std::time::Duration;
use tablestack_kernel::Os;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_protocol::limits::SELF_FENCE;
use tablestack_scheduler::Presence;

/// Pauses and wakes `stores` until the session of a worker that is never heard again expires. Returns how long that
/// took.
fn lease_under_stutter(stores: &[NodeId], paused: f64, awake: f64) -> Duration {
    let mut cluster = idle_worker();
    let began = cluster.now;
    while has_session(&cluster) && cluster.now - began < seconds(60.0) {
        let is_paused = (cluster.now - began).as_secs_f64() % (paused + awake) < paused;
        stores.iter().for_each(|&store| cluster.store(store).paused = is_paused);
        cluster.step();
    }
    cluster.now - began
}

fn has_session(cluster: &Cluster) -> bool {
    let mut worker_rows = [A, B, C]
        .into_iter()
        .flat_map(|store| cluster.database(store, HOME).1.tables::<Os>().scheduler.worker_rows.iter());
    worker_rows.all(|(_, worker_row)| worker_row.presence != Presence::Lost)
}

#[test]
fn a_lease_ends_on_time_and_never_early_however_its_leader_stutters() {
    for paused in [0.0, 0.07, 0.13, 0.19, 0.29, 0.5, 0.75, 0.95, 1.05, 1.15, 1.3, 2.0, 4.0] {
        for awake in [0.01, 0.05, 0.3, 1.0, 6.0] {
            let lease = lease_under_stutter(&[A], paused, awake);
            assert!(lease > SELF_FENCE && lease < seconds(8.0), "{paused} s and {awake} s: {lease:?}");
        }
    }
}

#[test]
fn a_lease_ends_on_time_and_never_early_while_one_leader_after_another_is_paused() {
    for led in [0.15, 0.35, 0.7, 1.5, 3.0] {
        let mut cluster = idle_worker();
        let (began, mut leader) = (cluster.now, A);
        while has_session(&cluster) && cluster.now - began < seconds(60.0) {
            cluster.store(leader).paused = true;
            let term = cluster.statuses(HOME)[&leader].term;
            let successor = |cluster: &Cluster| {
                let mut statuses = cluster.statuses(HOME).into_iter();
                statuses
                    .find(|(_, it)| it.role == ReplicaRole::Leader && it.term > term)
                    .map(|(node, _)| node)
            };
            cluster.run_until(|cluster| successor(cluster).is_some());
            cluster.store(leader).paused = false;
            leader = successor(&cluster).unwrap();
            let until = cluster.now + seconds(led);
            cluster.run_until(|cluster| cluster.now >= until || !has_session(cluster));
        }
        let lease = cluster.now - began;
        assert!(lease > SELF_FENCE && lease < seconds(9.5), "{led} s: {lease:?}");
    }
}

#[test]
fn a_lease_ends_on_time_while_all_stores_stutter() {
    for paused in [0.5, 1.0, 1.5] {
        let lease = lease_under_stutter(&[A, B, C], paused, 0.05);
        assert!(lease > SELF_FENCE && lease < seconds(10.0), "{paused} s: {lease:?}");
    }
}

/// Who leads after `stores` have been paused so many `times`, and a second more.
fn leader_after_pauses(stores: &[NodeId], paused: f64, times: usize) -> Option<NodeId> {
    let mut cluster = idle_worker();
    for _ in 0..times {
        for (is_paused, time) in [(true, paused), (false, 0.05)] {
            stores.iter().for_each(|&store| cluster.store(store).paused = is_paused);
            cluster.run(seconds(time));
        }
    }
    cluster.run(seconds(1.0));
    cluster.leader_of(HOME)
}

#[test]
fn leadership_passes_over_a_follower_that_has_paused_too() {
    let mut cluster = idle_worker();
    for (store, awake) in [(B, 2.0)].into_iter().chain([(A, 0.05); 6]) {
        for (is_paused, time) in [(true, 0.19), (false, awake)] {
            cluster.store(store).paused = is_paused;
            cluster.run(seconds(time));
        }
    }
    cluster.run(seconds(1.0));
    assert_eq!(cluster.leader_of(HOME), Some(C));
}

#[test]
fn leadership_leaves_a_store_that_stutters_alone() {
    assert_eq!(leader_after_pauses(&[A], 0.19, 6), Some(B));
    for paused in [0.4, 0.8] {
        assert_eq!(leader_after_pauses(&[A], paused, 2), Some(B), "{paused} s, twice");
        assert_eq!(leader_after_pauses(&[A], paused, 1), Some(A), "{paused} s, once");
        assert_eq!(leader_after_pauses(&[A, B, C], paused, 10), Some(A), "{paused} s, all stores");
    }
}

#[test]
fn a_stall_of_all_stores_takes_nothing_from_a_lease() {
    for stall in [2.0, 5.0, 10.0] {
        assert!(lease_under_stutter(&[A, B, C], stall, 60.0) > seconds(stall) + SELF_FENCE);
    }
}

#[test]
fn a_lease_outlasts_a_stutter_in_which_nothing_is_committed() {
    let mut cluster = idle_worker();
    cluster.delays.extend([(B, A), (C, A)]);
    for _ in 0..10 {
        [A, B, C].iter().for_each(|&store| cluster.store(store).paused = true);
        cluster.run(seconds(0.99));
        [A, B, C].iter().for_each(|&store| cluster.store(store).paused = false);
        cluster.run(seconds(0.01));
    }
    cluster.heal();
    cluster.run(seconds(1.0));
    assert!(has_session(&cluster));
}
