//! Volumes move off holders that die or leave, and no copy goes while it could be needed.

use crate::holders::{DEAD_TICKS, Farm, OWNER, beat, content, placed};
use crate::scenario::{Kernel, MAP};
use tablestack_protocol::cluster::{Health, Store, StoreState};
use tablestack_protocol::holders::{
    Finding, Heartbeat, HolderRefusal, Identity, ReportHoldings, Review, SetHolderState, Verdict,
};
use tablestack_protocol::limits::{RETIRING_TICKS, SILENT_TICKS};
use tablestack_protocol::volumes::OpenVolume;
use tablestack_protocol::{NodeId, Refusal};

#[test]
fn a_drained_holder_keeps_its_copy_until_its_successor_has_a_whole_one() {
    let mut farm = Farm::of(4);
    let volume = farm.closed_volume();
    let leaver = farm.holders(volume)[0];
    farm.set_state(leaver, StoreState::Draining);
    let [_, _, _, successor] = farm.holders(volume)[..] else { panic!("it has no successor") };
    assert!(farm.listing(leaver, volume).is_leaving);
    assert!(farm.listing(successor, volume).peers.contains(&leaver));
    let protection = farm.owner().protection(Some(leaver));
    assert_eq!((protection.held, protection.could_place, protection.unsettled), (1, false, 1));

    farm.fill(successor, volume);
    assert!(farm.is_relieved(leaver, volume));
    assert_eq!((farm.owner().protection(Some(leaver)).held, farm.unsettled()), (0, 0));
}

#[test]
fn a_report_counts_only_for_the_holding_that_it_names() {
    let mut farm = Farm::of(4);
    let volume = farm.closed_volume();
    let [leaver, stayer, _] = farm.holders(volume)[..] else { panic!("it has not three holders") };
    farm.set_state(leaver, StoreState::Draining);
    let successor = farm.holders(volume)[3];
    let [old, new] = [stayer, successor].map(|holder| farm.listing(holder, volume).number);
    farm.report(stayer, volume, Finding::Lacking { number: old });
    farm.report(successor, volume, Finding::Lacking { number: new });
    farm.report(stayer, volume, Finding::Whole { number: old });
    farm.report(successor, volume, Finding::Whole { number: new });
    assert!(!farm.listing(stayer, volume).is_whole && !farm.listing(successor, volume).is_whole);

    farm.fill(successor, volume);
    assert!(farm.holders(volume).contains(&leaver), "only two copies are whole without it");
    farm.fill(stayer, volume);
    farm.report(stayer, volume, Finding::Lacking { number: old });
    assert_eq!((farm.holders(volume).len(), farm.unsettled()), (3, 0));
}

#[test]
fn a_silent_holder_keeps_its_volumes_and_a_dead_one_is_replaced() {
    let mut farm = Farm::of(4);
    let volumes = Vec::from_iter((0..400).map(|_| farm.closed_volume()));
    let dead = farm.holders(volumes[0])[0];
    let held = farm.owner().protection(Some(dead)).held;
    farm.silence(dead);
    farm.wait(DEAD_TICKS - 20);
    assert_eq!((farm.owner().holders.standing(dead).1, farm.unsettled()), (Health::Silent, 0));
    farm.wait(80);
    assert_eq!(farm.unsettled(), held);
    for volume in volumes {
        let filling = farm.holders(volume).into_iter().skip(2).find(|&holder| holder != dead).unwrap();
        farm.fill(filling, volume);
    }
    assert_eq!((farm.owner().protection(Some(dead)).held, farm.unsettled()), (0, 0));
}

#[test]
fn a_holder_that_returns_from_the_dead_must_show_its_copy_before_its_successor_is_dropped() {
    let mut farm = Farm::of(4);
    let volume = farm.closed_volume();
    let absent = farm.holders(volume)[0];
    let beat = farm.silence(absent);
    farm.wait(DEAD_TICKS + 50);
    farm.add([beat]);
    farm.wait(20);
    assert_eq!(farm.holders(volume).len(), 4);
    farm.fill(absent, volume);
    assert!(farm.holders(volume).contains(&absent));
    assert_eq!((farm.holders(volume).len(), farm.unsettled()), (3, 0));
}

#[test]
fn no_copy_is_dropped_for_one_on_a_silent_holder() {
    let mut farm = Farm::of(4);
    let volume = farm.closed_volume();
    let holders = farm.holders(volume);
    farm.set_state(holders[0], StoreState::Draining);
    let beat = farm.silence(holders[1]);
    farm.wait(SILENT_TICKS + 20);
    farm.fill(farm.holders(volume)[3], volume);
    assert_eq!(farm.holders(volume).len(), 4);
    farm.add([beat]);
    farm.wait(20);
    assert!(farm.is_relieved(holders[0], volume));
}

#[test]
fn holders_take_longer_to_die_while_many_are_silent() {
    let mut farm = Farm::of(20);
    let silent = Vec::from_iter(farm.beating.drain(..3));
    let health = |farm: &Farm| farm.owner().holders.standing(silent[0].identity.holder()).1;
    farm.wait(2 * DEAD_TICKS);
    assert_eq!(health(&farm), Health::Silent);
    farm.wait(DEAD_TICKS + 20);
    assert_eq!(health(&farm), Health::Dead);
}

#[test]
fn a_holder_whose_address_another_has_taken_is_dead_once_it_is_silent() {
    let mut farm = Farm::of(3);
    let volume = farm.closed_volume();
    let wiped = farm.silence(farm.holders(volume)[0]);
    farm.add([Heartbeat { identity: Identity::Key(9), ..wiped }]);
    farm.wait(SILENT_TICKS + 40);
    farm.fill(Identity::Key(9).holder(), volume);
    assert_eq!((farm.holders(volume).len(), farm.unsettled()), (3, 0));
}

#[test]
fn a_volume_that_opened_on_two_holders_retires_and_gains_its_third() {
    let mut farm = Farm::of(2);
    let volume = farm.open();
    farm.link("file", content([placed(volume, 0, 1)])).unwrap();
    assert!(farm.touch(volume), "no better volume can be had");
    assert_eq!(farm.unsettled(), 1);
    farm.add([beat(2, 2)]);
    for _ in 0..RETIRING_TICKS / 200 {
        assert_eq!(farm.holders(volume).len(), 2, "an open volume does not move");
        assert!(!farm.touch(volume));
        farm.wait(200);
    }
    farm.fill(farm.holders(volume)[2], volume);
    assert_eq!(farm.unsettled(), 0);
}

#[test]
fn a_volume_whose_copies_share_a_zone_is_unsettled_until_one_has_moved_to_another() {
    let mut farm = Farm::new((0..4).map(|number| beat(number, "a")));
    let volume = farm.closed_volume();
    farm.wait(20);
    assert_eq!((farm.holders(volume).len(), farm.unsettled()), (3, 1));
    farm.add([beat(4, "b")]);
    farm.wait(20);
    let elsewhere = Identity::Key(4).holder();
    farm.fill(elsewhere, volume);
    assert!(farm.holders(volume).contains(&elsewhere));
    assert_eq!((farm.holders(volume).len(), farm.unsettled()), (3, 0));
}

/// So many holders and all stores are in the zone `a`, on one host.
fn crowd(count: u128) -> Farm {
    let holders = (0..count).map(|it| Heartbeat { address: format!("host:{it}").into(), ..beat(it, "a") });
    Farm::beside(|node| Store::new(NodeId(node), &format!("host:900{node}"), "a"), holders)
}

#[test]
fn a_volume_that_closed_while_the_other_zone_or_host_was_down_spreads_when_that_returns() {
    let in_other_zone = Heartbeat { address: "host:999".into(), ..beat(999, "b") };
    for stranger in [in_other_zone, beat(999, "a")] {
        let mut farm = crowd(400);
        farm.add([stranger.clone()]);
        farm.silence(stranger.identity.holder());
        farm.wait(DEAD_TICKS + 50);
        let volumes = Vec::from_iter((0..20).map(|_| farm.closed_volume()));
        farm.wait(20);
        assert_eq!(farm.unsettled(), 20);
        farm.add([stranger.clone()]);
        farm.wait(20);
        volumes.iter().for_each(|&volume| farm.fill(stranger.identity.holder(), volume));
        assert!(volumes.iter().all(|&volume| farm.holders(volume).contains(&stranger.identity.holder())));
        assert_eq!(farm.unsettled(), 0);
    }
}

#[test]
fn settled_volumes_spread_when_a_second_zone_appears_and_when_a_holder_changes_its_zone() {
    let mut farm = crowd(3);
    let volume = farm.closed_volume();
    assert_eq!(farm.unsettled(), 0);
    for number in [3, 4] {
        let holder = Identity::Key(number).holder();
        farm.add([beat(number, "b"), beat(number + 10, "a")]);
        farm.wait(100);
        assert_eq!(farm.unsettled(), 1);
        farm.fill(holder, volume);
        // This one is on the third host.
        farm.fill(Identity::Key(13).holder(), volume);
        assert!(farm.holders(volume).contains(&holder) && farm.unsettled() == 0);
        farm.silence(holder);
        farm.add([Heartbeat { room_bytes: 0, ..beat(number + 20, "b") }, beat(number, "a")]);
    }
}

#[test]
fn a_copy_that_nobody_knew_of_is_a_source_until_the_others_are_whole() {
    let mut farm = Farm::of(4);
    let volume = farm.closed_volume();
    let holders = farm.holders(volume);
    let other =
        farm.beating.iter().map(|beat| beat.identity.holder()).find(|it| !holders.contains(it)).unwrap();
    assert!(farm.listing(other, volume).is_spare());
    farm.report(holders[0], volume, Finding::Lacking { number: farm.listing(holders[0], volume).number });
    assert_eq!(farm.verdict(other, volume), Verdict::Offer);
    farm.report(other, volume, Finding::Offer);
    assert!(farm.listing(holders[0], volume).peers.contains(&other));
    farm.fill(holders[0], volume);
    assert!(farm.is_relieved(other, volume));
}

#[test]
fn holders_that_claim_a_volume_displace_none_of_its_whole_copies() {
    let mut farm = Farm::new((0..3).map(|number| beat(number, number % 2)));
    let volume = farm.closed_volume();
    let holders = farm.holders(volume);
    farm.add((3..6).map(|number| beat(number, number)));
    let claimants = [3, 4, 5].map(|number| Identity::Key(number).holder());
    farm.report(claimants[0], volume, Finding::Offer);
    assert_eq!(farm.holders(volume), holders);

    farm.report(holders[0], volume, Finding::Lacking { number: farm.listing(holders[0], volume).number });
    claimants.iter().for_each(|&claimant| farm.report(claimant, volume, Finding::Offer));
    for (claimant, number) in claimants.map(|it| (it, farm.listing(it, volume).number)) {
        farm.report(claimant, volume, Finding::Whole { number });
    }
    assert_eq!(farm.holders(volume), [holders[1], holders[2], claimants[0]]);
}

#[test]
fn a_full_holder_that_cannot_fill_its_copy_is_replaced() {
    let mut farm = Farm::of(4);
    let volume = farm.closed_volume();
    let full = farm.holders(volume)[0];
    let beat = farm.silence(full);
    farm.add([Heartbeat { room_bytes: 0, ..beat }]);
    assert_eq!(farm.unsettled(), 0);
    farm.report(full, volume, Finding::Lacking { number: farm.listing(full, volume).number });
    farm.fill(farm.holders(volume)[3], volume);
    assert!(farm.is_relieved(full, volume));
}

#[test]
fn a_lost_block_is_reported_until_its_file_is_deleted() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    farm.link("kept", content([placed(volume, 0, 1)])).unwrap();
    farm.link("lost", content([placed(volume, 4096, 2)])).unwrap();
    farm.scenario.close_volume(volume);
    let holder = farm.holders(volume)[0];
    let number = farm.listing(holder, volume).number;
    farm.report(holder, volume, Finding::Lost { number, offsets: vec![4096] });
    assert_eq!(Vec::from_iter(farm.owner().volumes.lost_blocks().map(|extent| extent.len)), [2]);
    farm.delete("lost");
    farm.wait(10);
    assert_eq!(farm.owner().protection(None).with_lost_blocks, 0);
}

#[test]
fn removing_a_holder_closes_its_volumes_and_cannot_be_undone() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    farm.link("file", content([placed(volume, 0, 1)])).unwrap();
    let holders = farm.holders(volume);
    farm.set_state(holders[0], StoreState::Removed);
    assert_eq!(farm.link("late", content([placed(volume, 4096, 1)])), Err(Refusal::UploadExpired));
    let undone = farm
        .scenario
        .call(MAP, SetHolderState { holder: holders[0], state: StoreState::Active, accepts_loss: false });
    assert!(matches!(undone.unwrap_err().named(), Some(HolderRefusal::Removed(_))));

    holders.iter().for_each(|&holder| farm.set_state(holder, StoreState::Removed));
    assert_eq!((farm.holders(volume), farm.owner().volumes.lost_blocks().count()), (vec![], 1));
    assert_eq!(farm.verdict(holders[0], volume), Verdict::Offer, "the last copies are not deleted");
    assert_eq!(farm.scenario.open_volume(OWNER, OpenVolume::default()), Err(Refusal::Busy));
}

#[test]
fn only_a_store_speaks_for_a_stores_holder() {
    let forged = Heartbeat { identity: Identity::Store(NodeId(1)), ..beat(0, 0) };
    assert!(Farm::of(0).scenario.call(MAP, forged).unwrap_err().is(HolderRefusal::NotAStore));
}

#[test]
fn after_an_unsafe_recovery_no_copy_is_trusted_and_no_number_returns() {
    let mut farm = Farm::of(4);
    let (moved, open) = (farm.closed_volume(), farm.open());
    farm.link("file", content([placed(open, 0, 1)])).unwrap();
    let earlier = farm.scenario.databases.clone();
    let leaver = farm.holders(moved)[0];
    farm.set_state(leaver, StoreState::Draining);
    let successor = farm.holders(moved)[3];
    farm.fill(successor, moved);
    let (undone, seen) = (farm.closed_volume(), farm.changes(successor, 0).revision);

    farm.scenario.databases = earlier;
    farm.scenario.begin_recovery(1);
    farm.scenario.repair();
    assert!(farm.changes(successor, seen).missed_changes);
    assert!(!farm.listing(leaver, moved).is_whole && farm.listing(leaver, moved).number > seen);
    assert_eq!(farm.verdict(successor, moved), Verdict::Offer);
    assert_eq!(farm.link("late", content([placed(open, 4096, 1)])), Err(Refusal::UploadExpired));
    assert_eq!(farm.verdict(successor, undone), Verdict::Delete);
    assert!(farm.open().serial > undone.serial);
}

#[test]
fn only_one_process_at_a_time_is_heard_as_a_holder() {
    let mut farm = Farm::of(3);
    let (identity, holder) = (Identity::Key(0), Identity::Key(0).holder());
    let heard = |farm: &mut Farm| {
        Vec::from_iter((0..3).filter(|&life| {
            let review = Review { holder, life, changed_after: 0, serials: 0..0, files: Vec::new() };
            let report = farm.scenario.call(OWNER, ReportHoldings { identity, life, findings: Vec::new() });
            assert_eq!(farm.owner().ask(&review).is_ok(), report.is_ok());
            report.is_ok()
        }))
    };
    let clone = Heartbeat { life: 1, seat: 1, address: "clone:1".into(), ..beat(0, 0) };
    farm.add([clone.clone()]);
    farm.wait(100);
    assert_eq!(heard(&mut farm), [0]);

    let first = farm.silence(holder);
    farm.wait(100);
    farm.add([first]);
    assert_eq!(heard(&mut farm), [1]);
    assert_eq!(farm.owner().holders.holders.get(&holder).unwrap().address, clone.address);

    // A restart in the same seat need not wait.
    farm.add([Heartbeat { life: 2, ..clone }]);
    assert_eq!(heard(&mut farm), [2]);
}

#[test]
fn volumes_move_to_a_much_emptier_holder_a_few_at_a_time_and_stay_protected() {
    let with_room =
        |number, percent: u64| Heartbeat { room_bytes: (percent << 40) / 100, ..beat(number, number) };
    let mut farm = Farm::new((0..3).map(|number| with_room(number, 40)));
    let volumes = Vec::from_iter((0..6).map(|_| farm.closed_volume()));
    let newcomer = Identity::Key(3).holder();
    let moving =
        |farm: &Farm| Vec::from_iter(volumes.iter().copied().filter(|&it| farm.holders(it).len() == 4));
    farm.add([with_room(3, 55)]);
    farm.wait(50);
    assert_eq!(moving(&farm), []);

    farm.beating[3] = with_room(3, 100);
    farm.wait(50);
    let first = moving(&farm);
    assert_eq!((first.len(), farm.unsettled()), (2, 0));
    first.iter().for_each(|&volume| farm.fill(newcomer, volume));
    assert_eq!((moving(&farm).len(), farm.owner().protection(Some(newcomer)).held), (0, 2));

    // A move is called off when an old copy fails, so that the one that was to go counts again.
    farm.wait(50);
    let volume = moving(&farm)[0];
    let old = farm.holders(volume);
    farm.report(old[1], volume, Finding::Lacking { number: farm.listing(old[1], volume).number });
    assert_eq!(farm.unsettled(), 1);
    farm.fill(newcomer, volume);
    assert_eq!((farm.holders(volume), farm.unsettled()), (vec![old[0], old[2], newcomer], 0));
}

#[test]
fn a_volume_with_two_copies_on_one_machine_spreads_when_the_third_machine_returns() {
    // In the second case the only holder of the other zone shares its machine.
    for zones in ["aabbcc", "abaaaa"] {
        let holder = |number: usize| Heartbeat {
            address: format!("store-{}:{number}", number / 2 + 1).into(),
            ..beat(number as u128, &zones[number..=number])
        };
        let mut farm = Farm::new([0, 1, 2, 4].map(holder));
        let absent = farm.silence(Identity::Key(4).holder());
        farm.wait(SILENT_TICKS + 20);
        let volumes = Vec::from_iter((0..20).map(|_| farm.closed_volume()));
        assert_eq!(farm.unsettled(), 20);
        farm.add([absent.clone()]);
        farm.wait(20);
        volumes.iter().for_each(|&volume| farm.fill(absent.identity.holder(), volume));
        assert!(volumes.iter().all(|&volume| farm.holders(volume).contains(&absent.identity.holder())));
        assert_eq!(farm.unsettled(), 0);
    }
}

#[test]
fn a_drained_holder_that_has_found_a_lost_block_is_needed_until_the_others_have_asked_it() {
    for has_it_still in [true, false] {
        let mut farm = Farm::of(4);
        let volume = farm.closed_volume();
        let drained = farm.holders(volume)[0];
        farm.set_state(drained, StoreState::Draining);
        farm.fill(farm.holders(volume)[3], volume);
        let others = farm.holders(volume);
        let lose = |farm: &mut Farm, holder| {
            let number = farm.listing(holder, volume).number;
            farm.report(holder, volume, Finding::Lost { number, offsets: vec![0] })
        };
        let is_asked = |farm: &Farm| matches!(farm.verdict(drained, volume), Verdict::Wanted { .. });
        others.iter().for_each(|&holder| lose(&mut farm, holder));
        assert!(is_asked(&farm));
        farm.report(drained, volume, Finding::Found);
        for &holder in &others {
            farm.wait(20);
            assert!(farm.listing(holder, volume).peers.contains(&drained));
            assert_eq!(farm.owner().protection(Some(drained)).held, 1);
            if has_it_still { farm.fill(holder, volume) } else { lose(&mut farm, holder) }
        }
        assert_eq!((farm.holders(volume), is_asked(&farm)), (others, !has_it_still));
    }
}

#[test]
fn an_offer_for_an_open_volume_is_a_source_as_soon_as_that_closes() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    farm.link("file", content([placed(volume, 0, 1)])).unwrap();
    farm.add([beat(3, 3)]);
    let (named, other) =
        (farm.owner().volume(volume).unwrap().holdings[0].clone(), Identity::Key(3).holder());
    farm.report(other, volume, Finding::Offer);
    assert!(!farm.holders(volume).contains(&other));
    farm.report(named.holder, volume, Finding::Lacking { number: named.number });
    farm.report(other, volume, Finding::Offer);
    farm.scenario.close_volume(volume);
    assert!(farm.listing(named.holder, volume).peers.contains(&other));
}

#[test]
fn one_tick_scans_many_holders_that_have_few_volumes() {
    let mut farm = Farm::of(60);
    (0..40).for_each(|_| _ = farm.closed_volume());
    farm.beating.iter_mut().for_each(|beat| beat.address = format!("new-{}", beat.address).into());
    farm.wait(0);
    assert!(farm.unsettled() > 10, "the scan shows how much is left");
    farm.wait(10);
    assert_eq!(farm.unsettled(), 0);
}
