//! The lock service: `flock` and `fcntl` locks that hold across machines.
//!
//! A mount settles conflicts among its own processes. For each file that they have locked, it keeps their locks here
//! under one lease (Gray and Cheriton, 1989). The service knows nothing of names, and the file service knows nothing of
//! locks.
//!
//! The cluster's clock connects the two services. A holder's changes carry the time at which its lease expires, and the
//! file service refuses them from that time on. The next holder gets its lock after that time. No effect is dated before
//! its cause, so once the next holder has read a file, no change by the old holder can reach the file.

mod tables;

pub use tables::{LockLease, Locks};

use tablestack_engine::{Occasion, Query, Run, Service, Stored, System, Txn, check};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::limits::{LOCK_LEASE, MAX_LOCK_LEASES, MAX_LOCK_ROWS, TICK};
use tablestack_protocol::locks::{FileLock, FindConflict, HasHadWriter, LockLeaseId, LockRefusal, SetLocks};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::LOCKS;
use tablestack_protocol::repair::Phase;
use tablestack_protocol::{Misuse, Name, Refusal, Time, ensure};

const EXPIRE_EVERY_TICKS: u64 = 10;
const LEASE_TICKS: u64 = (LOCK_LEASE.as_millis() / TICK.as_millis()) as u64;

impl Service for Locks {
    const ID: ServiceId = LOCKS;
    const PROCEDURES: &[Stored<Locks>] =
        &[Stored::call::<SetLocks>(), Stored::read::<FindConflict>(), Stored::read::<HasHadWriter>()];
    type Context<'a> = &'a mut Txn;

    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        match occasion {
            Occasion::Tick if txn.is_time_for(EXPIRE_EVERY_TICKS) => self.expire(txn),
            // Any lease may have passed on in the lost time, to a holder who is forgotten and not yet fenced.
            Occasion::Repair(Phase::Serve) if txn.repair.follows_loss() => {
                let closed_until = txn.now().after(LOCK_LEASE);
                let forgotten_until = if txn.format().has::<13>() { closed_until } else { Time::default() };
                *self = Locks { closed_until, forgotten_until, ..Locks::default() }
            }
            _ => {}
        }
    }

    fn check(&self, _: &System) -> Result<(), String> {
        let leased: usize = self.leases.iter().map(|(id, _)| self.count_under(*id)).sum();
        check!(leased == self.locks.len(), "a lock has no lease");
        Ok(())
    }

    fn census(&self) -> Vec<(&'static str, usize)> {
        vec![("lock leases", self.leases.len())]
    }
}

impl Locks {
    /// Removes a lease's rows. The caller puts back the locks that are `kept`.
    fn let_go(&mut self, id: LockLeaseId, kept: &[FileLock], txn: &Txn) {
        if txn.format().has::<13>() {
            self.note_ends(id, kept, txn.now());
        }
        self.end(id);
    }

    fn expire(&mut self, txn: &mut Txn) {
        let is_over = |lease: &LockLease| txn.ticks() > lease.last_tick && txn.now() >= lease.expires_at;
        for (id, lease) in Vec::from_iter(self.leases.iter().filter(|(_, lease)| is_over(lease)).cloned()) {
            self.let_go(id, &[], txn);
            txn.log_event("lock_expired", lease.path, format!("{} did not renew its lease", lease.host));
        }
    }
}

impl Run<Locks> for SetLocks {
    fn run(self, tables: &mut Locks, txn: &mut Txn) -> Result<Time, Refusal> {
        let SetLocks { id, serial, begins, locks, host, path } = self;
        txn.require_kind(PartitionKind::Work)?;
        ensure(id.file.maker() == txn.here(), Misuse::NoSuchPartition(id.file.maker()))?;
        let credential: Name = txn.caller().map(|caller| caller.to_string().into()).unwrap_or_default();
        let known = tables.leases.get(&id);
        ensure(known.is_some() || begins, LockRefusal::LeaseLost)?;
        ensure(txn.now() >= tables.closed_until, Refusal::Busy)?;
        ensure(known.is_none_or(|lease| lease.credential == credential), LockRefusal::NotYours)?;
        ensure(known.is_none_or(|lease| lease.serial < serial), LockRefusal::Overtaken)?;
        let conflicts = |rival: &FileLock| locks.iter().any(|lock| lock.conflicts_with(rival));
        ensure(!tables.rivals(id).any(conflicts), LockRefusal::Conflict)?;
        let added = locks.len().saturating_sub(tables.count_under(id));
        let has_room = tables.locks.len() + added <= txn.allowed(MAX_LOCK_ROWS)
            && (known.is_some() || tables.leases.len() < txn.allowed(MAX_LOCK_LEASES));
        ensure(added == 0 || has_room, LockRefusal::TooMany)?;

        let began_at = known.map_or(txn.now(), |lease| lease.began_at);
        let (expires_at, last_tick) = (txn.now().after(LOCK_LEASE), txn.ticks() + LEASE_TICKS);
        tables.let_go(id, &locks, txn);
        if !locks.is_empty() {
            let lease = LockLease { credential, host, path, serial, began_at, expires_at, last_tick };
            tables.leases.insert(id, lease);
        }
        for (position, lock) in (0..).zip(locks) {
            tables.locks.insert((id, position), lock);
        }
        Ok(expires_at)
    }
}

impl Query<Locks> for FindConflict {
    fn answer(&self, tables: &Locks, _: &System) -> Result<Option<FileLock>, Refusal> {
        let conflict = tables.rivals(self.id).find(|rival| rival.conflicts_with(&self.lock));
        ensure(conflict.is_none() || !self.waits, Refusal::NotYet)?;
        Ok(conflict.copied())
    }
}

impl Query<Locks> for HasHadWriter {
    fn answer(&self, tables: &Locks, _: &System) -> Result<bool, Refusal> {
        let past = tables.past.get(&self.file).filter(|it| it.ended_at > self.since).map(|it| &it.cover);
        let mut locks = tables.rivals(LockLeaseId { file: self.file, lease: 0 }).chain(past);
        Ok(tables.forgotten_until > self.since || locks.any(|it| it.conflicts_with(&self.lock)))
    }
}
