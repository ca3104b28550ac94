//! All jobs' [queues](super::queue), in the order in which they get turns.
//!
//! This is an index of the jobs' parts. Whatever changes a part notes its job, and only such jobs are listed anew. So a
//! job that only waits costs nothing. The queues of one footprint lie together, so a dispatch passes over all of them at once
//! if the footprint fits no worker.

use super::levels::Levels;
use super::part::Part;
use super::queue::{Class, Footprint, QueueKey};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::iter::successors;
use std::mem;
use tablestack_protocol::jobs::Owner;
use tablestack_protocol::{JobId, Name, PartitionId, Since};
use tablestack_tables::{Row, Tables, Tree};

/// The totals of the ready queues.
#[derive(Clone, Default, Tables)]
#[variables(name = "queue_totals")]
pub struct Queues {
    /// Each job's queues of ready tasks. Those of one footprint and owner are in the order of their turns.
    #[table(name = "queues", key(..))]
    rows: Tree<QueueRow, ()>,
    /// The smallest task of each queue whose tasks need memory.
    #[table(name = "queue_sizes", key(slots, class, priority, job))]
    sizes: Tree<(u32, Class, Reverse<i8>, JobId), ()>,
    /// The jobs that have ready tasks or leases, and what `queues` lists of them.
    #[table(name = "queued_jobs", key(job))]
    jobs: Tree<JobId, Listing, 36>,
    /// What each owner of such jobs holds in all.
    #[table(name = "owner_shares", key(owner))]
    owners: Tree<Owner, Holdings>,
    /// The jobs that depend on more than their own rows: they are fetching inputs, have sent to a jammed mailbox, or have
    /// more queues than a dispatch looks at.
    #[table(name = "watched_jobs", key(job))]
    watched: Tree<JobId, ()>,
    /// How many tasks of each priority are queued, and may start.
    pub(crate) levels: Levels,
    /// The jobs that have changed since they were listed.
    changed: BTreeSet<JobId>,
    /// The partitions that were congested at the latest dispatch.
    pub(crate) congested: Vec<PartitionId>,
    /// What each team of the jobs in `queued_jobs` holds in all.
    #[table(name = "team_shares", key(team))]
    #[since(14)]
    teams: Tree<Name, Holdings>,
}

/// A queue's place in line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
pub(crate) struct QueueRow {
    #[column(flatten)]
    pub footprint: Footprint,
    /// The job's owner.
    pub owner: Owner,
    /// The priority of the queue's first task.
    pub priority: Reverse<i8>,
    /// The slots that the job holds, and the serial number of its latest lease.
    pub share: Share,
    /// The job.
    pub job: JobId,
}

/// What a job or an owner has had. The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Share {
    pub slots: u64,
    pub last_lease: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
struct Listing {
    /// The job's owner.
    owner: Owner,
    /// The slots that the job holds, and the serial number of its latest lease.
    share: Share,
    /// The footprint of each queue, and the priority of its first task.
    heads: Vec<(Footprint, Reverse<i8>)>,
    /// The slots, class and priority of each queue's smallest task.
    sizes: Vec<(u32, Class, Reverse<i8>)>,
    /// How many tasks of each priority are queued, and may start.
    levels: Levels,
    /// The job's team.
    #[serde(with = "Since::<14>")]
    team: Name,
    /// How many of the slots in its share are only a handicap.
    #[serde(with = "Since::<14>")]
    handicap: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
struct Holdings {
    /// How many jobs it has in `queued_jobs`.
    jobs: u32,
    /// The slots that they hold, and the serial number of their latest lease.
    share: Share,
}

impl Share {
    pub fn of(part: &Part) -> Share {
        Share { slots: part.busy_slots + part.reserved_slots + part.handicap, last_lease: part.last_lease }
    }
}

impl Listing {
    fn of(part: &Part) -> Option<Listing> {
        let mut listing = Listing { owner: part.owner, share: Share::of(part), ..Listing::default() };
        (listing.team, listing.handicap) = (part.steering.team.clone(), part.handicap);
        if !part.is_blocked() {
            listing.heads.extend(part.heads().map(|head| (head.footprint(), head.priority)));
            let footprints =
                listing.heads.iter().map(|&(footprint, _)| footprint).filter(|it| it.class.has_memory());
            let smallest = footprints.filter_map(|footprint| part.smallest(footprint));
            listing.sizes.extend(smallest.map(|place| (place.slots, place.class, place.priority)));
            listing.levels = part.levels.clone();
        }
        (part.queued() > 0 || part.leases > 0).then_some(listing)
    }

    fn held(&self) -> u64 {
        self.share.slots - self.handicap
    }

    fn rows(&self, job: JobId) -> Vec<QueueRow> {
        let Listing { owner, share, .. } = *self;
        self.heads
            .iter()
            .map(|&(footprint, priority)| QueueRow { footprint, owner, priority, share, job })
            .collect()
    }

    fn sizes(&self, job: JobId) -> Vec<(u32, Class, Reverse<i8>, JobId)> {
        self.sizes.iter().map(|&(slots, class, priority)| (slots, class, priority, job)).collect()
    }
}

/// Touches only the keys that differ. Both lists are sorted.
fn replace<K: Ord + Clone + Serialize + serde::de::DeserializeOwned>(
    tree: &mut Tree<K, ()>,
    old: &[K],
    new: &[K],
) {
    new.iter().filter(|key| old.binary_search(key).is_err()).for_each(|key| _ = tree.insert(key.clone(), ()));
    old.iter().filter(|key| new.binary_search(key).is_err()).for_each(|key| _ = tree.remove(key));
}

/// Moves a job's slots from the holdings that its `old` listing was part of to those of its `new` one.
fn recount<K: Ord + Clone + Serialize + serde::de::DeserializeOwned>(
    tree: &mut Tree<K, Holdings>,
    old: Option<&Listing>,
    new: Option<&Listing>,
    key: impl Fn(&Listing) -> Option<&K>,
) {
    if let Some((listing, key)) = new.zip(new.and_then(&key)) {
        let holdings = tree.get_or_insert_with(key, Holdings::default);
        holdings.jobs += 1;
        holdings.share.slots += listing.held();
        holdings.share.last_lease = holdings.share.last_lease.max(listing.share.last_lease);
    }
    if let Some((listing, key)) = old.zip(old.and_then(&key))
        && let Some(holdings) = tree.get_mut(key)
    {
        holdings.jobs -= 1;
        holdings.share.slots -= listing.held();
        if holdings.jobs == 0 {
            tree.remove(key);
        }
    }
}

impl Queues {
    pub(crate) fn note_change(&mut self, job: JobId) {
        self.changed.insert(job);
    }

    /// The caller must [list](Queues::list) them.
    pub(crate) fn take_changed(&mut self) -> BTreeSet<JobId> {
        mem::take(&mut self.changed)
    }

    /// Brings all that is listed of a job up to date. It has no `part` if that is folded or gone.
    pub(crate) fn list(&mut self, job: JobId, part: Option<&Part>) {
        let watches = |part: &Part| {
            part.is_open() && part.fetching > 0
                || part.queued() > 0 && part.growth.jammed.is_some()
                || part.kinds.exceed_window()
        };
        match (part.is_some_and(watches), self.watched.contains(&job)) {
            (true, false) => _ = self.watched.insert(job, ()),
            (false, true) => _ = self.watched.remove(&job),
            _ => {}
        }
        let (old, new) = (self.jobs.get(&job), part.and_then(Listing::of));
        if old == new.as_ref() {
            return;
        }
        let nothing = Listing::default();
        let [before, after] = [old, new.as_ref()].map(|listing| listing.unwrap_or(&nothing));
        replace(&mut self.rows, &before.rows(job), &after.rows(job));
        replace(&mut self.sizes, &before.sizes(job), &after.sizes(job));
        self.levels.replace(&before.levels, &after.levels);
        recount(&mut self.owners, old, new.as_ref(), |listing| Some(&listing.owner));
        recount(&mut self.teams, old, new.as_ref(), |listing| {
            Some(&listing.team).filter(|it| !it.is_empty())
        });
        match new {
            Some(listing) => self.jobs.insert(job, listing),
            None => self.jobs.remove(&job),
        };
    }

    /// The jobs that have ready tasks or leases.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs.iter().map(|&(job, _)| job)
    }

    pub(crate) fn watched(&self) -> impl Iterator<Item = JobId> {
        self.watched.iter().map(|&(job, ())| job)
    }

    pub(crate) fn share_of(&self, owner: Owner) -> Share {
        self.owners.get(&owner).map_or(Share::default(), |holdings| holdings.share)
    }

    pub(crate) fn has_teams(&self) -> bool {
        !self.teams.is_empty()
    }

    /// The slots that a team's jobs hold. `held` says what a job holds that has changed since it was listed.
    pub(crate) fn held_by_team(&self, team: &Name, held: impl Fn(JobId) -> u64) -> u64 {
        let listed = match self.teams.get(team) {
            Some(holdings) => holdings.share.slots,
            None if team.is_empty() => {
                let all: u64 = self.owners.iter().map(|(_, it)| it.share.slots).sum();
                all.saturating_sub(self.teams.iter().map(|(_, it)| it.share.slots).sum())
            }
            None => 0,
        };
        let changed = self.changed.iter().filter_map(|job| Some((*job, self.jobs.get(job)?)));
        changed
            .filter(|(_, it)| it.team == *team)
            .fold(listed, |sum, (job, it)| (sum + held(job)).saturating_sub(it.held()))
    }

    pub(crate) fn jobs_with_slots(&self) -> impl Iterator<Item = JobId> {
        self.jobs.iter().filter(|(_, listing)| listing.held() > 0).map(|&(job, _)| job)
    }

    /// Up to so many jobs of each footprint and owner, in the order of their turns.
    pub(crate) fn first_jobs(&self, count: usize) -> impl Iterator<Item = JobId> {
        let line = move |first| successors(Some(first), |&row| self.behind(row)).take(count);
        self.firsts().flat_map(line).map(|row| row.job)
    }

    /// The first row of each footprint and owner.
    pub(crate) fn firsts(&self) -> impl Iterator<Item = QueueRow> {
        let share = Share { slots: u64::MAX, last_lease: u64::MAX };
        successors(self.rows.first().map(|&(first, ())| first), move |&first| {
            Some(self.rows.iter_from(&QueueRow { priority: Reverse(i8::MIN), share, ..first }).next()?.0)
        })
    }

    /// The next row of the same footprint and owner.
    pub(crate) fn behind(&self, row: QueueRow) -> Option<QueueRow> {
        let &(next, ()) = self.rows.iter_from(&row).find(|(other, ())| *other != row)?;
        ((next.footprint, next.owner) == (row.footprint, row.owner)).then_some(next)
    }

    /// The job that was listed with the smallest task of this footprint, and that task's place but for its number.
    pub(crate) fn smallest(&self, footprint: Footprint) -> Option<(JobId, QueueKey)> {
        let first = (footprint.slots, footprint.class, Reverse(i8::MAX), JobId(0));
        let &((slots, class, priority, job), ()) = self.sizes.iter_from(&first).next()?;
        Some((job, QueueKey { priority, slots, class, number: 0 }))
            .filter(|(_, it)| it.footprint() == footprint)
    }

    pub(crate) fn rows(&self) -> usize {
        self.rows.len()
            + self.sizes.len()
            + self.jobs.len()
            + self.owners.len()
            + self.teams.len()
            + self.watched.len()
    }

    /// Whether it says just what the parts do. It need not while some job has yet to be listed anew.
    pub(crate) fn agrees_with<'a>(&self, parts: impl Iterator<Item = (JobId, &'a Part)>) -> bool {
        let mut fresh = Queues::default();
        parts.for_each(|(job, part)| fresh.list(job, Some(part)));
        let slots = |(owner, holdings): &(Owner, Holdings)| (*owner, holdings.jobs, holdings.share.slots);
        let of_team = |(team, it): &(Name, Holdings)| (team.clone(), it.jobs, it.share.slots);
        !self.changed.is_empty()
            || self.rows.iter().eq(fresh.rows.iter())
                && self.sizes.iter().eq(fresh.sizes.iter())
                && self.jobs.iter().eq(fresh.jobs.iter())
                && self.watched().eq(fresh.watched())
                && self.owners.iter().map(slots).eq(fresh.owners.iter().map(slots))
                && self.teams.iter().map(of_team).eq(fresh.teams.iter().map(of_team))
                && self.levels == fresh.levels
    }
}
