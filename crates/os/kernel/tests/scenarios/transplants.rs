//! What a restore makes of a backup's rows.

use crate::holders::{Farm, OWNER, beat};
use crate::scenario::MAP;
use tablestack_engine::volumes::restore::Destinations;
use tablestack_protocol::backup::{CloseForRestore, Plan, PlanRestore};
use tablestack_protocol::cluster::{ClusterMap, FolderId};
use tablestack_protocol::holders::Identity;
use tablestack_protocol::volumes::{Span, VolumeId};
use tablestack_protocol::{Format, NodeId, PartitionId, codec};

/// For a cluster whose holders have the keys 10 to 13. The last is alone in its zone.
fn plan_for(mut origin: ClusterMap) -> Plan {
    let mut new = Farm::new((10..14).map(|key| beat(key, key / 13)));
    origin.bootstrap_folders.insert(NodeId(1), FolderId(1));
    origin.raise(Format::CURRENT);
    let call = PlanRestore { origin, term: 0, block_bytes: 0, is_trial: true };
    codec::decode(&new.scenario.call(MAP, call).unwrap()).unwrap()
}

fn restore(farm: &mut Farm) {
    let plan = plan_for(farm.scenario.databases[MAP].map().clone());
    farm.scenario.databases.iter_mut().for_each(|database| database.transplant(&plan));
    farm.scenario.drain(&[MAP, OWNER]);
}

#[test]
fn news_of_an_old_holder_that_was_on_its_way_does_not_reach_the_restored_cluster() {
    let mut farm = Farm::of(3);
    farm.scenario.call(MAP, beat(7, 7)).unwrap();
    restore(&mut farm);
    let mut new = [10, 11, 12, 13].map(|key| Identity::Key(key).holder());
    new.sort();
    assert_eq!(Vec::from_iter(farm.owner().holders.holders.iter().map(|&(holder, _)| holder)), new);
}

#[test]
fn a_restored_owner_knows_that_the_cluster_has_two_zones() {
    let mut farm = Farm::of(3);
    restore(&mut farm);
    let in_one_zone = (10..13).map(|key| Identity::Key(key).holder());
    assert_eq!(farm.owner().holders.crowding(in_one_zone, 3), 1);
}

#[test]
fn each_partition_keeps_its_own_count_of_unsafe_recoveries() {
    let mut origin = Farm::of(3).scenario.databases[MAP].map().clone();
    origin.partitions.get_mut(&PartitionId(1)).unwrap().unsafe_recoveries = 1;
    let counts = Vec::from_iter(plan_for(origin).map.partitions.values().map(|it| it.unsafe_recoveries));
    assert_eq!(counts, [0, 1]);
}

#[test]
fn a_repeated_restore_plans_with_the_room_that_the_first_had() {
    let mut farm = Farm::of(3);
    let mut origin = farm.scenario.databases[MAP].map().clone();
    origin.bootstrap_folders.insert(NodeId(1), FolderId(1));
    let call = PlanRestore { origin, term: 0, block_bytes: 1 << 39, is_trial: false };
    let plan = |farm: &mut Farm, attempt| {
        farm.scenario.call(MAP, CloseForRestore::Close(attempt)).unwrap();
        codec::decode::<Plan>(&farm.scenario.call(MAP, call.clone()).unwrap()).unwrap().holders
    };
    let first = plan(&mut farm, 1);
    farm.beating.iter_mut().for_each(|beat| beat.room_bytes = 0);
    farm.wait(10);
    assert_eq!(plan(&mut farm, 2), first);
}

#[test]
fn a_restore_does_not_fit_once_only_one_host_has_room() {
    let mut plan = plan_for(Farm::of(3).scenario.databases[MAP].map().clone());
    plan.holders[..3].iter_mut().for_each(|(_, row)| row.address = "large:1".into());
    let mut room =
        plan.holders.iter().map(|&(holder, _)| holder).zip([9, 9, 9, 1].map(|pages| pages * 4096)).collect();
    let mut destinations = Destinations::of(&plan);
    let fit = |serial| {
        destinations.fit(
            VolumeId { owner: PartitionId(1), serial, lock: 1 },
            &[Span { len: 1, ..Span::default() }],
            &mut room,
        )
    };
    assert_eq!([1, 2].map(fit), [true, false]);
}
