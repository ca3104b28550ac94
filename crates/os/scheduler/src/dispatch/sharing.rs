//! Sharing slot time across partitions.
//!
//! While slots are contended, a partition tells the map partition a few times a second what each job holds. The answer
//! says who is ahead, and how many slots each team with a ceiling may hold here. A party that is ahead gets a
//! *handicap* in the [turns](super::turns), and the [balancer](super::balancer) moves workers to a job that is behind.
//!
//! While the map partition is down, the handicaps lapse and the allowances stay.

use crate::tables::{JobStanding, Part, Scheduler, Want};
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::mem;
use tablestack_engine::Txn;
use tablestack_jobs::{JobUse, Party, Standings, Used};
use tablestack_protocol::{JobId, PartitionId};

const REPORT_EVERY_TICKS: u64 = 2;
/// A report that is not answered within so many ticks may have been lost in an unsafe recovery.
const ANSWER_TICKS: u64 = 50;
/// Of the jobs that only wait, a report names so many of each owner. Any one of them shows that others are ahead.
const WAITING_JOBS_NAMED: usize = 4;
/// An asker is compared with so many of the jobs that hold slots here.
const JOBS_COMPARED: usize = 64;

impl Part {
    fn used(&self, job: JobId, slot_ticks: u64) -> JobUse {
        let ceiling = self.steering.terms.max_slots.unwrap_or(u32::MAX);
        let widths = self.heads().map(|head| head.slots).filter(|&slots| slots <= ceiling);
        let width = widths.max().filter(|_| !self.is_blocked()).unwrap_or(0);
        let queued = if width > 0 { self.queued() as u64 } else { 0 };
        JobUse {
            job,
            slot_ticks,
            busy: self.busy_slots,
            reserved: self.reserved_slots,
            queued,
            width,
            asks: Vec::new(),
        }
    }
}

impl Scheduler {
    pub(crate) fn report_use(&mut self, txn: &mut Txn) {
        if !txn.has_ticked() || !txn.format().has::<14>() {
            return;
        }
        for job in self.queues.jobs_with_slots().take_while(|_| self.sharing.has_named_jobs) {
            let busy = self.parts.get(&job).map_or(0, |part| part.busy_slots);
            *self.sharing.slot_ticks.entry(job).or_default() += busy * u64::from(txn.header().ticks);
        }
        let pause = if self.sharing.is_unanswered { ANSWER_TICKS } else { REPORT_EVERY_TICKS };
        if txn.ticks() < self.sharing.reported_at + pause {
            return;
        }
        if self.sharing.is_unanswered {
            let allowances = mem::take(&mut self.sharing.standings.allowances);
            self.adopt_standings(Standings { allowances, ..Standings::default() });
        }
        let is_contended = self.queues.levels.lowest_priority().is_some()
            || !self.balancer.requests.is_empty()
            || !self.sharing.standings.parties.is_empty()
            || self.queues.has_teams();
        let mut uses = if is_contended { self.uses() } else { Vec::new() };
        self.sharing.slot_ticks.clear();
        if txn.is_stalled(PartitionId::MAP) || uses.is_empty() && !self.sharing.owes_report() {
            return;
        }
        if txn.format().has::<15>() {
            self.add_asks(txn.ticks(), &mut uses);
        }
        self.sharing.reported_at = txn.ticks();
        self.sharing.is_unanswered = true;
        self.sharing.has_named_jobs = !uses.is_empty();
        txn.send(PartitionId::MAP, &Used(uses));
    }

    fn uses(&self) -> Vec<JobUse> {
        let slot_ticks = &self.sharing.slot_ticks;
        let waiting = self.queues.first_jobs(WAITING_JOBS_NAMED);
        let jobs = BTreeSet::from_iter(
            self.queues.jobs_with_slots().chain(waiting).chain(slot_ticks.keys().copied()),
        );
        let used =
            |job| Some(self.parts.get(&job)?.open()?.used(job, slot_ticks.get(&job).copied().unwrap_or(0)));
        jobs.into_iter().filter_map(used).collect()
    }

    pub(crate) fn on_standings(&mut self, standings: Standings) {
        self.sharing.is_unanswered = false;
        self.adopt_standings(standings);
    }

    fn adopt_standings(&mut self, standings: Standings) {
        let old = mem::replace(&mut self.sharing.standings, standings);
        for party in old.parties.keys().chain(self.sharing.standings.parties.keys()) {
            let (&Party::Job(job), handicap) = (party, self.sharing.of(party).handicap) else { continue };
            // A write would copy a part that a snapshot shares, or unfold one.
            if let Some(part) = self.parts.get_mut(&job)
                && part.open().is_some_and(|part| part.handicap != handicap)
            {
                part.handicap = handicap;
                self.queues.note_change(job);
            }
        }
    }

    pub(super) fn standing_of(&self, job: JobId) -> Option<Box<JobStanding>> {
        self.sharing.of_job(job, self.parts.get(&job)?).map(Box::new)
    }

    /// Whether another partition's want is for a job that is clearly ahead of this one.
    pub(super) fn is_ahead_of(&self, want: &Want, job: JobId) -> bool {
        JobStanding::compare(want.standing.as_deref(), self.standing_of(job).as_deref()) == Ordering::Greater
    }

    /// `Less` means that workers should go to the asker, whose job is behind one that has slots here and cannot get those
    /// by its turns. `Greater` means that they should stay for the `own` want.
    pub(super) fn compare_wants(&self, want: &Want, own: Option<&Want>) -> Ordering {
        let Some(theirs) = want.standing.as_deref() else { return Ordering::Equal };
        let part = self.parts.get(&theirs.job).and_then(|part| part.open());
        let has_turns_here = part.is_some_and(|part| part.queued() > 0 && self.room_of_team(part) > 0);
        let is_behind = |job| JobStanding::compare(Some(theirs), self.standing_of(job).as_deref()).is_lt();
        match JobStanding::compare(Some(theirs), own.and_then(|own| own.standing.as_deref())) {
            Ordering::Greater => Ordering::Greater,
            _ if !has_turns_here && self.queues.jobs_with_slots().take(JOBS_COMPARED).any(is_behind) => {
                Ordering::Less
            }
            _ => Ordering::Equal,
        }
    }

    /// The slots that must stay here for teams at their ceilings. Such a team wants no worker, but will fill each slot
    /// that its tasks free.
    pub(super) fn slots_for_allowances(&self) -> u64 {
        let allowed: u64 = self.sharing.standings.allowances.values().sum();
        allowed.min(self.sharing.usable_slots.unwrap_or(u64::MAX))
    }

    /// The most slots that the tasks of these jobs may take now.
    pub(super) fn room_of_jobs(&self, jobs: impl Iterator<Item = JobId>) -> u64 {
        jobs.filter_map(|job| self.parts.get(&job))
            .map(|part| self.room_of_team(part))
            .fold(0, u64::saturating_add)
    }
}
