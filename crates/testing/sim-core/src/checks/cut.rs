//! A global snapshot, made of each partition's snapshot of one epoch, is a *consistent cut*: a state that the whole
//! cluster could have been in (Chandy and Lamport, 1985).
//!
//! For the database, that means that every batch has been sent if it has been received. An application checks the rest.

use crate::chance::a_while;
use crate::promise::{INVARIANTS, SNAPSHOT};
use crate::record::{count, ensure, violate};
use crate::world::Sim;
use futures::FutureExt;
use futures::future::join_all;
use rand::rngs::SmallRng;
use std::sync::Arc;
use std::time::Duration;
use tablestack_driver::Driver;
use tablestack_engine::streams::Messages;
use tablestack_engine::{Database, Message};
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::OpenEpoch;
use tablestack_wire::streams::Batch;
use tokio::time::{sleep, timeout};

pub struct Cut {
    /// One for each partition, in order.
    pub snapshots: Vec<Arc<Database>>,
    batches: Vec<(PartitionId, PartitionId, Batch)>,
}

/// A partition message that has been sent and not yet received.
pub struct InFlight<M> {
    pub from: PartitionId,
    pub to: PartitionId,
    pub message: M,
}

/// Why a global snapshot could not be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spoilt {
    /// Each partition that gave no snapshot has had a change of leader.
    ByLeadershipTransfer,
    Otherwise,
}

/// Takes a global snapshot as a query would, and checks it. `meanwhile` runs once the epoch has been opened.
pub async fn take_snapshot(
    sim: &Sim,
    driver: &Driver,
    meanwhile: impl Future<Output = ()>,
    random: &mut SmallRng,
) -> Result<Cut, Spoilt> {
    let leadership = |partition| sim.world().leadership(partition);
    let before: Vec<_> = driver.map().partitions.keys().map(|&it| (it, leadership(it))).collect();
    let epoch = driver.call(PartitionId::MAP, OpenEpoch).await.map_err(|_| Spoilt::Otherwise)?;
    meanwhile.await;
    // Partitions that are asked late have heard of the epoch from others, or not at all.
    let ask = |(partition, before): (_, Option<_>)| {
        let delay = a_while(random, Duration::from_millis(400));
        async move {
            let snapshot = sleep(delay).then(|()| sim.snapshot(partition, epoch));
            let snapshot = timeout(Duration::from_secs(5), snapshot).await.ok().flatten();
            snapshot.ok_or_else(|| match before.is_some() && before == leadership(partition) {
                true => Spoilt::Otherwise,
                false => Spoilt::ByLeadershipTransfer,
            })
        }
    };
    let snapshots = join_all(before.into_iter().map(ask)).await;
    if let Some(&worst) = snapshots.iter().filter_map(|snapshot| snapshot.as_ref().err()).max() {
        return Err(worst);
    }
    Ok(Cut::checked(snapshots.into_iter().flatten().collect()))
}

impl Cut {
    fn checked(snapshots: Vec<Arc<Database>>) -> Cut {
        count("check: snapshots");
        for snapshot in &snapshots {
            snapshot.check().unwrap_or_else(|what| violate(INVARIANTS, what));
        }
        let mut batches = Vec::new();
        for sender in &snapshots {
            for receiver in &snapshots {
                let in_flight = check_stream(sender, receiver).into_iter();
                batches.extend(in_flight.map(|batch| (sender.here(), receiver.here(), batch)));
            }
        }
        Cut { snapshots, batches }
    }

    /// The messages of one type that are on their way.
    pub fn in_flight<M: Message>(&self) -> impl Iterator<Item = InFlight<M>> {
        self.batches.iter().flat_map(|&(from, to, ref batch)| {
            Messages::of(batch).filter_map(move |raw| Some(InFlight { from, to, message: raw.decode()? }))
        })
    }
}

/// Returns the batches that are in flight.
fn check_stream(sender: &Database, receiver: &Database) -> Vec<Batch> {
    let (from, to) = (sender.here(), receiver.here());
    let outbox = sender.streams.outboxes.get(&to).cloned().unwrap_or_default();
    let received =
        if from == to { outbox.first() } else { receiver.streams.received.get(&from).copied().unwrap_or(0) };
    let held = outbox.first()..=outbox.end();
    ensure!(
        SNAPSHOT,
        held.contains(&received),
        "{to} has {received} batches from {from}, which holds {held:?}"
    );
    outbox.iter_from(received).cloned().collect()
}
