//! What partitions tell each other about names.

use crate::tables::{Asker, Demand, Key, Need, Trail, TxnTimestamp};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_engine::Message;
use tablestack_protocol::files::{Node, Spread};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::{FILES, LINEAGE};
use tablestack_protocol::{Inode, PartitionId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FileMessage {
    Borrow(Key, Demand),
    /// An exclusive loan moves the node; a shared one copies it.
    Lend {
        key: Key,
        exclusive: bool,
        node: Option<Node>,
    },
    Recall(Key, TxnTimestamp),
    /// Brings the node back, if the loan was exclusive.
    Return(Key, Option<Node>),
    /// Asks a name's home to lend it to these partitions.
    Offer(Key, Vec<PartitionId>),

    /// Asks the receiver to follow a path as far as it can.
    Walk(Walk),
    /// The walk has ended. It is `whole` if its transaction will miss nothing on that path.
    Walked {
        timestamp: TxnTimestamp,
        trail: Trail,
        is_whole: bool,
    },
    /// No walk that the receiver has begun so far holds for this node's name.
    Revoke(Inode),
    /// Asks the receiver to give up its walks up to this one.
    Expire {
        last_walk: u64,
        is_overdue: bool,
    },
    Expired {
        last_walk: u64,
    },

    /// Asks a name's home for an intent.
    Prepare(Key, Need, Asker),
    /// Grants it, and moves the node. A `Return` ends it.
    Prepared {
        asker: Asker,
        key: Key,
        node: Option<Node>,
    },
    /// A loan will follow instead.
    Denied(Asker),
    /// Makes an intent an ordinary exclusive loan.
    KeepAsLoan(Key),

    /// Asks whether the receiver is up, before the directory spreads.
    RollCall(Inode),
    /// It is.
    Present(Inode),
    Spread(Inode, Arc<Spread>),
    /// The directory has been deleted: free what it held.
    Purge(Inode),
    /// The next step of a purge, which a partition sends to itself.
    ContinuePurge(Inode),
    Unused,

    /// The name that the receiver has asked for waits for a partition that seems down.
    HeldUp {
        key: Key,
        name_exists: bool,
    },
    NoLongerHeldUp(Key),
    /// Asks a name's home to recall the sender's loan for this transaction, and so to show that it is up.
    AskForRecall(Key, TxnTimestamp),

    /// Asks for a second-hand copy of a name in the root. Only a partition that can give one answers.
    AskAround(Key),
    SecondHand {
        key: Key,
        node: Node,
    },
    RecallSecondHand(Key),
    ReturnSecondHand(Key),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Walk {
    /// The transaction that waits for the trail.
    pub(crate) timestamp: TxnTimestamp,
    pub(crate) trail: Trail,
    /// What it needs of the directories on the way, and of the last name.
    pub(crate) needs: (Need, Need),
    /// So many of the first names are to be lent to its partition.
    pub(crate) loans_wanted: u8,
    /// Whether the walk has gone after its next name already, to a partition that had borrowed the name exclusively.
    pub(crate) has_chased: bool,
}

impl FileMessage {
    /// The name and node, if this message has the only copy of one.
    pub fn into_moving_node(self) -> Option<(Key, Node)> {
        match self {
            FileMessage::Lend { key, exclusive: true, node }
            | FileMessage::Prepared { key, node, .. }
            | FileMessage::Return(key, node) => Some((key, node?)),
            _ => None,
        }
    }
}

impl Message for FileMessage {
    const TO: ServiceId = FILES;

    fn is_awaited(&self) -> bool {
        !matches!(self, FileMessage::Purge(_))
    }
}

/// Tells the partition that made a [traced](Node::is_traced) version of a file that it has been deleted or replaced.
#[derive(Serialize, Deserialize)]
pub struct Gone(pub Inode);

impl Message for Gone {
    const TO: ServiceId = LINEAGE;
}
