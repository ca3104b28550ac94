//! The messages between stores. Raft's own are put in our encoding, so protobuf never parses anything.

use crate::clock::Reading;
use crate::cold_start::ColdStart;
use crate::lives::Lives;
use crate::log::{Outline, Position};
use crate::pace::Cpu;
use crate::{Entry, Mark, Shortage};
use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tablestack_engine::Room;
use tablestack_tables::{Delta, Sample};
use tablestack_wire::cluster::{ClusterMap, FolderId, History};
use tablestack_wire::content::Extent;
use tablestack_wire::frames::Wait;
use tablestack_wire::membership::MoveReport;
use tablestack_wire::{Name, NodeId, PartitionId, Since};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub heading: Heading,
    pub(crate) says: Says,
}

impl PeerMessage {
    /// Whether the host may leave it until the replica thread is polled anyway.
    pub fn can_wait(&self) -> Wait {
        match &self.says {
            Says::Stream { news: StreamNews::Batches(batches), .. } if !batches.may_gather() => Wait::No,
            Says::Stream { .. } => Wait::ToGather,
            Says::Delta(part) if !part.is_last => Wait::ToGather,
            _ => Wait::No,
        }
    }
}

/// What every message has, whatever it says.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heading {
    pub from: NodeId,
    /// The partition that the message is for.
    pub partition: PartitionId,
    pub(crate) clock: Reading,
    /// The sending replica's incarnation, which differs for each of its starts.
    pub(crate) incarnation: u64,
    pub(crate) map_version: u64,
    pub(crate) history: Option<History>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Says {
    Raft(RaftMessage),
    /// A replica that has just started asks how far the others have got.
    RecoveryRequest {
        round: u64,
        lives: Lives,
    },
    RecoveryResponse(RecoveryResponse, Lives),
    /// The only answer that a life gets once it has been replaced.
    Replaced(Lives),
    /// This incarnation of the store that [bootstraps](crate::bootstrap) the cluster asks a replica if it is new.
    Census {
        incarnation: u64,
    },
    /// A new replica's answer to `Census`, sent to the map partition.
    New {
        to_incarnation: u64,
        of: PartitionId,
        folder: FolderId,
    },
    Stream {
        /// The store that said it, if the sender only passes it on.
        origin: Option<NodeId>,
        news: StreamNews,
    },
    /// For a store that the sender cannot reach.
    PassOn {
        to: NodeId,
        news: StreamNews,
    },
    Map(Arc<ClusterMap>),
    /// From the map partition's leader to every store, with the map if that has changed.
    RollCall(Option<Arc<ClusterMap>>),
    /// The answer to a roll call, with the address that the store has for itself. Only this shows that a store is
    /// up: it may be able to send, and not to receive.
    Present(Option<Name>),
    /// Says only what its heading does, so that a store with a newer map sends that.
    Hello,
    /// To the map partition, while the map says otherwise: the sender has no room for a new replica of these.
    Declined(BTreeSet<PartitionId>),
    /// To the map partition: how far a partition's move has got.
    Moved(MoveReport),
    /// Carries the sender's time, which comes back at once in an `Echo`.
    Ping(Duration),
    Echo(Duration),
    Delta(Box<DeltaMessage>),
    /// What the sender's tables held after this entry. It is sent only when another replica's differ.
    Sample {
        index: u64,
        sample: Sample,
    },
    /// Asks for a `ClockResponse` at once, to the replica thread that runs `asker`. The clock is in its heading.
    ClockRequest {
        asker: PartitionId,
    },
    ClockResponse,
    /// To the map partition: the sender has missed roll calls. A follower then calls it in its leader's place.
    Uncalled,
    /// From that follower to its leader: what a store has said that may be cut off from the leader alone.
    Relayed(NodeId, Hearsay),
    /// The sender has a [revived](ColdStart::is_revival) replica, so the partitions may be of different times.
    Revived,
    /// Since format 14.
    BlobRequest(BlobRequest),
    BlobResponse(BlobResponse),
}

/// The leader of `asker` wants these extents, for its pushes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlobRequest {
    pub asker: PartitionId,
    pub number: u64,
    pub extents: Vec<Extent>,
}

/// Those of the extents that were in memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlobResponse {
    pub number: u64,
    pub blobs: Vec<Option<Bytes>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Hearsay {
    Present(Option<Name>),
    Declined(BTreeSet<PartitionId>),
}

impl Says {
    /// The lives that the sender knew of, if this bears on a majority.
    pub fn lives(&self) -> Option<&Lives> {
        match self {
            Says::Raft(RaftMessage { lives, .. })
            | Says::RecoveryRequest { lives, .. }
            | Says::RecoveryResponse(_, lives)
            | Says::Replaced(lives) => Some(lives),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StreamNews {
    Batches(Batches),
    Receipt(Receipt),
    /// Batches came to a replica that does not lead partition `of`.
    Redirect {
        of: PartitionId,
        attempt: u64,
        leader: Option<NodeId>,
    },
}

/// Brings the tables of a replica that has applied entry `since` up to `mark`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DeltaMessage {
    pub since: u64,
    pub mark: Mark,
    /// The size of the entries between, which counts toward the next checkpoint.
    pub logged: u64,
    /// A sample of the leader's tables at `mark`. It shows whether the pages that the delta leaves alone are equal.
    pub sample: Option<Sample>,
    /// A delta travels in parts, which count from 0.
    pub part: u32,
    pub is_last: bool,
    pub delta: Delta,
}

impl DeltaMessage {
    /// Appends `next` if it is the following part of the same delta, and otherwise ignores it.
    pub fn append(&mut self, next: DeltaMessage) {
        if (next.since, &next.mark, next.part) == (self.since, &self.mark, self.part + 1) {
            (self.part, self.is_last) = (next.part, next.is_last);
            self.delta.append(next.delta);
        }
    }
}

/// The way to the other end of a stream. Answers go back the way that batches came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Route {
    pub node: NodeId,
    pub via: Option<NodeId>,
}

/// The answer to a recovery request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryResponse {
    /// The incarnation that asked.
    pub to_incarnation: u64,
    pub round: u64,
    pub configuration: u64,
    pub term: u64,
    pub log: Evidence,
    pub cold_start: ColdStart,
}

/// What a recovering replica needs to know of each replica, itself included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub last: Position,
    pub recovering: bool,
    pub incomplete: bool,
    pub bootstrap: Option<FolderId>,
    /// All that it has heard of other replicas' [lives](crate::lives) is on its disk.
    pub has_saved_lives: bool,
}

/// A stretch of the stream from partition `source`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batches {
    pub source: PartitionId,
    /// Counts the times that the sender has gone back, so that it goes back once for each loss.
    pub attempt: u64,
    /// The number after that of the last batch.
    pub end: u64,
    /// The sender is waiting for the receipt.
    pub urgent: bool,
    /// They lead up to an [awaited](tablestack_engine::Message::is_awaited) message, or come of calls that cannot wait.
    pub is_awaited: bool,
    /// An encoded invocation of `Deliver`, ready for the log.
    pub deliver: Bytes,
}

impl Batches {
    pub fn may_gather(&self) -> bool {
        !self.urgent && !self.is_awaited
    }
}

/// Partition `of` has committed the batches below `next`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub of: PartitionId,
    pub next: u64,
    /// The attempt in which later batches came, and were dropped.
    pub gap: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub kind: Kind,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub reject: bool,
    pub reject_hint: u64,
    pub context: Bytes,
    pub entries: Vec<Entry>,
    pub sender: Standing,
    pub lives: Lives,
    /// From a leader whose partition has had an unsafe recovery: its log.
    pub outline: Option<Box<Outline>>,
    /// In a vote, the incarnation of the candidate that asked for it.
    pub to_incarnation: Option<u64>,
}

/// How a replica was doing when it made a message.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub recovering: bool,
    /// Its disk says that it may [lack what it once had](crate::recovery).
    pub incomplete: bool,
    /// It recovered on the word of other recovering replicas, while a store that it had [greeted](crate::greeting) was
    /// silent.
    pub unconfirmed: bool,
    /// Its tables differ from its leader's, so it needs a checkpoint.
    pub diverged: bool,
    /// It has received a checkpoint, and is writing it.
    pub installing: bool,
    pub applied: u64,
    /// As far as it knows, every replica has the log up to here.
    pub everywhere: u64,
    /// From a leader: every live replica has the log up to here. Whoever leads next must have the rest.
    pub slowest_alive: u64,
    /// From a leader: followers need not run the entries after this one, since a delta will cover them.
    pub covered_after: Option<u64>,
    pub shortage: Option<Shortage>,
    /// How much its store has [room](crate::room) to stage.
    pub room: Option<Room>,
    /// The number of the configuration of voters on its disk.
    pub configuration: u64,
    pub cold_start: ColdStart,
    /// Its store's [pace](crate::pace).
    pub delay_ms: u32,
    pub has_paused: bool,
    pub cpu: Cpu,
    pub readiness: Readiness,
    /// It has [read back](crate::read_back) its files in that configuration.
    #[serde(with = "Since::<15>")]
    pub has_read_back: bool,
}

/// Whether a replica would like to lead, from most to least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Readiness {
    #[default]
    Willing,
    /// Its store was lately too slow to lead, or stutters.
    Slow,
    Leaving,
}

impl Standing {
    pub fn delay(&self) -> Duration {
        Duration::from_millis(self.delay_ms.into())
    }
}

macro_rules! kinds {
    ($($kind:ident = $raft:ident,)*) => {
        /// The kinds of Raft message that ever leave a store.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub(crate) enum Kind {
            $($kind,)*
        }

        impl Kind {
            fn from_raft(kind: MessageType) -> Option<Kind> {
                match kind {
                    $(MessageType::$raft => Some(Kind::$kind),)*
                    _ => None,
                }
            }

            fn into_raft(self) -> MessageType {
                match self {
                    $(Kind::$kind => MessageType::$raft,)*
                }
            }
        }
    };
}

kinds! {
    Append = MsgAppend,
    AppendResponse = MsgAppendResponse,
    Heartbeat = MsgHeartbeat,
    HeartbeatResponse = MsgHeartbeatResponse,
    RequestPreVote = MsgRequestPreVote,
    PreVote = MsgRequestPreVoteResponse,
    RequestVote = MsgRequestVote,
    Vote = MsgRequestVoteResponse,
    TakeOver = MsgTimeoutNow,
}

impl RaftMessage {
    /// Whether it is a part of an election that a disk must record.
    pub fn is_ballot(&self) -> bool {
        matches!(self.kind, Kind::RequestVote | Kind::Vote) && !self.reject
    }

    pub fn from_raft(message: Message, sender: Standing, lives: &Lives) -> Option<RaftMessage> {
        Some(RaftMessage {
            kind: Kind::from_raft(message.msg_type)?,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            reject: message.reject,
            reject_hint: message.reject_hint,
            entries: message.entries.iter().map(Entry::from_raft).collect(),
            context: message.context,
            sender,
            lives: lives.clone(),
            outline: None,
            to_incarnation: None,
        })
    }

    pub fn into_raft(self, from: NodeId) -> Message {
        Message {
            msg_type: self.kind.into_raft(),
            from: from.0.into(),
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.into_iter().map(Entry::into_raft).collect(),
            ..Default::default()
        }
    }
}

/// The store with this Raft id. Raft writes 0 for nobody.
pub(crate) fn node(id: u64) -> Option<NodeId> {
    (id != raft::INVALID_ID).then_some(NodeId(id as u32))
}
