//! What a partition asks of its teams' ceilings on slots.
//!
//! An allowance that lies unused is lost to the team's other tasks. Any free slot will do for a plain task, so those ask for
//! all that they could take. Wide tasks, and those with needs, may fit no worker. They ask for one task, and for more only
//! while they start. If they have had an allowance for a second and no worker has come, they *rest*, and get only what
//! nobody else wants.

use crate::tables::{Footprint, Part, QueueKey, Scheduler, Session, Stall};
use std::collections::BTreeMap;
use std::mem;
use tablestack_jobs::{Ask, JobUse, Urgency};
use tablestack_protocol::{JobId, Name, codec};

/// Tasks that have left their allowance unused for so many reports ask for one task only, or rest.
const STALLED_REPORTS: u32 = 5;
/// A rest lasts for the first of these, and for the task's part of the ceiling times the second, since its next try takes that part.
const REST_TICKS: (u64, u64) = (30, 600);
/// Resources may be few, so tasks that need any ask for at most so many times what their job holds.
const GROWTH: u64 = 3;

fn is_plain(head: QueueKey) -> bool {
    head.slots == 1 && !head.class.has_needs()
}

impl Part {
    /// The first tasks of its queues, if its team has a ceiling that lets them run.
    fn capped_heads(&self) -> impl Iterator<Item = QueueKey> {
        let ceiling = self.steering.terms.max_slots.filter(|_| !self.is_blocked());
        ceiling.into_iter().flat_map(|ceiling| self.heads().filter(move |head| head.slots <= ceiling))
    }
}

impl Scheduler {
    pub(super) fn add_asks(&mut self, ticks: u64, uses: &mut [JobUse]) {
        self.review_stalls(ticks, uses);
        let mut usable = 0;
        for it in uses {
            let Some(part) = self.parts.get(&it.job).and_then(|part| part.open()) else { continue };
            let job = it.job;
            it.asks.extend(part.capped_heads().flat_map(|head| self.asks_of(job, part, head)));
            let awake = it.asks.iter().filter(|ask| ask.urgency != Urgency::Resting);
            let held = part.steering.terms.max_slots.map_or(0, |_| it.busy + it.reserved);
            usable += held + awake.map(|ask| ask.slots).sum::<u64>();
        }
        self.sharing.usable_slots = Some(usable);
    }

    fn asks_of(&self, job: JobId, part: &Part, head: QueueKey) -> Vec<Ask> {
        let (width, own) = (head.slots, head.priority.0);
        let levels = part.levels.plain().filter(|&(priority, _)| priority <= own);
        if is_plain(head) {
            let ask = |(priority, slots)| Ask { urgency: Urgency::Priority(priority), slots, width };
            return levels.map(ask).collect();
        }
        let stall = self.sharing.stalls.get(&(part.steering.team.clone(), head.footprint()));
        let Stall { has_started, reports, rests_until, .. } = stall.copied().unwrap_or_default();
        let queued =
            if head.class.has_needs() { part.levels.with_needs() } else { levels.map(|it| it.1).sum() };
        let needs_resources = || !self.needs_at(job, head).amounts.resources.is_empty();
        let tasks = match has_started && reports < STALLED_REPORTS {
            true if needs_resources() => {
                queued.min(1 + GROWTH * (part.busy_slots + part.reserved_slots) / u64::from(width.max(1)))
            }
            true => queued,
            false => 1,
        };
        let urgency = if rests_until.is_some() { Urgency::Resting } else { Urgency::Priority(own) };
        vec![Ask { urgency, slots: tasks * u64::from(width), width }]
    }

    fn review_stalls(&mut self, ticks: u64, uses: &[JobUse]) {
        let mut lines = BTreeMap::<(Name, Footprint), Vec<(JobId, QueueKey, Option<QueueKey>)>>::new();
        for (job, part) in uses.iter().filter_map(|it| Some((it.job, self.parts.get(&it.job)?.open()?))) {
            for head in part.capped_heads().filter(|&head| !is_plain(head)) {
                let line = lines.entry((part.steering.team.clone(), head.footprint())).or_default();
                line.push((job, head, part.smallest(head.footprint())));
            }
        }
        let before = mem::take(&mut self.sharing.stalls);
        for (key, line) in lines {
            let (heads, (job, head, _)) = (codec::checksum(&codec::encode(&line)), line[0]);
            let Some(part) = self.parts.get(&job) else { continue };
            let lasts = |it: &&Stall| it.heads == heads && it.rests_until.is_none_or(|until| ticks < until);
            let mut stall = match before.get(&key).filter(lasts) {
                Some(&stall) if self.room_of_team(part) < head.slots.into() => stall,
                Some(&stall) => Stall { reports: stall.reports.saturating_add(1), ..stall },
                None => {
                    let has_started = before.get(&key).is_some_and(|it| it.heads != heads);
                    Stall { heads, has_started, ..Stall::default() }
                }
            };
            if stall.reports >= STALLED_REPORTS
                && stall.rests_until.is_none()
                && !self.gathers(ticks, job, head)
            {
                let ceiling = part.steering.terms.max_slots.unwrap_or(u32::MAX).max(1);
                let rest = REST_TICKS.0 + REST_TICKS.1 * u64::from(head.slots) / u64::from(ceiling);
                stall.rests_until = Some(ticks + rest);
            }
            self.sharing.stalls.insert(key, stall);
        }
    }

    /// Whether a worker here lacks only slots or memory for this task. The task needs its allowance to gather those.
    fn gathers(&self, ticks: u64, job: JobId, head: QueueKey) -> bool {
        let needs = self.needs_at(job, head);
        let has_resources = |session: &Session| {
            let free = session.free_amounts();
            needs.amounts.resources.iter().all(|(name, &count)| free.count(name) >= count)
        };
        self.available_sessions(ticks).any(|(id, session)| {
            session.capacity >= head.slots && self.is_equipped(*id, &needs) && has_resources(session)
        })
    }
}
