//! Lending ahead: a new file goes to the partitions that are about to read it, with the directories above it.
//!
//! A reader that had to ask would resolve the path a name at a time: two hops for each, or four where the
//! writer still has the only copy. Names that are sent with the news of the writer's end all travel at once.
//! They are ordinary shared loans, so a wrong guess costs a recall at most.

use super::{Key, Lent, Loan, LoanState, Need};
use crate::Kernel;
use crate::record::Record;
use tablestack_protocol::{Inode, Name, PartitionId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

impl Kernel {
    /// Passes around each directory from the root down to `path`, to those `readers` that have not had it lately.
    pub(crate) fn pass_around_directories(&mut self, path: &str, readers: &[PartitionId]) {
        let mut directory = Inode::ROOT;
        for name in path.split('/').skip(1) {
            let key = Key { directory, name: Name::new(name) };
            let node = self.files.at_hand(self.partition, &key, Need::Read).and_then(|row| row.node);
            let Some(node) = node.filter(|node| node.is_directory()) else { return };
            directory = node.inode;
            let is_new = |reader: &PartitionId| {
                self.files.lent_ahead.insert(xxh3_64_with_seed(&reader.0.to_le_bytes(), directory.0))
            };
            let readers: Vec<_> = readers.iter().copied().filter(is_new).collect();
            if !readers.is_empty() {
                self.pass_around(key, &readers);
            }
        }
    }

    /// Has a name that is at hand lent to `readers`. Only its home can do that, and other partitions will look
    /// for it there, so the only copy goes home first.
    pub(crate) fn pass_around(&mut self, key: Key, readers: &[PartitionId]) {
        match self.files.loans.get(&key) {
            None if readers.is_empty() => {}
            None => self.offer(key, readers),
            Some(&Loan { lender, state: LoanState::Held(ref held) })
                if self.files.demand(&key).is_none() && !self.streams.is_stalled(lender, self.now()) =>
            {
                if held.exclusive {
                    self.give_back(&key);
                }
                if !readers.is_empty() {
                    self.post(lender, Record::Offer(key, [readers, &[self.partition]].concat()));
                }
            }
            Some(_) => {}
        }
    }

    /// Lends a name to partitions that have not asked for it but are about to, unless others want it.
    pub(crate) fn offer(&mut self, key: Key, readers: &[PartitionId]) {
        let lent = self.files.lent.get(&key);
        if lent.is_some_and(|lent| lent.exclusive || !lent.requests.is_empty())
            || self.files.demand(&key).is_some()
        {
            return;
        }
        let Some(node) = self.files.entries.get(&key).cloned() else { return };
        // Nobody could change the name until a reader that is down had come back.
        let can_use_it = |&reader: &PartitionId| {
            reader != self.partition
                && lent.is_none_or(|lent| !lent.holders.contains(&reader))
                && !self.files.recounting.contains(&reader)
                && !self.streams.is_stalled(reader, self.now())
        };
        for reader in readers.iter().copied().filter(can_use_it).collect::<Vec<_>>() {
            let lent = self.files.lent.get_or_insert_with(&key, Lent::default);
            lent.holders.push(reader);
            lent.recalled = None;
            self.post(reader, Record::Lend { key: key.clone(), exclusive: false, node: Some(node.clone()) });
        }
    }
}
