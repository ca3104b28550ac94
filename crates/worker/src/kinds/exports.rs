//! A program's outputs that go outside the cluster.
//!
//! The program commits each as a file of the cluster, its URL's [copy](Url::copy), which only a later job can replace. A
//! task of its own then exports the copies that are still [its job's](tablestack_protocol::claims), and fails if any is not.
//! For each, it notes the version at the URL, uploads, checks that the copy is still the
//! same, and publishes only over the version that it noted. That alone would not keep out an export that was paused after
//! its check, since a later job may bring the same bytes back, and with them the same ETag. [Tickets](super::tickets) do.
//!
//! The export's commit frees the copy's bytes. It leaves an empty *receipt*, which has the program's seal and the version
//! that was published.

use super::copies::{self, find_copy, require_not_lost};
use super::derived::hasher_of;
use super::imports::{Setback, hash_of, outside_of};
use super::input_folders::Tree;
use super::locations;
use super::tickets::Ticket;
use crate::attempt::{Attempt, AttemptError};
use crate::outside::{Object, Origin, OutsideError};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use tablestack_protocol::capture::Captured;
use tablestack_protocol::claims::{Claims, Standing};
use tablestack_protocol::exchange::Outcome;
use tablestack_protocol::files::{FileOp, Node};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::outside::{OutsideAccess, Url};
use tablestack_protocol::seals::{Imprint, Seal, SealedResult};
use tablestack_protocol::{Inode, Path, codec};

/// How many files are exported at a time.
const WINDOW: usize = 4;
/// How many objects are compared with their receipts at a time.
const LOOKS: usize = 16;

/// `None` unless each receipt in the copy of `url` is for the version that is there now. Otherwise it gives the receipts
/// at the real URLs of those files that lie behind links.
pub async fn find_untouched(
    attempt: &Attempt,
    url: &Url,
    copy: &Tree,
) -> Result<Option<Vec<(Path, Node)>>, Setback> {
    let outside = outside_of(attempt)?;
    let receipts = copy.iter().filter(|(_, node)| node.exported().is_some());
    let receipts = receipts.filter_map(|(suffix, node)| Some((url.join(suffix).ok()?, node.clone())));
    let look = |(url, node): (Url, Node)| {
        let outside = outside.clone();
        async move {
            let found = outside.find(&url).await?.map(|it| it.object).filter(|it| it.has_receipt(&node));
            let Some(object) = found else { return Ok::<_, OutsideError>(None) };
            let is_intact = !object.hides_changes
                || Some(hash_of(&*outside, &object).await?) == node.sealed().and_then(|it| it.imprint.hash);
            Ok(is_intact.then_some(object))
        }
    };
    let mut looks = stream::iter(Vec::from_iter(receipts)).map(look).buffer_unordered(LOOKS);
    let mut behind_links = Vec::new();
    while let Some(object) = looks.try_next().await? {
        let Some(object) = object else { return Ok(None) };
        if let Some(real) = object.real.as_ref().filter(|_| copies::has_claims())
            && let Some(node) = find_copy(attempt, real).await?
        {
            if !object.has_receipt(&node) {
                return Ok(None);
            }
            behind_links.push((real.copy(), node));
        }
    }
    Ok(Some(behind_links))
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
    for Exported { url, real, imprint, version, ticket, .. } in files {
        if let Some(ticket) = ticket {
            ticket.remove_by_commit(attempt).await?;
        }
        let imprint = Box::new(Imprint { exported: Some(stable_hash(&version)), ..imprint });
        if real != url {
            attempt.write_blocks(real.copy(), 0, Box::pin(stream::empty()), false).await?;
            attempt.add_step(FileOp::Seal { path: real.copy(), imprint: imprint.clone() }).await?;
            let access = OutsideAccess { wrote: true, url: real, version: version.clone(), copy: None };
            attempt.note_access(access).await?;
        }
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
    /// It differs if a link on the way leads elsewhere. That URL gets a receipt too.
    real: Url,
    /// The copy's.
    inode: Inode,
    imprint: Imprint,
    version: String,
    /// Until the real URL has its receipt, only this keeps an earlier job's export from coming last.
    ticket: Option<Ticket>,
}

/// The job's copies at and below `url`, and those that may have been.
async fn own_copies(attempt: &Attempt, url: &Url) -> Result<Tree, Setback> {
    let job = attempt.assignment.job;
    let counts = |node: &Node| node.standing(job) != Standing::Foreign;
    let top = find_copy(attempt, url).await?.filter(counts);
    let Some(top) = top else {
        for (above, node) in copies::above(attempt, url).await? {
            require_not_lost(attempt, above.as_str(), &node)?;
        }
        let why = match find_copy(attempt, url).await?.is_some_and(|it| it.last_job() > Some(job)) {
            true => format!("a later job has made {url}, in place of this job's output"),
            false => {
                format!("{} was removed before its export", url.copy())
            }
        };
        return Err(AttemptError::Failed(format!("{why}; submit this job again")).into());
    };
    let tree = copies::list(attempt, url, top, counts).await?;
    for (suffix, node) in tree.iter().filter(|(_, node)| node.standing(job) == Standing::Lost) {
        require_not_lost(attempt, &format!("{url}/{suffix}"), node)?;
    }
    Ok(tree)
}

/// Whether these copies have all the files that the export's program has made. Its lineage is that program's seal.
fn are_all_there<'a>(attempt: &Attempt, copies: impl Iterator<Item = &'a Node>) -> bool {
    let imprints = copies.filter(|it| !it.is_directory()).filter_map(Node::sealed).map(|it| it.imprint);
    let own = Vec::from_iter(imprints.filter(|it| attempt.assignment.lineage.as_deref() == Some(&it.seal)));
    own.first().is_some_and(|it| it.folder_files == Some(own.len() as u32))
}

async fn export_all(attempt: &Attempt, outputs: Vec<Url>) -> Result<Vec<Exported>, Setback> {
    let (mut files, mut folders) = (BTreeMap::new(), BTreeSet::new());
    let (job, mut trees) = (attempt.assignment.job, Vec::new());
    for url in outputs {
        trees.push((own_copies(attempt, &url).await?, url));
    }
    let is_own = |node: &Node| node.standing(job) == Standing::Own;
    let is_whole = are_all_there(attempt, trees.iter().flat_map(|it| it.0.values()).filter(|it| is_own(it)));
    for (mut tree, url) in trees {
        folders.extend(tree[""].is_directory().then(|| url.clone()));
        // A file that has forgotten its jobs was not this one's, if none of this one's is missing.
        for (suffix, node) in tree.iter().filter(|(_, node)| !is_whole && !node.is_directory()) {
            require_not_lost(attempt, &format!("{url}/{suffix}"), node)?;
        }
        tree.retain(|_, node| is_own(node));
        for (suffix, node) in tree.into_iter().filter(|(_, it)| !it.is_directory() && it.exported().is_none())
        {
            let unfit = |why| AttemptError::Failed(format!("cannot export {suffix:?} to {url}: {why}"));
            files.insert(url.join(&suffix).map_err(unfit)?, node);
        }
    }
    let real = locations::of_folders(attempt, files.keys().map(Url::parent).chain(folders.clone()).collect())
        .await?;
    for url in folders {
        outside_of(attempt)?.make_folder(&url).await?;
    }
    let mut due = Vec::new();
    for (url, node) in files {
        due.push((locations::moved(&url, &url.parent(), &real)?, url, node));
    }
    let exports = stream::iter(due).map(|(real, url, node)| export(attempt, url, real, node));
    exports.buffer_unordered(WINDOW).try_collect().await
}

async fn export(attempt: &Attempt, url: Url, real: Url, node: Node) -> Result<Exported, Setback> {
    let (outside, imprint) = (outside_of(attempt)?, node.sealed().map(|it| it.imprint));
    let (Some(content), Some(imprint @ Imprint { hash: Some(hash), .. })) = (node.content.clone(), imprint)
    else {
        return Err(AttemptError::Failed(format!("{} is not as its program left it", url.copy())).into());
    };
    let require_current = async || {
        if real != url
            && let Some(other) = find_copy(attempt, &real).await?
        {
            copies::require_replaceable(&real.copy(), &other, attempt.assignment.job)?;
        }
        match find_copy(attempt, &url).await? {
            Some(now) if now.inode == node.inode => Ok(()),
            _ => Err(Setback::from(OutsideError::Changed(url.clone()))),
        }
    };
    if let Some(earlier) = Ticket::find(attempt, &real).await? {
        // Otherwise it may be a later job's.
        require_current().await?;
        outside.revoke(&url, earlier.text.clone()).await?;
        earlier.remove(attempt).await?;
    }
    let before = outside.find(&url).await?;
    let over = before.as_ref().map(|found| found.object.version.clone());
    // A tool that edits an object may keep its tag. So the tag shows only that an earlier attempt has sent this very copy.
    let tag = blake3::hash(&codec::encode(&(hash, node.inode, node.created_at))).to_string();
    // A request that only fills a free name replaces nothing, however late it comes.
    let origin = Origin { size: content.size(), tag, time: node.created_at, needs_ticket: over.is_some() };
    if let Some(found) = before
        && (found.is_copy_of(&origin) || was_exported_before_restore(attempt, &found.object, &node).await?)
    {
        let mut ticket = None;
        if real != url {
            ticket = Some(Ticket::post(attempt, &real, String::new()).await?);
            if outside.find(&url).await?.map(|now| now.object.version) != over {
                return Err(OutsideError::Changed(url).into());
            }
        }
        return Ok(Exported { url, real, inode: node.inode, imprint, version: found.object.version, ticket });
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
    let mut ticket = match upload.ticket().await? {
        Some(text) => Some(Ticket::post(attempt, &real, text).await?),
        None => None,
    };
    // If the publishing fails, its request may yet arrive, so the ticket stays.
    let published = match require_current().await {
        Ok(()) => Ok(upload.publish(over).await?),
        Err(setback) => Err(setback),
    };
    if let Some(ticket) = ticket.take_if(|_| real == url || published.is_err()) {
        ticket.remove(attempt).await?;
    }
    Ok(Exported { url, real, inode: node.inode, imprint, version: published?, ticket })
}

/// A restore forgets the jobs that came after its backup, but their objects stay. So a job that it has set back replaces no
/// object from that time. It fails unless the object has the bytes of its `copy`.
async fn was_exported_before_restore(
    attempt: &Attempt,
    object: &Object,
    copy: &Node,
) -> Result<bool, Setback> {
    let Some(&(backed_up_at, restored_at)) = attempt.assignment.undone.as_deref() else { return Ok(false) };
    // S3 gives whole seconds.
    let latest = object.time.0 + if object.time.0.is_multiple_of(1_000_000) { 1_000_000 } else { 0 };
    let is_known = Claims::of(copy).earlier_export == Some(stable_hash(&object.version));
    if is_known || latest < backed_up_at.0 || object.time > restored_at {
        return Ok(false);
    }
    if copy.content.as_ref().map(|it| it.size()) == Some(object.size)
        && copy.sealed().and_then(|it| it.imprint.hash)
            == Some(hash_of(&*outside_of(attempt)?, object).await?)
    {
        return Ok(true);
    }
    let why = format!(
        "{} was written after the backup from which this job was restored, perhaps by a later job; remove it and retry, \
         or submit this job again",
        object.url
    );
    Err(AttemptError::Failed(why).into())
}
