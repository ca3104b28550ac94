//! What an entry's status says about its version and its unsaved changes.

use super::entries::Entry;
use super::status::{Change, Standing, Status};
use crate::errors::Result;
use fuser::Errno;
use std::sync::Arc;
use std::time::Instant;
use tablestack_protocol::Inode;
use tablestack_protocol::files::{Node, VersionId};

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

    /// See [`Pages::is_overcounted`](super::pages::Pages::is_overcounted).
    pub fn is_overcounted(&self) -> bool {
        self.file().is_ok_and(|file| file.pages.lock().is_overcounted)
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

    pub fn change_to_save(&self) -> Option<Change> {
        self.status().filter(|status| !status.standing.is_refused() && !self.is_removed())?.standing.change()
    }

    pub fn status(&self) -> Option<Status> {
        self.file().ok().map(|file| *file.status.lock())
    }
}
