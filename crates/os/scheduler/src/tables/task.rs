//! A task's row.

use super::bag::Bag;
use super::failures::Failures;
use super::lapse::Lapse;
use super::waits::Lack;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tablestack_engine::System;
use tablestack_files::Trail;
use tablestack_protocol::exchange::{Probation, Worked};
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::limits::{MAX_LOSSES, POISON_LOSSES};
use tablestack_protocol::resources::Needs;
use tablestack_protocol::steering::Steering;
use tablestack_protocol::tasks::{Spec, TaskRefs, TaskState, Terms};
use tablestack_protocol::{Format, Name, PartitionId, Since, TaskNumber, TaskRef, Time, WorkerId};
use tablestack_tables::{Cell, Column, Kind, Row};
use triomphe::Arc;

/// A probation lasts for this long, and for four times the longest attempt that was lost.
const LEAST_PROBATION_MS: u32 = 5_000;

/// Tens of millions of these rows stay after their tasks end, so what only an unfinished task needs is in [`Pending`].
#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub struct Task {
    /// Its id. It is empty while the task has only been mentioned by others.
    pub id: Name,
    /// Its state. A waiting or ready task of a stopped job keeps that state here.
    pub state: TaskState,
    /// The slots that it occupies.
    pub slots: u32,
    /// How many attempts it has begun.
    pub attempts: u32,
    /// The worker of its last lease, if `leased_at` is set.
    pub worker: WorkerId,
    /// The task that the worker of its first lease had started before.
    pub(crate) previous: TaskNumber,
    /// When its last prerequisite so far was met. The start of 1970 means never, here and in the next two.
    pub ready_at: Time,
    /// When its last lease was granted.
    pub leased_at: Time,
    /// The microseconds from then until its work began.
    pub(crate) waited: Lapse,
    /// The microseconds for which that work went on.
    pub(crate) ran: Lapse,
    /// When its end was recorded.
    pub finished_at: Time,
    #[column(flatten)]
    pub fate: Fate,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fate {
    Unmentioned,
    /// Shared, so that copying a page does not copy every specification.
    Pending(Arc<Pending>),
    /// The two numbers are all that is kept of the specification. They and the flag lie in what would be padding.
    Done {
        result: [u8; 32],
        priority: i8,
        retries: u32,
        #[serde(with = "Since::<15>")]
        is_unprompted: bool,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub struct Pending {
    #[column(flatten)]
    pub spec: Spec,
    /// The tasks that come after it. `further_followers` has any beyond the first 1,024.
    pub followers: TaskRefs,
    /// How many of the tasks that it comes after are done.
    pub satisfied: u32,
    /// How many messages have arrived for it.
    pub arrived: u32,
    /// How many of those its steps have consumed.
    pub consumed: u32,
    /// The open bag, with the messages that arrived last.
    #[column(secret)]
    pub(crate) bag: Bag,
    /// What its walks have seen of the paths that it reads.
    #[serde(with = "Since::<12>")]
    pub trails: Box<[Trail]>,
    /// Whether it has waited for the names of its inputs before.
    pub has_fetched: bool,
    /// Whether its `ready_at` is when it was saved or retried, and not when a prerequisite was done.
    #[serde(with = "Since::<15>")]
    pub is_unprompted: bool,
    /// The priority that it was submitted with, once its job's steering has given it another.
    #[serde(with = "Since::<15>")]
    pub asked_priority: Option<i8>,
    /// The fields that few tasks need: those for steps, failures and withdrawal.
    #[column(flatten)]
    pub history: Option<Box<History>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, Row)]
pub struct History {
    /// The state that its last step left.
    #[column(secret)]
    pub step_state: Bytes,
    /// Whether its last lease ended in a step, so that the next one is the same attempt.
    pub stepped: bool,
    /// How many attempts have failed and used a retry.
    pub failures: u32,
    /// The nodes on which it has failed, and who is blamed.
    pub failed: Failures,
    /// How many workers have died while they ran it, less those that a probation has forgiven.
    pub losses: u8,
    /// The most milliseconds for which it had run when its worker was lost.
    pub longest_lost_ms: u32,
    /// Workers that were lost in an outage or before its last probation began, and do not add up to a loss yet.
    pub outages: u8,
    /// Whether it has been left in a reserve, by a worker that died or found no slots for it. It is not reserved again.
    pub stranded: bool,
    /// A digest of what it read from the partition that gave it no bytes, when it was last given back for that.
    pub tried_in_vain: Option<u32>,
    /// How often there was no room for its effects.
    pub postponed: u8,
    /// Why its last attempt failed, or why it was skipped.
    pub error: Option<Name>,
    /// Whether it is to have no further attempt.
    pub withdrawn: bool,
    /// The round in which it became unable to start, and the failed task that is to blame.
    pub doomed: Option<(u32, Name)>,
    /// The round in which it failed or was skipped.
    pub ended_in: u32,
    /// Whether it was withdrawn by `task cancel`. It then counts as cancelled where it would count as skipped.
    #[serde(with = "Since::<12>")]
    pub cancelled: bool,
    /// What it last had to wait for, of all that it reads.
    #[serde(with = "Since::<12>")]
    pub lacked: Option<Lack>,
    /// Whether it is kept from starting, as by `scontrol hold`.
    #[serde(with = "Since::<14>")]
    pub held: bool,
}

impl Default for Task {
    fn default() -> Task {
        Task {
            id: Name::default(),
            state: TaskState::Waiting,
            slots: 0,
            attempts: 0,
            worker: WorkerId::default(),
            previous: 0,
            ready_at: Time::default(),
            leased_at: Time::default(),
            waited: Lapse::default(),
            ran: Lapse::default(),
            finished_at: Time::default(),
            fate: Fate::Unmentioned,
        }
    }
}

impl Task {
    /// The row by which SQL shows a task that is still on its way to its partition.
    pub fn arriving(task: NamedTask, state: TaskState) -> Task {
        let NamedTask { id, slots, priority, retries, after, work, needs, terms, .. } = task;
        let after = after.iter().collect::<BTreeSet<_>>().len() as u32;
        let pending = Pending {
            spec: Spec { priority, retries, after, work, needs, terms, ..Spec::default() },
            ..Pending::default()
        };
        Task { id, slots, state, fate: Fate::Pending(Arc::new(pending)), ..Task::default() }
    }

    /// Whether this is a row at all. A page of the array is filled up with tasks that nobody has mentioned.
    pub fn is_mentioned(&self) -> bool {
        !matches!(self.fate, Fate::Unmentioned)
    }

    pub fn is_defined(&self) -> bool {
        !self.id.is_empty()
    }

    /// When the work of its last lease began. Until the worker has said, this is when the lease got its slots.
    pub fn started_at(&self) -> Option<Time> {
        Some(self.leased_at.after(self.waited.get()?))
    }

    /// When that work ended, and left its slots.
    pub fn ended_at(&self) -> Option<Time> {
        Some(self.started_at()?.after(self.ran.get()?))
    }

    /// When the prerequisite for which it waited last was done. A task from before format 15 may have waited for none.
    pub fn prompted_at(&self) -> Option<Time> {
        let is_unprompted = match &self.fate {
            Fate::Unmentioned => true,
            Fate::Pending(pending) => pending.is_unprompted,
            Fate::Done { is_unprompted, .. } => *is_unprompted,
        };
        (!is_unprompted).then_some(self.ready_at)
    }

    /// It could not have been ready before `now`, though no prerequisite was done then.
    pub(crate) fn begin_to_wait(&mut self, now: Time) {
        self.ready_at = now;
        if let Some(pending) = self.pending_mut() {
            pending.is_unprompted = Format::in_force().has::<15>();
        }
    }

    /// One of its prerequisites was done `at` that time.
    pub(crate) fn prompt(&mut self, at: Time) {
        if at >= self.ready_at {
            self.ready_at = at;
            self.pending_mut().into_iter().for_each(|pending| pending.is_unprompted = false);
        }
    }

    /// Its lease holds slots from `now` on.
    pub(crate) fn take_slots(&mut self, now: Time) {
        self.state = TaskState::Running;
        self.waited = Lapse::of(now.since(self.leased_at));
    }

    pub(crate) fn note_work(&mut self, Worked { started_at, micros, .. }: Worked) {
        self.waited = Lapse::of(started_at.since(self.leased_at));
        // A long wait is rounded down. A start that is too early would overlap the slot's last task, so the lease moves.
        self.leased_at = self.leased_at.max(started_at.before(self.waited.get().unwrap_or_default()));
        self.ran = Lapse::of(Duration::from_micros(micros));
    }

    pub(crate) fn forget_work(&mut self) {
        self.waited = Lapse::default();
        self.ran = Lapse::default();
    }

    /// Whether it has a lease, with slots or in a reserve.
    pub fn is_leased(&self) -> bool {
        matches!(self.state, TaskState::Reserved | TaskState::Running)
    }

    /// A task under which a worker may have died takes slots at once, so that the next such death counts against it.
    /// So does one that runs once, since nobody knows whether a dead worker had begun what was in its reserve.
    pub(crate) fn may_be_reserved(&self) -> bool {
        !self.terms().runs_once
            && self.history().is_none_or(|history| !history.stranded && history.losses == 0)
    }

    pub(crate) fn terms(&self) -> Terms {
        self.pending().map_or_else(Terms::default, |pending| pending.spec.terms)
    }

    pub(crate) fn has_ended(&self) -> bool {
        matches!(self.state, TaskState::Done | TaskState::Failed | TaskState::Skipped)
    }

    /// The round in which it failed or was skipped, unless it has been revived since.
    pub(crate) fn given_up_in(&self) -> Option<u32> {
        matches!(self.state, TaskState::Failed | TaskState::Skipped)
            .then(|| Some(self.history()?.ended_in))?
    }

    /// Whether it is a poison task: so many workers have died while running it that it may be what kills them.
    pub(crate) fn is_poison(&self) -> bool {
        self.history().is_some_and(|history| history.losses >= POISON_LOSSES)
    }

    pub(crate) fn probation(&self) -> Option<Probation> {
        let history = self.history().filter(|_| self.is_poison())?;
        let millis = history.longest_lost_ms.saturating_mul(4).saturating_add(LEAST_PROBATION_MS);
        Some(Probation { millis, is_last: history.losses >= MAX_LOSSES - 1 })
    }

    pub(crate) fn last_probation(&self) -> Option<Probation> {
        self.probation().filter(|probation| probation.is_last)
    }

    /// A number that differs each time that the task is tried, also if it was returned and so has had no more attempts.
    pub(crate) fn draw(&self, system: &System) -> u64 {
        let ticks = if self.is_poison() { system.ticks() } else { 0 };
        u64::from(self.attempts) + ticks
    }

    /// The failed task that is to blame for this one having failed or been skipped.
    pub(crate) fn culprit(&self) -> Name {
        match self.history().and_then(|history| history.doomed.as_ref()) {
            Some((_, cause)) if self.state == TaskState::Skipped => cause.clone(),
            _ => self.id.clone(),
        }
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.history().is_some_and(|history| history.withdrawn)
    }

    pub(crate) fn is_held(&self) -> bool {
        self.history().is_some_and(|history| history.held)
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.history().is_some_and(|history| history.cancelled)
    }

    pub fn pending(&self) -> Option<&Pending> {
        match &self.fate {
            Fate::Pending(pending) => Some(pending),
            _ => None,
        }
    }

    /// Whether a snapshot shares what is pending, so that a change would copy it.
    pub(crate) fn is_shared(&self) -> bool {
        matches!(&self.fate, Fate::Pending(pending) if !pending.is_unique())
    }

    pub fn result(&self) -> Option<[u8; 32]> {
        if let Fate::Done { result, .. } = self.fate { Some(result) } else { None }
    }

    pub fn priority(&self) -> i8 {
        match &self.fate {
            Fate::Unmentioned => 0,
            Fate::Pending(pending) => pending.spec.priority,
            Fate::Done { priority, .. } => *priority,
        }
    }

    /// The priority that its job's steering says, unless it has that.
    pub(crate) fn new_priority(&self, steering: &Steering) -> Option<i8> {
        let Pending { asked_priority, spec, .. } = self.pending()?;
        Some(steering.priority_for(asked_priority.unwrap_or(spec.priority))).filter(|&it| it != spec.priority)
    }

    /// Gives it that priority. It must be in no queue or search.
    pub(crate) fn follow(&mut self, steering: &Steering) {
        if let Some(priority) = self.new_priority(steering)
            && let Some(pending) = self.pending_mut()
        {
            if Format::in_force().has::<15>() {
                pending.asked_priority.get_or_insert(pending.spec.priority);
            }
            pending.spec.priority = priority;
        }
    }

    /// A task that is done has none.
    pub fn needs(&self) -> &Needs {
        self.pending().map_or(Needs::NONE, |pending| &pending.spec.needs)
    }

    pub fn retries(&self) -> u32 {
        match &self.fate {
            Fate::Unmentioned => 0,
            Fate::Pending(pending) => pending.spec.retries,
            Fate::Done { retries, .. } => *retries,
        }
    }

    /// `None` if it is done.
    pub(crate) fn pending_mut(&mut self) -> Option<&mut Pending> {
        if let Fate::Unmentioned = self.fate {
            self.fate = Fate::Pending(Arc::default());
        }
        match &mut self.fate {
            Fate::Pending(pending) => Some(Arc::make_mut(pending)),
            _ => None,
        }
    }

    pub(crate) fn history(&self) -> Option<&History> {
        self.pending()?.history.as_deref()
    }

    pub(crate) fn history_mut(&mut self) -> Option<&mut History> {
        Some(self.pending_mut()?.history.get_or_insert_default())
    }
}

impl Pending {
    /// Whether it has what it needs for its next lease.
    pub(crate) fn can_start(&self) -> bool {
        let has_mail =
            self.arrived >= self.spec.messages || (self.spec.in_steps && self.arrived > self.consumed);
        self.satisfied >= self.spec.after && has_mail
    }

    /// How many unconsumed messages the task has, leaving out any beyond those it expects. Only an invalid job sends
    /// more.
    pub(crate) fn unread(&self) -> u32 {
        self.arrived.min(self.spec.messages).saturating_sub(self.consumed)
    }

    /// Everything that waits for it, but for its [further followers](super::followers).
    pub(crate) fn dependants(&self) -> impl Iterator<Item = &TaskRef> + Clone {
        self.followers.iter().chain(&self.spec.receivers)
    }

    /// The partition of each dependant. From format 14 on, a run of messages to one task counts once.
    pub(crate) fn dependants_places(&self, format: Format) -> impl Iterator<Item = PartitionId> + Clone {
        let (mut last, counts_repeats) = (None, !format.has::<14>());
        self.dependants()
            .filter(move |&task| last.replace(task) != Some(task) || counts_repeats)
            .map(|task| task.partition)
    }
}

/// A result, and then the columns of what is pending, which begin with the priority and the retries.
impl Row for Fate {
    const WIDTH: usize = 1 + Pending::WIDTH;

    fn columns() -> Vec<Column> {
        let result = Column { name: "result", kind: Kind::Text, doc: "Its result, once it is done." };
        [vec![result], Pending::columns()].concat()
    }

    fn cell(&self, column: usize) -> Cell {
        match (self, column) {
            (Fate::Done { result, .. }, 0) => Cell::of(result),
            (Fate::Done { priority, .. }, 1) => Cell::of(priority),
            (Fate::Done { retries, .. }, 2) => Cell::of(retries),
            (Fate::Pending(pending), 1..) => pending.cell(column - 1),
            _ => Cell::Null,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_is_exact_however_long_after_its_lease() {
        for waited in [0, 287, 86_400_000_287, 8_640_000_999_999] {
            let (leased_at, started_at) = (Time(1_000), Time(1_000 + waited));
            let mut task = Task { leased_at, ..Task::default() };
            task.note_work(Worked { started_at, micros: 5, usage: None, input_bytes: 0 });
            assert_eq!(task.started_at(), Some(started_at));
            assert!(task.leased_at.since(leased_at) < Duration::from_secs(1));
        }
    }
}
