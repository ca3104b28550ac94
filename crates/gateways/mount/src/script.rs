//! Stopping a script whose output the cluster has refused.
//!
//! Linux drops the error of a `close` at a program's exit, so in `program > out && rm input` the shell goes on. The mount
//! therefore fails the script's next change, and after that each [step](Step) that could do more harm.

use crate::errors::Result;
use crate::file::Occasion;
use crate::process::{Process, Thread, uptime};
use crate::state::entries::Entry;
use crate::state::refusals::{Author, Notice, Refusal, Step};
use crate::volume::Volume;
use fuser::Errno;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_protocol::Inode;

const LOOK_EVERY: Duration = Duration::from_millis(10);

impl Volume {
    pub fn note_refusal(&self, entry: &Entry, occasion: Occasion) {
        let notice = occasion.notice();
        let Some(history) = self.drafts.history(entry.number) else { return };
        let (now, mut refusals) = (uptime(), self.refusals.0.lock());
        if self.backlog.is_empty() {
            refusals.retain(|it| !it.author.lineage.iter().all(|process| process.is_gone()));
        }
        for author in history.authors {
            let (file, version) = (entry.identity, entry.version());
            let was_asked_for = occasion.is_asked_by(&author);
            let mut known =
                refusals.iter_mut().find(|it| it.version == version && Arc::ptr_eq(&it.author, &author));
            known.iter_mut().for_each(|it| it.was_asked_for |= was_asked_for);
            match known {
                Some(Refusal { notice: Notice::Script, .. }) => {}
                Some(_) if notice == Notice::Nobody => {}
                Some(known) => known.notice = notice,
                None => {
                    let (wrote_at, put_off) = (history.wrote_at, history.put_off_at.unwrap_or(now)..now);
                    refusals.push(Refusal {
                        author,
                        file,
                        version,
                        wrote_at,
                        put_off,
                        notice,
                        was_asked_for,
                        stopped: Vec::new(),
                    });
                }
            }
        }
    }

    /// Comes before each change. A script may try the refused `file` again.
    pub fn require_no_refusal(&self, thread: Thread, step: Step, file: Option<Inode>) -> Result<()> {
        if self.refusals.0.lock().is_empty() {
            return Ok(());
        }
        let next = Author::of(thread);
        let Some(process) = next.process() else { return Ok(()) };
        let mut is_stopped = false;
        for it in self.refusals.0.lock().iter_mut().filter(|it| Some(it.file) != file) {
            match it.notice {
                _ if it.stopped.iter().any(|(_, program)| *program == Some(process)) => is_stopped = true,
                Notice::Script => {}
                _ if !it.was_asked_for && it.author.process() == Some(process) => {}
                Notice::Caller(told) if told == process => {}
                _ if it.stopped.iter().any(|(failed, _)| failed.clears_the_way_for(step)) => {}
                _ if it.author.is_followed_by(&next, it.wrote_at) => {
                    let mut ancestors = it.author.lineage.iter().zip(&it.author.programs);
                    let is_the_script = ancestors.any(|it| it == (&process, &next.programs[0]));
                    it.stopped.push((step, (!is_the_script).then_some(process)));
                    is_stopped = true;
                }
                _ => {}
            }
        }
        if is_stopped {
            tracing::warn!(
                "a change by process {} fails, since a save of its script was refused",
                process.id.0
            );
            return Err(Errno::EIO.into());
        }
        Ok(())
    }

    /// Comes before a change that is saved at once. A task's attempt that has lost its lease must not touch its rerun's files.
    /// This waits until the attempt is killed, or its lease is renewed after all.
    pub async fn await_lease(&self, thread: Thread) -> Result<()> {
        let (keeper, began) = (thread.visible_keeper(), Instant::now());
        while keeper.is_some_and(Process::has_lost_its_lease) {
            if thread.is_dying() || began.elapsed() > self.client.timeout() {
                return Err(Errno::EIO.into());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    /// However often a script tries `mv new file`, a `new` without its bytes must not cost it `file`.
    pub fn require_fit_to_replace(&self, thread: Thread, entry: &Entry) -> Result<()> {
        let version = entry.version();
        if self
            .refusals
            .0
            .lock()
            .iter()
            .any(|it| it.version == version && it.author.session == thread.session())
        {
            tracing::warn!("{} may replace no other file, since its save has failed", entry.last_path());
            return Err(Errno::EIO.into());
        }
        Ok(())
    }
}
