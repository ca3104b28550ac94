//! Backing a running cluster up into a folder, and restoring that into an empty cluster.
//!
//! [`tablestack_wire::backup`] explains the protocol. The functions here block, and do their disk work on threads of
//! their own. The modules, from the bottom up:
//!
//! - `error` and `context` are small tools.
//! - `packs` holds a partition's bytes, and `folder` has the indexes and the manifest that name them.
//! - `precedent` says whether a backup may replace an earlier one.
//! - `pins` keeps the cluster from freeing bytes, `rows` copies the snapshots, and `values` copies the bytes.
//! - `take` is a backup, `check` reads one through, and `restore` is a restore.

mod check;
mod context;
mod error;
mod folder;
mod packs;
mod pins;
mod precedent;
mod restore;
mod rows;
mod take;
mod values;

pub use check::check;
pub use context::{Cluster, Progress};
pub use error::Error;
pub use folder::{Contents, MANIFEST, is_backups_file};
pub use precedent::{Precedent, Replaces};
pub use restore::{Restored, has_other_credentials, restore};
pub use take::{Taken, back_up};
