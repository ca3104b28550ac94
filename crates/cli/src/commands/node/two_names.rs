//! Finishing the moves of directories that an unsafe recovery has half undone.
//!
//! Such a directory has both names, and whoever empties the one empties the other. So the older name is deleted, which
//! leaves the directory whole. A name goes only in a transaction that then finds the directory by the other.

use crate::{Exit, Global, output};
use std::collections::BTreeMap;
use std::time::Instant;
use tablestack_client::Client;
use tablestack_protocol::files::{FileError, FileOp, Mark};
use tablestack_protocol::{Inode, Path, Time};
use tablestack_sql::client;

const QUERY: &str = "select inode, path from directories where path is not null and inode in \
    (select inode from directories group by inode having count(*) > 1)";
const MAX_WALKS: usize = 8;
const ADVICE: &str = "the partitions serve, but some directories still have two names, and what is deleted under one is \
    gone under both. Delete the name that you do not want with `tablestack fs rm --recursive`, which leaves the other \
    whole, and run this command again";
pub const AGAIN: &str =
    "Run this command again, and delete no file until it has succeeded: a directory may have two names";

/// Succeeds only if a walk over all directories finds none with two paths. It can be repeated at any time.
pub async fn finish_moves(client: &Client, global: &Global) -> anyhow::Result<()> {
    let left = try_to_finish(client, global).await.map_err(|error| {
        Exit::Failed.because(format!(
            "the map has changed, but the directories could not be checked: {error:#}. {AGAIN}"
        ))
    })?;
    for (path, newest) in &left {
        output::remark(format!("{path} and {newest} are one directory."));
    }
    match left.is_empty() {
        true => Ok(()),
        false => Err(Exit::Failed.because(ADVICE)),
    }
}

/// Returns the pairs of paths that stay. Deleting a name changes what the other paths lead to, so it then walks again.
async fn try_to_finish(client: &Client, global: &Global) -> anyhow::Result<Vec<(Path, Path)>> {
    for number in 1..=MAX_WALKS {
        // What lies below such a directory has two paths too, but mostly one name. So parents come first.
        let mut directories = Vec::from_iter(with_two_paths(global).await?);
        directories.sort_by_key(|(_, paths)| paths.iter().map(|path| path.as_str().len()).min());
        let mut walk = Walk::default();
        for (inode, mut paths) in directories {
            paths.retain(|path| !walk.passed.iter().any(|above| above.contains(path)));
            if paths.len() > 1 {
                keep_newest(client, inode, paths, &mut walk).await?;
            }
        }
        if !walk.is_outdated || number == MAX_WALKS && !walk.left.is_empty() {
            return Ok(walk.left);
        }
    }
    anyhow::bail!("their paths keep changing")
}

#[derive(Default)]
struct Walk {
    /// All paths but the newest of each directory, deleted or not.
    passed: Vec<Path>,
    /// Each path that could not be deleted, with the newest of its directory.
    left: Vec<(Path, Path)>,
    is_outdated: bool,
}

async fn with_two_paths(global: &Global) -> anyhow::Result<BTreeMap<Inode, Vec<Path>>> {
    let (access, started) = (global.access()?, Instant::now());
    let ask = async || client::Client::connect(&access, global.timeout).await?.rows(QUERY).await;
    let rows = loop {
        match ask().await {
            Err(error) if error.is_unavailable() && started.elapsed() < global.timeout => {}
            rows => break rows?,
        }
        tokio::time::sleep(super::POLL).await;
    };
    let mut directories = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        if let [Some(inode), Some(path)] = &row[..] {
            directories.entry(Inode(inode.parse()?)).or_default().push(path.parse()?);
        }
    }
    Ok(directories)
}

/// Deletes all paths but the newest, as far as it can.
async fn keep_newest(client: &Client, inode: Inode, paths: Vec<Path>, walk: &mut Walk) -> anyhow::Result<()> {
    let mut names = Vec::new();
    for path in paths {
        match client.files().stat(&path).await {
            Ok(node) if node.inode == inode => names.push((moved_at(&node.mark), path)),
            Err(error) if error.named::<FileError>().is_none() => return Err(error.into()),
            _ => walk.is_outdated = true,
        }
    }
    names.sort_by_key(|&(at, _)| at);
    let Some((newest_at, newest)) = names.pop() else { return Ok(()) };
    for (at, path) in names {
        let expect = |path: &Path| FileOp::Expect { path: path.clone(), inode };
        let ops =
            vec![expect(&path), FileOp::Delete { path: path.clone(), recursive: true }, expect(&newest)];
        let is_older = at.is_some() && at < newest_at;
        // A refusal too may mean that the paths have changed.
        walk.is_outdated |= is_older;
        let is_deleted = is_older
            && match client.files().transact(&path, ops).await {
                Err(error) if error.named::<FileError>().is_none() => return Err(error.into()),
                outcome => outcome.is_ok(),
            };
        walk.passed.push(path.clone());
        if is_deleted {
            output::remark(format!(
                "The directory {path} had been moved to {newest}, and has only that name again."
            ));
        } else {
            walk.left.push((path, newest.clone()));
        }
    }
    Ok(())
}

/// When a directory got this name, where the default is at its making. A watch hides that.
fn moved_at(mark: &Mark) -> Option<Time> {
    match *mark {
        Mark::Moved(at) => Some(at),
        Mark::Watch(_) => None,
        _ => Some(Time::default()),
    }
}
