//! Tasks whose inputs have their bytes on a partition that is down.
//!
//! A worker gives such a task back after a while. If it went back to the head of its queue, a few of its like would come
//! to hold every slot. So it waits aside until that partition confirms a partition message, and so do the tasks that are
//! found meanwhile to read files there.
//!
//! It takes a worker's word to begin an outage. Silence alone is not enough, since a minority can still serve small files.

use crate::context::Context;
use crate::messages::SchedulerMessage;
use crate::tables::{Scheduler, Until};
use tablestack_engine::System;
use tablestack_files::Inputs;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::content::Content;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{LeaseId, Name, PartitionId, SessionId};

impl Scheduler {
    /// Ends a lease whose worker could not read from the `silent` partition.
    pub(crate) fn wait_out_outage(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        lease_id: LeaseId,
        silent: PartitionId,
    ) {
        let keeps_bytes =
            [PartitionKind::Work, PartitionKind::Bulk].iter().any(|&it| cx.txn.is_kind(silent, it));
        if !keeps_bytes || silent == cx.txn.here() {
            return self.take_back(cx, session, lease_id);
        }
        let Some((lease, mut part)) = self.end_lease(cx, session, lease_id) else { return };
        if !part.is_open() || part.tasks.edit(lease.task).is_withdrawn() {
            return part.run_again(cx.txn, lease.task);
        }
        part.log_event(cx.txn, "attempt_repeated", lease.task, Name::new_static("an input was out of reach"));
        part.tasks.edit(lease.task).state = TaskState::Ready;
        part.deferred.insert((Until::Back(silent), lease.job, lease.task), ());
        if !self.outages.contains(&silent) {
            self.outages.insert(silent, cx.txn.now());
            cx.txn.send(silent, &SchedulerMessage::Probe);
        }
    }

    /// An outage is over when all that was sent up to its beginning has been confirmed.
    pub(crate) fn end_outages(&mut self, system: &System) {
        let over =
            self.outages.iter().filter(|&&(it, since)| system.now().before(system.silence(it)) > since);
        for partition in over.map(|row| row.0).collect::<Vec<_>>() {
            self.outages.remove(&partition);
        }
    }

    pub(crate) fn silent_partitions(&self) -> Vec<PartitionId> {
        self.outages.iter().map(|row| row.0).collect()
    }
}

/// The first of these `partitions` that has bytes of the inputs.
pub(crate) fn first_with_bytes(partitions: &[PartitionId], inputs: &Inputs) -> Option<PartitionId> {
    let has_bytes = |wanted: &PartitionId| {
        inputs.files.iter().any(|(_, content)| match content {
            Content::Empty => false,
            Content::Small { partition, .. } => partition == wanted,
            Content::Large(striped) => {
                striped.stripes.iter().take(striped.blocks() as usize).any(|it| it == wanted)
            }
        })
    };
    partitions.iter().copied().find(has_bytes)
}
