//! Finishing the moves of directories that an unsafe recovery has half undone.
//!
//! Such a directory has both names, and whoever empties the one empties the other. So the older name is deleted, which
//! leaves the directory whole. A name goes only in a transaction that then finds the directory by the other.

use crate::{Global, output};
use std::collections::BTreeMap;
use std::time::Instant;
use tablestack_client::Client;
use tablestack_protocol::files::{FileError, FileOp, Mark};
use tablestack_protocol::{Inode, Path, Time};
use tablestack_sql::client;

const QUERY: &str = "select inode, path from directories where path is not null and inode in \
    (select inode from directories group by inode having count(*) > 1)";
const ADVICE: &str = "what is deleted under one name is gone under both; delete the name that you do not want with \
    `tablestack fs rm --recursive`, which leaves the other whole";

/// The recovery has happened, so a failure here is only told.
pub async fn finish_moves(client: &Client, global: &Global) {
    if let Err(error) = try_to_finish(client, global).await {
        output::remark(format!(
            "Could not look for directories that have two names: {error:#}. `tablestack sql \"{QUERY}\"` lists them; {ADVICE}."
        ));
    }
}

async fn try_to_finish(client: &Client, global: &Global) -> anyhow::Result<()> {
    // What lies below such a directory has two paths too, but mostly one name. So parents come first.
    let mut directories = Vec::from_iter(with_two_paths(global).await?);
    directories.sort_by_key(|(_, paths)| paths.iter().map(|path| path.as_str().len()).min());
    let mut passed = Vec::<Path>::new();
    for (inode, mut paths) in directories {
        paths.retain(|path| !passed.iter().any(|above| above.contains(path)));
        if paths.len() > 1 {
            passed.extend(keep_newest(client, inode, paths).await?);
        }
    }
    Ok(())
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

/// Returns all paths but the newest, whether or not it could delete them.
async fn keep_newest(client: &Client, inode: Inode, paths: Vec<Path>) -> anyhow::Result<Vec<Path>> {
    let mut names = Vec::new();
    for path in paths {
        match client.files().stat(&path).await {
            Ok(node) if node.inode == inode => names.push((moved_at(&node.mark), path)),
            Err(error) if error.named::<FileError>().is_none() => return Err(error.into()),
            _ => {}
        }
    }
    names.sort_by_key(|&(at, _)| at);
    let Some((newest_at, newest)) = names.pop() else { return Ok(Vec::new()) };
    for (at, path) in &names {
        let expect = |path: &Path| FileOp::Expect { path: path.clone(), inode };
        let ops = vec![expect(path), FileOp::Delete { path: path.clone(), recursive: true }, expect(&newest)];
        let is_deleted = at.is_some()
            && *at < newest_at
            && match client.files().transact(path, ops).await {
                Err(error) if error.named::<FileError>().is_none() => return Err(error.into()),
                outcome => outcome.is_ok(),
            };
        output::remark(match is_deleted {
            true => format!("The directory {path} had been moved to {newest}, and has only that name again."),
            false => format!("{path} and {newest} are one directory: {ADVICE}."),
        });
    }
    Ok(names.into_iter().map(|(_, path)| path).collect())
}

/// When a directory got this name, where the default is at its making. A watch hides that.
fn moved_at(mark: &Mark) -> Option<Time> {
    match *mark {
        Mark::Moved(at) => Some(at),
        Mark::Watch(_) => None,
        _ => Some(Time::default()),
    }
}
