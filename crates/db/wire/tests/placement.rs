//! The planner, with leaders that report every step as done.

use std::collections::BTreeSet;
use tablestack_wire::cluster::{ClusterMap, Health, PartitionKind, Store, StoreState};
use tablestack_wire::membership::MoveReport;
use tablestack_wire::placement::{MOVES_AT_A_STORE, REBUILDS_AT_A_STORE};
use tablestack_wire::{Format, NodeId, PartitionId};

/// Each store is written as its zone and its host, a letter each.
fn bootstrap(places: &str, work: u16) -> ClusterMap {
    ClusterMap::bootstrap(places.split(' ').zip(1..).map(store).collect(), 3, work, 6)
}

fn store((place, number): (&str, u32)) -> Store {
    Store::new(NodeId(number), &format!("{place}:{number}"), &place[..1])
}

fn join(map: &mut ClusterMap, places: &str) {
    let numbered = places.split(' ').zip(map.stores.len() as u32 + 1..);
    map.stores.extend(numbered.map(|(place, number)| (NodeId(number), store((place, number)))));
}

fn edit(map: &mut ClusterMap, number: u32) -> &mut Store {
    map.stores.get_mut(&NodeId(number)).unwrap()
}

fn report(map: &mut ClusterMap) {
    for (partition, before) in map.partitions.clone() {
        let leader = *before.replicas.iter().find(|&node| map.stores[node].health == Health::Up).unwrap();
        map.advance(MoveReport {
            partition,
            configuration: before.configuration,
            leader,
            caught_up: before.learner(),
            ..MoveReport::default()
        });
    }
}

/// Returns how many replicas were copied, and checks the rules of every step on the way.
fn settle(map: &mut ClusterMap) -> usize {
    let mut copies = 0;
    for _ in 0..1000 {
        map.plan();
        if map.is_at_rest() {
            return copies;
        }
        let learners: Vec<_> = map.partitions.values().filter_map(|partition| partition.learner()).collect();
        assert!(
            learners.iter().all(|one| learners.iter().filter(|&it| it == one).count() <= MOVES_AT_A_STORE)
        );
        copies += learners.len();
        let before = map.clone();
        report(map);
        for (old, new) in before.partitions.values().zip(map.partitions.values()) {
            let [was, is] = [old, new].map(|it| it.replicas.iter().collect::<BTreeSet<_>>());
            assert_eq!(was.symmetric_difference(&is).count() as u64, new.configuration - old.configuration);
            assert!(new.configuration - old.configuration <= 1);
        }
    }
    panic!("it never comes to rest: {map:?}");
}

/// Each store's replicas and preferred leaderships, of all but the bulk partitions.
fn loads(map: &ClusterMap) -> (Vec<usize>, Vec<usize>) {
    let work = || map.partitions.values().filter(|it| it.kind != PartitionKind::Bulk);
    let load = |node| {
        (work().filter(|it| it.is_on(node)).count(), work().filter(|it| it.replicas[0] == node).count())
    };
    map.stores.keys().copied().map(load).unzip()
}

fn is_spread(map: &ClusterMap, by: impl Fn(&Store) -> &str, over: usize) -> bool {
    let places =
        |replicas: &[NodeId]| replicas.iter().map(|node| by(&map.stores[node])).collect::<BTreeSet<_>>();
    map.partitions.values().all(|partition| places(&partition.replicas).len() == over)
}

#[test]
fn a_new_cluster_is_spread_over_zones_and_then_hosts() {
    let map = bootstrap("aa ab ba bb ca cb", 23);
    assert!(is_spread(&map, |store| &store.zone, 3));
    assert_eq!(loads(&map).0, [12; 6]);

    let map = bootstrap("aa aa ab ab ba ba", 23);
    assert!(is_spread(&map, |store| &store.zone, 2) && is_spread(&map, |store| &store.host, 3));
}

#[test]
fn a_new_cluster_of_any_size_has_nothing_to_move() {
    for stores in 1..=12 {
        let bootstrapped = bootstrap(&vec!["aa"; stores].join(" "), 16);
        let mut map = bootstrapped.clone();
        map.plan();
        assert_eq!(map, bootstrapped);
    }
}

#[test]
fn doubling_the_stores_moves_half_of_the_replicas_and_no_more() {
    let mut map = bootstrap("aa ab ac", 23);
    join(&mut map, "ad ae af");
    assert_eq!(settle(&mut map), 30 * 3 / 2);
    assert_eq!(loads(&map), (vec![12; 6], vec![4; 6]));
}

#[test]
fn a_drained_store_ends_with_nothing_and_the_zones_stay_apart() {
    let mut map = bootstrap("aa ab ba bb ca cb", 23);
    let held = map.held_by(NodeId(1)).count();
    edit(&mut map, 1).state = StoreState::Draining;
    assert_eq!(settle(&mut map), held);
    assert_eq!(loads(&map).0, [0, 24, 12, 12, 12, 12]);
    assert!(is_spread(&map, |store| &store.zone, 3));
}

#[test]
fn a_silent_store_is_waited_for_and_a_dead_one_is_not() {
    let mut map = bootstrap("aa ab ac ad", 23);
    edit(&mut map, 2).health = Health::Silent;
    assert_eq!(settle(&mut map), 0);
    edit(&mut map, 2).health = Health::Dead;
    settle(&mut map);
    assert_eq!(loads(&map), (vec![24, 0, 24, 24], vec![8, 0, 8, 8]));
}

#[test]
fn a_silent_stores_leaderships_are_shared_out_once_it_is_excused() {
    let mut map = bootstrap("aa ab ac ad", 23);
    map.raise(Format::CURRENT);
    settle(&mut map);
    edit(&mut map, 2).health = Health::Silent;
    settle(&mut map);
    let (replicas, leaderships) = loads(&map);
    assert!(leaderships[1] > 0);
    let (&partition, it) = map.partitions.iter().find(|(_, it)| it.is_on(NodeId(2))).unwrap();
    let (configuration, absent) = (it.configuration, Some(NodeId(2)));
    map.advance(MoveReport { partition, configuration, absent, ..MoveReport::default() });
    map.plan();
    let (replicas_after, leaderships) = loads(&map);
    assert_eq!((replicas_after, leaderships[1]), (replicas, 0));
    // The map partition is not evened out with the others.
    assert!([0, 2, 3].iter().all(|&store| (7..=9).contains(&leaderships[store])), "{leaderships:?}");
}

#[test]
fn a_dead_store_keeps_its_replicas_while_there_is_nowhere_else() {
    let mut map = bootstrap("aa ab ac", 5);
    edit(&mut map, 1).health = Health::Dead;
    settle(&mut map);
    assert_eq!(loads(&map), (vec![6, 6, 6], vec![0, 3, 3]));
}

#[test]
fn a_move_is_turned_back_if_its_new_store_falls_silent_at_any_step() {
    for steps in 0..2 {
        let mut map = bootstrap("aa ab ac", 5);
        join(&mut map, "ad");
        map.plan();
        (0..steps).for_each(|_| report(&mut map));
        edit(&mut map, 4).health = Health::Silent;
        settle(&mut map);
        assert_eq!(loads(&map).0, [6, 6, 6, 0]);
    }
}

#[test]
fn a_report_on_another_configuration_changes_nothing() {
    let mut map = bootstrap("aa ab ac", 5);
    join(&mut map, "ad");
    map.plan();
    let (&partition, row) = map.partitions.iter().find(|(_, it)| it.moving.is_some()).unwrap();
    let late = MoveReport {
        partition,
        configuration: 0,
        leader: NodeId(4),
        caught_up: row.learner(),
        ..MoveReport::default()
    };
    assert!(map.advance(late));
    assert!(!map.advance(late));
}

#[test]
fn a_report_on_a_move_that_was_given_up_does_not_advance_the_next() {
    let mut map = bootstrap("aa ab ac", 5);
    join(&mut map, "ad");
    map.plan();
    let (&partition, row) = map.partitions.iter().find(|(_, it)| it.moving.is_some()).unwrap();
    let late = MoveReport {
        partition,
        configuration: 0,
        leader: NodeId(1),
        caught_up: row.learner(),
        ..MoveReport::default()
    };
    for health in [Health::Dead, Health::Up] {
        edit(&mut map, 4).health = health;
        map.plan();
    }
    assert!(!map.advance(late));
}

#[test]
fn a_drain_waits_for_a_silent_store_rather_than_put_two_replicas_in_one_zone() {
    let mut map = bootstrap("aa ba ca", 5);
    map.raise(Format::CURRENT);
    join(&mut map, "ab bb");
    (edit(&mut map, 1).state, edit(&mut map, 4).health) = (StoreState::Draining, Health::Silent);
    assert_eq!(settle(&mut map), 0);
    for (health, zones) in [(Health::Up, 3), (Health::Dead, 2)] {
        let mut map = map.clone();
        edit(&mut map, 4).health = health;
        settle(&mut map);
        assert!(map.held_by(NodeId(1)).count() == 0 && is_spread(&map, |store| &store.zone, zones));
    }
}

#[test]
fn every_step_of_a_move_survives_any_zone_with_any_odd_number_of_voters() {
    for copies in [3, 5, 7] {
        let places = ["aa", "ba", "ca"].into_iter().cycle().zip(1..).map(store);
        let mut map = ClusterMap::bootstrap(places.take(copies).collect(), copies, 8, 0);
        map.raise(Format::CURRENT);
        join(&mut map, "ab bb cb");
        edit(&mut map, 1).state = StoreState::Draining;
        map.plan();
        while !map.is_at_rest() {
            Format::CURRENT.during(|| report(&mut map));
            map.plan();
            for (partition, zone) in
                map.partitions.values().flat_map(|it| ["a", "b", "c"].map(|zone| (it, zone)))
            {
                assert!(partition.can_commit_with(|node| map.stores[&node].zone != zone), "{partition:?}");
            }
            assert!(map.is_sound());
        }
        assert_eq!(map.held_by(NodeId(1)).count(), 0);
    }
}

#[test]
fn what_one_store_leads_is_shared_out_when_it_fails() {
    let map = bootstrap("aa ab ac", 23);
    let led = || map.partitions.values().filter(|it| it.replicas[0] == NodeId(1));
    assert_eq!(
        [2, 3].map(|transferee| led().filter(|it| it.replicas[1] == NodeId(transferee)).count()),
        [5, 5]
    );
}

#[test]
fn spare_partitions_come_into_use_as_stores_join_and_every_store_leads_some() {
    let stores = "aa bb cc".split(' ').zip(1..).map(store).collect();
    let mut map = ClusterMap::bootstrap_with_spares(stores, 3, (16, 48), 0);
    for (joining, in_use) in [("dd ee ff", 16), ("gg hh ii jj", 20), ("kk ll mm nn oo pp", 32)] {
        join(&mut map, joining);
        settle(&mut map);
        assert_eq!(map.fit_for_new_work(PartitionKind::Work).len(), in_use);
        for node in map.stores.keys() {
            let replicas = || map.in_use().map(|id| &map.partitions[&id].replicas);
            let [held, led] = [
                replicas().filter(|it| it.contains(node)).count(),
                replicas().filter(|it| it[0] == *node).count(),
            ];
            assert!(held.abs_diff(3 * in_use / map.stores.len()) <= 1, "{node:?} holds {held} of {in_use}");
            assert!(led.abs_diff(in_use / map.stores.len()) <= 1, "{node:?} leads {led} of {in_use}");
        }
    }
}

#[test]
fn a_restore_into_fewer_stores_moves_no_key_and_leaves_no_partition_with_work_spare() {
    let cluster = |stores: u32, in_use: u16| {
        ClusterMap::bootstrap_with_spares(
            (1..=stores).map(|number| store(("aa", number))).collect(),
            3,
            (in_use, 64 - in_use),
            0,
        )
    };
    let (mut origin, mut restored) = (cluster(9, 18), cluster(3, 16));
    join(&mut origin, "bb cc");
    restored.place_rows_like(&origin);
    assert_eq!(restored.in_use().count(), 22);
    assert!(["a", "b", "c", "d"].iter().all(|key| restored.home_of(key) == origin.home_of(key)));
}

fn shared_pairs(map: &ClusterMap) -> usize {
    let pairs = map.in_use().map(|id| &map.partitions[&id].replicas).flat_map(|replicas| {
        replicas.iter().flat_map(|one| replicas.iter().filter(move |&it| it > one).map(move |it| (one, it)))
    });
    BTreeSet::from_iter(pairs).len()
}

#[test]
fn a_new_cluster_has_few_pairs_of_stores_that_share_a_partition() {
    for (count, zones, most) in
        [(6, 3, 6), (9, 3, 9), (9, 5, 9), (12, 4, 12), (16, 1, 32), (16, 4, 36), (32, 5, 75)]
    {
        // Each zone's stores are listed together.
        let place = |number: u32| {
            let zone = ((number - 1) * zones / count).to_string();
            Store::new(NodeId(number), &format!("host{number}:1"), &zone)
        };
        let in_use = (2 * count as u16).max(16);
        let mut map =
            ClusterMap::bootstrap_with_spares((1..=count).map(place).collect(), 3, (in_use, 64 - in_use), 0);
        let before = shared_pairs(&map);
        map.group_replicas();
        println!("{count} stores in {zones} zones: {before} pairs, and {} in groups", shared_pairs(&map));
        assert!(shared_pairs(&map) <= most, "{count} stores in {zones} zones have {}", shared_pairs(&map));
        assert!(map.is_sound() && is_spread(&map, |store| &store.zone, zones.min(3) as usize));
        map.raise(Format::CURRENT);
        assert_eq!(settle(&mut map), 0);
    }
}

#[test]
fn every_step_between_odd_numbers_of_replicas_survives_any_zone() {
    let mut map = bootstrap("aa ab ac ba bb bc ca cb cc", 23);
    map.raise(Format::CURRENT);
    for copies in [5, 9, 7, 3, 7, 5, 3] {
        map.copies = copies;
        map.plan();
        while !map.is_at_rest() {
            for (id, it) in map.partitions.clone() {
                let leader = *it.replicas.iter().find(|node| !it.leavers().contains(node)).unwrap();
                let (configuration, caught_up) = (it.configuration, it.awaited().next());
                let report =
                    MoveReport { partition: id, configuration, leader, caught_up, ..MoveReport::default() };
                Format::CURRENT.during(|| map.advance(report));
            }
            map.plan();
            assert!(map.is_sound());
            for (partition, zone) in
                map.partitions.values().flat_map(|it| ["a", "b", "c"].map(|zone| (it, zone)))
            {
                assert!(partition.can_commit_with(|node| map.stores[&node].zone != zone), "{partition:?}");
            }
        }
        assert!(map.partitions.values().all(|it| it.replicas.len() == usize::from(copies)));
    }
}

#[test]
fn three_voters_wait_for_two_more_and_five_drop_the_dead() {
    let mut map = bootstrap("aa ab ba bb ca", 5);
    map.raise(Format::CURRENT);
    (map.copies, edit(&mut map, 1).health) = (5, Health::Silent);
    map.plan();
    assert!(map.partitions.values().all(|it| it.stores().count() != 4));

    let mut map = ClusterMap::bootstrap("aa ab ba bb ca".split(' ').zip(1..).map(store).collect(), 5, 5, 0);
    map.raise(Format::CURRENT);
    (map.copies, edit(&mut map, 5).health) = (3, Health::Dead);
    map.plan();
    assert!(map.partitions.values().all(|it| it.change().1.contains(&NodeId(5))));
    edit(&mut map, 1).health = Health::Silent;
    map.plan();
    assert!(map.partitions.values().all(|it| !it.is_changing() || it.change().1.contains(&NodeId(1))));
}

#[test]
fn a_dead_store_is_rebuilt_from_many_at_once_and_a_drain_is_not() {
    for (health, at_once) in [(Health::Dead, REBUILDS_AT_A_STORE), (Health::Up, MOVES_AT_A_STORE)] {
        let mut map =
            ClusterMap::bootstrap("aa ba ca da ea".split(' ').zip(1..).map(store).collect(), 5, 23, 0);
        map.raise(Format::CURRENT);
        join(&mut map, "ab");
        (edit(&mut map, 1).health, edit(&mut map, 1).state) = (health, StoreState::Draining);
        map.plan();
        assert_eq!(map.held_by(NodeId(6)).count(), at_once);
    }
}

#[test]
fn the_stores_of_a_new_cluster_lead_equally_many_work_partitions() {
    for (count, zones, copies) in
        (3..=32).flat_map(|n| [(n, 1, 3), (n, n, 3), (n, 3, 3), (n, 5, 3), (n, 5, 5)])
    {
        let place = |n: u32| Store::new(NodeId(n), &format!("host{n}:1"), &format!("zone{}", n % zones));
        let in_use = (2 * count as u16).max(16);
        let stores = (1..=count).map(place).collect();
        let mut map = ClusterMap::bootstrap_with_spares(stores, copies, (in_use, 64 - in_use), 0);
        map.group_replicas();
        map.raise(Format::CURRENT);
        settle(&mut map);
        let leads = |node: &NodeId| {
            (1..=in_use).filter(|&id| map.partitions[&PartitionId(id)].replicas[0] == *node).count()
        };
        let counts = Vec::from_iter(map.stores.keys().map(leads));
        let gap = counts.iter().max().unwrap() - counts.iter().min().unwrap();
        assert!(gap <= 1, "{count} stores in {zones} zones, {copies} copies: {counts:?}");
    }
}

#[test]
fn a_resize_waits_for_a_silent_store_rather_than_give_one_zone_half_of_the_voters() {
    for (places, before, after) in [("aa ab ac bd be cf", 3, 5), ("aa ab bc bd ce", 5, 3)] {
        let mut map = ClusterMap::bootstrap(places.split(' ').zip(1..).map(store).collect(), before, 8, 0);
        map.raise(Format::CURRENT);
        map.copies = after;
        let resizing = |mut map: ClusterMap, health| {
            edit(&mut map, 5).health = health;
            map.plan();
            let resized =
                map.partitions.values().filter(|it| it.resizing.is_some()).map(|it| it.destination());
            let in_zone =
                |voters: &[NodeId], zone| voters.iter().filter(|it| map.stores[it].zone == zone).count();
            Vec::from_iter(resized.map(|it| 2 * in_zone(&it, "a").max(in_zone(&it, "b")) > it.len()))
        };
        assert!(!resizing(map.clone(), Health::Silent).contains(&true));
        assert!(resizing(map.clone(), Health::Up).contains(&false));
        assert!(resizing(map, Health::Dead).contains(&true));
    }
}
