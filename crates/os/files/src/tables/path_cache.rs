//! The path cache, which saves looking up again what cannot have changed.
//!
//! A lookup in a large table is several cache misses, and a task would make about twenty: each part of each path when
//! it starts, and all of them again when it commits. So a plan notes which names it relied on, in a [`ReadSet`], and
//! the partition notes when each name was last *invalidated*: changed, or no longer at hand. A read set *holds* while
//! none of its names has been invalidated. While it holds, looking again would find the same and change nothing.
//!
//! The cache is no part of the replicated state. It is not saved, frozen or compared, and a replica without it does
//! exactly what one with it does, only more slowly.

use super::key::Key;
use smallvec::SmallVec;
use tablestack_protocol::Inode;
use xxhash_rust::xxh3::xxh3_64;

/// Names are hashed to this many marks. A collision only makes a read set fail needlessly.
const MARKS: usize = 1 << 14;
const DIRECTORIES: usize = 1 << 12;
/// A longer path is not cached. To remember each of its ancestors would cost the square of its length.
const LONGEST_PATH: usize = 512;

#[derive(Default)]
pub(crate) struct PathCache {
    /// How many invalidations there have been. It serves as the cache's clock.
    invalidations: u64,
    /// The value of `invalidations` when `marks` began. No older read set holds.
    since: u64,
    /// For each mark, the value of `invalidations` when a name with that mark was last invalidated. It is empty until
    /// the first invalidation.
    marks: Vec<u64>,
    /// The cache's entries: directories, by the hash of their path. A new entry evicts whatever was in its place.
    directories: Vec<Directory>,
}

/// A clone is empty, since a frozen snapshot needs no cache. The snapshot's leases have copies of read sets, which must
/// not hold there.
impl Clone for PathCache {
    fn clone(&self) -> PathCache {
        PathCache {
            invalidations: self.invalidations + 1,
            since: self.invalidations + 1,
            ..PathCache::default()
        }
    }
}

/// The names that a lookup relied on. The default read set never holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReadSet {
    invalidations: u64,
    /// The read set expires at this tick, because a lookup must then note that it has used a loan.
    until: u64,
    /// The oldest walk that it relies on, or `u64::MAX`. Whoever keeps such a read set must see that the walk has not expired.
    pub oldest_walk: u64,
    marks: SmallVec<[u16; 16]>,
}

#[derive(Clone, Default)]
struct Directory {
    path: SmallVec<[u8; 48]>,
    inode: Inode,
    read_set: ReadSet,
}

fn mark(key: &Key) -> u16 {
    (key.hash() as usize % MARKS) as u16
}

fn position(path: &str) -> usize {
    xxh3_64(path.as_bytes()) as usize % DIRECTORIES
}

impl PathCache {
    /// To be called whenever a name that exists is changed, or leaves this partition.
    pub(super) fn invalidate(&mut self, key: &Key) {
        self.marks.resize(MARKS, 0);
        self.invalidations += 1;
        self.marks[usize::from(mark(key))] = self.invalidations;
    }

    /// A read set that relies on nothing yet.
    pub fn read_set(&self) -> ReadSet {
        ReadSet {
            invalidations: self.invalidations,
            until: u64::MAX,
            oldest_walk: u64::MAX,
            marks: SmallVec::new(),
        }
    }

    pub fn holds(&self, read_set: &ReadSet, ticks: u64) -> bool {
        let undisturbed =
            |&mark: &u16| self.marks.get(usize::from(mark)).is_none_or(|&at| at <= read_set.invalidations);
        ticks < read_set.until
            && read_set.invalidations >= self.since
            && (read_set.invalidations == self.invalidations || read_set.marks.iter().all(undisturbed))
    }

    pub fn directory(&self, path: &str, ticks: u64) -> Option<(Inode, &ReadSet)> {
        let known = self.directories.get((path.len() <= LONGEST_PATH).then(|| position(path))?)?;
        (known.path[..] == *path.as_bytes() && self.holds(&known.read_set, ticks))
            .then_some((known.inode, &known.read_set))
    }

    pub fn remember(&mut self, path: &str, inode: Inode, read_set: &ReadSet, ticks: u64) {
        // A trail serves only its own task. A replica without the cache could not use it for others.
        if ticks >= read_set.until || read_set.oldest_walk < u64::MAX || path.len() > LONGEST_PATH {
            return;
        }
        self.directories.resize_with(DIRECTORIES, Directory::default);
        self.directories[position(path)] =
            Directory { path: SmallVec::from_slice(path.as_bytes()), inode, read_set: read_set.clone() };
    }
}

impl ReadSet {
    pub fn rely_on(&mut self, key: &Key, until: u64) {
        self.until = self.until.min(until);
        self.marks.push(mark(key));
    }

    pub fn rely_on_walk(&mut self, inode: Inode, walk: u64) {
        self.oldest_walk = self.oldest_walk.min(walk);
        self.marks.push(mark(&Key::first_in(inode)));
    }

    /// Adds the names of `other`, which must hold now.
    pub fn include(&mut self, other: &ReadSet) {
        self.until = self.until.min(other.until);
        self.oldest_walk = self.oldest_walk.min(other.oldest_walk);
        self.marks.extend_from_slice(&other.marks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_set_holds_until_its_name_is_invalidated_and_never_in_a_copy() {
        let key = |name: &str| Key { directory: Inode::ROOT, name: name.into() };
        let mut path_cache = PathCache::default();
        let mut read_set = path_cache.read_set();
        read_set.rely_on(&key("read"), 10);
        path_cache.invalidate(&key("other"));
        assert!(path_cache.holds(&read_set, 9) && !path_cache.holds(&read_set, 10));
        path_cache.invalidate(&key("read"));
        assert!(!path_cache.holds(&read_set, 9) && !path_cache.clone().holds(&read_set, 9));
    }
}
