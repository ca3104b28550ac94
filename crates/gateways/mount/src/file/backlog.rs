//! The saves that no program waits for, in order: those that an outage has put off, and those of unmapped pages.
//!
//! In `program > out && touch done && rm input`, the shell goes on though the save of `out` has failed. So every later
//! change from that session waits for the session's backlog, up to the timeout. Other sessions do not wait,
//! since their files may be on healthy partitions.

use super::occasion::Occasion;
use crate::errors::{Failure, Result};
use crate::process::Thread;
use crate::state::backlog::PutOff;
use crate::state::entries::Entry;
use crate::state::refusals::Step;
use crate::volume::Volume;
use fuser::INodeNo;
use futures::future::join_all;
use std::collections::HashSet;
use std::sync::Weak;
use std::time::{Duration, Instant};

/// The pause between two tries during an outage.
pub const RETRY: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);

impl Volume {
    /// Has the later changes of the thread's session, and of those that wrote the file, wait for the file's save.
    pub fn add_to_backlog(&self, file: INodeNo, thread: Thread) {
        let (sessions, mut saves) = (self.sessions(thread, Some(file)), self.backlog.0.lock());
        for session in sessions {
            if !saves.iter().any(|it| it.file == file && it.session == session) {
                saves.push(PutOff { file, session });
            }
        }
    }

    fn sessions(&self, thread: Thread, file: Option<INodeNo>) -> Vec<Thread> {
        let mut sessions = file.map(|file| self.drafts.sessions(file)).unwrap_or_default();
        sessions.extend((thread != Thread::UNKNOWN).then(|| thread.session()));
        sessions
    }

    /// Comes before the thread changes a name. What its script has written before is saved, or this fails.
    pub async fn await_turn(&self, thread: Thread, step: Step) -> Result<()> {
        self.await_backlog(thread, None).await?;
        self.require_no_refusal(thread, step, None)
    }

    /// Comes before the thread changes a name or saves `file`. Fails only in an outage. The caller locks no file.
    pub async fn await_backlog(&self, thread: Thread, file: Option<&Entry>) -> Result<()> {
        let turn = self.await_put_off(thread, file).await;
        match file.filter(|it| it.has_changes_to_save()) {
            Some(file) => self.save_earlier_writes(thread, file, turn).await,
            None => turn,
        }
    }

    /// A file is dated by its save. So a program's files are saved in the order of their last writes, or an index that is
    /// closed before its data would be the older. In an outage they join the backlog in that order.
    async fn save_earlier_writes(&self, thread: Thread, file: &Entry, mut turn: Result<()>) -> Result<()> {
        for number in self.drafts.written_before(file.number) {
            let Ok(entry) = self.entries.lock().get(number) else { continue };
            let mut earlier = self.lock(&entry).await?;
            if entry.has_changes_to_save() {
                earlier.note_if_killed(thread);
                let its_turn = if turn.is_ok() { Ok(()) } else { Err(Failure::BehindBacklog) };
                match earlier.save(Occasion::Date, its_turn).await {
                    Err(failure) if failure.is_outage() => turn = turn.and(Err(failure)),
                    // Its own `close` reports a refusal.
                    _ => {}
                }
            }
        }
        turn
    }

    async fn await_put_off(&self, thread: Thread, file: Option<&Entry>) -> Result<()> {
        let (began, number) = (Instant::now(), file.map(|file| file.number));
        while self.backlog.first_before(|| self.sessions(thread, number), number).is_some()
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
        while let Some(number) = self.backlog.first_before(|| vec![session], None) {
            let Ok(entry) = self.entries.lock().get(number) else {
                self.backlog.remove(number);
                continue;
            };
            let mut file = self.lock(&entry).await?;
            match file.save(Occasion::Order(Thread::UNKNOWN), Ok(())).await {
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
