//! Attempts that have no effect, and what each costs its task.
//!
//! An attempt that *fails* uses a retry, if its task is [to blame](super::blame). One whose worker is *lost* counts
//! towards making the task a poison task, and enough losses fail the task. Any other attempt is *repeated* at no cost,
//! or *postponed* if the stores lacked room for it.
//!
//! The tasks of a worker that keeps dying all become poison tasks, though at most one may be the cause. They still run side by
//! side, until one more death would fail them. Then each runs apart from the others, but only for its *probation*. A death
//! after that may be another's doing, so it is forgiven with the two before it, and makes the next probation longer. One before
//! the task has said that it begins counts like an outage, as a small part of a loss.
//!
//! A task that is left in a reserve is *stranded*. That costs it nothing, but it is not reserved again. So if it did start,
//! and killed its worker, the next such death is counted. And a wide task cannot be passed from reserve to reserve.

use crate::tables::{AttemptOutcome, Need, Part, PartMut, Until};
use smol_str::format_smolstr;
use tablestack_engine::{System, Txn};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::limits::{MAX_LOSSES, OUTAGES_IN_A_LOSS, POISON_LOSSES, abridge};
use tablestack_protocol::tasks::{TaskState, Terms};
use tablestack_protocol::{Format, Name, TaskNumber, Time};

/// Poison tasks wait up to this many ticks before they run again, so that two seldom run together.
const POISON_DELAY_TICKS: u64 = 20;
/// The longest wait of a task that had no room for its effects. It doubles each time, up to about half a minute.
const POSTPONED_TICKS: u64 = 10;
const MAX_DOUBLINGS: u8 = 5;

/// What is known of an attempt whose worker has died.
pub(crate) struct Loss {
    pub last_heard: Time,
    /// Whether the partition has had an election since then.
    pub is_outage: bool,
    /// Whether a part of its effects had come.
    pub has_reported: bool,
}

impl PartMut<'_> {
    pub(crate) fn fail_attempt(&mut self, txn: &mut Txn, number: TaskNumber, error: &str) {
        self.record_attempt(txn, number, AttemptOutcome::Failed, Some(error));
        let error = Name::new(abridge(error));
        let Some(retries) = self.unfinished(number).map(|(_, pending)| pending.spec.retries) else { return };
        let Some(history) = self.history_mut(number) else { return };
        history.failures = history.failures.saturating_add(1);
        history.error = Some(error.clone());
        if history.failures > retries {
            self.give_up(txn, number, TaskState::Failed, error.clone());
        } else {
            self.run_again(txn, number);
        }
        self.log_event(txn, "attempt_failed", number, error);
    }

    /// The attempt's worker has died.
    pub(crate) fn lose_attempt(&mut self, txn: &mut Txn, number: TaskNumber, loss: Loss) {
        let Some((task, _)) = self.unfinished(number) else { return };
        let ran = loss.last_heard.since(task.started_at().unwrap_or(task.leased_at));
        let ran_ms = u32::try_from(ran.as_millis()).unwrap_or(u32::MAX);
        let last_probation = task.last_probation();
        let Some(history) = self.history_mut(number) else { return };
        history.longest_lost_ms = history.longest_lost_ms.max(ran_ms);
        let excuse = match last_probation {
            Some(probation) if ran_ms > probation.millis => {
                history.losses = POISON_LOSSES;
                return self.repeat_attempt(txn, number, "its worker was lost after its probation");
            }
            Some(_) if !loss.has_reported => Some("its worker was lost before it began"),
            _ => loss.is_outage.then_some("its worker and its partition's leader were lost"),
        };
        if let Some(why) = excuse {
            history.outages = (history.outages + 1) % OUTAGES_IN_A_LOSS;
            if history.outages > 0 {
                return self.repeat_attempt(txn, number, why);
            }
        }
        history.losses = history.losses.saturating_add(1);
        if history.losses >= MAX_LOSSES {
            let error = format_smolstr!("{MAX_LOSSES} workers died while they ran it");
            self.give_up(txn, number, TaskState::Failed, error);
        } else {
            self.run_again(txn, number);
        }
    }

    /// The worker has returned a task that it never started, which is therefore no attempt.
    pub(crate) fn uncount_attempt(&mut self, number: TaskNumber) {
        let task = self.tasks.edit(number);
        task.attempts = task.attempts.saturating_sub(1);
        task.forget_work();
        let was_rerun = task.attempts > 0;
        self.progress.reruns = self.progress.reruns.saturating_sub(was_rerun.into());
    }

    pub(crate) fn strand(&mut self, txn: &mut Txn, number: TaskNumber) {
        if let Some(history) = self.history_mut(number) {
            history.stranded = true;
            self.offer_again(txn, number);
        }
    }

    /// Runs a task again without using a retry, and tells the operator why.
    pub(crate) fn repeat_attempt(&mut self, txn: &mut Txn, number: TaskNumber, why: &'static str) {
        self.note_interruption(txn, number, why);
        self.run_again(txn, number);
    }

    /// Records an attempt that has had no effect, through no fault of its task's.
    pub(crate) fn note_interruption(&mut self, txn: &mut Txn, number: TaskNumber, why: &'static str) {
        if self.tasks.get(number).is_some_and(|task| task.is_cancelled()) {
            self.record_attempt(txn, number, AttemptOutcome::Cancelled, Some("it was cancelled"));
        } else if self.is_open() {
            self.record_attempt(txn, number, AttemptOutcome::Interrupted, Some(why));
            self.log_event(txn, "attempt_repeated", number, Name::new_static(why));
        } else {
            self.record_attempt(txn, number, AttemptOutcome::Cancelled, Some("its job was stopped"));
        }
    }

    /// Runs a task of an open job again, after a while.
    pub(crate) fn postpone(&mut self, txn: &mut Txn, number: TaskNumber) {
        let Some(history) = self.history_mut(number) else { return };
        let longest = POSTPONED_TICKS << history.postponed.min(MAX_DOUBLINGS);
        history.postponed = history.postponed.saturating_add(1);
        self.note_interruption(txn, number, "the stores had no room for its effects");
        if !self.end_if_run_once(txn, number) {
            self.defer(txn, number, longest);
        }
    }

    /// The task's last attempt may have begun.
    pub(crate) fn run_again(&mut self, txn: &mut Txn, number: TaskNumber) {
        if !self.end_if_run_once(txn, number) {
            self.offer_again(txn, number);
        }
    }

    /// Fails a task that [may not run twice](Terms::runs_once). Returns whether it was one.
    fn end_if_run_once(&mut self, txn: &mut Txn, number: TaskNumber) -> bool {
        let is_spent = self.is_open() && self.tasks.get(number).is_some_and(|task| task.terms().runs_once);
        if is_spent {
            self.give_up(txn, number, TaskState::Failed, Name::new_static(Terms::CUT_SHORT));
        }
        is_spent
    }

    /// Like [`run_again`](Self::run_again), if the task may run twice or has not begun.
    pub(crate) fn offer_again(&mut self, txn: &mut Txn, number: TaskNumber) {
        let is_open = self.is_open();
        let task = self.tasks.edit(number);
        if !is_open {
            task.state = TaskState::Cancelled;
        } else if task.is_withdrawn() {
            self.skip_withdrawn(txn, number);
        } else if task.is_poison() {
            self.defer(txn, number, POISON_DELAY_TICKS);
        } else {
            task.state = TaskState::Ready;
            self.requeue(number);
        }
    }

    /// Puts a ready task of an open job into its queue, or into a search if it must avoid some nodes.
    pub(crate) fn requeue(&mut self, number: TaskNumber) {
        if Format::in_force().has::<15>() {
            let part: &mut Part = self;
            part.tasks.edit(number).follow(&part.steering);
        }
        match self.tasks.get(number).and_then(Need::of) {
            Some(need) => self.referrals.add_task(need, self.job, number),
            None => self.enqueue(number),
        }
    }

    /// Keeps a task out of its queue for up to so many ticks.
    fn defer(&mut self, system: &System, number: TaskNumber, longest: u64) {
        let task = self.tasks.edit(number);
        task.state = TaskState::Ready;
        let delay = stable_hash(&format!("{}/{}", task.id, task.draw(system))) % longest;
        self.deferred.insert((Until::Tick(system.ticks() + 1 + delay), self.job, number), ());
    }

    pub(crate) fn log_event(&self, txn: &mut Txn, kind: &'static str, number: TaskNumber, detail: Name) {
        if let Some((task, _)) = self.unfinished(number) {
            txn.log_event(kind, task.id.clone(), detail);
        }
    }
}
