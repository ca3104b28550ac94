//! Opening, reading, writing and saving a file.
//!
//! All who have it open here share one draft, but each writer answers for its own changes: its `close` saves them, or fails. Changes
//! that the cluster has refused for good are never saved on their own account.

mod backlog;
mod catching_up;
mod closing;
mod correcting;
mod locked;
mod occasion;
mod patches;
mod readers;
mod reading;
mod reopening;
mod saving;
mod truncating;
mod turns;
mod writing;

pub use backlog::{RETRY, keep_retrying};
pub use catching_up::keep_following;
pub use locked::Locked;
pub use occasion::Occasion;
pub use writing::{How, Where};
