//! Which volumes are striped, and how their parts move.

use crate::holders::{DEAD_TICKS, Farm, OWNER, beat, content, placed};
use crate::scenario::MAP;
use std::collections::{BTreeMap, BTreeSet};
use tablestack_protocol::admin::SetReplicas;
use tablestack_protocol::cluster::{RaiseFormat, Store, StoreState};
use tablestack_protocol::holders::{Finding, Heartbeat, Identity, Verdict};
use tablestack_protocol::limits::SILENT_TICKS;
use tablestack_protocol::volumes::{OpenVolume, OpenedVolume, Part, VolumeId};
use tablestack_protocol::{Format, HolderId, NodeId};

impl Farm {
    /// The stores are in the zone of the first holder.
    fn in_zones(zones: impl IntoIterator<Item = u128>) -> Farm {
        let store = |node| Store::new(NodeId(node), &format!("machine-{node}:2"), "0");
        Farm::beside(store, (0..).zip(zones).map(|(number, zone)| beat(number, zone)))
    }

    fn open_from(&mut self, machine: u128, shun: Vec<HolderId>) -> OpenedVolume {
        let machine = format!("machine-{machine}").into();
        let wishes = OpenVolume { machine, shun, may_stripe: true, ..OpenVolume::default() };
        self.scenario.open_volume(OWNER, wishes).unwrap()
    }

    fn closed_stripe(&mut self) -> VolumeId {
        let volume = self.open_from(0, Vec::new()).volume;
        self.link(&volume.to_string(), content([placed(volume, 0, 100_000)])).unwrap();
        self.scenario.close_volume(volume);
        volume
    }

    fn files(&self, volume: VolumeId) -> Vec<(Part, HolderId)> {
        self.owner().volume(volume).unwrap().files().map(|(part, it)| (part, it.holder)).collect()
    }

    fn filling(&self, volume: VolumeId) -> Vec<(Part, HolderId)> {
        let files = self.owner().volume(volume).unwrap().files();
        let filling = files.filter(|(_, it)| !it.is_whole && self.owner().holders.serves(it.holder));
        filling.map(|(part, it)| (part, it.holder)).collect()
    }

    fn fill_all(&mut self, volume: VolumeId) {
        self.filling(volume).into_iter().for_each(|(part, holder)| self.fill(holder, volume.file(part)));
    }

    fn kill(&mut self, holder: HolderId) {
        self.silence(holder);
        self.wait(SILENT_TICKS + DEAD_TICKS + 50);
    }

    fn raise(&mut self) {
        self.scenario.call(MAP, RaiseFormat(Format::CURRENT)).unwrap();
        self.wait(0);
    }

    fn zone_alerts(&self) -> usize {
        self.scenario.databases[MAP].alerts().iter().filter(|alert| alert.kind == "holder_zone").count()
    }

    fn zones_of(&self, holders: impl IntoIterator<Item = HolderId>) -> usize {
        BTreeSet::from_iter(
            holders.into_iter().map(|it| &self.owner().holders.holders.get(&it).unwrap().zone),
        )
        .len()
    }
}

#[test]
fn a_stripe_is_as_wide_as_the_zones_or_else_the_machines_allow() {
    for (holders, zones, width) in [
        (4, 1, 0),
        (5, 1, 2),
        (6, 1, 3),
        (7, 1, 4),
        (40, 1, 4),
        (16, 2, 0),
        (16, 3, 0),
        (16, 4, 2),
        (16, 6, 4),
    ] {
        let mut farm = Farm::in_zones((0..holders).map(|number| number % zones));
        for machine in 0..holders {
            let opened = farm.open_from(machine, Vec::new());
            let all = Vec::from_iter(opened.holders.iter().map(|site| site.holder));
            assert_eq!(
                (opened.width, all.len()),
                (width, usize::from(width.max(1)) + 2),
                "{holders} in {zones}"
            );
            assert_eq!(farm.holders(opened.volume)[0], Identity::Key(machine).holder());
            assert!(width == 0 || zones == 1 || farm.zones_of(all.iter().copied()) == all.len());
            assert!(width == 0 || farm.files(opened.volume).into_iter().map(|it| it.1).eq(all));
        }
    }
}

#[test]
fn holders_on_three_hosts_get_copies_and_shunned_holders_narrow_a_stripe() {
    let on_few = |number| Heartbeat {
        address: format!("machine-{}:{number}", number % 3).into(),
        ..beat(number, number)
    };
    assert_eq!(Farm::new((0..12).map(on_few)).open_from(0, Vec::new()).width, 0);
    let mut farm = Farm::in_zones([0; 7]);
    let shun = |count| (1..=count).map(|key| Identity::Key(key).holder()).collect();
    assert_eq!([1, 2, 3, 4].map(|count| farm.open_from(0, shun(count)).width), [4, 3, 2, 0]);
}

#[test]
fn a_stripe_leaves_out_a_zone_in_which_two_holders_in_a_row_have_failed_its_writer() {
    let mut farm = Farm::in_zones((0..40).map(|number| number % 5));
    let mut open = |machine, shun: [u128; 2]| {
        let opened = farm.open_from(machine, shun.map(|key| Identity::Key(key).holder()).into());
        let all = || opened.holders.iter().map(|site| site.holder);
        assert_eq!(farm.zones_of(all()), all().count());
        (opened.width, all().filter(|&it| farm.zones_of([it, Identity::Key(1).holder()]) == 1).count())
    };
    assert_eq!(open(0, [1, 6]), (2, 0));
    assert_eq!(open(0, [1, 2]), (3, 1));
    assert_eq!(open(11, [1, 6]), (3, 1), "a writer keeps the holder on its own machine");
}

#[test]
fn copies_leave_out_such_a_zone_too_unless_only_one_other_is_left() {
    for (zones, expected) in [(2, (3, 2, true)), (3, (3, 2, false)), (4, (3, 3, false))] {
        let mut farm = Farm::in_zones((0..12 * zones).map(|number| number % zones));
        let failed = [1, 1 + zones].map(|key| Identity::Key(key).holder());
        for _ in 0..20 {
            let holders = Vec::from_iter(farm.open_from(0, failed.into()).holders.iter().map(|it| it.holder));
            let spread = farm.zones_of(holders.iter().copied());
            let has_zone = farm.zones_of(holders.iter().copied().chain(failed)) == spread;
            assert_eq!((holders.len(), spread, has_zone), expected, "in {zones} zones");
        }
    }
}

#[test]
fn any_part_is_replaced_in_a_zone_of_its_own_and_kept_until_its_successor_is_complete() {
    for position in 0..6 {
        let mut farm = Farm::in_zones((0..12).map(|number| number % 6));
        let volume = farm.closed_stripe();
        let (part, old) = farm.files(volume)[position];
        farm.set_state(old, StoreState::Draining);
        let [(wanted, new)] = farm.filling(volume)[..] else { panic!("{:?}", farm.files(volume)) };
        assert_eq!((wanted, farm.zones_of([old, new]), farm.files(volume).len()), (part, 1, 7));
        let listing = farm.listing(new, volume.file(part));
        assert_eq!((listing.part, listing.sources().count()), (part, 6));
        assert_eq!(farm.owner().protection(Some(old)).held, 1);
        farm.fill_all(volume);
        assert_eq!((farm.files(volume).len(), farm.unsettled()), (6, 0));
        assert!(farm.is_relieved(old, volume.file(part)));
    }
}

#[test]
fn a_stripe_that_loses_a_zone_turns_into_copies_and_keeps_its_pieces_until_then() {
    let mut farm = Farm::in_zones([0, 0, 1, 2, 3, 4, 5]);
    let volume = farm.closed_stripe();
    let before = farm.files(volume);
    farm.kill(before[3].1);
    let [(None, one), (None, other)] = farm.filling(volume)[..] else { panic!("{:?}", farm.files(volume)) };
    farm.fill(one, volume);
    assert!(before.iter().all(|file| farm.files(volume).contains(file)));
    farm.fill(other, volume);
    assert_eq!((farm.files(volume).len(), farm.zones_of(farm.holders(volume)), farm.unsettled()), (3, 3, 0));
    assert_eq!(farm.verdict(before[1].1, volume.file(Some(0))), Verdict::Delete);
}

#[test]
fn a_stripe_turns_into_copies_when_a_second_zone_appears_or_more_copies_are_wanted() {
    for (format, in_second_zone) in [(Format(14), 7..8), (Format::CURRENT, 7..9)] {
        let mut farm = Farm::in_zones([0; 7]).under(format);
        let volume = farm.closed_stripe();
        farm.add(in_second_zone.map(|number| beat(number, 1)));
        farm.wait(100);
        farm.fill_all(volume);
        assert_eq!(
            (farm.files(volume).len(), farm.zones_of(farm.holders(volume)), farm.unsettled()),
            (3, 2, 0)
        );
    }

    let mut farm = Farm::in_zones([0; 7]);
    let volume = farm.closed_stripe();
    farm.scenario.call(MAP, SetReplicas { replicas: 3, volume_copies: 5 }).unwrap();
    farm.wait(100);
    farm.fill_all(volume);
    assert_eq!((farm.files(volume).len(), farm.holders(volume).len(), farm.unsettled()), (5, 5, 0));
    assert_eq!(farm.open_from(0, Vec::new()).width, 0);
}

#[test]
fn a_stripe_with_a_lost_block_keeps_its_pieces_and_holds_up_no_drain_once_the_rest_has_three_copies() {
    let mut farm = Farm::in_zones([0; 8]);
    let volume = farm.open_from(0, Vec::new()).volume;
    for offset in [0, 1 << 20] {
        farm.link(&offset.to_string(), content([placed(volume, offset, 100_000)])).unwrap();
    }
    farm.scenario.close_volume(volume);
    let lose = |farm: &mut Farm, holder| {
        farm.report(
            holder,
            volume,
            Finding::Lost { number: farm.listing(holder, volume).number, offsets: vec![0] },
        )
    };
    let whole = farm.holders(volume)[0];
    lose(&mut farm, whole);
    let pieces = farm.files(volume).split_off(3);
    let leaver = pieces.iter().map(|it| it.1).find(|it| !farm.holders(volume).contains(it)).unwrap();
    farm.set_state(leaver, StoreState::Draining);
    assert_eq!(farm.owner().protection(Some(leaver)).held, 1);
    farm.holders(volume).into_iter().for_each(|holder| lose(&mut farm, holder));
    assert_eq!((farm.owner().protection(Some(leaver)).held, farm.files(volume).split_off(3)), (0, pieces));
}

#[test]
fn a_piece_moves_to_a_much_emptier_holder_unless_another_part_fails() {
    let with_room =
        |number, percent: u64| Heartbeat { room_bytes: (percent << 40) / 100, ..beat(number, number) };
    for fails in [false, true] {
        let mut farm = Farm::new((0..7).map(|number| with_room(number, if number == 0 { 90 } else { 40 })));
        let volume = farm.closed_stripe();
        let before = farm.files(volume);
        let spare =
            farm.beating.iter().position(|it| before.iter().all(|file| file.1 != it.identity.holder()));
        farm.beating[spare.unwrap()].room_bytes = 1 << 40;
        farm.wait(50);
        assert_eq!(
            (farm.filling(volume).len(), farm.filling(volume)[0].0, farm.unsettled()),
            (1, Some(0), 0)
        );
        if fails {
            let (holder, file) = (before[4].1, volume.file(before[4].0));
            farm.report(holder, file, Finding::Lacking { number: farm.listing(holder, file).number });
            assert_eq!(farm.unsettled(), 1);
        }
        farm.fill_all(volume);
        assert_eq!((farm.files(volume).len(), farm.files(volume).contains(&before[1])), (6, fails));
    }
}

/// Three deaths lose a block if they take all its copies, or the whole copy and two pieces.
#[test]
fn two_thousand_holders_share_stripes_evenly_and_few_triples_of_them_are_fatal() {
    let mut farm = Farm::in_zones((0..2000).map(|number| number % 50));
    let (mut fatal, mut load) = (BTreeSet::new(), BTreeMap::new());
    for number in 0..20_000 {
        let all =
            Vec::from_iter(farm.open_from(number % 2000, Vec::new()).holders.iter().map(|site| site.holder));
        assert_eq!(farm.zones_of(all.iter().copied()), 6);
        all.iter().for_each(|&holder| *load.entry(holder).or_insert(0) += 1);
        for (one, other) in (1..6).flat_map(|one| (1..one).map(move |other| (one, other))) {
            fatal.insert(BTreeSet::from([all[0], all[one], all[other]]));
        }
    }
    let most = load.values().max().unwrap();
    println!("{} fatal triples; at most {most} parts on a holder, of a mean of 60", fatal.len());
    assert!(fatal.len() <= 20_000 && *most <= 120);
}

#[test]
fn a_few_zones_share_stripes_evenly_and_a_newcomer_takes_the_place_of_a_dead_holder() {
    let sets = |farm: &mut Farm, machines: std::ops::Range<u128>| {
        let set = |machine| farm.open_from(machine, Vec::new()).holders.iter().map(|it| it.holder).collect();
        machines.map(set).collect::<Vec<Vec<HolderId>>>()
    };
    for (holders, zones, most) in [(24, 6, 6), (216, 6, 6), (70, 7, 6), (100, 6, 11)] {
        let mut farm = Farm::in_zones((0..holders).map(|number| number % zones));
        farm.raise();
        let (mut before, mut load) = (sets(&mut farm, 0..holders), BTreeMap::new());
        before.iter().flatten().for_each(|&holder| *load.entry(holder).or_insert(0) += 1);
        assert!(load.values().all(|&parts| parts <= most), "{holders} in {zones}: {:?}", load.values());

        let [dead, new] = [0, holders].map(|key| Identity::Key(key).holder());
        farm.kill(dead);
        farm.add([beat(holders, 0)]);
        before.iter_mut().flatten().filter(|it| **it == dead).for_each(|it| *it = new);
        before.rotate_left(1);
        assert_eq!(sets(&mut farm, 1..holders + 1), before);
    }
}

#[test]
fn a_writer_without_a_holder_reaches_each_of_many_zones() {
    let mut farm = Farm::in_zones((0..300).map(|number| number % 150));
    farm.raise();
    let holders = (0..2000).flat_map(|_| farm.open_from(1000, Vec::new()).holders).map(|it| it.holder);
    assert_eq!(BTreeSet::from_iter(holders).len(), 300);
}

#[test]
fn for_fewer_copies_nothing_is_dropped_until_those_that_stay_have_been_read_back() {
    for (holders, files) in [(4, 3), (7, 6)] {
        let mut farm = Farm::in_zones(vec![0; holders]);
        let volume = farm.closed_stripe();
        let dead = farm.holders(volume)[0];
        farm.silence(dead);
        farm.scenario.call(MAP, SetReplicas { replicas: 3, volume_copies: 1 }).unwrap();
        farm.wait(20);
        assert_eq!(farm.files(volume).len(), files);

        farm.wait(SILENT_TICKS + DEAD_TICKS + 50);
        farm.fill_all(volume);
        assert!(farm.files(volume).len() == 1 && farm.holders(volume) != [dead]);
    }
}

#[test]
fn a_stray_or_missing_zone_unstripes_nothing_and_is_named() {
    for (stores, holders, stray, alerts) in [
        (["", "", ""], "", "rack9", 1),
        (["a", "a", "a"], "a", "", 1),
        (["a", "a", "a"], "a", "A", 1),
        (["", "", ""], "a", "a", 0),
        (["a", "b", "c"], "", "", 8),
        (["a", "b", "c"], "", "a", 7),
    ] {
        let store = |node| Store::new(NodeId(node), &format!("store-{node}:1"), stores[node as usize - 1]);
        let mut farm = Farm::beside(store, (0..7).map(|number| beat(number, holders)));
        farm.raise();
        let volume = farm.closed_stripe();
        let before = farm.files(volume);
        farm.add([beat(7, stray)]);
        farm.wait(100);
        assert_eq!(
            (before.len(), farm.files(volume), farm.unsettled()),
            (6, before, 0),
            "{stores:?} {stray}"
        );
        assert_eq!(farm.open_from(0, Vec::new()).width, 4);
        assert_eq!(farm.zone_alerts(), alerts, "{stores:?} {stray}");
    }
}

#[test]
fn holders_in_one_zone_are_named_if_they_put_a_copy_of_everything_on_the_stores() {
    let mut farm = Farm::new((0..7).map(|number| beat(number, "a")));
    farm.raise();
    assert_eq!((farm.open_from(0, Vec::new()).width, farm.zone_alerts()), (0, 1));
}

#[test]
fn a_successor_that_is_stuck_is_replaced_unless_nobody_could_do_better() {
    for holders in [4, 8] {
        let mut farm = Farm::in_zones(vec![0; holders]);
        let volume = farm.closed_stripe();
        farm.add([beat(9, 0)]);
        let stall = |farm: &mut Farm, (part, holder): (Part, HolderId)| {
            let file = volume.file(part);
            farm.report(holder, file, Finding::Stuck { number: farm.listing(holder, file).number });
        };
        let (before, dead) = (farm.files(volume), farm.files(volume)[1].1);
        farm.kill(dead);
        let [first] = farm.filling(volume)[..] else { panic!("{:?}", farm.files(volume)) };

        let sources = Vec::from_iter(before.iter().filter(|it| it.1 != dead).map(|it| farm.silence(it.1)));
        farm.wait(SILENT_TICKS + 20);
        stall(&mut farm, first);
        farm.add(sources);
        farm.wait(20);
        assert_eq!(farm.filling(volume), [first]);

        stall(&mut farm, first);
        let [_, (part, second)] = farm.filling(volume)[..] else { panic!("{:?}", farm.files(volume)) };
        farm.fill(second, volume.file(part));
        assert_eq!((farm.files(volume).len(), farm.unsettled()), (before.len(), 0));
    }
}

#[test]
fn every_lost_block_is_known_and_a_dead_holders_report_stands_as_its_denial() {
    let mut farm = Farm::in_zones([0; 4]);
    let (volume, offsets) = (farm.open(), Vec::from_iter((0..400).map(|number| number << 17)));
    for &offset in &offsets {
        farm.link(&offset.to_string(), content([placed(volume, offset, 70_000)])).unwrap();
    }
    farm.scenario.close_volume(volume);
    let (holders, lost) = (farm.holders(volume), offsets[10..].to_vec());
    for &holder in &holders {
        let number = farm.listing(holder, volume).number;
        farm.report(holder, volume, Finding::Lost { number, offsets: lost.iter().rev().copied().collect() });
    }
    assert!(farm.owner().volumes.lost_blocks().map(|it| it.address.offset).eq(lost.iter().copied()));
    assert_eq!(farm.listing(holders[1], volume).denials, []);
    farm.kill(holders[0]);
    assert_eq!(farm.listing(holders[1], volume).denials, [(None, holders[0], lost)]);
}
