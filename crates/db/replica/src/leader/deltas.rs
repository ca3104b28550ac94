//! When a leader sends [deltas](crate::delta): while it is busy, and they are cheaper than the calls.
//!
//! A delta fits no tables that are older than its base. A follower that is behind would have to gain on the leader by
//! running entries, which a slower one never does. So the leader keeps a base of that follower's own, which stands
//! still, and sends it a delta from there once it has got so far.

use super::calls::Queued;
use super::followers::Followers;
use crate::context::Context;
use crate::entry::Body;
use crate::{Checkpoint, DeltaJob, Effect};
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;
use tablestack_tables::Sample;
use tablestack_wire::NodeId;

/// Calls that are scattered over large tables change many pages. A delta is given up when it is this
/// many times their size. Such calls are also the dearest to run, so the bound is generous.
const MAX_GROWTH: u64 = 16;
const MAX_DELTA_BYTES: u64 = 64 << 20;
const PART_BYTES: usize = 32 << 10;
/// The size that a delta may always have, however few the calls were.
const FREE_BYTES: u64 = 16 << 10;
/// For how many intervals there are no deltas, after a reason to stop.
const REST_INTERVALS: u32 = 4;
/// Ordinary calls weigh less than this for each of their bytes.
const DENSE_BYTE_WEIGHT: usize = 32;
/// Followers may leave unrun only so much weight beyond the ordinary: their room divided by this.
const DEFERRED_DIVISOR: u64 = 16;

/// A snapshot, and how much the replica had logged by then.
#[derive(Clone)]
pub(crate) struct Base {
    pub snapshot: Checkpoint,
    pub logged: u64,
}

impl Base {
    fn index(&self) -> u64 {
        self.snapshot.mark.index
    }
}

pub(crate) struct Deltas {
    /// What the next delta leads from.
    base: Option<Base>,
    /// The same for the followers that are behind.
    own_bases: BTreeMap<NodeId, Base>,
    covered_after: Option<u64>,
    /// The size of the calls that have been run in this interval.
    calls_bytes: u64,
    /// How much more than ordinary calls those of this interval weigh.
    excess_weight: u64,
    interval_ends: Duration,
    /// Whether the leader has had a reason to stop sending deltas in this interval.
    stopped: bool,
    /// How many deltas the host is still making.
    making: usize,
}

impl Deltas {
    pub fn new(cx: &Context) -> Deltas {
        let interval_ends = cx.now + cx.config.delta_interval;
        Deltas {
            base: None,
            own_bases: BTreeMap::new(),
            covered_after: None,
            calls_bytes: 0,
            excess_weight: 0,
            interval_ends,
            stopped: false,
            making: 0,
        }
    }

    /// Followers need not run the entries after this one.
    pub fn covered_after(&self) -> Option<u64> {
        self.covered_after
    }

    /// An entry that leaves a backlog of messages counts by its `toil`, since it may have no calls at all.
    pub fn count(&mut self, body: &Body, toil: Option<usize>) {
        if body.busy {
            let calls = || body.calls.iter().map(|call| call.invocation.len()).sum();
            self.calls_bytes += toil.unwrap_or_else(calls) as u64;
        }
    }

    /// Stops deltas if the calls that followers have not run are too heavy for their `room`. A follower that waits for
    /// a delta does not know yet what its entries will cost in memory, and so would report too late that it is full.
    /// That matters when few bytes of calls make many rows.
    pub(super) fn weigh(&mut self, cx: &Context, batch: &[Queued], room: Option<u64>) {
        let excess = |call: &Queued| call.weight.saturating_sub(DENSE_BYTE_WEIGHT * call.bytes()) as u64;
        self.excess_weight += batch.iter().map(excess).sum::<u64>();
        if room.is_some_and(|room| self.excess_weight > room / DEFERRED_DIVISOR) {
            self.stop(cx);
        }
    }

    /// The tables are being frozen for a query. The pages that are in use get copied after each freeze,
    /// so a delta that is nearly due takes its snapshot now too.
    pub fn join_freeze(&mut self, cx: &Context) {
        if self.base.is_some() && self.interval_ends < cx.now + cx.config.delta_interval / 4 {
            self.interval_ends = cx.now;
        }
    }

    /// Whether it is time to [`offer`](Self::offer) a snapshot.
    pub fn wants_snapshot(&mut self, cx: &Context) -> bool {
        let is_busy = self.calls_bytes > cx.config.delta_from_bytes;
        let has_become_busy = is_busy && self.base.is_none() && !self.stopped;
        if cx.now < self.interval_ends && !has_become_busy {
            return false;
        }
        (self.interval_ends, self.stopped) = (cx.now + cx.config.delta_interval, false);
        self.excess_weight = 0;
        if !is_busy {
            self.forget();
            return false;
        }
        if self.making > 0 {
            // Followers must not fall further behind. The next delta will fit their tables however far they have run
            // the log.
            self.covered_after = None;
        }
        self.making == 0
    }

    /// Has the host send a delta from the previous snapshot to `later`. Followers that lack it at the next snapshot are
    /// told to run the entries instead.
    pub fn offer(&mut self, cx: &mut Context, followers: &Followers, later: Base, sample: Option<Sample>) {
        let max_bytes = (FREE_BYTES + MAX_GROWTH * mem::take(&mut self.calls_bytes)).min(MAX_DELTA_BYTES);
        let base = self.base.replace(later.clone());
        self.covered_after = Some(base.as_ref().unwrap_or(&later).index());
        let Some(base) = base else { return };
        let (mut in_step, mut behind) = (Vec::new(), Vec::new());
        let mut own_bases = mem::take(&mut self.own_bases);
        for (node, follower) in followers.holding(cx, base.index()) {
            let own = own_bases.remove(&node).filter(|own| own.index() < base.index());
            match own.unwrap_or_else(|| base.clone()) {
                _ if follower.applied >= base.index() => in_step.push(node),
                own if follower.applied >= own.index() && !follower.standing.recovering => {
                    behind.push((node, own));
                    self.own_bases.insert(node, later.clone());
                }
                own => {
                    in_step.push(node);
                    // A base keeps every page that has changed since.
                    self.own_bases.extend(cx.shortage.is_none().then_some((node, own)));
                }
            }
        }
        if in_step.is_empty() && behind.is_empty() {
            return self.stop(cx);
        }
        let heading = cx.heading(later.snapshot.mark.partition);
        let part_bytes = PART_BYTES.min(cx.config.append_bytes);
        let job = |to, earlier: Base, is_for_laggard| DeltaJob {
            to,
            earlier: earlier.snapshot,
            later: later.snapshot.clone(),
            logged: later.logged - earlier.logged,
            max_bytes: if is_for_laggard { MAX_DELTA_BYTES } else { max_bytes } as usize,
            is_for_laggard,
            part_bytes,
            heading,
            sample,
        };
        let shared = (!in_step.is_empty()).then(|| job(in_step, base, false));
        for job in shared.into_iter().chain(behind.into_iter().map(|(to, own)| job(vec![to], own, true))) {
            cx.effects.push(Effect::SendDelta(Box::new(job)));
            self.making += 1;
        }
    }

    /// A follower is being sent this checkpoint, so its next delta can lead from there.
    pub fn rebase(&mut self, follower: NodeId, checkpoint: Base) {
        if self.base.is_some() && !checkpoint.snapshot.database.awaits_upgrade() {
            self.own_bases.insert(follower, checkpoint);
        }
    }

    pub fn sent(&mut self, cx: &Context, made: bool) {
        self.making = self.making.saturating_sub(1);
        if !made {
            self.stop(cx);
        }
    }

    /// Has the followers run every entry, for a while.
    pub fn stop(&mut self, cx: &Context) {
        self.forget();
        (self.interval_ends, self.stopped) = (cx.now + cx.config.delta_interval * REST_INTERVALS, true);
    }

    fn forget(&mut self) {
        (self.base, self.covered_after, self.calls_bytes) = (None, None, 0);
        self.excess_weight = 0;
        self.own_bases.clear();
    }
}
