//! Real programs: what an `exec` task runs, and the log that it leaves.

use crate::Path;
use crate::content::Content;
use crate::encrypted::Encrypted;
use crate::outside::Transfers;
use crate::path::ancestors;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tablestack_schema::Row;
use tablestack_wire::Since;

/// Most libraries fall back on this variable when their own is not set.
const THREADS: &str = "OMP_NUM_THREADS";
const LIBRARY_THREADS: [&str; 6] = [
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "NUMBA_NUM_THREADS",
    "RAYON_NUM_THREADS",
    "POLARS_MAX_THREADS",
];
/// Tasks that share out keys by Python's `hash` must agree on each key's hash.
const HASH_SEED: (&str, &str) = ("PYTHONHASHSEED", "0");

/// The variables that a program of so many `slots` gets, unless its task or its worker has set them.
pub fn default_variables(slots: Option<&str>, is_set: impl Fn(&str) -> bool) -> Vec<(&'static str, &str)> {
    let mut variables = vec![HASH_SEED];
    // A library's own variable would overrule the user's `OMP_NUM_THREADS`.
    if let Some(slots) = slots.filter(|_| !is_set(THREADS)) {
        variables.extend(LIBRARY_THREADS.into_iter().chain([THREADS]).map(|name| (name, slots)));
    }
    variables.retain(|(name, _)| !is_set(name));
    variables
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub command: Command,
    /// The name in the task's folder of each of its [reads](crate::tasks::Spec::reads).
    pub inputs: Vec<String>,
    /// Names in its folder, in bytewise order, and the files that they become. A name that ends in `/` is a folder.
    pub outputs: Vec<(String, Path)>,
    /// Names in its folder, each of which ends in `/`, and the directories that are put there. These are not among its
    /// reads: its worker lists them.
    #[serde(with = "Since::<12>")]
    pub input_folders: Vec<(String, Path)>,
    /// The files and directories that its commit deletes.
    #[serde(with = "Since::<12>")]
    pub deletes: Vec<Path>,
    /// The outputs that are deleted once the job's readers are done.
    #[serde(with = "Since::<12>")]
    pub temporary: Vec<Path>,
    /// Its inputs and outputs that are URLs. They are in none of the lists above.
    #[serde(with = "Since::<14>")]
    pub outside: Option<Box<Transfers>>,
}

impl Program {
    /// A commit that deleted its own output would be done with no result.
    pub fn require_outputs_kept(&self) -> Result<(), String> {
        let deletes = BTreeSet::from_iter(self.deletes.iter().map(Path::as_str));
        let is_deleted = |output: &&Path| ancestors(output.as_str()).any(|it| deletes.contains(it));
        match self.outputs.iter().map(|(_, path)| path).find(is_deleted) {
            Some(output) => {
                Err(format!("`deletes` would take the task's own output {output}; name only what is to go"))
            }
            None => Ok(()),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    pub argv: Vec<String>,
    /// Added to the worker's own.
    pub env: Vec<(String, String)>,
    pub timeout: Option<Duration>,
    #[serde(with = "Since::<12>")]
    pub leftovers: Leftovers,
}

/// If a command with this variable passes its memory, its largest process is killed first, so that a wrapper can note that.
pub const WRAPPER_VARIABLE: &str = "TABLESTACK_SLURM_WRAPPER";
/// A command with this variable cannot run again, so its exit is doubted only if it could have obeyed a signal.
pub const ONCE_VARIABLE: &str = "TABLESTACK_SLURM_ONCE";
/// Tells a wrapper in which folders it cannot read new files. Each is a word `DEVICE:INODE`.
pub const FENCED_VARIABLE: &str = "TABLESTACK_SLURM_FENCED";

/// What becomes of the processes that still run when a program has exited with 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Leftovers {
    /// The task is done when the last process has ended.
    #[default]
    Wait,
    /// The processes are daemons, and are killed.
    Kill,
}

/// Whether `name` is a relative path that stays inside a task's folder. It may end in `/`.
pub fn is_local_name(name: &str) -> bool {
    let name = name.strip_suffix('/').unwrap_or(name);
    !name.is_empty() && Path::check(&format!("/{name}")).is_ok()
}

/// How a task's program ended, and what it printed. It is kept whether or not the attempt failed, until
/// its job is removed. A program that has not ended has a [partial log](crate::logs).
#[derive(Clone, Debug, Serialize, Deserialize, Row)]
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
    /// How many bytes were printed, of which at most [`LOG_BYTES`](crate::limits::LOG_BYTES) are kept.
    pub size: u64,
    /// There is none if `end` has it all.
    pub start: Option<Box<Encrypted<C>>>,
    /// At most [`LOG_END_BYTES`](crate::limits::LOG_END_BYTES).
    pub end: Bytes,
}
