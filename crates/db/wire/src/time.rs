//! Cluster time and snapshot epochs, which ride on every frame.
//!
//! Each process keeps a [`Clock`] that runs at the speed of its monotonic clock and jumps forward whenever it hears of
//! a later time from a store, as in Lamport's rule for physical clocks ("Time, Clocks, and the Ordering of Events in a
//! Distributed System", 1978). So an effect is never dated before its cause, and a measured duration is never too
//! short, whatever the machines' wall clocks say.

use crate::format::Since;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_schema::Row;

/// Microseconds since 1970, as the cluster counts them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// How long it is until the next multiple of `period`.
    pub fn until_multiple_of(self, period: Duration) -> Duration {
        period - Duration::from_micros(self.0.checked_rem(period.as_micros() as u64).unwrap_or(0))
    }

    pub fn after(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(duration.as_micros() as u64))
    }

    pub fn before(self, duration: Duration) -> Time {
        Time(self.0.saturating_sub(duration.as_micros() as u64))
    }

    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// The number of a global snapshot. A partition freezes its tables before it acts on anything stamped with an epoch
/// that is new to it. That makes the partitions' snapshots one consistent cut, without any marker messages. This is the
/// algorithm of Lai and Yang (1987), with numbered epochs in place of its two colours.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// The latest time and epoch that a sender knew of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Stamp {
    /// The cluster's time.
    pub time: Time,
    /// The newest epoch.
    pub epoch: Epoch,
    /// How far the time is ahead of the date that files get. It is zero unless the stores' wall clocks have been set back.
    #[serde(with = "Since::<12>")]
    pub lead_micros: u64,
}

impl Stamp {
    /// The present, for dating files. It can go back, so nothing may be ordered by it.
    pub fn date(self) -> Time {
        Time(self.time.0.saturating_sub(self.lead_micros))
    }

    /// This stamp, moved up to `other`. It keeps its date if it has one of its own.
    pub fn at_least(self, other: Stamp) -> Stamp {
        let time = self.time.max(other.time);
        let lead_micros = if self.lead_micros == 0 { 0 } else { time.0 - self.date().0 };
        Stamp { time, epoch: self.epoch.max(other.epoch), lead_micros }
    }
}

/// Turns readings of a monotonic clock (`elapsed`, from any fixed origin) into stamps.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    origin: Time,
    epoch: Epoch,
}

impl Clock {
    /// While the cluster's clock is braked, it loses one part in this many. That outweighs any slewing of the monotonic
    /// clock beneath it: chrony adds at most a twelfth, and Linux allows a tenth.
    pub const LOSES_ONE_IN: u32 = 8;

    pub fn stamp(&self, elapsed: Duration) -> Stamp {
        Stamp { time: self.origin.after(elapsed), epoch: self.epoch, lead_micros: 0 }
    }

    pub fn hear(&mut self, stamp: Stamp, elapsed: Duration) {
        self.origin = self.origin.max(stamp.time.before(elapsed));
        self.epoch = self.epoch.max(stamp.epoch);
    }
}
