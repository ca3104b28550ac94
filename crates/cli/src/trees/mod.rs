//! Copies whole trees into and out of the cluster.
//!
//! Both directions first list the tree, then [compare](comparing) its files, and then copy them in [batches](batches). A file is skipped
//! only if its bytes have been compared and are the same. Times and stored checksums would be quicker, but a time can
//! stay while a file changes, and a CRC is the same for all files of a size that end in their own CRC. No state is kept
//! between runs, so an interrupted copy is resumed by running it again.

mod batches;
mod bucket;
mod comparing;
mod get;
mod put;
mod stored;
mod tally;
mod within;

pub use bucket::Transfer;
pub use get::get;
pub use put::put;
pub use within::copy;
