//! Why a draft is saved.

use crate::process::Thread;
use crate::state::long_writes::Caller;
use crate::state::refusals::{Author, Notice};
use fuser::FileHandle;

/// What asks for a save.
#[derive(Clone, Copy)]
pub enum Occasion {
    /// One copy of a writer's descriptor is being closed.
    Close(Caller),
    /// An `fsync` of this handle, or a rename. Linux lets no `write` be half done meanwhile.
    Sync(Thread, Option<FileHandle>),
    /// Something else must come after the save: a lock, an unlock, a directory's move, or the rest of the backlog.
    Order(Thread),
    /// A file that the same process has written later is being saved, and must not be the older.
    Date,
    /// This thread is to see the appends, which have no place until they are saved. It does not answer for them.
    Look(Thread),
}

impl Occasion {
    pub fn thread(self) -> Thread {
        match self {
            Occasion::Close(Caller { thread, .. }) | Occasion::Sync(thread, _) | Occasion::Order(thread) => {
                thread
            }
            Occasion::Date | Occasion::Look(_) => Thread::UNKNOWN,
        }
    }

    /// Whether it comes from this writer. A child's `exec` closes the files that it has inherited, and so saves them.
    pub fn is_asked_by(self, author: &Author) -> bool {
        match self {
            Occasion::Date => false,
            Occasion::Close(Caller { thread, .. }) if thread != Thread::UNKNOWN => {
                author.process().is_none_or(|it| it.id == thread.process())
            }
            _ => true,
        }
    }

    /// Who hears of a refusal.
    pub fn notice(self) -> Notice {
        match self {
            Occasion::Close(caller) if caller.thread.is_failing() => Notice::Script,
            Occasion::Close(caller) if !caller.thread.is_in_close() => Notice::Nobody,
            _ => self.thread().script().first().map_or(Notice::Nobody, |it| Notice::Caller(*it)),
        }
    }
}
