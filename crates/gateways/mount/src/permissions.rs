//! What modes allow.
//!
//! Linux could check that itself, but would then `stat` each directory of each path, and that lists the directory. It asks
//! the mount for every name anyway, so the mount checks. Unless it [keeps owners](crate::Settings::keeps_owners), every
//! user counts as the owner of everything.

use crate::attributes::{Changes, Ownership};
use crate::errors::Result;
use crate::process::Thread;
use crate::state::entries::{ChildName, Entry};
use fuser::{Errno, TimeOrNow};
use std::sync::Arc;
use tablestack_protocol::unix::Attributes;

pub const READ: u16 = 4;
pub const WRITE: u16 = 2;
/// For a file, the right to run it.
pub const SEARCH: u16 = 1;
const STICKY: u16 = 0o1000;
pub const SET_GROUP: u16 = 0o2000;
pub const SET_USER: u16 = 0o4000;

/// Who has made a request.
#[derive(Clone, Copy)]
pub struct User {
    pub id: u32,
    pub group: u32,
    pub thread: Thread,
    pub owns_everything: bool,
}

impl User {
    pub fn require(self, entry: &Entry, rights: u16) -> Result<()> {
        let Ownership { mode, group, .. } = entry.ownership();
        let granted = match self.id {
            0 => READ | WRITE | u16::from(entry.file().is_err() || mode & 0o111 != 0),
            _ if self.owns(entry) => mode >> 6,
            _ if self.is_in(group) => mode >> 3,
            _ => mode,
        };
        allow_if(granted & rights == rights, Errno::EACCES)
    }

    /// Whether the user may take away this name, which leads to the last of these entries or to nothing.
    pub fn require_removal(self, place: &ChildName, there: &[Arc<Entry>]) -> Result<()> {
        self.require(&place.parent, WRITE | SEARCH)?;
        let is_free = place.parent.ownership().mode & STICKY == 0 || self.owns(&place.parent);
        allow_if(is_free || there.last().is_none_or(|entry| self.owns(entry)), Errno::EPERM)
    }

    /// The attributes of a name that the user makes in `parent`, if the user may.
    pub fn attributes_in(self, parent: &Entry, mode: u32, is_directory: bool) -> Result<Attributes> {
        self.require(parent, WRITE | SEARCH)?;
        let above = parent.ownership();
        // Linux and git go by the owner that is shown, so another user's new names must be shown as that user's.
        let is_owned = !self.owns_everything || self.id != rustix::process::geteuid().as_raw();
        let inherited = above.mode & SET_GROUP;
        Ok(Attributes {
            mode: Some(mode as u16 & 0o7777 | if is_directory { inherited } else { 0 }),
            user: is_owned.then_some(self.id),
            group: is_owned.then_some(if inherited == 0 { self.group } else { above.group }),
            accessed_at: None,
        })
    }

    /// Applies the rules of chown(2), chmod(2), truncate(2) and utimensat(2).
    pub fn vet(self, entry: &Entry, changes: &mut Changes) -> Result<()> {
        if self.id == 0 {
            return Ok(());
        }
        let (old, owns) = (entry.ownership(), self.owns(entry));
        allow_if(changes.user.is_none_or(|it| owns && (it == old.user || it == self.id)), Errno::EPERM)?;
        allow_if(changes.group.is_none_or(|it| owns && (it == old.group || self.is_in(it))), Errno::EPERM)?;
        if let Some(mode) = &mut changes.mode {
            // Before 5.12, Linux drops these bits in the name of whoever writes to the file.
            let only_drops =
                *mode < old.mode && (*mode ^ old.mode) & !(old.mode & (SET_USER | SET_GROUP)) == 0;
            allow_if(owns || only_drops && self.require(entry, WRITE).is_ok(), Errno::EPERM)?;
            if *mode & SET_GROUP != 0 && !self.is_in(changes.group.unwrap_or(old.group)) {
                *mode &= !SET_GROUP;
            }
        }
        if changes.size.is_some() && changes.handle.is_none() {
            self.require(entry, WRITE)?;
        }
        match (changes.accessed, changes.time) {
            (None, None) => Ok(()),
            _ if owns || changes.size.is_some() => Ok(()),
            (Some(TimeOrNow::Now), Some(TimeOrNow::Now)) => self.require(entry, WRITE),
            _ => Err(Errno::EPERM.into()),
        }
    }

    fn owns(self, entry: &Entry) -> bool {
        self.owns_everything || self.id == 0 || self.id == entry.ownership().user
    }

    fn is_in(self, group: u32) -> bool {
        self.group == group || self.thread.is_in_group(group)
    }
}

fn allow_if(is_allowed: bool, otherwise: Errno) -> Result<()> {
    if is_allowed { Ok(()) } else { Err(otherwise.into()) }
}
