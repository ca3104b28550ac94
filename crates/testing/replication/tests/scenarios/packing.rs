//! Rows that are in use stay unpacked, unless memory is short.

use crate::calls::short_of_disk;
use crate::cluster::{Cluster, seconds};
use crate::{A, HOME};
use std::time::Duration;
use tablestack_engine::Room;
use tablestack_protocol::cluster::Resource;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_replica::{Config, Shortage};
use tablestack_tables::{SWELLING_BYTES, weigh_unpacking};

#[test]
fn a_shortage_of_disk_packs_nothing_and_hides_none_of_memory() {
    let mut cluster = Cluster::of(3);
    cluster.save(A, "word");
    let mut unpacked_with = |shortages: &[Shortage]| {
        cluster.replica_thread(A).set_shortage(shortages.iter().copied());
        weigh_unpacking(|| cluster.run(seconds(3.0))).1
    };
    let disk = Shortage { severe: true, ..short_of_disk(A) };
    assert_eq!(unpacked_with(&[disk]), 0);
    assert!(unpacked_with(&[disk, Shortage { of: Resource::Memory, ..short_of_disk(A) }]) > 0);
}

#[test]
fn a_store_that_is_nearly_full_packs_and_saves_its_changed_rows_before_it_is_short() {
    let packs_and_saves = |now| {
        let mut cluster = Cluster::of(1);
        let room = Room { now, assured: 1 << 30, disk_is_short: false, disk_left: None };
        cluster.replica_thread(A).set_room(room);
        cluster.replica_thread(A).set_evict_after(Duration::ZERO);
        let write = |cluster: &mut Cluster, round| {
            let path = |number| format!("/{number:03}-{round}-{}", "x".repeat(200)).parse().unwrap();
            let ops =
                (0..1_000).map(|number| FileOp::MakeDirectory { path: path(number), existing_ok: false });
            let call = cluster.call(A, HOME, Transact { ops: ops.collect() }, &[]);
            cluster.answer(call).unwrap();
            cluster.run(seconds(0.25));
        };
        let ((), unpacked) = weigh_unpacking(|| (0..20).for_each(|round| write(&mut cluster, round)));
        (unpacked > 0, cluster.disk(A, HOME).checkpoint.is_some())
    };
    assert_eq!(packs_and_saves(1 << 30), (true, true));
    assert_eq!(packs_and_saves(2 << 30), (false, false));
}

/// Each entry uses rows all over the tables, which begin packed.
#[test]
fn packed_tables_warm_up_under_large_entries_if_there_is_room() {
    let unpacked_by_the_third_entry = |room| {
        let mut cluster = Cluster::with(1, Config { entry_growth_bytes: 4 << 20, ..Config::default() });
        cluster.replica_thread(A).set_room(Room {
            now: room,
            assured: room,
            disk_is_short: false,
            disk_left: None,
        });
        let make = |cluster: &mut Cluster, names: &mut dyn Iterator<Item = (u32, u32)>| {
            let calls = Vec::from_iter(names.map(|(number, round)| {
                let path = format!("/{number:06}-{round}-{}", "x".repeat(200)).parse().unwrap();
                cluster.call(
                    A,
                    HOME,
                    Transact { ops: vec![FileOp::MakeDirectory { path, existing_ok: false }] },
                    &[],
                )
            }));
            calls.into_iter().for_each(|call| drop(cluster.answer(call).unwrap()));
        };
        for thousand in 0..30 {
            make(&mut cluster, &mut (0..1_000).map(|number| (thousand * 1_000 + number, 0)));
        }
        cluster.replica_thread(A).set_shortage(Some(Shortage { of: Resource::Memory, ..short_of_disk(A) }));
        cluster.run(seconds(3.0));
        cluster.replica_thread(A).set_shortage(None);
        cluster.run(seconds(1.0));
        let unpacked = [1, 2, 3].map(|round| {
            weigh_unpacking(|| make(&mut cluster, &mut (0..1_000).map(|number| (30 * number, round)))).1
        });
        unpacked[2]
    };
    assert!(unpacked_by_the_third_entry(8 << 20) > SWELLING_BYTES);
    assert_eq!(unpacked_by_the_third_entry(8 << 30), 0);
}

#[test]
fn entries_get_shorter_while_their_rows_must_be_unpacked() {
    let mut cluster = Cluster::of(1);
    let ask = |cluster: &mut Cluster, name: String| {
        let ops = vec![FileOp::MakeDirectory { path: name.parse().unwrap(), existing_ok: false }];
        cluster.call(A, HOME, Transact { ops }, &[])
    };
    for thousand in 0..60 {
        let names = (0..1_000).map(|number| format!("/{:06}-{}", thousand * 1_000 + number, "x".repeat(200)));
        let calls = Vec::from_iter(names.map(|name| ask(&mut cluster, name)));
        calls.into_iter().for_each(|call| drop(cluster.answer(call).unwrap()));
    }
    cluster.replica_thread(A).set_shortage(Some(Shortage { of: Resource::Memory, ..short_of_disk(A) }));
    cluster.run(seconds(3.0));
    cluster.replica_thread(A).set_shortage(None);
    let most_in_a_poll = [1, 2].map(|round| {
        let names = (0..1_000).map(|number| format!("/{:06}-{round}", 60 * number));
        let calls = Vec::from_iter(names.map(|name| ask(&mut cluster, name)));
        let mut most = 0;
        while !calls.iter().all(|call| cluster.answers.contains_key(call)) {
            most = most.max(weigh_unpacking(|| cluster.step()).1);
        }
        most
    });
    assert!(most_in_a_poll[0] > 4 * SWELLING_BYTES, "{most_in_a_poll:?}");
    assert!(most_in_a_poll[1] < 2 * SWELLING_BYTES, "{most_in_a_poll:?}");
}
