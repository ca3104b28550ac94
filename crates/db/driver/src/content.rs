//! Saving and reading content.
//!
//! Small content rides in the [`Blob`] of the call that links it. Large content is sent ahead to holders by
//! [`Uploads`], and read back by [`Blocks`]. Both work a block at a time, so memory does not depend on size.

pub use crate::blocks::Blocks;
pub use crate::stash::Stash;
pub use crate::uploads::{Listed, NOTE_WITHIN, Uploads};

use crate::driver::Driver;
use crate::error::Result;
use bytes::Bytes;
use futures::future::try_join_all;
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_wire::content::{Extent, NewContent};
use tablestack_wire::limits::{CALL_BYTES, PAGE_ROWS};
use tablestack_wire::{PartitionId, content};

/// The bytes that go with one call.
#[derive(Debug, Default)]
pub struct Blob(Vec<u8>);

impl Blob {
    /// Adds `len` bytes, which `fill` writes in place.
    pub fn add_with(&mut self, len: usize, fill: impl FnOnce(&mut [u8])) -> NewContent {
        if len == 0 {
            return NewContent::Empty;
        }
        let offset = self.0.len();
        self.0.resize(offset + len, 0);
        fill(&mut self.0[offset..]);
        let checksum = content::checksum(&self.0[offset..]);
        NewContent::InBlob { offset: offset as u32, len: len as u32, checksum }
    }

    pub fn add(&mut self, bytes: &[u8]) -> NewContent {
        self.add_with(bytes.len(), |room| room.copy_from_slice(bytes))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn into_bytes(self) -> Bytes {
        self.0.into()
    }
}

impl Driver {
    /// From now on this driver and its siblings offer `stash` the blocks that they save, and look there before they read.
    pub fn use_stash(&self, stash: Arc<dyn Stash>) {
        self.directory().sites.stash = Some(stash);
    }

    pub(crate) fn stash(&self) -> Option<Arc<dyn Stash>> {
        self.directory().sites.stash.clone()
    }

    /// The bytes of extents on any partitions, in the order given, in as few round trips as may be.
    pub async fn fetch_scattered(&self, wanted: &[(PartitionId, Extent)]) -> Result<Vec<Bytes>> {
        let mut positions = BTreeMap::<PartitionId, Vec<usize>>::new();
        for (position, (partition, _)) in wanted.iter().enumerate() {
            positions.entry(*partition).or_default().push(position);
        }
        let from_partition = |(&partition, positions): (&PartitionId, &Vec<usize>)| {
            self.fetch_in_batches(partition, positions.iter().map(|&position| wanted[position].1).collect())
        };
        let fetched = try_join_all(positions.iter().map(from_partition)).await?;
        let mut ordered = vec![Bytes::new(); wanted.len()];
        for (&position, bytes) in positions.values().flatten().zip(fetched.into_iter().flatten()) {
            ordered[position] = bytes;
        }
        Ok(ordered)
    }

    async fn fetch_in_batches(&self, partition: PartitionId, extents: Vec<Extent>) -> Result<Vec<Bytes>> {
        let mut fetched = Vec::with_capacity(extents.len());
        while fetched.len() < extents.len() {
            let rest = &extents[fetched.len()..];
            let count = batch_len(rest.iter().map(|extent| extent.len as usize));
            fetched.extend(self.fetch(partition, &rest[..count]).await?);
        }
        Ok(fetched)
    }
}

/// How many items of these sizes go in one call: as many as fit, and at least one if there is any.
pub fn batch_len(sizes: impl Iterator<Item = usize>) -> usize {
    let mut total = 0;
    let fits = |&(position, size): &(usize, usize)| {
        total += size;
        position == 0 || total <= CALL_BYTES
    };
    sizes.take(PAGE_ROWS).enumerate().take_while(fits).count()
}
