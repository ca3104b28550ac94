//! Closing sessions that have drained or fallen silent, and forgetting their workers.
//!
//! Silence is counted in logged ticks, not on a clock. So the time that a failover takes does not count, and a failover
//! reruns no task. But when all stores restart, thousands of workers must shake hands at once, and that can take longer
//! than a lease. So those that have not found a new leader are waited for as long as others are still arriving late.
//!
//! A worker's row outlives its sessions, so that a late repeat of an opening is not taken for a new stay. Once the row
//! is forgotten, one time, the *horizon*, guards against such repeats from all forgotten workers.

use crate::context::Context;
use crate::tables::{AttemptOutcome, Lease, Presence, Scheduler, Session, WorkerRow};
use crate::tasks::Loss;
use std::time::Duration;
use tablestack_engine::{OrBroken, System};
use tablestack_protocol::limits::{GRACE_TICKS, LEASE_TICKS, LONGEST_SILENCE_TICKS, MAX_WORKER_ROWS, TICK};
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{SessionId, Time};

const FORGET_EVERY_TICKS: u64 = 100;
const REMEMBER_WORKER_ROWS: Duration = Duration::from_secs(600);
/// How long rows are remembered instead, once there are more than half of [`MAX_WORKER_ROWS`].
const REMEMBER_A_CROWD: Duration = Duration::from_secs(30);

impl Scheduler {
    /// Gives each worker time to find the new leader, but only once. If the last leader did not hear a worker either,
    /// the time without a leader counts as that worker's silence. So repeated elections do not keep a dead worker's
    /// session alive.
    pub(crate) fn allow_for_election(&mut self, system: &System, last_term: u64) {
        let (ticks, interregnum) = (system.ticks(), system.header().interregnum);
        let waits_for_crowds = system.format().has::<14>();
        if waits_for_crowds {
            self.elected_at = ticks;
        }
        for id in self.sessions_where(|_| true) {
            let Some(session) = self.open_session_mut(id) else { continue };
            if waits_for_crowds {
                session.leaderless = session.leaderless.saturating_add(interregnum);
            }
            session.deadline = match session.heard_in == last_term {
                true if Bug::ExpireAtElection.is_planted() => 0,
                true => session.deadline.max(ticks + GRACE_TICKS),
                false => session.deadline.saturating_sub(interregnum.into()),
            };
        }
    }

    /// A worker has found the present leader.
    pub(crate) fn note_arrival(&mut self, system: &System) {
        if system.format().has::<14>() && system.ticks() >= self.elected_at + GRACE_TICKS {
            self.crowded_until = system.ticks() + GRACE_TICKS;
        }
    }

    fn may_be_in_crowd(&self, system: &System, session: &Session) -> bool {
        system.ticks() < self.crowded_until
            && session.heard_in != system.header().term
            && system.ticks() + u64::from(session.leaderless) < session.heard + LONGEST_SILENCE_TICKS
    }

    /// A drained session outlives the entry that drained it, so that its last assignments can be sent.
    pub(crate) fn close_drained_sessions(&mut self, system: &System) {
        let now = system.now();
        for id in self.sessions_where(Session::is_drained) {
            self.close(id, now);
        }
        if system.is_time_for(FORGET_EVERY_TICKS) {
            self.forget_worker_rows(now);
            self.forget_verdicts(now);
        }
    }

    pub(crate) fn expire_sessions(&mut self, cx: &mut Context) {
        let late = if Bug::ExpireLate.is_planted() { LEASE_TICKS + GRACE_TICKS } else { 0 };
        let is_due = |session: &Session| {
            session.deadline + late <= cx.txn.ticks() && !self.may_be_in_crowd(cx.txn, session)
        };
        for id in self.sessions_where(is_due) {
            self.expire(cx, id);
        }
    }

    pub(crate) fn end_all_sessions(&mut self, cx: &mut Context) {
        for id in self.sessions_where(|_| true) {
            self.expire(cx, id);
        }
    }

    fn expire(&mut self, cx: &mut Context, id: SessionId) {
        let Some(session) = self.open_session_mut(id) else { return };
        let lease_ids = session.lease_ids.clone();
        let is_outage = session.heard_in != cx.txn.header().term;
        let last_heard = cx.txn.now().before(TICK.saturating_mul((cx.txn.ticks() - session.heard) as u32));
        for &lease_id in &lease_ids {
            let has_reported = self.lease(id, lease_id).is_some_and(|lease| lease.finished.is_some());
            let has_ended = self.lease(id, lease_id).is_some_and(Lease::is_committing);
            let loss = Loss { last_heard, is_outage, has_reported };
            let mut ended = self.end_lease(cx, id, lease_id);
            if let Some((lease, part)) = &mut ended {
                part.record_attempt(cx.txn, lease.task, AttemptOutcome::Lost, Some("its worker was lost"));
            }
            match ended {
                Some((lease, mut part)) if lease.is_reserved => part.strand(cx.txn, lease.task),
                // It was only waiting for names, so it is not what killed its worker.
                Some((lease, mut part)) if has_ended => {
                    part.repeat_attempt(cx.txn, lease.task, "its worker was lost while its commit waited")
                }
                Some((lease, mut part)) => part.lose_attempt(cx.txn, lease.task, loss),
                None => {}
            }
        }
        self.note_presence(id, Presence::Lost);
        if let Some(WorkerRow { worker, .. }) = self.close(id, cx.txn.now()) {
            cx.txn.log_event(
                "worker_lost",
                worker.name.clone(),
                format!("{} leases expired", lease_ids.len()),
            );
        }
    }

    /// Removes a session without leases, and returns its worker's row.
    fn close(&mut self, id: SessionId, now: Time) -> Option<&WorkerRow> {
        self.sessions.remove(&id);
        let row = self.worker_rows.get_mut(&id.worker).or_broken("a worker's row outlives its sessions")?;
        row.seen_at = now;
        Some(row)
    }

    pub(crate) fn forget_worker_rows(&mut self, now: Time) {
        let remembered = if self.worker_rows.len() > MAX_WORKER_ROWS / 2 {
            REMEMBER_A_CROWD
        } else {
            REMEMBER_WORKER_ROWS
        };
        let has_session = |worker| self.sessions_of(worker).next().is_some();
        let gone = self
            .worker_rows
            .iter()
            .filter(|(id, worker_row)| now.since(worker_row.seen_at) > remembered && !has_session(*id));
        for (id, WorkerRow { worker, since, .. }) in gone.cloned().collect::<Vec<_>>() {
            self.worker_rows.remove(&id);
            self.worker_row_names.remove(&(worker.name, id));
            self.worker_row_horizon = self.worker_row_horizon.max(since);
        }
    }
}
