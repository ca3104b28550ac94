//! Lending ahead, a kind of prefetching: the name of a new file is lent to the partitions that are about to read it,
//! with the directories above it.
//!
//! A reader that had to ask would wait for a walk, which takes two hops or more.
//! Names that are lent ahead all travel at once, with the news that the writer is done. They are
//! ordinary shared loans, so a wrong guess costs a recall at most.

use crate::messages::FileMessage;
use crate::tables::{Files, Key, Lent, Loan, LoanState, Need};
use tablestack_engine::Txn;
use tablestack_protocol::{Inode, Name, PartitionId, path};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A file is lent ahead only to a partition that has at least this many readers of it.
const SEVERAL: usize = 3;

/// The partitions other than `here` that have several of a task's `dependants`, and at least one for each of its
/// new `names`. Those tasks probably read the files, and can start two hops sooner if the names come with the news.
pub(crate) fn likely_readers(
    dependants: impl Iterator<Item = PartitionId> + Clone,
    here: PartitionId,
    names: usize,
) -> Vec<PartitionId> {
    let elsewhere = dependants.filter(|&partition| partition != here);
    let least = names.max(SEVERAL);
    if names == 0 || elsewhere.clone().nth(least - 1).is_none() {
        return Vec::new();
    }
    let mut partitions: Vec<_> = elsewhere.collect();
    partitions.sort_unstable();
    partitions.chunk_by(PartitionId::eq).filter(|same| same.len() >= least).map(|same| same[0]).collect()
}

impl Files {
    /// Lends each directory from the root down to `path` to those `readers` that were not lent it lately.
    pub(crate) fn pass_around_directories(&mut self, txn: &mut Txn, path: &str, readers: &[PartitionId]) {
        let mut directory = Inode::ROOT;
        for name in path::parts(path).skip(1) {
            let key = Key { directory, name: Name::new(name) };
            let node = self.at_hand(txn.here(), &key, Need::Read).and_then(|row| row.node);
            let Some(node) = node.filter(|node| node.is_directory()) else { return };
            directory = node.inode;
            let is_new = |reader: &PartitionId| {
                self.lent_ahead.count(xxh3_64_with_seed(&reader.0.to_le_bytes(), directory.0)) == 1
            };
            let readers: Vec<_> = readers.iter().copied().filter(is_new).collect();
            if !readers.is_empty() {
                self.pass_around(txn, key, &readers);
            }
        }
    }

    /// Arranges for a name that is at hand to be lent to `readers`. Only the name's home can lend it, and other
    /// partitions will look for it there. So if this partition holds it exclusively, it returns it first.
    pub(crate) fn pass_around(&mut self, txn: &mut Txn, key: Key, readers: &[PartitionId]) {
        match self.names.loans().get(&key) {
            None if readers.is_empty() => {}
            None => self.offer(txn, key, readers),
            Some(&Loan { lender, state: LoanState::Held(ref held) })
                if self.demand(&key).is_none() && !txn.is_stalled(lender) =>
            {
                if held.exclusive {
                    self.give_back(txn, &key);
                }
                if !readers.is_empty() {
                    txn.send(lender, &FileMessage::Offer(key, [readers, &[txn.here()]].concat()));
                }
            }
            Some(_) => {}
        }
    }

    /// Lends a name to partitions that have not asked for it but are about to, unless others want it.
    pub(crate) fn offer(&mut self, txn: &mut Txn, key: Key, readers: &[PartitionId]) {
        let lent = self.lent.get(&key);
        if lent.is_some_and(|lent| lent.exclusive || !lent.requests.is_empty()) || self.demand(&key).is_some()
        {
            return;
        }
        let Some(node) = self.names.entries().get(&key).cloned() else { return };
        // A reader that seems down is left out, since nobody could change the name until it came back.
        let can_use_it = |&reader: &PartitionId| {
            reader != txn.here()
                && lent.is_none_or(|lent| !lent.holders.contains(&reader))
                && !txn.is_stalled(reader)
        };
        for reader in readers.iter().copied().filter(can_use_it).collect::<Vec<_>>() {
            let lent = self.lent.get_or_insert_with(&key, Lent::default);
            lent.holders.push(reader);
            lent.recalled = None;
            self.send_loan(txn, reader, key.clone(), false, Some(node.clone()));
        }
    }
}
