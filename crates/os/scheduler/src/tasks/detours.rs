//! Format 13's way of sparing the temporary outputs that other jobs read. Only outputs that were written before format 14
//! take it, since their rows have no mark.
//!
//! Such an output stays for good if another running job has yet to read it. Other jobs have other partitions, so each lap
//! of its [ticket](super::temporaries) makes a *detour* through those, on which nothing holds the ticket. Only a lap in
//! which the ticket was never held can tell that nobody wants the output.

use crate::messages::SweepMessage;
use crate::tables::{Part, Scheduler, Temporaries, Ticket};
use tablestack_engine::Txn;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::{Format, JobId, PartitionId};

/// Sends tickets to the last partition of `route`, by way of the others.
pub(super) fn send_along(
    txn: &mut Txn,
    route: &[PartitionId],
    job: JobId,
    ring: Vec<PartitionId>,
    tickets: Vec<Ticket>,
) {
    match route {
        [] => {}
        [last] => txn.send(*last, &SweepMessage::Tickets { job, ring, tickets }),
        [next, rest @ ..] => {
            txn.send(*next, &SweepMessage::Detour { job, ring, tickets, route: rest.into() })
        }
    }
}

impl Scheduler {
    pub(super) fn on_detour(
        &mut self,
        txn: &mut Txn,
        job: JobId,
        ring: Vec<PartitionId>,
        mut tickets: Vec<Ticket>,
        route: Vec<PartitionId>,
    ) {
        if let Some(first) = tickets.first().and_then(|ticket| ticket.output.taken_from()) {
            let outputs = Vec::from_iter(tickets.iter().map(|ticket| ticket.output.path.clone()));
            self.note_takeover(txn, job, first, &outputs);
            return send_along(txn, &route, job, ring, tickets);
        }
        let others = self.others_with_readers(job);
        if self.count_more_reads(txn, others.iter().copied()) {
            return txn.send(txn.here(), &SweepMessage::Detour { job, ring, tickets, route });
        }
        txn.spend(tickets.len() * (1 + others.len()));
        for ticket in &mut tickets {
            ticket.note_readers(txn.format(), others.iter().map(|job| &self.parts[job].temporaries));
        }
        send_along(txn, &route, job, ring, tickets);
    }

    /// The other jobs that have tasks here which may still run.
    pub(super) fn others_with_readers(&self, job: JobId) -> Vec<JobId> {
        let has_readers = |part: &Part| part.is_open() && part.progress.ended() < part.progress.tasks;
        let running = self.parts.iter().filter(|(_, part)| part.open().is_some_and(has_readers));
        running.map(|(&other, _)| other).filter(|&other| other != job).collect()
    }
}

impl Part {
    /// The way to `next`, the job's next partition. From its last to its first, that leads through the others.
    pub(super) fn detour_to(&self, txn: &Txn, next: PartitionId) -> Vec<PartitionId> {
        let mut route = match (self.ring().first() == Some(&next), txn.format().has::<14>()) {
            (false, _) => Vec::new(),
            (true, true) => txn.map().in_use().collect(),
            // This goes by the stores' health as it was long ago, and so can skip partitions that are up.
            (true, false) => txn.map().fit_for_new_work(PartitionKind::Work),
        };
        route.retain(|it| !self.ring().contains(it));
        route.push(next);
        route
    }
}

impl Ticket {
    /// From format 14 on, any read may be of an output that has moved.
    pub(super) fn note_readers<'a>(
        &mut self,
        format: Format,
        mut other_jobs: impl Iterator<Item = &'a Temporaries>,
    ) {
        let has_moved = self.output.has_moved && format.has::<14>();
        self.is_wanted |= other_jobs.any(|other| {
            has_moved && other.has_reads() || other.declared_read_of(self.output.path.as_str()).is_some()
        });
    }
}
