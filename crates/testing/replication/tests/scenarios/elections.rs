//! Who leads after a failure, and how soon.

use crate::cluster::{Cluster, seconds};
use crate::{A, AWAY, B, C, HOME};
use tablestack_protocol::Refusal;

#[test]
fn the_preferred_replicas_lead_a_new_cluster_of_any_size() {
    for stores in [1, 3, 5] {
        let mut cluster = Cluster::of(stores);
        assert_eq!(cluster.leader(), Some(A));
        assert_eq!(cluster.leader_of(AWAY), Some(if stores == 1 { A } else { B }));
        cluster.save(A, "first");
        assert_eq!(cluster.words(), ["first"]);
        cluster.converge();
    }
}

#[test]
fn the_next_in_line_takes_over_from_a_silent_leader_in_one_term() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "before");
    let term = cluster.statuses(HOME)[&A].term;
    cluster.kill(A);
    assert!(cluster.run_until(|cluster| cluster.leader() == Some(B)) < seconds(1.2));
    assert_eq!(cluster.statuses(HOME)[&B].term, term + 1);
    cluster.save(B, "after");
    assert_eq!(cluster.words(), ["before", "after"]);
}

#[test]
fn a_closed_connection_hastens_the_election() {
    let mut cluster = Cluster::of(3);
    cluster.kill(A);
    cluster.step();
    cluster.replica_thread(B).peer_lost(A);
    cluster.replica_thread(C).peer_lost(A);
    assert!(cluster.run_until(|cluster| cluster.leader().is_some()) < seconds(0.35));
}

#[test]
fn one_replica_that_loses_the_leader_cannot_depose_it() {
    let mut cluster = Cluster::of(3);
    let term = cluster.statuses(HOME)[&A].term;
    cluster.cut(A, B);
    cluster.replica_thread(B).peer_lost(A);
    cluster.run(seconds(5.0));
    cluster.heal();
    cluster.converge();
    assert_eq!((cluster.leader(), cluster.statuses(HOME)[&A].term), (Some(A), term));
}

#[test]
fn a_leader_that_is_cut_off_refuses_calls_and_reads() {
    let mut cluster = Cluster::of(3);
    cluster.isolate(A);
    let (call, read) = (cluster.post(A, "lost"), cluster.look(A, 0));
    assert!(matches!(cluster.answer(call), Err(Refusal::LeaderChanged { .. })));
    assert!(matches!(cluster.answer(read), Err(Refusal::NotLeader { .. })));
    cluster.heal();
    cluster.converge();
    assert!(cluster.words().is_empty());
}

#[test]
fn a_leader_that_wakes_from_a_pause_serves_no_stale_read() {
    let mut cluster = Cluster::of(3);
    cluster.store(A).paused = true;
    cluster.isolate(A);
    cluster.run_until(|cluster| cluster.leader() == Some(B));
    cluster.save(B, "news");
    cluster.store(A).paused = false;
    let read = cluster.look(A, 0);
    assert!(matches!(cluster.answer(read), Err(Refusal::NotLeader { .. })));
}

#[test]
fn leadership_goes_back_without_leaving_a_call_in_doubt() {
    let mut cluster = Cluster::of(3);
    cluster.kill(A);
    cluster.run_until(|cluster| cluster.leader() == Some(B));
    cluster.restart(A);
    let restarted = cluster.now;
    let mut calls = Vec::new();
    while cluster.leader() != Some(A) && cluster.now < restarted + seconds(8.0) {
        calls.push(cluster.post(B, "word"));
        cluster.step();
    }
    assert_eq!(cluster.leader(), Some(A));
    assert!(cluster.now >= restarted + cluster.config.hand_back);
    let answers: Vec<_> = calls.into_iter().map(|call| cluster.answer(call)).collect();
    assert!(answers.iter().all(|answer| matches!(answer, Ok(_) | Err(Refusal::NotLeader { .. }))));
    assert_eq!(cluster.words().len(), answers.iter().filter(|answer| answer.is_ok()).count());
}

#[test]
fn leadership_leaves_a_store_whose_disk_hangs() {
    let mut cluster = Cluster::of(3);
    cluster.store(A).stalled = true;
    assert!(cluster.run_until(|cluster| cluster.leader() == Some(B)) < seconds(1.5));
    cluster.run(seconds(10.0));
    cluster.save(B, "still here");
}

/// A candidate's request waits for its own disk, and the vote then waits for the voter's.
#[test]
fn an_election_among_slow_disks_is_not_begun_again_before_it_can_end() {
    for write_steps in [120, 200, 300] {
        let mut cluster = Cluster::of(3);
        cluster.save(A, "saved");
        cluster.run(seconds(0.1));
        let term = cluster.statuses(HOME)[&A].term;
        cluster.kill(A);
        let mut waited = [0, 0];
        for _ in 0..4_000 {
            for (node, waited) in [B, C].into_iter().zip(&mut waited) {
                let store = cluster.store(node);
                *waited = if store.is_writing() && store.stalled { *waited + 1 } else { 0 };
                store.stalled = *waited < write_steps;
            }
            cluster.step();
        }
        let leader = cluster.leader().expect("there is no leader");
        assert_eq!(cluster.statuses(HOME)[&leader].term, term + 1);
    }
}

#[test]
fn what_was_confirmed_in_an_earlier_term_confirms_no_read() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "old");
    // A gets the answers to its first round of reads together with the news that it has been replaced.
    let first = cluster.look(A, 0);
    cluster.step();
    cluster.store(A).paused = true;
    cluster.run_until(|cluster| cluster.leader() == Some(B));
    cluster.run(seconds(0.2));
    cluster.store(A).paused = false;
    assert!(cluster.answer(first).is_err());

    cluster.run_until(|cluster| cluster.leader() == Some(A));
    cluster.save(A, "newer");
    cluster.isolate(A);
    let second = cluster.look(A, 0);
    assert!(cluster.answer(second).is_err());
}
