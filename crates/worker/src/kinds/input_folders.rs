//! Finding what a program's input folders hold.
//!
//! A directory's names may lie on many partitions, so no transaction can list them all. The worker lists a folder under
//! a [watch](FileOp::Watch), which any new name in the tree ends. The commit then expects that watch, and each node that
//! was listed. Together they show that the folder holds just what the program was given.
//!
//! Files that clients add while the program runs are let pass: the task counts as having come before them. A task's
//! addition is not, since that task may in turn have missed this one's outputs.

use super::program_inputs::{Input, Item};
use crate::attempt::{Attempt, AttemptError};
use crate::sandbox::FOLDER_ITEMS;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::mem;
use tablestack_client::files::Entry;
use tablestack_client::{Client, Error};
use tablestack_protocol::files::{FileError, FileOp, Node, Sight, VersionId};
use tablestack_protocol::outside::Url;
use tablestack_protocol::{Format, Inode, Path, Time, exchange};

/// How many directories are listed at a time.
const WINDOW: usize = 16;

/// The root has no row that could bear a watch. A task that changes no file counts as having run when it listed the root.
pub const ROOT_ADVICE: &str = "no commit can check the names in /, so use a folder below it";

/// All that a folder holds, by [suffix](Item::suffix).
pub type Tree = BTreeMap<String, Node>;

pub struct InputFolder {
    name: String,
    pub path: Path,
    /// The folder itself has the empty suffix.
    pub tree: Tree,
    /// From when on clients may add files. A task that deletes in the folder must see them all.
    open_since: Option<Time>,
    /// What a URL holds. The `tree` then has only the copies of those items that are jobs' outputs.
    outside: Option<Vec<Item>>,
    /// Where those copies lie that belong to the real URL of a file behind a link.
    real_paths: BTreeMap<String, Path>,
}

impl InputFolder {
    /// A URL as [`Remnants`](super::remnants::Remnants) sees it. It may be that of a single file.
    pub fn of_url(
        Input { name, items }: Input,
        url: &Url,
        tree: Tree,
        real_paths: BTreeMap<String, Path>,
    ) -> InputFolder {
        InputFolder { name, path: url.copy(), tree, open_since: None, outside: Some(items), real_paths }
    }

    /// The path of a node of its `tree`.
    pub fn path_of(&self, suffix: &str) -> Result<Path, AttemptError> {
        self.real_paths.get(suffix).cloned().map_or_else(|| path_within(&self.path, suffix), Ok)
    }

    pub fn sight(&self) -> Sight {
        if self.name.ends_with('/') { Sight::InFolder } else { Sight::File }
    }

    pub async fn list(
        attempt: &Attempt,
        name: String,
        path: Path,
        is_consumed: bool,
    ) -> Result<InputFolder, AttemptError> {
        // The folder may have been closed since the start. The last look comes after all that is listed.
        let client = attempt.client_for_task().hasty();
        loop {
            let mut top = find(&client, &name, &path).await?;
            // The root has no row that could bear a watch.
            if top.watch().is_none() && path != Path::root() {
                let watched = attempt.watch(path.clone()).await.map_err(|error| blame(&name, error))?;
                let Some(watched) = watched else { continue };
                top = watched;
            }
            let tree = list(&client, &name, &path, top.clone()).await?;
            let open_since = (!is_consumed).then(|| client.stamp().time);
            if VersionId::of(&find(&client, &name, &path).await?) == VersionId::of(&top) {
                for (suffix, node) in tree.iter().filter(|(_, node)| node.temporary_of().is_some()) {
                    node.require_not_temporary(
                        path_within(&path, suffix)?.as_str(),
                        Some(attempt.assignment.job),
                    )
                    .map_err(|error| flaw(&name, error))?;
                }
                return Ok(InputFolder {
                    name,
                    path,
                    tree,
                    open_since,
                    outside: None,
                    real_paths: BTreeMap::new(),
                });
            }
        }
    }

    /// The folder as a program is given it, without the `hidden` suffixes.
    pub fn input(&self, hidden: &BTreeSet<&str>) -> Input {
        if let Some(all) = &self.outside {
            let mut items = Vec::from_iter(all.iter().filter(|it| !hidden.contains(&*it.suffix)).cloned());
            if items.is_empty() {
                items.push(Item::folder(String::new()));
            }
            return Input { name: self.name.clone(), items };
        }
        let item = |(suffix, node): (&String, &Node)| {
            let (content, time) = node.content.clone().map(|content| (content, node.created_at)).unzip();
            Item {
                suffix: suffix.clone(),
                file: content.map(|content| exchange::Input { content, bytes: None }),
                time,
                object: None,
                made: None,
                hash: None,
            }
        };
        let shown = self.tree.iter().filter(|(suffix, _)| !hidden.contains(suffix.as_str()));
        Input { name: self.name.clone(), items: shown.map(item).collect() }
    }

    /// Has the commit check that the folder is as it was listed. It comes before the attempt's changes.
    pub async fn expect(&self, attempt: &mut Attempt) -> Result<(), AttemptError> {
        // Before format 13, a commit that found a change would fail the task, so only the worker looks. No watch guards the root.
        if !Format::agreed().has::<13>() || self.path == Path::root() {
            self.require(attempt.client(), |tree| inodes(&self.tree).eq(inodes(tree))).await?;
        }
        match Format::agreed().has::<13>() {
            true => expect_tree(attempt, &self.path, &self.tree).await,
            false => Ok(()),
        }
    }

    /// Like [`expect`](Self::expect), for a program that has run. The commit expects clients' new files too.
    pub async fn expect_with_arrivals(&self, attempt: &mut Attempt) -> Result<(), AttemptError> {
        let InputFolder { name, path, tree, open_since, .. } = self;
        let has_grown = |top: Node| VersionId::of(&top) != VersionId::of(&tree[""]) || *path == Path::root();
        // If these looks fail, the commit decides by the first listing.
        if open_since.is_some()
            && find(&attempt.client().hasty(), name, path).await.is_ok_and(has_grown)
            && let Ok(now) = InputFolder::list(attempt, name.clone(), path.clone(), true).await
            && self.stands_in(&now.tree)
        {
            return now.expect(attempt).await;
        }
        self.expect(attempt).await
    }

    /// Has the task run again if the folder has changed. It is for an attempt whose commit cannot see to that.
    pub async fn require_unchanged(&self, client: &Client) -> Result<(), AttemptError> {
        self.require(client, |tree| self.stands_in(tree)).await
    }

    async fn require(&self, client: &Client, holds: impl Fn(&Tree) -> bool) -> Result<(), AttemptError> {
        let InputFolder { name, path, .. } = self;
        let tree = loop {
            match async { list(client, name, path, find(client, name, path).await?).await }.await {
                // The work is done, and is worth waiting for.
                Err(AttemptError::CutOff(..)) => {}
                Err(AttemptError::Failed(_)) => break Tree::new(),
                tree => break tree?,
            }
        };
        match holds(&tree) {
            true => Ok(()),
            false => Err(AttemptError::Hindered(format!("its input {path} has changed"))),
        }
    }

    /// Whether a later listing differs only by what clients may add.
    fn stands_in(&self, later: &Tree) -> bool {
        let has_arrived = |node: &Node| {
            let is_new = |since| {
                if node.is_directory() { node.moved_at().is_none() } else { node.stamped_at() >= since }
            };
            node.is_users() && node.renamed_at().is_none() && self.open_since.is_some_and(is_new)
        };
        let rest =
            later.iter().filter(|(suffix, node)| self.tree.contains_key(*suffix) || !has_arrived(node));
        inodes(&self.tree).eq(inodes(rest))
    }
}

/// Has the commit check each node of the `tree` at `top`, and the watch on its top.
pub async fn expect_tree(attempt: &mut Attempt, top: &Path, tree: &Tree) -> Result<(), AttemptError> {
    for (suffix, node) in tree {
        let step = match suffix.as_str() {
            "" if *top == Path::root() => continue,
            "" => FileOp::ExpectVersion { path: top.clone(), version: VersionId::of(node) },
            _ => FileOp::Expect { path: path_within(top, suffix)?, inode: node.inode },
        };
        attempt.add_step(step).await?;
    }
    Ok(())
}

pub fn path_within(top: &Path, suffix: &str) -> Result<Path, AttemptError> {
    if suffix.is_empty() {
        return Ok(top.clone());
    }
    let path = format!("{}/{}", top.as_str().trim_end_matches('/'), suffix.trim_end_matches('/'));
    Path::of_any_length(&path).map_err(|error| AttemptError::Failed(format!("{path}: {error}")))
}

fn inodes<'a>(
    tree: impl IntoIterator<Item = (&'a String, &'a Node)>,
) -> impl Iterator<Item = (&'a String, Inode)> {
    tree.into_iter().map(|(suffix, node)| (suffix, node.inode))
}

fn flaw(name: &str, what: impl Display) -> AttemptError {
    AttemptError::Failed(format!("`inputs` has {name:?}: {what}"))
}

fn blame(name: &str, error: Error) -> AttemptError {
    error.named::<FileError>().map_or_else(|| error.into(), |it| flaw(name, it))
}

async fn find(client: &Client, name: &str, path: &Path) -> Result<Node, AttemptError> {
    let top = client.files().stat(path).await.map_err(|error| blame(name, error))?;
    top.require_not_special(path.as_str()).map_err(|error| flaw(name, error))?;
    if !top.is_directory() {
        return Err(flaw(name, format!("{path} is a file, so the name must not end in /")));
    }
    Ok(top)
}

async fn list(client: &Client, name: &str, path: &Path, top: Node) -> Result<Tree, AttemptError> {
    let mut tree = list_within(client, path, top.inode).await?;
    for (suffix, node) in tree.iter().filter(|(_, node)| node.special().is_some()) {
        node.require_not_special(path_within(path, suffix)?.as_str()).map_err(|error| flaw(name, error))?;
    }
    tree.insert(String::new(), top);
    Ok(tree)
}

/// All that the directory at `path` holds, without the directory itself.
pub async fn list_within(client: &Client, path: &Path, directory: Inode) -> Result<Tree, AttemptError> {
    list_some(client, path, directory, |_| true).await
}

/// A directory that is not kept is not entered.
pub async fn list_some(
    client: &Client,
    path: &Path,
    directory: Inode,
    keeps: impl Fn(&Node) -> bool,
) -> Result<Tree, AttemptError> {
    let (mut tree, mut unlisted) = (Tree::new(), vec![(String::new(), directory)]);
    while !unlisted.is_empty() {
        let list_one = |(above, inode): (String, Inode)| {
            let entries = client.files().list_directory(inode);
            entries.map_ok(move |Entry { name, node }| (format!("{above}{name}"), node)).boxed()
        };
        let mut level = stream::iter(mem::take(&mut unlisted)).flat_map_unordered(WINDOW, list_one).boxed();
        while let Some((mut suffix, node)) = level.try_next().await? {
            if !keeps(&node) {
                continue;
            }
            if node.is_directory() {
                suffix.push('/');
                unlisted.push((suffix.clone(), node.inode));
            }
            if tree.len() >= FOLDER_ITEMS {
                return Err(AttemptError::Failed(format!(
                    "{path} holds more than {FOLDER_ITEMS} files and folders"
                )));
            }
            tree.insert(suffix, node);
        }
    }
    Ok(tree)
}
