//! An observer's shared locks.
//!
//! An observer may change no row, so its lock keeps no writer out. Instead, the holder gets an error for whatever a
//! writer may have changed since, which might not fit what it has read before.

use crate::errors::Result;
use crate::process::Thread;
use crate::state::cache::Version;
use crate::volume::Volume;
use fuser::Errno;
use tablestack_protocol::locks::HasHadWriter;
use tablestack_protocol::{Format, Time};

impl Volume {
    /// Comes before a file is opened.
    pub fn require_no_writer_since_lock(&self, thread: Thread, version: &Version) -> Result<()> {
        let is_overtaken = !self.may_write
            && version.was_saved_under_lock
            && self.locks_of(thread).iter().any(|(_, lock)| lock.taken_at < version.stamped_at);
        if is_overtaken { overtaken(thread) } else { Ok(()) }
    }

    /// Comes after names have been read. `changed_at` is when they last changed, if that is known.
    pub async fn require_names_as_locked(&self, thread: Thread, changed_at: Option<Time>) -> Result<()> {
        if self.may_write || !Format::agreed().has::<13>() {
            return Ok(());
        }
        for (file, lock) in self.locks_of(thread) {
            let ask = HasHadWriter { file, lock: lock.range, since: lock.taken_at };
            if changed_at.is_none_or(|at| at > lock.taken_at) && self.client.read(file.maker(), ask).await? {
                return overtaken(thread);
            }
        }
        Ok(())
    }
}

fn overtaken(thread: Thread) -> Result<()> {
    tracing::warn!(
        "the lock of process {} could not keep a writer out, since this is an observer's mount; release the lock, and take it again",
        thread.process().0
    );
    Err(Errno::ENOLCK.into())
}
