//! Whose turn it is, during one dispatch.
//!
//! The highest priority goes first; within it the oldest [claim](super::claims), or else the job that holds the
//! fewest slots; within that the task that comes first in its file, which finishes what has been started before starting more.
//! There may be thousands of jobs, or of queues in one job, so both are kept in heaps.

use crate::tables::{Class, QueueKey, Scheduler};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::mem;
use tablestack_protocol::{JobId, TaskNumber};

#[derive(Clone, Copy)]
pub(crate) struct Queue {
    pub job: JobId,
    pub head: QueueKey,
    /// The tick of its claim, if it has one.
    pub claimed_at: Option<u64>,
}

impl Queue {
    pub fn priority(&self) -> i8 {
        self.head.priority.0
    }

    pub fn width(&self) -> u32 {
        self.head.slots
    }

    pub fn has_needs(&self) -> bool {
        self.head.class.has_needs()
    }

    /// For how many ticks it has had its claim.
    pub fn waited(&self, ticks: u64) -> u64 {
        self.claimed_at.map_or(0, |since| ticks - since)
    }
}

/// The first task of a queue. The greatest goes first.
type Head = (Precedence, Reverse<TaskNumber>, u32, Class);
/// A priority, and the tick of a claim.
type Precedence = (i8, Option<Reverse<u64>>);

fn head(place: QueueKey, claimed_at: Option<u64>) -> Head {
    ((place.priority.0, claimed_at.map(Reverse)), Reverse(place.number), place.slots, place.class)
}

fn queue(job: JobId, ((priority, claim), Reverse(number), slots, class): Head) -> Queue {
    Queue {
        job,
        head: QueueKey::new(priority, slots, class, number),
        claimed_at: claim.map(|Reverse(at)| at),
    }
}

/// A job that has a queue. The least goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    precedence: Reverse<Precedence>,
    /// Includes its reservations, and the slots that are kept or held for the job's tasks.
    busy_slots: u64,
    last_lease: u64,
    job: JobId,
    /// Its position in [`Turns::heads`].
    heads: usize,
}

#[derive(Default)]
pub(crate) struct Turns {
    jobs: BinaryHeap<Reverse<Rank>>,
    heads: Vec<BinaryHeap<Head>>,
}

impl Turns {
    pub fn new(scheduler: &Scheduler, ticks: u64) -> Turns {
        let mut turns = Turns::default();
        for (&job, part) in scheduler.active.iter().filter_map(|job| Some((job, scheduler.parts.get(job)?))) {
            if part.growth.held_back || part.has_too_many_stuck() {
                continue;
            }
            let heads: BinaryHeap<_> =
                part.heads().map(|place| head(place, scheduler.claims.since(job, place))).collect();
            let Some(&(precedence, ..)) = heads.peek() else { continue };
            let busy_slots =
                part.busy_slots + part.reserved_slots + scheduler.claims.slots_held_for(job, ticks);
            let last_lease = part.last_lease;
            turns.jobs.push(Reverse(Rank {
                precedence: Reverse(precedence),
                busy_slots,
                last_lease,
                job,
                heads: turns.heads.len(),
            }));
            turns.heads.push(heads);
        }
        turns
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn priorities(&self) -> impl Iterator<Item = i8> {
        self.heads.iter().flatten().map(|&((priority, _), ..)| priority)
    }

    pub fn first(&self) -> Option<Queue> {
        let Reverse(rank) = self.jobs.peek()?;
        Some(queue(rank.job, *self.heads[rank.heads].peek()?))
    }

    /// Moves the first queue past its head, which has started, been put aside, or had a worker kept for it.
    pub fn advance(&mut self, scheduler: &Scheduler, holds_slots: bool) {
        let Some(Queue { job, head, .. }) = self.first() else { return };
        let after = QueueKey { number: head.number + 1, ..head };
        let next = scheduler.parts.get(&job).and_then(|part| part.first_ready_from(after));
        let lease = holds_slots.then_some((head.slots, scheduler.leases_granted));
        self.replace_first(next.filter(|next| next.is_in_queue_of(&head)), lease);
    }

    /// The first queue gets no further turn.
    pub fn leave_out(&mut self) {
        self.replace_first(None, None);
    }

    pub fn into_queues(self) -> impl Iterator<Item = Queue> {
        let Turns { jobs, mut heads } = self;
        jobs.into_iter().flat_map(move |Reverse(rank)| {
            mem::take(&mut heads[rank.heads]).into_iter().map(move |head| queue(rank.job, head))
        })
    }

    fn replace_first(&mut self, next: Option<QueueKey>, lease: Option<(u32, u64)>) {
        let Some(mut first) = self.jobs.peek_mut() else { return };
        let Reverse(rank) = &mut *first;
        let heads = &mut self.heads[rank.heads];
        heads.pop();
        heads.extend(next.map(|place| head(place, None)));
        if let Some((slots, serial)) = lease {
            rank.busy_slots += u64::from(slots);
            rank.last_lease = serial;
        }
        match heads.peek() {
            Some(&(precedence, ..)) => rank.precedence = Reverse(precedence),
            None => _ = PeekMut::pop(first),
        }
    }
}
