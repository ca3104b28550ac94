//! Which holders a new volume gets.

use crate::holders::{Farm, OWNER, beat};
use crate::scenario::{Call, MAP};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::admin::SetReplicas;
use tablestack_protocol::cluster::{ClusterMap, Store, StoreState};
use tablestack_protocol::content::ReserveRoom;
use tablestack_protocol::holders::{Heartbeat, HolderRefusal, Identity};
use tablestack_protocol::limits::{MAX_HOLDERS_A_CREDENTIAL, SILENT_TICKS, UPLOAD_TICKS};
use tablestack_protocol::membership::{MapRefusal, TendMap};
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::roles::{Credential, Role};
use tablestack_protocol::volumes::OpenVolume;
use tablestack_protocol::{Format, HolderId, NodeId, Refusal};

impl Farm {
    fn draw(&mut self, wishes: OpenVolume) -> BTreeSet<HolderId> {
        self.scenario.open_volume(OWNER, wishes).unwrap().holders.iter().map(|site| site.holder).collect()
    }

    fn hear_from(&mut self, role: Role, number: u64, beat: Heartbeat) -> Result<(), Refusal> {
        let map = &mut self.scenario.databases[MAP];
        map.begin(Header { ticks: 0, ..*map.header() });
        let answer =
            map.call(&Invocation::new(None, &beat).signed(Credential { role, number }).unwrap().0, None);
        map.finish();
        answer.map(drop)
    }

    fn hear_stores(&mut self) {
        for node in 1..=3 {
            self.hear_from(
                Role::Store,
                0,
                Heartbeat { identity: Identity::Store(NodeId(node)), ..beat(0, 0) },
            )
            .unwrap();
        }
        self.wait(0);
    }
}

#[test]
fn two_thousand_holders_share_the_volumes_in_few_sets_that_span_three_zones() {
    let mut farm = Farm::new((0..2000).map(|number| beat(number, number % 50)));
    farm.hear_stores();
    let (mut sets, mut load) = (BTreeSet::new(), BTreeMap::new());
    for number in 0..20_000 {
        // Half the writers are on a holder's machine.
        let set = farm.draw(OpenVolume {
            machine: format!("machine-{}", number % 4000).into(),
            ..OpenVolume::default()
        });
        assert!(number % 4000 >= 2000 || set.contains(&Identity::Key(number % 4000).holder()));
        let zones = set.iter().map(|holder| &farm.owner().holders.holders.get(holder).unwrap().zone);
        assert_eq!(BTreeSet::from_iter(zones).len(), 3);
        set.iter().for_each(|&holder| *load.entry(holder).or_insert(0) += 1);
        sets.insert(set);
    }
    assert!(sets.len() <= 4000);
    assert!(load.keys().all(|holder| holder.store().is_none()));
    let most = load.values().max().unwrap();
    assert!(load.len() == 2000 && *most <= 90, "the mean is 30, and the most {most}");
}

#[test]
fn stores_take_a_copy_only_where_the_holders_alone_would_be_less_safe() {
    let on_one_host = |number| Heartbeat { address: format!("host:{number}").into(), ..beat(number, number) };
    for (holders, stores) in [
        (Vec::new(), 3),
        (vec![beat(0, "a"), beat(1, "b")], 1),
        (vec![beat(0, "a"), beat(1, "a"), beat(2, "b")], 0),
        (Vec::from_iter((0..9).map(|number| beat(number, "a"))), 1),
        (Vec::from_iter((0..9).map(on_one_host)), 2),
    ] {
        let mut farm = Farm::new(holders);
        farm.hear_stores();
        let set = farm.draw(OpenVolume::default());
        assert_eq!((set.len(), set.iter().filter(|holder| holder.store().is_some()).count()), (3, stores));
    }
}

#[test]
fn a_writer_can_shun_a_minority_that_is_down_and_avoid_only_what_costs_nothing() {
    for format in [Format(14), Format::CURRENT] {
        let mut farm = Farm::of(3).under(format);
        let all = Vec::from_iter(farm.draw(OpenVolume::default()));
        let shun = |count: usize| OpenVolume {
            shun: all[..count].to_vec(),
            down: if format.has::<15>() { all[..count].to_vec() } else { Vec::new() },
            ..OpenVolume::default()
        };
        let avoid = OpenVolume { avoid: all.clone(), ..OpenVolume::default() };
        assert_eq!(Vec::from_iter(farm.draw(shun(1))), all[1..]);
        assert_eq!(Vec::from_iter(farm.draw(shun(2))), all[1..], "the one that failed last stays out");
        farm.add([beat(3, 3), beat(4, 4)]);
        assert_eq!(farm.draw(avoid.clone()).len(), 3);
        farm.add([beat(5, 5)]);
        assert!(farm.draw(avoid).iter().all(|holder| !all.contains(holder)));
    }
}

#[test]
fn full_holders_get_no_volume_until_they_have_room_again() {
    let mut farm = Farm::of(3);
    farm.beating[0].room_bytes = 0;
    farm.wait(0);
    assert_eq!(farm.draw(OpenVolume::default()).len(), 2);
    farm.beating[1].room_bytes = 0;
    farm.wait(0);
    assert!(matches!(farm.scenario.open_volume(OWNER, OpenVolume::default()), Err(Refusal::Full(_))));
    farm.beating.iter_mut().for_each(|beat| beat.room_bytes = 1);
    farm.wait(0);
    assert_eq!(farm.draw(OpenVolume::default()).len(), 3);
}

#[test]
fn the_one_store_that_an_unsafe_recovery_leaves_takes_volumes_until_holders_join() {
    let mut farm = Farm::of(0);
    farm.hear_stores();
    let imposed = farm.scenario.databases[MAP].map().after_unsafe_recovery(&[NodeId(2), NodeId(3)], 0).ok();
    farm.scenario.call(MAP, TendMap { imposed, ..TendMap::default() }).unwrap();
    farm.wait(10);
    let volume = farm.closed_volume();
    assert_eq!((farm.holders(volume).len(), farm.unsettled()), (1, 0));
    farm.add([beat(0, 0), beat(1, 1), beat(2, 2)]);
    farm.wait(10);
    assert_eq!((farm.holders(volume).len(), farm.unsettled()), (3, 1));
}

#[test]
fn heartbeats_reach_the_owners_only_with_news() {
    let mut farm = Farm::of(3);
    for (room_bytes, is_news) in [(1 << 40, false), ((1 << 40) - (1 << 30), false), (1 << 39, true)] {
        farm.scenario.call(MAP, Heartbeat { room_bytes, ..beat(0, 0) }).unwrap();
        assert_eq!(farm.scenario.deliver_one(MAP, OWNER), is_news);
    }
}

#[test]
fn reservations_share_the_room_and_lapse() {
    let mut farm =
        Farm::new((0..3).map(|it| Heartbeat { disk_bytes: 12 << 30, room_bytes: 10 << 30, ..beat(it, it) }));
    let reserve = |farm: &mut Farm, id, bytes: u64, left: u64| {
        farm.scenario.call(MAP, ReserveRoom { id, bytes: bytes << 30, left: left << 30 })
    };
    assert!(matches!(reserve(&mut farm, 1, 13, 13), Err(Refusal::TooLarge(_))));
    reserve(&mut farm, 1, 6, 6).unwrap();
    assert!(matches!(reserve(&mut farm, 2, 5, 5), Err(Refusal::Full(_))));
    reserve(&mut farm, 1, 6, 1).unwrap();
    assert!(reserve(&mut farm, 2, 7, 7).is_err(), "the two could never be on the disks together");
    reserve(&mut farm, 2, 5, 5).unwrap();
    reserve(&mut farm, 1, 6, 0).unwrap();
    farm.wait(30);
    assert!(reserve(&mut farm, 3, 6, 6).is_err() && reserve(&mut farm, 3, 5, 5).is_ok());
    farm.wait(UPLOAD_TICKS);
    reserve(&mut farm, 4, 10, 10).unwrap();
}

#[test]
fn a_credential_is_one_holder_at_a_time_and_not_many_in_all() {
    let mut farm = Farm::of(0);
    let serving = |farm: &Farm| {
        let holders = &farm.scenario.databases[MAP].holders;
        holders.holders.iter().filter(|(holder, _)| holders.stays(*holder)).count()
    };
    farm.hear_from(Role::Holder, 7, beat(0, 0)).unwrap();
    assert!(
        farm.hear_from(Role::Holder, 7, beat(1, 1))
            .unwrap_err()
            .is(HolderRefusal::CredentialInUse("holder-0".into()))
    );
    farm.wait(SILENT_TICKS + 20);
    let emptied = |key| Heartbeat { identity: Identity::Key(key), ..beat(1, 1) };
    for key in 1..MAX_HOLDERS_A_CREDENTIAL as u128 {
        farm.hear_from(Role::Holder, 7, emptied(key)).unwrap();
        assert_eq!(serving(&farm), 1);
    }
    assert!(farm.hear_from(Role::Holder, 7, emptied(999)).unwrap_err().is(HolderRefusal::CredentialWornOut));
    // A holder that has changed its credential is beyond the old one's reach.
    farm.hear_from(Role::Holder, 8, emptied(1)).unwrap();
    farm.hear_from(Role::Holder, 7, emptied(2)).unwrap();
    assert_eq!(serving(&farm), 2);
}

#[test]
fn a_writers_wishes_never_put_all_copies_on_one_machine() {
    let on_host =
        |number| Heartbeat { address: format!("host-{}:{number}", number / 2).into(), ..beat(number, "") };
    let mut farm = Farm::new((0..6).map(on_host));
    let [local @ .., _, _, _, _] = [0, 1, 2, 3, 4, 5].map(|number| Identity::Key(number).holder());
    let remote = Vec::from_iter((2..6).map(|number| Identity::Key(number).holder()));
    let drawn = farm.draw(OpenVolume { shun: remote.clone(), ..OpenVolume::default() });
    assert!(drawn.iter().any(|holder| !local.contains(holder)));

    remote.into_iter().for_each(|holder| _ = farm.silence(holder));
    farm.wait(SILENT_TICKS + 20);
    assert_eq!(farm.scenario.open_volume(OWNER, OpenVolume::default()).err(), Some(Refusal::Busy));
}

#[test]
fn a_large_disk_makes_room_for_only_one_copy() {
    for (disks, fits) in
        [(&[6, 6, 6, 900][..], 9), (&[0, 30, 30], 20), (&[6, 30, 900], 30), (&[30; 6], 60), (&[6, 900], 6)]
    {
        let with_disk = |(it, gib): (u128, u64)| Heartbeat {
            disk_bytes: gib << 30,
            room_bytes: gib << 30,
            ..beat(it, it)
        };
        let mut farm = Farm::new((0..).zip(disks.iter().copied()).map(with_disk));
        let mut reserve =
            |gib: u64| farm.scenario.call(MAP, ReserveRoom { id: 1, bytes: gib << 30, left: gib << 30 });
        assert!(matches!(reserve(fits + 1), Err(Refusal::TooLarge(_))), "{disks:?}");
        reserve(fits).unwrap();
    }
}

#[test]
fn a_slow_holder_costs_no_copy_zone_or_host_and_one_that_is_down_costs_no_zone() {
    for zones in ["aaabc", "aaaab", "abc", "aab", "aaaa"] {
        let mut farm = Farm::new((0..).zip(zones.chars()).map(|(number, zone)| beat(number, zone)));
        let all = Vec::from_iter(farm.beating.iter().map(|beat| beat.identity.holder()));
        let zone_of = |holder| zones.as_bytes()[all.iter().position(|&it| it == holder).unwrap()];
        let count_zones =
            |set: &BTreeSet<HolderId>| BTreeSet::from_iter(set.iter().map(|&it| zone_of(it))).len();
        let wanted_zones = count_zones(&all.iter().copied().collect()).min(2);
        for mask in 0..1 << all.len() {
            let shun = Vec::from_iter((0..all.len()).filter(|it| mask >> it & 1 == 1).map(|it| all[it]));
            let slow = farm.draw(OpenVolume { shun: shun.clone(), ..OpenVolume::default() });
            assert!(slow.len() == 3 && count_zones(&slow) >= wanted_zones, "{zones} {mask:b}");
            let down = farm.draw(OpenVolume { shun: shun.clone(), down: shun, ..OpenVolume::default() });
            assert!(down.len() >= 2 && count_zones(&down) >= wanted_zones, "{zones} {mask:b}");
        }
    }
}

#[test]
fn one_machine_is_one_host_under_any_address() {
    let on_machine = |number: u128| Heartbeat { host_id: 1 + number as u64 / 2, ..beat(number, "") };
    let mut farm = Farm::new((0..6).map(on_machine));
    for number in 0..50 {
        let wishes = OpenVolume {
            machine: format!("machine-{number}").into(),
            may_stripe: true,
            ..OpenVolume::default()
        };
        let set = farm.draw(wishes);
        let hosts = set.iter().map(|holder| farm.owner().holders.holders.get(holder).unwrap().host_id);
        assert_eq!((set.len(), BTreeSet::from_iter(hosts).len()), (3, 3));
    }
}

#[test]
fn more_copies_than_nodes_are_refused_and_too_few_nodes_are_reported() {
    let mut farm = Farm::of(1);
    let set =
        |farm: &mut Farm, volume_copies| farm.scenario.call(MAP, SetReplicas { replicas: 3, volume_copies });
    assert!(set(&mut farm, 5).unwrap_err().is(MapRefusal::TooManyCopies { copies: 5, nodes: 4 }));
    set(&mut farm, 4).unwrap();
    farm.hear_stores();
    assert!(!farm.owner().protection(None).lacks_holders);
    farm.set_state(Identity::Key(0).holder(), StoreState::Removed);
    assert!(farm.owner().protection(None).lacks_holders);
    set(&mut farm, 3).unwrap();
    farm.wait(0);
    assert!(!farm.owner().protection(None).lacks_holders);
}

#[test]
fn an_open_volume_with_too_many_copies_is_retired() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    assert!(farm.touch(volume));
    farm.scenario.call(MAP, SetReplicas { replicas: 3, volume_copies: 2 }).unwrap();
    farm.wait(0);
    assert!(!farm.touch(volume));
}

#[test]
fn a_store_that_moves_to_another_machine_counts_as_on_that_host() {
    let mut farm = Farm::of(0);
    farm.scenario
        .call(MAP, TendMap { addresses: vec![(NodeId(3), "store-1:2".into())], ..TendMap::default() })
        .unwrap();
    assert_eq!(farm.scenario.databases[MAP].map().stores[&NodeId(3)].host, "store-1");
}

#[test]
fn a_partitions_replicas_leave_a_machine_that_has_two_stores_under_different_names() {
    let stores = (1..=4).map(|node| Store::new(NodeId(node), &format!("name-{node}:1"), ""));
    let map = ClusterMap::bootstrap(stores.collect(), 3, 3, 0);
    let mut farm = Farm::of(0);
    farm.scenario.databases = map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect();
    let mut map_after = |machines: &[u64]| {
        for (node, &host_id) in (1..).zip(machines) {
            let beat = Heartbeat { identity: Identity::Store(NodeId(node)), host_id, ..beat(0, 0) };
            farm.hear_from(Role::Store, 0, beat).unwrap();
        }
        let header = Header { ticks: 10, ..*farm.scenario.databases[MAP].header() };
        farm.scenario.entry_with(MAP, header, Vec::<Call>::new());
        farm.scenario.databases[MAP].map().clone()
    };
    let hosts = |map: &ClusterMap| Vec::from_iter(map.stores.values().map(|it| it.host.to_string()));
    assert_eq!(map_after(&[1, 2, 3, 4]).version, map.version);
    let shared = map_after(&[1, 1, 3, 4]);
    assert_eq!(hosts(&shared), ["name-1", "name-1", "name-3", "name-4"]);
    let is_crowded = |replicas: &[NodeId]| replicas.contains(&NodeId(1)) && replicas.contains(&NodeId(2));
    assert!(shared.partitions.values().any(|it| is_crowded(&it.replicas) && it.moving.is_some()));
    assert_eq!(hosts(&map_after(&[1, 2, 3, 4])), hosts(&map));
}
