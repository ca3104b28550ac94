//! What the plan of a commit takes from its caller, and how it can fail.

use crate::tables::TxnTimestamp;
use tablestack_protocol::files::FileError;
use tablestack_protocol::{Inode, Path};

/// What the check for [remnants](tablestack_protocol::remnants) needs to know of a task.
#[derive(Clone, Copy)]
pub struct Reuse<'a> {
    pub given: &'a [Path],
    pub is_reused: bool,
}

/// Why a transaction has not taken effect. Unless it is parked, its wait has ended, if it had one.
#[derive(Debug)]
pub enum Unapplied {
    /// It waits for names. Its next try must pass this timestamp.
    Parked(TxnTimestamp),
    Refused(FileError),
    /// The task's read at this position names another file than it did at the start.
    InputChanged(usize),
    /// Something else that the attempt has [seen](tablestack_protocol::files::FileOp::is_observation) is no longer so.
    /// The path is given if a function had opened or looked at what it named.
    Outdated(Option<tablestack_protocol::Name>),
    /// Before format 14: the program reads this output of its own earlier run, which its job has neither made nor reused.
    Remnant(String),
    /// The task has seen a [remnant](tablestack_protocol::remnants), and fails with this error.
    Objection(String),
    /// The program reads this file, which a later job has put in the place of its own job's.
    Overtaken(String),
}

/// A file that a commit has touched.
pub struct Touch {
    pub how: Touched,
    pub path: Path,
    pub version: Inode,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Touched {
    /// The attempt has seen this version, which is not among its declared reads.
    Seen,
    Written,
    /// The path is the new one.
    Moved,
}
