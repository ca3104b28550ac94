//! Real programs: what an `exec` task runs, and the log that it leaves.

use crate::protocol::Path;
use crate::protocol::encrypted::Encrypted;
use crate::wire::content::Content;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub command: Command,
    /// The name in the task's folder of each of its reads.
    pub inputs: Vec<String>,
    /// Names in its folder, in bytewise order, and the files that they become.
    pub outputs: Vec<(String, Path)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    pub argv: Vec<String>,
    /// Added to the worker's own.
    pub env: Vec<(String, String)>,
    pub timeout: Option<Duration>,
}

/// How a task's program ended, and what it printed. A task keeps the log of its last attempt that got
/// so far, whether or not that failed, until its job is removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Log<C = Content> {
    /// The attempt that left it.
    pub attempt: u32,
    /// The exit code, or 128 and the signal's number if a signal ended the program.
    pub exit_code: u8,
    /// The size of its standard output, where the start of that is, and its last bytes.
    pub stdout: Printed<C>,
    /// The same of its standard error.
    pub stderr: Printed<C>,
}

impl<C> Log<C> {
    pub fn contents(&self) -> impl Iterator<Item = &C> {
        [&self.stdout.start, &self.stderr.start].into_iter().flatten().map(|start| &start.content)
    }
}

/// What is kept of one stream: `start` and then `end`. Only the end is in memory, where queries reach it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Printed<C = Content> {
    /// How many bytes were printed, of which at most `LOG_BYTES` are kept.
    pub size: u64,
    /// There is none if `end` has it all.
    pub start: Option<Box<Encrypted<C>>>,
    /// At most `LOG_END_BYTES`.
    pub end: Bytes,
}
