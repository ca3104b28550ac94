//! The leadership leaves a store that is slow or stopping.

use crate::cadence::call;
use crate::cluster::{Cluster, STEP, seconds};
use crate::{A, AWAY, B, C, D, E, HOME};
use tablestack_protocol::frames::Wait;
use tablestack_protocol::{NodeId, Refusal};
use tablestack_replica::Cpu;

/// Runs with a store's disk, or else its links, letting something through only every 135 ms, which
/// keeps no step with the ticks.
fn run_slowly(cluster: &mut Cluster, node: NodeId, disk: bool, time: f64) {
    for _ in 0..(time / 0.135) as usize {
        if disk {
            cluster.store(node).stalled = true;
        } else {
            let others = cluster.nodes().into_iter().filter(|&other| other != node);
            cluster.delays.extend(others.flat_map(|other| [(node, other), (other, node)]));
        }
        cluster.run(seconds(0.13));
        cluster.store(node).stalled = false;
        cluster.heal();
        cluster.step();
    }
}

#[test]
fn leadership_leaves_a_slow_disk_or_link_once_and_returns_when_it_is_well() {
    for disk in [true, false] {
        let mut cluster = Cluster::of(3);
        let terms = |cluster: &Cluster| [HOME, AWAY].map(|partition| cluster.statuses(partition)[&B].term);
        let [home, away] = terms(&cluster);
        run_slowly(&mut cluster, A, disk, 4.0);
        assert_eq!(cluster.leader(), Some(B));
        run_slowly(&mut cluster, A, disk, 60.0);
        assert_eq!(terms(&cluster), [home + 1, away]);
        cluster.run_until(|cluster| cluster.leader() == Some(A));
    }
}

/// Makes calls that may gather, while the disk of `A` lets something through only so often. Returns who then leads.
fn leader_under_load(cluster: &mut Cluster, sync: f64, time: f64) -> Option<NodeId> {
    let steps = |time| (seconds(time).div_duration_f64(STEP) as usize).max(1);
    for step in 1..=steps(time) {
        cluster.store(A).stalled = step % steps(sync) != 0;
        call(cluster, Wait::ToGather);
        cluster.step();
    }
    cluster.store(A).stalled = false;
    cluster.leader()
}

#[test]
fn delays_that_pass_move_no_leader_whose_callers_can_wait() {
    let mut cluster = Cluster::of(3);
    for (sync, time) in [(0.135, 3.0), (0.7, 0.7)].repeat(3) {
        assert_eq!(leader_under_load(&mut cluster, 0.0, 8.0), Some(A));
        assert_eq!(leader_under_load(&mut cluster, sync, time), Some(A), "syncs of {sync} s");
    }
}

#[test]
fn one_slow_write_moves_no_leader() {
    let mut cluster = Cluster::of(3);
    cluster.run(seconds(2.0));
    cluster.store(A).stalled = true;
    cluster.run(seconds(0.85));
    cluster.store(A).stalled = false;
    cluster.run(seconds(2.0));
    assert_eq!(cluster.leader(), Some(A));
}

#[test]
fn a_disk_that_stands_still_half_of_the_time_moves_its_leader() {
    for stall in [0.15, 0.5] {
        let mut cluster = Cluster::of(3);
        cluster.run(seconds(2.0));
        for turn in 0..(10.0 / stall) as usize {
            cluster.store(A).stalled = turn % 2 == 0;
            cluster.run(seconds(stall));
        }
        assert_eq!(cluster.leader(), Some(B), "stalls of {stall} s");
    }
}

#[test]
fn a_delay_that_lasts_moves_a_leader_whose_callers_can_wait_and_the_worse_the_sooner() {
    for (sync, time) in [(0.135, 8.5), (0.3, 3.5), (0.9, 2.0)] {
        let mut cluster = Cluster::of(3);
        leader_under_load(&mut cluster, 0.0, 2.0);
        assert_eq!(leader_under_load(&mut cluster, sync, time), Some(B), "syncs of {sync} s");
    }
}

#[test]
fn a_slow_follower_delays_no_call() {
    let mut cluster = Cluster::of(3);
    let time = |cluster: &mut Cluster| {
        let began = cluster.now;
        (0..50).for_each(|_| cluster.save(A, "word"));
        cluster.now - began
    };
    let usual = time(&mut cluster);
    cluster.store(C).stalled = true;
    assert!(time(&mut cluster) <= usual + seconds(0.02));
}

#[test]
fn a_store_that_is_fast_only_as_a_follower_is_handed_the_leadership_ever_less_often() {
    let mut cluster = Cluster::of(3);
    let term = cluster.statuses(HOME)[&B].term;
    while cluster.now < seconds(150.0) {
        match cluster.leader() {
            Some(A) => run_slowly(&mut cluster, A, true, 0.5),
            _ => cluster.run(seconds(0.5)),
        }
    }
    // The slow store loses the leadership, and has it again after 10, 20 and 40 seconds.
    assert_eq!(cluster.statuses(HOME)[&B].term, term + 7);
}

#[test]
fn a_store_that_leaves_transfers_leadership_at_once_and_leaves_no_call_in_doubt() {
    let mut cluster = Cluster::of(3);
    cluster.run(seconds(2.0));
    cluster.replica_thread(A).leave();
    let (began, mut calls) = (cluster.now, Vec::new());
    while !cluster.replica_thread(A).has_left() {
        calls.push(cluster.post(A, "word"));
        cluster.step();
    }
    cluster.run_until(|cluster| cluster.leader() == Some(B));
    assert!(cluster.now - began < seconds(0.15));
    assert!(
        calls.into_iter().all(|call| matches!(cluster.answer(call), Ok(_) | Err(Refusal::NotLeader { .. })))
    );
    cluster.run(seconds(10.0));
    assert_eq!(cluster.leader(), Some(B));
}

#[test]
fn leadership_leaves_a_starved_store_for_one_with_enough_cpu_and_returns_when_it_is_well() {
    let mut cluster = Cluster::of(3);
    let set = |cluster: &mut Cluster, node, cpu| {
        cluster.replica_thread(node).set_cpu(cpu);
        cluster.run(seconds(1.0));
        cluster.leader()
    };
    let starved = |crowding| Cpu { is_busy: true, crowding, starvation: crowding };
    assert_eq!(set(&mut cluster, B, Cpu { crowding: 400, ..Cpu::default() }), Some(A));
    assert_eq!(set(&mut cluster, C, Cpu { crowding: 150, ..Cpu::default() }), Some(A));
    assert_eq!(set(&mut cluster, A, starved(500)), Some(A));
    assert_eq!(set(&mut cluster, A, starved(1_000)), Some(C));
    cluster.run(seconds(30.0));
    assert_eq!(set(&mut cluster, A, Cpu::default()), Some(C));
    cluster.run_until(|cluster| cluster.leader() == Some(A));
}

#[test]
fn a_store_that_is_late_because_it_is_busy_leads_on_unless_it_is_far_more_crowded() {
    let mut cluster = Cluster::of(3);
    let term = cluster.statuses(HOME)[&B].term;
    cluster.replica_thread(A).set_cpu(Cpu { is_busy: true, ..Cpu::default() });
    run_slowly(&mut cluster, A, false, 10.0);
    assert_eq!(cluster.statuses(HOME)[&B].term, term);
    cluster.replica_thread(A).set_cpu(Cpu { is_busy: true, crowding: 500, starvation: 0 });
    run_slowly(&mut cluster, A, false, 4.0);
    assert_eq!(cluster.leader(), Some(B));
}

/// Its heartbeats keep the followers from standing, so it must hand over in the few turns that it gets.
#[test]
fn a_leader_that_gets_one_turn_now_and_then_is_replaced_before_workers_give_up() {
    for pause in [0.3, 0.5, 0.7, 0.9] {
        let mut cluster = Cluster::of(3);
        let (began, term) = (cluster.now, cluster.statuses(HOME)[&B].term);
        let mut turns = 0;
        while cluster.statuses(HOME)[&B].term == term {
            let has_turn = cluster.now - began >= seconds(pause) * (turns + 1);
            turns += u32::from(has_turn);
            // What it says and hears waits for a turn of another thread.
            cluster.heal();
            cluster.delays.extend([(B, A), (C, A)].into_iter().filter(|_| turns % 2 == 1));
            cluster.store(A).stalled = turns % 2 == 1;
            cluster.store(A).paused = !has_turn;
            cluster.step();
            assert!(cluster.now - began < seconds(4.0), "pauses of {pause} s");
        }
    }
}

#[test]
fn a_slow_follower_that_every_commit_needs_moves_no_leader() {
    let mut cluster = Cluster::of(5);
    let term = cluster.statuses(HOME)[&B].term;
    [D, E].into_iter().for_each(|node| cluster.kill(node));
    for _ in 0..30 {
        cluster.store(C).stalled = true;
        cluster.run(seconds(0.9));
        cluster.store(C).stalled = false;
        cluster.step();
    }
    assert_eq!((cluster.leader(), cluster.statuses(HOME)[&B].term), (Some(A), term));
}

#[test]
fn a_store_that_has_just_been_too_slow_to_lead_takes_over_only_from_one_that_is_far_worse() {
    let mut cluster = Cluster::of(3);
    cluster.kill(C);
    while cluster.leader() != Some(B) {
        run_slowly(&mut cluster, A, true, 0.5);
        assert!(cluster.now < seconds(10.0));
    }
    cluster.run(seconds(1.0));
    run_slowly(&mut cluster, B, true, 4.0);
    assert_eq!(cluster.leader(), Some(B));
    cluster.store(B).stalled = true;
    cluster.run(seconds(2.5));
    cluster.store(B).stalled = false;
    assert_eq!(cluster.await_leader(), A);
}
