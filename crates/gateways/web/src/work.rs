//! What the scheduler's tables say of one partition's work.

use tablestack_engine::Database;
use tablestack_kernel::Os;
use tablestack_protocol::jobs::Progress;

#[derive(Default)]
pub struct Work {
    pub all_time: Progress,
    pub ready: u64,
    pub running: u64,
    pub failed: u64,
    pub workers: u64,
    pub slots: u64,
    pub busy_slots: u64,
}

impl Work {
    /// This runs on the leader's replica thread. It visits jobs and sessions, and no tasks.
    pub fn of(database: &Database) -> Work {
        let scheduler = &database.tables::<Os>().scheduler;
        let parts = || scheduler.unfolded_parts();
        let staying = || scheduler.sessions.iter().filter(|(_, session)| !session.draining);
        let workers = staying().filter_map(|(id, _)| scheduler.worker_rows.get(&id.worker));
        Work {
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
