//! What the log holds, and where. It is only in memory: a start builds it from the batches' directories.

use super::batch::{Change, Item};
use std::collections::BTreeMap;
use tablestack_replica::LogState;
use tablestack_wire::PartitionId;

/// About what an entry takes in a directory. With it, even an empty entry keeps its file.
const ITEM_BYTES: u64 = 32;

#[derive(Default)]
pub struct Index {
    pub partitions: BTreeMap<PartitionId, Held>,
    pub files: BTreeMap<u64, Usage>,
}

#[derive(Default)]
pub struct Held {
    pub state: LogState,
    pub slots: BTreeMap<u64, Slot>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Slot {
    pub file: u64,
    pub offset: u64,
    pub item: Item,
}

#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub bytes: u64,
    /// The size of the entries that are still held.
    pub live: u64,
}

impl Index {
    /// Takes in a batch whose entries begin at `offset`.
    pub fn apply(&mut self, file: u64, mut offset: u64, changes: Vec<Change>) {
        for Change { partition, clear, state, items } in changes {
            let held = self.partitions.entry(partition).or_default();
            let weight = |item: &Item| item.bytes() + ITEM_BYTES;
            self.files.entry(file).or_default().live += items.iter().map(weight).sum::<u64>();
            let mut bury = |slot: Slot| self.files.entry(slot.file).or_default().live -= weight(&slot.item);
            if clear {
                std::mem::take(&mut held.slots).into_values().for_each(&mut bury);
            }
            for item in items {
                held.slots.insert(item.index, Slot { file, offset, item }).into_iter().for_each(&mut bury);
                offset += item.bytes();
            }
            let kept = state.as_ref().map_or(0..0, LogState::range);
            held.slots.extract_if(..kept.start, |_, _| true).for_each(|(_, slot)| bury(slot));
            held.slots.extract_if(kept.end.., |_, _| true).for_each(|(_, slot)| bury(slot));
            match state {
                Some(state) => held.state = state,
                None => drop(self.partitions.remove(&partition)),
            }
        }
        self.files.entry(file).or_default().bytes = offset;
    }

    /// Changes that only repeat every state. Each file begins with them, so that no state needs an earlier file.
    pub fn restate(&self) -> impl Iterator<Item = Change> {
        self.partitions.iter().map(|(&partition, held)| held.change(partition, Vec::new()))
    }

    /// Forgets all that came before a batch that cannot be read, since that may have replaced any of it.
    pub fn distrust(&mut self) {
        self.partitions.clear();
        self.files.values_mut().for_each(|usage| usage.live = 0);
    }

    pub fn total(&self) -> Usage {
        let sum = |part: fn(&Usage) -> u64| self.files.values().map(part).sum();
        Usage { bytes: sum(|usage| usage.bytes), live: sum(|usage| usage.live) }
    }
}

impl Held {
    pub fn change(&self, partition: PartitionId, items: Vec<Item>) -> Change {
        Change { partition, clear: false, state: Some(self.state.clone()), items }
    }
}
