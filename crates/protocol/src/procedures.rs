//! The list of stored procedures.
//!
//! A *call* is logged, and run by every replica. A *read* is run by the leader alone, once it has
//! confirmed that it still leads. To add either, name it in its list here, with the [`Right`] that a
//! caller needs, and implement it in the kernel.

use crate::cluster::{ClusterMap, GetMap, OpenEpoch};
use crate::content::{BeginUpload, Extent, LocateBlocks, PutBlock, TouchUploads};
use crate::exchange::{DrainWorker, Exchange};
use crate::files::{FileOp, List, Listing, Node, Transact};
use crate::growing::{
    BeginJob, CloseJob, Ending, Endings, FindEnding, Grow, ReadEndings, ReadHomes, ReadValues,
};
use crate::jobs::{
    AwaitRound, GetJob, Job, ListJobs, OpenJob, PinBlocks, RemoveJob, RetryJob, SealJob, Spared, StopJob,
};
use crate::mail::{Body, Inbox, Message, ReadMail, Receive, RemoveMailbox, SendMail, Step};
use crate::membership::{Abandon, AddStore, SetStoreState, TendMap};
use crate::programs::{Log, ReadLog};
use crate::roles::{Revoke, Right};
use crate::streams::{Deliver, Trim};
use crate::tasks::{Backlog, ExplainTask, Explanation, ListTasks, Submit, TaskPage};
use crate::{Epoch, Inode, NodeId, PartitionId, Refusal, Time, codec};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A procedure's encoded output, or its refusal.
pub type Answer = Result<Bytes, Refusal>;

pub trait Procedure {
    type Output: Serialize + DeserializeOwned;
}

/// Expands `$then! { Name -> Output [Right], ... }` for all calls. The order is part of the format.
#[macro_export]
macro_rules! with_calls {
    ($then:ident) => {
        $then! {
            Exchange -> u64 [Work],
            Deliver -> u64 [Replicate],
            Trim -> () [Replicate],
            Submit -> Backlog [Submit],
            OpenJob -> Job [Submit],
            PinBlocks -> Vec<Spared> [Submit],
            SealJob -> () [Submit],
            StopJob -> () [Submit],
            RetryJob -> u32 [Submit],
            RemoveJob -> () [Submit],
            Transact -> Vec<Option<Node>> [Write],
            BeginUpload -> Inode [Write],
            TouchUploads -> () [Write],
            PutBlock -> () [Write],
            SendMail -> () [Write],
            Step -> u64 [Submit],
            RemoveMailbox -> () [Submit],
            OpenEpoch -> Epoch [Replicate],
            AddStore -> NodeId [Administer],
            SetStoreState -> () [Administer],
            Abandon -> () [Administer],
            TendMap -> () [Replicate],
            DrainWorker -> () [Administer],
            Revoke -> () [Administer],
            BeginJob -> Job [Submit],
            Grow -> () [Submit],
            CloseJob -> () [Submit],
        }
    };
}

/// Like [`with_calls`], for reads.
#[macro_export]
macro_rules! with_reads {
    ($then:ident) => {
        $then! {
            AwaitAnswer -> Answer [Read],
            GetMap -> ClusterMap [Read],
            GetJob -> Job [Watch],
            ListJobs -> Vec<Job> [Watch],
            ListTasks -> TaskPage [Watch],
            ExplainTask -> Option<Explanation> [Watch],
            ReadMail -> Vec<Message> [Work],
            Receive -> Inbox [Watch],
            List -> Listing [Read],
            LocateBlocks -> Vec<(u64, Extent)> [Read],
            ReadLog -> Option<Log> [Watch],
            ReadHomes -> Vec<PartitionId> [Work],
            ReadValues -> Vec<Body> [Read],
            ReadEndings -> Endings [Watch],
            FindEnding -> Option<Ending> [Watch],
            AwaitRound -> () [Watch],
        }
    };
}

macro_rules! declare {
    ($list:ident, $names:ident: $($name:ident -> $output:ty [$right:ident],)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub enum $list {
            $($name($name),)*
        }

        /// It decodes as the start of the procedure does.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
        pub enum $names {
            $($name,)*
        }

        impl $list {
            pub fn name(&self) -> $names {
                match self {
                    $($list::$name(_) => $names::$name,)*
                }
            }
        }

        impl $names {
            pub const ALL: &[$names] = &[$($names::$name,)*];

            /// What a caller needs.
            pub fn right(self) -> Right {
                match self {
                    $($names::$name => Right::$right,)*
                }
            }
        }
        $(
            impl Procedure for $name {
                type Output = $output;
            }

            impl From<$name> for $list {
                fn from(procedure: $name) -> $list {
                    $list::$name(procedure)
                }
            }
        )*
    };
}
macro_rules! declare_calls { ($($list:tt)*) => { declare!(Call, CallName: $($list)*); }; }
macro_rules! declare_reads { ($($list:tt)*) => { declare!(Read, ReadName: $($list)*); }; }
with_calls!(declare_calls);
with_reads!(declare_reads);

/// A call as it is logged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invocation {
    /// Required if [`Call::needs_id`].
    pub id: Option<CallId>,
    pub call: Call,
}

/// Makes a call take effect once: every retry with the same id gets the first answer. A partition
/// remembers a bounded number, and refuses ids that are older than what it has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallId {
    /// The cluster's time at the first try.
    pub at: Time,
    pub nonce: u128,
}

/// Reads the answer of a call that was [parked](Refusal::Parked).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitAnswer {
    pub id: CallId,
}

/// How a leader queues a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// Keeps running work going, or frees something. It goes first, and a full store takes it.
    Vital,
    /// Like `Vital`, but in no hurry: it waits for an entry that is written anyway.
    Heartbeat,
    /// Brings new work or data. A store that is busy or full pushes back on it.
    Growth,
}

impl CallName {
    /// Looks only at the first few bytes of an encoded [`Invocation`].
    pub fn of(invocation: &[u8]) -> Result<CallName, Refusal> {
        let (_, name): (Option<CallId>, _) = codec::decode(invocation).map_err(Refusal::malformed)?;
        Ok(name)
    }
}

impl Call {
    /// Whether a repeat could do harm. That is assumed of every call that is not listed here.
    pub fn needs_id(&self) -> bool {
        use CallName::*;
        let name = self.name();
        let is_numbered = matches!(name, Exchange | Deliver | Trim | Submit | PinBlocks | PutBlock);
        let is_final = matches!(name, SealJob | CloseJob | AddStore | Abandon | Revoke | DrainWorker);
        let is_harmless = matches!(name, BeginUpload | TouchUploads | OpenEpoch | TendMap);
        !(is_numbered || is_final || is_harmless)
    }

    /// A path is looked up by a call, since its names may have to be borrowed. That changes nothing.
    pub fn only_looks(&self) -> bool {
        matches!(self, Call::Transact(transact) if transact.ops.iter().all(FileOp::only_looks))
    }

    pub fn class(&self) -> Class {
        let grows = |op: &FileOp| matches!(op, FileOp::Write { .. } | FileOp::MakeDirectory { .. });
        match self {
            Call::Submit(_) | Call::BeginUpload(_) | Call::PutBlock(_) | Call::SendMail(_) => Class::Growth,
            Call::Grow(_) => Class::Growth,
            Call::Transact(transact) if transact.ops.iter().any(grows) => Class::Growth,
            Call::Trim(_) | Call::TouchUploads(_) => Class::Heartbeat,
            _ => Class::Vital,
        }
    }
}
