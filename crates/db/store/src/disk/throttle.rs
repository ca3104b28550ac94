//! The I/O throttle: the blocks of uploads pass to and from the disk a piece at a time, so that calls do not wait
//! for them.
//!
//! A disk serves what it was given in order. One sync of a log is three or four requests in a row, a client
//! waits for several syncs, and each request waits for every block that is ahead of it. So a whole store has
//! one piece on its way to the disk and one on its way back, and the other blocks wait here instead.
//!
//! Small pieces cost bandwidth, so their size follows the work logs: it grows while most of their syncs are
//! not much slower than without blocks, and shrinks otherwise.

use parking_lot::{FairMutex, FairMutexGuard, Mutex};
use std::time::{Duration, Instant};

/// With smaller pieces, the bytes run (`bench/bytes`) does not always get half of the disk's bandwidth.
const SMALLEST_PIECE_BYTES: usize = 512 << 10;
const LARGEST_PIECE_BYTES: usize = 4 << 20;
/// A sync is slow if it takes twice the usual time, and this much more.
const SLACK: Duration = Duration::from_millis(1);
/// A sync shows the usual time if no piece has passed for this long.
const CALM: Duration = Duration::from_millis(250);
/// One sync moves the size of a piece, or the usual time, by one part in so many.
const STEPS: u32 = 32;

#[derive(Default)]
pub struct IoThrottle {
    writing: FairMutex<()>,
    /// Reads have their own turns, since many find their bytes in the cache.
    reading: FairMutex<()>,
    gauge: Mutex<Gauge>,
}

struct Gauge {
    piece_bytes: usize,
    /// The usual time of a sync. It settles at the median of the syncs in calm times.
    usual: Duration,
    passed_at: Option<Instant>,
}

impl Default for Gauge {
    fn default() -> Gauge {
        Gauge { piece_bytes: SMALLEST_PIECE_BYTES, usual: SLACK, passed_at: None }
    }
}

impl IoThrottle {
    pub fn piece_bytes(&self) -> usize {
        self.gauge.lock().piece_bytes
    }

    pub fn turn_to_write(&self) -> FairMutexGuard<'_, ()> {
        self.pass(&self.writing)
    }

    pub fn turn_to_read(&self) -> FairMutexGuard<'_, ()> {
        self.pass(&self.reading)
    }

    /// Called after every write to a log of work partitions.
    pub fn work_was_synced(&self, began: Instant) {
        self.gauge.lock().hear(began, began.elapsed());
    }

    fn pass<'a>(&self, line: &'a FairMutex<()>) -> FairMutexGuard<'a, ()> {
        let turn = line.lock();
        self.gauge.lock().passed_at = Some(Instant::now());
        turn
    }
}

impl Gauge {
    fn hear(&mut self, began: Instant, took: Duration) {
        if self.passed_at.is_none_or(|at| at + CALM < began) {
            let step = self.usual / STEPS;
            self.usual = if took > self.usual { self.usual + step } else { self.usual - step };
        } else {
            let (bytes, step) = (self.piece_bytes, self.piece_bytes / STEPS as usize);
            let bytes = if took > 2 * self.usual + SLACK { bytes - step } else { bytes + step };
            self.piece_bytes = bytes.clamp(SMALLEST_PIECE_BYTES, LARGEST_PIECE_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size that pieces settle at, on a disk whose syncs take `usual` and wait for four pieces.
    fn settled_piece_bytes(usual: Duration, bytes_a_second: f64) -> usize {
        let (mut gauge, now) = (Gauge::default(), Instant::now());
        (0..1000).for_each(|_| gauge.hear(now, usual));
        gauge.passed_at = Some(now);
        for _ in 0..1000 {
            gauge.hear(now, usual + Duration::from_secs_f64(4.0 * gauge.piece_bytes as f64 / bytes_a_second));
        }
        gauge.piece_bytes
    }

    #[test]
    fn pieces_are_as_large_as_the_disk_allows_within_their_bounds() {
        let (near, far) = (Duration::from_micros(200), Duration::from_millis(5));
        assert_eq!(settled_piece_bytes(near, 1e8), SMALLEST_PIECE_BYTES);
        assert_eq!(settled_piece_bytes(near, 1e11), LARGEST_PIECE_BYTES);
        assert!((1_400_000..1_600_000).contains(&settled_piece_bytes(near, 5e9)));
        assert!((1_400_000..1_600_000).contains(&settled_piece_bytes(far, 1e9)));
    }
}
