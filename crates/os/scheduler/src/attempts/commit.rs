//! How an attempt takes effect. Its result, messages and files take effect together, or not at all.
//!
//! This is optimistic validation (Kung and Robinson, 1981). A running task holds no locks. Its commit checks that each
//! of the task's reads still names the file that it was given, and all else that the attempt has seen. So the task behaves
//! as if it had run at that instant, and one that lost a race runs again at no cost, [in turn](super::races) if need be.

use super::tracing::is_traced;
use crate::context::Context;
use crate::tables::{Finished, Lease, PartMut, Pending, Scheduler, Stopped};
use std::mem;
use std::time::Duration;
use tablestack_engine::{OrBroken, System, invariant};
use tablestack_files::{Attempt, Committed, Reuse, Unapplied};
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Effects, Outcome, Worked};
use tablestack_protocol::mail::Body;
use tablestack_protocol::tasks::Kind;
use tablestack_protocol::{LeaseId, Name, SessionId};

/// Whether an attempt's changes to files have been made.
type Applied = Result<Committed, Unapplied>;

impl Scheduler {
    /// Acts on the last report of a live lease.
    pub(crate) fn finish_attempt(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        lease_id: LeaseId,
        effects: Effects<Content>,
        outcome: Outcome,
        mut worked: Option<Worked>,
    ) {
        // The worker may have had its time from a store whose clock was wrong. No work ends after it is reported.
        if let Some(Worked { started_at, micros, .. }) = &mut worked {
            *started_at = cx.txn.now().before(Duration::from_micros(*micros)).min(*started_at);
        }
        let earlier = self.take_finished(session, lease_id).unwrap_or_default();
        let finished = Finished { effects, outcome: Some(outcome.abridged()), worked, ..earlier };
        if finished.has_succeeded() && !self.take_room_to_commit(cx.txn, &finished) {
            self.put_back(session, lease_id, finished);
            self.stop_attempt(cx, session, lease_id, Stopped::Postponed);
        } else {
            self.commit(cx, session, lease_id, finished);
        }
    }

    /// Tries a commit again, now that the names that it missed have arrived.
    pub(crate) fn resume_commit(&mut self, cx: &mut Context, session: SessionId, lease_id: LeaseId) {
        let finished = self.take_finished(session, lease_id).or_broken("a parked commit lies in its lease");
        if let Some(finished) = finished {
            self.commit(cx, session, lease_id, finished);
        }
    }

    /// If names are missing, the commit is parked, and its outcome goes back into its lease.
    fn commit(&mut self, cx: &mut Context, session: SessionId, lease_id: LeaseId, mut finished: Finished) {
        let Some(applied) = self.change_files(cx, session, lease_id, &finished) else { return };
        if let Err(Unapplied::Parked(timestamp)) = applied {
            finished.parked = Some(timestamp);
            return self.put_back(session, lease_id, finished);
        }
        finished.effects = self.staged.take(session, lease_id, &mut finished);
        self.clear_suspects(cx.txn, session, lease_id, &finished);
        if let Some((lease, mut part)) = self.end_lease(cx, session, lease_id) {
            part.conclude(cx, &lease, applied, finished);
        }
    }

    /// Validates the attempt's reads, and makes its changes to files if it has succeeded.
    fn change_files(
        &self,
        cx: &mut Context,
        session: SessionId,
        lease_id: LeaseId,
        finished: &Finished,
    ) -> Option<Applied> {
        let lease = self.lease(session, lease_id).or_broken("an attempt that commits has a lease")?;
        let (part, _, pending) = self.leased_task(lease)?;
        let is_done = matches!(finished.outcome, Some(Outcome::Done { .. } | Outcome::Sealed(_)));
        let is_checked =
            part.reuses && is_done && matches!(Kind::of(&pending.spec.work), Some(Kind::Exec | Kind::Python));
        let reuse = is_checked.then(|| Reuse {
            given: &part.given,
            is_reused: matches!(&finished.outcome, Some(Outcome::Sealed(sealed)) if sealed.is_reused),
        });
        let format = cx.txn.format();
        let attempt = Attempt {
            job: lease.job,
            task: lease.task,
            session,
            lease_id,
            parked: finished.parked,
            inputs: &lease.inputs,
            trails: &pending.trails,
            reuses: part.reuses,
            has_lineage: part.seal(lease.task).is_some(),
            // A program that adds tasks as it goes may have waited for any earlier one, in ways that leave no edge.
            waits: pending.spec.after > 0
                || pending.spec.messages > 0
                || part.reuses && part.growth.is_in_use(),
            reuse,
            losses: self.losses(lease.job, part.reuses),
            given: &part.given,
            is_traced: is_traced(cx.txn, pending, finished.outcome.as_ref()),
            dependants: is_done.then(|| pending.dependants_places(format)),
        };
        let staged = self.staged.of(session, lease_id, finished);
        let has_succeeded = finished.has_succeeded();
        let ops = staged.iter().flat_map(|part| &part.files).chain(&finished.effects.files);
        // A failure too may have come of what has changed since.
        let validates_all = cx.txn.format().has::<13>();
        let ops = ops.filter(|op| has_succeeded || validates_all && op.is_observation());
        if let Some(lost) = self.file_turns.out_of_turn(cx.txn, part, (lease.job, lease.task), ops.clone()) {
            cx.files.unpark(cx.txn, finished.parked);
            return Some(Err(lost));
        }
        if let Some(objection) = part.objection_to_commit(cx.txn, &pending.spec, ops.clone()) {
            cx.files.unpark(cx.txn, finished.parked);
            return Some(Err(Unapplied::Objection(objection)));
        }
        Some(cx.files.commit(cx.txn, attempt, || part.reads(lease.task, pending), ops))
    }

    /// What the attempt has reported so far, if anything.
    fn take_finished(&mut self, session: SessionId, lease_id: LeaseId) -> Option<Finished> {
        let lease = self.lease_mut(session, lease_id).or_broken("an attempt that commits has a lease")?;
        lease.finished.take().map(|finished| *finished)
    }

    fn put_back(&mut self, session: SessionId, lease_id: LeaseId, finished: Finished) {
        if let Some(lease) =
            self.lease_mut(session, lease_id).or_broken("an attempt that commits has a lease")
        {
            lease.finished = Some(Box::new(finished));
        }
    }
}

impl PartMut<'_> {
    /// The job's waits count each task once: its first attempt, and of that the step with the last message.
    fn record_times(&mut self, system: &System, lease: &Lease, mut worked: Worked) {
        let task = self.tasks.edit(lease.task);
        // Work that was timed by a fast clock may not fit between its lease and now.
        worked.micros = worked.micros.min(system.now().since(task.leased_at).as_micros() as u64);
        let with_slots =
            system.now().since(task.leased_at).saturating_sub(task.waited.get().unwrap_or_default());
        let unleased =
            worked.micros as i64 - if lease.is_reserved { 0 } else { with_slots.as_micros() as i64 };
        task.note_work(worked);
        let is_last =
            |pending: &Pending| pending.spec.messages.checked_sub(pending.consumed) == Some(lease.messages);
        if task.attempts == 1 && task.pending().is_some_and(is_last) {
            let wait = worked.started_at.since(task.ready_at);
            self.progress.waits.record(wait);
        }
        if system.format().has::<15>() {
            self.unleased_micros =
                self.unleased_micros.saturating_add(unleased.saturating_mul(lease.slots.into()));
        }
    }

    /// Does the rest of what the outcome calls for, and frees the content that this leaves over.
    fn conclude(&mut self, cx: &mut Context, lease: &Lease, applied: Applied, finished: Finished) {
        let Finished { mut effects, outcome, worked, parked, .. } = finished;
        let number = lease.task;
        if let Some(worked) = worked {
            self.record_times(cx.txn, lease, worked);
            self.count_given(cx.txn, worked.input_bytes.saturating_sub(lease.input_bytes()));
        }
        if let Some(log) = effects.log.take() {
            self.keep_log(cx.txn, number, *log);
        }
        let value = effects.yields.as_mut().and_then(|yields| yields.value.take());
        let value_counts = applied.is_ok() && !matches!(outcome, Some(Outcome::Stepped { .. }));
        if !matches!(applied, Err(Unapplied::InputChanged(_) | Unapplied::Outdated(_))) {
            self.file_turns.end(cx.txn, self.job, number);
        }
        let outcome = match outcome {
            Some(Outcome::Sealed(sealed)) if applied.is_ok() => {
                self.keep_seal(number, &sealed);
                Some(Outcome::Done { result: sealed.result })
            }
            outcome => outcome,
        };
        let applied = applied.map(|Committed { is_remote, temporaries, touches }| {
            if let Some(touches) = touches {
                self.trace(cx, lease, touches, &effects, value.is_some());
            }
            self.add_temporaries(cx.txn, temporaries);
            is_remote
        });
        match (applied, outcome) {
            (Ok(changed_remote_name), Some(Outcome::Done { result })) => {
                let has_spawned = effects.yields.as_ref().is_some_and(|it| !it.additions.tasks.is_empty());
                if has_spawned
                    && value.as_ref().is_some_and(|it| it.stored().is_some())
                    && cx.txn.format().has::<15>()
                {
                    self.growth.spawners.insert(number, ());
                }
                let sent_remote_mail = self.publish(cx, number, mem::take(&mut effects));
                self.progress.remote_commits += u64::from(parked.is_some());
                self.record_result(cx.txn, number, result, changed_remote_name || sent_remote_mail);
            }
            (Ok(_), Some(Outcome::Stepped { state })) => {
                self.publish(cx, number, mem::take(&mut effects));
                self.record_step(cx.txn, number, lease.messages, state);
            }
            (Ok(_), Some(Outcome::Failed { error, blame })) => self.on_failure(cx.txn, number, &error, blame),
            (Err(Unapplied::InputChanged(position)), _) => {
                let read = self.unfinished(number).and_then(|(_, it)| self.reads(number, it).nth(position));
                let read = read.map(Name::new);
                self.lose_race(cx.txn, number, read, &effects.files)
            }
            (Err(Unapplied::Outdated(read)), _) => self.lose_race(cx.txn, number, read, &effects.files),
            (Err(Unapplied::Overtaken(path)), _) => {
                self.fail_attempt(cx.txn, number, &format!("it reads {path}, which a later job has replaced"))
            }
            (Err(Unapplied::Objection(error)), _) => self.fail_attempt(cx.txn, number, &error),
            (Err(Unapplied::Remnant(path)), _) => {
                let error = format!(
                    "it reads {path}, which an earlier run left, and which no task before it has made or reused; \
                     correct the path or `after`, or remove this task's old outputs if that file is meant"
                );
                self.fail_attempt(cx.txn, number, &error)
            }
            (Err(Unapplied::Refused(error)), _)
                if self.has_lost_an_output(number, &error, &effects.files) =>
            {
                self.repeat_attempt(cx.txn, number, "one of its outputs has changed")
            }
            (Err(Unapplied::Refused(error)), _) => self.fail_attempt(cx.txn, number, &error.to_string()),
            (Err(Unapplied::Parked(_)), _)
            | (
                Ok(_),
                Some(Outcome::Abandoned | Outcome::Returned | Outcome::CutOff(_) | Outcome::Sealed(_)) | None,
            ) => {
                invariant::report("a commit that ends has an outcome, and does not wait");
                self.run_again(cx.txn, number);
            }
        }
        if let Some(usage) = worked.and_then(|worked| worked.usage) {
            self.record_usage(number, usage);
        }
        match value {
            Some(value) if value_counts => self.keep_value(cx.txn, number, value),
            value => cx.txn.free(value.and_then(Body::into_stored)),
        }
        cx.txn.free(effects.contents());
    }
}
