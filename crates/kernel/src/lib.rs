//! The operating system, as tables and stored procedures on one partition.
//!
//! A [`Kernel`] is a deterministic state machine. For each entry of its log the replica calls
//! [`begin`](Kernel::begin), then [`call`](Kernel::call) for each call, then
//! [`finish`](Kernel::finish). Time enters only through the entry's [`Header`].
//!
//! Procedures check first and write afterwards, so there is no undo. They only note what follows from
//! their writes; `finish` acts on it once for the whole entry, and reads as a table of contents.
//!
//! The tables are public so that queries can read them from a frozen image, which is a clone.

mod answers;
mod cluster;
pub mod content;
pub mod events;
pub mod files;
mod invariants;
pub mod jobs;
mod loss;
pub mod mail;
mod procedure;
pub mod record;
pub mod scheduler;
pub mod streams;
mod ticks;

pub use streams::Outbox;

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_protocol::cluster::{ClusterMap, GetMap, OpenEpoch};
use tablestack_protocol::content::Extent;
use tablestack_protocol::procedures::{Answer, Invocation, Read};
use tablestack_protocol::{Epoch, GrantId, NodeId, PartitionId, Refusal, Stamp, Ticket, Time, codec};

use events::EventKind;
use procedure::{Query, Run};

/// What the leader says about an entry.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    pub stamp: Stamp,
    pub term: u64,
    pub leader: NodeId,
    /// How many [ticks](tablestack_protocol::limits::TICK) have passed since the entry before.
    pub ticks: u8,
    /// A replica has next to no memory or disk left, so no task may start.
    pub held: bool,
    /// How often the partition has been [forced](tablestack_protocol::membership::Abandon).
    pub forced: u32,
}

/// Where and when a procedure runs.
#[derive(Clone, Copy)]
struct Moment {
    here: PartitionId,
    now: Time,
    ticks: u64,
}

#[derive(Clone, Serialize)]
pub struct Kernel {
    partition: PartitionId,
    map: Arc<ClusterMap>,
    /// The latest entry's.
    header: Header,
    /// All ticks so far, under every leader.
    ticks: u64,
    answers: answers::Answers,
    pub streams: streams::Streams,
    pub events: events::Events,
    pub content: content::Storage,
    pub files: files::Files,
    pub mail: mail::Mail,
    pub scheduler: scheduler::Scheduler,
    pub jobs: jobs::Jobs,
    #[serde(skip)]
    shortcuts: files::Shortcuts,
}

tablestack_tables::persist!(Kernel {
    values: partition, map, header, ticks;
    tables: answers, streams, events, content, files, mail, scheduler, jobs;
    scratch: shortcuts
});

impl Kernel {
    pub fn new(partition: PartitionId, map: ClusterMap) -> Kernel {
        Kernel {
            partition,
            map: Arc::new(map),
            header: Header::default(),
            ticks: 0,
            answers: Default::default(),
            streams: Default::default(),
            events: Default::default(),
            content: Default::default(),
            files: Default::default(),
            mail: Default::default(),
            scheduler: Default::default(),
            jobs: Default::default(),
            shortcuts: Default::default(),
        }
    }

    pub fn begin(&mut self, header: Header) {
        let before = self.header;
        let time = header.stamp.time.max(before.stamp.time);
        self.header =
            Header { stamp: Stamp { time, epoch: header.stamp.epoch.max(before.stamp.epoch) }, ..header };
        if header.term != before.term {
            let store = self.map.stores.get(&header.leader).map(|store| store.name.clone());
            self.log_event(EventKind::Election, store.unwrap_or_default(), format!("term {}", header.term));
            self.scheduler.allow_for_election(self.ticks);
        }
        if header.forced > before.forced {
            self.admit_loss();
        }
        if header.ticks > 0 {
            self.ticks += u64::from(header.ticks);
            self.close_drained_grants();
        }
    }

    /// Runs one encoded [`Invocation`].
    pub fn call(&mut self, invocation: &[u8], attachment: Option<Extent>) -> Answer {
        let invocation: Invocation = codec::decode(invocation).map_err(Refusal::malformed)?;
        self.content.attachment = attachment;
        self.call_once(invocation)
    }

    /// Ends the entry. Returns the grants that have orders, each with the first ticket to send.
    pub fn finish(&mut self) -> Vec<(GrantId, Ticket)> {
        if self.header.ticks > 0 {
            self.expire_grants();
            self.return_idle_loans();
            self.return_idle_seals();
            self.review_uploads();
            self.note_activity();
            if self.is_time_for(answers::MARK_EVERY_TICKS) {
                self.answers.mark(self.now());
            }
            self.answers.forget_old();
        }
        self.resume_parked();
        self.deliver_own_records();
        let shortage = self.dispatch();
        self.balance_workers(&shortage);
        self.settle_loans();
        self.report_progress();
        self.streams.pack(self.partition, self.now());
        self.scheduler.take_notices()
    }

    pub fn read(&self, read: &Read) -> Answer {
        procedure::read(self, read)
    }

    /// Whether work was left over for a later entry.
    pub fn has_chores(&self) -> bool {
        self.streams.outboxes.get(&self.partition).is_some_and(|own| !own.is_empty())
    }

    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// Only the map partition's is sure to say where the replicas are now.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn shared_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// The header of the latest entry.
    pub fn header(&self) -> Header {
        self.header
    }

    pub fn stamp(&self) -> Stamp {
        self.header.stamp
    }

    pub fn ticks(&self) -> u64 {
        self.ticks
    }

    /// A hash of every row, equal on all replicas at the same entry. It reads them all.
    pub fn fingerprint(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        postcard::to_io(self, std::io::BufWriter::new(&mut hasher)).expect("a hasher takes any write");
        hasher.finalize().into()
    }

    fn moment(&self) -> Moment {
        Moment { here: self.partition, now: self.now(), ticks: self.ticks }
    }

    fn now(&self) -> Time {
        self.header.stamp.time
    }
}

impl Query for GetMap {
    fn answer(&self, kernel: &Kernel) -> Result<ClusterMap, Refusal> {
        Ok(kernel.map().clone())
    }
}

impl Run for OpenEpoch {
    fn run(self, kernel: &mut Kernel) -> Result<Epoch, Refusal> {
        kernel.require_map_partition()?;
        let epoch = &mut kernel.header.stamp.epoch;
        epoch.0 = epoch.0.saturating_add(1);
        Ok(*epoch)
    }
}
