//! The rows of transactions that wait for names, and what their owners are told when the wait ends.

use super::key::{Demand, Key, Need, TxnTimestamp};
use super::trails::Trail;
use serde::{Deserialize, Serialize};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileOp, Node, VersionId};
use tablestack_protocol::procedure::CallId;
use tablestack_protocol::{Inode, JobId, LeaseId, PartitionId, Path, SessionId, Since, TaskNumber, codec};
use tablestack_tables::{Row, Tree};

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Parked {
    /// Whose transaction it is: a client's call, a task's start or an attempt's commit.
    pub purpose: Purpose,
    /// The names on which it has lock requests.
    pub keys: Vec<Key>,
    /// How many of its lock requests are still waiting for their rows.
    pub missing: u32,
    /// How many of its walks are under way.
    pub looking: u32,
    /// The names that a commit has asked their homes to prepare.
    pub intents: Vec<Intent>,
    /// Whether its intents were not enough, so that it borrows all that it misses.
    pub(crate) borrows_all: bool,
    /// The lock requests for so many of `keys` stay until it ends. The rest were made while it looked ahead, and are
    /// dropped when it next parks.
    pub(crate) lasting: usize,
    /// The step from which it will look ahead, or 0 if it need not.
    pub(crate) unseen_from: usize,
    /// What its walks have brought back.
    #[serde(with = "Since::<12>")]
    pub trails: Vec<Trail>,
    /// Whether one of those has stopped short.
    #[serde(with = "Since::<12>")]
    pub(crate) has_gaps: bool,
    /// How many of its whole plans have sent walks.
    #[serde(with = "Since::<12>")]
    pub(crate) rounds: u8,
}

impl Parked {
    pub(crate) fn new(purpose: Purpose) -> Parked {
        Parked {
            purpose,
            keys: Vec::new(),
            missing: 0,
            looking: 0,
            intents: Vec::new(),
            borrows_all: false,
            lasting: 0,
            unseen_from: 0,
            trails: Vec::new(),
            has_gaps: false,
            rounds: 0,
        }
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.missing > 0 || self.looking > 0 || self.intents.iter().any(Intent::is_asked)
    }
}

/// How much longer a very large transaction's loans and trails stay. They can be recalled like any other.
pub(crate) const LINGER_TICKS: u64 = 200;

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub struct LongWalker {
    /// The serial number of the first walk that it keeps.
    pub(crate) first_walk: u64,
    /// The tick at which it last parked, or a walk of its came back.
    pub(crate) heard_at: u64,
}

/// A commit's hold on one name whose home is elsewhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub key: Key,
    pub home: PartitionId,
    pub state: IntentState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IntentState {
    Asked,
    /// This is the only copy of the row.
    Held(Option<Node>),
    Denied,
}

impl Intent {
    pub(crate) fn is_asked(&self) -> bool {
        matches!(self.state, IntentState::Asked)
    }

    pub fn held(&self) -> Option<&Option<Node>> {
        if let IntentState::Held(node) = &self.state { Some(node) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// A client's transaction.
    Call { id: CallId, ops: Vec<FileOp<Content>> },
    /// A ready task that must find its inputs. It holds no slot meanwhile.
    Start { job: JobId, task: TaskNumber },
    /// A finished attempt, whose effects wait in its lease.
    Commit { session: SessionId, lease_id: LeaseId },
    /// The deletion of a temporary output.
    Removal { job: JobId, output: Temporary },
}

impl Purpose {
    /// Its key among the [`LongWalker`]s, if it sends walks. One start may park several times, with a new timestamp each time.
    pub(crate) fn walker(&self) -> Option<u32> {
        matches!(self, Purpose::Start { .. } | Purpose::Commit { .. })
            .then(|| codec::checksum(&codec::encode(self)))
    }

    pub(crate) fn note_progress(&self, long_walkers: &mut Tree<u32, LongWalker>, tick: u64) {
        if !long_walkers.is_empty()
            && let Some(walker) = self.walker().and_then(|key| long_walkers.get_mut(&key))
        {
            walker.heard_at = tick;
        }
    }
}

/// An output that its task has declared temporary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Temporary {
    pub path: Path,
    /// Whether that path has been found to name it no longer.
    pub has_moved: bool,
    pub(crate) directory: Inode,
    pub(crate) version: VersionId,
    /// Whether its rows have [the mark](Node::temporary_of). They lack it if it was written before format 14.
    #[serde(with = "Since::<14>")]
    pub is_marked: bool,
    /// No job has the number 0. An `Option` would make the rows that hold this larger.
    #[serde(with = "Since::<15>")]
    pub(crate) taken_from: JobId,
}

impl Temporary {
    /// The first of the earlier jobs whose output it has replaced or taken over.
    pub fn taken_from(&self) -> Option<JobId> {
        Some(self.taken_from).filter(|&job| job != JobId(0))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub struct LockRequest {
    /// What the transaction needs of the name: to read, create or write it.
    pub need: Need,
    /// Whether the row has yet to arrive.
    pub waiting: bool,
}

impl Demand {
    /// Sums up lock requests, which come oldest first.
    pub(crate) fn of(requests: impl Iterator<Item = (TxnTimestamp, LockRequest)>) -> Option<Demand> {
        let demands = requests.map(|(timestamp, request)| Demand { timestamp, need: request.need });
        demands.reduce(|oldest, other| Demand { need: oldest.need.max(other.need), ..oldest })
    }
}

/// The weight of the clients' transactions that are parked.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, Row)]
pub(crate) struct ParkedCalls {
    /// The weight of the clients' lookups that wait for names.
    pub lookup_weight: usize,
    /// The weight of their other transactions that wait.
    pub change_weight: usize,
}

impl ParkedCalls {
    pub fn like(&mut self, ops: &[FileOp<Content>]) -> &mut usize {
        if ops.iter().all(FileOp::only_looks) { &mut self.lookup_weight } else { &mut self.change_weight }
    }
}

/// News of a transaction that another service has parked. That service [takes](crate::Namespace::take_woken) these in
/// the same entry, in order.
#[derive(Clone, Debug)]
pub enum Woken {
    /// The task's awaited inputs have arrived, and it is to [keep](crate::Namespace::keep_trails) the `trails`. If it is still
    /// `parked`, it must look for its inputs again, or be unparked.
    Start { job: JobId, task: TaskNumber, parked: Option<TxnTimestamp>, trails: Vec<Trail> },
    /// The names that the commit missed have arrived. It must be tried again, or be unparked.
    Commit { session: SessionId, lease_id: LeaseId },
    /// The name of a temporary output has arrived. Its deletion must be tried again.
    Removal { job: JobId, output: Temporary, parked: TxnTimestamp },
}

/// Which intent of which parked transaction a question or an answer is about.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Asker {
    pub(crate) timestamp: TxnTimestamp,
    pub(crate) position: u32,
}
