//! The data folder.
//!
//! ```text
//! identity                     whose folder it is, and which replica thread runs each partition
//! map                          the newest map that the store has heard of, unless that is the first
//! only-copy                    a mark, while that map makes the store the only voter of some partition
//! logs/store/                  all partitions' logs, interleaved, and their salt
//! checkpoints/PARTITION/       a manifest, and the packs that hold its pages
//! blob_logs/PARTITION/         one file for each segment, and one that lists its pieces
//! blob_logs/shared/            those pieces
//! volumes/                     the holder's files, one for each volume
//! damaged/                     what was found damaged or undone, kept for whoever wants to know why
//! ```
//!
//! The modules, from the bottom up:
//!
//! - `listing`, `atomic_file` and `bad_pages` are ways to read and write files.
//! - `segments` and `shared_blobs` are files of blobs.
//! - `blob_log` has the blobs. `runs` reads and checks them, `unverified` says which are unchecked or missing, and
//!   `live_spans` which must stay.
//! - `volumes` has the blocks of large files. `direct` and `ring` carry them to the disk and back.
//! - `packs` and `checkpoints` have the tables.
//! - `log` has the entries. `old_logs` converts format 11's, through `serial`, `copied`, `read_only` and the `engine_*`.
//! - `formats` finds what this release cannot open, and `folder` names the files.
//! - `store_disk` writes the log and the blobs together, and `tolerance` says which damage a start survives.
//! - `inheritance` gives format 11's large files to the store's holder, and `recovery` opens and checks the rest.

pub(crate) mod atomic_file;
mod bad_pages;
mod blob_log;
mod checkpoints;
mod copied;
mod direct;
mod engine_files;
mod engine_flaws;
mod engine_records;
mod folder;
mod formats;
mod inheritance;
pub(crate) mod listing;
mod live_spans;
mod log;
mod old_logs;
mod packs;
mod read_only;
mod recovery;
mod ring;
mod runs;
mod segments;
mod serial;
mod shared_blobs;
mod store_disk;
#[cfg(test)]
pub(crate) mod tests;
mod tolerance;
mod unverified;
mod volumes;

pub use blob_log::{ALL_ADDRESSES, BlobLog};
pub use checkpoints::{Checkpoints, Saved};
pub use engine_flaws::explain_panic;
pub use folder::{Folder, HOLDER_IDENTITY, Layout, RESTORE};
pub use inheritance::hand_over_bulk_segments;
pub use live_spans::LiveSpans;
pub use log::Log;
pub use packs::{Mender, PackReader, Packs, PageHash, PageIndex};
pub use recovery::{Partition, ReplicaThreadDisk, Verified};
pub use runs::runs;
pub use segments::Span;
pub use store_disk::StoreDisk;
pub use tolerance::tolerate;
pub use unverified::{Gap, Unverified};
pub use volumes::{VolumeFiles, path_of};
