//! A client's idea of the cluster's time and epoch.
//!
//! Every call carries both, and a leader logs the call only when its own clock has come that far. So a client's
//! call is never dated before anything that the client has seen, and no global snapshot shows the call without its
//! causes.

use crate::lock::lock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_wire::{Epoch, Stamp, Time};
use tokio::time::Instant;

/// A larger lead is not waited for. It comes from a store's clock that has leapt, and not from clocks that drift.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// The newest epoch that any of several clients has heard of.
#[derive(Clone, Default)]
pub struct SharedEpoch(Arc<AtomicU64>);

pub(crate) struct Clock {
    origin: Instant,
    reading: Mutex<Reading>,
    epoch: SharedEpoch,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    running: tablestack_wire::Clock,
    /// The least that the cluster's clock can show, which is if it has been [`braked`] all along.
    slowest: tablestack_wire::Clock,
    /// A clock that has run ahead of the stores' waits here for them, so that it never goes back.
    paused_at: Time,
    /// The [steady](Clock::steady_stamp) time waits here, even once the clock has been set back.
    given_up: Time,
    /// That of the latest stamp from a store.
    lead_micros: u64,
}

fn braked(time: Duration) -> Duration {
    time - time / tablestack_wire::Clock::LOSES_ONE_IN
}

impl Clock {
    pub fn new(epoch: SharedEpoch) -> Clock {
        Clock { origin: Instant::now(), reading: Mutex::default(), epoch }
    }

    pub fn sibling(&self) -> Clock {
        Clock { origin: self.origin, reading: Mutex::new(*lock(&self.reading)), epoch: self.epoch.clone() }
    }

    pub fn stamp(&self) -> Stamp {
        self.stamp_by(*lock(&self.reading))
    }

    /// Like [`stamp`](Clock::stamp), but it stands still where the clock is set back.
    pub fn steady_stamp(&self) -> Stamp {
        self.steady_stamp_by(*lock(&self.reading))
    }

    fn steady_stamp_by(&self, reading: Reading) -> Stamp {
        self.stamp_by(Reading { paused_at: reading.paused_at.max(reading.given_up), ..reading })
    }

    fn stamp_by(&self, Reading { running, paused_at, lead_micros, .. }: Reading) -> Stamp {
        Stamp {
            time: running.stamp(self.origin.elapsed()).time.max(paused_at),
            epoch: self.epoch(),
            lead_micros,
        }
    }

    /// A time that the cluster's clock is sure to have reached when this much has passed here.
    pub fn reached_within(&self, time: Duration) -> Time {
        let time = time.min(Duration::from_secs(u32::MAX.into()));
        lock(&self.reading).slowest.stamp(braked(self.origin.elapsed() + time)).time
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.epoch.0.load(SeqCst))
    }

    pub fn hear(&self, stamp: Stamp, now: Instant) {
        let mut reading = lock(&self.reading);
        reading.running.hear(stamp, now - self.origin);
        reading.slowest.hear(stamp, braked(now - self.origin));
        if stamp.time > Time::default() {
            reading.lead_micros = stamp.lead_micros;
        }
        drop(reading);
        // Thousands of drivers share the epoch, and a write to it would be felt by all.
        if stamp.epoch > self.epoch() {
            self.epoch.0.fetch_max(stamp.epoch.0, SeqCst);
        }
    }

    /// Stands still until a store's clock, which shows `time` now, has caught up.
    pub fn pause_for(&self, time: Time) {
        let mut reading = lock(&self.reading);
        *reading =
            Reading { running: self.running_from(time), paused_at: self.stamp_by(*reading).time, ..*reading };
    }

    /// Gives up on a time that the stores will not reach soon.
    pub fn set_back(&self, time: Time) {
        let mut reading = lock(&self.reading);
        let steady = self.steady_stamp_by(*reading).time;
        let given_up = if steady.since(time) <= LONGEST_WAIT { steady } else { Time::default() };
        let (running, mut slowest) = (self.running_from(time), tablestack_wire::Clock::default());
        slowest.hear(Stamp { time, ..Stamp::default() }, braked(self.origin.elapsed()));
        *reading = Reading { running, slowest, paused_at: Time::default(), given_up, ..*reading };
    }

    fn running_from(&self, time: Time) -> tablestack_wire::Clock {
        let mut running = tablestack_wire::Clock::default();
        running.hear(Stamp { time, ..Stamp::default() }, self.origin.elapsed());
        running
    }

    /// Sets the epoch to `current`, which the map partition has reported, if this clock still shows the `believed`
    /// that it showed before asking. This can lower the epoch, but only after a restore.
    pub fn correct_epoch(&self, believed: Epoch, current: Epoch) {
        let _ = self.epoch.0.compare_exchange(believed.0, current.0, SeqCst, SeqCst);
    }
}
