//! Making large content longer, without sending its bytes again.
//!
//! The blocks of a second upload, the *tail*, are renumbered to follow the whole blocks of the first, the *head*. The
//! head's short last block is freed. Whoever still reads the old content finds a block of another length there, and
//! takes it for freed, so no reader gets a mixture.

use super::{Extension, SystemMessage, Txn};
use crate::System;
use std::sync::Arc;
use tablestack_wire::Time;
use tablestack_wire::content::{Content, Striped};
use tablestack_wire::limits::{BLOCK_BYTES, MAX_TAIL_BLOCKS};

impl System {
    /// The content that `head` and `tail` would make, and the change that makes it. `None` if that cannot be done here.
    pub fn plan_extension(&self, head: &Content, tail: &Content) -> Option<(Content, Extension)> {
        let (Content::Large(head), Content::Large(tail)) = (head, tail) else { return None };
        let whole_blocks = head.size / BLOCK_BYTES as u64;
        let size = whole_blocks * BLOCK_BYTES as u64 + tail.size;
        let fits = whole_blocks > 0 && size > head.size && tail.blocks() <= MAX_TAIL_BLOCKS;
        (fits && !self.repair.is_under_way() && self.owns_alone(head) && self.owns_alone(tail)).then(|| {
            // Caches tell versions apart by this time.
            let linked_at = self.now().max(Time(head.linked_at.0 + 1));
            let content = Content::Large(Arc::new(Striped { size, linked_at, ..Striped::clone(head) }));
            (content, Extension { head: head.upload, whole_blocks, tail: tail.upload })
        })
    }

    /// Whether its blocks are all here, have no other reference, and end where it does. An unsafe recovery can leave them otherwise.
    fn owns_alone(&self, content: &Striped) -> bool {
        let last = self.content.blocks_of(content.upload, content.blocks().saturating_sub(1));
        content.stripes == [self.here()]
            && !self.content.shared_uploads.contains(&content.upload)
            && last
                .map(|(block, extent)| block * BLOCK_BYTES as u64 + u64::from(extent.len))
                .eq([content.size])
    }
}

impl Txn {
    /// Turns the references to the head and to the tail into one, to the [planned](System::plan_extension) content.
    pub fn extend(&mut self, Extension { head, whole_blocks, tail }: Extension) {
        let moved = Vec::from_iter(self.content.blocks_of(tail, 0));
        let blocks = &mut self.system.content.blocks;
        let short = blocks.remove(&(head, whole_blocks));
        for &(block, extent) in &moved {
            blocks.remove(&(tail, block));
            blocks.insert((head, whole_blocks + block), extent);
        }
        if let Some(short) = short {
            blocks.insert((tail, 0), short);
            self.send(self.here(), &SystemMessage::UploadFreed(tail));
        }
        self.spend(moved.len());
    }
}
