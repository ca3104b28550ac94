//! Packs: the files that hold checkpoints' pages, end to end. A pack is written once and never changed.
//!
//! Tables evict their pages to the packs. So a pack is deleted only when neither the latest checkpoint nor any page of any
//! snapshot refers to it.
//!
//! - `files` has the files, and checks each read. `parity` mends those of a partition's only replica.
//! - `places` has what tables hold in place of evicted pages, and `contents` lists those of a whole checkpoint.
//! - `writer` and `reader` are a checkpoint's sink and source, and `index` finds the pages that two replicas share.

mod contents;
mod files;
mod index;
mod parity;
mod places;
mod reader;
mod writer;

pub use contents::Contents;
pub use files::{Mender, Pack, Packs, PageAddress, PageHash};
pub use index::PageIndex;
pub use places::BundleAddress;
pub use reader::PackReader;
pub use writer::{MOST_VAIN_SEARCHES, PackWriter};
