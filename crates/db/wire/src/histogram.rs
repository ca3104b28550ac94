//! Durations, counted in buckets.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Counts of durations, in buckets that are at most a sixteenth wide. It is sparse and has no
/// floating point, so it can be replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub fn record(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        let ignored_bits = (u64::BITS - micros.leading_zeros()).saturating_sub(5).max(7);
        *self.0.entry(micros | ((1 << ignored_bits) - 1)).or_default() += 1;
    }

    pub fn add(&mut self, other: &Histogram) {
        for (&upper, count) in &other.0 {
            *self.0.entry(upper).or_default() += count;
        }
    }

    /// The upper end and the count of each bucket, in order.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.0.iter().map(|(&upper, &count)| (Duration::from_micros(upper), count))
    }

    /// An upper bound on the given quantile, from 0 to 1.
    pub fn quantile(&self, quantile: f64) -> Duration {
        let wanted = (self.0.values().sum::<u64>() as f64 * quantile).ceil() as u64;
        let mut seen = 0;
        let bucket = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= wanted
        });
        Duration::from_micros(bucket.map_or(0, |(&upper, _)| upper))
    }
}
