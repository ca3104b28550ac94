//! A move keeps its properties in every state, and each of its rules is needed. `--nocapture` shows the stories.

use stateright::{Checker, HasDiscoveries, Model};
use tablestack_model::moves::{Bug, Change, DISKS, Protocol, SAFE, ZONE};

#[test]
fn a_move_loses_nothing_and_needs_no_one_zone() {
    let checker = Protocol(None, Change::MOVE).checker().threads(2).spawn_dfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_planted_bug_is_found() {
    for (bug, property) in [
        (Bug::OneMajority, ZONE),
        (Bug::OneMajority, DISKS),
        (Bug::SwapAtOnce, SAFE),
        (Bug::LeaveBeforeSettled, SAFE),
        (Bug::AlwaysLeadOn, SAFE),
        (Bug::SkipRecovery, SAFE),
    ] {
        let is_broken = HasDiscoveries::AnyOf([property].into());
        let checker = Protocol(Some(bug), Change::MOVE).checker().finish_when(is_broken).spawn_bfs().join();
        let story = checker.discovery(property).unwrap_or_else(|| panic!("{bug:?} was not found"));
        println!("{bug:?}: {:?}", story.into_actions());
    }
}

#[test]
fn three_voters_become_one_and_one_three() {
    for change in [Change::ONE_TO_THREE, Change::ONE_TO_THREE.reversed()] {
        let checker = Protocol(None, change).checker().spawn_dfs().join();
        checker.assert_properties();
        println!("{} states", checker.unique_state_count());
    }
}

/// With one term all states are visited. With two there are too many, so only the nearest are.
#[test]
fn three_voters_become_five_and_five_three() {
    for mut change in [Change::THREE_TO_FIVE, Change::THREE_TO_FIVE.reversed()] {
        let checker = Protocol(None, change).checker().target_state_count(5_000_000).spawn_bfs().join();
        [SAFE, ZONE, DISKS].into_iter().for_each(|property| checker.assert_no_discovery(property));
        println!("two terms: {} states, {} steps deep", checker.unique_state_count(), checker.max_depth());
        change.most_terms = 1;
        let checker = Protocol(None, change).checker().threads(2).spawn_dfs().join();
        checker.assert_properties();
        println!("one term: {} states", checker.unique_state_count());
    }
}

#[test]
fn adding_two_voters_at_once_needs_the_joint_step() {
    for change in [Change::ONE_TO_THREE, Change::THREE_TO_FIVE] {
        let is_broken = HasDiscoveries::AnyOf([SAFE].into());
        let checker =
            Protocol(Some(Bug::SwapAtOnce), change).checker().finish_when(is_broken).spawn_bfs().join();
        println!("{:?}", checker.discovery(SAFE).unwrap().into_actions());
    }
}
