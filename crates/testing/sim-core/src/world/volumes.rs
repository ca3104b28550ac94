//! A holder's files, as the page cache has them and as the disk has them.

use super::blob_log::{BlobLog, end_of};
use crate::record::count;
use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tablestack_wire::content::{Address, has_checksum};
use tablestack_wire::volumes::{Span, VolumeId};

#[derive(Clone, Default)]
pub struct Volumes {
    cached: BTreeMap<VolumeId, File>,
    synced: BTreeMap<VolumeId, File>,
    /// Counts the changes. A disk with another count than its holder left has been replaced.
    pub(super) changes: u64,
}

#[derive(Clone, Default)]
pub struct File {
    bytes: BlobLog,
    /// The disk's count of changes when this file last changed.
    pub(crate) version: u64,
}

fn at(offset: u32) -> Address {
    Address { offset, ..Address::default() }
}

impl File {
    pub fn read(&self, range: Range<u32>) -> Bytes {
        self.bytes.read(at(range.start), range.len() as u32)
    }

    pub fn has_intact(&self, Span { offset, len, checksum }: Span) -> bool {
        has_checksum(&self.bytes.read(at(offset), len), checksum)
    }

    pub fn bytes(&self) -> usize {
        self.bytes.bytes()
    }

    /// The ranges that take room, in order.
    pub fn occupied(&self) -> impl Iterator<Item = Range<u32>> {
        self.bytes.pieces().map(|(address, piece)| address.offset..address.offset + piece.len() as u32)
    }
}

impl Volumes {
    pub fn files(&self) -> &BTreeMap<VolumeId, File> {
        &self.cached
    }

    /// What a power cut would be sure to leave of a file.
    pub fn synced(&self, volume: VolumeId) -> Option<&File> {
        self.synced.get(&volume)
    }

    pub fn bytes(&self) -> usize {
        self.cached.values().map(File::bytes).sum()
    }

    pub fn synced_bytes(&self) -> usize {
        self.synced.values().map(File::bytes).sum()
    }

    fn change(&mut self, volume: VolumeId) -> &mut BlobLog {
        self.changes += 1;
        let file = self.cached.entry(volume).or_default();
        file.version = self.changes;
        &mut file.bytes
    }

    pub(super) fn write(&mut self, volume: VolumeId, blocks: Vec<(u32, Bytes)>) {
        let file = self.change(volume);
        blocks.into_iter().for_each(|(offset, bytes)| file.write(at(offset), bytes));
    }

    pub(super) fn sync(&mut self, volume: VolumeId) {
        self.changes += 1;
        self.synced.extend(self.cached.get(&volume).map(|file| (volume, file.clone())));
    }

    /// A hole may reach the disk at once, or never.
    pub(super) fn punch(&mut self, volume: VolumeId, ranges: &[Range<u32>], is_durable: bool) {
        if !self.cached.contains_key(&volume) {
            return;
        }
        let punch = |file: &mut BlobLog| ranges.iter().for_each(|it| file.punch(at(it.start), at(it.end)));
        punch(self.change(volume));
        if let Some(file) = self.synced.get_mut(&volume).filter(|_| is_durable) {
            punch(&mut file.bytes);
            file.version = self.changes;
        }
    }

    pub(super) fn delete(&mut self, volume: VolumeId, is_durable: bool) {
        self.changes += 1;
        self.cached.remove(&volume);
        if is_durable {
            self.synced.remove(&volume);
        }
    }

    /// Each write that was not synced is lost, kept, or torn so that its second half is zeros.
    pub(super) fn lose_power(&mut self, random: &mut SmallRng) {
        for (volume, file) in std::mem::replace(&mut self.cached, self.synced.clone()) {
            if self.synced(volume).is_some_and(|synced| synced.version == file.version) {
                continue;
            }
            for (address, piece) in file.bytes.pieces() {
                let range = address.offset..end_of(address, piece.len() as u32).offset;
                if self.synced(volume).is_some_and(|synced| synced.read(range) == piece) {
                    continue;
                }
                let kept = [0, piece.len() / 2, piece.len()][random.random_range(0..3)];
                count(if kept < piece.len() {
                    "disk: a block was lost or torn"
                } else {
                    "disk: a block was lucky"
                });
                if kept > 0 {
                    let mut torn = piece[..kept].to_vec();
                    torn.resize(piece.len(), 0);
                    self.change(volume).write(address, torn.into());
                }
            }
        }
        self.synced = self.cached.clone();
    }

    /// Flips one bit in each of about half of the files. Returns those files.
    pub(super) fn rot(&mut self, random: &mut SmallRng) -> BTreeSet<VolumeId> {
        let volumes: BTreeSet<_> = self.cached.keys().copied().filter(|_| random.random()).collect();
        for &volume in &volumes {
            let Some(range) = self.cached[&volume].occupied().choose(random) else { continue };
            let mut bytes = self.cached[&volume].read(range.clone()).to_vec();
            bytes[random.random_range(0..range.len())] ^= 1 << random.random_range(0..8);
            self.write(volume, vec![(range.start, bytes.into())]);
            self.sync(volume);
        }
        volumes
    }
}
