//! What fetches tell the scrub.

use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::mem;
use tablestack_wire::PartitionId;
use tablestack_wire::content::Address;

/// Further doubts are dropped. If any is justified, a whole pass follows.
const MAX_DOUBTS: usize = 256;

/// *Doubts*: addresses at which a fetch has failed. Most are harmless: the bytes were freed, or are on their way.
#[derive(Default)]
pub struct Doubts(Mutex<BTreeSet<(PartitionId, Address)>>);

impl Doubts {
    pub fn raise(&self, partition: PartitionId, address: Address) {
        let mut doubts = self.0.lock();
        if doubts.len() < MAX_DOUBTS {
            doubts.insert((partition, address));
        }
    }

    pub fn take(&self) -> BTreeSet<(PartitionId, Address)> {
        mem::take(&mut self.0.lock())
    }
}
