//! Whether a task or its worker is to blame for a failed attempt, and so whether that uses a retry.
//!
//! A worker [says](Blame) what it can tell. But a program that is missing may be missing everywhere, so where it cannot
//! tell, the task gets a *second opinion*: it is referred to another node at no cost. The task is
//! to blame when no other node is left to ask, or none comes free. If another node finishes the
//! task, that counts against the first worker's [health](crate::health).

use crate::tables::{AttemptOutcome, Failure, Failures, History, Kept, PartMut};
use smol_str::format_smolstr;
use std::time::Duration;
use tablestack_engine::{OrBroken, Txn};
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::limits::abridge;
use tablestack_protocol::mail::Body;
use tablestack_protocol::programs::Log;
use tablestack_protocol::resources::Demand;
use tablestack_protocol::tasks::Terms;
use tablestack_protocol::{Name, TaskNumber};

/// How much of each failure's error is kept, to say why its worker is set aside.
const QUOTED_BYTES: usize = 300;

impl PartMut<'_> {
    /// The task's worker has reported that its attempt failed.
    pub(crate) fn on_failure(&mut self, txn: &mut Txn, number: TaskNumber, error: &str, blame: Blame) {
        self.record_attempt(txn, number, AttemptOutcome::Failed, Some(error));
        if blame == Blame::Memory && self.raise_memory(number).is_some() {
            self.log_event(txn, "attempt_repeated", number, abridge(error).into());
            return self.run_again(txn, number);
        }
        let Some((task, _)) = self.unfinished(number) else { return };
        let has_begun = |log: &Log| log.attempt == task.attempts && log.exit_code != Terms::NOT_BEGUN;
        let is_spent = task.terms().runs_once && self.logs.get(&number).is_some_and(has_begun);
        let blame = if blame == Blame::Memory || is_spent { Blame::Task } else { blame };
        let worker = task.worker;
        let started_at = task.started_at().unwrap_or(task.leased_at);
        let on_roster = self.workers.get(&worker).or_broken("a task's worker is on its part's roster");
        let node = on_roster.map(|worker| worker.node.clone()).unwrap_or_default();
        // Anybody may read why a worker is set aside.
        let quoted = match blame != Blame::Worker && self.is_private(txn) {
            true => Name::new_static("see the task's error"),
            false => Name::new(&error[..error.floor_char_boundary(QUOTED_BYTES)]),
        };
        let blame = self.weigh_blame(txn, worker, started_at, blame, &quoted);
        txn.free(self.take_account(number).and_then(Body::into_stored));

        let at = txn.now();
        let took = at.since(started_at);
        let failure = Failure { worker, node: node.clone(), at, took, blame, error: quoted.clone() };
        let Some(history) = self.history_mut(number) else { return };
        if history.failed.add(failure) == Blame::Task {
            return self.fail_attempt(txn, number, error);
        }
        history.error = Some(abridge(error).into());
        self.log_event(txn, "attempt_repeated", number, format_smolstr!("{node} may be to blame: {quoted}"));
        self.offer_again(txn, number);
    }

    /// The task's worker could not reach the holders. That costs the task nothing, but the fault may be that machine's, and
    /// the task's inputs would draw it there again. So it is referred to another node, if there is any.
    pub(crate) fn hand_on(&mut self, txn: &mut Txn, number: TaskNumber, error: &str) {
        self.note_interruption(txn, number, "its worker could not reach the holders");
        let worker = self.tasks.get(number).map(|task| task.worker);
        let node = worker.and_then(|worker| Some((worker, self.workers.get(&worker)?.node.clone())));
        if let Some(((worker, node), history)) = node.zip(self.history_mut(number)) {
            let error = Name::new(&error[..error.floor_char_boundary(QUOTED_BYTES)]);
            let (at, took) = (txn.now(), Duration::ZERO);
            history.failed.add(Failure { worker, node, at, took, blame: Blame::Reach, error });
        }
        self.run_again(txn, number);
    }

    /// Doubles the memory of a task that has passed it, as far as the task allows. All of its last worker's memory is tried
    /// before more than that, which no worker may have. `None` means that the task may have no more.
    fn raise_memory(&mut self, number: TaskNumber) -> Option<()> {
        let (task, _) = self.unfinished(number)?;
        let mut demand = Demand::clone(task.needs());
        let had = Some(demand.amounts.memory_mb).filter(|had| (1..demand.max_memory_mb).contains(had))?;
        let whole_worker = self.workers.get(&task.worker).map(|worker| worker.equipment.amounts.memory_mb);
        let most = whole_worker.filter(|&whole| whole > had).unwrap_or(u32::MAX).min(demand.max_memory_mb);
        demand.amounts.memory_mb = had.saturating_mul(2).min(most);
        self.tasks.edit(number).pending_mut()?.spec.needs = demand.into();
        Some(())
    }

    /// No node is left to give a second opinion, so the task's last attempt uses a retry after all.
    pub(crate) fn blame_task(&mut self, txn: &mut Txn, number: TaskNumber) {
        let Some(history) = self.history_mut(number) else { return };
        history.failed = Failures { is_own_fault: true, ..Failures::default() };
        let error = history.error.clone().unwrap_or_default();
        let account = self.take_account(number);
        self.fail_attempt(txn, number, &error);
        if let Some(account) = account {
            self.keep_value(txn, number, account);
        }
    }

    /// Blames the task because the nodes that could give a second opinion stay busy. The error says so, since the
    /// worker may be at fault after all.
    pub(crate) fn blame_task_unheard(&mut self, txn: &mut Txn, number: TaskNumber) {
        let Some(History { failed, error, .. }) = self.history_mut(number) else { return };
        let last = failed.on_nodes.last().zip(error.as_mut()).or_broken("a referred task has failed");
        if let Some((Failure { node, .. }, error)) = last {
            *error = format!("on {node}, and no other worker was free to try it: {error}").into();
        }
        self.blame_task(txn, number);
    }

    /// Removes and returns the value that a function's last attempt left, which says why it failed.
    fn take_account(&mut self, number: TaskNumber) -> Option<Body> {
        self.growth.values.remove(&Kept::Task(number))
    }
}
