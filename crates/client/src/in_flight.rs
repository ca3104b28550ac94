//! A step returns before its messages have arrived, so that a receiver that is down stalls no sender. Later
//! calls must not overtake them.

use crate::task::Owned;
use crate::{Client, Driver, Error, Result};
use futures::FutureExt;
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tablestack_protocol::PartitionId;
use tablestack_protocol::delivery::{AwaitMark, MarkSent};
use tokio::time::timeout;

/// For each receiving partition and sending one: how many steps have sent that way, and how many of those have arrived.
type Steps = BTreeMap<(PartitionId, PartitionId), (u64, u64)>;

/// Most senders' names are no mailbox's, so a send does not wait longer than this for the home of its sender's name.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct InFlight {
    steps: Mutex<Steps>,
    /// A partition is not asked about another sender while such a question is open.
    overdue: Mutex<BTreeMap<PartitionId, Owned<Result<u64>>>>,
}

impl InFlight {
    pub(crate) fn note(&self, from: PartitionId, to: PartitionId) {
        self.steps().entry((to, from)).or_default().0 += 1;
    }

    fn steps(&self) -> MutexGuard<'_, Steps> {
        self.steps.lock().expect("nothing panics with this lock")
    }

    fn overdue(&self) -> MutexGuard<'_, BTreeMap<PartitionId, Owned<Result<u64>>>> {
        let mut overdue = self.overdue.lock().expect("nothing panics with this lock");
        overdue.retain(|_, question| question.now_or_never().is_none());
        overdue
    }
}

impl Client {
    /// Waits for what the steps of the mailbox `sender`, if there is one, have sent to a partition. Those of other
    /// clients count only if its home answers.
    pub(crate) async fn await_mail_of(&self, sender: &str, to: PartitionId) -> Result<()> {
        let from = self.map().home_of(sender);
        self.await_own_mail(to, Some(from)).await?;
        if !self.map().format().has::<13>() || self.in_flight.overdue().contains_key(&from) {
            return Ok(());
        }
        let (driver, ask) = (Driver::clone(self), MarkSent { to, by: Some(sender.into()) });
        let mut question = Owned::spawn(async move { driver.read(from, ask).await });
        match timeout(PATIENCE, &mut question).await {
            Ok(Ok(mark)) => self.await_mark(from, to, mark).await?,
            Ok(Err(error)) if !error.is_unavailable() => return Err(error),
            Ok(Err(_)) => {}
            Err(_) => drop(self.in_flight.overdue().insert(from, question)),
        }
        Ok(())
    }

    async fn await_mark(&self, from: PartitionId, to: PartitionId, mark: u64) -> Result<()> {
        if mark == 0 {
            return Ok(());
        }
        let cause = format!("a step's messages to partition {to} have not arrived");
        let arrival = timeout(self.timeout(), self.wait_for(to, AwaitMark { from, mark }));
        arrival.await.map_err(|_| Error::Unavailable { partition: from, cause })?
    }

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
            self.await_mark(from, to, self.read(from, MarkSent { to, by: None }).await?).await?;
            self.in_flight.steps().entry((to, from)).and_modify(|(_, arrived)| *arrived = sent.max(*arrived));
        }
        Ok(())
    }
}
