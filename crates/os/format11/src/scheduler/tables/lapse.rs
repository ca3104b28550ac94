//! The time between two of a task's moments, in half the bytes of a `Time`.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The units in which a lapse may be counted, in microseconds. The low bits of a lapse hold its unit's position, from 1.
const UNITS: [u64; 3] = [1, 1_000, 1_000_000];
const UNIT_BITS: u32 = 2;
const MAX_COUNT: u64 = (u32::MAX >> UNIT_BITS) as u64;

/// A duration, or by default none. It keeps microseconds up to 17 minutes, milliseconds up to 12 days, and then seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Option<u64>", into = "Option<u64>")]
pub(crate) struct Lapse(u32);

impl Lapse {
    /// Rounds down.
    pub fn of(duration: Duration) -> Lapse {
        let micros = u64::try_from(duration.as_micros()).unwrap_or(u64::MAX);
        let unit = UNITS.iter().position(|unit| micros / unit <= MAX_COUNT).unwrap_or(UNITS.len() - 1);
        let count = (micros / UNITS[unit]).min(MAX_COUNT);
        Lapse((count as u32) << UNIT_BITS | (unit as u32 + 1))
    }

    pub fn get(self) -> Option<Duration> {
        let unit = (self.0 % (1 << UNIT_BITS)).checked_sub(1)?;
        Some(Duration::from_micros(u64::from(self.0 >> UNIT_BITS) * UNITS[unit as usize]))
    }
}

/// A lapse is written as its microseconds.
impl From<Lapse> for Option<u64> {
    fn from(lapse: Lapse) -> Option<u64> {
        lapse.get().map(|duration| duration.as_micros() as u64)
    }
}

impl From<Option<u64>> for Lapse {
    fn from(micros: Option<u64>) -> Lapse {
        micros.map(Duration::from_micros).map_or_else(Lapse::default, Lapse::of)
    }
}
