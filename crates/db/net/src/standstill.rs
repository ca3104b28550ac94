//! Which of a credential's large frames are to make way, when its allowance for them is used up.
//!
//! On a congested link many frames stand still for seconds, but some always move. When their senders are frozen, none
//! does. So a frame is given up only if it has taken part in a standstill of them all, or is so huge that a few such
//! would be enough.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// This is well within a lease.
const STANDSTILL: Duration = Duration::from_secs(2);
const HUGE_BYTES: usize = 4 << 20;

/// What the large frames of one credential know of each other.
#[derive(Default)]
pub struct Traffic {
    moves: AtomicU64,
    standstills: AtomicU64,
}

/// One frame that is arriving.
pub struct Watched<'a> {
    traffic: &'a Traffic,
    bytes: usize,
    still_for: Duration,
    all_still_for: Duration,
    /// As of the last look.
    moves: u64,
    /// As of its own last move.
    standstills: u64,
}

impl Traffic {
    pub fn watch(&self, bytes: usize) -> Watched<'_> {
        let (moves, standstills) = (self.moves.load(Relaxed), self.standstills.load(Relaxed));
        let (still_for, all_still_for) = Default::default();
        Watched { traffic: self, bytes, still_for, all_still_for, moves, standstills }
    }
}

impl Watched<'_> {
    /// More of it has come, or all of it.
    pub fn note_move(&mut self) {
        self.traffic.moves.fetch_add(1, Relaxed);
        *self = self.traffic.watch(self.bytes);
    }

    /// Nothing of it has come for so much longer. Returns whether it is to be given up.
    pub fn note_stillness(&mut self, time: Duration, is_used_up: bool) -> bool {
        let moves = self.traffic.moves.load(Relaxed);
        self.all_still_for = if moves == self.moves { self.all_still_for + time } else { Duration::ZERO };
        (self.still_for, self.moves) = (self.still_for + time, moves);
        if is_used_up && self.all_still_for >= STANDSTILL {
            // The first to go lets others move, and the rest must follow it all the same.
            self.traffic.standstills.fetch_add(1, Relaxed);
        }
        let has_taken_part = self.traffic.standstills.load(Relaxed) != self.standstills;
        self.still_for >= STANDSTILL && (has_taken_part || is_used_up && self.bytes > HUGE_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_make_way_only_once_all_have_stood_still_and_then_all_do() {
        let traffic = Traffic::default();
        let [mut first, mut second, mut other] = [1 << 20; 3].map(|bytes| traffic.watch(bytes));
        assert!(!first.note_stillness(STANDSTILL, false));
        for _ in 0..10 {
            other.note_move();
            assert!(!first.note_stillness(STANDSTILL, true) && !second.note_stillness(STANDSTILL, true));
        }
        assert!(first.note_stillness(STANDSTILL, true));
        other.note_move();
        assert!(second.note_stillness(STANDSTILL, false) && !other.note_stillness(STANDSTILL, false));
    }
}
