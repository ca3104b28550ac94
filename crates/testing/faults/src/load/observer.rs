//! An observer that asks for far more than any honest client does. The stores may refuse it, and must stay small.
//!
//! Each of its calls looks up thousands of new names that live on another partition, so each name has to be borrowed.

use anyhow::Result;
use futures::future::join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use tablestack_client::Client;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::{Inode, PartitionId};

use crate::record::What;
use crate::trial::{Trial, sleep_ms};

const LANES: u64 = 16;
const NAMES_IN_A_CALL: usize = 2000;
/// As long as a name may be, and far longer.
const NAME_BYTES: [usize; 2] = [255, 2000];
/// A store that takes more counts as killed for lack of memory.
const MACHINE_MEMORY: u64 = 1 << 30;

pub async fn run(trial: &Trial) -> Result<()> {
    if !trial.settings.hostile_observer {
        return Ok(());
    }
    let client = trial.cluster.client_as("observer").await?;
    // The lookups end with the first store that is too large, to spare the real machine.
    tokio::select! {
        _ = join_all((0..LANES).map(|lane| look_up(trial, &client, lane))) => {}
        () = weigh_stores(trial) => {}
    }
    Ok(())
}

async fn look_up(trial: &Trial, client: &Client, lane: u64) {
    let mut random = trial.random("observer", lane);
    loop {
        let partition = PartitionId(random.random_range(1..=trial.cluster.partitions));
        let directory = Inode::new(PartitionId(partition.0 % trial.cluster.partitions + 1), 1 << 30);
        let bytes = *NAME_BYTES.choose(&mut random).expect("there are lengths");
        let peek =
            |_| FileOp::Peek { directory, name: format!("{:x>bytes$}", random.random::<u64>()).into() };
        let (began, ops) = (trial.recorder.now(), (0..NAMES_IN_A_CALL).map(peek).collect());
        let answered = client.call(partition, Transact { ops }).await.is_ok();
        trial.recorder.add(began, What::HostileLookup { answered });
        sleep_ms(20).await;
    }
}

/// Returns when the faults are over, or a store has outgrown its machine.
async fn weigh_stores(trial: &Trial) {
    while trial.goes_on() && trial.stores_fit_in(MACHINE_MEMORY) {
        sleep_ms(100).await;
    }
}
