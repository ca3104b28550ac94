//! Cluster time and snapshot epochs, which ride on every frame.
//!
//! Each process keeps a [`Clock`] that runs at the speed of its monotonic clock and jumps forward
//! whenever it hears of a later time. So an effect is never dated before its cause, and a measured
//! duration is never too short, whatever the machines' wall clocks say.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Microseconds since 1970, as the cluster counts them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// The number of a cluster-wide snapshot. A partition freezes its tables before it acts on anything
/// stamped with an epoch that is new to it, which makes the frozen images one consistent cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// The latest time and epoch that a sender knew of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub time: Time,
    pub epoch: Epoch,
}

/// Turns readings of a monotonic clock (`elapsed`, from any fixed origin) into stamps.
///
/// Stores first [`hear`](Clock::hear) their wall clock. Clients and workers only ever hear stores.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    origin: u64,
    epoch: Epoch,
}

impl Clock {
    pub fn stamp(&self, elapsed: Duration) -> Stamp {
        Stamp { time: Time(self.origin.saturating_add(elapsed.as_micros() as u64)), epoch: self.epoch }
    }

    pub fn hear(&mut self, stamp: Stamp, elapsed: Duration) {
        self.origin = self.origin.max(stamp.time.0.saturating_sub(elapsed.as_micros() as u64));
        self.epoch = self.epoch.max(stamp.epoch);
    }
}
