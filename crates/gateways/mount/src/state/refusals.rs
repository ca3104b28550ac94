//! The saves that the cluster has refused, and the scripts that made them.

use crate::process::{Process, Thread};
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
    pub lineage: Vec<Process>,
    /// What each of those ran. A shell becomes its last command.
    pub programs: Vec<Option<PathBuf>>,
    pub keeper: Option<Process>,
}

impl Author {
    pub fn of(thread: Thread) -> Arc<Author> {
        let lineage = thread.script();
        let programs = lineage.iter().map(|it| it.id.program()).collect();
        Arc::new(Author { session: thread.session(), lineage, programs, keeper: thread.visible_keeper() })
    }

    pub fn process(&self) -> Option<Process> {
        self.lineage.first().copied()
    }

    /// Whether it belongs to a task's attempt that may have a rerun by now.
    pub fn is_lost(&self) -> bool {
        self.keeper.is_some_and(Process::has_lost_its_lease)
    }

    pub fn descends_from(&self, process: Thread) -> bool {
        self.lineage.iter().any(|it| it.id == process)
    }

    /// Whether `next` is a later step of this author's script: the nearest ancestor that still runs, or what that has
    /// started since the author wrote. A job that runs beside the author is neither.
    pub fn is_followed_by(&self, next: &Author, wrote_at: Duration) -> bool {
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
    /// Whether the author has asked for the save. Otherwise its own `close` is still to come, and it may go on until then.
    pub was_asked_for: bool,
    /// The steps that have failed for it. If one was a program's, all that program's changes fail, so that `rm a b` keeps both.
    pub stopped: Vec<(Step, Option<Process>)>,
}

/// A script's change, by how much harm it can do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Write(Inode),
    /// It makes a name, or sets attributes.
    Make,
    Truncate,
    /// It deletes or moves a name.
    Remove,
}

impl Step {
    /// Whether a script that has gone on after this step failed may take the `next`. Nobody heeds the failure of a trace
    /// line, or of a program's log, so that must not clear the way for anything worse.
    pub fn clears_the_way_for(self, next: Step) -> bool {
        if matches!(self, Step::Write(_)) { self == next } else { self >= next }
    }
}

/// Who knows of a refusal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Notice {
    Nobody,
    /// A call of this process has returned the error. Its script may still not know.
    Caller(Process),
    /// The writer has exited with a failure.
    Script,
}

#[derive(Default)]
pub struct Refusals(pub Mutex<Vec<Refusal>>);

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
