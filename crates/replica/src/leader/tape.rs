//! The leader's end of the tape: where the next attachments go, and the latest ones, still in memory.

use crate::context::Context;
use bytes::Bytes;
use std::collections::VecDeque;
use tablestack_protocol::PartitionId;
use tablestack_protocol::content::{Address, Content, Segment};

pub(super) struct Tape {
    partition: PartitionId,
    next: Address,
    /// The attachments of the last entries, in the order of their addresses.
    recent: VecDeque<(Address, Bytes)>,
    recent_bytes: usize,
}

impl Tape {
    pub fn new(partition: PartitionId, term: u64) -> Tape {
        let next = Address { segment: Segment { term: term as u32, number: 0 }, offset: 0 };
        Tape { partition, next, recent: VecDeque::new(), recent_bytes: 0 }
    }

    /// Finds room for all of one entry's attachments, in one segment.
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

    pub fn remember(&mut self, cx: &Context, address: Address, attachments: Bytes) {
        let size = |bytes: &Bytes| size_of::<(Address, Bytes)>() + bytes.len();
        self.recent_bytes += size(&attachments);
        self.recent.push_back((address, attachments));
        while let Some((_, old)) = self.recent.pop_front_if(|_| self.recent_bytes > cx.config.recent_bytes) {
            self.recent_bytes -= size(&old);
        }
    }

    pub fn recall(&self, content: &Content) -> Option<Bytes> {
        let Content::Small { partition, extent } = content else { return None };
        let after = self.recent.partition_point(|(address, _)| *address <= extent.address);
        let (address, bytes) = self.recent.get(after.checked_sub(1)?)?;
        if *partition != self.partition || address.segment != extent.address.segment {
            return None;
        }
        let start = (extent.address.offset - address.offset) as usize;
        let end = start + extent.len as usize;
        (end <= bytes.len()).then(|| bytes.slice(start..end))
    }
}
