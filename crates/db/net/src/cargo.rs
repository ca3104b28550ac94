//! Frames whose blocks travel behind them, as *cargo*. They are for connections of format 15 or later.
//!
//! ```text
//! header   the length of all that follows, with its top bit set; the checksum of the head
//! head     its own length; the blocks' lengths; the value, in which each block is empty
//! cargo    the blocks, one after another
//! ```
//!
//! Moving blocks is most of a holder's work. These are sent from where they lie, and each is received on a page of its own,
//! from which the disk can take it. The frame's checksum leaves them out, since whoever receives a block checks its own.

use crate::FrameError;
use bytes::{BufMut, Bytes};
use serde::Serialize;
use std::ops::Range;
use tablestack_wire::limits::BLOCK_ALIGNMENT;
use tablestack_wire::{codec, shared};

/// The bit in a header's length.
pub(crate) const HAS_CARGO: u32 = 1 << 31;
/// Less than this is not worth sending apart. The memory for all of it is set aside at once, hence the upper bound.
pub(crate) const CARGO_BYTES: Range<usize> = 4 << 10..32 << 20;
pub(crate) const MOST_BLOCKS: usize = 1024;
const MOST_HEAD_BYTES: usize = 32 << 10;
const PAGE: usize = BLOCK_ALIGNMENT as usize;

/// Appends a head.
pub(crate) fn append_head(lens: &[usize], value: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend([0; 4]);
    codec::encode_into(lens, buffer);
    codec::encode_whole_into(value, buffer);
    let len = (buffer.len() - start) as u32;
    buffer[start..][..4].copy_from_slice(&len.to_le_bytes());
}

/// How long a head is at least, by what has arrived of it and by the length of its frame.
pub(crate) fn head_len(arrived: &[u8], frame_len: usize) -> Result<usize, FrameError> {
    let len = arrived.first_chunk().map_or(4, |len| u32::from_le_bytes(*len) as usize);
    if (4..=frame_len.min(MOST_HEAD_BYTES)).contains(&len) { Ok(len) } else { Err(FrameError::Damaged) }
}

/// A frame whose head has arrived.
pub(crate) struct Arriving {
    pub frame_len: usize,
    pub missing: usize,
    value: Vec<u8>,
    /// It never grows, so the blocks stay aligned.
    buffer: Vec<u8>,
    blocks: Vec<Range<usize>>,
}

impl Arriving {
    pub fn new(head: &[u8], frame_len: usize) -> Result<Arriving, FrameError> {
        let (lens, value) = codec::decode_first::<Vec<u32>>(&head[4..]).map_err(FrameError::Undecodable)?;
        let missing = lens.iter().map(|&len| len as usize).sum();
        if head.len() + missing != frame_len || lens.len() > MOST_BLOCKS || !CARGO_BYTES.contains(&missing) {
            return Err(FrameError::Damaged);
        }
        // Small blocks lie close together, so the gaps never take more memory than the blocks.
        let mut end = 0usize;
        let mut blocks = Vec::from_iter(lens.iter().map(|&len| {
            let start = if len as usize >= PAGE { end.next_multiple_of(PAGE) } else { end };
            end = start + len as usize;
            start..end
        }));
        let buffer = Vec::<u8>::with_capacity(PAGE + end);
        let first = buffer.as_ptr().align_offset(PAGE);
        blocks.iter_mut().for_each(|block| *block = first + block.start..first + block.end);
        Ok(Arriving { frame_len, missing, value: value.into(), buffer, blocks })
    }

    /// Lets `read` add to the first block that is not whole. There must be one.
    pub fn fill<T>(&mut self, read: impl FnOnce(&mut bytes::buf::Limit<&mut Vec<u8>>) -> T) -> T {
        let next = self.blocks.partition_point(|block| block.end <= self.buffer.len());
        let block = self.blocks[next..].iter().find(|block| !block.is_empty()).expect("bytes are missing");
        let before = self.buffer.len().max(block.start);
        self.buffer.resize(before, 0);
        let outcome = read(&mut (&mut self.buffer).limit(block.end - before));
        self.missing -= self.buffer.len() - before;
        outcome
    }

    /// Takes what belongs to it of these bytes, and says how many that is.
    pub fn take_from(&mut self, bytes: &[u8]) -> usize {
        let mut rest = &bytes[..bytes.len().min(self.missing)];
        let taken = rest.len();
        while !rest.is_empty() {
            self.fill(|room| {
                room.put_slice(rest.split_off(..room.remaining_mut().min(rest.len())).unwrap_or_default())
            });
        }
        taken
    }

    pub fn decode<T>(self, decode: impl FnOnce(&[u8]) -> T) -> T {
        let buffer = Bytes::from(self.buffer);
        let blocks = self.blocks.into_iter().map(|block| buffer.slice(block)).collect();
        shared::with_cargo(blocks, || decode(&self.value))
    }
}
