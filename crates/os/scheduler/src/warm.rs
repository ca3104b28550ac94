//! [Warming](tablestack_tables::warm) the cache for the next few commits and messages.
//!
//! A task's messages and its commit are so far apart that each finds its rows cold. Its start mostly follows its last
//! message at once, and needs no warming.

use crate::messages::receiver_of;
use crate::tables::{Lease, Pending, Scheduler, Task};
use std::sync::Arc;
use tablestack_engine::streams::RawMessage;
use tablestack_protocol::exchange::Exchange;
use tablestack_protocol::{JobId, TaskNumber};
use tablestack_tables::warm::{Group, touch, touch_list};

/// The rows of so many reports fit in the processor's cache.
const MOST_REPORTS: usize = 128;

impl Scheduler {
    pub(crate) fn warm_for_exchanges(&self, exchanges: &[&Exchange]) {
        let leases = self.warm_leases(exchanges);
        for pending in self.warm_tasks(leases.iter().map(|lease| (lease.job, lease.task))) {
            // The commit frees these, which writes to their starts.
            touch(pending.spec.work.bytes().first().copied());
            touch(pending.spec.reads.as_bytes().first().copied());
            touch(pending.bag.encoded.first().copied());
        }
    }

    pub(crate) fn warm_for_receivers<'a>(&self, messages: impl Iterator<Item = RawMessage<'a>>) {
        let receivers: Group<_> = messages.filter_map(receiver_of).collect();
        for pending in self.warm_tasks(receivers.iter().copied()) {
            touch(pending.bag.encoded.last().copied());
        }
    }

    /// Returns the leases on which these exchanges report.
    fn warm_leases<'a>(&self, exchanges: &[&'a Exchange]) -> Group<&Lease> {
        let with_session =
            |&exchange: &&'a Exchange| Some((exchange, self.sessions.peek(&exchange.session)?));
        let sessions: Group<_> = exchanges.iter().filter_map(with_session).collect();
        for (_, session) in &sessions {
            touch((session.lent, session.deadline, session.cancelled.len(), session.busy));
            touch_list(&session.lease_ids);
            // The last lease takes the place of one that ends.
            session.leases.last().into_iter().for_each(touch_lease);
        }
        let leases = sessions.iter().flat_map(|&(exchange, session)| {
            exchange
                .reports
                .iter()
                .take(MOST_REPORTS)
                .filter_map(|report| session.leases.get(session.position(report.lease_id)?))
        });
        let leases: Group<_> = leases.take(MOST_REPORTS).collect();
        leases.iter().copied().for_each(touch_lease);
        leases.iter().for_each(|lease| touch(Arc::strong_count(&lease.inputs.files)));
        leases
    }

    /// Returns what is pending of these tasks.
    fn warm_tasks(&self, tasks: impl Iterator<Item = (JobId, TaskNumber)>) -> Group<&Pending> {
        let row = |(job, number)| self.parts.get(&job)?.open()?.tasks.peek(number);
        let rows: Group<&Task> = tasks.filter_map(row).collect();
        rows.iter().for_each(|task| touch((task.is_defined(), task.ready_at, task.state, task.is_shared())));
        let pending: Group<_> = rows.iter().filter_map(|task| task.pending()).collect();
        for Pending { spec, followers, arrived, bag, history, .. } in &pending {
            touch((spec.work.bytes().len(), spec.reads.bytes(), spec.receivers.len(), spec.messages));
            touch((followers.len(), *arrived, bag.encoded.len(), history.is_some()));
        }
        pending
    }
}

fn touch_lease(lease: &Lease) {
    touch((lease.lease_id, lease.task, lease.inputs.files.len(), lease.finished.is_some()));
}
