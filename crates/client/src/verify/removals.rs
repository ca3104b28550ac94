//! Checking that what a job deletes or moves away is gone, and that the directory which it was in has stayed.
//! No result and no file that is left depends on that.

use super::files::{as_finding, path_of};
use crate::{Client, Result};
use futures::{StreamExt, TryStreamExt, stream};
use std::pin::pin;
use tablestack_jobfile::audit::{Findings, Violation};
use tablestack_jobfile::expected::Expected;
use tablestack_protocol::{JobId, Name};

const LISTINGS_IN_FLIGHT: usize = 48;

pub(super) async fn check(client: &Client, job: JobId, expected: &Expected) -> Result<Findings> {
    let judge = |(path, removed): (String, Vec<Name>)| async move {
        let mut findings = Findings::default();
        if let Err(why) = as_finding(find_left_over(client, job, &path, &removed, &mut findings).await)? {
            findings.add(Violation::UnlistableDirectory { path, why: why.to_string() });
        }
        Ok(findings)
    };
    let judged = stream::iter(expected.removed_names()).map(judge).buffer_unordered(LISTINGS_IN_FLIGHT);
    judged.try_fold(Findings::default(), async |all, more| Ok(all.and(more))).await
}

/// Anybody else may have used such a name again, so only what the job itself has made counts.
async fn find_left_over(
    client: &Client,
    job: JobId,
    directory: &str,
    removed: &[Name],
    findings: &mut Findings,
) -> Result<()> {
    let path = path_of(directory)?;
    let mut entries = pin!(client.files().list(&path).await?);
    while let Some(entry) = entries.try_next().await? {
        let is_own = entry.node.writer().is_some_and(|(writer, _)| writer == job);
        if is_own && removed.binary_search(&entry.name).is_ok() {
            findings.add(Violation::NotRemoved(format!(
                "{}/{}",
                directory.trim_end_matches('/'),
                entry.name
            )));
        }
    }
    Ok(())
}
