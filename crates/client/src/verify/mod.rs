//! Verifying a run: reads every task's row and the job's files, and shows them to an [`Audit`].

mod files;
mod removals;

use crate::{Client, Result};
use futures::{StreamExt, TryStreamExt, stream};
use std::num::NonZeroU64;
use tablestack_jobfile::audit::{Audit, Findings};
use tablestack_jobfile::expected::Expected;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::tasks::TaskFilter;

#[derive(Clone, Copy, Debug, Default)]
pub struct Leniency {
    /// Lets tasks have had several attempts, as they may after a fault or a race.
    pub allow_reruns: bool,
    /// Reads only one file in so many.
    pub sample_files: Option<NonZeroU64>,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub findings: Findings,
    pub files_read: u64,
    pub bytes_read: u64,
}

/// Checks a job that has settled. An error means that it could not be checked, not that it is wrong.
pub async fn verify(client: &Client, job: &Job, expected: &Expected, leniency: Leniency) -> Result<Verdict> {
    let mut audit = Audit::new(expected, leniency.allow_reruns);
    audit.see_job(job);
    let pages_of = |&partition| {
        client.jobs().pages(job.id, partition, TaskFilter::All).map_ok(move |page| (partition, page)).boxed()
    };
    let mut pages = stream::select_all(job.partitions.iter().map(pages_of));
    while let Some((partition, page)) = pages.try_next().await? {
        audit.see_page(partition, page);
    }

    let mut verdict = Verdict::default();
    let one_in = leniency.sample_files.map_or(1, NonZeroU64::get);
    let sampled = expected.files().filter(|file| stable_hash(&file.path).is_multiple_of(one_in));
    // A file whose writer is missing is not looked for: that is violation enough.
    let placed = sampled.filter_map(|file| Some((audit.partition_of(&file)?, file)));
    files::read_back(client, placed, |file, outcome| {
        verdict.files_read += 1;
        verdict.bytes_read += file.size;
        outcome.unwrap_or_else(|violation| verdict.findings.add(violation));
    })
    .await?;
    let left_over = removals::check(client, job.id, expected).await?;
    verdict.findings = audit.finish().and(verdict.findings).and(left_over);
    Ok(verdict)
}
