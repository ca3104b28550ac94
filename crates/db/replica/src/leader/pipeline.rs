//! The entries that a leader has logged and not yet applied.
//!
//! Nothing can pass an entry that has been logged. So a backlog must wait in the [queues](super::calls), where a
//! heartbeat or a query can pass it, and only so many *full* entries are in flight as keep the replica thread busy.
//! That is their *window*. It follows their delay, as in TCP Vegas (Brakmo et al., 1994): it grows while entries are
//! applied as soon as they are committed, and shrinks while they wait for the thread, or for a link or a disk.

use super::calls::Caller;
use crate::context::Context;
use std::collections::VecDeque;
use std::time::Duration;

/// The thread is the bottleneck if a committed entry waits for it this long, and half as long as its commit took.
const SLOW_APPLY: Duration = Duration::from_millis(20);
/// A link or a disk is the bottleneck if a commit takes this much longer than twice the store's
/// [delay](crate::pace).
const SLOW_COMMIT: Duration = Duration::from_millis(300);
const MOST_GROWTH: u64 = 64;

#[derive(Default)]
pub(super) struct Pipeline {
    entries: VecDeque<Logged>,
    /// How many of them are full.
    full: u64,
    /// How far the window has grown beyond [`Config::entries_in_flight`](crate::Config).
    growth: u64,
}

struct Logged {
    index: u64,
    at: Duration,
    committed_at: Option<Duration>,
    is_full: bool,
    /// Who waits for each of its calls.
    callers: Vec<Caller>,
}

impl Logged {
    /// Whether an entry that is applied now has waited behind others.
    fn has_queued(&self, cx: &Context) -> bool {
        let awaited_thread = cx.since(self.committed_at.unwrap_or(cx.now));
        let awaited_commit = cx.since(self.at) - awaited_thread;
        awaited_thread > SLOW_APPLY.max(awaited_commit / 2)
            || awaited_commit > SLOW_COMMIT + 2 * cx.pace.delay
    }
}

impl Pipeline {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn len(&self) -> u64 {
        self.entries.len() as u64
    }

    /// How many entries the window does not count.
    pub fn not_full(&self) -> u64 {
        self.len() - self.full
    }

    pub fn has_room_for_a_full_entry(&self, cx: &Context) -> bool {
        self.full < cx.config.entries_in_flight + self.growth
    }

    /// Entries have become dearer, so the window that suited the earlier ones is too wide.
    pub fn narrow(&mut self) {
        self.growth /= 2;
    }

    /// For how long the oldest entry has been in flight.
    pub fn age(&self, cx: &Context) -> Duration {
        self.entries.front().map_or(Duration::ZERO, |oldest| cx.since(oldest.at))
    }

    /// For how long the oldest entry after `index` has been in flight.
    pub fn age_after(&self, cx: &Context, index: u64) -> Duration {
        let oldest = self.entries.iter().find(|entry| entry.index > index);
        oldest.map_or(Duration::ZERO, |oldest| cx.since(oldest.at))
    }

    pub fn push(&mut self, cx: &Context, index: u64, is_full: bool, callers: Vec<Caller>) {
        self.full += u64::from(is_full);
        self.entries.push_back(Logged { index, at: cx.now, committed_at: None, is_full, callers });
    }

    pub fn note_commits(&mut self, cx: &Context, committed: u64) {
        for entry in self.entries.iter_mut().take_while(|entry| entry.index <= committed) {
            entry.committed_at.get_or_insert(cx.now);
        }
    }

    /// Takes out the entry that is about to be applied, and returns its callers.
    pub fn pop(&mut self, cx: &mut Context, is_backed_up: bool) -> Vec<Caller> {
        let Some(entry) = self.entries.pop_front() else { return Vec::new() };
        let took = cx.since(entry.at);
        cx.commit_times.record(took);
        cx.cadence.note_commit(took);
        if entry.is_full {
            self.full -= 1;
            if entry.has_queued(cx) {
                self.growth = self.growth.saturating_sub(1);
            } else if is_backed_up {
                self.growth = (self.growth + 1).min(MOST_GROWTH);
            }
        }
        entry.callers
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.entries.into_iter().flat_map(|entry| entry.callers)
    }
}
