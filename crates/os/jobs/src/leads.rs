//! Who has had more than their share of slot time.
//!
//! A party's *lead* is the slot time that it has had, divided by its weight, beyond that of the least served rival that
//! waits for slots. Partitions serve a party the later the greater its lead, so leads stay bounded, and over time all
//! that wait get slot time in proportion to their weights. This is the virtual time of fair queueing.
//!
//! A party that waits for nothing saves up no credit. One that waits and cannot run saves up a bounded amount.

use crate::messages::{Party, Standing};
use std::collections::BTreeMap;
use tablestack_protocol::limits::TICK;

/// A lead counts in this fraction of a slot's tick.
const SCALE: u64 = 1 << 12;
/// In the turns, one slot that is held weighs as much as a lead of one slot for so many ticks.
const HANDICAP_TICKS: u64 = 3;
/// Workers take a while to move. So for that, a party counts as keeping its slots for so many ticks more.
const HORIZON_TICKS: u64 = 5;
/// No party is further ahead than by all the cluster's busy slots for so many ticks.
const LONGEST_LEAD_TICKS: u64 = 80;

/// What a party holds in the whole cluster.
#[derive(Clone, Copy, Default)]
pub(crate) struct Holding {
    pub weight: u64,
    pub busy: u64,
    pub waits: bool,
}

/// The parties that share one party's slots, or the cluster's.
pub(crate) type Rivals = BTreeMap<Party, Holding>;

/// What is busy in the whole cluster.
pub(crate) struct Whole {
    pub busy: u64,
    /// How many partitions have busy slots.
    pub partitions: u64,
}

/// What so much slot time adds to a lead.
pub(crate) fn gain(slot_ticks: u64, weight: u64) -> u64 {
    slot_ticks.saturating_mul(SCALE) / weight
}

/// The new lead and the standing of each rival. Nobody has one if none waits, or if there is only one.
pub(crate) fn reckon(
    rivals: Rivals,
    whole: &Whole,
    lead_of: impl Fn(&Party) -> u64,
) -> Vec<(Party, (u64, Standing))> {
    let leads = Vec::from_iter(rivals.keys().map(lead_of));
    let waiting = rivals.values().zip(&leads).filter(|(it, _)| it.waits).map(|(_, &lead)| lead);
    let Some(least) = waiting.min().filter(|_| rivals.len() > 1) else { return Vec::new() };

    let lightest = rivals.values().map(|it| it.weight).min().unwrap_or(1);
    let longest = whole.busy.saturating_mul(LONGEST_LEAD_TICKS * SCALE) / lightest;
    let base = least.max(leads.iter().max().map_or(0, |most| most.saturating_sub(longest)));
    let (weights, busy) = rivals.values().fold((0, 0), |sum, it| (sum.0 + it.weight, sum.1 + it.busy));
    let stand = |((party, it), lead): ((Party, Holding), u64)| {
        let lead = lead.saturating_sub(base);
        let handicap = lead.saturating_mul(it.weight) / (SCALE * HANDICAP_TICKS * whole.partitions.max(1));
        let foreseen = u128::from(lead.saturating_add(gain(it.busy * HORIZON_TICKS, it.weight)));
        let ahead = foreseen * u128::from(weights) * TICK.as_millis() / u128::from(SCALE * busy.max(1));
        (party, (lead, Standing { handicap, ahead_ms: ahead.try_into().unwrap_or(u64::MAX) }))
    };
    rivals.into_iter().zip(leads).map(stand).collect()
}
