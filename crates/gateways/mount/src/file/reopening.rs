//! An `open` of a file that has been replaced from here since its lookup.
//!
//! Its bytes have gone, so it gets `ESTALE`, and Linux looks again. Linux does so only once. So the file that the second
//! lookup finds keeps its bytes for that `open`, whatever becomes of its name.

use crate::process::Thread;
use crate::state::entries::Entry;
use crate::volume::Volume;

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
