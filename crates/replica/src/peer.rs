//! The messages between stores. Raft's own are put in our encoding, so protobuf never parses anything.

use crate::log::Position;
use crate::patch::Leap;
use crate::{Entry, Shortage};
use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::membership::MoveReport;
use tablestack_protocol::{NodeId, PartitionId, Stamp};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub heading: Heading,
    pub(crate) says: Says,
}

/// What every message has, whatever it says.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heading {
    pub from: NodeId,
    /// The partition that it is for.
    pub partition: PartitionId,
    pub(crate) stamp: Stamp,
    /// Tells this start of the sender from all its others.
    pub(crate) life: u64,
    pub(crate) map_version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Says {
    Raft(RaftMessage),
    /// A replica that has just started asks how far the others have got.
    Inquiry {
        round: u64,
    },
    Testimony(Testimony),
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
    /// The map partition has a leader, which may have news.
    RollCall(Option<Arc<ClusterMap>>),
    /// To the map partition: this store lives.
    Alive,
    /// To the map partition.
    Moved(MoveReport),
    /// It is echoed at once, with the sender's time in it.
    Ping(Duration),
    Echo(Duration),
    Patch(Box<Leap>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StreamNews {
    Parcels(Parcels),
    Receipt(Receipt),
    /// Parcels came to a replica that does not lead partition `of`.
    Redirect {
        of: PartitionId,
        attempt: u64,
        leader: Option<NodeId>,
    },
}

/// The way to the other end of a stream. Answers go back the way that parcels came.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Route {
    pub node: NodeId,
    pub via: Option<NodeId>,
}

/// The answer to an inquiry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Testimony {
    /// The life that asked.
    pub to_life: u64,
    pub round: u64,
    pub generation: u64,
    pub term: u64,
    pub last: Position,
    pub incomplete: bool,
}

/// A stretch of the stream from partition `source`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcels {
    pub source: PartitionId,
    /// Counts the times that the sender has gone back, so that it goes back once for each loss.
    pub attempt: u64,
    /// The number after that of the last parcel.
    pub end: u64,
    /// The sender is waiting for the receipt.
    pub urgent: bool,
    /// An encoded invocation of `Deliver`, ready for the log.
    pub deliver: Bytes,
}

/// Partition `of` has committed the parcels below `next`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub of: PartitionId,
    pub next: u64,
    /// The attempt in which later parcels came, and were dropped.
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
    /// In a vote, the life of the candidate that asked for it.
    pub to_life: Option<u64>,
}

/// How a replica was doing when it made a message.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub suspect: bool,
    /// Its disk says that it may [lack what it once had](crate::rejoin).
    pub incomplete: bool,
    /// Its tables differ from its leader's, so it needs a checkpoint.
    pub diverged: bool,
    /// It has received a checkpoint, and is writing it.
    pub installing: bool,
    pub applied: u64,
    /// As far as it knows, every replica has the log up to here.
    pub everywhere: u64,
    /// From a leader: every replica that lives has the log up to here. Whoever leads next must have the rest.
    pub slowest_alive: u64,
    /// From a leader: followers need not run the entries after this one, since a patch will cover them.
    pub patched_after: Option<u64>,
    pub shortage: Option<Shortage>,
    /// Of the voters on its disk.
    pub generation: u64,
    /// Its store's [pace](crate::pace).
    pub delay_ms: u32,
    pub readiness: Readiness,
}

/// Whether a replica would like to lead, from most to least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Readiness {
    #[default]
    Willing,
    /// Its store was lately too slow to lead.
    Shunned,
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

    pub fn from_raft(message: Message, sender: Standing) -> Option<RaftMessage> {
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
            to_life: None,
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
