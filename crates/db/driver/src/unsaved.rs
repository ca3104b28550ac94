//! Where one process sends its next upload.
//!
//! Stores are never equally fast. If uploads were dealt out evenly, all that a process may have in flight
//! would soon wait at the slowest, and the others would idle. So each goes where the least is waiting.

use crate::lock::lock;
use std::collections::BTreeMap;
use std::sync::Mutex;
use tablestack_wire::PartitionId;

/// The bytes that have been sent to each bulk partition, and are not yet saved.
#[derive(Default)]
pub(crate) struct Unsaved(Mutex<BTreeMap<PartitionId, usize>>);

/// A block counts until this is dropped.
pub(crate) struct Block<'a> {
    unsaved: &'a Unsaved,
    partition: PartitionId,
    bytes: usize,
}

impl Unsaved {
    pub fn count(&self, partition: PartitionId, bytes: usize) -> Block<'_> {
        *lock(&self.0).entry(partition).or_default() += bytes;
        Block { unsaved: self, partition, bytes }
    }

    /// Sorts partitions by their unsaved bytes. The sort is stable.
    pub fn sort_least_first(&self, partitions: &mut [PartitionId]) {
        let bytes = lock(&self.0);
        partitions.sort_by_key(|partition| bytes.get(partition).copied().unwrap_or(0));
    }
}

impl Drop for Block<'_> {
    fn drop(&mut self) {
        lock(&self.unsaved.0).entry(self.partition).and_modify(|bytes| *bytes -= self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_comes_last_for_as_long_as_blocks_wait_there() {
        let unsaved = Unsaved::default();
        let order = || {
            let mut partitions = [3, 1, 2].map(PartitionId);
            unsaved.sort_least_first(&mut partitions);
            partitions.map(|partition| partition.0)
        };
        let blocks = [(3, 60), (1, 100), (3, 60)].map(|(to, bytes)| unsaved.count(PartitionId(to), bytes));
        assert_eq!(order(), [2, 1, 3]);
        drop(blocks);
        assert_eq!(order(), [3, 1, 2]);
    }
}
