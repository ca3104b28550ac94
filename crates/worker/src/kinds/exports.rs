//! A program's outputs that go outside the cluster.
//!
//! The program commits each as a file of the cluster, its URL's [copy](Url::copy), which only a later job can replace. A
//! task of its own then exports that copy: it notes the version at the URL, uploads, checks that the copy is still the
//! same, and publishes only over the version that it noted. A later job that publishes after the check has changed that
//! version, so no export replaces a later job's object, however long it was paused.

use super::derived::hasher_of;
use super::imports::{Setback, find_copy, outside_of};
use super::input_folders::list_within;
use crate::attempt::{Attempt, AttemptError};
use crate::outside::{Origin, OutsideError};
use futures::{StreamExt, TryStreamExt, stream};
use std::pin::pin;
use tablestack_protocol::Inode;
use tablestack_protocol::capture::Captured;
use tablestack_protocol::exchange::Outcome;
use tablestack_protocol::files::{FileOp, Node};
use tablestack_protocol::outside::{OutsideAccess, Url};
use tablestack_protocol::seals::{Seal, SealedResult};

/// How many files are exported at a time.
const WINDOW: usize = 4;

/// Has the commit delete the copies that earlier jobs have left. A job that reuses replaces them as any other output.
pub async fn clear_copies(attempt: &mut Attempt, outputs: &[(String, Url)]) -> Result<(), AttemptError> {
    let job = attempt.assignment.job;
    for (_, url) in if attempt.assignment.reuses { &[] } else { outputs } {
        let Some(node) = find_copy(attempt, url).await? else { continue };
        let mut latest = node.last_job();
        if node.is_directory() {
            let tree = list_within(attempt.client(), &url.copy(), node.inode).await?;
            latest = tree.values().map(Node::last_job).fold(latest, Option::max);
        }
        if latest >= Some(job) {
            let who = if latest == Some(job) { "another task of this job" } else { "a later job" };
            return Err(AttemptError::Failed(format!("{who} has made {url}")));
        }
        attempt.add_step(FileOp::Expect { path: url.copy(), inode: node.inode }).await?;
        attempt.delete(url.copy()).await?;
    }
    Ok(())
}

pub async fn run(attempt: &mut Attempt, urls: Vec<Url>) -> Result<Outcome, AttemptError> {
    attempt.begin_work();
    let files = match export_all(attempt, urls).await {
        Ok(files) => files,
        Err(setback) => return Err(setback.settle(attempt).await),
    };
    let (exported, all) = (files.iter().filter(|it| it.is_new).count(), files.len());
    for Exported { url, inode, version, .. } in files {
        attempt.add_step(FileOp::Expect { path: url.copy(), inode }).await?;
        attempt.note_access(OutsideAccess { wrote: true, url, version }).await?;
    }
    let captured = |text: String| Captured { size: text.len() as u64, kept: text.into() };
    let note = format!("tablestack: exported {exported} of {all} files; any others were there already\n");
    attempt.keep_log(0, captured(String::new()), captured(note));
    let hasher = hasher_of(&attempt.assignment.id);
    let seal = attempt.assignment.lineage.as_deref().copied().unwrap_or_default().plus(Seal::of(&hasher));
    let is_reused = attempt.assignment.reuses && exported == 0;
    Ok(Outcome::Sealed(Box::new(SealedResult { result: hasher.finalize().into(), seal, is_reused })))
}

struct Exported {
    url: Url,
    /// The copy's.
    inode: Inode,
    version: String,
    /// False if the URL had these bytes already.
    is_new: bool,
}

async fn export_all(attempt: &Attempt, urls: Vec<Url>) -> Result<Vec<Exported>, Setback> {
    let mut files = Vec::new();
    for url in urls {
        let gone = || AttemptError::Failed(format!("{} was removed before its export", url.copy()));
        let node = find_copy(attempt, &url).await?.ok_or_else(gone)?;
        if !node.is_directory() {
            files.push((url, node));
            continue;
        }
        for (suffix, node) in list_within(attempt.client(), &url.copy(), node.inode).await? {
            if !node.is_directory() {
                let unfit = |why| AttemptError::Failed(format!("cannot export {suffix:?} to {url}: {why}"));
                files.push((url.join(&suffix).map_err(unfit)?, node));
            }
        }
    }
    let exports = stream::iter(files).map(|(url, node)| export(attempt, url, node)).buffer_unordered(WINDOW);
    exports.try_collect().await
}

async fn export(attempt: &Attempt, url: Url, node: Node) -> Result<Exported, Setback> {
    let outside = outside_of(attempt)?;
    let (Some(content), Some(hash)) = (node.content.clone(), node.sealed().and_then(|it| it.imprint.hash))
    else {
        return Err(AttemptError::Failed(format!("{} is not as its program left it", url.copy())).into());
    };
    let tag = blake3::Hash::from(hash).to_string();
    let origin = Origin { size: content.size(), tag, time: node.created_at };
    let before = outside.find(&url).await?;
    if let Some(found) = before.as_ref().filter(|found| found.is_copy_of(&origin)) {
        return Ok(Exported { url, inode: node.inode, version: found.object.version.clone(), is_new: false });
    }
    let mut upload = outside.upload(&url, &origin).await?;
    let file = attempt.client().files().open_without_path(content);
    let mut pieces = pin!(file.stream(0..u64::MAX));
    let read = loop {
        match pieces.try_next().await {
            Ok(Some(bytes)) => upload.append(bytes).await?,
            Ok(None) => break Ok(upload.flush().await?),
            Err(error) => break Err(AttemptError::of_reading(error, &url)),
        }
    };
    if find_copy(attempt, &url).await?.is_none_or(|now| now.content.is_none() || now.inode != node.inode) {
        return Err(OutsideError::Changed(url).into());
    }
    read?;
    let version = upload.publish(before.map(|found| found.object.version)).await?;
    Ok(Exported { url, inode: node.inode, version, is_new: true })
}
