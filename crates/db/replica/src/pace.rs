//! How slow this store would be as a leader: the time of a write to its disk, and of a round trip to
//! its nearest peer.
//!
//! A leader cannot tell its own slow link from two slow followers, but each follower can, since it also has a link to
//! the other. So every replica thread measures itself, leading or not, and followers tell their leader.
//!
//! A store that *stutters*, being paused again and again, is slow in a way that neither measure shows in time. That
//! shows in its late beats. Nor do they tell a store that is starved of [CPU](Cpu) from a busy one, so its host does.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tablestack_wire::NodeId;

/// A measure is the median of this many, so that one hiccup is not slowness.
const SAMPLES: usize = 7;
/// A peer that has not answered for this long is down, which says nothing about this store's link.
const LINK_MEMORY: Duration = Duration::from_secs(3);
/// How long a store that was too slow to lead stays marked slow, at first and at most. Meanwhile it does not get the
/// leadership back.
const SLOW_FOR: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(320));
/// A beat that is this late has had a pause before it.
const PAUSE: Duration = Duration::from_millis(100);
/// Pauses are a stutter when they add up to this, with less time awake between them than each takes. None counts for
/// more than half, so that one alone is no stutter.
const STUTTER: Duration = Duration::from_millis(600);
const PAUSE_MEMORY: Duration = Duration::from_secs(5);

/// How a store is doing for CPU. Its *crowding* is how long its threads wait for other programs, in percent of the time
/// that they run. Stores that share a machine, or a load, are all crowded, so only a comparison says anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cpu {
    /// Whether a thread that every commit passes has work most of the time.
    pub is_busy: bool,
    /// The worst crowding of late.
    pub crowding: u16,
    /// The least crowding of late, if the store has had more work than CPU and has been crowded ever since. Else zero.
    pub starvation: u16,
}

impl Cpu {
    /// Crowding below this harms nobody.
    pub const HARMLESS: u16 = 100;

    pub(crate) fn is_starved_beside(self, other: Cpu) -> bool {
        other.is_far_below(self.starvation)
    }

    /// Whether this store's delays may come of its load alone. The load would follow a leadership to the `other` store.
    pub(crate) fn is_only_busy_beside(self, other: Cpu) -> bool {
        self.is_busy && !other.is_far_below(self.crowding)
    }

    fn is_far_below(self, crowding: u16) -> bool {
        crowding > self.crowding.saturating_mul(3).saturating_add(Cpu::HARMLESS)
    }
}

#[derive(Default)]
pub(crate) struct Pace {
    /// The time of a write plus a round trip, as of the last beat.
    pub delay: Duration,
    pub cpu: Cpu,
    disk: Gauge,
    /// The write that is being timed, and when it was asked for.
    probe: Option<(u64, Duration)>,
    links: BTreeMap<NodeId, Gauge>,
    next_ping: BTreeMap<NodeId, Duration>,
    slow_until: Duration,
    slow_for: Duration,
    /// The latest pause and the latest stutter, for [`PAUSE_MEMORY`] after they end.
    pause: Option<Pause>,
    stutter: Option<Pause>,
}

#[derive(Clone, Copy)]
struct Pause {
    length: Duration,
    ended: Duration,
    /// The time lost to this pause and to those just before it.
    lost: Duration,
}

#[derive(Default)]
struct Gauge {
    samples: VecDeque<Duration>,
    measured_at: Duration,
}

impl Gauge {
    fn measure(&mut self, began: Duration, now: Duration) {
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(now.saturating_sub(began));
        self.measured_at = now;
    }

    fn median(&self) -> Duration {
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_unstable();
        samples.get(samples.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}

impl Pace {
    /// Times one write at a time. Called after each poll with the last write that was asked for and the last that is
    /// durable.
    pub fn watch_disk(&mut self, now: Duration, asked: u64, written: u64, gap: Duration) {
        if let Some((_, began)) = self.probe.take_if(|(number, _)| *number <= written) {
            self.disk.measure(began, now);
        }
        if self.probe.is_none() && asked > written && now >= self.disk.measured_at + gap {
            self.probe = Some((asked, now));
        }
    }

    /// How long the write that is being timed has taken so far.
    pub fn awaited_disk(&self, now: Duration) -> Duration {
        self.probe.map_or(Duration::ZERO, |(_, began)| now.saturating_sub(began))
    }

    /// Whether a peer is due a ping. If so, its next ping is due after `gap`.
    pub fn take_turn_to_ping(&mut self, now: Duration, peer: NodeId, gap: Duration) -> bool {
        let next = self.next_ping.entry(peer).or_default();
        let is_due = now >= *next;
        if is_due {
            *next = now + gap;
        }
        is_due
    }

    pub fn on_echo(&mut self, now: Duration, peer: NodeId, sent_at: Duration) {
        self.links.entry(peer).or_default().measure(sent_at, now);
    }

    /// Notices pauses. Called at each beat with the time at which the beat was due, which is zero for the first.
    pub fn watch_beat(&mut self, now: Duration, due: Duration) {
        self.pause.take_if(|pause| now >= pause.ended + PAUSE_MEMORY);
        self.stutter.take_if(|pause| now >= pause.ended + PAUSE_MEMORY);
        let length = now.saturating_sub(due);
        if length < PAUSE || due.is_zero() {
            return;
        }
        let last = self.pause.filter(|last| due < last.ended + length.min(STUTTER / 2));
        let lost = last.map_or(Duration::ZERO, |last| last.lost) + length.min(STUTTER / 2);
        self.pause = Some(Pause { length, ended: now, lost });
        if lost >= STUTTER {
            self.stutter = self.pause;
        }
    }

    pub fn has_paused(&self) -> bool {
        self.pause.is_some()
    }

    /// The length of its pauses, if this store has stuttered lately.
    pub fn stutter(&self) -> Option<Duration> {
        self.stutter.map(|pause| pause.length)
    }

    pub fn review(&mut self, now: Duration) {
        self.links.retain(|_, link| now < link.measured_at + LINK_MEMORY);
        let waited = self.probe.map_or(Duration::ZERO, |(_, began)| now.saturating_sub(began));
        let link = self.links.values().map(Gauge::median).min().unwrap_or_default();
        self.delay = self.disk.median().max(waited) + link;
    }

    /// Marks this store slow for a while, since it may keep up as a follower and not as a leader. Each relapse doubles
    /// the time.
    pub fn mark_slow(&mut self, now: Duration) {
        if !self.is_slow(now) {
            let relapsed = now < self.slow_until + SLOW_FOR.1;
            self.slow_for =
                if relapsed { 2 * self.slow_for } else { Duration::ZERO }.clamp(SLOW_FOR.0, SLOW_FOR.1);
            self.slow_until = now + self.slow_for;
        }
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
    }
}
