//! A stripe keeps its block in every state, and each of its rules is needed. `--nocapture` shows the stories.

use stateright::{Checker, HasDiscoveries, Model};
use tablestack_model::stripes::{Bug, Protocol, SAFE};

#[test]
fn a_stripe_outlives_any_two_holders_while_it_moves_or_turns_into_copies() {
    let checker = Protocol(None).checker().threads(2).spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_planted_bug_is_found() {
    for bug in [
        Bug::OfferWithoutParity,
        Bug::DropBeforeFilled,
        Bug::CountHoldingsForRoles,
        Bug::ShareHolder,
        Bug::DissolveIntoTwoCopies,
        Bug::OneFileForAllRoles,
    ] {
        let is_broken = HasDiscoveries::AnyOf([SAFE].into());
        let checker = Protocol(Some(bug)).checker().finish_when(is_broken).spawn_bfs().join();
        let story = checker.discovery(SAFE).unwrap_or_else(|| panic!("{bug:?} was not found"));
        println!("{bug:?}: {:?}", story.into_actions());
    }
}
