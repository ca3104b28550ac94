//! The exchange: a worker's call that renews its session, lends slots and reports on attempts.

use super::adoption::adopt_effects;
use super::guards::require_task_ref;
use crate::context::Context;
use crate::dispatch::machine_key;
use crate::messages::notify;
use crate::tables::{Lease, Presence, Scheduler, Session, Stopped, WorkerRow};
use tablestack_engine::{Run, System};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::exchange::{
    Blame, Effects, Exchange, Opening, Outcome, Report, SessionRefusal, WorkerMisuse,
};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::ids::require_name;
use tablestack_protocol::limits::{MAX_STATE_BYTES, MAX_WORKER_ROWS};
use tablestack_protocol::mail::Receiver;
use tablestack_protocol::{JobId, LeaseId, Refusal, SessionId, Time, WorkerId, ensure};

impl Run<Scheduler> for Exchange {
    fn run(self, scheduler: &mut Scheduler, mut cx: Context) -> Result<u64, Refusal> {
        let id = self.session;
        ensure(!scheduler.has_forgotten(id, self.renewals), SessionRefusal::Undone)?;
        if let Some(opening) = self.opening.filter(|_| !scheduler.sessions.contains(&id)) {
            ensure(opening.worker.equipment.amounts.covers(&self.lent_amounts), WorkerMisuse::TooMuchLent)?;
            scheduler.open_session(cx.txn, id, opening, self.lent)?;
        }
        let session = scheduler.sessions.get_mut(&id).ok_or(SessionRefusal::Closed)?;
        ensure(
            self.lent.saturating_sub(session.released) <= session.capacity.into(),
            WorkerMisuse::TooManySlots,
        )?;

        if session.lent_amounts != self.lent_amounts {
            // An opening in a format before 14 does not say how much scratch room the worker has.
            if let Some(row) = scheduler.worker_rows.get_mut(&id.worker) {
                let known = &mut row.worker.equipment.amounts.disk_mb;
                *known = self.lent_amounts.disk_mb.max(*known);
            }
            let has = |row: &WorkerRow| row.worker.equipment.amounts.covers(&self.lent_amounts);
            ensure(scheduler.worker_rows.get(&id.worker).is_some_and(has), WorkerMisuse::TooMuchLent)?;
            session.lent_amounts = session.lent_amounts.clone().at_least(&self.lent_amounts);
        }

        let has_found_leader = session.heard_in != cx.txn.header().term;
        session.renew(cx.txn.ticks(), cx.txn.header().term);
        session.lent = session.lent.max(self.lent);
        session.reserve = self.reserve;
        session.widest_elsewhere = self.widest_elsewhere;
        session.draining |= self.leaving;
        session.release_free_slots();
        let renewals = session.renewals;
        notify(cx.txn, id, self.resend_from.unwrap_or(LeaseId::MAX).min(session.next_lease_id));
        if has_found_leader {
            scheduler.note_arrival(cx.txn);
        }
        if self.leaving {
            scheduler.note_presence(id, if self.goes_on { Presence::WentOn } else { Presence::Left });
        }
        for report in self.reports {
            scheduler.on_report(&mut cx, id, report);
        }
        Ok(renewals)
    }
}

impl Scheduler {
    /// Whether a worker has been told of more `renewals` than happened here. Answers follow commits, so only
    /// a restored backup or an unsafe recovery does that. Such a session is never renewed again, and so expires.
    pub(crate) fn has_forgotten(&self, id: SessionId, renewals: u64) -> bool {
        match self.sessions.get(&id) {
            Some(session) => session.renewals < renewals,
            None => {
                renewals > 0
                    && self.worker_rows.get(&id.worker).is_none_or(|worker_row| worker_row.stay < id.stay)
            }
        }
    }

    fn open_session(
        &mut self,
        system: &System,
        id: SessionId,
        Opening { worker, at, rests }: Opening,
        lent: u64,
    ) -> Result<(), Refusal> {
        system.require_kind(PartitionKind::Work)?;
        require_name(&worker.name)?;
        require_name(&worker.node)?;
        worker.equipment.check()?;
        if !worker.equipment.machine.is_empty() {
            require_name(&worker.equipment.machine)?;
        }
        ensure(self.has_room_for(system, id.worker), Refusal::Busy)?;
        ensure(!self.has_seen(id, at), SessionRefusal::Closed)?;
        ensure(lent <= worker.slots.into(), WorkerMisuse::TooManySlots)?;

        let now = system.now();
        let mut session = Session::new(worker.slots, now);
        session.machine = machine_key(&worker.equipment.machine);
        session.rests = rests && system.format().has::<15>();
        session.renew(system.ticks(), system.header().term);
        self.sessions.insert(id, session);
        let row =
            WorkerRow { worker, stay: id.stay, since: at.min(now), presence: Presence::Active, seen_at: now };
        self.welcome(id.worker, row);
        Ok(())
    }

    /// Bounds the worker rows and the sessions. Otherwise one credential could pose as any number of workers, each with
    /// any number of sessions.
    fn has_room_for(&self, system: &System, worker: WorkerId) -> bool {
        let most = system.allowed(MAX_WORKER_ROWS);
        self.sessions.len() < most && (self.worker_rows.len() < most || self.worker_rows.contains(&worker))
    }

    /// Whether a stay that began `at` that time may have been opened here before.
    pub(crate) fn has_seen(&self, id: SessionId, at: Time) -> bool {
        match self.worker_rows.get(&id.worker) {
            Some(worker_row) => id.stay <= worker_row.stay,
            None => at < self.worker_row_horizon || (at == self.worker_row_horizon && at.0 > 0),
        }
    }

    pub(crate) fn welcome(&mut self, id: WorkerId, worker_row: WorkerRow) {
        let name = worker_row.worker.name.clone();
        let earlier = self.worker_rows.insert(id, worker_row).map(|earlier| earlier.worker.name);
        if earlier.as_ref() != Some(&name) {
            if let Some(earlier) = earlier {
                self.worker_row_names.remove(&(earlier, id));
            }
            self.worker_row_names.insert((name, id), ());
        }
    }

    fn on_report(
        &mut self,
        cx: &mut Context,
        id: SessionId,
        Report { lease_id, part, mut effects, outcome, worked }: Report,
    ) {
        let Some(session) = self.open_session_mut(id) else { return };
        let is_cancelled = session.cancelled.contains(&lease_id);
        // A report without a running lease is a repeat, or comes from an attempt that has been fenced off.
        let Some(lease) = session.lease_mut(lease_id).filter(|lease| !lease.is_committing()) else { return };
        if matches!(outcome, Some(Outcome::Returned)) {
            return self.on_return(cx, id, lease_id);
        }
        let Lease { job, task, lease_id, .. } = *lease;
        let is_next = part == lease.finished.as_ref().map_or(0, |finished| finished.parts);
        let is_void = is_cancelled
            || matches!(
                outcome,
                Some(Outcome::Abandoned | Outcome::CutOff(_) | Outcome::Failed { blame: Blame::Reach, .. })
            );
        if let Some(log) = effects.log.take_if(|_| is_void) {
            self.salvage_log(cx.txn, job, task, *log);
        }
        if matches!(outcome, Some(Outcome::Abandoned)) || (is_cancelled && outcome.is_some()) {
            return self.take_back(cx, id, lease_id);
        }
        if let Some(Outcome::CutOff(unanswered)) = outcome {
            return self.wait_out_outage(cx, id, lease_id, unanswered);
        }
        if let Some(Outcome::Failed { error, blame: Blame::Reach }) = &outcome {
            let ended = self.end_lease(cx, id, lease_id);
            return ended.into_iter().for_each(|(_, mut part)| part.hand_on(cx.txn, task, error));
        }
        if is_cancelled || !is_next {
            return;
        }

        let checked = self.check_effects(cx.txn, job, &effects, outcome.as_ref());
        let adopted = checked.and_then(|()| cx.txn.adopt(|adoption| adopt_effects(adoption, effects)));
        match (adopted, outcome) {
            (Ok(effects), None) => self.stage(cx, id, lease_id, effects),
            (Ok(effects), Some(outcome)) => self.finish_attempt(cx, id, lease_id, effects, outcome, worked),
            (Err(Refusal::UploadExpired), None) => _ = self.stop_attempt(cx, id, lease_id, Stopped::Expired),
            (Err(refusal), None) => _ = self.stop_attempt(cx, id, lease_id, refusal.into()),
            (Err(Refusal::UploadExpired), Some(_)) => {
                self.abandon(cx, id, lease_id, "an upload of its had expired")
            }
            (Err(refusal), Some(_)) => {
                let failed = Outcome::Failed { error: refusal.to_string(), blame: Blame::Task };
                self.finish_attempt(cx, id, lease_id, Effects::default(), failed, worked);
            }
        }
    }

    /// A refusal here fails the attempt, and not the exchange.
    fn check_effects(
        &self,
        system: &System,
        job: JobId,
        effects: &Effects,
        outcome: Option<&Outcome>,
    ) -> Result<(), Refusal> {
        if let Some(Outcome::Stepped { state }) = outcome {
            ensure(state.len() <= MAX_STATE_BYTES, WorkerMisuse::StateTooLarge)?;
        }
        ensure(effects.log.is_none() || outcome.is_some(), WorkerMisuse::EarlyLog)?;
        ensure(!effects.files.iter().any(FileOp::answers), WorkerMisuse::EffectAnswers)?;
        for send in &effects.sends {
            match &send.to {
                Receiver::Task(task) => require_task_ref(system, *task)?,
                Receiver::Mailbox(name) => require_name(name)?,
            }
        }
        if let Some(yields) = &effects.yields {
            self.growing_part(job)?;
            ensure(yields.value.is_none() || outcome.is_some(), WorkerMisuse::EarlyValue)?;
            yields.additions.tasks.iter().try_for_each(NamedTask::check)?;
        }
        Ok(())
    }
}
