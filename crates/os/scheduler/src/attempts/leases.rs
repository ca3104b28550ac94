//! Ending a lease, and stopping attempts that still run. An attempt keeps its slots until its worker has stopped it.

use crate::context::Context;
use crate::messages::notify;
use crate::tables::{Lease, PartMut, Scheduler, Stopped};
use tablestack_engine::OrBroken;
use tablestack_protocol::jobs::JobState;
use tablestack_protocol::{JobId, LeaseId, SessionId};

impl Scheduler {
    /// Like [`free_lease`](Self::free_lease), for one that counts as an attempt.
    pub(crate) fn end_lease(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        lease_id: LeaseId,
    ) -> Option<(Lease, PartMut<'_>)> {
        let (lease, mut part) = self.free_lease(cx, id, lease_id)?;
        part.count_given(cx.txn, lease.input_bytes());
        Some((lease, part))
    }

    /// Removes a live lease and frees its slots, with whatever it had staged. Returns it with its job's part.
    fn free_lease(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        lease_id: LeaseId,
    ) -> Option<(Lease, PartMut<'_>)> {
        let session = self.open_session_mut(id)?;
        let mut lease = session.take_lease(lease_id).or_broken("only a live lease is ended")?;
        if session.draining {
            notify(cx.txn, id, session.next_lease_id);
        }
        if let Some(mut finished) = lease.finished.take() {
            cx.files.unpark(cx.txn, finished.parked);
            cx.txn.free(self.staged.take(id, lease.lease_id, &mut finished).contents());
        }
        let mut part = self.edit_part(lease.job).or_broken("a part outlives its leases")?;
        part.uncount_lease(lease.slots, lease.is_reserved);
        part.stuck_commits -= u32::from(lease.is_stuck);
        part.free_if_abandoned(cx.txn);
        Some((lease, part))
    }

    /// Ends a lease at no cost to its task.
    pub(crate) fn abandon(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        lease_id: LeaseId,
        why: &'static str,
    ) {
        if let Some((lease, mut part)) = self.end_lease(cx, session, lease_id) {
            part.repeat_attempt(cx.txn, lease.task, why);
        }
    }

    /// Ends a lease whose task the worker has not started.
    pub(crate) fn on_return(&mut self, cx: &mut Context, session: SessionId, lease_id: LeaseId) {
        if let Some((lease, mut part)) = self.free_lease(cx, session, lease_id) {
            part.uncount_attempt(lease.task);
            part.strand(cx.txn, lease.task);
        }
    }

    /// Ends a lease whose worker no longer runs it. The attempt has no effect.
    pub(crate) fn take_back(&mut self, cx: &mut Context, session: SessionId, lease_id: LeaseId) {
        let stopped =
            self.lease_mut(session, lease_id).and_then(|lease| lease.finished.as_mut()?.stopped.take());
        let Some((lease, mut part)) = self.end_lease(cx, session, lease_id) else { return };
        match stopped.filter(|_| part.is_open()) {
            Some(Stopped::Failed(error)) => part.fail_attempt(cx.txn, lease.task, &error),
            Some(Stopped::Expired) => part.repeat_attempt(cx.txn, lease.task, "an upload of its had expired"),
            Some(Stopped::Postponed) => part.postpone(cx.txn, lease.task),
            None => part.repeat_attempt(cx.txn, lease.task, "its worker gave it back"),
        }
    }

    /// Tells the worker to stop an attempt, and frees its effects. `None` means that an invariant is broken.
    pub(crate) fn stop_attempt(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        lease_id: LeaseId,
        why: Stopped,
    ) -> Option<()> {
        let session = self.sessions.get_mut(&id).or_broken("an attempt that is stopped has a session")?;
        session.cancelled.push(lease_id);
        notify(cx.txn, id, session.next_lease_id);
        let lease = session.lease_mut(lease_id).or_broken("an attempt that is stopped has a lease")?;
        let is_committing = lease.is_committing();
        let finished = lease.finished.get_or_insert_default();
        finished.stopped = Some(why);
        cx.txn.free(self.staged.take(id, lease_id, finished).contents());
        if is_committing {
            self.take_back(cx, id, lease_id);
        }
        Some(())
    }

    /// Stops a job's part, so that nothing more starts. The rows of waiting tasks are not rewritten, but read as
    /// cancelled.
    pub(crate) fn stop_part(&mut self, cx: &mut Context, job: JobId, state: JobState) {
        if let Some(mut part) = self.edit_part(job) {
            part.stopped = Some(state);
            (part.may_reopen, part.reopening) = (false, None);
            part.clear_queues();
            part.parked_starts = 0;
        }
        cx.files.unpark_starts(cx.txn, job);
        self.drop_waiters(job);
        for id in self.sessions_where(|session| session.leases.iter().any(|lease| lease.job == job)) {
            self.cancel_leases(cx, id, |lease| lease.job == job);
        }
    }

    pub(crate) fn stop_unfinished_parts(&mut self, cx: &mut Context) {
        let parts = self.parts.iter();
        let unfinished =
            parts.filter(|(_, part)| part.is_open() && part.progress.ended() < part.progress.tasks);
        for job in unfinished.map(|(&job, _)| job).collect::<Vec<_>>() {
            self.stop_part(cx, job, JobState::Cancelled);
        }
    }

    /// Tells a worker to stop some of its tasks.
    pub(crate) fn cancel_leases(&mut self, cx: &mut Context, id: SessionId, which: impl Fn(&Lease) -> bool) {
        let Some(session) = self.open_session_mut(id) else { return };
        let (told, mut committing) = (session.cancelled.len(), Vec::new());
        for lease in session.leases.iter().filter(|lease| which(lease)) {
            if !session.cancelled[..told].contains(&lease.lease_id) {
                session.cancelled.push(lease.lease_id);
            }
            committing.extend(lease.is_committing().then_some(lease.lease_id));
        }
        notify(cx.txn, id, session.next_lease_id);
        for lease_id in committing {
            self.abandon(cx, id, lease_id, "its job was stopped");
        }
    }
}
