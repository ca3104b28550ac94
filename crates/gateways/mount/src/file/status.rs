//! What is known of a file without its lock, which a save may hold for long.

use crate::entries::Entry;
use crate::errors::Result;
use fuser::Errno;
use std::sync::Arc;
use std::time::Instant;
use tablestack_protocol::files::{Node, VersionId};
use tablestack_protocol::{Inode, Time};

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
    pub(super) fn clean(&mut self) {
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

    pub(super) fn change_mut(&mut self) -> Option<&mut Change> {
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

impl Entry {
    /// The inode that this entry last had in the cluster.
    pub fn version(&self) -> Inode {
        self.status().map_or(self.identity, |status| status.version.inode)
    }

    /// Whether whoever opens this entry gets that node, with this machine's changes to it.
    pub fn shows(&self, node: &Node) -> bool {
        let Some(status) = self.status() else { return self.identity == node.inode };
        let is_own = status.signature.is_some() && status.signature == node.signature();
        !status.standing.is_refused() && (status.version == VersionId::of(node) || is_own)
    }

    /// Answers overtake each other, so one that was asked for earlier does not give a file its name back.
    pub fn refreshed(self: Arc<Entry>, node: &Node, asked_at: Instant) -> Arc<Entry> {
        *self.saved_attributes.lock() = node.attributes();
        if let Ok(file) = self.file() {
            let mut status = file.status.lock();
            status.nameless_at.take_if(|at| *at < asked_at);
            (status.looked_at, status.newest_at) = (Instant::now(), status.newest_at.max(asked_at));
            if status.standing == Standing::Clean && status.version == VersionId::of(node) {
                (status.time, status.changed_at) = (node.created_at, node.ctime());
            }
        }
        self
    }

    pub fn was_saved_since(&self, instant: Instant) -> bool {
        self.status().is_some_and(|status| status.saved_at >= Some(instant))
    }

    /// Fails if the cluster has refused the draft, which then has neither the newest bytes nor a way to save its own.
    pub fn require_not_failed(&self) -> Result<()> {
        if self.status().is_some_and(|status| status.standing.is_refused()) {
            Err(Errno::ESTALE.into())
        } else {
            Ok(())
        }
    }

    pub fn has_changes_to_save(&self) -> bool {
        self.change_to_save().is_some()
    }

    pub fn has_appends_to_save(&self) -> bool {
        self.change_to_save() == Some(Change::Appended)
    }

    /// Whether the entry lacks only what has been appended elsewhere, or what has yet to be appended from here.
    pub fn may_catch_up_with(&self, node: &Node) -> bool {
        let is_in_run = |it: Status| it.standing == Standing::Clean && it.run == node.appends().since;
        self.has_appends_to_save() || self.status().is_some_and(is_in_run)
    }

    fn change_to_save(&self) -> Option<Change> {
        self.status().filter(|status| !status.standing.is_refused() && !self.is_removed())?.standing.change()
    }

    fn status(&self) -> Option<Status> {
        self.file().ok().map(|file| *file.status.lock())
    }
}
