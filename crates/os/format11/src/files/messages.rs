//! What partitions tell each other about names.

use crate::engine::Message;
use crate::files::tables::{Asker, Demand, Key, Need, TxnTimestamp};
use crate::protocol::files::{Mark, Node, Spread};
use crate::protocol::procedure::ServiceId;
use crate::protocol::procedures::FILES;
use crate::protocol::{Inode, PartitionId, Time};
use crate::wire::content::Content;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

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

    /// Asks a name's home for a copy.
    LookUp(Key, Asker),
    Found {
        asker: Asker,
        directory: Inode,
        file: Option<(Inode, Content)>,
    },
    /// Gives the receiver a read lock on a directory. It comes before the first copy of a name from that directory.
    ReadLock(Inode),
    RecallReadLock(Inode),
    ReturnReadLock(Inode),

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
    /// Answers an unsafe recovery: the sender has given back all that it had borrowed from the receiver.
    Recounted,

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
        /// Of how many unsafe recoveries of the name's home the sender has heard. Each ends the loans from before it.
        losses_heard: u64,
    },
    RecallSecondHand(Key),
    ReturnSecondHand(Key),

    /// An unsafe recovery has brought back a name at its directory's maker, and the receiver has become its home since.
    HandOver(Key, Node),

    /// Like `Recounted`, which it replaces in format 9, and says which unsafe recovery it answers.
    RecountedAfter {
        losses_heard: u64,
        /// The sender has had one too, and still waits for the answer to that.
        wants_answer: bool,
    },

    /// Tells a directory's maker when it was first moved.
    Moved(Inode, Time),
    /// That directory has been purged.
    ForgetMove(Inode),
}

impl FileMessage {
    /// The directory and the time of its move, if that node is of one that has been moved.
    pub(crate) fn moved_directory(&self) -> Option<(Inode, Time)> {
        match self {
            FileMessage::Lend { exclusive: true, node: Some(node), .. }
            | FileMessage::Prepared { node: Some(node), .. }
            | FileMessage::Return(_, Some(node))
            | FileMessage::HandOver(_, node) => match node.mark {
                Mark::Moved(at) => Some((node.inode, at)),
                _ => None,
            },
            _ => None,
        }
    }
}

impl Message for FileMessage {
    const TO: ServiceId = FILES;
}
