//! Transfers around the page cache, which must begin and end on a page, in the file and in memory.
//!
//! Their buffers are made by the thread that asks, and only filled by the one that waits for the disk. The allocator keeps
//! megabytes for each size and thread, and the first touch of those would cost more than all the transfers.

use super::ring;
use bytes::Bytes;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use tablestack_wire::limits::BLOCK_ALIGNMENT;

const PAGE: usize = BLOCK_ALIGNMENT as usize;
/// So many neighbouring blocks are joined into one write. Each takes two slices, and the system allows 1,024.
const BLOCKS_A_WRITE: usize = 256;

/// Memory that begins on a page. It never grows beyond its first size, and so never moves.
struct Pages {
    buffer: Vec<u8>,
    start: usize,
}

impl Pages {
    fn with_room(bytes: usize) -> Pages {
        let mut buffer = Vec::<u8>::with_capacity(PAGE + bytes);
        let start = buffer.as_ptr().align_offset(PAGE);
        buffer.resize(start, 0);
        Pages { buffer, start }
    }

    /// Appends bytes, and zeros up to the end of their last page.
    fn push_padded(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
        self.buffer.resize(self.buffer.len() + padded(bytes) - bytes.len(), 0);
    }
}

fn padded(bytes: &[u8]) -> usize {
    bytes.len().next_multiple_of(PAGE)
}

/// The part of a block that the disk can take from where it is, and the rest. A large block arrives on a page.
fn split(bytes: &[u8]) -> (&[u8], &[u8]) {
    bytes.split_at(if bytes.as_ptr().addr().is_multiple_of(PAGE) { bytes.len() / PAGE * PAGE } else { 0 })
}

/// Blocks on their way to one file, by their offsets.
pub struct Writing {
    pub blocks: Vec<(u32, Bytes)>,
    copies: Pages,
}

impl Writing {
    pub fn new(blocks: Vec<(u32, Bytes)>) -> Writing {
        let copies = Pages::with_room(blocks.iter().map(|(_, bytes)| padded(split(bytes).1)).sum());
        Writing { blocks, copies }
    }

    /// Writes each block with zeros up to the end of its last page.
    pub fn write_to(&mut self, file: &File) -> io::Result<()> {
        self.copies.buffer.truncate(self.copies.start);
        self.blocks.iter().for_each(|(_, bytes)| self.copies.push_padded(split(bytes).1));
        let (mut copies, mut writes) = (&self.copies.buffer[self.copies.start..], Vec::new());
        let runs =
            self.blocks.chunk_by(|(at, bytes), (next, _)| *at as usize + padded(bytes) == *next as usize);
        for run in runs.flat_map(|run| run.chunks(BLOCKS_A_WRITE)) {
            let mut slices = Vec::new();
            for (ready, rest) in run.iter().map(|(_, bytes)| split(bytes)) {
                let copy;
                (copy, copies) = copies.split_at(padded(rest));
                slices.extend([ready, copy].into_iter().filter(|it| !it.is_empty()).map(IoSlice::new));
            }
            writes.push(ring::Write { offset: run[0].0.into(), slices });
        }
        ring::write_all(file, writes)
    }
}

/// A range on its way from a file.
pub struct Reading {
    range: Range<usize>,
    /// The whole pages around the range.
    pub pages: Range<usize>,
    memory: Pages,
}

impl Reading {
    pub fn new(range: Range<u32>) -> Reading {
        let range = range.start as usize..range.end as usize;
        let pages = range.start / PAGE * PAGE..range.end.next_multiple_of(PAGE);
        Reading { memory: Pages::with_room(pages.len()), range, pages }
    }

    /// Where the pages go. It is all zeros at first.
    pub fn room(&mut self) -> &mut [u8] {
        let Pages { buffer, start } = &mut self.memory;
        buffer.resize(*start + self.pages.len(), 0);
        &mut buffer[*start..]
    }

    pub fn read_from(&mut self, file: &File) -> io::Result<()> {
        let (offset, into, mut filled) = (self.pages.start, self.room(), 0);
        // Only the file's end makes a read stop within a page, and a direct read could not go on from there.
        while filled < into.len() && filled.is_multiple_of(PAGE) {
            match file.read_at(&mut into[filled..], (offset + filled) as u64) {
                Ok(0) => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => filled += read?,
            }
        }
        Ok(())
    }

    pub fn into_bytes(mut self) -> Bytes {
        self.room();
        let start = self.memory.start + self.range.start - self.pages.start;
        Bytes::from(self.memory.buffer).slice(start..start + self.range.len())
    }
}
