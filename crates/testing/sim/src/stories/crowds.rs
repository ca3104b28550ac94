//! One long file that many clients read at once.

use super::holders::with_holders;
use super::tell_with;
use crate::sim::Sim;
use crate::workloads::path;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::files::WriteOptions;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_sim_core::world::Endpoint;
use tokio::time::sleep;

const HOLDERS: u32 = 12;
const READERS: u64 = 12;
const BYTES: usize = 96 * BLOCK_BYTES + 77;

/// Returns how many times the file was read from disks. `strike` comes once the readers have turned to the sharers.
async fn read_together(sim: &Arc<Sim>, writer: Client, strike: impl FnOnce()) -> u64 {
    sleep(Duration::from_secs(5)).await;
    let bytes = &Vec::from_iter(0..251).repeat(BYTES / 251 + 1)[..BYTES];
    writer.files().write(&path("/all"), bytes, WriteOptions::default()).await.unwrap();
    let from_disks = || sim.world().holders.values().map(|it| it.bytes_read).sum::<u64>();
    let before = from_disks();
    let passed = tokio::sync::Notify::new();
    let reader = async |_| {
        let client = sim.connect(sim.new_process(), Duration::from_secs(30)).await;
        let file = client.files().open(&path("/all")).await.unwrap();
        for (part, expected) in (0..).zip(bytes.chunks(4 * BLOCK_BYTES)) {
            let start = part * 4 * BLOCK_BYTES as u64;
            assert!(file.read(start..start + expected.len() as u64).await.unwrap() == expected);
            if part == 12 {
                passed.notify_one();
            }
        }
    };
    let strike = async {
        passed.notified().await;
        strike();
    };
    tokio::join!(biased; join_all((0..READERS).map(reader)), strike);
    (from_disks() - before) / BYTES as u64
}

#[test]
fn a_crowd_costs_the_holders_of_a_file_little_more_than_a_few_readers() {
    tell_with(with_holders(3, HOLDERS), async |sim, client| {
        let times = read_together(sim, client, || {}).await;
        assert!(times < READERS / 2, "{times}");
    });
}

#[test]
fn a_crowd_does_not_wait_for_a_sharer_that_cannot_fetch() {
    for victim in (1..=HOLDERS).step_by(4).map(Endpoint::Holder) {
        tell_with(with_holders(3, HOLDERS), async |sim, client| {
            let cut = super::links(&[victim], &Vec::from_iter((1..=HOLDERS).map(Endpoint::Holder)));
            sim.world().network.cut(&cut);
            read_together(sim, client, || {}).await;
            assert!(sim.now() < Duration::from_secs(15), "{:?}", sim.now());
            sim.world().network.mend(&cut);
        });
    }
}

#[test]
fn a_crowd_gets_the_right_bytes_though_any_holder_dies_and_another_stalls() {
    for victim in 1..=HOLDERS {
        tell_with(with_holders(3, HOLDERS), async |sim, client| {
            let strike = || {
                sim.world().kill_holder(Endpoint::Holder(victim), false);
                sim.world().network.pause(Endpoint::Holder(1 + victim % HOLDERS), Duration::from_secs(60));
            };
            read_together(sim, client, strike).await;
            assert!(sim.now() < Duration::from_secs(50), "{:?}", sim.now());
        });
    }
}
