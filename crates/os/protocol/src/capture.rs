//! What a program prints, in bounded memory: the start and the end, and a note of what lay between.

use crate::limits::LOG_BYTES;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const HALF: usize = LOG_BYTES / 2;
/// Room for the note.
const NOTE_BYTES: usize = 64;

/// One stream. A copy of it is kept up to date by passing [`since`](Capture::since) to [`resume`](Capture::resume).
#[derive(Clone, Default)]
pub struct Capture {
    size: u64,
    start: Vec<u8>,
    end: VecDeque<u8>,
}

/// A whole stream, as it is shown.
#[derive(Debug, Serialize, Deserialize)]
pub struct Captured {
    /// How many bytes were printed.
    pub size: u64,
    /// At most [`LOG_BYTES`] of them.
    pub kept: Bytes,
}

/// Some bytes of a stream.
#[derive(Debug, Serialize, Deserialize)]
pub struct Excerpt {
    pub offset: u64,
    pub bytes: Bytes,
}

impl Capture {
    /// How many bytes were printed.
    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn add(&mut self, bytes: &[u8]) {
        let room = if self.size == self.start.len() as u64 { HALF - self.start.len() } else { 0 };
        self.size = self.size.saturating_add(bytes.len() as u64);
        let (start, end) = bytes.split_at(bytes.len().min(room));
        self.start.extend_from_slice(start);
        self.end.extend(end);
        self.end.drain(..self.end.len().saturating_sub(HALF));
    }

    /// Adds bytes that may come after a gap.
    pub fn resume(&mut self, Excerpt { offset, bytes }: Excerpt) {
        if offset > self.size {
            self.size = offset;
            self.end.clear();
        }
        self.add(&bytes);
    }

    /// What is kept from this offset on, in at most two excerpts.
    pub fn since(&self, offset: u64) -> Vec<Excerpt> {
        let start = self.start.get(offset as usize..).unwrap_or_default().to_vec();
        let end_offset = offset.clamp(self.size - self.end.len() as u64, self.size);
        let end = self.end.range(self.end.len() - (self.size - end_offset) as usize..).copied().collect();
        let both = [(offset, start), (end_offset, end)].into_iter().filter(|(_, bytes)| !bytes.is_empty());
        both.map(|(offset, bytes)| Excerpt { offset, bytes: bytes.into() }).collect()
    }

    /// What is kept from this offset on, with a note in the place of the rest.
    pub fn text_since(&self, mut shown: u64) -> Vec<u8> {
        let mut text = Vec::new();
        for Excerpt { offset, bytes } in self.since(shown) {
            if offset > shown {
                text.extend_from_slice(format!("\n[{} bytes are left out]\n", offset - shown).as_bytes());
            }
            text.extend_from_slice(&bytes);
            shown = offset + bytes.len() as u64;
        }
        text
    }

    pub fn finish(mut self) -> Captured {
        if self.size > LOG_BYTES as u64 {
            self.start.truncate(HALF - NOTE_BYTES);
        }
        Captured { size: self.size, kept: self.text_since(0).into() }
    }
}

/// Undoes [`Capture::finish`].
impl From<Captured> for Capture {
    fn from(Captured { size, mut kept }: Captured) -> Capture {
        let mut capture = Capture::default();
        if size > LOG_BYTES as u64 && kept.len() >= LOG_BYTES - NOTE_BYTES {
            capture.add(&kept[..HALF - NOTE_BYTES]);
            kept = kept.split_off(kept.len() - HALF);
        }
        capture.resume(Excerpt { offset: size.saturating_sub(kept.len() as u64), bytes: kept });
        capture
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(printed: &[u8]) -> Vec<u8> {
        let mut capture = Capture::default();
        printed.chunks(5000).for_each(|bytes| capture.add(bytes));
        capture.finish().kept.into()
    }

    #[test]
    fn a_copy_and_a_finished_stream_show_the_same_from_any_offset() {
        for (step, steps_a_copy) in [(0, 1), (1000, 1), (HALF / 4, 1), (70_001, 3), (LOG_BYTES + 1, 1)] {
            let (mut original, mut copy) = (Capture::default(), Capture::default());
            let printed: Vec<u8> = (0..12 * step).map(|position| (position % 251) as u8).collect();
            for round in printed.chunks((step * steps_a_copy).max(1)) {
                round.chunks(step).for_each(|bytes| original.add(bytes));
                original.since(copy.size()).into_iter().for_each(|excerpt| copy.resume(excerpt));
                let kept = original.clone().finish().kept;
                assert_eq!(copy.clone().finish().kept, kept);
                let reread = Capture::from(original.clone().finish());
                assert_eq!(reread.text_since(0), kept);
                assert_eq!(reread.text_since(copy.size() - 900), round[round.len() - 900..]);
            }
            assert_eq!(copy.text_since(copy.size() + 1), b"");
        }
    }

    #[test]
    fn all_is_kept_up_to_the_limit_and_both_ends_beyond_it() {
        let printed: Vec<u8> = (0..LOG_BYTES + 1).map(|position| (position % 251) as u8).collect();
        assert_eq!(kept(&printed[1..]), printed[1..]);
        let note = b"\n[65 bytes are left out]\n";
        assert_eq!(kept(&printed), [&printed[..HALF - NOTE_BYTES], note, &printed[HALF + 1..]].concat());
    }
}
