//! The rows by which partitions keep track of the names that they share.

use super::key::{Demand, TxnTimestamp};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tablestack_protocol::files::Node;
use tablestack_protocol::{PartitionId, Time};
use tablestack_tables::Row;

/// How many ticks a loan may lie unused. Shared loans of directories stay longer: they are few, and many paths need
/// them.
const IDLE_TICKS: u64 = 20;
const IDLE_DIRECTORY_TICKS: u64 = 300;

/// The home's side of a loan.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub struct Lent {
    /// The partitions that hold the name.
    pub holders: SmallVec<[PartitionId; 4]>,
    /// Whether the one holder has the only copy.
    pub exclusive: bool,
    /// Whether the holder has it as one commit's intent, which ends without a recall.
    pub is_intent: bool,
    /// The partitions that wait for it, oldest transaction first.
    pub requests: Vec<(PartitionId, Demand)>,
    /// The transaction for which the holders were last recalled.
    pub recalled: Option<TxnTimestamp>,
    /// The holders that were lent it after that recall, because the recall is held up. They have not been recalled.
    pub overtakers: SmallVec<[PartitionId; 4]>,
    /// Whether the directory has been deleted, so that whatever comes back is to be destroyed.
    pub purged: bool,
}

/// The borrower's side of a loan.
#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Loan {
    /// The name's home.
    pub lender: PartitionId,
    /// Whether it is asked for or held, with the details.
    pub state: LoanState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LoanState {
    Asked(Demand),
    Held(Held),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    /// In an exclusive loan, `node` is the only copy of the row.
    pub exclusive: bool,
    pub node: Option<Node>,
    /// The timestamp of the oldest transaction for which the lender wants the row back.
    pub recalled: Option<TxnTimestamp>,
    /// Whether it was used again a second or more after it came.
    pub is_reused: bool,
    /// Roughly the tick at which the loan was last used. For a loan that lingers, it is a tick in the future.
    pub used: u64,
}

impl Loan {
    pub fn held(&self) -> Option<&Held> {
        match &self.state {
            LoanState::Held(held) => Some(held),
            LoanState::Asked(_) => None,
        }
    }
}

impl Held {
    pub(crate) fn only_copy(&self) -> Option<&Node> {
        self.node.as_ref().filter(|_| self.exclusive)
    }

    /// The tick until which a use of the loan need not be noted in `used`. So most uses write nothing.
    pub(crate) fn fresh_until(&self) -> u64 {
        self.used + self.idle_ticks(true) / 2
    }

    /// In a `crowded` table, a directory must prove its use to stay longer than a file, as in 2Q (Johnson and Shasha,
    /// 1994). Otherwise a job of many small directories would leave a loan behind for each file.
    pub(crate) fn idle_ticks(&self, crowded: bool) -> u64 {
        if self.is_shared_directory() && (self.is_reused || !crowded) {
            IDLE_DIRECTORY_TICKS
        } else {
            IDLE_TICKS
        }
    }

    pub(crate) fn is_shared_directory(&self) -> bool {
        !self.exclusive && self.node.as_ref().is_some_and(Node::is_directory)
    }
}

/// A copy of the name of a directory at the top, which has not come from the name's home.
#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct SecondHand {
    /// The partition that made the directory, and has a loan of its name.
    pub maker: PartitionId,
    /// What the name stands for.
    #[column(flatten)]
    pub node: Node,
}

/// What a home has said of a name that waits for a partition that seems down.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub struct HeldUp {
    /// The partition that said so.
    pub home: PartitionId,
    /// Whether the home has a file or directory of that name.
    pub name_exists: bool,
}

/// What a repair has found out about a directory.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Row)]
pub(crate) struct Walked {
    /// When the directory was moved to its newest name. The start of 1970 means that it was never moved.
    pub last_moved_at: Time,
    /// Whether the walk from the root has reached the directory.
    pub is_reached: bool,
}
