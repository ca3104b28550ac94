//! Keeps a later job's outputs from a task that may be waiting for its own job's, at the same URL.
//!
//! A job's commit deletes the copies and receipts that are in its way. Nothing then tells whether an earlier job had
//! written there, so each task that comes after a program or function is taken to be such a reader.

use super::imports::find_copy;
use super::input_folders::list_within;
use super::program_inputs::Item;
use crate::attempt::{Attempt, AttemptError};
use std::collections::BTreeSet;
use std::iter::successors;
use tablestack_protocol::files::Node;
use tablestack_protocol::outside::Url;

/// It must follow the pinning of the input's `items`: a job commits its copy before it changes anything outside.
pub async fn refuse(attempt: &Attempt, name: &str, url: &Url, items: &[Item]) -> Result<(), AttemptError> {
    if attempt.assignment.lineage.is_some() && has_any(attempt, name.ends_with('/'), url, items).await? {
        return Err(AttemptError::Failed(format!(
            "`inputs` has {name:?}: a later job has made {url}, or written in or over it; submit this job again"
        )));
    }
    Ok(())
}

async fn has_any(
    attempt: &Attempt,
    is_folder: bool,
    url: &Url,
    items: &[Item],
) -> Result<bool, AttemptError> {
    let job = Some(attempt.assignment.job);
    let is_later = |node: &Node| node.writer().map(|(job, _)| job) > job;
    let is_later_output = |node: &Node| is_later(node) && node.sealed().is_some();
    let has_displaced = |node: &Node| node.first_job() <= job;
    if let Some(top) = find_copy(attempt, url).await? {
        if is_later(&top) && (!is_folder || top.sealed().is_some()) {
            // What somebody has put in the place of an exported file is no job's output.
            let object = items.first().and_then(|item| item.object.as_ref()).filter(|_| !is_folder);
            return Ok(top.exported().is_none() || object.is_none_or(|it| it.has_receipt(&top)));
        }
        if is_folder && top.is_directory() {
            let shown = BTreeSet::from_iter(items.iter().map(|item| &item.suffix));
            let counts = |(suffix, node): (&String, &Node)| {
                is_later_output(node)
                    && (node.is_directory() || has_displaced(node) || shown.contains(suffix))
            };
            if list_within(attempt.client(), &url.copy(), top.inode).await?.iter().any(counts) {
                return Ok(true);
            }
        }
        if top.sealed().is_some() && top.last_job() >= job {
            return Ok(false);
        }
    }
    let urls = Vec::from_iter(successors(Some(url.clone()), |it| (!it.is_top()).then(|| it.parent())));
    for above in urls[1..].iter().rev() {
        let Some(node) = find_copy(attempt, above).await? else { break };
        if is_later_output(&node) {
            return Ok(true);
        }
    }
    Ok(false)
}
