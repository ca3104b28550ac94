//! Striped volumes, while their holders are destroyed, lose power, are drained, stall or rot.

use super::holders::{REVIEWS, WORK, in_use, set_state, with_holders};
use super::{links, processes, tell_with};
use crate::sim::Sim;
use crate::unsafe_recovery::{DELIBERATION, recover};
use crate::workloads::path;
use futures::future::join_all;
use std::cell::{Cell, RefCell};
use std::time::Duration;
use tablestack_client::files::{Unreadable, WriteOptions};
use tablestack_client::{Client, Result};
use tablestack_engine::volumes::Volume;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::StoreState;
use tablestack_protocol::holders::GetProtection;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_sim_core::checks::await_protection;
use tablestack_sim_core::world::Endpoint;
use tokio::time::sleep;

/// Enough for a stripe of width 4, which has six parts.
const HOLDERS: u32 = 7;
const PARTS: usize = 6;
/// A block that is not cut, one that just is, one that does not divide, and several.
const SIZES: [usize; 4] = [65_536, 65_537, 100_003, BLOCK_BYTES + 9000];

fn bytes_of(number: usize) -> Vec<u8> {
    let period = Vec::from_iter((0..251).map(|at| (at * 7 + number * 13) as u8));
    let size = SIZES[number % SIZES.len()];
    period.repeat(size / period.len() + 1)[..size].to_vec()
}

async fn write(client: &Client, number: usize) -> Result<()> {
    let name = path(&format!("/{number}"));
    client.files().write(&name, &bytes_of(number)[..], WriteOptions::default()).await.map(drop)
}

async fn read(client: &Client, number: usize) -> Result<()> {
    let bytes = client.files().read(&path(&format!("/{number}"))).await?;
    assert!(bytes == bytes_of(number), "file {number} has other bytes");
    Ok(())
}

/// Writes a file of each size, once the owner knows all the holders.
async fn write_some(client: &Client) {
    sleep(Duration::from_secs(5)).await;
    for number in 0..SIZES.len() {
        write(client, number).await.unwrap();
    }
}

async fn read_those(client: &Client) {
    for number in 0..SIZES.len() {
        read(client, number).await.unwrap();
    }
}

fn volumes(sim: &Sim) -> Vec<Volume> {
    let world = sim.world();
    world.databases().flat_map(|it| it.volumes.volumes.iter().map(|(_, volume)| volume.clone())).collect()
}

/// The holders of the first volume: that of the whole copy, and then those of the pieces.
fn lineup(sim: &Sim) -> Vec<Endpoint> {
    let volume = volumes(sim).remove(0);
    let mut files = Vec::from_iter(volume.files().map(|(part, it)| (part, it.holder)));
    files.sort();
    assert_eq!((volume.width, files.len()), (4, PARTS));
    let world = sim.world();
    let place = |(_, holder)| *world.holders.iter().find(|(_, it)| it.id() == holder).unwrap().0;
    files.into_iter().map(place).collect()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    /// The two come back with empty disks.
    Replaced,
    /// They never come back, so the volumes turn into copies.
    Gone,
    /// They lose power in the middle of syncs, and come back with their disks.
    PowerCut,
    /// They are destroyed at the moment when all the others lose power.
    ReplacedInAPowerCut,
}

fn strike_every_pair_under_load(fate: Fate) {
    for (one, other) in (0..PARTS).flat_map(|one| (0..one).map(move |other| (one, other))) {
        println!("parts {other} and {one}");
        tell_with(with_holders(3, HOLDERS), async |sim, client| {
            let client = client.with_timeout(Duration::from_secs(30));
            write_some(&client).await;
            let victims = [one, other].map(|part| lineup(sim)[part]);
            let all = Vec::from_iter((1..=HOLDERS).map(Endpoint::Holder));
            all.iter().for_each(|&place| sim.world().holder(place).sync_ms = 40);
            let (next, saved) = (Cell::new(SIZES.len()), RefCell::new(Vec::from_iter(0..SIZES.len())));
            let writer = async |_| {
                while next.get() < 28 {
                    let number = next.replace(next.get() + 1);
                    write(&client, number).await.unwrap();
                    saved.borrow_mut().push(number);
                }
            };
            let read_saved = async || {
                for number in saved.clone().into_inner() {
                    read(&client, number).await.unwrap();
                }
            };
            let strike = async {
                while saved.borrow().len() < 12 {
                    sleep(Duration::from_millis(1)).await;
                }
                let unplugged = if fate == Fate::ReplacedInAPowerCut { &all[..] } else { &victims };
                unplugged.iter().for_each(|&place| sim.world().kill_holder(place, false));
                for &place in victims.iter().filter(|_| fate != Fate::PowerCut) {
                    sim.world().replace_holder(place);
                }
                all.iter().filter(|it| !victims.contains(it)).for_each(|&it| sim.world().restart_holder(it));
                read_saved().await;
                victims.iter().filter(|_| fate != Fate::Gone).for_each(|&it| sim.world().restart_holder(it));
            };
            tokio::join!(biased; join_all((0..4).map(writer)), strike);
            await_protection(sim).await;
            read_saved().await;
            if matches!(fate, Fate::Gone | Fate::PowerCut) {
                assert_eq!(volumes(sim)[0].is_striped(), fate == Fate::PowerCut);
            }
        });
    }
}

#[test]
fn any_two_holders_of_a_stripe_can_be_replaced_under_load() {
    strike_every_pair_under_load(Fate::Replaced);
}

#[test]
fn any_two_holders_of_a_stripe_can_go_for_good_under_load() {
    strike_every_pair_under_load(Fate::Gone);
}

#[test]
fn any_two_holders_of_a_stripe_can_lose_power_under_load() {
    strike_every_pair_under_load(Fate::PowerCut);
}

#[test]
fn any_two_holders_of_a_stripe_can_be_destroyed_while_the_others_lose_power() {
    strike_every_pair_under_load(Fate::ReplacedInAPowerCut);
}

#[test]
fn a_stripe_is_rebuilt_as_a_stripe_where_there_are_holders_for_one() {
    for parts in [[0, 1], [0, 5], [2, 3]] {
        tell_with(with_holders(3, HOLDERS + 1), async |sim, client| {
            write_some(&client).await;
            parts.map(|part| lineup(sim)[part]).into_iter().for_each(|it| sim.world().replace_holder(it));
            await_protection(sim).await;
            // What was rebuilt is all that is left of each part.
            [0, 4].map(|part| lineup(sim)[part]).into_iter().for_each(|it| sim.world().replace_holder(it));
            read_those(&client).await;
        });
    }
}

#[test]
fn a_stripe_takes_two_and_a_quarter_times_its_content() {
    tell_with(with_holders(3, HOLDERS), async |sim, client| {
        sleep(Duration::from_secs(5)).await;
        client
            .files()
            .write(&path("/file"), &vec![7; 4 * BLOCK_BYTES][..], WriteOptions::default())
            .await
            .unwrap();
        let sizes = Vec::from_iter(lineup(sim).into_iter().map(|it| sim.world().volumes(it).bytes()));
        assert_eq!(sizes, [&[4 * BLOCK_BYTES][..], &[BLOCK_BYTES + 16; 5]].concat());
        client.files().delete(&path("/file"), false).await.unwrap();
        await_protection(sim).await;
        assert_eq!(in_use(sim), []);
    });
}

#[test]
fn a_reader_does_not_wait_for_any_two_holders_that_stall() {
    for parts in [[0, 1], [0, 5], [1, 2]] {
        tell_with(with_holders(3, HOLDERS), async |sim, client| {
            write_some(&client).await;
            for place in parts.map(|part| lineup(sim)[part]) {
                sim.world().network.pause(place, Duration::from_secs(8));
            }
            for number in 0..SIZES.len() {
                let (reader, began) =
                    (sim.connect(sim.new_process(), Duration::from_secs(5)).await, sim.now());
                read(&reader, number).await.unwrap();
                assert!(sim.now() - began < Duration::from_secs(2), "{:?}", sim.now() - began);
            }
            let began = sim.now();
            read(&client, 2).await.unwrap();
            assert!(sim.now() - began < Duration::from_secs(1), "{:?}", sim.now() - began);
        });
    }
}

#[test]
fn a_client_that_is_cut_from_the_holders_reads_pieces_through_the_stores() {
    tell_with(with_holders(3, HOLDERS), async |sim, client| {
        let client = client.with_timeout(Duration::from_secs(30));
        write_some(&client).await;
        let holders = lineup(sim);
        sim.world().replace_holder(holders[0]);
        let cut = links(&processes(sim), &Vec::from_iter((1..=HOLDERS).map(Endpoint::Holder)));
        sim.world().network.cut(&cut);
        read_those(&client).await;
    });
}

#[test]
fn rot_in_any_two_parts_is_mended_without_any_reader() {
    tell_with(with_holders(3, HOLDERS), async |sim, client| {
        write_some(&client).await;
        await_protection(sim).await;
        for (one, other) in (0..PARTS).flat_map(|one| (0..one).map(move |other| (one, other))) {
            for place in [one, other, one, other].map(|part| lineup(sim)[part]) {
                sim.world().rot(place);
            }
            await_protection(sim).await;
        }
        read_those(&client).await;
    });
}

#[test]
fn three_lost_parts_lose_a_block_with_an_error_until_one_disk_returns() {
    tell_with(with_holders(3, HOLDERS), async |sim, client| {
        write_some(&client).await;
        await_protection(sim).await;
        let victims = [0, 3, 4].map(|part| lineup(sim)[part]);
        let unplugged = sim.world().volumes(victims[1]).clone();
        for place in victims {
            sim.world().roll_back_holder(place, Default::default());
            sim.world().restart_holder(place);
        }
        sleep(2 * REVIEWS).await;
        let error = read(&client, 2).await.unwrap_err();
        assert!(error.named::<Unreadable>().is_some() && error.to_string().contains("/2"), "{error}");
        assert_eq!(client.read(WORK, GetProtection::default()).await.unwrap().with_lost_blocks, 1);
        read(&client, 0).await.unwrap();

        sim.world().roll_back_holder(victims[1], unplugged);
        sim.world().restart_holder(victims[1]);
        await_protection(sim).await;
        read_those(&client).await;
    });
}

#[test]
fn pieces_that_moved_in_the_time_that_an_unsafe_recovery_loses_are_found_without_their_whole_copy() {
    tell_with(with_holders(3, 2 * PARTS as u32), async |sim, client| {
        let client = client.with_timeout(Duration::from_secs(60));
        write_some(&client).await;
        await_protection(sim).await;
        let (old, lost) = (lineup(sim), vec![NodeId(1), NodeId(2)]);
        let cut = sim.around(Endpoint::Store(NodeId(3)), true);
        sim.world().network.cut(&cut);
        for &place in &old {
            set_state(sim, &client, place, StoreState::Draining).await;
        }
        while old.iter().any(|place| in_use(sim).contains(place)) {
            sleep(Duration::from_millis(100)).await;
        }
        [0, 1].map(|part| lineup(sim)[part]).into_iter().for_each(|it| sim.world().replace_holder(it));
        lost.iter().for_each(|&node| sim.world().crash(node, true));
        sim.world().network.mend(&cut);
        sleep(DELIBERATION).await;
        recover(sim, lost, &[]).await;
        sleep(2 * REVIEWS).await;
        read_those(&client).await;
        await_protection(sim).await;
    });
}

#[test]
fn a_drained_holder_that_returns_with_the_missing_piece_is_needed_until_the_block_is_whole() {
    tell_with(with_holders(3, HOLDERS), async |sim, client| {
        sleep(Duration::from_secs(5)).await;
        write(&client, 2).await.unwrap();
        await_protection(sim).await;
        let parts = lineup(sim);
        // Its successor goes too, so three of the five pieces are left.
        let harm = || {
            for place in (1..=HOLDERS).map(Endpoint::Holder).filter(|it| !parts[2..].contains(it)) {
                let empty = sim.world().volumes(Endpoint::Store(NodeId(1))).clone();
                sim.world().roll_back_holder(place, empty);
                sim.world().restart_holder(place);
            }
        };
        super::holders::lose_a_block_behind(sim, &client, parts[2], harm).await;
        read(&client, 2).await.unwrap();
    });
}
