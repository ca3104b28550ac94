//! How slow this store would be as a leader: the time of a write to its disk, and of a round trip to
//! its nearest peer.
//!
//! A leader cannot tell its own slow link from two slow followers, but each follower knows of a better
//! one. So every shard measures itself, leading or not, and followers tell their leader.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tablestack_protocol::NodeId;

/// A measure is the median of this many, so that one hiccup is not slowness.
const SAMPLES: usize = 7;
/// A peer that has not answered for this long is down, which says nothing about this store's link.
const LINK_MEMORY: Duration = Duration::from_secs(3);
/// How long a store that was too slow to lead is not handed the leadership back, at first and at most.
const SHUNNED: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(320));

#[derive(Default)]
pub(crate) struct Pace {
    /// As of the last beat.
    pub delay: Duration,
    disk: Gauge,
    /// The write that is being timed, and when it was asked for.
    probe: Option<(u64, Duration)>,
    links: BTreeMap<NodeId, Gauge>,
    next_ping: BTreeMap<NodeId, Duration>,
    shunned_until: Duration,
    shunned_for: Duration,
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
    /// Is told after each poll of the last write that was asked for, and of the last that is durable.
    pub fn watch_disk(&mut self, now: Duration, asked: u64, written: u64, gap: Duration) {
        if let Some((_, began)) = self.probe.take_if(|(number, _)| *number <= written) {
            self.disk.measure(began, now);
        }
        if self.probe.is_none() && asked > written && now >= self.disk.measured_at + gap {
            self.probe = Some((asked, now));
        }
    }

    /// Whether a peer is due a ping. If so, it is not again for `gap`.
    pub fn take_turn_to_ping(&mut self, now: Duration, peer: NodeId, gap: Duration) -> bool {
        let next = self.next_ping.entry(peer).or_default();
        let is_due = now >= *next;
        if is_due {
            *next = now + gap;
        }
        is_due
    }

    pub fn hear_echo(&mut self, now: Duration, peer: NodeId, sent_at: Duration) {
        self.links.entry(peer).or_default().measure(sent_at, now);
    }

    pub fn review(&mut self, now: Duration) {
        self.links.retain(|_, link| now < link.measured_at + LINK_MEMORY);
        let waited = self.probe.map_or(Duration::ZERO, |(_, began)| now.saturating_sub(began));
        let link = self.links.values().map(Gauge::median).min().unwrap_or_default();
        self.delay = self.disk.median().max(waited) + link;
    }

    /// A store may keep up as a follower and not as a leader. Each relapse doubles its wait.
    pub fn shun(&mut self, now: Duration) {
        if !self.is_shunned(now) {
            let relapsed = now < self.shunned_until + SHUNNED.1;
            self.shunned_for =
                if relapsed { 2 * self.shunned_for } else { Duration::ZERO }.clamp(SHUNNED.0, SHUNNED.1);
            self.shunned_until = now + self.shunned_for;
        }
    }

    pub fn is_shunned(&self, now: Duration) -> bool {
        now < self.shunned_until
    }
}
