//! The job service, on the map partition.
//!
//! The map partition holds no tasks. A job is opened here, and announced to its work partitions. Whoever runs tasks
//! there takes [`PartOrder`]s, and sends back how its part of the job stands, in [`PartReport`]s. The job ends when it
//! is sealed and the reports add up.
//!
//! From the bottom up: `messages`, the `leads` and `allowances` that make up `shares`, `tables`, the watch on `submitters`,
//! and the procedures for `steering`, for a job's `ending` and its `opening`, and for `usage`.

mod allowances;
mod ending;
mod leads;
mod messages;
mod opening;
mod shares;
mod steering;
mod submitters;
mod tables;
mod usage;

pub use messages::{
    JobUse, PartOrder, PartReport, Party, Progressed, RelayedPins, Standing, Standings, Tally, Used,
};
pub use tables::{JobRow, Jobs};

use tablestack_engine::{Occasion, Query, Service, Stored, System, Txn, check};
use tablestack_protocol::cluster::{Alert, ClusterMap, PartitionKind};
use tablestack_protocol::growing::{BeginJob, CloseJob};
use tablestack_protocol::jobs::{
    ComparePins, GetJob, Job, JobRefusal, ListJobs, OpenJob, OpenOrResumeJob, PinBlocks, RemoveJob, RetryJob,
    SealJob, StopJob, TouchJob, advice_on_lost_submitter,
};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::JOBS;
use tablestack_protocol::repair::Phase;
use tablestack_protocol::roles::Credential;
use tablestack_protocol::steering::{JoinTeam, NoteBytes, SetTeam, SteerJob};
use tablestack_protocol::{Refusal, ensure};

const JOBS_IN_ALERTS: usize = 16;
const JOBS_A_PAGE: usize = 256;
/// An unsafe recovery skips this many job numbers, in case the map partition has forgotten some.
const JOBS_SKIPPED: u32 = 1 << 16;

impl Service for Jobs {
    const ID: ServiceId = JOBS;
    const PROCEDURES: &[Stored<Jobs>] = &[
        Stored::call::<OpenJob>(),
        Stored::call::<OpenOrResumeJob>(),
        Stored::call::<PinBlocks>(),
        Stored::call::<SealJob>(),
        Stored::call::<TouchJob>(),
        Stored::call::<BeginJob>(),
        Stored::call::<CloseJob>(),
        Stored::call::<StopJob>(),
        Stored::call::<RetryJob>(),
        Stored::call::<RemoveJob>(),
        Stored::call::<SteerJob>(),
        Stored::call::<SetTeam>(),
        Stored::call::<JoinTeam>(),
        Stored::call::<NoteBytes>(),
        Stored::read::<GetJob>(),
        Stored::read::<ListJobs>(),
        Stored::read::<ComparePins>(),
        Stored::message::<Progressed>(),
        Stored::message::<RelayedPins>(),
        Stored::message::<Used>(),
    ];
    type Context<'a> = &'a mut Txn;

    /// After an unsafe recovery, the running jobs are cancelled. If they ran on, they would wait for messages that are
    /// gone, and count others twice.
    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        match occasion {
            Occasion::Repair(Phase::End)
                if txn.repair.follows_loss() && txn.is_kind(txn.here(), PartitionKind::Map) =>
            {
                // It may have forgotten earlier unsafe recoveries too, and the numbers that followed those.
                let all = txn.header().unsafe_recoveries;
                let skips = all.saturating_sub(std::mem::replace(&mut self.skips, all));
                self.newest.0 = self.newest.0.saturating_add(skips.saturating_mul(JOBS_SKIPPED));
                self.cancel_all_after_loss(txn);
                self.shares = Default::default();
            }
            Occasion::Tick => self.mark_lost_submitters(txn),
            Occasion::Upgraded { .. } => self.watch_all_submitters(txn),
            _ => {}
        }
    }

    fn alerts(&self) -> Vec<Alert> {
        let alert = |job: &Job| Alert {
            kind: "submitter_lost".into(),
            subject: format!("job {}", job.name).into(),
            detail: advice_on_lost_submitter(&job.name).into(),
        };
        self.stalled_jobs().take(JOBS_IN_ALERTS).map(alert).collect()
    }

    fn check(&self, _: &System) -> Result<(), String> {
        check!(self.by_name.len() == self.rows.len(), "jobs and their names differ in number");
        for (id, JobRow { job, .. }) in self.rows.iter() {
            check!(self.by_name.get(&job.name) == Some(id), "job {id} is not found by its name");
        }
        Ok(())
    }

    fn census(&self) -> Vec<(&'static str, usize)> {
        vec![("jobs", self.rows.len())]
    }
}

fn shown_to(caller: Credential, job: Job, map: &ClusterMap) -> Job {
    job.shown_to(&map.teams.party_of(caller), &map.teams)
}

impl Query<Jobs> for GetJob {
    fn answer_to(&self, to: Credential, jobs: &Jobs, system: &System) -> Result<Job, Refusal> {
        Ok(shown_to(to, self.answer(jobs, system)?, system.map()))
    }

    fn answer(&self, jobs: &Jobs, _: &System) -> Result<Job, Refusal> {
        let row = jobs.named(&self.name).ok_or(JobRefusal::NoSuchJob)?;
        ensure(row.job.settled || !self.settled, Refusal::NotYet)?;
        Ok(jobs.report(row))
    }
}

impl Query<Jobs> for ListJobs {
    fn answer_to(&self, to: Credential, jobs: &Jobs, system: &System) -> Result<Vec<Job>, Refusal> {
        Ok(self.answer(jobs, system)?.into_iter().map(|job| shown_to(to, job, system.map())).collect())
    }

    fn answer(&self, jobs: &Jobs, _: &System) -> Result<Vec<Job>, Refusal> {
        let rows =
            jobs.rows.iter_from(&self.after.unwrap_or_default()).filter(|(id, _)| Some(*id) != self.after);
        Ok(rows.take(JOBS_A_PAGE).map(|(_, row)| jobs.report(row)).collect())
    }
}
