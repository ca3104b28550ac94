//! Noticing a job whose submitter has died.
//!
//! Such a job can never end, since the rest of its file will not come. It is only marked, and not stopped, because the
//! same file under the same name resumes it. Silence is counted in ticks, so an outage of the stores does not count.

use crate::tables::Jobs;
use tablestack_engine::{Run, Txn};
use tablestack_protocol::jobs::{Job, SUBMITTER_SILENCE, TouchJob, advice_on_lost_submitter};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::{JobId, Refusal};

const SILENT_TICKS: u64 = (SUBMITTER_SILENCE.as_millis() / TICK.as_millis()) as u64;
const REVIEW_EVERY_TICKS: u64 = 10;
const MARKED_A_REVIEW: usize = 256;

impl Run<Jobs> for TouchJob {
    fn run(self, jobs: &mut Jobs, txn: &mut Txn) -> Result<(), Refusal> {
        let job = &mut jobs.row(self.job)?.job;
        job.owner.admit(txn.caller())?;
        // The call may have been overtaken by the seal.
        if job.awaits_file() {
            job.submitter_lost = false;
            jobs.hear_submitter(txn, self.job);
        }
        Ok(())
    }
}

impl Jobs {
    pub(crate) fn hear_submitter(&mut self, txn: &Txn, job: JobId) {
        self.submitters.insert(job, txn.ticks());
    }

    /// Begins to count the silence of submissions that an older format has left unfinished.
    pub(crate) fn watch_all_submitters(&mut self, txn: &Txn) {
        let unfinished = self.rows.iter().filter(|(_, row)| row.job.awaits_file()).map(|&(job, _)| job);
        Vec::from_iter(unfinished).into_iter().for_each(|job| self.hear_submitter(txn, job));
    }

    /// The jobs whose submitters have died.
    pub fn stalled_jobs(&self) -> impl Iterator<Item = &Job> {
        let jobs = self.stalled.iter().filter_map(|(job, ())| Some(&self.rows.get(job)?.job));
        jobs.filter(|job| job.submitter_lost)
    }

    pub(crate) fn mark_lost_submitters(&mut self, txn: &mut Txn) {
        if !txn.is_time_for(REVIEW_EVERY_TICKS) {
            return;
        }
        let resumed = self
            .stalled
            .iter()
            .filter(|(job, ())| self.rows.get(job).is_none_or(|row| !row.job.submitter_lost));
        Vec::from_iter(resumed.map(|&(job, ())| job)).iter().for_each(|job| _ = self.stalled.remove(job));
        let silent = self.submitters.iter().filter(|(_, heard_at)| heard_at + SILENT_TICKS <= txn.ticks());
        for job in Vec::from_iter(silent.map(|&(job, _)| job).take(MARKED_A_REVIEW)) {
            self.submitters.remove(&job);
            // The job may have been stopped meanwhile.
            if let Some(row) = self.rows.get_mut(&job).filter(|row| row.job.awaits_file()) {
                row.job.submitter_lost = true;
                txn.log_event(
                    "submitter_lost",
                    row.job.name.clone(),
                    advice_on_lost_submitter(&row.job.name),
                );
                self.stalled.insert(job, ());
            }
        }
    }
}
