//! Capacity rows, their leases, and what happens when a worker falls silent.
//!
//! Silence is counted in logged ticks, so time without a leader does not count, and a failover
//! reruns nothing.

use super::{Presence, Scheduler};
use crate::Kernel;
use crate::events::EventKind;
use crate::files::{Age, Witness};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::mem;
use std::sync::Arc;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Effects, Outcome};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::limits::{GRACE_TICKS, LEASE_TICKS, QUIET_TICKS};
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{GrantId, Inode, JobId, PartitionId, TaskNumber, Ticket, Time, WorkerId};

const FORGET_EVERY_TICKS: u64 = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Grant {
    /// All of the worker's slots. Those that are not here yet are on their way.
    pub capacity: u32,
    pub lent: u64,
    pub released: u64,
    pub busy: u32,
    /// In no order.
    pub leases: Vec<Lease>,
    /// The ticket of each, apart, so that a search reads a few cache lines.
    tickets: Vec<Ticket>,
    /// The leases that the worker must stop.
    pub cancelled: Vec<Ticket>,
    pub next_ticket: Ticket,
    /// Whether it takes no more tasks, and releases each slot that comes free.
    pub draining: bool,
    pub move_to: Option<PartitionId>,
    /// An operator has asked the worker to leave.
    pub dismissed: bool,
    pub opened_at: Time,
    pub last_start: Time,
    pub renewals: u64,
    /// The tick of its last renewal.
    pub heard: u64,
    /// The term of its last renewal.
    pub heard_in: u64,
    /// The tick at which it expires.
    pub deadline: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    pub ticket: Ticket,
    pub job: JobId,
    pub task: TaskNumber,
    pub slots: u32,
    /// The files that its reads named when it was granted. These are copies, not references.
    pub inputs: Arc<[(Inode, Content)]>,
    /// While this holds, its reads still name those files.
    #[serde(skip)]
    pub(super) witness: Witness,
    /// How many messages it consumes.
    pub messages: u32,
    pub finished: Option<Box<Finished>>,
}

/// What an attempt has reported, and that has not yet taken effect.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finished {
    pub parts: u32,
    /// The files and mail of the parts before the latest. Shared, so that copying a page does not copy them.
    earlier: Vec<Arc<Effects<Content>>>,
    effects: Effects<Content>,
    pub outcome: Option<Outcome>,
    /// Set while its commit waits for names.
    pub parked: Option<Age>,
}

impl Finished {
    pub(super) fn add_part(&mut self, part: Effects<Content>) {
        if self.parts == 0 {
            self.effects = part;
            return;
        }
        self.set_aside();
        (self.effects.files, self.effects.sends, self.effects.log) = (part.files, part.sends, part.log);
        if let Some(more) = part.yields {
            let yields = self.effects.yields.get_or_insert_default();
            yields.additions.constants.extend(more.additions.constants);
            yields.additions.tasks.extend(more.additions.tasks);
            yields.value = more.value;
        }
    }

    /// Takes the files and mail of the latest part out of [`effects`](Self::effects), to make room for the next.
    fn set_aside(&mut self) {
        let (files, sends) = (mem::take(&mut self.effects.files), mem::take(&mut self.effects.sends));
        self.earlier.push(Arc::new(Effects { files, sends, ..Effects::default() }));
    }

    pub(super) fn file_ops(&self) -> impl Iterator<Item = &FileOp<Content>> + Clone {
        self.earlier.iter().flat_map(|part| &part.files).chain(&self.effects.files)
    }

    /// Those of all its parts.
    pub(super) fn take_effects(&mut self) -> Effects<Content> {
        if !self.earlier.is_empty() {
            self.set_aside();
        }
        self.effects.files.reserve(self.earlier.iter().map(|part| part.files.len()).sum());
        self.effects.sends.reserve(self.earlier.iter().map(|part| part.sends.len()).sum());
        for part in self.earlier.drain(..).map(Arc::unwrap_or_clone) {
            self.effects.files.extend(part.files);
            self.effects.sends.extend(part.sends);
        }
        mem::take(&mut self.effects)
    }
}

impl Grant {
    pub(super) fn new(capacity: u32, opened_at: Time) -> Grant {
        Grant { capacity, opened_at, ..Grant::default() }
    }

    pub fn free(&self) -> u32 {
        (self.lent - self.released) as u32 - self.busy
    }

    /// Whether it may be given tasks, or sent on.
    pub(super) fn is_available(&self, ticks: u64) -> bool {
        !self.draining && ticks - self.heard < QUIET_TICKS
    }

    fn position(&self, ticket: Ticket) -> Option<usize> {
        let stale =
            || self.tickets.iter().position(|&other| other > ticket && Bug::AcceptStaleAttempt.is_planted());
        self.tickets.iter().position(|&other| other == ticket).or_else(stale)
    }

    /// The lease has the next ticket.
    pub(super) fn add_lease(&mut self, lease: Lease, now: Time) {
        (self.next_ticket, self.busy, self.last_start) = (lease.ticket + 1, self.busy + lease.slots, now);
        self.tickets.push(lease.ticket);
        self.leases.push(lease);
    }

    pub(super) fn take_lease(&mut self, ticket: Ticket) -> Option<Lease> {
        let position = self.position(ticket)?;
        self.tickets.swap_remove(position);
        let lease = self.leases.swap_remove(position);
        self.cancelled.retain(|&other| other != ticket);
        self.busy -= lease.slots;
        self.release_free_slots();
        Some(lease)
    }

    /// The leases from ticket `from` on, in order.
    pub(super) fn leases_from(&self, from: Ticket) -> SmallVec<[&Lease; 16]> {
        let mut leases: SmallVec<_> = self
            .tickets
            .iter()
            .zip(&self.leases)
            .filter(|&(&ticket, _)| ticket >= from)
            .map(|(_, lease)| lease)
            .collect();
        leases.sort_unstable_by_key(|lease: &&Lease| lease.ticket);
        leases
    }

    pub(super) fn renew(&mut self, ticks: u64, term: u64) {
        (self.heard_in, self.renewals) = (term, self.renewals + 1);
        (self.heard, self.deadline) = (ticks, ticks + LEASE_TICKS);
    }

    pub(super) fn release_free_slots(&mut self) {
        if self.draining {
            self.released += u64::from(self.free());
        }
    }
}

impl Scheduler {
    pub(super) fn lease(&self, id: GrantId, ticket: Ticket) -> Option<&Lease> {
        let grant = self.grants.get(&id)?;
        grant.position(ticket).map(|position| &grant.leases[position])
    }

    pub(super) fn lease_mut(&mut self, id: GrantId, ticket: Ticket) -> Option<&mut Lease> {
        let grant = self.grants.get_mut(&id)?;
        grant.position(ticket).map(|position| &mut grant.leases[position])
    }

    /// Whether a worker has been told of more `renewals` than happened here. Answers follow commits, so only
    /// a restored backup or a forcing does that. Such a grant is never renewed again, and so expires.
    pub(super) fn has_forgotten(&self, id: GrantId, renewals: u64) -> bool {
        match self.grants.get(&id) {
            Some(grant) => grant.renewals < renewals,
            None => {
                renewals > 0 && self.visitors.get(&id.worker).is_none_or(|visitor| visitor.stay < id.stay)
            }
        }
    }

    pub(super) fn grants_where(&self, wanted: impl Fn(&Grant) -> bool) -> SmallVec<[GrantId; 8]> {
        self.grants.iter().filter(|(_, grant)| wanted(grant)).map(|&(id, _)| id).collect()
    }

    /// Gives each worker time to find the new leader, but only once, so that repeated elections do not
    /// keep a dead one alive.
    pub(crate) fn allow_for_election(&mut self, ticks: u64) {
        for id in self.grants_where(|grant| grant.deadline == grant.heard + LEASE_TICKS) {
            if let Some(grant) = self.grants.get_mut(&id) {
                grant.deadline = if Bug::ExpireAtElection.is_planted() {
                    0
                } else {
                    grant.deadline.max(ticks + GRACE_TICKS)
                };
            }
        }
    }

    fn close(&mut self, id: GrantId, now: Time) {
        self.grants.remove(&id);
        if let Some(visitor) = self.visitors.get_mut(&id.worker) {
            visitor.seen_at = now;
        }
    }

    pub fn grants_of(&self, worker: WorkerId) -> impl Iterator<Item = &Grant> {
        let grants = self.grants.iter_from(&GrantId { worker, stay: 0 });
        grants.map_while(move |(id, grant)| (id.worker == worker).then_some(grant))
    }
}

impl Kernel {
    /// A drained grant outlives the entry that drained it, so that its last orders can be sent.
    pub(crate) fn close_drained_grants(&mut self) {
        let now = self.now();
        for id in self.scheduler.grants_where(|grant| grant.draining && grant.leases.is_empty()) {
            self.scheduler.close(id, now);
        }
        if self.is_time_for(FORGET_EVERY_TICKS) {
            self.scheduler.forget_visitors(now);
        }
    }

    pub(crate) fn end_all_grants(&mut self) {
        for id in self.scheduler.grants_where(|_| true) {
            if let Some(grant) = self.scheduler.grants.get_mut(&id) {
                grant.deadline = 0;
            }
        }
        self.expire_grants();
    }

    pub(crate) fn expire_grants(&mut self) {
        let late = if Bug::ExpireLate.is_planted() { LEASE_TICKS + GRACE_TICKS } else { 0 };
        for id in self.scheduler.grants_where(|grant| grant.deadline + late <= self.ticks) {
            let Some(grant) = self.scheduler.grants.get(&id) else { continue };
            let (tickets, outage) = (grant.tickets.clone(), grant.heard_in != self.header.term);
            tickets.iter().for_each(|&ticket| self.lose(id, ticket, outage));
            self.scheduler.close(id, self.header.stamp.time);
            self.scheduler.note_presence(id, Presence::Lost);
            if let Some(visitor) = self.scheduler.visitors.get(&id.worker) {
                let name = visitor.worker.name.clone();
                self.log_event(EventKind::WorkerLost, name, format!("{} leases expired", tickets.len()));
            }
        }
    }

    /// Tells workers to stop a job's tasks. Each keeps its slots until its worker says that it has.
    pub(super) fn cancel_leases(&mut self, job: JobId) {
        for id in self.scheduler.grants_where(|grant| grant.leases.iter().any(|lease| lease.job == job)) {
            let Some(grant) = self.scheduler.grants.get_mut(&id) else { continue };
            let mut committing = Vec::new();
            for lease in grant.leases.iter().filter(|lease| lease.job == job) {
                grant.cancelled.push(lease.ticket);
                committing.extend(lease.is_committing().then_some(lease.ticket));
            }
            self.scheduler.notices.push((id, grant.next_ticket));
            committing.into_iter().for_each(|ticket| self.abandon(id, ticket, "its job was stopped"));
        }
    }
}

impl Lease {
    /// Whether its worker has reported an outcome, and runs it no longer.
    pub fn is_committing(&self) -> bool {
        self.finished.as_ref().is_some_and(|finished| finished.outcome.is_some())
    }
}
