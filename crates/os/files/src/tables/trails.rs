//! What a walk has seen of a path, and the rows by which a home remembers who has seen its names.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::iter::successors;
use tablestack_protocol::content::Content;
use tablestack_protocol::{Inode, PartitionId, Time, path};
use tablestack_tables::{Tables, Tree};

/// The most names that one walk follows.
pub(crate) const TRAIL_NAMES: usize = u64::BITS as usize;

/// The end of a path, with what its names stood for when a walk passed them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trail {
    /// The walk's serial number on the partition that began it.
    pub serial: u64,
    /// The directory that holds the first name.
    pub(crate) start: Inode,
    /// The names, with slashes between them.
    pub(crate) names: Box<str>,
    /// One inode for each name that the walk has passed. The walk stopped at the next name, if there is one.
    pub(crate) inodes: SmallVec<[Inode; 6]>,
    /// A bit for each passed name whose home has noted the reader. The reader had the other names at hand.
    pub(crate) noted: u64,
    /// The content and the time of the last name, if the walk has passed that too.
    pub(crate) file: Option<(Content, Time)>,
}

/// One name that a walk has come to.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub directory: Inode,
    pub name: &'a str,
    /// What the name stands for, if its home has noted the reader.
    pub inode: Option<Inode>,
    pub(crate) file: Option<&'a (Content, Time)>,
    pub(crate) serial: u64,
}

impl Trail {
    pub fn steps(&self) -> impl Iterator<Item = Step<'_>> {
        let directories = [self.start].into_iter().chain(self.inodes.iter().copied());
        directories.zip(path::parts(&self.names)).take(TRAIL_NAMES).enumerate().map(
            |(at, (directory, name))| Step {
                directory,
                name,
                inode: self.inodes.get(at).copied().filter(|_| self.noted >> at & 1 == 1),
                file: self.file.as_ref().filter(|_| at + 1 == self.inodes.len()),
                serial: self.serial,
            },
        )
    }

    /// The directory in which the walk goes on.
    pub(crate) fn end(&self) -> Inode {
        self.inodes.last().copied().unwrap_or(self.start)
    }
}

/// A few seconds of a home's ticks. Its reader bits are dropped together.
pub(crate) type Generation = u32;

#[derive(Clone, Default, Tables)]
pub struct Readers {
    /// The nodes whose names are at home on the partition, and have been passed by other partitions' walks. Bit `n` stands for
    /// partition `64 * word + n`, and counts only while `walkers` lists that partition in the same generation.
    #[table(name = "reader_bits", key(generation, inode, word), value(bits))]
    pub(crate) bits: Tree<(Generation, Inode, u16), u64>,
    /// The partitions whose walks have come here, with the greatest serial number among those walks.
    #[table(key(generation, reader), value(last_walk))]
    pub(crate) walkers: Tree<(Generation, PartitionId), u64>,
}

fn word_and_bit(reader: PartitionId) -> (u16, u64) {
    (reader.0 / 64, 1 << (reader.0 % 64))
}

impl Readers {
    pub(crate) fn generations(&self) -> impl Iterator<Item = Generation> {
        let first_from = |generation| Some(self.walkers.iter_from(&(generation, PartitionId(0))).next()?.0.0);
        successors(first_from(0), move |generation| first_from(generation.checked_add(1)?))
    }

    /// The partitions whose trails may rely on this node's name.
    pub fn of(&self, inode: Inode) -> impl Iterator<Item = PartitionId> {
        let rows = self.generations().flat_map(move |generation| {
            let rows = self.bits.iter_from(&(generation, inode, 0));
            rows.take_while(move |(key, _)| (key.0, key.1) == (generation, inode))
        });
        rows.flat_map(move |&((generation, _, word), bits)| {
            let remaining = successors(Some(bits), |bits| Some(bits & bits.wrapping_sub(1)));
            let readers = remaining.map_while(move |bits| {
                (bits != 0).then(|| PartitionId(64 * word + bits.trailing_zeros() as u16))
            });
            readers.filter(move |&reader| self.walkers.contains(&(generation, reader)))
        })
    }

    pub(crate) fn note_walk(&mut self, generation: Generation, reader: PartitionId, serial: u64) {
        let last = self.walkers.get_or_insert_with(&(generation, reader), || 0);
        *last = serial.max(*last);
    }

    /// The reader's walk must have been noted in this generation.
    pub(crate) fn add(&mut self, generation: Generation, inode: Inode, reader: PartitionId) {
        let (word, bit) = word_and_bit(reader);
        *self.bits.get_or_insert_with(&(generation, inode, word), || 0) |= bit;
    }

    /// Returns whether the reader had a bit.
    pub(crate) fn remove(&mut self, inode: Inode, reader: PartitionId) -> bool {
        let ((word, bit), mut had_bit) = (word_and_bit(reader), false);
        for generation in SmallVec::<[_; 4]>::from_iter(self.generations()) {
            let key = (generation, inode, word);
            match self.bits.get(&key) {
                Some(&bits) if bits == bit => self.bits.remove(&key),
                Some(&bits) if bits & bit != 0 => self.bits.insert(key, bits & !bit),
                _ => continue,
            };
            had_bit = true;
        }
        had_bit
    }
}
