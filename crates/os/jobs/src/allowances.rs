//! Dividing a team's ceiling on slots among the partitions.
//!
//! A partition starts a team's tasks only within its *allowance*, which it gets in answer to each report. It is granted
//! only what no other partition holds or may still take, so the sum stays below the ceiling. If the ceiling is too low
//! for all, the partitions take turns.

use serde::{Deserialize, Serialize};
use tablestack_protocol::PartitionId;

/// For how long a partition keeps its allowance while others have none.
const TURN_TICKS: u64 = 30;
/// A worker is at one partition at a time, so smaller allowances would mostly lie where no worker is.
const LEAST_SLOTS: u64 = 32;

/// What a team asks of its ceiling on one partition.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Need {
    pub held: u64,
    pub queued_slots: u64,
    /// An allowance below this may be of no use.
    pub width: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Allowance {
    need: Need,
    pub slots: u64,
    /// The most that the partition can hold before its next report. It uses its last allowance until this one arrives.
    claimed: u64,
    /// The tick since which it has been starved, or has not been.
    since: u64,
}

impl Allowance {
    fn is_starved(&self) -> bool {
        self.slots < self.need.width
    }

    /// A partition's next allowance. `others` are those of the same team on the other partitions.
    pub fn next(
        last: Option<Allowance>,
        (here, need): (PartitionId, Need),
        others: &[(PartitionId, Allowance)],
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
        let next = Allowance { need, slots, claimed, since: ticks };
        let lasts = last.filter(|last| last.is_starved() == next.is_starved());
        Allowance { since: lasts.map_or(ticks, |last| last.since), ..next }
    }
}
