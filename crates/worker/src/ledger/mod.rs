//! A worker's books: where each of its slots is, and what it must tell whom. There is no I/O here.
//!
//! Two rules keep a worker from ever being over its slots, in fact or in the cluster's tables:
//!
//! 1. A slot is lent again only once the partition that had it has said that it is released.
//! 2. When a partition cannot be reached in time, the worker *fences* that grant: it stops its tasks.
//!    Those slots are now free in fact, but the partition's rows may still count them. So the worker is
//!    *reborn* under a new id before it lends them again, and the grants of its old life drain.
//!
//! A partition that is only slow counts few ticks, so its leases outlast the worker's certainty of them.
//! Before it fences, the worker therefore *holds* its tasks still for a while. They keep their slots, and go
//! on if the grant is renewed after all.

mod grant;
#[cfg(test)]
mod tests;

pub use grant::Dispatch;

use crate::piece::Piece;
use grant::Grant;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use tablestack_protocol::exchange::{Assignment, Opening, Orders, Worker, WorkerKey};
use tablestack_protocol::{GrantId, Inode, Name, PartitionId, Time};
use tokio::time::Instant;

/// How long a crowded worker holds a report back, for others to share its round trip.
const LINGER: Duration = Duration::from_millis(4);
/// A worker with fewer running tasks reports at once: another is unlikely to end soon, and the job may
/// well be waiting for just this one.
const CROWD: usize = 8;
/// How long to wait before a new stay, when a partition has refused to open one.
const REOPEN: Duration = Duration::from_millis(100);

/// What stays the same through all of a worker's lives.
pub struct Identity {
    pub node: Name,
    pub index: usize,
    pub slots: u32,
}

/// A running task, which stops when it is dropped.
pub trait Task {
    fn can_be_held(&self) -> bool;
    /// It does nothing until it is resumed.
    fn hold(&mut self);
    fn resume(&mut self);
}

pub struct Ledger<T> {
    identity: Identity,
    random: SmallRng,
    /// The latest stay of the present life.
    last_stay: GrantId,
    key: WorkerKey,
    /// Oldest first. Only the last can be current.
    grants: Vec<Grant<T>>,
    partitions: Vec<PartitionId>,
    /// Where the worker stays, or will next.
    destination: PartitionId,
    reopen_at: Option<Instant>,
    leaving: bool,
}

impl<T: Task> Ledger<T> {
    /// The first stay is at the first of `partitions`.
    pub fn new(identity: Identity, partitions: Vec<PartitionId>, seed: u64) -> Ledger<T> {
        let mut random = SmallRng::seed_from_u64(seed);
        let key = WorkerKey(random.random());
        Ledger {
            identity,
            last_stay: GrantId { worker: key.worker(), stay: 0 },
            key,
            random,
            grants: Vec::new(),
            destination: partitions.first().copied().unwrap_or(Inode::ROOT.maker()),
            partitions,
            reopen_at: None,
            leaving: false,
        }
    }

    /// The name of the present life, such as `node/17.k3f9x`.
    pub fn name(&self) -> Name {
        let digit = |place| char::from_digit((self.last_stay.worker.0 / 36u64.pow(place) % 36) as u32, 36);
        let life: String = (0..5).filter_map(digit).collect();
        format!("{}/{}.{life}", self.identity.node, self.identity.index).into()
    }

    pub fn has(&self, grant: GrantId) -> bool {
        self.grants.iter().any(|other| other.id == grant)
    }

    pub fn has_grants(&self) -> bool {
        !self.grants.is_empty()
    }

    /// Whether it was leaving, and has nothing left to tell anyone.
    pub fn has_left(&self) -> bool {
        self.leaving && self.grants.is_empty()
    }

    pub fn running(&self) -> usize {
        self.grants.iter().map(Grant::running).sum()
    }

    /// Holds or fences the grants that have run out of time. It comes before every other call with a new `now`,
    /// so that orders which were delayed by a pause start nothing.
    pub fn advance(&mut self, now: Instant) {
        self.grants.iter_mut().for_each(|grant| grant.hold_if_overdue(now));
        while let Some(grant) = self.grants.iter_mut().find(|grant| grant.must_fence(now)) {
            let (id, partition, stopped) = (grant.id, grant.partition, grant.running());
            grant.fence();
            if stopped > 0 {
                tracing::warn!(worker = %self.name(), %partition, stopped, "cannot renew leases; stopped their tasks");
            }
            self.end_life(id);
            if partition == self.destination {
                let others = self.partitions.iter().copied().filter(|&other| other != partition);
                self.destination = others.choose(&mut self.random).unwrap_or(partition);
            }
        }
    }

    /// Is reborn, unless it has been since the `lost` grant was opened.
    fn end_life(&mut self, lost: GrantId) {
        if lost.worker == self.last_stay.worker {
            self.grants.iter_mut().for_each(Grant::leave);
            self.key = WorkerKey(self.random.random());
            self.last_stay = GrantId { worker: self.key.worker(), stay: 0 };
        }
    }

    pub fn hear(&mut self, orders: Orders, mut start: impl FnMut(PartitionId, Assignment) -> T) {
        let Some(grant) = self.grants.iter_mut().find(|grant| grant.id == orders.grant) else { return };
        if let Some(partition) = orders.move_to.filter(|_| grant.is_current()) {
            self.destination = partition;
        }
        let (partition, dismissed) = (grant.partition, orders.dismissed);
        grant.hear(orders, |assignment| start(partition, assignment));
        if dismissed {
            self.leave();
        }
    }

    pub fn report(&mut self, grant: GrantId, piece: Piece, now: Instant) {
        if let Some(grant) = self.grant(grant) {
            grant.report(piece, now);
        }
    }

    /// The exchange that was dispatched last for this grant has been answered.
    pub fn answered(&mut self, grant: GrantId, renewals: u64, now: Instant) {
        if let Some(grant) = self.grant(grant) {
            grant.answered(renewals, now);
        }
    }

    /// The partition has no such grant any more, so its tasks stop and all its slots are back.
    pub fn closed(&mut self, grant: GrantId, now: Instant) {
        if self.grant(grant).is_some_and(|grant| grant.is_opening()) {
            self.reopen_at = Some(now + REOPEN);
        }
        if let Some(lost) = self.grant(grant).filter(|grant| grant.is_on_hold()) {
            let (partition, stopped) = (lost.partition, lost.running());
            if stopped > 0 {
                tracing::warn!(worker = %self.name(), %partition, stopped, "leases have expired; stopped their tasks");
            }
            self.end_life(grant);
        }
        self.grants.retain(|other| other.id != grant);
    }

    /// The partition has gone back to before what it told this grant. Others may have gone back too, and
    /// count slots that they had released, so the worker is reborn.
    pub fn undone(&mut self, grant: GrantId) {
        if let Some(lost) = self.grant(grant) {
            let (partition, stopped) = (lost.partition, lost.running());
            tracing::warn!(worker = %self.name(), %partition, stopped, "leases were undone; stopped their tasks");
            self.end_life(grant);
            self.grants.retain(|other| other.id != grant);
        }
    }

    /// A connection has broken, and orders may have nowhere to go until the next exchange.
    pub fn disconnected(&mut self) {
        self.grants.iter_mut().for_each(Grant::hurry);
    }

    /// Asks for no more tasks, and opens no more stays.
    pub fn leave(&mut self) {
        self.leaving = true;
        self.grants.iter_mut().for_each(Grant::leave);
    }

    /// Leaves, and gives back the tasks that still run.
    pub fn abandon(&mut self) {
        self.leave();
        self.grants.iter_mut().for_each(Grant::fence);
    }

    /// An exchange that is due, if there is one. `time` is the cluster's.
    pub fn dispatch(&mut self, now: Instant, time: impl FnOnce() -> Time) -> Option<Dispatch> {
        self.grants.retain(|grant| !grant.is_over(now));
        self.reopen_at = self.reopen_at.filter(|&at| now < at);
        if self.may_open() {
            self.open(now, time());
        }
        let held: u64 = self.grants.iter().map(Grant::held).sum();
        let (free, linger) = (u64::from(self.identity.slots).saturating_sub(held), self.linger());
        if let Some(current) = self.grants.last_mut().filter(|grant| grant.is_current() && free > 0) {
            current.has_news(now);
        }
        let grant = self.grants.iter_mut().find(|grant| grant.due(linger).is_some_and(|due| due <= now))?;
        Some(grant.dispatch(if grant.is_current() { free } else { 0 }, now))
    }

    /// When there is next something to do, if nothing happens before.
    pub fn wake_at(&self) -> Option<Instant> {
        let linger = self.linger();
        let times = self.grants.iter().flat_map(|grant| [Some(grant.deadline()), grant.due(linger)]);
        times.chain([self.reopen_at]).flatten().min()
    }

    /// Stays open in order: a partition takes one that is older than another it has seen for a late repeat.
    fn may_open(&self) -> bool {
        let in_the_way = |grant: &Grant<T>| {
            grant.is_current() || (grant.is_opening() && grant.id.worker == self.last_stay.worker)
        };
        !self.leaving && self.reopen_at.is_none() && !self.grants.iter().any(in_the_way)
    }

    fn open(&mut self, now: Instant, at: Time) {
        self.last_stay.stay += 1;
        let worker =
            Worker { name: self.name(), node: self.identity.node.clone(), slots: self.identity.slots };
        self.grants.push(Grant::new(self.last_stay, self.key, self.destination, Opening { worker, at }, now));
    }

    fn linger(&self) -> Duration {
        if self.running() >= CROWD { LINGER } else { Duration::ZERO }
    }

    fn grant(&mut self, id: GrantId) -> Option<&mut Grant<T>> {
        self.grants.iter_mut().find(|grant| grant.id == id)
    }
}
