//! What the leader says about an entry. It is all that a procedure can learn of the world outside the tables.

use serde::{Deserialize, Serialize};
use tablestack_schema::Row;
use tablestack_wire::{Format, NodeId, Since, Stamp};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Row)]
pub struct Header {
    #[column(flatten)]
    pub stamp: Stamp,
    /// The Raft term of the latest entry.
    pub term: u64,
    /// The store that led in that term.
    pub leader: NodeId,
    /// How many ticks have passed since the entry before.
    pub ticks: u8,
    /// A lower bound on the ticks that passed without any entry before this leader's election.
    pub interregnum: u8,
    /// Whether a replica has next to no memory or disk left, so that no new work may start.
    pub held: bool,
    /// The room for a large transaction on the replica that has the least, if any replica has a limit.
    pub room: Option<Room>,
    /// How many unsafe recoveries the partition has had.
    pub unsafe_recoveries: u32,
    /// The format of the latest entry.
    pub format: Format,
    /// How often the latest entry's budgets were halved, because its leader found rows dear, or had a backlog of entries.
    #[serde(with = "Since::<15>")]
    pub easing: u8,
}

impl Header {
    /// The entry's share of what an ordinary entry may do.
    pub fn eased(&self, budget: usize) -> usize {
        budget.checked_shr(self.easing.into()).unwrap_or(0)
    }
}

/// The memory that a store allows one large transaction. Stores measure it, and the leader logs the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The allowance that follows from the memory that is left at present.
    pub now: u64,
    /// The allowance that follows from the memory limit. A transaction that needs no more than this can wait for room,
    /// and need never fail for the lack of it.
    pub assured: u64,
    pub disk_is_short: bool,
    /// About how many more bytes the disk takes before it is short, if that is known.
    #[serde(with = "Since::<15>")]
    pub disk_left: Option<u64>,
}

impl Room {
    /// A partition has only as much as the poorest of its replicas.
    pub fn least(self, other: Room) -> Room {
        Room {
            now: self.now.min(other.now),
            assured: self.assured.min(other.assured),
            disk_is_short: self.disk_is_short || other.disk_is_short,
            disk_left: self.disk_left.into_iter().chain(other.disk_left).min(),
        }
    }
}
