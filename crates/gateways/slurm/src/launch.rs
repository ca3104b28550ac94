//! What only a job's worker may know. It travels in the task's variables, whose values no query shows.

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use std::env;
use std::ffi::OsString;

/// Each piece is a variable of this name, with its number behind.
pub const PIECE: &str = "TABLESTACK_SLURM_";
/// Linux allows 128 KiB for one variable, and usually 2 MiB for all.
const PIECE_BYTES: usize = 90_000;
const MAX_BYTES: usize = 1 << 20;

/// Tasks that wait outlast an upgrade, so other fields would need another name for the [pieces](PIECE).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Launch {
    #[serde(with = "serde_bytes")]
    pub script: Vec<u8>,
    pub arguments: Vec<OsString>,
    pub variables: Vec<(OsString, OsString)>,
    pub folder: OsString,
    /// The patterns for standard input, output and error.
    pub streams: [String; 3],
    pub appends: bool,
    pub umask: u32,
    /// If not, any attempt but the first fails. That is for stores of format 12, which cannot keep a task from running twice.
    pub may_be_repeated: bool,
    pub warning: Option<Warning>,
}

/// A signal that comes before the time limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Warning {
    pub signal: i32,
    pub lead_seconds: u16,
    /// Otherwise it goes to what `srun` has started.
    pub is_for_script: bool,
}

impl Launch {
    pub fn pack(&self) -> Result<Vec<(String, String)>> {
        let bytes = postcard::to_stdvec(self)?;
        let advice = "have a short script call the long one";
        ensure!(
            bytes.len() <= MAX_BYTES,
            "a script, its arguments and its variables may have 1 MiB; {advice}"
        );
        let piece = |(number, piece)| (format!("{PIECE}{number}"), BASE64_STANDARD.encode(piece));
        Ok(bytes.chunks(PIECE_BYTES).enumerate().map(piece).collect())
    }

    /// Reads this process's variables.
    pub fn unpack() -> Result<Launch> {
        let text: String = (0..).map_while(|number| env::var(format!("{PIECE}{number}")).ok()).collect();
        postcard::from_bytes(&BASE64_STANDARD.decode(text)?).context("the task was not made by sbatch")
    }
}
