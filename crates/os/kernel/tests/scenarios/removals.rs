//! The procedures themselves refuse to give up a copy that may be needed, whoever calls them.

use crate::holders::{Farm, OWNER, beat};
use crate::scenario::{Call, MAP};
use tablestack_engine::Header;
use tablestack_protocol::admin::{AddStore, SetStoreState};
use tablestack_protocol::cluster::{Store, StoreState};
use tablestack_protocol::holders::{
    Finding, Heartbeat, HolderRefusal, Identity, ReportHoldings, SetHolderState,
};
use tablestack_protocol::procedure::Answer;
use tablestack_protocol::{Format, HolderId, NodeId};

fn is_refused(answer: Answer) -> bool {
    answer.is_err_and(|refusal| matches!(refusal.named(), Some(HolderRefusal::StillNeeded(_))))
}

fn remove(farm: &mut Farm, holder: HolderId) -> Answer {
    farm.scenario.call(MAP, SetHolderState { holder, state: StoreState::Removed, accepts_loss: false })
}

#[test]
fn a_holder_is_removed_only_once_its_successor_has_a_whole_copy() {
    let mut farm = Farm::of(4);
    let volume = farm.closed_volume();
    let leaver = farm.holders(volume)[0];
    assert!(is_refused(remove(&mut farm, leaver)));
    farm.set_state(leaver, StoreState::Draining);
    farm.wait(100);
    assert!(is_refused(remove(&mut farm, leaver)));
    farm.fill(farm.holders(volume)[3], volume);
    farm.wait(20);
    remove(&mut farm, leaver).unwrap();
}

#[test]
fn the_end_of_an_earlier_drain_does_not_count() {
    let mut farm = Farm::of(3);
    let leaver = Identity::Key(0).holder();
    farm.set_state(leaver, StoreState::Draining);
    farm.set_state(leaver, StoreState::Active);
    farm.closed_volume();
    let drain = SetHolderState { holder: leaver, state: StoreState::Draining, accepts_loss: false };
    farm.scenario.call(MAP, drain).unwrap();
    assert!(is_refused(remove(&mut farm, leaver)));
    farm.wait(100);
    assert!(is_refused(remove(&mut farm, leaver)));
}

#[test]
fn a_store_without_replicas_is_removed_only_once_every_owner_has_answered() {
    let mut farm = Farm::of(3);
    farm.scenario.call(MAP, AddStore(Store::new(NodeId(4), "store-4:1", ""))).unwrap();
    let set = |state| SetStoreState { store: NodeId(4), state, accepts_loss: false };
    assert!(is_refused(farm.scenario.call(MAP, set(StoreState::Removed))));
    farm.scenario.call(MAP, set(StoreState::Draining)).unwrap();
    assert!(is_refused(farm.scenario.call(MAP, set(StoreState::Removed))));
    farm.wait(30);
    farm.scenario.call(MAP, set(StoreState::Removed)).unwrap();
}

/// A holder is known by a key that only its folder has, so all that another can show is its life and its holding's number.
#[test]
fn no_holder_reports_on_anothers_copy() {
    let mut farm = Farm::new((0..4).map(|it| Heartbeat { life: 1 + it as u64, ..beat(it, it) }));
    let volume = farm.closed_volume();
    let before = farm.owner().volume(volume).unwrap().clone();
    let key_of = |holder| (0..4).find(|&key| Identity::Key(key).holder() == holder).unwrap();
    let (victim, other) = (key_of(before.holdings[0].holder), key_of(before.holdings[1].holder));
    let mut report = |identity, key: u128| {
        let findings = vec![(volume, Finding::Lacking { number: before.holdings[0].number })];
        let answer = farm.scenario.call(OWNER, ReportHoldings { identity, life: 1 + key as u64, findings });
        (answer, farm.owner().volume(volume) == Some(&before))
    };
    let refused = |refusal: HolderRefusal| (Err(refusal.into()), true);
    assert_eq!(
        report(Identity::Key(victim), other),
        refused(HolderRefusal::Taken(before.holdings[0].holder))
    );
    assert_eq!(report(Identity::Store(NodeId(1)), other), refused(HolderRefusal::NotAStore));
    assert!(matches!(report(Identity::Key(other), other), (Ok(_), true)));
    assert!(matches!(report(Identity::Key(victim), victim), (Ok(_), false)));
}

#[test]
fn in_format_12_a_holder_is_needed_for_as_long_as_a_volume_with_a_lost_block_names_it() {
    let mut farm = Farm::of(4);
    let volume = farm.closed_volume();
    let leaver = farm.holders(volume)[0];
    farm.set_state(leaver, StoreState::Draining);
    let header = Header { format: Format(12), ..*farm.owner().header() };
    farm.scenario.entry_with(OWNER, header, None::<Call>);
    for holder in farm.holders(volume).into_iter().filter(|&holder| holder != leaver) {
        let number = farm.listing(holder, volume).number;
        farm.report(holder, volume, Finding::Lost { number, offsets: vec![0] });
    }
    assert!(farm.holders(volume).contains(&leaver));
    assert_eq!(farm.owner().protection(Some(leaver)).held, 1);
}
