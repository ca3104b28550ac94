//! What is known of a file without its lock, which a save may hold for long.

use fuser::Errno;
use std::time::Instant;
use tablestack_protocol::Time;
use tablestack_protocol::files::VersionId;

#[derive(Clone, Copy)]
pub struct Status {
    /// The version that the draft began from.
    pub version: VersionId,
    /// Names that version's [run of appends](tablestack_protocol::files::Appends).
    pub run: Time,
    /// That of the draft's latest save, which may have taken effect though no answer has come.
    pub signature: Option<u64>,
    pub size: u64,
    pub time: Time,
    pub changed_at: Time,
    /// Whether a program has chosen `time` since the last write, so that the save must keep it.
    pub has_chosen_time: bool,
    /// A time of access that the next save must set again, since a new version has none.
    pub accessed_at: Option<Time>,
    pub standing: Standing,
    /// Whether any unsaved change came through a map, and so may have no `close` to come.
    pub has_mapped_change: bool,
    /// Whether this machine has emptied the file through another entry, after the unsaved changes were made.
    pub is_superseded: bool,
    /// When it was found that another machine has taken away the file's name.
    pub nameless_at: Option<Instant>,
    /// Whether Linux may have pages of an earlier version.
    pub has_stale_pages: bool,
    /// When the cluster was last asked for the newest version.
    pub looked_at: Instant,
    /// A lookup has found that the entry had all that was saved before this.
    pub newest_at: Instant,
    /// When it was last saved from here. What the cluster said before that is out of date.
    pub saved_at: Option<Instant>,
}

impl Status {
    pub fn clean(&mut self) {
        (self.standing, self.accessed_at, self.has_mapped_change) = (Standing::Clean, None, false);
        (self.has_chosen_time, self.is_superseded) = (false, false);
    }
}

/// What has become of a file's changes. A write makes a clean file changed, and only a save does anything else.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Clean,
    Changed(Change),
    /// An outage has prevented a save, and the mount keeps trying.
    PutOff(Change),
    /// The draft is only for those who have it open. Its writers may try again, unless they wrote under a lock, which
    /// may have passed on since.
    Refused {
        change: Change,
        errno: Errno,
        is_final: bool,
    },
}

impl Standing {
    pub fn change(mut self) -> Option<Change> {
        self.change_mut().copied()
    }

    pub fn change_mut(&mut self) -> Option<&mut Change> {
        match self {
            Standing::Clean => None,
            Standing::Changed(change) | Standing::PutOff(change) | Standing::Refused { change, .. } => {
                Some(change)
            }
        }
    }

    pub fn is_refused(self) -> bool {
        matches!(self, Standing::Refused { .. })
    }
}

/// How a draft differs from its version. Two changes together count as whichever comes later in this list.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    /// By writers that only append. Their bytes go after those of the newest version.
    Appended,
    /// In place. The draft can be saved only over the version that it began from.
    Edited,
}
