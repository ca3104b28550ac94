//! Cuts a file into blocks of whole lines, and spreads the work on them over the cores.
//!
//! Where a block ends depends on the file's bytes alone, never on how they arrived, so that a resumed
//! submission cuts the same blocks.

use crate::plan::PLAN_VERSION;
use std::io::{self, BufRead};
use std::sync::mpsc;
use std::{iter, thread};
use tablestack_protocol::jobs::BlockHash;
use tablestack_protocol::limits::{CALL_BYTES, MAX_FRAME_BYTES};

/// The most lines in a block, unless a submission is paced.
pub const BLOCK_LINES: u32 = 4096;
/// Blocks start at this size and double, so that the first tasks of a slow writer start early.
const FIRST_BLOCK_LINES: u32 = 256;
/// A block of long lines ends early, with the line that takes it to this size.
const BLOCK_BYTES: usize = 8 << 20;
/// A task's encoding is never longer than its line, so one of this size fits in a frame.
pub(crate) const MAX_LINE_BYTES: usize = MAX_FRAME_BYTES - 2 * CALL_BYTES;
/// Blocks that are being parsed, or wait for their turn.
const BLOCKS_AHEAD: usize = 16;

/// One block, as it is in the file.
pub(crate) struct Text {
    pub first_line: u32,
    bytes: Vec<u8>,
}

impl Text {
    pub fn hash(&self) -> BlockHash {
        let mut hash = BlockHash::default();
        blake3::Hasher::new()
            .update(&PLAN_VERSION.to_le_bytes())
            .update(&self.bytes)
            .finalize_xof()
            .fill(&mut hash);
        hash
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn lines(&self) -> impl Iterator<Item = &[u8]> {
        let bytes = self.bytes.strip_suffix(b"\n").unwrap_or(&self.bytes);
        let mut start = 0;
        memchr::memchr_iter(b'\n', bytes).chain([bytes.len()]).map(move |end| {
            let line = &bytes[start..end];
            start = end + 1;
            line
        })
    }
}

pub(crate) fn texts(mut input: impl BufRead, block_lines: u32) -> impl Iterator<Item = io::Result<Text>> {
    let (mut next_line, mut usual_size, mut ended) = (1u32, 0, false);
    iter::from_fn(move || {
        let mut text = Text { first_line: next_line, bytes: Vec::with_capacity(usual_size) };
        let lines = (next_line - 1).max(FIRST_BLOCK_LINES).min(block_lines.max(1));
        while !ended && next_line - text.first_line < lines && text.bytes.len() < BLOCK_BYTES {
            let mut limited = io::Read::take(&mut input, MAX_LINE_BYTES as u64 + 1);
            match limited.read_until(b'\n', &mut text.bytes) {
                Ok(read) => ended = read == 0 || !text.bytes.ends_with(b"\n"),
                Err(error) => {
                    ended = true;
                    return Some(Err(error));
                }
            }
            next_line = next_line.saturating_add(1);
        }
        usual_size = (text.bytes.len() + text.bytes.len() / 8).min(BLOCK_BYTES);
        (!text.bytes.is_empty()).then_some(Ok(text))
    })
}

/// Reads on a thread of its own, runs `work` on the pool, and yields the outcomes in the file's order.
pub(crate) fn in_parallel<T: Send + 'static>(
    input: impl BufRead + Send + 'static,
    block_lines: u32,
    work: fn(&Text) -> T,
) -> impl Iterator<Item = io::Result<T>> {
    let (queue, turns) = mpsc::sync_channel(BLOCKS_AHEAD);
    thread::spawn(move || {
        for text in texts(input, block_lines) {
            let (outcome, turn) = mpsc::sync_channel(1);
            rayon::spawn(move || drop(outcome.send(text.map(|text| work(&text)))));
            if queue.send(turn).is_err() {
                break;
            }
        }
    });
    turns.into_iter().map(|turn| turn.recv().expect("the pool runs all that it is given"))
}
