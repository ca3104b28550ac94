//! Not looking up again what cannot have changed.
//!
//! A lookup in a large table is several cache misses, and a task would make about twenty: each part of
//! each path when it starts, and all of them again when it commits. So a plan notes which names it
//! relied on, in a [`Witness`], and the partition notes when each name last stopped being what it was
//! or stopped being at hand. While a witness holds, looking again would find the same and change nothing.
//!
//! None of this is state. It is not saved, frozen or compared, and a replica without it does exactly
//! what one with it does, only more slowly.

use super::Key;
use smallvec::SmallVec;
use tablestack_protocol::Inode;
use xxhash_rust::xxh3::xxh3_64;

/// Names share this many marks. Sharing only makes a witness fail for no reason.
const MARKS: usize = 1 << 14;
const DIRECTORIES: usize = 1 << 12;

#[derive(Default)]
pub(crate) struct Shortcuts {
    /// How many names have been disturbed.
    disturbances: u64,
    /// The count at which `marks` began.
    since: u64,
    /// The count at the latest disturbance of any name with each mark. Empty until the first.
    marks: Vec<u64>,
    /// Directories by the hash of their path. A newcomer takes the place of whatever was there.
    directories: Vec<Directory>,
}

/// A frozen image has no use for them. Its leases have copies of witnesses, which must not hold there.
impl Clone for Shortcuts {
    fn clone(&self) -> Shortcuts {
        Shortcuts {
            disturbances: self.disturbances + 1,
            since: self.disturbances + 1,
            ..Shortcuts::default()
        }
    }
}

/// The names that a lookup relied on. The default never holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct Witness {
    disturbances: u64,
    /// From this tick on, a lookup would note that it has used a loan.
    until: u64,
    marks: SmallVec<[u16; 16]>,
}

#[derive(Clone, Default)]
struct Directory {
    path: SmallVec<[u8; 48]>,
    inode: Inode,
    witness: Witness,
}

fn mark(key: &Key) -> u16 {
    (key.hash() as usize % MARKS) as u16
}

fn position(path: &str) -> usize {
    xxh3_64(path.as_bytes()) as usize % DIRECTORIES
}

impl Shortcuts {
    /// To be called whenever a name that exists is changed, or leaves this partition.
    pub fn disturb(&mut self, key: &Key) {
        self.marks.resize(MARKS, 0);
        self.disturbances += 1;
        self.marks[usize::from(mark(key))] = self.disturbances;
    }

    /// A witness that relies on nothing yet.
    pub fn witness(&self) -> Witness {
        Witness { disturbances: self.disturbances, until: u64::MAX, marks: SmallVec::new() }
    }

    pub fn holds(&self, witness: &Witness, ticks: u64) -> bool {
        let undisturbed =
            |&mark: &u16| self.marks.get(usize::from(mark)).is_none_or(|&at| at <= witness.disturbances);
        ticks < witness.until
            && witness.disturbances >= self.since
            && (witness.disturbances == self.disturbances || witness.marks.iter().all(undisturbed))
    }

    pub(super) fn directory(&self, path: &str, ticks: u64) -> Option<(Inode, &Witness)> {
        let known = self.directories.get(position(path))?;
        (known.path[..] == *path.as_bytes() && self.holds(&known.witness, ticks))
            .then_some((known.inode, &known.witness))
    }

    pub(super) fn remember(&mut self, path: &str, inode: Inode, witness: &Witness, ticks: u64) {
        if ticks >= witness.until {
            return;
        }
        self.directories.resize_with(DIRECTORIES, Directory::default);
        self.directories[position(path)] =
            Directory { path: SmallVec::from_slice(path.as_bytes()), inode, witness: witness.clone() };
    }
}

impl Witness {
    pub(super) fn rely_on(&mut self, key: &Key, until: u64) {
        self.until = self.until.min(until);
        self.marks.push(mark(key));
    }

    /// `other` must hold now.
    pub(super) fn include(&mut self, other: &Witness) {
        self.until = self.until.min(other.until);
        self.marks.extend_from_slice(&other.marks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_holds_until_its_name_is_disturbed_and_never_in_a_copy() {
        let key = |name: &str| Key { directory: Inode::ROOT, name: name.into() };
        let mut shortcuts = Shortcuts::default();
        let mut witness = shortcuts.witness();
        witness.rely_on(&key("read"), 10);
        shortcuts.disturb(&key("other"));
        assert!(shortcuts.holds(&witness, 9) && !shortcuts.holds(&witness, 10));
        shortcuts.disturb(&key("read"));
        assert!(!shortcuts.holds(&witness, 9) && !shortcuts.clone().holds(&witness, 9));
    }
}
