//! Setting a broken worker aside, and taking it back.
//!
//! A worker is set aside when it says that it is broken, or when another node finishes a task that it failed, and its
//! latest tasks of that job have all failed. So tasks that fail everywhere never count against a worker.
//!
//! This is a circuit breaker. A worker that is set aside gets only a *trial* task now and then, whose failure costs
//! that task nothing, and it is back as soon as it finishes any task. Workers move, so a partition that sets one aside
//! or takes it back tells all the others, and the latest verdict holds.

use crate::messages::SchedulerMessage;
use crate::tables::{Failure, PartMut, Pending, Scheduler, Standing, Task, Verdict};
use std::time::Duration;
use tablestack_engine::Txn;
use tablestack_protocol::exchange::{Blame, SetAside};
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{Name, Time, WorkerId};

/// If a worker blamed the task for a failure, it is set aside only when this many of its latest tasks have failed.
const FAILURES_IN_A_ROW: usize = 8;
/// How long a verdict is kept on a worker that is not here.
const REMEMBER_VERDICTS: Duration = Duration::from_secs(600);
/// A store's status names at most this many of a partition's workers that are set aside.
const NAMED: usize = 8;

impl Scheduler {
    /// Some of the workers that are set aside and stay here.
    pub fn set_aside_here(&self) -> Vec<SetAside> {
        let here = self.health.all_set_aside().filter(|&(id, _)| self.sessions_of(id).any(|it| !it.draining));
        here.take(NAMED).map(|(_, set_aside)| set_aside.clone()).collect()
    }

    pub(crate) fn forget_verdicts(&mut self, now: Time) {
        let is_stale = |id, Verdict { at, set_aside, .. }: &Verdict| {
            now.since(*at) > REMEMBER_VERDICTS && (set_aside.is_none() || !self.worker_rows.contains(id))
        };
        let stale = self.health.rows.iter().filter(|(id, row)| is_stale(id, &row.verdict));
        for id in stale.map(|&(id, _)| id).collect::<Vec<_>>() {
            self.health.rows.remove(&id);
        }
    }
}

impl PartMut<'_> {
    /// Takes in whom a worker blames for an attempt that began at `started_at`, and may set the worker aside or take it
    /// back. Returns the blame to act on.
    pub(crate) fn weigh_blame(
        &mut self,
        txn: &mut Txn,
        worker: WorkerId,
        started_at: Time,
        blame: Blame,
        error: &Name,
    ) -> Blame {
        let verdict = self.health.rows.get(&worker).map(|row| &row.verdict);
        match (verdict.filter(|verdict| verdict.set_aside.is_some()), blame) {
            (None, Blame::Worker) => self.set_aside(txn, worker, error.clone(), true),
            (None, _) | (Some(_), Blame::Worker) => {}
            // The worker had said that it was broken, but no longer blames itself for a later attempt.
            (Some(verdict), _) if verdict.is_admitted && verdict.at < started_at => {
                self.reinstate(txn, worker)
            }
            (Some(_), _) => return Blame::Unclear,
        }
        blame
    }

    /// A worker has finished a task, which may have failed on others.
    pub(crate) fn weigh_success(&mut self, txn: &mut Txn, worker: WorkerId, task: &Pending) {
        if self.health.is_set_aside(worker) {
            self.reinstate(txn, worker);
        }
        let failures = task.history.as_ref().map_or(&[][..], |history| &history.failed.on_nodes);
        for failure in failures {
            let is_news = |row: &Standing| row.verdict.set_aside.is_none() && row.verdict.at < failure.at;
            if self.health.rows.get(&failure.worker).is_none_or(is_news)
                && self.convicts(failure, failures.len() == 1, worker)
            {
                let why = format!("it fails what other workers finish: {}", failure.error);
                self.set_aside(txn, failure.worker, why.into(), false);
            }
        }
    }

    /// Whether a failure was its worker's fault, now that the `finisher` has done the same task.
    fn convicts(&self, failure: &Failure, is_alone: bool, finisher: WorkerId) -> bool {
        if self.workers.get(&finisher).is_none_or(|finisher| finisher.node == failure.node) {
            return false;
        }
        // Tasks are taken in the order of their starts, not of their ends, since failures tend to end sooner.
        let is_with_it = |task: &Task, state| task.worker == failure.worker && task.state == state;
        let latest = self.given_to(failure.worker).map(|(_, task)| task);
        let ended = latest.skip_while(|task| is_with_it(task, TaskState::Running)).take(FAILURES_IN_A_ROW);
        let has_failed = |task| !is_with_it(task, TaskState::Running) && !is_with_it(task, TaskState::Done);
        let in_a_row = ended.map(|task| has_failed(task).then_some(1)).sum::<Option<usize>>();
        match failure.blame {
            Blame::Unclear => in_a_row.is_some(),
            // If several nodes could not reach the holders, those were probably down.
            Blame::Reach => in_a_row.is_some() && is_alone,
            // Some jobs' tasks all fail once, wherever they run.
            Blame::Memory | Blame::Task => in_a_row == Some(FAILURES_IN_A_ROW) && self.has_passed_at_once,
            Blame::Worker => false,
        }
    }

    fn set_aside(&mut self, txn: &mut Txn, id: WorkerId, why: Name, is_admitted: bool) {
        // A worker that left long ago has been forgotten.
        let Some(row) = self.worker_rows.get(&id) else { return };
        let worker = row.worker.name.clone();
        txn.log_event("worker_set_aside", worker.clone(), why.clone());
        self.announce_verdict(txn, id, Some(SetAside { worker, why }), is_admitted);
    }

    /// Takes a worker back, if it is set aside.
    fn reinstate(&mut self, txn: &mut Txn, id: WorkerId) {
        if let Some(SetAside { worker, .. }) = self.health.set_aside(id) {
            txn.log_event("worker_reinstated", worker.clone(), "it works again");
            self.announce_verdict(txn, id, None, false);
        }
    }

    fn announce_verdict(
        &mut self,
        txn: &mut Txn,
        worker: WorkerId,
        set_aside: Option<SetAside>,
        is_admitted: bool,
    ) {
        let after_the_last = self.health.rows.get(&worker).map_or(0, |row| row.verdict.at.0 + 1);
        let verdict = Verdict { at: txn.now().max(Time(after_the_last)), set_aside, is_admitted };
        self.health.note(worker, verdict.clone(), txn.ticks());
        let news = SchedulerMessage::Verdict(worker, Box::new(verdict));
        for other in txn.other_work_partitions().collect::<Vec<_>>() {
            txn.send(other, &news);
        }
    }
}
