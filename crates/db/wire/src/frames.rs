//! The frames between a client and a store or a holder.

use crate::content::Extent;
use crate::procedure::{Answer, Invocation};
use crate::tickets::{Label, Reach, Reaches, Shown, Subject, Ticket};
use crate::volumes::{Place, Secret, Span, VolumeId};
use crate::{HolderId, PartitionId, Since, Stamp, UploadId};
use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

/// The id of a request for a store's status that nobody waits for. A store also sends such an answer unasked, when its
/// map has changed so that an idle client might not find the cluster again.
pub const SURVEY_ID: u64 = 0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the client, and echoed in the answer. On one connection, the ids of calls count up.
    pub id: u64,
    /// The time and epoch that a call must come after. A store does not move its own clock by it.
    pub stamp: Stamp,
    pub ask: Ask,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Call {
        partition: PartitionId,
        /// A caller has no other say in its turn: the store itself works out the call's [cost](crate::cost).
        can_wait: Wait,
        /// Shows that the caller is the [subscriber](crate::procedure::Call::subscriber) that the call names, if any.
        proof: Bytes,
        /// It goes into the log as it is.
        invocation: Invocation,
        blob: Bytes,
    },
    /// A read that is refused with `NotYet` is tried again as the partition changes, for `wait_ms`.
    Read { partition: PartitionId, read: Invocation, wait_ms: u32 },
    /// Any replica answers, with a `Vec<Bytes>` that it has checked against the extents' checksums.
    Fetch { partition: PartitionId, extents: Vec<Extent> },
    /// Any store answers, with a [`StoreStatus`](crate::cluster::StoreStatus). The map in it is empty
    /// unless its version is above `known_map`, so asking who leads costs the same in any cluster.
    Status { known_map: u64 },
    /// The client has looked for a newer map, as [`Unconfirmed`](crate::Refusal::Unconfirmed) asks, and is still sent
    /// to this leader. The confirmation holds for this connection only.
    Confirm { partition: PartitionId },
    /// A holder answers, with no bytes, once it has synced all the blocks. A repeat does no harm.
    Put { holder: HolderId, volume: VolumeId, secret: Secret, blocks: Vec<BlockAt> },
    /// A holder answers with the bare bytes, which it has checked against the checksum.
    Get {
        holder: HolderId,
        volume: VolumeId,
        offset: u32,
        len: u32,
        checksum: u32,
        /// A stripe's width and an index. The answer is then only that [piece](crate::stripes) of the bytes.
        #[serde(with = "Since::<14>")]
        piece: Option<(u8, u8)>,
        /// The block's upload and number, if the holder is asked as one of its [sharers](crate::volumes::GetSharers).
        #[serde(with = "Since::<14>")]
        cached: Option<(UploadId, u64)>,
    },
    /// It goes with the next request on the connection, and is not answered. It is since format 14.
    Show(Shown),
}

impl Ask {
    /// The bytes that it reaches for. What a call or a read reaches for is known only to its procedure.
    pub fn reach(&self, reach: Reaches) {
        match *self {
            Ask::Fetch { partition, ref extents } => {
                extents.iter().for_each(|&extent| reach(Reach::Number(Subject::Extent(partition, extent))))
            }
            Ask::Get { volume, .. }
                if volume.serial == 0 && matches!(volume.lock, Place::ROLL_CALL | Place::PING) => {}
            Ask::Get { volume, offset, len, checksum, .. } => {
                reach(Reach::Number(Subject::block(Place { volume, span: Span { offset, len, checksum } })))
            }
            Ask::Call { .. }
            | Ask::Read { .. }
            | Ask::Status { .. }
            | Ask::Confirm { .. }
            | Ask::Put { .. }
            | Ask::Show(_) => {}
        }
    }
}

/// How long a leader may hold a call back, so that it shares an entry with others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    #[default]
    No,
    /// Until an entry is written anyway, as for a heartbeat.
    ForTick,
    /// Until the cluster's time is next a multiple of [`GATHER`](crate::limits::GATHER).
    ToGather,
}

/// A block on its way into a volume.
#[derive(Clone, Debug, Deserialize)]
pub struct BlockAt {
    pub offset: u32,
    pub checksum: u32,
    #[serde(deserialize_with = "crate::shared::bytes")]
    pub bytes: Bytes,
    /// A few more bytes, so that a sender need not copy the others to add them. They arrive as the end of `bytes`.
    #[serde(skip)]
    pub tail: Vec<u8>,
}

impl BlockAt {
    pub fn new(offset: u32, checksum: u32, bytes: Bytes) -> BlockAt {
        BlockAt { offset, checksum, bytes, tail: Vec::new() }
    }

    /// The block as it arrives.
    pub fn joined(&self) -> BlockAt {
        let bytes = match &self.tail[..] {
            [] => self.bytes.clone(),
            tail => [&self.bytes[..], tail].concat().into(),
        };
        BlockAt::new(self.offset, self.checksum, bytes)
    }
}

impl Serialize for BlockAt {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.offset, self.checksum, self.joined().bytes).serialize(to)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub stamp: Stamp,
    pub tell: Tell,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Tell {
    Answer {
        id: u64,
        #[serde(deserialize_with = "crate::shared::answer")]
        answer: Answer,
    },
    /// News from a service, for a subscriber on this connection. A separate holder sends only the
    /// [`Place`](crate::volumes::Place) of a block that many read, just before its answer.
    Push(Bytes),
    /// Frames are on their way over this connection, and that takes time. A store says so of requests, and the client's
    /// own end of responses.
    Progress {
        /// Whether one frame alone has taken long.
        is_slow: bool,
    },
    /// The [tickets](crate::tickets) for the answer that follows. It is since format 14.
    Tickets(Vec<(Label, Ticket)>),
}
