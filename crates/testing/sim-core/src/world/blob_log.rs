//! A partition's blob log on one disk: a sparse file, whose holes read as zeros.

use bytes::Bytes;
use std::collections::BTreeMap;
use tablestack_wire::content::{Address, Extent, has_checksum};

/// Its pieces never overlap.
#[derive(Clone, Default)]
pub struct BlobLog(BTreeMap<Address, Bytes>);

pub fn end_of(address: Address, len: u32) -> Address {
    Address { offset: address.offset + len, ..address }
}

impl BlobLog {
    pub fn bytes(&self) -> usize {
        self.0.values().map(Bytes::len).sum()
    }

    pub fn pieces(&self) -> impl Iterator<Item = (Address, &Bytes)> {
        self.0.iter().map(|(&address, piece)| (address, piece))
    }

    pub fn write(&mut self, address: Address, bytes: Bytes) {
        self.punch(address, end_of(address, bytes.len() as u32));
        self.0.insert(address, bytes);
    }

    pub fn read(&self, address: Address, len: u32) -> Bytes {
        let first = self.piece_at(address).unwrap_or(address);
        let (start, end) = (address.offset as usize, (address.offset + len) as usize);
        let mut all = Vec::new();
        for (at, piece) in self.0.range(first..end_of(address, len)) {
            let at = at.offset as usize;
            let part = piece.slice(start.saturating_sub(at)..piece.len().min(end - at));
            if part.len() == len as usize {
                return part;
            }
            all.resize(at.saturating_sub(start), 0);
            all.extend_from_slice(&part);
        }
        all.resize(len as usize, 0);
        all.into()
    }

    pub fn read_intact(&self, extent: Extent) -> Option<Bytes> {
        Some(self.read(extent.address, extent.len)).filter(|bytes| has_checksum(bytes, extent.checksum))
    }

    /// Gives back all that is `below`, and in none of the extents, which come in order.
    pub fn release(&mut self, below: Address, keep: impl Iterator<Item = Extent>) {
        let mut from = Address::default();
        for extent in keep.take_while(|extent| extent.address < below) {
            self.punch(from, extent.address);
            from = end_of(extent.address, extent.len);
        }
        self.punch(from, below);
    }

    pub fn punch(&mut self, from: Address, to: Address) {
        if from < to {
            self.split(from);
            self.split(to);
            self.0.extract_if(from..to, |_, _| true).for_each(drop);
        }
    }

    fn split(&mut self, address: Address) {
        if let Some(start) = self.piece_at(address).filter(|&start| start < address)
            && let Some(piece) = self.0.get_mut(&start)
        {
            let rest = piece.split_off((address.offset - start.offset) as usize);
            self.0.insert(address, rest);
        }
    }

    fn piece_at(&self, address: Address) -> Option<Address> {
        let (&start, piece) = self.0.range(..=address).next_back()?;
        (address < end_of(start, piece.len() as u32)).then_some(start)
    }
}
