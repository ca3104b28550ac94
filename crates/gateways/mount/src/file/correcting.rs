//! Correcting a size that [Linux may have too large](crate::state::pages::Pages::is_overcounted).
//!
//! Linux ignores the size in the answer to a `stat` that another answer has overtaken, and an append that is under way raises
//! the old size again. Only the answer to a change of attributes is sure to count: Linux sends that request while no write is
//! under way, always takes the size from its answer, and then ignores all earlier answers. So the mount makes such a request
//! of itself, which changes nothing.

use crate::errors::Result;
use crate::process::Thread;
use crate::state::entries::Entry;
use crate::state::file::File;
use crate::volume::Volume;
use fuser::Errno;
use std::time::Duration;

/// The request waits for the file's writers, who may be waiting for the caller. Pages are refused until it has been answered.
const PATIENCE: Duration = Duration::from_secs(2);

impl Volume {
    /// Comes before a thread uses the entry's pages. The caller locks no file.
    pub async fn correct_size(&self, thread: Thread, entry: &Entry) {
        let Some(volume) = self.itself.upgrade().filter(|_| entry.is_overcounted()) else { return };
        let Ok(entry) = self.entries.lock().get(entry.number) else { return };
        let correction = tokio::spawn(async move { volume.make_correction(thread, &entry).await });
        // Linux holds the request back until a seek has ended.
        if !thread.is_in_seek() {
            let _ = tokio::time::timeout(PATIENCE, correction).await;
        }
    }

    /// A path would lead to another entry, so the request goes through a process that has this one open.
    async fn make_correction(&self, thread: Thread, entry: &Entry) -> Result<()> {
        let (File { pages, correcting_size, .. }, file) = (entry.file()?, self.file_id(entry));
        let _correcting = correcting_size.lock().await;
        for process in [thread].into_iter().chain(self.openers.processes(entry)) {
            if entry.is_overcounted() {
                let asker = tokio::task::spawn_blocking(move || process.change_nothing(file)).await;
                pages.lock().note_corrected(asker.map_err(|_| Errno::EIO)?);
            }
        }
        Ok(())
    }

    /// Comes before the answer to that request, which must not have a size from before the entry shrank.
    pub async fn prepare_correction(&self, asker: Thread, entry: &Entry) -> Result<()> {
        let File { pages, state, releasing_size, .. } = entry.file()?;
        if !entry.is_overcounted() {
            // It is another entry of the file, which may be growing. Linux would cut its pages to the answer's size.
            return Err(Errno::EAGAIN.into());
        }
        pages.lock().corrector = Some(asker);
        // The entry may still be taking in the shorter version, and an older size may be on its way to Linux.
        drop(state.read().await);
        drop(releasing_size.lock().await);
        self.release_size(entry).await.inspect_err(|_| pages.lock().note_overcounted())
    }
}
