//! Messages that are still on their way, which later calls must not overtake.
//!
//! A step returns before its messages have arrived, so that a receiver that is down stalls no sender. And a send that
//! got no answer may yet arrive.

use crate::{Client, Error, Result};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use tablestack_protocol::delivery::{AwaitMark, MarkSent};
use tablestack_protocol::mail::SendMail;
use tablestack_protocol::procedure::CallId;
use tablestack_protocol::{Name, PartitionId};
use tokio::time::timeout;

/// For each receiving partition and sending one: how many steps have sent that way, and how many of those have arrived.
type Steps = BTreeMap<(PartitionId, PartitionId), (u64, u64)>;

#[derive(Default)]
pub(crate) struct InFlight {
    steps: Mutex<Steps>,
    /// The mailbox and id of each send whose caller has stopped waiting for the answer.
    unanswered: Mutex<BTreeSet<(Name, CallId)>>,
}

impl InFlight {
    pub(crate) fn note(&self, from: PartitionId, to: PartitionId) {
        self.steps().entry((to, from)).or_default().0 += 1;
    }

    fn steps(&self) -> MutexGuard<'_, Steps> {
        self.steps.lock().expect("nothing panics with this lock")
    }

    fn unanswered(&self) -> MutexGuard<'_, BTreeSet<(Name, CallId)>> {
        self.unanswered.lock().expect("nothing panics with this lock")
    }
}

/// A send under way. It counts as unanswered if it is dropped with its id.
struct Sending<'a> {
    in_flight: &'a InFlight,
    mailbox: Name,
    id: Option<CallId>,
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.in_flight.unanswered().insert((self.mailbox.clone(), id));
        }
    }
}

impl Client {
    /// Sends, once none of this client's unanswered sends to that mailbox can arrive any more.
    pub(crate) async fn send_in_order(&self, home: PartitionId, send: SendMail, blob: Bytes) -> Result<()> {
        let mailbox = send.mailbox.clone();
        let earlier =
            Vec::from_iter(self.in_flight.unanswered().iter().filter(|it| it.0 == mailbox).cloned());
        for unanswered in earlier {
            let blank =
                SendMail { sender: send.sender.clone(), mailbox: mailbox.clone(), bodies: Vec::new() };
            self.withdraw(home, unanswered.1, blank).await?;
            self.in_flight.unanswered().remove(&unanswered);
        }
        let mut sending = Sending { in_flight: &self.in_flight, mailbox, id: None };
        let outcome = self.call_noting_id(home, send, blob, |id| sending.id = Some(id)).await;
        sending.id.take_if(|_| !matches!(outcome, Err(Error::OutcomeUnknown { .. })));
        outcome
    }

    /// Waits for what the steps of the mailbox `sender`, if there is or was one, have sent to a partition.
    pub(crate) async fn await_mail_of(&self, sender: &str, to: PartitionId) -> Result<()> {
        if !self.map().format().has::<13>() {
            return Ok(());
        }
        let from = self.map().home_of(sender);
        self.await_mark(from, to, self.read(from, MarkSent { to, by: Some(sender.into()) }).await?).await
    }

    async fn await_mark(&self, from: PartitionId, to: PartitionId, mark: u64) -> Result<()> {
        if mark == 0 {
            return Ok(());
        }
        let cause = format!("a step's messages to partition {to} have not arrived");
        let arrival = timeout(self.timeout(), self.wait_for(to, AwaitMark { from, mark }));
        arrival.await.map_err(|_| Error::Unavailable { partition: from, cause })?
    }

    /// Waits for what this client's steps have sent to a partition.
    pub(crate) async fn await_own_mail(&self, to: PartitionId) -> Result<()> {
        if !self.map().format().has::<13>() {
            return Ok(());
        }
        let (first, last) = (PartitionId::MAP, PartitionId(!0));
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
