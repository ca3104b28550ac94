//! The vocabulary of an unsafe recovery: an operator's consent to it, and the phases of the repair that follows.

use crate::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use tablestack_schema::Row;

/// An operator's word, given on one store's own machine, that an unsafe recovery may begin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    /// The stores to give up for good.
    pub abandoned: BTreeSet<NodeId>,
    /// The number of the cluster's last unsafe recovery. So a consent starts one recovery at most.
    pub after_recovery: u32,
}

/// All partitions pass through these together. A phase ends when no partition has work or messages left from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Services end whatever was in flight. The messages that have survived in outboxes arrive during this phase.
    #[default]
    End,
    /// Services make their rows agree across partitions. A service uses as many of the passes as it needs.
    Mend(u8),
    /// Services count each reference to stored bytes that their rows hold.
    Count,
    /// The database frees the bytes that nobody has counted.
    Free,
    /// Services and the database read their rows again, and report what is still wrong.
    Check,
    /// The repair is over.
    Serve,
}

impl Phase {
    pub const ALL: [Phase; 11] = {
        use Phase::*;
        [End, Mend(0), Mend(1), Mend(2), Mend(3), Mend(4), Mend(5), Count, Free, Check, Serve]
    };

    pub fn next(self) -> Phase {
        Phase::ALL.into_iter().find(|&later| later > self).unwrap_or(Phase::Serve)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let doing = match self {
            Phase::End => "ending what was in flight",
            Phase::Mend(_) => "walking the names",
            Phase::Count => "counting references",
            Phase::Free => "freeing unused bytes",
            Phase::Check => "checking the result",
            Phase::Serve => return out.write_str("done"),
        };
        let step = Phase::ALL.iter().filter(|&phase| phase <= self).count();
        write!(out, "step {step} of {}, {doing}", Phase::ALL.len() - 1)
    }
}

/// What one partition has done in its latest repair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Findings {
    /// The rows that the latest repair has worked through on the partition.
    pub rows: u64,
    /// The names that it took from directories that had several.
    pub names_dropped: u64,
    /// The directories that had lost their only name, and were given a new one.
    pub directories_rescued: u64,
    /// The references to bytes that are gone. A large value counts once for each owner that lacks some.
    pub broken_references: u64,
    /// The bytes that it freed, since no row referred to them.
    pub bytes_freed: u64,
}

impl Findings {
    pub fn plus(self, other: Findings) -> Findings {
        Findings {
            rows: self.rows + other.rows,
            names_dropped: self.names_dropped + other.names_dropped,
            directories_rescued: self.directories_rescued + other.directories_rescued,
            broken_references: self.broken_references + other.broken_references,
            bytes_freed: self.bytes_freed + other.bytes_freed,
        }
    }
}

/// How far a partition has come in its latest repair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub phase: Phase,
    /// The check has found a flaw, so the cluster stays closed. Only the map partition knows this.
    pub has_failed: bool,
    pub findings: Findings,
}
