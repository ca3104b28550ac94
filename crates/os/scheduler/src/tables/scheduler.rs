//! All the scheduler's tables, and the ways to find a job's part or a worker's session in them.

use super::activity::Activity;
use super::balancer::Balancer;
use super::claims::Claims;
use super::empty_part::EmptyPart;
use super::file_turns::FileTurns;
use super::health::Health;
use super::part::Part;
use super::past::Past;
use super::queues::Queues;
use super::referrals::{Need, Referrals};
use super::relay::Relay;
use super::roster::{WorkerNames, named};
use super::session::{Lease, Session};
use super::sharing::Sharing;
use super::staged::Staged;
use super::task::{Pending, Task};
use super::waits::{Lack, Waits};
use super::worker_rows::{Presence, WorkerRow};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::borrow::Cow;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::OrBroken;
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::jobs::{JobMisuse, JobRefusal, Progress};
use tablestack_protocol::{
    JobId, LeaseId, PartitionId, Path, Refusal, SessionId, TaskNumber, Time, WorkerId, ensure,
};
use tablestack_tables::{Shared, Tables, Tree};

/// The scheduler's counters, and the state of its balancer.
#[derive(Clone, Default, Tables)]
pub struct Scheduler {
    #[tables(key(job))]
    pub parts: BTreeMap<JobId, Shared<Part>>,
    /// The jobs that have been announced to the partition, and have no rows on it.
    #[table(key(job))]
    pub empty_parts: Tree<JobId, EmptyPart, 170>,
    /// Each stay of a worker at the partition, with its slots and its leases.
    #[table(key(..))]
    pub sessions: Tree<SessionId, Session>,
    #[tables]
    pub staged: Staged,
    /// The workers that are at the partition, or were lately.
    #[table(name = "workers", key(worker))]
    pub worker_rows: Tree<WorkerId, WorkerRow, 26>,
    /// An index of `workers` by name.
    #[table(name = "worker_names", key(name, worker))]
    pub(crate) worker_row_names: WorkerNames,
    /// The ready tasks that are kept out of their queues until a tick, until an outbox has room, or until an input is within reach.
    #[table(name = "deferred_tasks", key(until, job, number))]
    #[since(12)]
    pub deferred: Tree<(Until, JobId, TaskNumber), ()>,
    #[tables]
    #[since(12)]
    pub queues: Queues,
    #[tables]
    pub claims: Claims,
    #[tables]
    pub referrals: Referrals,
    #[tables]
    pub file_turns: FileTurns,
    #[tables]
    pub health: Health,
    #[tables]
    #[since(12)]
    pub(crate) waits: Waits,
    #[tables]
    pub activity: Activity,
    #[column(flatten)]
    pub(crate) balancer: Balancer,
    /// The newest job that the map partition has announced or removed. An older one without a part was removed.
    pub(crate) newest_job: JobId,
    /// The jobs that may have news for the map partition.
    pub(crate) unreported: BTreeSet<JobId>,
    /// A worker's stay that began no later than this may have had a session here, and been forgotten since.
    pub(crate) worker_row_horizon: Time,
    /// How many tasks were parked for their inputs in this tick, and still are.
    pub(crate) staging: u32,
    /// How many jobs had tasks that were fetching their inputs, at the latest tick.
    pub(crate) fetching_jobs: u32,
    /// How many leases the partition has granted.
    pub(crate) leases_granted: u64,
    /// The tick at which the present leader was elected.
    #[since(14)]
    pub(crate) elected_at: u64,
    /// Until this tick, workers that have not found the present leader may only be waiting for their turn.
    #[since(14)]
    pub(crate) crowded_until: u64,
    /// The date of the last restore, and the newest job that its backup had.
    #[since(15)]
    pub(crate) restored: Option<(Time, JobId)>,
    /// The jobs whose temporary outputs wait for room in an outbox or among the parked transactions.
    #[table(key(job))]
    #[since(12)]
    pub(crate) paused_sweeps: Tree<JobId, ()>,
    /// The jobs that have taken earlier jobs' outputs for temporary ones, each with the first job that had the outputs,
    /// and a few paths at or below which they lay.
    #[table(key(job, taken_from), value(paths))]
    #[since(15)]
    pub(crate) takeovers: Tree<(JobId, JobId), Vec<Path>>,
    /// The jobs whose pins the partition has forwarded while partition 0 was down, or whose submission was resumed.
    #[table(key(job))]
    #[since(14)]
    pub(crate) relays: Tree<JobId, Relay>,
    #[tables]
    #[since(14)]
    pub past: Past,
    #[tables]
    #[since(14)]
    pub(crate) sharing: Sharing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Until {
    Tick(u64),
    /// Until the outbox to this partition has room.
    Room(PartitionId),
    /// Until this is within reach, or the task is to look at its inputs again.
    Found(Lack),
}

/// A job's part for changing, with the other tables that the fate of its tasks can touch. Passing this down saves each
/// step from looking the part up again.
pub(crate) struct PartMut<'a> {
    pub job: JobId,
    part: &'a mut Part,
    pub deferred: &'a mut Tree<(Until, JobId, TaskNumber), ()>,
    pub referrals: &'a mut Referrals,
    pub file_turns: &'a mut FileTurns,
    pub health: &'a mut Health,
    pub waits: &'a Waits,
    pub worker_rows: &'a Tree<WorkerId, WorkerRow, 26>,
}

impl std::ops::Deref for PartMut<'_> {
    type Target = Part;

    fn deref(&self) -> &Part {
        self.part
    }
}

impl std::ops::DerefMut for PartMut<'_> {
    fn deref_mut(&mut self) -> &mut Part {
        self.part
    }
}

impl Scheduler {
    /// A job's part for changing. Its tasks can get here before its announcement does. `None` means that the job has
    /// been removed, and its rows freed.
    pub(crate) fn edit_part(&mut self, job: JobId) -> Option<PartMut<'_>> {
        let Scheduler { parts, deferred, referrals, file_turns, health, waits, worker_rows, .. } = self;
        let part: &mut Part = match parts.entry(job) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let unannounced = || (job > self.newest_job).then(EmptyPart::default);
                entry.insert(Part::from(self.empty_parts.remove(&job).or_else(unannounced)?).into())
            }
        };
        if !part.unreported {
            part.unreported = true;
            self.unreported.insert(job);
        }
        self.queues.note_change(job);
        Some(PartMut { job, part, deferred, referrals, file_turns, health, waits, worker_rows })
    }

    /// Brings the job's entries in the queues up to date.
    pub(crate) fn list_job(&mut self, job: JobId) {
        self.queues.list(job, self.parts.get(&job).and_then(Shared::open));
    }

    /// `None` means that the job has been stopped or removed, so whatever has come for it is late.
    pub(crate) fn part_if_open(&mut self, job: JobId) -> Option<PartMut<'_>> {
        self.edit_part(job).filter(|part| part.is_open())
    }

    /// Like [`part_if_open`](Self::part_if_open), for news that a retry of a cancelled job will need.
    pub(crate) fn part_if_it_may_go_on(&mut self, job: JobId) -> Option<PartMut<'_>> {
        self.edit_part(job).filter(|part| part.may_go_on())
    }

    /// `None` means that the job has been removed, so whatever has come for it is late.
    pub(crate) fn part_unless_removed(&mut self, job: JobId) -> Option<PartMut<'_>> {
        self.edit_part(job).filter(|part| !part.removed)
    }

    /// A job's part for reading, unless the job has been removed.
    pub fn readable_part(&self, job: JobId) -> Option<Cow<'_, Part>> {
        match self.parts.get(&job) {
            Some(part) => (!part.removed).then_some(Cow::Borrowed(part)),
            None => Some(Cow::Owned(self.empty_parts.get(&job)?.clone().into())),
        }
    }

    pub(crate) fn is_open(&self, job: JobId) -> bool {
        self.parts.get(&job).is_some_and(|part| part.is_open())
    }

    /// A growing job's part for reading.
    pub(crate) fn growing_part(&self, job: JobId) -> Result<Cow<'_, Part>, Refusal> {
        let part = self.readable_part(job);
        let grows = part.as_ref().is_some_and(|part| part.growth.is_in_use());
        ensure(grows || job <= self.newest_job, Refusal::NotYet)?;
        let part = part.ok_or(JobRefusal::NoSuchJob)?;
        ensure(grows, JobMisuse::FromFile)?;
        Ok(part)
    }

    /// The parts that may have leases, ready tasks or messages: all that are neither folded nor removed.
    pub fn unfolded_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.values().filter_map(|part| part.open()).filter(|part| !part.removed)
    }

    /// The progress of each part that has not been removed. This unfolds none.
    pub fn progress_of_parts(&self) -> impl Iterator<Item = &Progress> {
        let parts = self.parts.values().filter(|part| !part.open().is_some_and(|part| part.removed));
        parts.map(|part| part.summary())
    }

    /// The progress of all jobs that there have ever been.
    pub fn all_time(&self) -> Progress {
        let mut all = self.activity.retired.clone();
        self.parts.values().for_each(|part| all.add(part.summary()));
        all
    }

    pub fn task(&self, job: JobId, number: TaskNumber) -> Option<&Task> {
        self.parts.get(&job)?.tasks.get(number)
    }

    /// The rows of a lease's task.
    pub(crate) fn leased_task(&self, lease: &Lease) -> Option<(&Part, &Task, &Pending)> {
        let part = self.parts.get(&lease.job).or_broken("a part outlives its leases")?;
        let (task, pending) = part.unfinished(lease.task)?;
        Some((part, task, pending))
    }

    /// `None` means that the lease has ended.
    pub fn lease(&self, id: SessionId, lease_id: LeaseId) -> Option<&Lease> {
        let session = self.sessions.get(&id)?;
        session.position(lease_id).map(|position| &session.leases[position])
    }

    /// Likewise.
    pub(crate) fn lease_mut(&mut self, id: SessionId, lease_id: LeaseId) -> Option<&mut Lease> {
        self.sessions.get_mut(&id)?.lease_mut(lease_id)
    }

    /// A session that this entry has found, or in which it has found a lease.
    #[track_caller]
    pub(crate) fn open_session_mut(&mut self, id: SessionId) -> Option<&mut Session> {
        self.sessions.get_mut(&id).or_broken("a session is not closed while a procedure works on it")
    }

    pub(crate) fn sessions_where(&self, wanted: impl Fn(&Session) -> bool) -> SmallVec<[SessionId; 8]> {
        self.sessions.iter().filter(|(_, session)| wanted(session)).map(|&(id, _)| id).collect()
    }

    pub fn sessions_of(&self, worker: WorkerId) -> impl Iterator<Item = &Session> {
        let sessions = self.sessions.iter_from(&SessionId { worker, stay: 0 });
        sessions.map_while(move |(id, session)| (id.worker == worker).then_some(session))
    }

    /// The sessions that may be given tasks, or sent on.
    pub(crate) fn available_sessions(&self, ticks: u64) -> impl Iterator<Item = &(SessionId, Session)> {
        let listening = self.sessions.iter().filter(move |(_, session)| session.is_listening(ticks));
        listening.filter(move |(id, _)| !self.health.awaits_trial(id.worker, ticks))
    }

    pub(crate) fn meets(&self, session: SessionId, need: &Need) -> bool {
        self.worker_rows.get(&session.worker).is_some_and(|worker_row| need.is_met_by(&worker_row.worker))
            && !self.health.is_set_aside(session.worker)
    }

    pub fn worker_rows_named<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (WorkerId, &'a WorkerRow)> {
        named(&self.worker_row_names, name).filter_map(|id| Some((id, self.worker_rows.get(&id)?)))
    }

    /// The rows of the worker that has or had this name, under all its names.
    pub fn incarnations_of<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (WorkerId, &'a WorkerRow)> {
        let (first_name, _) = Worker::split_name(name);
        let names = self.worker_row_names.iter_from(&(first_name.into(), WorkerId(0))).map(|(key, ())| key);
        let alike = names.take_while(move |(other, _)| other.starts_with(first_name));
        let own = alike.filter(move |(other, _)| Worker::split_name(other).0 == first_name);
        own.filter_map(|(_, id)| Some((*id, self.worker_rows.get(id)?)))
    }

    /// Notes how a stay has ended, unless the worker has begun a later stay here.
    pub(crate) fn note_presence(&mut self, id: SessionId, presence: Presence) {
        if let Some(worker_row) =
            self.worker_rows.get_mut(&id.worker).filter(|worker_row| worker_row.stay == id.stay)
        {
            worker_row.presence = presence;
        }
    }

    /// Whether no task runs or waits its turn, and no worker is on its way out.
    pub(crate) fn is_idle(&self) -> bool {
        self.unreported.is_empty()
            && self.queues.jobs().next().is_none()
            && self.deferred.is_empty()
            && self.waits.rows.is_empty()
            && self.waits.rechecks.is_empty()
            && self.referrals.is_empty()
            && self.paused_sweeps.is_empty()
            && !self.sharing.owes_report()
            && self.file_turns.is_idle()
            && self.sessions.iter().all(|(_, session)| session.leases.is_empty() && !session.draining)
    }
}
