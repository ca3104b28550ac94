//! Commits that wait long for names, as when a partition is down.
//!
//! A parked commit keeps its slots, which slows its job to the pace at which names arrive. But nothing runs in those
//! slots, and a few commits that never end would come to hold them all. So a *stuck* commit gives them up. It keeps its
//! lease, and takes effect like any other.

use crate::messages::notify;
use crate::tables::{Lease, Scheduler};
use std::mem;
use std::time::Duration;
use tablestack_engine::{OrBroken, Txn};
use tablestack_protocol::SessionId;

const STUCK_AFTER: Duration = Duration::from_secs(2);
/// Instead, while the stream to some partition is stalled.
const STUCK_IN_AN_OUTAGE_AFTER: Duration = Duration::from_millis(200);

impl Scheduler {
    pub(crate) fn free_slots_of_stuck_commits(&mut self, txn: &mut Txn) {
        let is_outage = txn.other_work_partitions().any(|other| txn.is_stalled(other));
        let patience = if is_outage { STUCK_IN_AN_OUTAGE_AFTER } else { STUCK_AFTER };
        let now = txn.now();
        let is_due = |lease: &Lease| {
            let parked = lease.finished.as_ref().and_then(|finished| finished.parked);
            parked.is_some_and(|it| now.since(it.parked_at) > patience)
                && !lease.is_stuck
                && !lease.is_reserved
        };
        for id in self.sessions_where(|session| session.leases.iter().any(is_due)) {
            self.free_slots_at(txn, id, is_due);
        }
    }

    fn free_slots_at(&mut self, txn: &mut Txn, id: SessionId, is_due: impl Fn(&Lease) -> bool) -> Option<()> {
        let session = self.sessions.get_mut(&id).or_broken("a session that has leases is open")?;
        for lease in session.leases.iter_mut().filter(|lease| is_due(lease)) {
            let part = self.parts.get_mut(&lease.job).or_broken("a part outlives its leases")?;
            let slots = mem::take(&mut lease.slots);
            lease.is_stuck = true;
            session.busy -= slots;
            part.busy_slots -= u64::from(slots);
            part.stuck_commits += 1;
        }
        session.release_free_slots();
        if session.draining {
            notify(txn, id, session.next_lease_id);
        }
        Some(())
    }
}
