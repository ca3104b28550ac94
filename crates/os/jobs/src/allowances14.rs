//! How format 14 divides a team's ceiling on slots: the partitions take turns by a timer.

use crate::allowances::{Allowance, Need};
use tablestack_protocol::PartitionId;

const TURN_TICKS: u64 = 30;
const LEAST_SLOTS: u64 = 32;

impl Allowance {
    fn is_starved(&self) -> bool {
        self.slots < self.need.width
    }

    /// A partition's next allowance. `others` are those of the same team on the other partitions.
    pub fn next_before_15(
        last: Option<&Allowance>,
        (here, need): (PartitionId, Need),
        others: &[(PartitionId, &Allowance)],
        ceiling: u64,
        ticks: u64,
    ) -> Allowance {
        let demand = |need: &Need| need.held.saturating_add(need.queued_slots).min(ceiling);
        let all = demand(&need) + others.iter().map(|(_, other)| demand(&other.need)).sum::<u64>();
        let need = Need { width: demand(&need).min(LEAST_SLOTS).max(need.width), ..need };
        let share = (ceiling * demand(&need)).div_ceil(all.max(1)).max(need.width);

        let waits_since = match last {
            Some(last) if last.is_starved() => last.since,
            Some(last) if ticks < last.since + TURN_TICKS => 0,
            _ => ticks,
        };
        // Two that have waited equally long must not each keep a part.
        let taken = others.iter().map(|&(of, other)| {
            match other.is_starved() && (other.since, of) < (waits_since, here) {
                true => other.claimed.max(other.need.width),
                false => other.claimed,
            }
        });
        let slots = share.min(ceiling.saturating_sub(taken.sum()));
        let claimed = slots.max(need.held).max(last.map_or(0, |last| last.slots));
        let next = Allowance { need, slots, claimed, since: ticks, bid: None };
        let lasts = last.filter(|last| last.is_starved() == next.is_starved());
        Allowance { since: lasts.map_or(ticks, |last| last.since), ..next }
    }
}
