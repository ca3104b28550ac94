//! The saves that an outage has put off, in the order of their `close`s.
//!
//! In `program > out && touch done && rm input`, the shell goes on though the save of `out` has failed. So every later
//! change from that session waits for the session's backlog, up to the timeout. Other sessions do not wait,
//! since their files may be on healthy partitions.

use crate::Volume;
use crate::entries::Entry;
use crate::errors::{Failure, Result};
use crate::process::Thread;
use fuser::INodeNo;
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::HashSet;
use std::sync::Weak;
use std::time::{Duration, Instant};

/// The pause between two tries during an outage.
pub const RETRY: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Backlog(Mutex<Vec<PutOff>>);

#[derive(Clone, Copy)]
struct PutOff {
    file: INodeNo,
    session: Thread,
}

impl Backlog {
    pub(super) fn add(&self, file: INodeNo, thread: Thread) {
        let (session, mut saves) = (thread.session(), self.0.lock());
        let has_it = |it: &PutOff| it.file == file && (it.session == session || thread == Thread::UNKNOWN);
        if !saves.iter().any(has_it) {
            saves.push(PutOff { file, session });
        }
    }

    pub(super) fn remove(&self, file: INodeNo) {
        self.0.lock().retain(|it| it.file != file);
    }

    /// The first save that must come before this thread's next change, or before the save of `file`.
    fn first_before(&self, session: impl FnOnce() -> Thread, file: Option<INodeNo>) -> Option<INodeNo> {
        if self.0.lock().is_empty() {
            return None;
        }
        let (session, saves) = (session(), self.0.lock());
        let own = saves.iter().position(|it| Some(it.file) == file);
        let is_related =
            |it: &&PutOff| it.session == session || own.is_some_and(|own| it.session == saves[own].session);
        saves[..own.unwrap_or(saves.len())].iter().find(is_related).map(|it| it.file)
    }
}

impl Volume {
    /// Comes before the thread changes a name or saves `file`. Fails only in an outage. The caller locks no file.
    pub async fn await_backlog(&self, thread: Thread, file: Option<&Entry>) -> Result<()> {
        let (began, number) = (Instant::now(), file.map(|file| file.number));
        while self.backlog.first_before(|| thread.session(), number).is_some()
            && file.is_none_or(Entry::has_changes_to_save)
        {
            if began.elapsed() > self.client.timeout() + RETRY {
                return Err(Failure::BehindBacklog);
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    async fn finish_saves(&self, session: Thread) -> Result<()> {
        while let Some(number) = self.backlog.first_before(|| session, None) {
            let Ok(entry) = self.entries.lock().get(number) else {
                self.backlog.remove(number);
                continue;
            };
            let mut file = self.lock(&entry).await?;
            match file.save_unasked().await {
                Err(failure) if failure.is_outage() => return Err(failure),
                // A refused draft is reported when its writer is released.
                _ => self.backlog.remove(number),
            }
        }
        Ok(())
    }
}

pub async fn keep_retrying(volume: Weak<Volume>) {
    loop {
        tokio::time::sleep(RETRY).await;
        let Some(volume) = volume.upgrade() else { return };
        let sessions: HashSet<_> = volume.backlog.0.lock().iter().map(|it| it.session).collect();
        join_all(sessions.into_iter().map(|session| volume.finish_saves(session))).await;
    }
}
