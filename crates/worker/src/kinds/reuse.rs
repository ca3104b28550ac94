//! In a job that reuses, a program does not run if its outputs are there, and bear the seal that its recipe gives.
//!
//! The attempt then commits like any other. The commit checks that the inputs and the outputs are still the versions
//! that were compared, and marks the outputs as this job's, so that no earlier job replaces them.

use super::copies::{self, find_copy};
use super::exports;
use super::input_folders::{InputFolder, Tree, expect_tree, list_within, path_within};
use super::recipe::{Product, Recipe};
use crate::attempt::{Attempt, AttemptError};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, HashSet};
use tablestack_client::Error;
use tablestack_protocol::capture::Captured;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, FileOp, Node};
use tablestack_protocol::outside::{Url, is_copy};
use tablestack_protocol::path::ancestors;
use tablestack_protocol::seals::{Imprint, SealedResult};
use tablestack_protocol::{Format, JobId, Path, Time, codec};

/// How many outputs are looked up at a time.
const WINDOW: usize = 64;
const LOG: &str = "tablestack: the program did not run, since its outputs were reused\n";

/// What is at the paths of a program's outputs before it runs.
#[derive(Default)]
pub struct OldOutputs {
    found: Vec<OldOutput>,
    are_all_there: bool,
    /// The position of each in `found`, by its path.
    positions: BTreeMap<String, usize>,
}

pub struct OldOutput {
    name: String,
    path: Path,
    /// The output, and all that it holds. A folder is listed under a watch.
    pub tree: Tree,
    /// Where it goes, if it is the copy of an output outside the cluster.
    url: Option<Url>,
}

impl OldOutputs {
    /// `exported` has the URLs of those `outputs` that go outside.
    pub async fn find(
        attempt: &Attempt,
        outputs: &[(String, Path)],
        exported: &[(String, Url)],
    ) -> Result<OldOutputs, AttemptError> {
        if !attempt.assignment.reuses || outputs.is_empty() {
            return Ok(OldOutputs::default());
        }
        let mut urls = BTreeMap::from_iter(exported.iter().cloned());
        let lookups = stream::iter(outputs.to_vec())
            .map(|(name, path)| OldOutput::find(attempt, urls.remove(&name), name, path));
        let found: Vec<_> = lookups.buffered(WINDOW).try_collect().await?;
        let are_all_there = found.iter().all(Option::is_some);
        let found = Vec::from_iter(found.into_iter().flatten());
        let positions = found.iter().enumerate().map(|(at, old)| (old.path.to_string(), at)).collect();
        Ok(OldOutputs { found, are_all_there, positions })
    }

    /// Those that are as some program left them.
    pub fn sealed(&self) -> impl Iterator<Item = &OldOutput> {
        self.found.iter().filter(|old| old.top().sealed().is_some())
    }

    /// Those that the commit replaces only if it is told their versions. It decides about the [others](copies) by itself.
    fn inside(&self) -> impl Iterator<Item = &OldOutput> {
        self.found.iter().filter(|old| old.url.is_none())
    }

    /// The latest job that has made or reused one of those.
    pub fn last_job(&self) -> Option<JobId> {
        self.inside().filter_map(|old| old.top().last_job()).max()
    }

    /// Whether `path` lies at or below one of them.
    pub fn covers(&self, path: &Path) -> bool {
        self.node_at(path).is_some()
    }

    /// The old node at `path`, or else the old folder in which `path` lies.
    fn node_at(&self, path: &Path) -> Option<&Node> {
        let old = &self.found[*ancestors(path.as_str()).find_map(|it| self.positions.get(it))?];
        let suffix = path.as_str()[old.path.as_str().len()..].trim_start_matches('/');
        old.tree.get(suffix).or(Some(old.top()))
    }

    /// The first of the jobs whose outputs have replaced each other at `path`.
    pub fn first_writer(&self, path: &Path) -> Option<JobId> {
        self.node_at(path)?.first_job()
    }

    /// Makes the old outputs this attempt's, if they came from this recipe and are as they were left.
    pub async fn reuse(
        &self,
        attempt: &mut Attempt,
        recipe: &Recipe,
        present: Option<[u8; 32]>,
        folders: &[InputFolder],
        maker: u32,
    ) -> Result<Option<SealedResult>, AttemptError> {
        let Some(products) = self.products() else { return Ok(None) };
        let imprints = || self.found.iter().map(|old| old.top().sealed().map(|it| it.imprint));
        // The outputs of an earlier release are trusted to have come from the executable with which they are first reused.
        let trusted = present.and_then(|hash| Some(u64::from_le_bytes(*hash.first_chunk()?)));
        let fitting = |recipe: &Recipe, executable: Option<u64>| {
            let sealed = recipe.conclude(&attempt.assignment.id, &products);
            let fits = |it: Imprint| {
                it.seal == sealed.seal && (it.executable.is_none() || it.executable == executable)
            };
            imprints().all(|it| it.is_some_and(fits)).then_some((sealed, executable))
        };
        let found = fitting(&recipe.run_by(present), None).or_else(|| fitting(recipe, trusted));
        let Some((sealed, executable)) = found else { return Ok(None) };
        let mut behind_links = Vec::new();
        for OldOutput { url, tree, .. } in &self.found {
            let Some(url) = url else { continue };
            match exports::find_untouched(attempt, url, tree).await {
                Ok(Some(receipts)) => behind_links.extend(receipts),
                Ok(None) => return Ok(None),
                Err(setback) => return Err(setback.settle(attempt).await),
            }
        }
        for folder in folders {
            folder.expect(attempt).await?;
        }
        for OldOutput { path, tree, .. } in &self.found {
            expect_tree(attempt, path, tree).await?;
        }
        // No earlier job may write these files by their real URLs either.
        for (path, node) in behind_links {
            let Some(imprint) = node.sealed().map(|it| Box::new(it.imprint)) else { continue };
            attempt.add_step(FileOp::Expect { path: path.clone(), inode: node.inode }).await?;
            attempt.add_step(FileOp::Seal { path, imprint }).await?;
        }
        let displaced = self.inside().find_map(|old| old.top().displaced());
        // Format 12 has no field for the executable that is trusted, so the seal must cover it from now on.
        let seal = match Format::agreed().has::<13>() {
            true => sealed.seal,
            false => recipe.run_by(present).conclude(&attempt.assignment.id, &products).seal,
        };
        for product in &products {
            let first_displaced = self.node_at(&product.path).and_then(Node::first_displaced);
            let imprint = Imprint {
                seal,
                hash: None,
                maker: Some(maker),
                displaced: match is_copy(&product.path) {
                    true => self.node_at(&product.path).and_then(Node::displaced),
                    false => displaced,
                },
                executable,
                first_displaced,
                folder_files: None,
                exported: self.node_at(&product.path).and_then(Node::exported),
            };
            product.seal(attempt, imprint).await?;
        }
        let captured = |text: &'static str| Captured { size: text.len() as u64, kept: text.into() };
        attempt.begin_work();
        attempt.keep_log(0, captured(""), captured(LOG));
        Ok(Some(SealedResult { is_reused: true, ..sealed }))
    }

    fn products(&self) -> Option<Vec<Product>> {
        let mut products = Vec::new();
        for OldOutput { name, path, tree, .. } in self.are_all_there.then_some(&self.found)? {
            for (suffix, node) in tree {
                let (path, hash) = (path_within(path, suffix).ok()?, node.sealed()?.imprint.hash);
                let is_in_folder = !suffix.is_empty();
                products.push(Product { name: format!("{name}{suffix}"), path, is_in_folder, hash });
            }
        }
        Some(products)
    }

    /// Lets the commit replace these versions, and no others. A rival that makes an output meanwhile has this
    /// task look again, and perhaps reuse that.
    pub async fn expect(&self, attempt: &mut Attempt) -> Result<(), AttemptError> {
        for OldOutput { path, tree, .. } in Vec::from_iter(self.inside()) {
            expect_tree(attempt, path, tree).await?;
        }
        Ok(())
    }

    /// Fails the task before its work, if an old output must not be replaced.
    pub fn require_stale<'a>(
        &self,
        job: JobId,
        inputs: impl Iterator<Item = (&'a Content, Option<Time>)>,
    ) -> Result<(), AttemptError> {
        if self.found.is_empty() {
            return Ok(());
        }
        let inputs: HashSet<_> = inputs.filter(|it| it.0.size() > 0).map(|it| codec::encode(&it)).collect();
        // A copy of a file shares its content, but has a time of its own.
        let is_input = |node: &Node| {
            let has = |content, time: Option<Time>| inputs.contains(&codec::encode(&(content, time)));
            node.content.as_ref().is_some_and(|it| has(it, None) || has(it, Some(node.created_at)))
        };
        for old @ OldOutput { name, path, tree, .. } in self.inside() {
            let node = old.top();
            let why = match node.last_job() {
                Some(other) if other == job => "another task of this job has made it",
                Some(other) if other > job => "a later job has made it differently",
                _ if node.is_directory() != name.ends_with('/') => {
                    "a file and a folder cannot replace each other"
                }
                _ if !node.is_stale_for(job) => "it is a folder that was no program's output",
                _ if tree.values().any(is_input) => "the task reads it",
                _ if tree.values().any(|node| node.last_job() >= Some(job)) => {
                    "it holds an output of this job or a later one"
                }
                _ if tree.values().filter_map(Node::sealed).any(|it| it.is_read_by(job)) => {
                    "another task of this job has read the old one; have that task come `after` this one"
                }
                _ => {
                    old.require_no_users_file()?;
                    continue;
                }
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

impl OldOutput {
    async fn find(
        attempt: &Attempt,
        url: Option<Url>,
        name: String,
        path: Path,
    ) -> Result<Option<OldOutput>, AttemptError> {
        if let Some(url) = url {
            let Some(top) = find_copy(attempt, &url).await? else { return Ok(None) };
            // Other tasks may write into the same folder.
            let seal_of = |node: &Node| node.sealed().map(|it| it.imprint.seal);
            let seal = seal_of(&top);
            let tree = copies::list(attempt, &url, top, |it| seal.is_some() && seal_of(it) == seal).await?;
            return Ok(Some(OldOutput { name, path, tree, url: Some(url) }));
        }
        let Some(mut node) = attempt.look_up(path.clone()).await.map_err(blame)? else { return Ok(None) };
        let mut tree = Tree::new();
        if node.is_directory() && node.sealed().is_some() {
            let Some(watched) = attempt.watch(path.clone()).await.map_err(blame)? else { return Ok(None) };
            node = watched;
            tree = list_within(&attempt.client().hasty(), &path, node.inode).await?;
        }
        tree.insert(String::new(), node);
        Ok(Some(OldOutput { name, path, tree, url }))
    }

    pub fn top(&self) -> &Node {
        &self.tree[""]
    }

    /// A file is a user's too if a client has moved its directory. Empty directories are nobody's.
    fn require_no_users_file(&self) -> Result<(), AttemptError> {
        let holds_file = |directory: &String| {
            let mut within =
                self.tree.range(directory.clone()..).take_while(|(it, _)| it.starts_with(directory));
            within.any(|(_, node)| !node.is_directory())
        };
        let is_users = |(suffix, node): &(&String, &Node)| match node.is_directory() {
            true => node.moved_at().is_some() && node.is_users() && holds_file(suffix),
            false => node.is_users(),
        };
        let Some((suffix, _)) = self.tree.iter().rfind(is_users) else { return Ok(()) };
        Err(AttemptError::Failed(format!(
            "to replace {} would delete {}, which somebody has put there, moved or edited; move or remove that",
            self.path,
            path_within(&self.path, suffix)?
        )))
    }
}
