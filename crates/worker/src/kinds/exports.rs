//! A program's outputs that go outside the cluster.
//!
//! The program commits each as a file of the cluster, its URL's [copy](Url::copy), which only a later job can replace. A
//! task of its own then exports that copy: it notes the version at the URL, uploads, checks that the copy is still the
//! same, and publishes only over the version that it noted. That alone would not keep out an export that was paused after
//! its check, since a later job may bring the same bytes back, and with them the same ETag. [Tickets](super::tickets) do.
//!
//! The export's commit frees the copy's bytes. It leaves an empty *receipt*, which has the program's seal and the version
//! that was published.

use super::derived::hasher_of;
use super::imports::{Setback, find_copy, outside_of};
use super::input_folders::{Tree, list_within, path_within};
use super::tickets::Ticket;
use crate::attempt::{Attempt, AttemptError};
use crate::outside::{Origin, OutsideError};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::pin::pin;
use tablestack_protocol::capture::Captured;
use tablestack_protocol::exchange::Outcome;
use tablestack_protocol::files::{FileError, FileOp, Node};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::outside::{OutsideAccess, Url};
use tablestack_protocol::seals::{Imprint, Seal, Sealed, SealedResult};
use tablestack_protocol::{Inode, JobId};

/// How many files are exported at a time.
const WINDOW: usize = 4;
/// How many objects are compared with their receipts at a time.
const LOOKS: usize = 16;

/// Has the commit delete what earlier jobs have left in the way of the new copies. Returns the first of those jobs whose
/// copy was not exported yet.
pub async fn clear_copies(
    attempt: &mut Attempt,
    outputs: &[(String, Url)],
) -> Result<Option<JobId>, AttemptError> {
    let (job, mut cleared, mut rivals) = (attempt.assignment.job, BTreeSet::new(), BTreeSet::new());
    for (_, url) in outputs {
        let Some((url, node)) = in_the_way(attempt, url.clone()).await? else {
            attempt.add_step(FileOp::ExpectNothing { path: url.copy() }).await?;
            continue;
        };
        if !cleared.insert(node.inode) {
            continue;
        }
        let within = match node.is_directory() {
            true => list_within(attempt.client(), &url.copy(), node.inode).await?,
            false => Tree::new(),
        };
        let nodes = || within.values().chain([&node]);
        let latest = nodes().filter_map(Node::last_job).max();
        if latest >= Some(job) {
            let who = if latest == Some(job) { "another task of this job" } else { "a later job" };
            return Err(AttemptError::Failed(format!("{who} has made {url}")));
        }
        let unexported = nodes().filter(|it| !it.is_directory() && it.exported().is_none());
        rivals.extend(unexported.filter_map(Node::first_job));
        attempt.add_step(FileOp::Expect { path: url.copy(), inode: node.inode }).await?;
        attempt.delete(url.copy()).await?;
    }
    Ok(rivals.pop_first())
}

/// The copy of `url`, or a file that has the place of a folder above it.
async fn in_the_way(attempt: &Attempt, mut url: Url) -> Result<Option<(Url, Node)>, AttemptError> {
    loop {
        match attempt.look_up(url.copy()).await {
            Err(error) if matches!(error.named(), Some(FileError::NotADirectory(_))) && !url.is_top() => {
                url = url.parent()
            }
            node => return Ok(node?.map(|node| (url, node))),
        }
    }
}

/// Whether each receipt in the copy of `url` is for the version that is there now.
pub async fn is_untouched(attempt: &Attempt, url: &Url, copy: &Tree) -> Result<bool, Setback> {
    let outside = outside_of(attempt)?;
    let receipts = copy.iter().filter(|(_, node)| node.exported().is_some());
    let receipts = receipts.filter_map(|(suffix, node)| Some((url.join(suffix).ok()?, node.clone())));
    let look = |(url, node): (Url, Node)| {
        let outside = outside.clone();
        async move { outside.find(&url).await.map(|found| found.is_some_and(|it| it.object.has_receipt(&node))) }
    };
    let looks = stream::iter(Vec::from_iter(receipts)).map(look).buffer_unordered(LOOKS);
    Ok(looks.try_all(async |is_same| is_same).await?)
}

pub async fn run(attempt: &mut Attempt, outputs: Vec<Url>) -> Result<Outcome, AttemptError> {
    attempt.begin_work();
    let files = match export_all(attempt, outputs).await {
        Ok(files) => files,
        Err(setback) => return Err(setback.settle(attempt).await),
    };
    let (exported, is_reused) = (files.len(), attempt.assignment.reuses && files.is_empty());
    for Exported { url, inode, .. } in &files {
        attempt.add_step(FileOp::Expect { path: url.copy(), inode: *inode }).await?;
    }
    for Exported { url, imprint, version, .. } in files {
        let imprint = Box::new(Imprint { exported: Some(stable_hash(&version)), ..imprint });
        attempt.add_step(FileOp::Seal { path: url.copy(), imprint }).await?;
        attempt.note_access(OutsideAccess { wrote: true, url, version, copy: None }).await?;
    }
    let captured = |text: String| Captured { size: text.len() as u64, kept: text.into() };
    let note = format!("tablestack: exported {exported} files; any others had been exported already\n");
    attempt.keep_log(0, captured(String::new()), captured(note));
    let hasher = hasher_of(&attempt.assignment.id);
    let seal = attempt.assignment.lineage.as_deref().copied().unwrap_or_default().plus(Seal::of(&hasher));
    Ok(Outcome::Sealed(Box::new(SealedResult { result: hasher.finalize().into(), seal, is_reused })))
}

struct Exported {
    url: Url,
    /// The copy's.
    inode: Inode,
    imprint: Imprint,
    version: String,
}

/// The copy of an output, with all that it holds.
///
/// A later job's file may stand in for a file, since it would have replaced that anyway. But its folder takes the place of
/// the whole copy, whose files would then be missing outside.
async fn list_copy(attempt: &Attempt, url: &Url) -> Result<Tree, AttemptError> {
    let gone = || AttemptError::Failed(format!("{} was removed before its export", url.copy()));
    let top = find_copy(attempt, url).await?.ok_or_else(gone)?;
    let (is_folder, task) = (top.is_directory(), &attempt.assignment);
    let mut tree =
        if is_folder { list_within(attempt.client(), &url.copy(), top.inode).await? } else { Tree::new() };
    tree.insert(String::new(), top);
    // An export comes only after its program, so its lineage is that program's seal.
    let is_rival = |it: &Sealed| {
        it.writer.is_some_and(|(job, _)| job > task.job) && task.lineage.as_deref() != Some(&it.imprint.seal)
    };
    if is_folder && (tree[""].sealed().is_none() || tree.values().filter_map(Node::sealed).any(is_rival)) {
        return Err(AttemptError::Failed(format!(
            "a later job has made {url}, or a part of it, before this job's was exported; run the program again"
        )));
    }
    Ok(tree)
}

async fn export_all(attempt: &mut Attempt, outputs: Vec<Url>) -> Result<Vec<Exported>, Setback> {
    let mut files = Vec::new();
    for url in outputs {
        let tree = list_copy(attempt, &url).await?;
        if tree[""].is_directory() {
            outside_of(attempt)?.make_folder(&url).await?;
        }
        for (suffix, node) in tree {
            if node.is_directory() {
                // One that was deleted while it was listed has seemed to hold less.
                let path = path_within(&url.copy(), &suffix)?;
                attempt.add_step(FileOp::Expect { path, inode: node.inode }).await?;
            } else {
                let unfit = |why| AttemptError::Failed(format!("cannot export {suffix:?} to {url}: {why}"));
                files.push((url.join(&suffix).map_err(unfit)?, node));
            }
        }
    }
    files.retain(|(_, node)| node.exported().is_none());
    let exports = stream::iter(files).map(|(url, node)| export(attempt, url, node)).buffer_unordered(WINDOW);
    exports.try_collect().await
}

async fn export(attempt: &Attempt, url: Url, node: Node) -> Result<Exported, Setback> {
    let (outside, imprint) = (outside_of(attempt)?, node.sealed().map(|it| it.imprint));
    let (Some(content), Some(imprint @ Imprint { hash: Some(hash), .. })) = (node.content.clone(), imprint)
    else {
        return Err(AttemptError::Failed(format!("{} is not as its program left it", url.copy())).into());
    };
    let require_current = async || match find_copy(attempt, &url).await? {
        Some(now) if now.inode == node.inode => Ok(()),
        _ => Err(Setback::from(OutsideError::Changed(url.clone()))),
    };
    if let Some(earlier) = Ticket::find(attempt, &url).await? {
        // Otherwise it may be a later job's.
        require_current().await?;
        outside.revoke(&url, earlier.text.clone()).await?;
        earlier.remove(attempt).await?;
    }
    let before = outside.find(&url).await?;
    let over = before.as_ref().map(|found| found.object.version.clone());
    let tag = blake3::Hash::from(hash).to_string();
    // A request that only fills a free name replaces nothing, however late it comes.
    let origin = Origin { size: content.size(), tag, time: node.created_at, needs_ticket: over.is_some() };
    if let Some(found) = before.filter(|found| found.is_copy_of(&origin)) {
        return Ok(Exported { url, inode: node.inode, imprint, version: found.object.version });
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
    if let Err(error) = read {
        require_current().await?;
        return Err(error.into());
    }
    let ticket = match upload.ticket().await? {
        Some(text) => Some(Ticket::post(attempt, &url, text).await?),
        None => None,
    };
    // If the publishing fails, its request may yet arrive, so the ticket stays.
    let published = match require_current().await {
        Ok(()) => Ok(upload.publish(over).await?),
        Err(setback) => Err(setback),
    };
    if let Some(ticket) = ticket {
        ticket.remove(attempt).await?;
    }
    Ok(Exported { url, inode: node.inode, imprint, version: published? })
}
