//! Commits that wait long for names, as when a partition is down.
//!
//! A parked commit keeps its slots, which slows its job to the pace at which names arrive. But nothing runs in those
//! slots, and a few commits that never end would come to hold them all. So a *stuck* commit gives them up. It keeps its
//! lease, and takes effect like any other.
//!
//! A worker that runs ahead can end a task that is still reserved. Free slots then wait for that reservation, and a
//! session that drains may never be lent enough of them. So such a commit gives up its reservation.

use crate::messages::notify;
use crate::tables::{Lease, Scheduler};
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
            parked.is_some_and(|it| now.since(it.parked_at) > patience) && !lease.is_stuck
        };
        for id in self.sessions_where(|session| session.leases.iter().any(is_due)) {
            self.free_slots_at(txn, id, is_due);
        }
    }

    fn free_slots_at(&mut self, txn: &mut Txn, id: SessionId, is_due: impl Fn(&Lease) -> bool) -> Option<()> {
        let session = self.sessions.get_mut(&id).or_broken("a session that has leases is open")?;
        for position in 0..session.leases.len() {
            let lease @ &Lease { job, task, slots, is_reserved, .. } = &session.leases[position];
            if !is_due(lease) {
                continue;
            }
            let part = self.parts.get_mut(&job).or_broken("a part outlives its leases")?;
            session.mark_stuck(position);
            part.uncount_lease(slots, is_reserved);
            part.count_lease(0, false);
            part.stuck_commits += 1;
            self.queues.note_change(job);
            if is_reserved {
                part.tasks.edit(task).take_slots(txn.now());
            }
        }
        session.release_free_slots();
        if session.draining {
            notify(txn, id, session.next_lease_id);
        }
        Some(())
    }
}
