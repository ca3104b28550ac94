//! In a job that reuses, a program does not run if its outputs are there, and bear the seal that its recipe gives.
//!
//! The attempt then commits like any other. The commit checks that the inputs and the outputs are still the versions
//! that were compared, and marks the outputs as this job's, so that no earlier job replaces them.

use super::input_folders::{self, InputFolders, Tree};
use super::recipe::{Product, Recipe};
use crate::attempt::{Attempt, AttemptError};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::HashSet;
use tablestack_client::Error;
use tablestack_protocol::capture::Captured;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, FileOp, Node, VersionId};
use tablestack_protocol::seals::SealedResult;
use tablestack_protocol::{JobId, Path, codec};

/// How many outputs are looked up at a time.
const WINDOW: usize = 64;
const HOLDS_FRESH_OUTPUT: &str = "it holds an output of this job or a later one";
const LOG: &str = "tablestack: the program did not run, since its outputs were reused\n";

/// What is at the paths of a program's outputs before it runs.
#[derive(Default)]
pub struct OldOutputs {
    found: Vec<OldOutput>,
    are_all_there: bool,
}

struct OldOutput {
    name: String,
    path: Path,
    node: Node,
    /// All that a folder holds.
    within: Tree,
}

impl OldOutputs {
    pub async fn find(attempt: &Attempt, outputs: &[(String, Path)]) -> Result<OldOutputs, AttemptError> {
        if !attempt.assignment.reuses || outputs.is_empty() {
            return Ok(OldOutputs::default());
        }
        let lookups = stream::iter(outputs.to_vec()).map(|(name, path)| OldOutput::find(attempt, name, path));
        let found: Vec<_> = lookups.buffered(WINDOW).try_collect().await?;
        let are_all_there = found.iter().all(Option::is_some);
        Ok(OldOutputs { found: found.into_iter().flatten().collect(), are_all_there })
    }

    /// Keeps from the program what a first run would not have found in its input folders.
    pub fn hide_in(&self, folders: &mut InputFolders, job: JobId) -> Result<(), AttemptError> {
        for (folder, tree) in folders.trees() {
            let before = tree.len();
            for OldOutput { path, node, .. } in self.found.iter().filter(|old| old.node.sealed().is_some()) {
                match path.as_str().strip_prefix(&directory_prefix(folder)) {
                    Some(own) if node.is_directory() => {
                        let own = format!("{own}/");
                        tree.retain(|suffix, _| !suffix.starts_with(&own));
                    }
                    Some(own) => _ = tree.remove(own),
                    None => {}
                }
            }
            if let Some(suffix) = remnant(tree, job, tree.len() < before) {
                return Err(AttemptError::Failed(format!(
                    "its input folder holds outputs of this job, and also {}{suffix}, which an earlier job left \
                     there; remove that, or have this task wait for one that makes it",
                    directory_prefix(folder)
                )));
            }
        }
        Ok(())
    }

    /// Makes the old outputs this attempt's, if they came from this recipe and are as they were left.
    pub async fn reuse(
        &self,
        attempt: &mut Attempt,
        recipe: &Recipe,
    ) -> Result<Option<SealedResult>, AttemptError> {
        let Some(products) = self.products() else { return Ok(None) };
        let sealed = recipe.conclude(&attempt.assignment.id, &products);
        if !self.found.iter().all(|old| old.node.sealed().is_some_and(|it| it.imprint.seal == sealed.seal)) {
            return Ok(None);
        }
        for (old, product) in
            self.found.iter().zip(products.iter().filter(|it| !it.is_in_folder)).collect::<Vec<_>>()
        {
            let (path, version) = (old.path.clone(), VersionId::of(&old.node));
            attempt.add_step(FileOp::ExpectVersion { path, version }).await?;
            product.seal(attempt, sealed.seal).await?;
        }
        let captured = |text: &'static str| Captured { size: text.len() as u64, kept: text.into() };
        attempt.begin_work();
        attempt.keep_log(0, captured(""), captured(LOG));
        Ok(Some(SealedResult { is_reused: true, ..sealed }))
    }

    fn products(&self) -> Option<Vec<Product>> {
        let mut products = Vec::new();
        for OldOutput { name, path, node, within } in self.are_all_there.then_some(&self.found)? {
            for (suffix, node) in [(&String::new(), node)].into_iter().chain(within) {
                let is_in_folder = !suffix.is_empty();
                let path = match is_in_folder {
                    true => format!("{path}/{}", suffix.trim_end_matches('/')).parse().ok()?,
                    false => path.clone(),
                };
                let hash = node.sealed()?.imprint.hash;
                products.push(Product { name: format!("{name}{suffix}"), path, is_in_folder, hash });
            }
        }
        Some(products)
    }

    /// Lets the commit replace these versions, and no others. A rival that makes an output meanwhile has this task look
    /// again, and perhaps reuse that. A folder is watched, so that [`spare_added_files`] sees all that would be deleted.
    pub async fn expect(self, attempt: &mut Attempt) -> Result<(), AttemptError> {
        for OldOutput { path, mut node, .. } in self.found {
            if node.is_directory() {
                let watched = attempt.watch(path.clone()).await.map_err(blame)?;
                let watched = watched.filter(|watched| watched.inode == node.inode);
                node = watched.ok_or_else(|| AttemptError::Hindered(format!("{path} has changed")))?;
            }
            attempt.add_step(FileOp::ExpectVersion { path, version: VersionId::of(&node) }).await?;
        }
        Ok(())
    }

    /// Fails the task before its work, if an old output must not be replaced.
    pub fn require_stale<'a>(
        &self,
        job: JobId,
        inputs: impl Iterator<Item = &'a Content>,
    ) -> Result<(), AttemptError> {
        if self.found.is_empty() {
            return Ok(());
        }
        let inputs: HashSet<_> = inputs.filter(|content| content.size() > 0).map(codec::encode).collect();
        for OldOutput { name, path, node, within } in &self.found {
            let mut contents = within.values().chain([node]).filter_map(|node| node.content.as_ref());
            let why = match node.last_job() {
                Some(other) if other == job => "another task of this job has made it",
                Some(other) if other > job => "a later job has made it differently",
                _ if node.is_directory() != name.ends_with('/') => {
                    "a file and a folder cannot replace each other"
                }
                _ if !node.is_stale_for(job) => "it is a folder that was no program's output",
                _ if contents.any(|content| inputs.contains(&codec::encode(content))) => "the task reads it",
                _ if holds_fresh_output(within, job) => HOLDS_FRESH_OUTPUT,
                _ => continue,
            };
            return Err(AttemptError::Failed(format!("{}, and {why}", FileError::Exists(path.to_string()))));
        }
        Ok(())
    }
}

fn blame(error: Error) -> AttemptError {
    match error.named::<FileError>() {
        Some(flaw) => AttemptError::Failed(flaw.to_string()),
        None => AttemptError::Hindered(error.to_string()),
    }
}

/// Fails if an old output folder holds a file that no task wrote, unless one of the `products` takes that very path.
/// Such a file cannot be made again. Only the products tell it from an output that was edited.
pub async fn spare_added_files(attempt: &Attempt, products: &[Product]) -> Result<(), AttemptError> {
    if !attempt.assignment.reuses {
        return Ok(());
    }
    let paths: HashSet<_> = products.iter().map(|product| product.path.as_str()).collect();
    let folders = products.iter().filter(|product| !product.is_in_folder && product.hash.is_none());
    let folders: Vec<_> = folders.map(|folder| (folder.name.clone(), folder.path.clone())).collect();
    for OldOutput { path, within, .. } in OldOutputs::find(attempt, &folders).await?.found {
        if holds_fresh_output(&within, attempt.assignment.job) {
            return Err(AttemptError::Hindered(format!("{path} has changed: {HOLDS_FRESH_OUTPUT}")));
        }
        let by_users = within.iter().filter(|(_, node)| !node.is_directory() && node.last_job().is_none());
        let mut by_users = by_users.map(|(suffix, _)| format!("{path}/{suffix}"));
        if let Some(added) = by_users.find(|file| !paths.contains(file.as_str())) {
            return Err(AttemptError::Failed(format!(
                "to replace {path} would delete {added}, which no task wrote; move or remove that"
            )));
        }
    }
    Ok(())
}

impl OldOutput {
    async fn find(attempt: &Attempt, name: String, path: Path) -> Result<Option<OldOutput>, AttemptError> {
        let node = attempt.look_up(path.clone()).await.map_err(blame)?;
        let Some(node) = node else { return Ok(None) };
        let within = match node.is_directory() && node.sealed().is_some() {
            true => input_folders::list_within(&attempt.client().hasty(), &path, node.inode).await?,
            false => Tree::new(),
        };
        Ok(Some(OldOutput { name, path, node, within }))
    }
}

fn holds_fresh_output(tree: &Tree, job: JobId) -> bool {
    tree.values().any(|node| node.last_job().is_some_and(|other| other >= job))
}

fn directory_prefix(directory: &Path) -> String {
    format!("{}/", directory.as_str().trim_end_matches('/'))
}

/// An earlier job's output, in a folder that holds outputs of this job too. Its task may have been dropped from the job
/// or be yet to run, or it may be meant as an input. Only the user can tell.
fn remnant(tree: &Tree, job: JobId, mut has_own: bool) -> Option<&str> {
    let (mut earlier, mut output_folder) = (None, None::<&str>);
    for (suffix, node) in tree {
        let is_in_output = output_folder.is_some_and(|folder| suffix.starts_with(folder));
        let Some(sealed) = node.sealed().filter(|_| !is_in_output) else { continue };
        output_folder = node.is_directory().then_some(suffix);
        has_own |= sealed.job == job;
        earlier = earlier.or((sealed.job < job).then_some(suffix.as_str()));
    }
    earlier.filter(|_| has_own)
}
