//! A step returns before its messages have arrived, so that a receiver that is down stalls no sender. The client's
//! later calls must not overtake them.

use crate::{Client, Error, Result};
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use tablestack_protocol::PartitionId;
use tablestack_protocol::delivery::{AwaitMark, MarkSent};

/// For each receiving partition and sending one: how many steps have sent that way, and how many of those have arrived.
type Steps = BTreeMap<(PartitionId, PartitionId), (u64, u64)>;

#[derive(Default)]
pub(crate) struct InFlight(Mutex<Steps>);

impl InFlight {
    pub(crate) fn note(&self, from: PartitionId, to: PartitionId) {
        self.steps().entry((to, from)).or_default().0 += 1;
    }

    fn steps(&self) -> MutexGuard<'_, Steps> {
        self.0.lock().expect("nothing panics with this lock")
    }
}

impl Client {
    /// Waits for what this client's steps have sent to a partition: from one other, or from all.
    pub(crate) async fn await_own_mail(&self, to: PartitionId, only_from: Option<PartitionId>) -> Result<()> {
        if !self.map().format().has::<13>() {
            return Ok(());
        }
        let (first, last) = only_from.map_or((PartitionId::MAP, PartitionId(!0)), |it| (it, it));
        let ways = Vec::from_iter(
            self.in_flight.steps().range((to, first)..=(to, last)).map(|(way, it)| (way.1, *it)),
        );
        for (from, (sent, _)) in ways.into_iter().filter(|(_, (sent, arrived))| arrived < sent) {
            let mark = self.read(from, MarkSent { to }).await?;
            let cause = format!("a step's messages to partition {to} have not arrived");
            let arrival = tokio::time::timeout(self.timeout(), self.wait_for(to, AwaitMark { from, mark }));
            arrival.await.map_err(|_| Error::Unavailable { partition: from, cause })??;
            self.in_flight.steps().entry((to, from)).and_modify(|(_, arrived)| *arrived = sent.max(*arrived));
        }
        Ok(())
    }
}
