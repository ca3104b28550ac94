//! Tasks whose inputs have their bytes on a partition that is down.
//!
//! A worker gives such a task back after a while. If it went back to the head of its queue, a few of its like would come
//! to hold every slot. So it waits aside until that partition confirms a partition message, and so do the tasks that are
//! found meanwhile to read files there. The other work partitions are told, and each probes for itself.
//!
//! It takes a worker's word that no bytes are to be had. Silence alone is not enough, since a minority can still serve small files.
//! An input may be replaced meanwhile, so there is a [recheck](super::rechecks) every minute.

use super::rechecks::{Spell, has_bytes_on};
use crate::context::Context;
use crate::messages::SchedulerMessage;
use crate::tables::{PartMut, Scheduler, Until};
use tablestack_engine::{System, Txn};
use tablestack_files::Inputs;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::exchange::Unanswered;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{LeaseId, PartitionId, SessionId, TaskNumber};

const RECHECK_EVERY_TICKS: u64 = 600;

impl Scheduler {
    /// Ends a lease whose worker could not read from the `silent` partition.
    pub(crate) fn wait_out_outage(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        lease_id: LeaseId,
        Unanswered { partition: silent, for_bytes, is_stranded }: Unanswered,
    ) {
        let keeps_bytes =
            [PartitionKind::Work, PartitionKind::Bulk].iter().any(|&it| cx.txn.is_kind(silent, it));
        let is_here = silent == cx.txn.here();
        if !keeps_bytes || is_here && !is_stranded {
            return self.take_back(cx, session, lease_id);
        }
        let Some((lease, mut part)) = self.end_lease(cx, session, lease_id) else { return };
        part.note_interruption(cx.txn, lease.task, "an input was out of reach");
        if !part.is_open() || part.tasks.edit(lease.task).is_withdrawn() {
            return part.run_again(cx.txn, lease.task);
        }
        part.tasks.edit(lease.task).state = TaskState::Ready;
        if is_stranded {
            self.rest_reader(cx.txn, silent, &lease);
        } else {
            part.deferred.insert((Until::Back(silent), lease.job, lease.task), ());
        }
        if is_here {
            return;
        }
        let is_news = for_bytes && !self.without_bytes().contains(&silent);
        self.note_outage(cx.txn, silent, for_bytes);
        if let Some(&(since, _)) = self.outages.get(&silent).filter(|_| !is_stranded) {
            self.note_vain_attempt(Spell { partition: silent, began: since.0 }, &lease);
        }
        if is_news {
            let others = cx.txn.other_work_partitions().filter(|&it| it != silent && !cx.txn.is_stalled(it));
            for other in others.collect::<Vec<_>>() {
                cx.txn.send(other, &SchedulerMessage::SeemsDown(silent));
            }
        }
    }

    pub(crate) fn note_outage(&mut self, txn: &mut Txn, silent: PartitionId, of_bytes: bool) {
        let (_, lacks_bytes) = self.outages.get_or_insert_with(&silent, || {
            txn.send(silent, &SchedulerMessage::Probe);
            (txn.now(), false)
        });
        *lacks_bytes |= of_bytes;
    }

    /// An outage is over when all that was sent up to its beginning has been confirmed.
    pub(crate) fn end_outages(&mut self, system: &System) {
        let over =
            self.outages.iter().filter(|&&(it, (since, _))| system.now().before(system.silence(it)) > since);
        for partition in over.map(|row| row.0).collect::<Vec<_>>() {
            self.outages.remove(&partition);
        }
    }

    pub(crate) fn review_outages(&mut self, txn: &Txn) {
        if txn.is_time_for(RECHECK_EVERY_TICKS) {
            self.without_bytes().into_iter().for_each(|silent| self.begin_recheck(Until::Back(silent)));
        }
    }

    /// The partitions whose files are out of reach.
    fn without_bytes(&self) -> Vec<PartitionId> {
        self.outages.iter().filter_map(|&(it, (_, lacks_bytes))| lacks_bytes.then_some(it)).collect()
    }
}

impl PartMut<'_> {
    /// The first partition for whose outage a task with these inputs would start in vain.
    pub(crate) fn silent_keeper(&self, number: TaskNumber, inputs: &Inputs) -> Option<PartitionId> {
        self.outages.iter().find_map(|&(partition, (since, lacks_bytes))| {
            let reads_there = || inputs.files.iter().any(|(_, content)| has_bytes_on(content, partition));
            let has_failed = || Spell { partition, began: since.0 }.has_failed(self, number, inputs);
            (lacks_bytes && reads_there() || has_failed()).then_some(partition)
        })
    }
}
