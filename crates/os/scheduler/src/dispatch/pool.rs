//! What one entry's dispatch has to give out, and what it finds lacking.

use super::turns::Queue;
use crate::tables::{Need, Request, Scheduler, SearchId, Session};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tablestack_engine::System;
use tablestack_protocol::resources::Amounts;
use tablestack_protocol::{PartitionId, SessionId};

/// How many more tasks may be fetching their inputs than there are free slots.
const STAGING_AHEAD: u64 = 256;
/// How many tasks one entry takes from the queues for slots, for reserves, and from among the deferred.
pub(super) const TASKS_AN_ENTRY: usize = 16 << 10;
/// An entry that is eased takes its share of so many, which cost as much as a full entry's calls.
const TASKS_TO_EASE: usize = 2 << 10;
/// But it may always take so many.
const FEWEST_TASKS: usize = 16;

pub(super) fn tasks_this_entry(system: &System) -> usize {
    match system.header() {
        header if header.easing > 0 => header.eased(TASKS_TO_EASE).max(FEWEST_TASKS),
        _ => TASKS_AN_ENTRY,
    }
}

/// What a dispatch could not start.
#[derive(Default)]
pub(crate) struct Shortage {
    /// The queues that lack slots.
    pub(crate) queues: Vec<Queue>,
    /// Some of the searches that lack slots.
    pub(crate) searches: Vec<(SearchId, Need)>,
    pub(crate) kept: Vec<Kept>,
    /// The kept sessions whose [gaps](super::gaps) no task here has filled.
    pub(super) with_gaps: Vec<SessionId>,
    /// The sessions with slots that are [held](super::claims).
    pub(crate) holding: Vec<SessionId>,
    pub(super) earmarks: BTreeMap<SessionId, Earmark>,
    /// Whether the dispatch left slots free for tasks that are fetching their inputs, while more tasks were queued.
    pub(crate) staging: bool,
}

/// The memory and resources of one session that are set aside for tasks with [needs](super::needs).
#[derive(Default)]
pub(super) struct Earmark {
    pub amounts: Amounts,
    /// Whether one of those tasks waits for more to come free.
    pub is_gathering: bool,
}

/// A session that is kept for a wide task of this priority and width, and the slots that are free there so far.
pub(crate) struct Kept {
    pub(super) session: SessionId,
    pub(super) priority: i8,
    pub(super) width: u32,
    pub(super) free: u32,
}

/// One entry's dispatch, while it is under way.
pub(super) struct Dispatch {
    /// The sessions with free slots, emptiest first. Once those are gone, the sessions with room in their reserves.
    pub pool: Vec<Offer>,
    /// The priority of the last task for whose sake other partitions' wants were looked at, since the pool was made,
    /// and whether it had a claim.
    pub yielded_above: Option<(i8, bool)>,
    /// The lowest priority that wants slots, here or at another partition.
    pub lowest_priority: i8,
    /// The [rivals](super::needs) that have had no turn since the pool was made.
    pub rivals: Vec<Request>,
    /// The workers that go to other partitions once this pool has been used.
    pub promises: Vec<(SessionId, PartitionId)>,
    /// The [gaps](super::gaps) on the workers that are kept.
    pub gaps: Vec<Offer>,
    pub congested: Vec<PartitionId>,
    pub outruns_a_receiver: bool,
    pub shortage: Shortage,
}

/// A session with free slots, or with room in its reserve.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    pub session: SessionId,
    pub free: u32,
    pub capacity: u32,
    /// Its worker is set aside, and gets one task.
    pub is_trial: bool,
    /// Its worker is about to go to an [urgent](super::urgent) task, whose slots do not count as free.
    pub is_promised: bool,
}

impl Offer {
    /// Whether its worker may be sent to another partition's task of this width.
    pub fn may_be_claimed(&self, width: u32) -> bool {
        self.capacity >= width && !self.is_trial && !self.is_promised
    }
}

impl Shortage {
    pub(super) fn keeps(&self, session: SessionId) -> bool {
        self.kept.iter().any(|kept| kept.session == session) || self.holding.contains(&session)
    }
}

impl Dispatch {
    pub fn new(
        pool: Vec<Offer>,
        rivals: Vec<Request>,
        congested: Vec<PartitionId>,
        lowest_priority: i8,
    ) -> Dispatch {
        Dispatch {
            pool,
            yielded_above: None,
            lowest_priority,
            rivals,
            gaps: Vec::new(),
            promises: Vec::new(),
            congested,
            outruns_a_receiver: false,
            shortage: Shortage::default(),
        }
    }

    /// How many tasks may be fetching their inputs.
    pub fn staging_limit(&self) -> u64 {
        STAGING_AHEAD + self.pool.iter().map(|offer| u64::from(offer.free)).sum::<u64>()
    }

    pub fn take_slots(&mut self, position: usize, slots: u32) {
        let free = self.pool[position].free.saturating_sub(slots);
        self.pool[position].free = free;
        let emptier = self.pool[position + 1..].iter().take_while(|offer| offer.free > free).count();
        self.pool[position..=position + emptier].rotate_left(1);
        self.pool.pop_if(|offer| offer.free == 0);
    }

    pub fn hold(&mut self, position: usize, slots: u32) {
        self.shortage.holding.push(self.pool[position].session);
        self.take_slots(position, slots);
    }

    /// Gives a session nothing more, so that it comes free for a wide task.
    pub fn keep(&mut self, position: usize, priority: i8, width: u32) {
        let Offer { session, free, .. } = self.pool.remove(position);
        self.shortage.kept.push(Kept { session, priority, width, free });
    }
}

impl Scheduler {
    /// The sessions that have some `room`, those with the most first.
    pub(super) fn pool(&self, ticks: u64, room: impl Fn(&Session) -> u32) -> Vec<Offer> {
        let offer = |&(id, ref session): &(SessionId, Session)| {
            let free = room(session);
            let is_trial = || self.health.is_set_aside(id.worker);
            (free > 0).then(|| Offer {
                session: id,
                free,
                capacity: session.capacity,
                is_trial: is_trial(),
                is_promised: false,
            })
        };
        let mut pool: Vec<_> = self.available_sessions(ticks).filter_map(offer).collect();
        pool.sort_by_key(|offer| Reverse(offer.free));
        pool
    }
}
