//! Telling the earlier jobs whose outputs a later job deletes as temporary ones.
//!
//! A file's row says whose output it has replaced, so that the loser's readers fail. A deletion takes that along, and a third job
//! could then write the path unnoticed. So the output's [ticket](super::temporaries) first makes a [detour](super::detours),
//! and leaves a row on every partition. The row names jobs and no path, so one serves all of a job's outputs.

use crate::tables::Scheduler;
use tablestack_engine::Txn;
use tablestack_protocol::JobId;

impl Scheduler {
    /// A new row drops those whose losers have all been removed.
    pub(super) fn note_takeover(&mut self, txn: &mut Txn, job: JobId, taken_from: Option<JobId>) {
        let Some(first) = taken_from.filter(|&first| !self.takeovers.contains(&(job, first))) else { return };
        txn.spend(self.takeovers.len());
        let has_loser = |&(taker, first): &(JobId, JobId)| {
            taker > self.newest_job
                || self.parts.range(first..).next().is_some_and(|(&it, _)| it < taker)
                || self.empty_parts.iter_from(&first).next().is_some_and(|&(it, _)| it < taker)
        };
        let outdated = Vec::from_iter(self.takeovers.iter().map(|row| row.0).filter(|it| !has_loser(it)));
        outdated.iter().for_each(|key| _ = self.takeovers.remove(key));
        self.takeovers.insert((job, first), ());
    }

    /// See [`tablestack_files::Attempt::lost_to`]. Between the first job and the taker, any that `reuses` may have had the output.
    pub(crate) fn lost_to(&self, job: JobId, reuses: bool) -> Option<JobId> {
        let mut later = self.takeovers.iter_from(&(job, job)).map(|row| row.0);
        later.find(|&(_, first)| first == job || reuses && first < job).map(|(taker, _)| taker)
    }
}
