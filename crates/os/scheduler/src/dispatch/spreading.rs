//! Spreading the tasks that move many bytes, so that all machines' links share the load.
//!
//! Other tasks are packed onto few workers, whose reports then arrive in batches. A job is *bulky* once its tasks here
//! have read and written much on average. Its tasks go to the worker that runs the fewest.
//!
//! The balancer moves workers only when slots are short. So a partition whose bulky tasks must share workers also tells
//! the others its load, a few of them at each tick. One whose load is much lower sends it a worker.

use super::pool::Offer;
use crate::messages::SchedulerMessage;
use crate::tables::{Part, Scheduler, Session};
use tablestack_engine::Txn;
use tablestack_protocol::{JobId, PartitionId, SessionId};

/// To send so many bytes costs a worker more than an exchange of its own does.
pub(super) const BULKY_BYTES: u64 = 64 << 10;
/// How many partitions are told at each tick.
const TOLD_AT_ONCE: usize = 2;

impl Part {
    fn is_bulky(&self) -> bool {
        let [done, begun] =
            [self.progress.done, self.progress.done + u64::from(self.leases)].map(|it| it.max(1));
        (self.read_bytes / begun).saturating_add(self.progress.file_bytes / done) > BULKY_BYTES
    }
}

impl Scheduler {
    pub(super) fn is_bulky(&self, job: JobId) -> bool {
        self.parts.get(&job).is_some_and(|part| part.is_bulky())
    }

    /// If the job is bulky, the position of the least busy offer that `fits`.
    pub(super) fn spread(&self, job: JobId, pool: &[Offer], fits: impl Fn(&Offer) -> bool) -> Option<usize> {
        self.is_bulky(job).then_some(())?;
        let fitting = pool.iter().enumerate().filter(|(_, offer)| fits(offer));
        fitting.min_by_key(|(_, offer)| offer.capacity - offer.free).map(|(position, _)| position)
    }

    /// How many tasks run on the workers that stay here, and how many workers those are.
    fn load(&self, ticks: u64) -> (u64, u64) {
        let sessions = self.available_sessions(ticks).map(|(_, session)| session.leases.len() as u64);
        sessions.fold((0, 0), |(tasks, workers), leases| (tasks + leases, workers + 1))
    }

    pub(crate) fn tell_load(&self, txn: &mut Txn) {
        let (tasks, workers) = self.load(txn.ticks());
        // A few leases of each worker stand for all.
        let mut samples = self.available_sessions(txn.ticks()).flat_map(|(_, it)| it.leases.iter().take(2));
        if tasks <= workers || !samples.any(|lease| self.is_bulky(lease.job)) {
            return;
        }
        let others = Vec::from_iter(txn.others_in_use().filter(|&other| !txn.is_stalled(other)));
        let first = (txn.ticks() as usize * TOLD_AT_ONCE + usize::from(txn.here().0)) % others.len().max(1);
        for &other in others.iter().cycle().skip(first).take(TOLD_AT_ONCE.min(others.len())) {
            txn.send(other, &SchedulerMessage::Load { tasks, workers });
        }
    }

    /// Sends a worker to the partition that has told its load, if those that stay would still have less to do than that
    /// one's. Loads vary by chance, so the difference must be a fifth.
    pub(crate) fn share_load(
        &mut self,
        txn: &mut Txn,
        to: PartitionId,
        (its_tasks, its_workers): (u64, u64),
    ) {
        let (tasks, workers) = self.load(txn.ticks());
        let is_lighter = its_workers.saturating_mul(5 * tasks)
            < its_tasks.saturating_mul(4 * workers.saturating_sub(1))
            || tasks == 0;
        let has_waiting = self.queues.levels.lowest_priority().is_some() || !self.referrals.is_empty();
        if !is_lighter || has_waiting || self.staging > 0 {
            return;
        }
        // One that has only just come may be for a task that has yet to start.
        let has_settled = |(id, session): &&(SessionId, Session)| {
            session.renewals > 2 && session.free() > 0 && !self.health.is_set_aside(id.worker)
        };
        let settled = self.available_sessions(txn.ticks()).filter(has_settled);
        if let Some(&(id, _)) = settled.min_by_key(|(_, session)| session.leases.len()) {
            self.send_on(txn, id, to);
        }
    }
}
