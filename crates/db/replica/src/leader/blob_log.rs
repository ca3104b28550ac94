//! The leader's end of the blob log: where the next blobs go, and the latest blobs, which are still in memory.

use crate::context::Context;
use bytes::Bytes;
use std::collections::VecDeque;
use std::time::Duration;
use tablestack_wire::PartitionId;
use tablestack_wire::content::{Address, Content, Segment};

pub(super) struct BlobLog {
    partition: PartitionId,
    next: Address,
    /// The blobs of the last entries, in the order of their addresses.
    recent: VecDeque<Recent>,
    recent_bytes: usize,
}

struct Recent {
    address: Address,
    bytes: Bytes,
    at: Duration,
}

impl Recent {
    fn size(&self) -> usize {
        size_of::<Recent>() + self.bytes.len()
    }
}

impl BlobLog {
    pub fn new(partition: PartitionId, term: u64) -> BlobLog {
        let next = Address { segment: Segment { term: term as u32, number: 0 }, offset: 0 };
        BlobLog { partition, next, recent: VecDeque::new(), recent_bytes: 0 }
    }

    /// Finds room for all of one entry's blobs, in one segment.
    pub fn place(&mut self, cx: &Context, len: u32) -> Option<(Address, u32)> {
        if len == 0 {
            return None;
        }
        if self.next.offset > 0 && self.next.offset.saturating_add(len) > cx.config.segment_bytes {
            self.next.segment.number += 1;
            self.next.offset = 0;
        }
        let address = self.next;
        self.next.offset += len;
        Some((address, len))
    }

    pub fn remember(&mut self, cx: &Context, address: Address, blobs: Bytes) {
        let recent = Recent { address, bytes: blobs, at: cx.now };
        self.recent_bytes += recent.size();
        self.recent.push_back(recent);
    }

    pub fn forget_old(&mut self, cx: &Context) {
        while let Some(old) = self.recent.pop_front_if(|oldest| {
            self.recent_bytes > cx.config.recent_bytes || cx.since(oldest.at) > cx.config.recent_lifetime
        }) {
            self.recent_bytes -= old.size();
        }
    }

    pub fn recall(&self, content: &Content) -> Option<Bytes> {
        let Content::Small { partition, extent } = content else { return None };
        let after = self.recent.partition_point(|recent| recent.address <= extent.address);
        let Recent { address, bytes, .. } = self.recent.get(after.checked_sub(1)?)?;
        if *partition != self.partition || address.segment != extent.address.segment {
            return None;
        }
        let start = (extent.address.offset - address.offset) as usize;
        let end = start + extent.len as usize;
        (end <= bytes.len()).then(|| bytes.slice(start..end))
    }
}
