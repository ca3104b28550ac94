//! The data folder.
//!
//! ```text
//! identity                     whose folder it is, and which replica thread runs each partition
//! map                          the newest map that the store has heard of, unless that is the first
//! only-copy                    a mark, while that map makes the store the only voter of some partition
//! logs/REPLICA_THREAD/         its partitions' logs, interleaved, their salt, and how far purges have copied
//! checkpoints/PARTITION/       a manifest, and the packs that hold its pages
//! blob_logs/PARTITION/         one file for each segment
//! volumes/                     the holder's files, one for each volume
//! damaged/                     what was found damaged or undone, kept for whoever wants to know why
//! ```
//!
//! The modules, from the bottom up:
//!
//! - `listing`, `atomic_file` and `bad_pages` are ways to read and write files.
//! - `blob_log` has the blobs. `runs` reads and checks them, `unverified` says which are unchecked or missing, and
//!   `live_spans` which must stay.
//! - `volumes` has the blocks of large files.
//! - `packs` and `checkpoints` have the tables.
//! - `engine_flaws`, `serial`, `copied`, `spares`, `engine_files` and `read_only` adapt raft-engine, and `log` uses it.
//! - `formats` finds what this release cannot open, and `folder` names the files.
//! - `inheritance` gives format 11's large files to the store's holder, and `recovery` opens and checks the rest.

pub(crate) mod atomic_file;
mod bad_pages;
mod blob_log;
mod checkpoints;
mod copied;
mod engine_files;
mod engine_flaws;
mod folder;
mod formats;
mod inheritance;
mod listing;
mod live_spans;
mod log;
mod packs;
mod read_only;
mod recovery;
mod runs;
mod serial;
mod spares;
#[cfg(test)]
pub(crate) mod tests;
mod unverified;
mod volumes;

pub use blob_log::{BlobLog, Span};
pub use checkpoints::{Checkpoints, Saved};
pub use engine_flaws::{explain_panic, is_survivable};
pub use folder::{Folder, Layout};
pub use inheritance::hand_over_bulk_segments;
pub use live_spans::LiveSpans;
pub use log::Log;
pub use packs::{Mender, Packs, PageHash};
pub use recovery::{Partition, ReplicaThreadDisk, Verified, tolerate};
pub use runs::runs;
pub use unverified::{Gap, Unverified};
pub use volumes::{VolumeFiles, path_of};
