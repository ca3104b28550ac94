//! Dividing a team's ceiling on slots among the partitions.
//!
//! A partition starts a team's tasks only within its *allowance*, which it gets in answer to each report. It is granted
//! only what no other partition holds or may still take, so the sum stays below the ceiling.
//!
//! The ceiling goes where the team's next free slot would go without one: to the highest priority, and then to the owner
//! and job that are behind. Among equals it stays where it is for a turn, since each move idles slots.

use crate::messages::{Ask, Urgency};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::iter::once;
use tablestack_protocol::jobs::Owner;
use tablestack_protocol::{JobId, PartitionId, Since};

/// An older report is from a partition that is down, or cut off.
pub(crate) const STALE_TICKS: u64 = 30;
/// For how long a partition keeps its allowance while its equals have none.
const TURN_TICKS: u64 = 50;
/// In that time, it also keeps it from an owner or job that is behind its own by less than this.
const MARGIN_MS: u64 = 3000;
/// A worker is at one partition at a time, so smaller allowances would mostly lie where no worker is.
const LEAST_SLOTS: u64 = 32;
/// So many of a partition's priorities are told apart.
const PRIORITIES: usize = 4;

/// What a team has on one partition.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Need {
    pub held: u64,
    /// This and the next count only before format 15.
    pub queued_slots: u64,
    pub width: u64,
}

/// An ask, with the least served of the jobs that it is for.
pub(crate) type JobAsk = (Ask, Owner, JobId);

/// What a partition last asked for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bid {
    heard_at: u64,
    /// The most urgent comes first, and includes the slots that are held.
    asks: Vec<JobAsk>,
    /// Whether that one got all that a partition could.
    is_served: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Allowance {
    pub need: Need,
    pub slots: u64,
    /// The most that the partition can hold before its next report. It uses its last allowance until this one arrives.
    pub claimed: u64,
    /// The tick since which it has been served, or has not been.
    pub since: u64,
    #[serde(with = "Since::<15>")]
    pub bid: Option<Box<Bid>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Running,
    Awaited,
    Over,
}

/// An ask's place in line. The least goes first.
struct Place {
    rank: (Reverse<Urgency>, [u64; 2], Turn, u64, PartitionId),
    /// The position of its partition among all.
    of: usize,
    ask: Ask,
    /// What it would get if no running task were in the way.
    due: u64,
    is_whole: bool,
}

/// How far an owner and a job are ahead of their rivals, in milliseconds.
pub(crate) trait Ahead: Fn(Owner, JobId) -> [u64; 2] {}
impl<F: Fn(Owner, JobId) -> [u64; 2]> Ahead for F {}

impl Bid {
    pub fn new(mut all: Vec<JobAsk>, held: u64, ahead: &impl Ahead, ticks: u64) -> Bid {
        let following = Ask { urgency: Urgency::Following, slots: 0, width: 1 };
        if held > 0 && all.iter().all(|(ask, ..)| ask.urgency < following.urgency) {
            all.push((following, Owner::default(), JobId::default()));
        }
        all.sort_by_cached_key(|&(ask, owner, job)| (Reverse(ask.urgency), ahead(owner, job)));
        let mut asks = Vec::<JobAsk>::new();
        for next @ (ask, ..) in all {
            let is_surplus = asks.len() >= PRIORITIES && ask.urgency != Urgency::Resting;
            match asks.last_mut().filter(|(last, ..)| is_surplus || last.urgency == ask.urgency) {
                Some((last, ..)) => {
                    *last = Ask {
                        urgency: ask.urgency,
                        slots: last.slots.saturating_add(ask.slots),
                        width: last.width.max(ask.width),
                    }
                }
                None => asks.push(next),
            }
        }
        asks.iter_mut().take(1).for_each(|(first, ..)| first.slots = first.slots.saturating_add(held));
        Bid { heard_at: ticks, asks, is_served: false }
    }
}

impl Allowance {
    fn live_bid(&self, ticks: u64) -> Option<&Bid> {
        self.bid.as_deref().filter(|bid| ticks < bid.heard_at + STALE_TICKS)
    }

    fn is_served(&self) -> bool {
        self.bid.as_ref().is_some_and(|bid| bid.is_served)
    }

    /// A partition's next allowance. `others` are those of the same team on the other partitions.
    pub fn next(
        last: Option<&Allowance>,
        (here, held, bid): (PartitionId, u64, Bid),
        others: &[(PartitionId, &Allowance)],
        (ceiling, ahead): (u64, &impl Ahead),
        ticks: u64,
    ) -> Allowance {
        let was_served = last.is_some_and(Allowance::is_served);
        let mut next = Allowance {
            need: Need { held, ..Need::default() },
            since: last.map_or(ticks, |last| last.since),
            bid: Some(Box::new(Bid { is_served: was_served, ..bid })),
            ..Allowance::default()
        };
        // A silent partition may only be cut off from this one, and go on with what it has.
        let silent = others.iter().filter(|(_, other)| other.live_bid(ticks).is_none());
        let to_divide = ceiling.saturating_sub(silent.map(|(_, other)| other.claimed).sum());
        let mut line = line_up(others.iter().copied().chain(once((here, &next))), ahead, ticks);
        divide(&mut line, to_divide);

        let is_own = |place: &&Place| place.of == others.len();
        let mut owed = vec![0; others.len()];
        line.iter().take_while(|place| !is_own(place)).for_each(|place| owed[place.of] += place.due);
        let taken = others.iter().zip(owed).map(|((_, other), owed)| other.claimed.max(owed));
        let due: u64 = line.iter().filter(is_own).map(|place| place.due).sum();
        next.slots = due.min(ceiling.saturating_sub(taken.sum()));
        next.claimed = next.slots.max(held).max(last.map_or(0, |last| last.slots));

        let first = line.iter().find(is_own);
        let is_served = first.is_some_and(|first| first.is_whole && next.slots >= first.ask.width.into());
        next.bid.iter_mut().for_each(|bid| bid.is_served = is_served);
        Allowance { since: if is_served == was_served { next.since } else { ticks }, ..next }
    }
}

fn line_up<'a>(
    all: impl Iterator<Item = (PartitionId, &'a Allowance)>,
    ahead: &impl Ahead,
    ticks: u64,
) -> Vec<Place> {
    let mut line = Vec::new();
    for (of, (partition, it)) in all.enumerate() {
        let (turn, margin) = match it.is_served() {
            true if ticks < it.since + TURN_TICKS => (Turn::Running, MARGIN_MS),
            true => (Turn::Over, 0),
            false => (Turn::Awaited, 0),
        };
        for &(ask, owner, job) in it.live_bid(ticks).into_iter().flat_map(|bid| &bid.asks) {
            // A job that finds no worker is always behind.
            let ahead = if ask.urgency == Urgency::Resting { [0; 2] } else { ahead(owner, job) };
            let ahead = ahead.map(|ms| ms.saturating_sub(margin));
            let rank = (Reverse(ask.urgency), ahead, turn, it.since, partition);
            line.push(Place { rank, of, ask, due: 0, is_whole: false });
        }
    }
    line.sort_by_key(|place| place.rank);
    line
}

/// Each urgency shares what the higher ones leave. Where even shares would be too small, the first in line get larger ones.
fn divide(line: &mut [Place], ceiling: u64) {
    // With two at least, one partition that goes down does not take all with it.
    let (mut left, least) = (ceiling, LEAST_SLOTS.min(ceiling.div_ceil(2)));
    for equals in line.chunk_by_mut(|first, second| first.ask.urgency == second.ask.urgency) {
        let even = even_share(Vec::from_iter(equals.iter().map(|place| place.ask.slots)), left);
        // To take an allowance back needs two reports, so some slots stay free for whatever comes next.
        let kept_free = if equals[0].ask.urgency == Urgency::Resting { left / 2 } else { 0 };
        for place in equals {
            let width = u64::from(place.ask.width.max(1));
            let whole = place.ask.slots.min(even.max(least).next_multiple_of(width));
            place.due = if left >= width && left > kept_free { whole.min(left) } else { 0 };
            place.is_whole = place.due == whole;
            left -= place.due;
        }
    }
}

/// The least share that uses all `slots` if nobody gets more than it asks for. This is max-min fairness.
fn even_share(mut asked: Vec<u64>, mut slots: u64) -> u64 {
    asked.sort_unstable();
    for (askers, least) in (1..=asked.len() as u64).rev().zip(asked) {
        if least >= slots.div_ceil(askers) {
            return slots.div_ceil(askers);
        }
        slots -= least;
    }
    u32::MAX.into()
}
