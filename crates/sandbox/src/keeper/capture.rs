//! What a program prints, in bounded memory: the start and the end, and a note of what lay between.

use std::collections::VecDeque;
use tablestack_protocol::limits::LOG_BYTES;
use tablestack_worker::sandbox::Captured;

const HALF: usize = LOG_BYTES / 2;
/// Room for the note.
const NOTE_BYTES: usize = 64;

#[derive(Clone, Default)]
pub struct Capture {
    size: u64,
    start: Vec<u8>,
    end: VecDeque<u8>,
}

impl Capture {
    pub fn add(&mut self, bytes: &[u8]) {
        self.size += bytes.len() as u64;
        let (start, end) = bytes.split_at(bytes.len().min(HALF - self.start.len()));
        self.start.extend_from_slice(start);
        self.end.extend(end);
        self.end.drain(..self.end.len().saturating_sub(HALF));
    }

    pub fn finish(self) -> Captured {
        let Capture { size, start: mut kept, end } = self;
        if size > LOG_BYTES as u64 {
            kept.truncate(HALF - NOTE_BYTES);
            let left_out = size - (kept.len() + end.len()) as u64;
            kept.extend_from_slice(format!("\n[{left_out} bytes are left out]\n").as_bytes());
        }
        kept.extend(end);
        Captured { size, kept: kept.into() }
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
    fn all_is_kept_up_to_the_limit_and_both_ends_beyond_it() {
        let printed: Vec<u8> = (0..LOG_BYTES + 1).map(|position| (position % 251) as u8).collect();
        assert_eq!(kept(&printed[1..]), printed[1..]);
        let note = b"\n[65 bytes are left out]\n";
        assert_eq!(kept(&printed), [&printed[..HALF - NOTE_BYTES], note, &printed[HALF + 1..]].concat());
    }
}
