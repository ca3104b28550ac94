//! The requests that stand in line on one connection, and whether that line moves.
//!
//! On a slow or busy link a request may wait for minutes with nothing wrong. So it is timed from when its line last moved.
//!
//! Blocks also wait for a *window*, lest they fill the queues of the network, in which heartbeats would wait behind them.
//! Like TCP's congestion window it grows with each answer, and is halved when a frame is slow. Each connection has its own,
//! so a store that is dead holds up nothing else.

use crate::lock::lock;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tablestack_wire::limits::BLOCK_BYTES;
use tokio::sync::Notify;
use tokio::time::Instant;

const FIRST_WINDOW_BYTES: usize = 2 * BLOCK_BYTES;
const MAX_WINDOW_BYTES: usize = 64 * BLOCK_BYTES;
/// A request that so many later ones have overtaken is not waiting for the link.
const OVERTAKERS: u64 = 64;
/// A line is taken for slow, or for crowded, for this long after it was last seen to be.
const LATELY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Line {
    joined: AtomicU64,
    left: AtomicU64,
    flow: Mutex<Flow>,
    /// Held by the first of those that wait for the window.
    waiting: tokio::sync::Mutex<()>,
    eased: Notify,
}

struct Flow {
    in_flight: usize,
    window: usize,
    moved_at: Option<Instant>,
    /// When frames were last seen to be on their way.
    crowded_at: Option<Instant>,
    slow_at: Option<Instant>,
}

/// How many requests have joined a line before some request.
#[derive(Clone, Copy)]
pub(crate) struct Place(u64);

/// A request in a line. It leaves when this is dropped.
pub(crate) struct Standing<'a> {
    line: &'a Line,
    /// Its share of the window.
    bytes: usize,
}

impl Default for Flow {
    fn default() -> Flow {
        Flow { in_flight: 0, window: FIRST_WINDOW_BYTES, moved_at: None, crowded_at: None, slow_at: None }
    }
}

impl Line {
    /// The place of the next request to join.
    pub fn end(&self) -> Place {
        Place(self.joined.load(Relaxed))
    }

    /// Waits until the window has room for so many bytes. It always has for one request.
    pub async fn join(&self, bytes: usize) -> Standing<'_> {
        self.joined.fetch_add(1, Relaxed);
        let mut standing = Standing { line: self, bytes: 0 };
        if bytes > 0 {
            let _first = self.waiting.lock().await;
            while !lock(&self.flow).take(bytes) {
                self.eased.notified().await;
            }
            standing.bytes = bytes;
        }
        standing
    }

    /// When the line last moved, unless the request at that place has been passed over.
    pub fn moved_at(&self, Place(place): Place) -> Option<Instant> {
        lock(&self.flow).moved_at.filter(|_| self.left.load(Relaxed) < place + OVERTAKERS)
    }

    /// Whether a request would have to wait behind others that are on their way.
    pub fn is_crowded(&self) -> bool {
        is_recent(lock(&self.flow).crowded_at)
    }

    pub fn is_slow(&self) -> bool {
        is_recent(lock(&self.flow).slow_at)
    }

    pub fn note_progress(&self, is_slow: bool) {
        let (mut flow, now) = (lock(&self.flow), Some(Instant::now()));
        (flow.moved_at, flow.crowded_at) = (now, now);
        if is_slow {
            (flow.window, flow.slow_at) = ((flow.window / 2).max(BLOCK_BYTES), now);
        }
    }
}

fn is_recent(at: Option<Instant>) -> bool {
    at.is_some_and(|at| at.elapsed() < LATELY)
}

impl Flow {
    fn take(&mut self, bytes: usize) -> bool {
        let has_room = self.in_flight < self.window;
        self.in_flight += if has_room { bytes } else { 0 };
        has_room
    }
}

impl Standing<'_> {
    /// It has been answered, and not refused.
    pub fn succeed(self) {
        if self.bytes > 0 {
            let mut flow = lock(&self.line.flow);
            flow.moved_at = Some(Instant::now());
            if !is_recent(flow.slow_at) {
                flow.window = (flow.window + self.bytes).min(MAX_WINDOW_BYTES);
            }
        }
    }
}

impl Drop for Standing<'_> {
    fn drop(&mut self) {
        self.line.left.fetch_add(1, Relaxed);
        if self.bytes > 0 {
            lock(&self.line.flow).in_flight -= self.bytes;
            self.line.eased.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::iter;

    fn fill(line: &Line) -> Vec<Standing<'_>> {
        iter::from_fn(|| line.join(BLOCK_BYTES).now_or_never()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_doubles_with_each_round_until_a_frame_is_slow_and_holds_up_nothing_small() {
        let line = Line::default();
        for expected in [2, 4, 8] {
            let round = fill(&line);
            assert_eq!(round.len(), expected);
            round.into_iter().for_each(Standing::succeed);
        }
        (0..10).for_each(|_| line.note_progress(true));
        fill(&line).into_iter().for_each(Standing::succeed);
        let round = fill(&line);
        assert!(round.len() == 1 && line.join(0).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn the_progress_of_others_does_not_excuse_a_request_for_ever() {
        let line = Line::default();
        let (place, _stuck) = (line.end(), line.join(BLOCK_BYTES).await);
        for _ in 0..OVERTAKERS {
            line.note_progress(false);
            assert!(line.moved_at(place).is_some());
            line.join(BLOCK_BYTES).await.succeed();
        }
        assert!(line.moved_at(place).is_none());
    }
}
