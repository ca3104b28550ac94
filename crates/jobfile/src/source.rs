//! Cuts a file into blocks of whole lines, and spreads the work on them over the cores.
//!
//! Where a block ends depends on the file's bytes alone, never on how they arrived, so that a resumed
//! submission cuts the same blocks.

use std::io::{self, BufRead, Read};
use std::iter;
use std::sync::mpsc;
use tablestack_protocol::jobs::BlockHash;
use tablestack_protocol::limits::{MAX_LINE_BYTES, MAX_STRING_BYTES};

/// Raise this whenever a file's plan changes. It is part of each block's hash, so a submission cannot be
/// resumed by a program that would place its tasks differently.
pub const PLAN_VERSION: u32 = 5;

/// The most lines in a block, unless a submission is paced.
pub const BLOCK_LINES: u32 = 4096;
/// Blocks start at this size and double, so that the first tasks of a slow writer start early.
const FIRST_BLOCK_LINES: u32 = 256;
/// A block of long lines ends early, with the line that takes it to this size.
const BLOCK_BYTES: usize = 8 << 20;
/// Blocks that are being parsed, or wait for their turn.
const BLOCKS_AHEAD: usize = 16;

/// One block of the file's decoded text.
pub(crate) struct Text {
    pub first_line: u32,
    pub line_count: usize,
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

pub(crate) fn texts<'a>(
    input: impl Read + 'a,
    block_lines: u32,
) -> Box<dyn Iterator<Item = io::Result<Text>> + 'a> {
    match tablestack_text::decode(input) {
        Ok(decoded) => Box::new(cut(decoded, block_lines)),
        Err(error) => Box::new(iter::once(Err(error))),
    }
}

fn cut(mut input: impl BufRead, block_lines: u32) -> impl Iterator<Item = io::Result<Text>> {
    let (mut next_line, mut usual_size, mut ended) = (1u32, 0, false);
    iter::from_fn(move || {
        let mut text = Text { first_line: next_line, line_count: 0, bytes: Vec::with_capacity(usual_size) };
        let lines = (next_line - 1).max(FIRST_BLOCK_LINES).min(block_lines.max(1));
        while !ended && next_line - text.first_line < lines && text.bytes.len() < BLOCK_BYTES {
            match read_lines(&mut input, lines - (next_line - text.first_line), &mut text.bytes) {
                Ok(read) => {
                    ended = read == 0 || !text.bytes.ends_with(b"\n");
                    next_line = next_line.saturating_add(read);
                }
                Err(error) => {
                    ended = true;
                    return Some(Err(error));
                }
            }
        }
        text.line_count = (next_line - text.first_line) as usize;
        usual_size = (text.bytes.len() + text.bytes.len() / 8).min(BLOCK_BYTES);
        (!text.bytes.is_empty()).then_some(Ok(text))
    })
}

/// Appends at `most` so many of the whole lines that the input has at hand, or else one line. Returns their number.
fn read_lines(input: &mut impl BufRead, most: u32, bytes: &mut Vec<u8>) -> io::Result<u32> {
    let at_hand = match input.fill_buf() {
        Ok([]) => return Ok(0),
        Ok(at_hand) => at_hand,
        Err(error) if error.kind() == io::ErrorKind::Interrupted => &[],
        Err(error) => return Err(error),
    };
    let at_hand = &at_hand[..at_hand.len().min(BLOCK_BYTES - bytes.len())];
    let Some((count, end)) = (1..=most).zip(memchr::memchr_iter(b'\n', at_hand)).last() else {
        return read_line(input, bytes).map(|read| u32::from(read > 0));
    };
    bytes.extend_from_slice(&at_hand[..=end]);
    input.consume(end + 1);
    Ok(count)
}

/// Appends a line, or enough of it to show that it [is too long](check_length).
fn read_line(input: &mut impl BufRead, bytes: &mut Vec<u8>) -> io::Result<usize> {
    let start = bytes.len();
    loop {
        let read = Read::take(&mut *input, MAX_STRING_BYTES as u64).read_until(b'\n', bytes)?;
        let (line, stretch) = (&bytes[start..], &bytes[bytes.len() - read..]);
        if read < MAX_STRING_BYTES
            || line.ends_with(b"\n")
            || line.len() > MAX_LINE_BYTES
            || is_one_string(stretch)
        {
            return Ok(line.len());
        }
    }
}

fn is_one_string(stretch: &[u8]) -> bool {
    memchr::memchr(b'"', stretch).is_none()
}

/// A valid line can be many gigabytes long. Most endless ones can be told from those much sooner.
pub(crate) fn check_length(line: &[u8]) -> Result<(), String> {
    if line.len() > MAX_LINE_BYTES || line.chunks_exact(MAX_STRING_BYTES).any(is_one_string) {
        let (line, string) = (MAX_LINE_BYTES >> 30, MAX_STRING_BYTES >> 20);
        return Err(format!(
            "a line may have at most {line} GiB, and one string in it {string} MiB; split the task"
        ));
    }
    Ok(())
}

/// Reads on a thread of its own, runs `work` on the pool, and yields the outcomes in the file's order.
pub(crate) fn in_parallel<T: Send + 'static>(
    input: impl Read + Send + 'static,
    block_lines: u32,
    work: impl Fn(&Text) -> T + Clone + Send + 'static,
) -> impl Iterator<Item = io::Result<T>> {
    let (queue, turns) = mpsc::sync_channel(BLOCKS_AHEAD);
    crate::threads::detach(move || {
        for text in texts(input, block_lines) {
            let (outcome, turn) = mpsc::sync_channel(1);
            let work = work.clone();
            rayon::spawn(move || drop(outcome.send(text.map(|text| work(&text)))));
            if queue.send(turn).is_err() {
                break;
            }
        }
    });
    turns.into_iter().map(|turn| turn.recv().expect("the pool runs all that it is given"))
}
