//! What the plan of a commit takes from its caller, and how it can fail.

use crate::tables::TxnTimestamp;
use tablestack_protocol::files::FileError;
use tablestack_protocol::{Inode, JobId, Path};

/// What the check for [remnants](tablestack_protocol::remnants) needs to know of a task.
#[derive(Clone, Copy)]
pub struct Reuse<'a> {
    pub given: &'a [Path],
    pub is_reused: bool,
}

/// A later job has taken outputs of a task's job for temporary ones, or may have. Their paths keep no trace of that once they
/// are deleted. So the task may see no later job's output, and may rely on no listing and no name's absence.
pub struct Loss<'a> {
    pub taker: JobId,
    /// If the job only may have had those outputs: the paths at or below which they lay. It is free to look elsewhere.
    pub only_at: Option<&'a [Path]>,
}

impl Loss<'_> {
    /// A job that only may have lost an output is believed about what it is `given`.
    pub(crate) fn may_affect(&self, path: &str, given: &[Path]) -> bool {
        let Ok(path) = Path::of_any_length(path) else { return true };
        self.only_at.is_none_or(|lost| {
            lost.iter().any(|it| it.contains(&path) || path.contains(it))
                && !given.iter().any(|it| it.contains(&path))
        })
    }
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
