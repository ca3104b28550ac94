//! An `open` of a file that has been replaced from here since its lookup.
//!
//! Its bytes have gone, so it gets `ESTALE`, and Linux looks again. Linux does so only once. So the file that the second
//! lookup finds keeps its bytes for that `open`, whatever becomes of its name.

use crate::Volume;
use crate::entries::Entry;
use crate::process::Thread;
use parking_lot::Mutex;
use std::collections::HashSet;

/// The threads whose last `open` has to be tried again.
#[derive(Default)]
pub struct Reopeners(Mutex<HashSet<Thread>>);

impl Reopeners {
    pub(super) fn note_open(&self, thread: Thread, must_retry: bool) {
        let mut threads = self.0.lock();
        threads.remove(&thread);
        if must_retry {
            threads.retain(|it| !it.has_ended());
            threads.insert(thread);
        }
    }
}

impl Volume {
    /// Whether a lookup may answer with this entry.
    pub async fn keep_for_reopener(&self, thread: Thread, entry: &Entry) -> bool {
        if !self.reopeners.0.lock().contains(&thread) {
            return true;
        }
        let Ok(mut file) = self.lock(entry).await else { return true };
        file.state.is_awaited |= !entry.is_removed();
        !entry.is_removed()
    }
}
