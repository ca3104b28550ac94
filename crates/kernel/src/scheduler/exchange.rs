//! The one call that a worker makes.

use super::{Finished, Grant, Presence, Visitor};
use crate::Kernel;
use crate::procedure::{Run, require, require_name};
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report};
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::limits::MAX_STATE_BYTES;
use tablestack_protocol::mail::{Outgoing, Receiver};
use tablestack_protocol::{GrantId, JobId, Refusal};

impl Run for Exchange {
    fn run(self, kernel: &mut Kernel) -> Result<u64, Refusal> {
        if kernel.scheduler.has_forgotten(self.grant, self.renewals) {
            return Err(Refusal::GrantUndone);
        }
        if let Some(opening) = self.opening.filter(|_| !kernel.scheduler.grants.contains(&self.grant)) {
            kernel.open_grant(self.grant, opening, self.lent)?;
        }
        let scheduler = &mut kernel.scheduler;
        let grant = scheduler.grants.get_mut(&self.grant).ok_or(Refusal::GrantClosed)?;
        require_slots(self.lent.saturating_sub(grant.released), grant.capacity)?;

        grant.renew(kernel.ticks, kernel.header.term);
        let renewals = grant.renewals;
        grant.lent = grant.lent.max(self.lent);
        grant.draining |= self.leaving;
        grant.release_free_slots();
        scheduler
            .notices
            .push((self.grant, self.resend_from.unwrap_or(grant.next_ticket).min(grant.next_ticket)));
        if self.leaving {
            scheduler.note_presence(self.grant, Presence::Left);
        }
        self.reports.into_iter().for_each(|report| kernel.hear_report(self.grant, report));
        Ok(renewals)
    }
}

fn require_slots(lent: u64, capacity: u32) -> Result<(), Refusal> {
    require(lent <= capacity.into(), "a worker cannot lend more slots than it has")
}

impl Kernel {
    fn open_grant(&mut self, id: GrantId, Opening { worker, at }: Opening, lent: u64) -> Result<(), Refusal> {
        self.require_work_partition()?;
        require_name(&worker.name)?;
        require_name(&worker.node)?;
        let (now, scheduler) = (self.now(), &mut self.scheduler);
        if scheduler.has_seen(id, at) {
            return Err(Refusal::GrantClosed);
        }
        require_slots(lent, worker.slots)?;

        let mut grant = Grant::new(worker.slots, now);
        grant.renew(self.ticks, self.header.term);
        scheduler.grants.insert(id, grant);
        let visitor =
            Visitor { worker, stay: id.stay, since: at.min(now), presence: Presence::Active, seen_at: now };
        scheduler.welcome(id.worker, visitor);
        Ok(())
    }

    /// A report without a live lease is a repeat, or comes from an attempt that has been fenced off.
    fn hear_report(&mut self, grant: GrantId, Report { ticket, part, effects, outcome }: Report) {
        let is_cancelled =
            self.scheduler.grants.get(&grant).is_some_and(|grant| grant.cancelled.contains(&ticket));
        let Some(lease) = self.scheduler.lease_mut(grant, ticket).filter(|lease| !lease.is_committing())
        else {
            return;
        };
        if matches!(outcome, Some(Outcome::Abandoned)) || (is_cancelled && outcome.is_some()) {
            return self.abandon(grant, ticket, "its worker gave it back");
        }
        if part != lease.finished.as_ref().map_or(0, |finished| finished.parts) {
            return;
        }
        let job = lease.job;
        let mut finished = lease.finished.take().map_or_else(Finished::default, |staged| *staged);
        finished.outcome = match self.adopt_effects(job, effects, outcome.as_ref()) {
            Ok(effects) => {
                finished.add_part(effects);
                outcome
            }
            // Its effects are incomplete, but the attempt still runs, and so needs its slots.
            Err(_) if outcome.is_none() => {
                if let Some(grant) = self.scheduler.grants.get_mut(&grant) {
                    grant.cancelled.push(ticket);
                }
                None
            }
            Err(Refusal::UploadExpired) => Some(Outcome::Abandoned),
            Err(refusal) => Some(Outcome::Failed { error: refusal.to_string() }),
        };
        finished.parts += 1;
        self.commit(grant, ticket, finished);
    }

    fn adopt_effects(
        &mut self,
        job: JobId,
        effects: Effects,
        outcome: Option<&Outcome>,
    ) -> Result<Effects<Content>, Refusal> {
        if let Some(Outcome::Stepped { state }) = outcome {
            require(state.len() <= MAX_STATE_BYTES, "a step's state is too large")?;
        }
        require(effects.log.is_none() || outcome.is_some(), "a log comes with its outcome")?;
        for send in &effects.sends {
            match &send.to {
                Receiver::Task(task) => self.require_task_ref(*task)?,
                Receiver::Mailbox(name) => require_name(name)?,
            }
        }
        if let Some(yields) = &effects.yields {
            self.scheduler.growing_part(job)?;
            require(yields.value.is_none() || outcome.is_some(), "a value comes with the outcome")?;
            yields.additions.tasks.iter().try_for_each(NamedTask::check)?;
        }
        self.adopt(|adoption| {
            let yields = effects.yields.map(|yields| adoption.yields(*yields)).transpose()?.map(Box::new);
            let files = adoption.ops(effects.files)?;
            let log = effects.log.map(|log| adoption.log(*log)).transpose()?;
            let sends = effects
                .sends
                .into_iter()
                .map(|send| Ok(Outgoing { to: send.to, body: adoption.body(send.body)? }));
            Ok(Effects { files, sends: sends.collect::<Result<_, Refusal>>()?, log, yields })
        })
    }
}
