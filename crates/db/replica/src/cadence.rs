//! When the leaders of one replica thread log an entry.
//!
//! An entry costs wake-ups, messages and syncs on three stores, however few calls it has. Left alone, a store with cores
//! to spare spends them on small entries. So a busy thread lets calls *gather*, and logs them at a steady pace. This is a
//! group commit timer (Helland et al., 1987). It follows the cluster's clock, so all leaders log at the same instants.
//! They then share syncs and packets, and a worker knows when to send.
//!
//! Only a caller knows whether a wait would slow it, so only calls that [say so](tablestack_wire::frames::Wait) gather,
//! and only those count as load. So do partition messages, unless they are awaited, or come of calls that cannot wait.
//!
//! Nearly every entry of a *loaded* thread sends some awaited message, each of which would make an entry elsewhere, and
//! that another. So its messages gather all the same.
//!
//! A loaded thread whose commits take longer than the pace is *strained*. Its callers wait for the cluster's cores, links
//! or disks, which mostly pay by the entry and by the packet. So it logs only at every other instant.

use crate::Config;
use std::mem;
use std::time::Duration;
use tablestack_wire::Time;
use tablestack_wire::frames::Wait;

/// The load is a moving average over about so many beats.
const BEATS_AVERAGED: f32 = 4.0;
/// The time of a commit is a moving average over about so many entries.
const COMMITS_AVERAGED: u32 = 16;
/// If its commits are slow, a thread counts as loaded from this many times fewer bytes.
const SLOW_LOAD_DIVISOR: u32 = 4;
/// A thread's callers count as patient for this long after their calls have gathered. While it is slow, they send few.
const PATIENT_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Cadence {
    /// The calls that may gather, those that cannot wait, and the deliveries of batches that may gather.
    patient: Rate,
    hurried: Rate,
    deliveries: Rate,
    /// The size of the calls that may gather, without their blobs.
    patient_bytes: Rate,
    /// From logging an entry to applying it.
    commit_time: Duration,
    /// When calls are next logged, if they gather.
    gathers_until: Option<Duration>,
    is_due: bool,
    patient_until: Duration,
}

#[derive(Default)]
struct Rate {
    this_beat: u32,
    mean: f32,
}

impl Cadence {
    pub fn note_call(&mut self, can_wait: Wait, bytes: usize) {
        match can_wait {
            Wait::ToGather => {
                self.patient.this_beat += 1;
                self.patient_bytes.this_beat = self.patient_bytes.this_beat.saturating_add(bytes as u32);
            }
            Wait::No => self.hurried.this_beat += 1,
            Wait::ForTick => {}
        }
    }

    pub fn note_delivery(&mut self) {
        self.deliveries.this_beat += 1;
    }

    pub fn note_commit(&mut self, took: Duration) {
        self.commit_time = (self.commit_time * (COMMITS_AVERAGED - 1) + took) / COMMITS_AVERAGED;
    }

    /// Whether most of the latest calls could not wait. Their partition messages then cannot either.
    pub fn is_hurried(&self) -> bool {
        let lately = |rate: &Rate| rate.mean * BEATS_AVERAGED + rate.this_beat as f32;
        lately(&self.hurried) > lately(&self.patient) + 0.5
    }

    /// Whether the thread has lately been busy with calls that may gather.
    pub fn has_patient_callers(&self, now: Duration) -> bool {
        now < self.patient_until
    }

    pub fn is_loaded(&self, config: &Config) -> bool {
        self.patient_bytes.mean >= config.loaded_from_bytes as f32 || self.is_strained(config)
    }

    pub fn is_strained(&self, config: &Config) -> bool {
        self.commit_time >= config.gather
            && self.patient_bytes.mean >= (config.loaded_from_bytes / SLOW_LOAD_DIVISOR) as f32
    }

    /// Called at each beat.
    pub fn review(&mut self) {
        for rate in [&mut self.patient, &mut self.hurried, &mut self.deliveries, &mut self.patient_bytes] {
            rate.mean += (mem::take(&mut rate.this_beat) as f32 - rate.mean) / BEATS_AVERAGED;
        }
    }

    /// Called at the start of each poll. `time` is the cluster's.
    pub fn advance(&mut self, config: &Config, now: Duration, time: Time) {
        self.is_due = self.gathers_until.is_none_or(|until| now >= until);
        if self.is_due {
            let is_busy = self.patient.mean + self.deliveries.mean >= config.gather_from_calls as f32;
            let gather = config.gather * if self.is_strained(config) { 2 } else { 1 };
            self.gathers_until = is_busy.then(|| now + time.until_multiple_of(gather));
            self.patient_until = if is_busy { now + PATIENT_FOR } else { self.patient_until };
        }
    }

    pub fn gathers_until(&self) -> Option<Duration> {
        self.gathers_until
    }

    /// Whether this poll logs what has gathered.
    pub fn is_due(&self) -> bool {
        self.is_due
    }
}
