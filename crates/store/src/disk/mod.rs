//! The data folder.
//!
//! ```text
//! identity                     whose folder it is, and which shard runs each partition
//! map                          the newest map that the store has heard of, unless that is the first
//! logs/SHARD/                  the logs of one shard's partitions, interleaved, and their badge
//! checkpoints/PARTITION/       a manifest, and the packs that hold its pages
//! tapes/PARTITION/             one file for each segment
//! damaged/                     what was found damaged, kept for whoever wants to know why
//! ```

mod checkpoints;
mod direct;
mod engine_files;
mod engine_flaws;
mod folder;
mod log;
mod packs;
mod recovery;
mod runs;
mod sealed;
mod serial;
mod spares;
mod tape;
#[cfg(test)]
mod tests;
mod turnstile;

pub use checkpoints::Checkpoints;
pub use engine_flaws::explain_panic;
pub use folder::{Folder, Layout};
pub use log::Log;
pub use recovery::{Partition, ShardDisk, tolerate};
pub use runs::runs;
pub use tape::{Bulk, Span, Tape};
pub use turnstile::Turnstile;

use crate::error::{At, Result};
use std::fs;
use std::path::{Path, PathBuf};

/// The files in a folder whose names `parse` understands.
fn list<T>(folder: &Path, parse: impl Fn(&str) -> Option<T>) -> Result<Vec<(T, PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).at(folder)? {
        let entry = entry.at(folder)?;
        found.extend(entry.file_name().to_str().and_then(&parse).map(|name| (name, entry.path())));
    }
    Ok(found)
}
