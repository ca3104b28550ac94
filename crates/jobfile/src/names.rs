//! Tells tens of millions of names apart by their 128-bit hashes, without keeping the names.

use foldhash::HashMap;
use std::hash::{Hash, Hasher};

/// It is made of words so that a table's entry needs no padding.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Key([u32; 4]);

impl Key {
    pub fn of(name: &str) -> Key {
        let hash = xxhash_rust::xxh3::xxh3_128(name.as_bytes());
        Key([0, 32, 64, 96].map(|shift| (hash >> shift) as u32))
    }

    /// One of `slots`, at random.
    pub fn slot(self, slots: usize) -> usize {
        self.0[3] as usize % slots
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(u64::from(self.0[0]) << 32 | u64::from(self.0[1]));
    }
}

const SHARDS: usize = 256;

/// A map in many shards, so that growing never holds two copies of it all.
pub(crate) struct Names<V>(Vec<HashMap<Key, V>>);

impl<V> Default for Names<V> {
    fn default() -> Self {
        Names((0..SHARDS).map(|_| HashMap::default()).collect())
    }
}

impl<V> Names<V> {
    pub fn get(&self, key: Key) -> Option<&V> {
        self.0[key.slot(SHARDS)].get(&key)
    }

    pub fn get_or_insert(&mut self, key: Key, value: V) -> &mut V {
        self.0[key.slot(SHARDS)].entry(key).or_insert(value)
    }
}
