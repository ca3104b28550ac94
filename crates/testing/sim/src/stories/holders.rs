//! Large files while their volumes move, are harmed, or outlive a part of their owner's history.

use super::{links, processes, tell_with, with_tcp};
use crate::sim::Sim;
use crate::unsafe_recovery::{DELIBERATION, recover};
use crate::workers::Workers;
use crate::workloads::path;
use crate::{Climate, Scenario};
use futures::{SinkExt, StreamExt};
use std::time::Duration;
use tablestack_client::files::{Unreadable, WriteOptions};
use tablestack_client::submit::{Pace, submit};
use tablestack_client::{Client, Result};
use tablestack_protocol::admin::SetStoreState;
use tablestack_protocol::cluster::StoreState;
use tablestack_protocol::content::checksum;
use tablestack_protocol::frames::{Ask, BlockAt, Request};
use tablestack_protocol::holders::{GetProtection, HolderRefusal, ListHolders, SetHolderState};
use tablestack_protocol::volumes::{GetSites, Secret, VolumeId};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_sim_core::checks::await_protection;
use tablestack_sim_core::world::Endpoint;
use tokio::time::sleep;

pub(super) const WORK: PartitionId = PartitionId(1);
/// Longer than a holder takes to hear of a change, and to act on it.
pub(super) const REVIEWS: Duration = Duration::from_secs(15);

pub(super) fn with_holders(replicas: usize, holders: u32) -> impl FnOnce(Scenario) -> Scenario {
    move |scenario| Scenario { replicas, holders, climate: Climate::Storm, ..with_tcp(scenario) }
}

fn bytes_of(name: &str) -> Vec<u8> {
    name.as_bytes().repeat(100_000)
}

async fn write(client: &Client, name: &str) {
    client.files().write(&path(name), &bytes_of(name)[..], WriteOptions::default()).await.unwrap();
}

async fn read(client: &Client, name: &str) -> Result<()> {
    assert!(client.files().read(&path(name)).await? == bytes_of(name), "{name} has other bytes");
    Ok(())
}

/// The holders that have any bytes.
pub(super) fn in_use(sim: &Sim) -> Vec<Endpoint> {
    let world = sim.world();
    world.serving_holders().filter(|&place| world.volumes(place).bytes() > 0).collect()
}

pub(super) async fn set_state(sim: &Sim, client: &Client, place: Endpoint, state: StoreState) {
    let holder = sim.world().holder(place).id();
    client.call(PartitionId::MAP, SetHolderState { holder, state, accepts_loss: false }).await.unwrap();
}

#[test]
fn an_only_copy_is_read_without_fail_while_it_moves_back_and_forth() {
    tell_with(with_holders(1, 2), async |sim, client| {
        write(&client, "/file").await;
        let file = client.files().open(&path("/file")).await.unwrap();
        await_protection(sim).await;
        for _ in 0..6 {
            let [old] = in_use(sim)[..] else { panic!("{:?}", in_use(sim)) };
            set_state(sim, &client, old, StoreState::Draining).await;
            while in_use(sim).contains(&old) {
                assert_eq!(file.read(0..5).await.unwrap(), b"/file");
                sleep(Duration::from_millis(20)).await;
            }
            set_state(sim, &client, old, StoreState::Active).await;
        }
        read(&client, "/file").await.unwrap();
    });
}

#[test]
fn rot_in_two_copies_at_once_is_mended_without_any_reader() {
    tell_with(with_holders(3, 3), async |sim, client| {
        for name in ["/a", "/b", "/c"] {
            write(&client, name).await;
        }
        await_protection(sim).await;
        for _ in 0..4 {
            for place in &in_use(sim)[..2] {
                sim.world().rot(*place);
            }
            await_protection(sim).await;
        }
        for name in ["/a", "/b", "/c"] {
            read(&client, name).await.unwrap();
        }
    });
}

#[test]
fn a_lost_block_names_its_file_harms_no_neighbour_and_is_whole_again_when_a_disk_returns() {
    tell_with(with_holders(3, 4), async |sim, client| {
        write(&client, "/early").await;
        let places = in_use(sim);
        let copies = Vec::from_iter(places.iter().map(|&place| sim.world().volumes(place).clone()));
        write(&client, "/late").await;
        await_protection(sim).await;
        let unplugged = sim.world().volumes(places[0]).clone();
        for (&place, copy) in places.iter().zip(copies) {
            sim.world().roll_back_holder(place, copy);
            sim.world().restart_holder(place);
        }
        sleep(REVIEWS).await;
        let error = read(&client, "/late").await.unwrap_err();
        assert!(error.named::<Unreadable>().is_some() && error.to_string().contains("/late"), "{error}");

        // The neighbour still gets its third copy back.
        sim.world().replace_holder(places[1]);
        sim.world().restart_holder(places[1]);
        sleep(2 * REVIEWS).await;
        read(&client, "/early").await.unwrap();
        assert_eq!(in_use(sim).len(), 3);

        sim.world().roll_back_holder(places[0], unplugged);
        sim.world().restart_holder(places[0]);
        await_protection(sim).await;
        read(&client, "/late").await.unwrap();
    });
}

/// The drained holder is away while `harm` loses a block. It may be erased once it says so, and the owner agrees.
pub(super) async fn lose_a_block_behind(sim: &Sim, client: &Client, away: Endpoint, harm: impl FnOnce()) {
    let cut = links(&[away], &super::stores(sim));
    let holder = sim.world().holder(away).id();
    let site = client.read(WORK, GetSites { holders: vec![holder] }).await.unwrap().remove(0);
    let protection = async || client.read(WORK, GetProtection { holder: Some(holder) }).await.unwrap();
    sim.world().network.cut(&cut);
    set_state(sim, client, away, StoreState::Draining).await;
    sleep(REVIEWS).await;
    assert_eq!(protection().await.held, 0);
    harm();
    sleep(2 * REVIEWS).await;
    assert_eq!((protection().await.held, protection().await.with_lost_blocks), (0, 1));
    assert_ne!(client.is_spent(&site, REVIEWS).await, Some(true));

    sim.world().network.mend(&cut);
    let began = sim.now();
    while client.is_spent(&site, REVIEWS).await != Some(true) || protection().await.held > 0 {
        assert!(sim.now() - began < 4 * REVIEWS, "the drain never ends");
        sleep(Duration::from_millis(1)).await;
    }
    sim.world().replace_holder(away);
}

#[test]
fn a_drained_holder_that_returns_is_not_spent_until_its_last_copy_is_taken_or_found_bad() {
    for is_intact in [true, false] {
        tell_with(with_holders(3, 4), async |sim, client| {
            sleep(REVIEWS).await;
            write(&client, "/early").await;
            let away = in_use(sim)[0];
            let early = sim.world().volumes(away).clone();
            write(&client, "/late").await;
            await_protection(sim).await;
            let harm = || {
                for place in in_use(sim).into_iter().filter(|&it| it != away || !is_intact) {
                    sim.world().roll_back_holder(place, early.clone());
                    sim.world().restart_holder(place);
                }
            };
            lose_a_block_behind(sim, &client, away, harm).await;
            read(&client, "/early").await.unwrap();
            assert_eq!(read(&client, "/late").await.is_ok(), is_intact);
        });
    }
}

#[test]
fn a_volume_that_moved_in_the_time_that_an_unsafe_recovery_loses_is_found_on_its_new_holders() {
    tell_with(with_holders(3, 6), async |sim, client| {
        let client = client.with_timeout(Duration::from_secs(60));
        write(&client, "/file").await;
        await_protection(sim).await;
        let (old, lost, survivor) = (in_use(sim), vec![NodeId(1), NodeId(2)], NodeId(3));
        let cut = sim.around(Endpoint::Store(survivor), true);
        sim.world().network.cut(&cut);
        for &place in &old {
            set_state(sim, &client, place, StoreState::Draining).await;
        }
        while old.iter().any(|place| in_use(sim).contains(place)) {
            sleep(Duration::from_millis(100)).await;
        }
        lost.iter().for_each(|&node| sim.world().crash(node, true));
        sim.world().network.mend(&cut);
        sleep(DELIBERATION).await;
        recover(sim, lost, &[]).await;
        // The recovery may have ended with a crash of the leader.
        let ended_at = sim.now();
        while sim.world().leader(WORK).is_none() {
            assert!(sim.now() - ended_at < Duration::from_secs(2), "no leader was elected");
            sleep(Duration::from_millis(10)).await;
        }
        sleep(REVIEWS).await;
        read(&client, "/file").await.unwrap();
        await_protection(sim).await;
    });
}

#[test]
fn a_file_that_was_deleted_in_the_time_that_an_unsafe_recovery_loses_is_lost_until_it_is_deleted_again() {
    tell_with(with_holders(3, 4), async |sim, client| {
        let client = client.with_timeout(Duration::from_secs(60));
        write(&client, "/file").await;
        await_protection(sim).await;
        let (lost, cut) = (vec![NodeId(1), NodeId(2)], sim.around(Endpoint::Store(NodeId(3)), true));
        sim.world().network.cut(&cut);
        client.files().delete(&path("/file"), false).await.unwrap();
        while !in_use(sim).is_empty() {
            sleep(Duration::from_millis(100)).await;
        }
        lost.iter().for_each(|&node| sim.world().crash(node, true));
        sim.world().network.mend(&cut);
        sleep(DELIBERATION).await;
        recover(sim, lost, &[]).await;
        let error = read(&client, "/file").await.unwrap_err();
        assert!(error.named::<Unreadable>().is_some() && error.to_string().contains("/file"), "{error}");
        sleep(REVIEWS).await;
        let lost = async || client.read(WORK, GetProtection::default()).await.unwrap().with_lost_blocks;
        assert_eq!(lost().await, 1);
        client.files().delete(&path("/file"), false).await.unwrap();
        sleep(REVIEWS).await;
        assert_eq!(lost().await, 0);
    });
}

#[test]
fn a_client_that_is_cut_from_all_separate_holders_reads_and_writes_through_the_stores() {
    tell_with(with_holders(3, 3), async |sim, client| {
        let client = client.with_timeout(Duration::from_secs(30));
        write(&client, "/file").await;
        let holders = in_use(sim);
        assert!(holders.iter().all(|place| !matches!(place, Endpoint::Store(_))));
        let cut = links(&processes(sim), &holders);
        sim.world().network.cut(&cut);
        read(&client, "/file").await.unwrap();
        let began = sim.now();
        read(&client, "/file").await.unwrap();
        assert!(sim.now() - began < Duration::from_millis(300), "it has tried the direct way again");
        write(&client, "/other").await;
        read(&client, "/other").await.unwrap();
    });
}

#[test]
fn a_holder_keeps_no_volume_whose_name_a_writer_has_invented() {
    tell_with(with_holders(3, 3), async |sim, client| {
        write(&client, "/file").await;
        let (place, secret) = (in_use(sim)[0], Secret(1));
        let size = || sim.world().volumes(place).bytes();
        let (before, holder) = (size(), sim.world().holder(place).id());
        let mut connection = sim.plug(processes(sim)[0]).connect(&place.address()).await.unwrap();
        // A serial number that is in use, one that is far off, and partitions that own nothing.
        for (owner, serial) in [(1, 1), (1, 1 << 50), (0, 1), (999, 1)] {
            let volume = VolumeId { owner: PartitionId(owner), serial, lock: secret.lock() };
            let blocks = vec![BlockAt::new(0, checksum(b"junk"), "junk".into())];
            let ask = Ask::Put { holder, volume, secret, blocks };
            connection.requests.send(Request { id: 0, stamp: Default::default(), ask }).await.unwrap();
            connection.responses.next().await.unwrap().unwrap();
        }
        assert!(size() > before);
        sleep(REVIEWS).await;
        assert_eq!(size(), before);
    });
}

#[test]
fn one_holder_of_ten_that_stutters_costs_a_job_little() {
    const CHAINS: usize = 24;
    let [calm, stuttering] = [false, true].map(|stutters| {
        let mut took = Duration::ZERO;
        let scenario = |scenario| Scenario { work_partitions: 4, ..with_holders(3, 10)(scenario) };
        tell_with(scenario, async |sim, client| {
            let _workers = Workers::start(sim);
            let task = |number: usize| {
                let earlier = Vec::from_iter(number.checked_sub(CHAINS).map(|it| format!("/d/{it}")));
                let id = format!("/d/{number}");
                let writes = [serde_json::json!({"path": id, "bytes": 100_000})];
                let sim = serde_json::json!({"sleep_ms": 100, "reads": earlier, "writes": writes, "deletes": earlier});
                format!("{}\n", serde_json::json!({"id": id, "group": format!("{}", number % CHAINS), "after": earlier, "sim": sim}))
            };
            let (file, began) = (String::from_iter((0..CHAINS * 80).map(task)), sim.now());
            let job = submit(&client, "job", file.as_bytes(), Pace::default()).await.unwrap();
            let stutter = async {
                loop {
                    sim.world().network.pause(Endpoint::Holder(1), Duration::from_millis(900));
                    sleep(Duration::from_secs(1)).await;
                }
            };
            tokio::select! {
                biased;
                ended = client.jobs().wait(&job, |_| {}) => drop(ended.unwrap()),
                () = stutter, if stutters => {}
            }
            took = sim.now() - began;
            assert_eq!(client.jobs().get("job").await.unwrap().progress.done as usize, CHAINS * 80);
        });
        took
    });
    assert!(calm.div_duration_f64(stuttering) > 0.9, "{calm:?} against {stuttering:?}");
}

#[test]
fn a_workers_first_files_of_middle_size_go_to_separate_holders() {
    for holders in [0, 3] {
        tell_with(with_holders(3, holders), async |sim, client| {
            sleep(REVIEWS).await;
            let _workers = Workers::start(sim);
            let line = br#"{"id":"t","sim":{"writes":[{"path":"/middle","bytes":49152}]}}"#;
            let job = submit(&client, "job", line, Pace::default()).await.unwrap();
            assert_eq!(client.jobs().wait(&job, |_| {}).await.unwrap().progress.done, 1);
            assert_eq!(in_use(sim), Vec::from_iter((1..=holders).map(Endpoint::Holder)));
            assert_eq!(client.files().read(&path("/middle")).await.unwrap().len(), 49_152);
        });
    }
}

#[test]
fn a_volume_that_was_saved_on_two_stores_loses_one_only_if_the_operator_accepts_that() {
    for accepts_loss in [false, true] {
        tell_with(
            |scenario| Scenario { stores: 4, ..with_holders(3, 0)(scenario) },
            async |sim, client| {
                let (store, full) = (NodeId(2), [3, 4].map(|node| Endpoint::Store(NodeId(node))));
                full.iter().for_each(|&place| sim.world().holder(place).is_full = true);
                sleep(REVIEWS).await;
                write(&client, "/file").await;
                assert_eq!(in_use(sim).len(), 2);
                assert!(!crate::operator::may_force_out(sim, store));
                let set = async |state| {
                    client.call(PartitionId::MAP, SetStoreState { store, state, accepts_loss }).await
                };
                set(StoreState::Draining).await.unwrap();
                sleep(2 * REVIEWS).await;
                if accepts_loss {
                    // The check of copies would rightly find only one.
                    sim.world().replicas.begin_again();
                }
                match set(StoreState::Removed).await {
                    Ok(_) => assert!(accepts_loss),
                    Err(error) => {
                        assert!(
                            !accepts_loss && matches!(error.named(), Some(HolderRefusal::StillNeeded(_))),
                            "{error}"
                        )
                    }
                }
                read(&client, "/file").await.unwrap();
                full.iter().for_each(|&place| sim.world().holder(place).is_full = false);
                sleep(2 * REVIEWS).await;
                assert_eq!(in_use(sim).into_iter().filter(|&it| it != Endpoint::Store(store)).count(), 3);
                read(&client, "/file").await.unwrap();
            },
        );
    }
}

/// Kills one of a file's three holders for good, and returns the two that are left and the one that will take its place.
async fn lose_one_of_four(sim: &Sim, client: &Client, blocks: usize) -> (Vec<Endpoint>, Endpoint) {
    client.files().write(&path("/file"), &vec![7; blocks << 20][..], WriteOptions::default()).await.unwrap();
    await_protection(sim).await;
    let mut used = in_use(sim);
    let is_spare = |place: &Endpoint| !used.contains(place) && !matches!(place, Endpoint::Store(_));
    let spare = sim.world().serving_holders().find(is_spare).unwrap();
    sim.world().kill_holder(used.pop().unwrap(), true);
    (used, spare)
}

async fn await_third_copy(client: &Client) {
    sleep(4 * REVIEWS).await;
    assert_eq!(client.read(WORK, GetProtection::default()).await.unwrap().at_risk(), 0);
}

#[test]
fn a_rebuild_ends_though_its_first_successor_is_cut_from_its_peers() {
    tell_with(with_holders(3, 4), async |sim, client| {
        let (left, spare) = lose_one_of_four(sim, &client, 1).await;
        let cut = links(&[spare], &left);
        sim.world().network.cut(&cut);
        await_third_copy(&client).await;
        sim.world().network.mend(&cut);
    });
}

#[test]
fn a_successor_with_some_room_but_too_little_says_that_it_is_full_and_makes_no_progress() {
    tell_with(with_holders(3, 4), async |sim, client| {
        let (_, spare) = lose_one_of_four(sim, &client, 4).await;
        sim.world().holder(spare).disk_bytes = 3 << 20;
        await_third_copy(&client).await;
        let (id, rows) =
            (sim.world().holder(spare).id(), client.read(PartitionId::MAP, ListHolders::default()));
        let (_, row) = rows.await.unwrap().into_iter().find(|(holder, _)| *holder == id).unwrap();
        assert_eq!((row.room_bytes, row.fetched_bytes), (0, 0));
    });
}

#[test]
fn rot_is_mended_on_full_disks() {
    tell_with(with_holders(3, 0), async |sim, client| {
        write(&client, "/file").await;
        await_protection(sim).await;
        let places = in_use(sim);
        places.iter().for_each(|&place| sim.world().holder(place).is_full = true);
        sim.world().rot(places[0]);
        await_third_copy(&client).await;
        places.iter().for_each(|&place| sim.world().holder(place).is_full = false);
    });
}

#[test]
fn a_lost_block_holds_up_no_rebuild_when_a_holder_that_had_reported_it_dies() {
    tell_with(with_holders(3, 4), async |sim, client| {
        write(&client, "/early").await;
        let places = in_use(sim);
        let copies = Vec::from_iter(places.iter().map(|&place| sim.world().volumes(place).clone()));
        write(&client, "/late").await;
        await_protection(sim).await;
        for (&place, copy) in places.iter().zip(copies) {
            sim.world().roll_back_holder(place, copy);
            sim.world().restart_holder(place);
        }
        sleep(2 * REVIEWS).await;
        sim.world().kill_holder(places[0], true);
        await_third_copy(&client).await;
        read(&client, "/early").await.unwrap();
        client
            .files()
            .write(&path("/late"), &b""[..], WriteOptions { replace: true, ..Default::default() })
            .await
            .unwrap();
    });
}
