//! Which jobs have been set back by a restore. What later jobs did outside the cluster has not been.

use crate::tables::Scheduler;
use tablestack_engine::System;
use tablestack_protocol::{JobId, Time};

impl Scheduler {
    /// A restored partition elects a leader before it hears of any new job.
    pub(crate) fn note_restore(&mut self, system: &System) {
        let Some((_, at)) = system.backups.undone else { return };
        if self.restored.is_none_or(|(known, _)| known != at) {
            self.restored = Some((at, self.parts.keys().copied().fold(self.newest_job, JobId::max)));
        }
    }

    /// See [`Assignment::undone`](tablestack_protocol::exchange::Assignment::undone).
    pub(crate) fn undone_for(&self, system: &System, job: JobId) -> Option<Box<(Time, Time)>> {
        self.restored.filter(|&(_, newest)| job <= newest).and(system.backups.undone).map(Box::new)
    }
}
