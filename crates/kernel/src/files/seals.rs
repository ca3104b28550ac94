//! Sealing a directory: one promise for all its files, instead of a loan for each.
//!
//! Most files never change once they are written. So a home that hands out a [copy](super::copies) of a name
//! keeps no record of that name. It notes only that the reader has copies from the directory, and promises
//! to change none of its files before the reader has given that *seal* back. Names can still be added, and
//! subdirectories are not covered.
//!
//! A transaction that must change a sealed file breaks the seal, and waits for the readers as it would for
//! a recall. Such a directory evidently has files that change, so from then on they are only lent.

use super::borrow::IDLE_DIRECTORY_TICKS;
use super::{Files, Key, in_directory};
use crate::Kernel;
use crate::record::Record;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tablestack_protocol::files::Node;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{Inode, PartitionId};

const REVIEW_EVERY_TICKS: u64 = 32;

/// The home's side.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sealed {
    pub readers: SmallVec<[PartitionId; 4]>,
    pub broken: bool,
}

/// The reader's side.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seal {
    /// No other seal of this partition's has had this number.
    pub serial: u64,
    /// The tick at which a copy last came under it, roughly.
    used: u64,
}

impl Files {
    /// Whether others may have copies of `node`, whose name is at home here in `directory`.
    pub(super) fn is_sealed(&self, directory: Inode, node: Option<&Node>) -> bool {
        node.is_some_and(|node| !node.is_directory())
            && self.sealed.get(&directory).is_some_and(|sealed| !sealed.readers.is_empty())
            && !Bug::WriteSealedName.is_planted()
    }

    /// Notes that a copy has come from `home`, and returns the number of the seal that covers it.
    pub(super) fn use_seal(&mut self, directory: Inode, home: PartitionId, ticks: u64) -> Option<u64> {
        let seal = *self.seals.get(&(directory, home))?;
        if ticks >= seal.used + REVIEW_EVERY_TICKS {
            self.seals.insert((directory, home), Seal { used: ticks, ..seal });
        }
        Some(seal.serial)
    }

    pub(crate) fn hear_seal(&mut self, home: PartitionId, directory: Inode, ticks: u64) {
        if !self.recounting.contains(&home) {
            self.seals_received += 1;
            self.seals.insert((directory, home), Seal { serial: self.seals_received, used: ticks });
        }
    }

    pub(crate) fn hear_seal_return(&mut self, reader: PartitionId, directory: Inode) {
        let Some(sealed) = self.sealed.get_mut(&directory) else { return };
        sealed.readers.retain(|other| *other != reader);
        if sealed.readers.is_empty() {
            let broken = sealed.broken;
            if !broken {
                self.sealed.remove(&directory);
            }
            self.wake_behind_seal(directory, broken);
        }
    }

    /// Whoever waits has broken the seal, except for a claim that was made in this entry.
    fn wake_behind_seal(&mut self, directory: Inode, broken: bool) {
        self.touch_claims_in(directory);
        if !broken {
            return;
        }
        let asked =
            in_directory(&self.lent, &Key::first_in(directory)).filter(|row| !row.1.requests.is_empty());
        self.touched.extend(asked.map(|(key, _)| key.clone()));
    }
}

impl Kernel {
    /// Returns whether `reader` may now have copies from `directory`.
    pub(super) fn seal(&mut self, directory: Inode, reader: PartitionId) -> bool {
        match self.files.sealed.get(&directory) {
            Some(sealed) if sealed.broken => return false,
            Some(sealed) if sealed.readers.contains(&reader) => return true,
            _ => {}
        }
        self.files.sealed.get_or_insert_with(&directory, Sealed::default).readers.push(reader);
        self.post(reader, Record::Seal(directory));
        true
    }

    pub(super) fn break_seal(&mut self, directory: Inode) {
        let Some(sealed) = self.files.sealed.get_mut(&directory).filter(|sealed| !sealed.broken) else {
            return;
        };
        sealed.broken = true;
        for reader in sealed.readers.clone() {
            self.post(reader, Record::BreakSeal(directory));
        }
    }

    /// If there is no such seal, the request for it has crossed with its return.
    pub(crate) fn return_seal(&mut self, home: PartitionId, directory: Inode) {
        if self.drop_seal(home, directory) {
            self.post(home, Record::ReturnSeal(directory));
        }
    }

    pub(crate) fn return_idle_seals(&mut self) {
        if !self.is_time_for(REVIEW_EVERY_TICKS) {
            return;
        }
        let idle = self.files.seals.iter().filter(|((_, home), seal)| {
            self.ticks > seal.used + IDLE_DIRECTORY_TICKS && !self.streams.is_stalled(*home, self.now())
        });
        for (directory, home) in idle.map(|row| row.0).collect::<Vec<_>>() {
            self.return_seal(home, directory);
        }
    }

    /// The directory has been purged. No path reaches its copies, so its readers keep their seals until idle.
    pub(super) fn forget_seal(&mut self, directory: Inode) {
        if let Some(sealed) = self.files.sealed.remove(&directory) {
            self.files.wake_behind_seal(directory, sealed.broken);
            self.resume_parked();
        }
    }

    /// For a [recount](super::recount), in which their homes write them off.
    pub(super) fn drop_seals(&mut self, which: impl Fn(PartitionId) -> bool) {
        let seals = self.files.seals.iter().map(|row| row.0).filter(|&(_, home)| which(home));
        for (directory, home) in seals.collect::<Vec<_>>() {
            self.drop_seal(home, directory);
        }
    }

    pub(super) fn write_off_seals(&mut self, reader: PartitionId) {
        let held = self.files.sealed.iter().filter(|(_, sealed)| sealed.readers.contains(&reader));
        for directory in held.map(|row| row.0).collect::<Vec<_>>() {
            self.files.hear_seal_return(reader, directory);
        }
    }

    fn drop_seal(&mut self, home: PartitionId, directory: Inode) -> bool {
        let was_held = self.files.seals.remove(&(directory, home)).is_some();
        if was_held {
            self.shortcuts.disturb(&Key::first_in(directory));
        }
        was_held
    }
}
