//! The transactions that wait for names, with the tasks whose they are.

use crate::scheduler::ids::Known;
use crate::services::Services;
use tablestack_files::{Parked, Purpose, TxnTimestamp};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::{JobId, Name, TaskNumber};
use tablestack_sql::view::{Piece, Size, Source, Wanted, pieces};
use tablestack_sql::{Result, view};

view! {
    /// One row for each transaction that waits for names. Its rows in `sys.lock_requests` have the same `partition_id`,
    /// `parked_at` and `serial`.
    PARKED = "parked", scanned(plan, rows) |row: Row| {
        /// Where it runs.
        partition_id: Integer = row.source.here().0,
        /// When it first had to wait. The oldest transaction gets a name first.
        parked_at: Timestamp = row.timestamp.parked_at,
        /// Tells it from others that began to wait there at that time.
        serial: Integer = row.timestamp.serial,
        /// A client's `call`, the `start` of a task that needs its inputs, the `commit` of a task that has run, or the `removal` of a temporary output.
        purpose: Text = describe(&row.parked.purpose),
        /// That task's job.
        job: Text = row.source.given.jobs.get(&row.task()?.0)?,
        /// That task's id.
        task: Text = row.task_id()?,
        /// How many of its lock requests still wait.
        missing: Integer = row.parked.missing,
        /// How many of a task's paths are being walked at their homes, which takes no lock request.
        looking: Integer = row.parked.looking,
        /// How many names a commit has asked their homes to prepare, which takes none either.
        preparing: Integer = row.parked.intents.len() as u32,
    }
}

struct Row<'a> {
    source: &'a Source<Known>,
    timestamp: &'a TxnTimestamp,
    parked: &'a Parked,
}

impl Row<'_> {
    fn task(&self) -> Option<(JobId, TaskNumber)> {
        match self.parked.purpose {
            Purpose::Call { .. } | Purpose::Removal { .. } => None,
            Purpose::Start { job, task } => Some((job, task)),
            Purpose::Commit { session, lease_id } => {
                let lease = self.source.snapshot.scheduler().lease(session, lease_id)?;
                Some((lease.job, lease.task))
            }
        }
    }

    fn task_id(&self) -> Option<&Name> {
        let (job, number) = self.task()?;
        Some(&self.source.snapshot.scheduler().task(job, number)?.id)
    }
}

fn describe(purpose: &Purpose) -> &'static str {
    match purpose {
        Purpose::Call { .. } => "call",
        Purpose::Start { .. } => "start",
        Purpose::Commit { .. } => "commit",
        Purpose::Removal { .. } => "removal",
    }
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Known>>> {
    let known = Known::wanted_jobs(wanted).await?;
    Ok(pieces(wanted.partitions(&[PartitionKind::Work]).await?, known, Size::Some))
}

fn rows(source: &Source<Known>) -> impl Iterator<Item = Row<'_>> {
    source.snapshot.files().parked.iter().map(move |(timestamp, parked)| Row { source, timestamp, parked })
}
