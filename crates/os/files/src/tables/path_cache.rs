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

/// A hash of a name. A collision only makes a read set fail needlessly.
type Mark = u32;

const CHAINS: usize = 1 << 14;
/// So many of the latest invalidations are remembered.
const REMEMBERED: usize = 1 << 16;
const DIRECTORIES: usize = 1 << 12;
/// A longer path is not cached. To remember each of its ancestors would cost the square of its length.
const LONGEST_PATH: usize = 512;

#[derive(Default)]
pub(crate) struct PathCache {
    /// How many invalidations there have been. It serves as the cache's clock.
    invalidations: u64,
    /// The value of `invalidations` when `log` began. No older read set holds.
    since: u64,
    /// A ring of the latest invalidations, each with the distance to the one before it in its chain. These are the hash
    /// chains of LZ77 coders: a search goes back only as far as its read set is old.
    log: Vec<(Mark, u32)>,
    /// The number of the latest invalidation in each chain. It is empty until the first.
    heads: Vec<u64>,
    /// The cache's entries: directories, by the hash of their path. A new entry evicts whatever was in its place.
    directories: Vec<Directory>,
    /// Some more bits of those hashes, so that a miss need not load an entry.
    tags: Vec<u8>,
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
    marks: SmallVec<[Mark; 12]>,
}

#[derive(Clone, Default)]
struct Directory {
    path: SmallVec<[u8; 48]>,
    inode: Inode,
    read_set: ReadSet,
}

/// The mark of the name under which walks have found this node. This is Fibonacci hashing.
fn mark_of_walked(inode: Inode) -> Mark {
    (inode.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as Mark
}

fn position_and_tag(path: &str) -> Option<(usize, u8)> {
    let hash = (path.len() <= LONGEST_PATH).then(|| xxh3_64(path.as_bytes()))?;
    Some((hash as usize % DIRECTORIES, (hash >> 56) as u8))
}

fn chain(mark: Mark) -> usize {
    (mark >> (Mark::BITS - CHAINS.ilog2())) as usize
}

impl PathCache {
    /// To be called whenever a name that exists is changed, or leaves this partition.
    pub(super) fn invalidate(&mut self, key: &Key) {
        self.note(key.hash() as Mark);
    }

    pub(super) fn invalidate_walks_to(&mut self, inode: Inode) {
        self.note(mark_of_walked(inode));
    }

    fn note(&mut self, mark: Mark) {
        self.heads.resize(CHAINS, 0);
        self.invalidations += 1;
        let before = std::mem::replace(&mut self.heads[chain(mark)], self.invalidations);
        let link = (mark, (self.invalidations - before).try_into().unwrap_or(u32::MAX));
        let position = self.position_in_log(self.invalidations);
        match self.log.get_mut(position) {
            Some(oldest) => *oldest = link,
            None => self.log.push(link),
        }
    }

    fn position_in_log(&self, number: u64) -> usize {
        (number - self.since - 1) as usize % REMEMBERED
    }

    /// Whether the mark is sure to be in none of the invalidations after the one with this number.
    #[inline]
    fn is_untouched(&self, mark: Mark, after: u64) -> bool {
        let mut number = self.heads[chain(mark)];
        while number > after {
            let (other, distance) = self.log[self.position_in_log(number)];
            if other == mark || self.invalidations - number >= REMEMBERED as u64 {
                return false;
            }
            number -= u64::from(distance);
        }
        true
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
        let undisturbed = |&mark: &Mark| self.is_untouched(mark, read_set.invalidations);
        ticks < read_set.until
            && read_set.invalidations >= self.since
            && (read_set.invalidations == self.invalidations || read_set.marks.iter().all(undisturbed))
    }

    pub fn directory(&self, path: &str, ticks: u64) -> Option<(Inode, &ReadSet)> {
        let (position, tag) = position_and_tag(path)?;
        let known = self.directories.get(position).filter(|_| self.tags[position] == tag)?;
        (known.path[..] == *path.as_bytes() && self.holds(&known.read_set, ticks))
            .then_some((known.inode, &known.read_set))
    }

    pub fn remember(&mut self, path: &str, inode: Inode, read_set: &ReadSet, ticks: u64) {
        // A trail serves only its own task. A replica without the cache could not use it for others.
        if ticks >= read_set.until || read_set.oldest_walk < u64::MAX {
            return;
        }
        let Some((position, tag)) = position_and_tag(path) else { return };
        self.tags.resize(DIRECTORIES, 0);
        self.tags[position] = tag;
        self.directories.resize_with(DIRECTORIES, Directory::default);
        self.directories[position] =
            Directory { path: SmallVec::from_slice(path.as_bytes()), inode, read_set: read_set.clone() };
    }
}

impl ReadSet {
    pub fn rely_on(&mut self, key: &Key, until: u64) {
        self.until = self.until.min(until);
        self.marks.push(key.hash() as Mark);
    }

    pub fn rely_on_walk(&mut self, inode: Inode, walk: u64) {
        self.oldest_walk = self.oldest_walk.min(walk);
        self.marks.push(mark_of_walked(inode));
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

    #[test]
    fn other_names_do_not_disturb_a_read_set_and_none_of_its_own_is_forgotten() {
        let key = |directory: usize| Key::first_in(Inode(directory as u64));
        let mut path_cache = PathCache::default().clone();
        let read_sets = [0..50, 50..100].map(|keys| {
            let mut read_set = path_cache.read_set();
            keys.for_each(|it| read_set.rely_on(&key(it), 10));
            read_set
        });
        (99..REMEMBERED).for_each(|it| path_cache.invalidate(&key(it)));
        assert_eq!(read_sets.each_ref().map(|it| path_cache.holds(it, 9)), [true, false]);
        (REMEMBERED..3 * REMEMBERED).for_each(|it| path_cache.invalidate(&key(it)));
        assert!(!path_cache.holds(&read_sets[1], 9));
    }
}
