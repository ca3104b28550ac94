//! When a leader sends [patches](crate::patch): while it is busy, and they are cheaper than the calls.

use super::followers::Followers;
use crate::context::Context;
use crate::entry::Body;
use crate::{Checkpoint, Effect, PatchOrder};
use std::mem;
use std::time::Duration;

/// Calls that are scattered over large tables change many pages. A patch is given up when it is this
/// many times their size, which is about where it would cost as much as running them twice.
const MAX_GROWTH: u64 = 4;
const MAX_PATCH_BYTES: u64 = 64 << 20;
const PART_BYTES: usize = 32 << 10;
/// What a patch may have, however few the calls were.
const FREE_BYTES: u64 = 16 << 10;
/// For how many intervals there are no patches, after a reason to stop.
const REST_INTERVALS: u32 = 4;

pub(crate) struct Patches {
    /// The image from which the next patch leads, and how much the replica had logged by then.
    base: Option<(Checkpoint, u64)>,
    covered_after: Option<u64>,
    /// The size of the calls that have been run in this interval.
    calls_bytes: u64,
    interval_ends: Duration,
    /// Whether it has had a reason to stop in this interval.
    stopped: bool,
    /// Whether the host is still making the last one.
    making: bool,
}

impl Patches {
    pub fn new(cx: &Context) -> Patches {
        let interval_ends = cx.now + cx.config.patch_interval;
        Patches {
            base: None,
            covered_after: None,
            calls_bytes: 0,
            interval_ends,
            stopped: false,
            making: false,
        }
    }

    /// Followers need not run the entries after this one.
    pub fn covered_after(&self) -> Option<u64> {
        self.covered_after
    }

    pub fn count(&mut self, body: &Body) {
        if body.busy {
            self.calls_bytes += body.calls.iter().map(|call| call.invocation.len() as u64).sum::<u64>();
        }
    }

    /// The tables are being frozen for a query. The pages that are in use get copied after each freeze,
    /// so a patch that is nearly due takes its image now too.
    pub fn join_freeze(&mut self, cx: &Context) {
        if self.base.is_some() && self.interval_ends < cx.now + cx.config.patch_interval / 4 {
            self.interval_ends = cx.now;
        }
    }

    /// Whether it is time to [`offer`](Self::offer) an image.
    pub fn wants_image(&mut self, cx: &Context) -> bool {
        let is_busy = self.calls_bytes > cx.config.patch_from_bytes;
        let has_become_busy = is_busy && self.base.is_none() && !self.stopped;
        if cx.now < self.interval_ends && !has_become_busy {
            return false;
        }
        (self.interval_ends, self.stopped) = (cx.now + cx.config.patch_interval, false);
        if !is_busy {
            self.forget();
            return false;
        }
        if self.making {
            // Followers must not fall further behind. The next patch will fit wherever they have got.
            self.covered_after = None;
        }
        !self.making
    }

    /// Followers have until the next image to get this one's patch, before they are told to do without.
    pub fn offer(&mut self, cx: &mut Context, followers: &Followers, later: Checkpoint, logged: u64) {
        let max_bytes = (FREE_BYTES + MAX_GROWTH * mem::take(&mut self.calls_bytes)).min(MAX_PATCH_BYTES);
        let base = self.base.replace((later.clone(), logged));
        self.covered_after = Some(base.as_ref().map_or(&later, |(earlier, _)| earlier).mark.index);
        let Some((earlier, logged_before)) = base else { return };
        let to = followers.holding(cx, earlier.mark.index);
        if to.is_empty() {
            return self.stop(cx);
        }
        let (heading, logged) = (cx.heading(later.mark.partition), logged - logged_before);
        let part_bytes = PART_BYTES.min(cx.config.append_bytes);
        let order =
            PatchOrder { to, earlier, later, logged, max_bytes: max_bytes as usize, part_bytes, heading };
        cx.effects.push(Effect::SendPatch(Box::new(order)));
        self.making = true;
    }

    pub fn sent(&mut self, cx: &Context, made: bool) {
        self.making = false;
        if !made {
            self.stop(cx);
        }
    }

    /// Has the followers run every entry, for a while.
    pub fn stop(&mut self, cx: &Context) {
        self.forget();
        (self.interval_ends, self.stopped) = (cx.now + cx.config.patch_interval * REST_INTERVALS, true);
    }

    fn forget(&mut self) {
        (self.base, self.covered_after, self.calls_bytes) = (None, None, 0);
    }
}
