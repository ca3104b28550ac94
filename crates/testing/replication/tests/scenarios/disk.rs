//! What one store keeps for one partition. A clone is an old copy.

use bytes::Bytes;
use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_protocol::codec;
use tablestack_protocol::content::{Address, Extent};
use tablestack_replica::{Checkpoint, Entry, LogRead, LogState, Start, Write};

#[derive(Clone, Default)]
pub struct Disk {
    pub state: Option<LogState>,
    /// Without their blobs.
    pub entries: BTreeMap<u64, Entry>,
    pub checkpoint: Option<Checkpoint>,
    pub blob_log: BTreeMap<Address, u8>,
}

fn addresses(start: Address, len: u32) -> impl Iterator<Item = Address> {
    (0..len).map(move |offset| Address { offset: start.offset + offset, ..start })
}

impl Disk {
    pub fn restart(&self) -> Start {
        Start { log: self.state.clone(), checkpoint: self.checkpoint.clone() }
    }

    pub fn write(&mut self, write: Write) {
        if write.clear {
            self.entries.clear();
        }
        for entry in write.entries {
            if let Some((address, _)) = entry.placement() {
                self.write_blob_log(address, &entry.blobs);
            }
            self.entries.split_off(&entry.index);
            self.entries.insert(entry.index, Entry { blobs: Bytes::new(), ..entry });
        }
        self.entries = self.entries.split_off(&write.state.range().start);
        assert_eq!(self.entries.len(), write.state.range().count(), "the outline does not fit the entries");
        self.state = Some(write.state);
    }

    pub fn read_log(&self, read: &LogRead) -> Vec<Entry> {
        let mut bytes = 0;
        let held = read.range.clone().map_while(|index| self.entries.get(&index).cloned());
        held.map_while(|mut entry| {
            if let (Some((address, len)), Some(_)) = (entry.placement(), read.follower) {
                entry.blobs = self.read_blob_log(address, len);
            }
            let fits = bytes < read.max_bytes;
            bytes += entry.size();
            fits.then_some(entry)
        })
        .collect()
    }

    pub fn write_blob_log(&mut self, address: Address, bytes: &[u8]) {
        self.blob_log.extend(addresses(address, bytes.len() as u32).zip(bytes.iter().copied()));
    }

    pub fn read_blob_log(&self, address: Address, len: u32) -> Bytes {
        addresses(address, len).map(|address| self.blob_log.get(&address).copied().unwrap_or(0)).collect()
    }

    pub fn has_intact(&self, extent: Extent) -> bool {
        codec::checksum(&self.read_blob_log(extent.address, extent.len)) == extent.checksum
    }

    pub fn release(&mut self, below: Address, keep: &Database) {
        let live: Vec<_> =
            keep.content.extents().flat_map(|extent| addresses(extent.address, extent.len)).collect();
        self.blob_log.retain(|address, _| *address >= below || live.binary_search(address).is_ok());
    }
}
