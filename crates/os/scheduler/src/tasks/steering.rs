//! A part follows its job's steering: it pauses, takes another priority, or opens again after it was cancelled.
//!
//! A cancelled part keeps counting what its tasks wait for, but forgets where the ready ones stood in line. A retry
//! comes only when its last lease has ended, and puts all of those back.

use crate::context::Context;
use crate::tables::{Need, Part, PartMut, QueueKey, Scheduler, Task, Until};
use serde::{Deserialize, Serialize};
use std::mem;
use tablestack_engine::{Handle, Message, Query, Sender, System, Txn};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::SCHEDULER;
use tablestack_protocol::steering::{AwaitSteering, Steering};
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{JobId, Refusal, TaskNumber, ensure};

const ROWS_A_STEP: usize = 4096;
/// A paused job's task that must avoid some nodes is in no queue of the job. It comes up again after so many ticks.
const PAUSED_TICKS: u64 = 10;

/// The next step of a pass over a part's tasks, which a partition sends to itself. It is since format 14.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SteeringStep {
    Rank { job: JobId, from: TaskNumber },
    Reopen(JobId),
}

impl Message for SteeringStep {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 7;
}

impl Handle<Scheduler> for SteeringStep {
    fn handle(self, scheduler: &mut Scheduler, Context { txn, .. }: Context, _: Sender) {
        let (SteeringStep::Rank { job, .. } | SteeringStep::Reopen(job)) = self;
        let Some(mut part) = scheduler.part_if_open(job) else { return };
        match self {
            SteeringStep::Rank { from, .. } => part.rank_some(txn, from),
            SteeringStep::Reopen(_) => part.reopen_some(txn),
        }
    }
}

impl Query<Scheduler> for AwaitSteering {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<(), Refusal> {
        let is_behind = match scheduler.readable_part(self.job) {
            Some(part) => {
                part.is_open()
                    && (part.steering.version < self.version || part.steering.paused && part.reservations > 0)
            }
            None => self.job > scheduler.newest_job,
        };
        ensure(!is_behind, Refusal::NotYet)
    }
}

impl Scheduler {
    pub(crate) fn steer(&mut self, txn: &mut Txn, job: JobId, steering: Steering) {
        let Some(mut part) = self.part_unless_removed(job) else { return };
        let old = mem::replace(&mut part.steering, steering);
        let ranking = |it: &Steering| (it.priority, it.terms.max_priority);
        if ranking(&old) != ranking(&part.steering) && part.is_open() {
            part.rank_some(txn, 0);
        }
    }
}

impl Part {
    /// One step's worth of the tasks that are `wanted`, and where the next step begins.
    fn some_tasks(
        &self,
        txn: &mut Txn,
        from: TaskNumber,
        wanted: impl Fn(&Task) -> bool,
    ) -> (Vec<TaskNumber>, Option<TaskNumber>) {
        let mut rows = self.tasks.iter_from(from);
        let found = rows.by_ref().take(ROWS_A_STEP).filter(|(_, task)| task.is_defined() && wanted(task));
        let found = found.map(|(number, _)| number).collect();
        txn.spend(ROWS_A_STEP);
        (found, rows.next().map(|(number, _)| number))
    }
}

impl PartMut<'_> {
    /// Gives some tasks their new priority. A task that has a lease gets it if it is queued again.
    fn rank_some(&mut self, txn: &mut Txn, from: TaskNumber) {
        let steering = self.steering.clone();
        let (stale, next) =
            self.some_tasks(txn, from, |task| !task.is_leased() && task.new_priority(&steering).is_some());
        for number in stale {
            let was_in_line = self.leave_line(number);
            self.tasks.edit(number).follow(&steering);
            if was_in_line {
                self.requeue(number);
            }
        }
        next.into_iter().for_each(|from| txn.send(txn.here(), &SteeringStep::Rank { job: self.job, from }));
    }

    pub(crate) fn defer_while_paused(&mut self, system: &System, number: TaskNumber) {
        self.deferred.insert((Until::Tick(system.ticks() + PAUSED_TICKS), self.job, number), ());
    }

    /// Opens the part again, if a retry can undo its cancellation.
    pub(super) fn reopen(&mut self, txn: &mut Txn) {
        if mem::take(&mut self.may_reopen) {
            (self.stopped, self.reopening, self.fetching) = (None, Some(0), 0);
            txn.send(txn.here(), &SteeringStep::Reopen(self.job));
            self.temporaries.is_step_due = false;
            self.wake_sweep(txn);
        }
    }

    /// No task starts meanwhile, so none is parked for its inputs.
    fn reopen_some(&mut self, txn: &mut Txn) {
        let Some(from) = self.reopening else { return };
        let is_left =
            |task: &Task| matches!(task.state, TaskState::Waiting | TaskState::Ready | TaskState::Cancelled);
        let (left, next) = self.some_tasks(txn, from, is_left);
        for number in left {
            if self.tasks.get(number).is_some_and(|task| task.state == TaskState::Waiting) {
                self.reconsider(txn, number);
            } else {
                self.dequeue(number);
                self.offer_again(txn, number);
            }
        }
        self.reopening = next;
        next.into_iter().for_each(|_| txn.send(txn.here(), &SteeringStep::Reopen(self.job)));
    }

    /// Takes a task out of its queue or its search, and returns whether it was in one.
    fn leave_line(&mut self, number: TaskNumber) -> bool {
        let (job, Some((task, _))) = (self.job, self.unfinished(number)) else { return false };
        let place = QueueKey::of(number, task);
        if let Some(need) = Need::of(task).filter(|need| self.referrals.has_task(need, job, number)) {
            self.referrals.remove_task(need.id(), job, number);
            return true;
        }
        self.leave_place(place)
    }

    /// Takes a ready task from wherever it waits. A task that is parked for its inputs stays there.
    pub(crate) fn dequeue(&mut self, number: TaskNumber) -> Option<()> {
        let job = self.job;
        if self.leave_line(number) || self.file_turns.awaited.remove(&(job, number)).is_some() {
            return Some(());
        }
        let mut until = self.deferred.first()?.0.0;
        while self.deferred.remove(&(until, job, number)).is_none() {
            until = self.deferred.iter_from(&(until, JobId(u32::MAX), TaskNumber::MAX)).next()?.0.0;
        }
        Some(())
    }
}
