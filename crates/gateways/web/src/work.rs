//! What the scheduler's tables say of one partition's work.

use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_kernel::Os;
use tablestack_protocol::PartitionId;
use tablestack_protocol::cluster::{Health, StoreState};
use tablestack_protocol::holders::Protection;
use tablestack_protocol::jobs::Progress;
use tablestack_store::Readings;

#[derive(Default)]
pub struct Work {
    pub all_time: Progress,
    pub ready: u64,
    pub running: u64,
    pub failed: u64,
    pub workers: u64,
    pub slots: u64,
    pub busy_slots: u64,
    pub protection: Protection,
    /// Only partition 0 counts these.
    pub holders_down: u64,
    pub submitters_lost: u64,
}

impl Work {
    /// This runs on the leader's replica thread. It visits jobs and sessions, and no tasks.
    pub fn of(database: &Database) -> Work {
        let scheduler = &database.tables::<Os>().scheduler;
        let parts = || scheduler.unfolded_parts();
        let staying = || scheduler.sessions.iter().filter(|(_, session)| !session.draining);
        let workers = staying().filter_map(|(id, _)| scheduler.worker_rows.get(&id.worker));
        let holders = database.holders.holders.iter().filter(|_| database.here() == PartitionId::MAP);
        Work {
            protection: database.protection(None),
            holders_down: holders
                .filter(|(_, it)| it.state == StoreState::Active && it.health != Health::Up)
                .count() as u64,
            submitters_lost: database.tables::<Os>().jobs.stalled_jobs().count() as u64,
            all_time: scheduler.all_time(),
            ready: parts().map(|part| part.queued() as u64).sum(),
            running: parts().map(|part| u64::from(part.running())).sum(),
            failed: scheduler.progress_of_parts().map(|progress| progress.failed).sum(),
            workers: staying().count() as u64,
            slots: workers.map(|worker_row| u64::from(worker_row.worker.slots)).sum(),
            busy_slots: parts().map(|part| part.busy_slots).sum(),
        }
    }
}

/// The most reruns that this store has reported of each partition.
///
/// The tables take back an attempt that its worker returns unstarted. Prometheus would take that fall for a restart, and
/// count all reruns again. So the counter stands still until the tables have caught up with it.
#[derive(Default)]
pub struct ReportedReruns(BTreeMap<PartitionId, u64>);

impl ReportedReruns {
    pub fn keep_from_falling(&mut self, readings: &mut Readings<Work>) {
        for replica in &mut readings.replicas {
            let Some(leader) = &mut replica.leader else { continue };
            let most = self.0.entry(replica.status.partition).or_default();
            *most = leader.tables.all_time.reruns.max(*most);
            leader.tables.all_time.reruns = *most;
        }
    }
}
