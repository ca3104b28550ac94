//! The protocol keeps its properties in every state, and each of its rules is needed. `--nocapture` shows the stories.

use stateright::{Checker, HasDiscoveries, Model};
use tablestack_model::volumes::{Bug, Protocol, SAFE, TIDY};

#[test]
fn the_protocol_loses_nothing_and_leaks_nothing() {
    let checker = Protocol(None).checker().threads(2).spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_planted_bug_is_found() {
    for (bug, property) in [
        (Bug::OfferAfterTwoAnswers, SAFE),
        (Bug::LinkWhenClosed, SAFE),
        (Bug::LinkOverFreedRow, SAFE),
        (Bug::SweepWhenOpen, SAFE),
        (Bug::DeleteUnissued, SAFE),
        (Bug::MoveWhenOpen, SAFE),
        (Bug::DropBeforeFilled, SAFE),
        (Bug::IgnoreHoldingNumbers, SAFE),
        (Bug::OverlapAnswers, SAFE),
        (Bug::ReportBeforeSync, SAFE),
        (Bug::PutAfterSweep, TIDY),
    ] {
        let is_broken = HasDiscoveries::AnyOf([property].into());
        let checker = Protocol(Some(bug)).checker().finish_when(is_broken).spawn_bfs().join();
        let story = checker.discovery(property).unwrap_or_else(|| panic!("{bug:?} was not found"));
        println!("{bug:?}: {:?}", story.into_actions());
    }
}
