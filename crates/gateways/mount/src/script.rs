//! Stopping a script whose output the cluster has refused.
//!
//! Linux drops the error of a `close` at a program's exit, so in `program > out && rm input` the shell goes on. The mount
//! therefore fails the script's next change.

use crate::Volume;
use crate::entries::Entry;
use crate::errors::Result;
use crate::process::{Process, Thread, uptime};
use fuser::Errno;
use parking_lot::Mutex;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::Inode;

/// A process that changes files, and the script that has started it. This record outlasts them.
pub struct Author {
    pub session: Thread,
    /// The process, and then its ancestors within its session or task.
    lineage: Vec<Process>,
    /// What each of those ran. A shell becomes its last command.
    programs: Vec<Option<PathBuf>>,
}

impl Author {
    pub fn of(thread: Thread) -> Arc<Author> {
        let lineage = thread.script();
        let programs = lineage.iter().map(|it| it.id.program()).collect();
        Arc::new(Author { session: thread.session(), lineage, programs })
    }

    pub fn process(&self) -> Option<Process> {
        self.lineage.first().copied()
    }

    pub fn descends_from(&self, process: Thread) -> bool {
        self.lineage.iter().any(|it| it.id == process)
    }

    /// Whether `next` is a later step of this author's script: the nearest ancestor that still runs, or what that has
    /// started since the author wrote. A job that runs beside the author is neither.
    fn is_followed_by(&self, next: &Author, wrote_at: Duration) -> bool {
        let Some(depth) = next.lineage.iter().position(|it| self.lineage.contains(it)) else { return false };
        self.lineage.iter().take_while(|it| **it != next.lineage[depth]).all(|it| it.is_gone())
            && next.lineage[..depth].last().is_none_or(|step| !step.began_before(wrote_at))
    }
}

/// A save that the cluster has refused. The times are [`uptime`]s.
pub struct Refusal {
    pub author: Arc<Author>,
    pub file: Inode,
    /// The version that the save was to replace.
    pub version: Inode,
    pub wrote_at: Duration,
    /// While the save was put off, the script went on as if it had succeeded.
    pub put_off: Range<Duration>,
    pub notice: Notice,
}

/// Who knows of a refusal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Notice {
    Nobody,
    /// A call of this process has returned the error. Its script may still not know.
    Caller(Process),
    /// A step of the script has failed. If that is a program, all its changes fail, so that `rm a b` keeps both.
    Script(Option<Process>),
}

#[derive(Default)]
pub struct Refusals(Mutex<Vec<Refusal>>);

impl Refusals {
    /// Whether the author wrote in the belief that a save had succeeded which was put off then, and is refused now.
    pub fn has_misled(&self, author: &Author, wrote_at: Duration) -> bool {
        let misleads =
            |it: &Refusal| it.put_off.contains(&wrote_at) && it.author.is_followed_by(author, it.wrote_at);
        self.0.lock().iter().any(misleads)
    }

    /// The script has written the file again, and that was saved.
    pub fn make_good(&self, file: Inode, author: &Author) {
        self.0.lock().retain(|it| it.file != file || !it.author.is_followed_by(author, it.wrote_at));
    }
}

impl Volume {
    pub fn note_refusal(&self, entry: &Entry, notice: Notice) {
        let Some(history) = self.drafts.history(entry.number) else { return };
        let (now, mut refusals) = (uptime(), self.refusals.0.lock());
        if self.backlog.is_empty() {
            refusals.retain(|it| !it.author.lineage.iter().all(|process| process.is_gone()));
        }
        for author in history.authors {
            let (file, version) = (entry.identity, entry.version());
            match refusals.iter_mut().find(|it| it.version == version && Arc::ptr_eq(&it.author, &author)) {
                Some(Refusal { notice: Notice::Script(_), .. }) => {}
                Some(_) if notice == Notice::Nobody => {}
                Some(known) => known.notice = notice,
                None => {
                    let (wrote_at, put_off) = (history.wrote_at, history.put_off_at.unwrap_or(now)..now);
                    refusals.push(Refusal { author, file, version, wrote_at, put_off, notice });
                }
            }
        }
    }

    /// Comes before each change. A script may try the refused `file` again.
    pub fn require_no_refusal(&self, thread: Thread, file: Option<Inode>) -> Result<()> {
        if self.refusals.0.lock().is_empty() {
            return Ok(());
        }
        let next = Author::of(thread);
        let Some(process) = next.process() else { return Ok(()) };
        let mut is_stopped = false;
        for it in self.refusals.0.lock().iter_mut().filter(|it| Some(it.file) != file) {
            match it.notice {
                Notice::Script(step) => is_stopped |= step == Some(process),
                Notice::Caller(told) if told == process => {}
                _ if it.author.is_followed_by(&next, it.wrote_at) => {
                    let mut ancestors = it.author.lineage.iter().zip(&it.author.programs);
                    let is_the_script = ancestors.any(|it| it == (&process, &next.programs[0]));
                    it.notice = Notice::Script((!is_the_script).then_some(process));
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
