//! Reading a draft.
//!
//! An append has no place in the file until it is saved, since another machine's may come first. So a read that would reach
//! this machine's unsaved appends saves them.

use super::occasion::Occasion;
use crate::errors::{Failure, Result};
use crate::state::entries::Entry;
use crate::state::file::{State, only_reads};
use crate::state::long_writes::Caller;
use crate::state::readers::Seen;
use crate::state::status::Change;
use crate::volume::Volume;
use fuser::Errno;
use std::ops::Range;

impl Volume {
    /// A read that `is_direct` goes straight to the program. Any other fills Linux's pages.
    pub async fn read(
        &self,
        entry: &Entry,
        caller: Caller,
        range: Range<u64>,
        is_direct: bool,
    ) -> Result<Vec<u8>> {
        if !is_direct && only_reads(caller.handle) {
            // `sendfile` has not asked for the size.
            let size = entry.file()?.status.lock().size;
            entry.file()?.readers.lock().by_handle.entry(caller.handle).or_insert(Seen::UpTo(size));
        }
        loop {
            let mut state = entry.file()?.state.read().await;
            if entry.has_appends_to_save() && range.end > state.draft.base.size() {
                drop(state);
                let turn = self.await_backlog(Occasion::Look(caller.thread).thread(), Some(entry)).await;
                let mut file = self.lock(entry).await?;
                file.save(Occasion::Look(caller.thread), turn).await?;
                state = file.state.downgrade();
            }
            let version = state.draft.base.source().id;
            let bytes = self.serve(entry, &state, caller, range.clone(), is_direct).await;
            drop(state);
            match bytes {
                Err(failure) if self.lock(entry).await?.recovers_from(&failure, version).await => {}
                bytes => return bytes,
            }
        }
    }

    async fn serve(
        &self,
        entry: &Entry,
        state: &State,
        caller: Caller,
        range: Range<u64>,
        is_direct: bool,
    ) -> Result<Vec<u8>> {
        let (file, len) = (entry.file()?, range.end - range.start);
        let lacks_places =
            file.status.lock().standing.change() == Some(Change::Appended) && !entry.is_removed();
        // What is left unsaved has been refused, or is a `write` that has not ended. That may need this very page's lock.
        let end = if lacks_places { state.draft.base.size().min(range.end) } else { range.end };
        if end < range.end {
            entry.require_not_failed()?;
        }
        // Linux would show zeros for the rest of the page.
        if !is_direct && end < range.end.min(state.draft.size) {
            return Err(Errno::ESTALE.into());
        }
        let bytes = state
            .draft
            .read(&self.space, range.start, end.saturating_sub(range.start))
            .await
            .map_err(Failure::from)?;
        let served = range.start..range.start + bytes.len() as u64;
        // Linux shows zeros for what an answer lacks, up to the size that it remembers. It asks for no page beyond that.
        if !is_direct && (served.is_empty() || entry.is_overcounted()) {
            return Err(Errno::ESTALE.into());
        }
        if !served.is_empty() {
            file.readers.lock().note_served(served.end);
        }
        // A writable map is memory that all share.
        if is_direct || only_reads(caller.handle) {
            self.admit_read(caller.thread, entry, caller.handle)?;
        }
        if !is_direct {
            file.pages.lock().note_filled(served, len);
        }
        Ok(bytes)
    }
}
