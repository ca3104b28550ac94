//! What identifies a name, and what transactions want of one.

use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::time::Duration;
use tablestack_engine::System;
use tablestack_protocol::{Inode, Name, PartitionId, Time};
use tablestack_tables::{Row, Tree};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Key {
    /// The inode of the directory that holds the name.
    pub directory: Inode,
    /// One part of a path.
    pub name: Name,
}

/// By directory, then bytewise.
impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        self.directory
            .cmp(&other.directory)
            .then_with(|| compare_names(self.name.as_bytes(), other.name.as_bytes()))
    }
}

/// The order of `memcmp`. Most names differ within 16 bytes, and two loads from each then beat a call of that.
#[inline(always)]
fn compare_names(ours: &[u8], theirs: &[u8]) -> Ordering {
    let common = ours.len().min(theirs.len());
    let (our_start, their_start) = (&ours[..common], &theirs[..common]);
    let starts = match common {
        0..4 => our_start.iter().cmp(their_start),
        4..8 => ends::<4>(our_start).map(u32::from_be_bytes).cmp(&ends(their_start).map(u32::from_be_bytes)),
        8..=16 => {
            ends::<8>(our_start).map(u64::from_be_bytes).cmp(&ends(their_start).map(u64::from_be_bytes))
        }
        _ => our_start.cmp(their_start),
    };
    starts.then(ours.len().cmp(&theirs.len()))
}

/// The first and the last `N` bytes, which may overlap.
#[inline]
fn ends<const N: usize>(bytes: &[u8]) -> [[u8; N]; 2] {
    [bytes.first_chunk(), bytes.last_chunk()].map(|end| *end.expect("there are at least so many bytes"))
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Key {
    /// Sorts before every name in the directory.
    pub fn first_in(directory: Inode) -> Key {
        Key { directory, name: Name::default() }
    }

    pub(crate) fn hash(&self) -> u64 {
        xxh3_64_with_seed(self.name.as_bytes(), self.directory.0)
    }
}

/// What a transaction needs of a row, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Read,
    /// To read it if the name exists, and otherwise to write it. Its home knows which.
    Create,
    Write,
}

impl Need {
    pub(crate) fn is_exclusive(self, exists: bool) -> bool {
        self == Need::Write || (self == Need::Create && !exists)
    }
}

/// A wound-wait timestamp. It identifies a parked transaction, and ranks it: the least is the oldest, and wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
pub struct TxnTimestamp {
    /// When the transaction first had to wait. The oldest wins a row.
    pub parked_at: Time,
    /// The partition on which it runs.
    pub(crate) parked_on: PartitionId,
    /// Tells it from others that began to wait there at that time.
    pub serial: u64,
}

impl TxnTimestamp {
    /// Whether the transaction has waited for as long as it takes a partition to seem down.
    pub(crate) fn is_old(&self, system: &System) -> bool {
        system.now().since(self.parked_at) > Duration::from_secs(2)
    }
}

/// Sums up one partition's lock requests for a row: the oldest timestamp, and the greatest need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub(crate) timestamp: TxnTimestamp,
    pub(crate) need: Need,
}

/// The rows of `table` that belong to one directory, from `from` on.
pub fn in_directory<'a, V: Clone>(
    table: &'a Tree<Key, V>,
    from: &Key,
) -> impl Iterator<Item = &'a (Key, V)> + use<'a, V> {
    let directory = from.directory;
    table.iter_from(from).take_while(move |(key, _)| key.directory == directory)
}

pub(crate) fn take_distinct(keys: &mut Vec<Key>) -> Vec<Key> {
    keys.sort_unstable();
    keys.dedup();
    std::mem::take(keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_in_the_order_of_their_bytes() {
        let differing_at =
            |len, at, byte| (0..len).map(|place| if place == at { byte } else { b'm' }).collect();
        let places = (0..20).flat_map(|len| (0..=len).map(move |at| (len, at)));
        let names: Vec<Vec<u8>> =
            places.flat_map(|(len, at)| [1, 0xff].map(|byte| differing_at(len, at, byte))).collect();
        for ours in &names {
            assert!(names.iter().all(|theirs| compare_names(ours, theirs) == ours.cmp(theirs)));
        }
    }
}
