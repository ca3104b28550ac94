//! Finding what a program's input folders hold.
//!
//! A directory's names may lie on many partitions, so no transaction can read them all. The worker lists a folder
//! until two listings agree, which shows a state that the folder really had. This is the *double collect* of Afek et al.,
//! "Atomic snapshots of shared memory", 1993.

use super::program_inputs::{Input, Item};
use crate::attempt::AttemptError;
use crate::sandbox::FOLDER_ITEMS;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::mem;
use tablestack_client::files::Entry;
use tablestack_client::{Client, Error};
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::{Inode, Path, Time, exchange};

/// How many directories are listed at a time.
const WINDOW: usize = 16;

/// All that a folder holds, by [suffix](Item::suffix).
pub type Tree = BTreeMap<String, Node>;

pub struct InputFolders(Vec<(String, Path, Tree)>);

impl InputFolders {
    pub async fn list(client: &Client, folders: Vec<(String, Path)>) -> Result<InputFolders, AttemptError> {
        let mut listed = Vec::new();
        for (name, path) in folders {
            let (mut earlier, client) = (None, client.hasty());
            let tree = loop {
                let tree = list(&client, &name, &path).await?;
                if earlier.is_some_and(|earlier| versions(&earlier).eq(versions(&tree))) {
                    break tree;
                }
                earlier = Some(tree);
            };
            listed.push((name, path, tree));
        }
        Ok(InputFolders(listed))
    }

    pub fn trees(&mut self) -> impl Iterator<Item = (&Path, &mut Tree)> {
        self.0.iter_mut().map(|(_, path, tree)| (&*path, tree))
    }

    pub fn inputs(&self) -> impl Iterator<Item = Input> {
        let item = |(suffix, node): (&String, &Node)| {
            let (content, time) = node.content.clone().map(|content| (content, node.created_at)).unzip();
            Item {
                suffix: suffix.clone(),
                file: content.map(|content| exchange::Input { content, bytes: None }),
                time,
            }
        };
        self.0
            .iter()
            .map(move |(name, _, tree)| Input { name: name.clone(), items: tree.iter().map(item).collect() })
    }

    /// Has the task run again if anything that it was given has been replaced or removed. New names do not count, or
    /// tasks that write into the folder that they read would keep undoing each other.
    pub async fn require_unchanged(&self, client: &Client) -> Result<(), AttemptError> {
        for (name, path, given) in &self.0 {
            let tree = loop {
                match list(client, name, path).await {
                    // The work is done, and is worth waiting for.
                    Err(AttemptError::CutOff(..)) => {}
                    Err(AttemptError::Failed(_)) => break Tree::new(),
                    tree => break tree?,
                }
            };
            if given.iter().any(|(suffix, given)| tree.get(suffix).is_none_or(|it| it.inode != given.inode)) {
                return Err(AttemptError::Hindered(format!("its input {path} has changed")));
            }
        }
        Ok(())
    }
}

fn versions(tree: &Tree) -> impl Iterator<Item = (&String, Inode, Time)> {
    tree.iter().map(|(suffix, node)| (suffix, node.inode, node.created_at))
}

async fn list(client: &Client, name: &str, path: &Path) -> Result<Tree, AttemptError> {
    let flaw = |what: String| AttemptError::Failed(format!("`inputs` has {name:?}: {what}"));
    let blame =
        |error: Error| error.named::<FileError>().map_or_else(|| error.into(), |it| flaw(it.to_string()));
    let top = client.files().stat(path).await.map_err(blame)?;
    top.require_not_special(path.as_str()).map_err(|error| flaw(error.to_string()))?;
    if !top.is_directory() {
        return Err(flaw(format!("{path} is a file, so the name must not end in /")));
    }
    let mut tree = list_within(client, path, top.inode).await?;
    for (suffix, node) in tree.iter().filter(|(_, node)| node.special().is_some()) {
        let path = format!("{}/{suffix}", path.as_str().trim_end_matches('/'));
        node.require_not_special(&path).map_err(|error| flaw(error.to_string()))?;
    }
    tree.insert(String::new(), top);
    Ok(tree)
}

/// All that the directory at `path` holds, without the directory itself.
pub async fn list_within(client: &Client, path: &Path, directory: Inode) -> Result<Tree, AttemptError> {
    let (mut tree, mut unlisted) = (Tree::new(), vec![(String::new(), directory)]);
    while !unlisted.is_empty() {
        let list_one = |(above, inode): (String, Inode)| {
            let entries = client.files().list_directory(inode);
            entries.map_ok(move |Entry { name, node }| (format!("{above}{name}"), node)).boxed()
        };
        let mut level = stream::iter(mem::take(&mut unlisted)).flat_map_unordered(WINDOW, list_one).boxed();
        while let Some((mut suffix, node)) = level.try_next().await? {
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
