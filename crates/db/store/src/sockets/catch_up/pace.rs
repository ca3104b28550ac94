//! How fast a checkpoint is sent.
//!
//! Catching up must leave most of the disk and the link to running work, so its rate is limited. But what the partition
//! logs meanwhile comes on top of that, as it does for a follower that is fed from the log. Less is then written during
//! a transfer than the transfer brings, so the replica gains at the rate however fast clients write.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};
use tablestack_replica::Config;

/// With less, the receiver would take the stream for stalled.
const LEAST_RATE: u64 = 1 << 20;
const NAP: Duration = Duration::from_millis(5);
/// The most that can be saved up, so that no burst is long.
const SAVED_BYTES: f64 = (64 << 20) as f64;

pub struct Pace<'a> {
    rate: f64,
    /// The bytes that the partition has logged on this store.
    logged: &'a AtomicU64,
    /// How many bytes may be sent for each one that is logged.
    bytes_per_logged: f64,
    /// How many bytes may be sent now. The last piece may have made it negative.
    allowance: f64,
    topped_up: (Instant, u64),
}

impl<'a> Pace<'a> {
    pub fn new(config: &Config, logged: &'a AtomicU64, page_bytes: u64) -> Self {
        Pace {
            rate: config.catch_up_rate.max(LEAST_RATE) as f64,
            logged,
            // A transfer may bring all pages again. They must take no more than a quarter of the kept log.
            bytes_per_logged: 1.0 + 4.0 * page_bytes as f64 / config.kept_log_bytes.max(1) as f64,
            allowance: 0.0,
            topped_up: (Instant::now(), logged.load(Ordering::Relaxed)),
        }
    }

    /// Waits until all that was sent before has been paid for.
    pub fn spend(&mut self, bytes: usize) {
        while self.top_up() < 0.0 {
            thread::sleep(NAP.min(Duration::from_secs_f64(-self.allowance / self.rate)));
        }
        self.allowance -= bytes as f64;
    }

    fn top_up(&mut self) -> f64 {
        let (then, logged_then) = self.topped_up;
        let (now, logged) = (Instant::now(), self.logged.load(Ordering::Relaxed));
        let rated = self.rate * (now - then).as_secs_f64();
        let matched = self.bytes_per_logged * (logged - logged_then) as f64;
        self.topped_up = (now, logged);
        // The rate only pays debts, so a stream that has been idle earns no burst by it.
        let paid = (self.allowance + rated).min(self.allowance.max(0.0));
        self.allowance = (paid + matched).min(SAVED_BYTES);
        self.allowance
    }
}
