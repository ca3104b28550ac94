//! A transaction: all that a procedure can do besides changing its own service's tables.

mod content;
mod extension;
mod fullness;
mod holders;
mod map;
pub(crate) mod repair;

use crate::events::{self, Event};
use crate::{Message, System};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use tablestack_tables::{Sweep, Swelling};
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::content::{Address, Extent};
use tablestack_wire::holders::Holder;
use tablestack_wire::procedure::{Call, CallId, ServiceId, Subscriber};
use tablestack_wire::roles::Credential;
use tablestack_wire::streams::Batch;
use tablestack_wire::{HolderId, Misuse, Name, PartitionId, Refusal, Since, Time, UploadId, codec};

/// How many rows one entry spends on the partition's messages to itself: about ten milliseconds' worth.
const EFFORT_AN_ENTRY: usize = 8 << 10;
const EFFORT_BEFORE_15: usize = 32 << 10;

/// It dereferences to the [`System`], which tells the time and much else.
#[derive(Clone, Default)]
pub struct Txn {
    pub(crate) system: System,
    /// The id, the caller and the blob of the call that is running.
    pub(crate) call_id: Option<CallId>,
    pub(crate) caller: Option<Credential>,
    pub(crate) blob: Option<Extent>,
    /// The batches that the running call has brought from another partition.
    pub(crate) arrived: Option<(PartitionId, Vec<Batch>)>,
    /// The unsafe recovery whose repair is to begin before any further message is handled.
    pub(crate) wanted_repair: Option<u32>,
    /// Who is to get a push after this entry, and from where.
    pub(crate) notices: Vec<(Subscriber, u64)>,
    /// The partitions to which this entry has sent an [awaited](Message::is_awaited) message.
    pub(crate) awaited_at: Vec<PartitionId>,
    /// The rows that this entry's messages have worked through.
    pub(crate) effort: usize,
    /// All the rows that the latest entry has worked through, with those of its chores.
    pub(crate) whole_effort: usize,
    /// The rows of chores that this entry does beyond the usual.
    pub(crate) paid_for: usize,
    /// Tracks the pages that this entry has unpacked.
    pub(crate) swelling: Swelling,
}

/// What the database itself tells another partition.
#[derive(Serialize, Deserialize)]
pub enum SystemMessage {
    /// One reference to a blob is gone.
    FreeExtent(Address),
    /// Only format 11 has sent this, or the request to repeat a free.
    UploadLinked(UploadId),
    UploadFreed(UploadId),
    /// Asks the partition that linked an upload to tell these stripes again that it is freed.
    RepeatUploadFreed(UploadId, Vec<PartitionId>),
    /// A bulk partition asks whether an upload that was never linked is still wanted. The answer says when it asked.
    /// A batch can be older than its folder, and then lacks that time.
    UploadDoubted(UploadId, #[serde(with = "Since::<10>")] Time),
    UploadAbandoned(UploadId, #[serde(with = "Since::<10>")] Time),
    /// The cluster has a new store or partition.
    Map(Arc<ClusterMap>),
    /// One of the sender's stores has no room for more.
    Full,
    Unused8,
    /// It only uses the stream, which shows whether the two partitions are in step.
    Greeting,
    Unused10,
    /// A greeting to the map partition, sent at this time, that is answered.
    AskIfInStep(Time),
    InStep(Time),
    /// Repeats an `UploadFreed`, and drops no further reference.
    UploadFreedAgain(UploadId),
    /// A partition tells itself to go on freeing a long upload.
    FreeRest(UploadId),
    /// A row of the map partition's table of holders has changed.
    Holder(HolderId, Holder),
}

/// A [planned](System::plan_extension) change that makes large content longer.
pub struct Extension {
    head: UploadId,
    whole_blocks: u64,
    tail: UploadId,
}

impl Message for SystemMessage {
    const TO: ServiceId = BUILTIN;
}

impl Deref for Txn {
    type Target = System;

    fn deref(&self) -> &System {
        &self.system
    }
}

impl Txn {
    /// Sends a partition message, which arrives once, and after all that this partition has sent to `to` before. A
    /// message to this partition itself is handled when the entry's calls have run, or in a later entry.
    #[inline]
    pub fn send(&mut self, to: PartitionId, message: &impl Message) {
        if message.is_awaited() && !self.awaited_at.contains(&to) {
            self.awaited_at.push(to);
        }
        self.system.streams.send(to, message);
    }

    /// Sends this partition a message as a [chore](crate::streams::chores). It is handled once, in no particular order.
    pub fn put_off(&mut self, message: &impl Message) {
        let now = self.now();
        self.system.streams.chores.push(now, message);
    }

    /// Has this entry do more chores, because it has made rows that will take so much effort to free.
    pub fn pay_for_rows(&mut self, effort: usize) {
        self.paid_for += effort;
    }

    /// Counts rows that a message has worked through against the entry's budget.
    pub fn spend(&mut self, rows: usize) {
        self.effort += rows;
        self.whole_effort += rows;
    }

    pub(crate) fn has_budget(&self) -> bool {
        let budget = if self.format().has::<15>() { EFFORT_AN_ENTRY } else { EFFORT_BEFORE_15 };
        self.effort < self.header().eased(budget)
    }

    /// Adds a row to the table of events. `kind` is a word or two in snake case.
    pub fn log_event(&mut self, kind: &'static str, subject: impl Into<Name>, detail: impl Into<Name>) {
        let event = self.event(kind, subject.into(), detail.into());
        events::add(&mut self.system.events.rows, event);
    }

    /// Records what the caller of a [signed](tablestack_wire::procedure::Call::SIGNED) call has done, and who that is.
    pub fn log_command(&mut self, kind: &'static str, subject: impl Into<Name>, what: &str) {
        if let Some(caller) = self.caller() {
            self.log_command_of(caller, kind, subject.into(), what);
        }
    }

    pub(crate) fn log_command_of(
        &mut self,
        caller: Credential,
        kind: &'static str,
        subject: Name,
        what: &str,
    ) {
        if self.format().has::<14>() {
            let event = self.event(kind, subject, format!("{what} by {caller}").into());
            self.system.events.add_command(caller.role, event);
        }
    }

    /// Records that a request or a task has lacked a right.
    pub fn log_refusal(&mut self, caller: Credential, why: Name) {
        if self.format().has::<14>() {
            let event = self.event("refused", caller.to_string().into(), why);
            self.system.events.add_refusal(event);
        }
    }

    fn event(&self, kind: &'static str, subject: Name, detail: Name) -> Event {
        Event { at: self.now(), kind: Name::new_static(kind), subject, detail }
    }

    /// Has the leader [push](crate::Service::pushes) to a subscriber once this entry has run. If several steps ask for
    /// that, the least `from` counts.
    #[inline]
    pub fn notify(&mut self, subscriber: Subscriber, from: u64) {
        // Notices mostly come in runs for one subscriber, and a run need not be sorted.
        match self.notices.last_mut() {
            Some((last, least)) if *last == subscriber => *least = from.min(*least),
            _ => self.notices.push((subscriber, from)),
        }
    }

    /// The id of the running call. A call that answers [`Refusal::Parked`] keeps it, for [`answer`](Self::answer).
    pub fn call_id(&self) -> Result<CallId, Refusal> {
        Ok(self.call_id.ok_or(Misuse::NoCallId)?)
    }

    /// Who has made the running call, if it is [signed](Call::SIGNED).
    pub fn caller(&self) -> Option<Credential> {
        self.caller
    }

    /// Gives a parked call its answer, for which its caller is waiting.
    pub fn answer<C: Call>(&mut self, id: CallId, is_lookup: bool, answer: Result<C::Output, Refusal>) {
        self.system.dedup.remember(id, is_lookup, answer.map(|output| codec::encode(&output)));
    }

    /// Packs pages again if this entry has unpacked too many. Work that can touch rows all over its tables calls this
    /// between its steps, with a closure that sweeps those tables. It changes no row.
    #[inline]
    pub fn pack_if_swollen(&mut self, pack: impl FnMut(&mut Sweep)) {
        if self.swelling.is_excessive() {
            self.swelling.undo_with(pack);
        }
    }
}

/// Checks the content that a call offers, and counts the references to take. They are taken only if every offer is
/// valid.
pub struct Adoption<'a> {
    txn: &'a Txn,
    extents: Vec<Extent>,
    uploads: BTreeSet<UploadId>,
    /// The blocks of content that is linked without an upload, under the ids that it is given.
    blocks: Vec<(UploadId, u64, Extent)>,
    /// The serial number of the last of those ids.
    uploads_begun: u64,
}
