//! A move keeps its properties in every state, and each of its rules is needed. `--nocapture` shows the stories.

use stateright::{Checker, HasDiscoveries, Model};
use tablestack_model::moves::{Bug, DISKS, Protocol, SAFE, ZONE};

#[test]
fn a_move_loses_nothing_and_needs_no_one_zone() {
    let checker = Protocol(None).checker().threads(2).spawn_dfs().join();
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
        let checker = Protocol(Some(bug)).checker().finish_when(is_broken).spawn_bfs().join();
        let story = checker.discovery(property).unwrap_or_else(|| panic!("{bug:?} was not found"));
        println!("{bug:?}: {:?}", story.into_actions());
    }
}
