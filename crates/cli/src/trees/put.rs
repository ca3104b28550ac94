//! `fs put --recursive`

use super::batches::{self, Item};
use super::comparing::compare;
use super::stored::{self, DIRECTORIES_AT_ONCE};
use super::tally::Tally;
use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::sync::Arc;
use tablestack_client::files::{SteadyFile, WriteOptions};
use tablestack_client::{Client, Error};
use tablestack_protocol::files::{FileError, FileOp, Node, VersionId};
use tablestack_protocol::{Path, path};
use tokio_util::io::InspectReader;
use walkdir::{DirEntry, WalkDir};

/// Copies all that is in `folder` into the directory `root`.
pub async fn put(client: &Client, folder: &std::path::Path, root: &Path) -> anyhow::Result<Arc<Tally>> {
    let tally = Arc::new(Tally::new());
    let (mut directories, mut items) = walk(folder, root, &tally);
    let mut existing = list_existing(client, root, &directories).await?;
    if let Some(path) =
        directories.iter().find(|it| existing.get(it.as_str()).is_some_and(|it| !it.is_directory()))
    {
        bail!("{path} is a file in the cluster and a folder here; nothing was copied");
    }
    for item in &mut items {
        if let Some(node) = existing.remove(item.path.as_str()) {
            ensure!(
                !node.is_directory(),
                "{} is a directory in the cluster and a file here; nothing was copied",
                item.path
            );
            (item.version, item.target_time) = (Some(VersionId::of(&node)), Some(node.created_at));
            // A link or a pipe has no bytes to compare, and is replaced.
            if node.special().is_none() {
                item.stored = node.content;
            }
        }
    }

    // Any other directory is made together with its first entry.
    let paths = directories.iter().chain(items.iter().map(|item| &item.path));
    let parents: HashSet<_> = paths.filter_map(|it| Some(path::split(it.as_str())?.0.to_owned())).collect();
    directories.retain(|it| !parents.contains(it.as_str()) && !existing.contains_key(it.as_str()));
    let made = stream::iter(&directories).map(|empty| client.files().make_directory(empty, true));
    made.buffer_unordered(DIRECTORIES_AT_ONCE).try_collect::<()>().await?;

    let items = compare(client, &tally, items, || client.stamp().date()).await?;
    batches::run(client, &tally, items, put_batch).await?;
    Ok(tally)
}

/// The directories and files that `folder` will become. The cluster has no links, so links are followed.
fn walk(folder: &std::path::Path, root: &Path, tally: &Tally) -> (Vec<Path>, Vec<Item>) {
    let (mut directories, mut items) = (Vec::new(), Vec::new());
    let mut add = |entry: &DirEntry| {
        let mut path = root.clone();
        for name in entry.path().strip_prefix(folder)? {
            path = path.join(name.to_str().context("its name is not UTF-8")?)?;
        }
        match entry.metadata()? {
            found if found.is_dir() => directories.push(path),
            found if found.is_file() => items.push(Item {
                local: entry.path().into(),
                path,
                size: found.len(),
                stored: None,
                version: None,
                run: None,
                time: stored::time_of(found.modified()?),
                target_time: None,
                is_unchanged: false,
            }),
            _ => bail!("it is neither a regular file nor a folder"),
        }
        Ok(())
    };
    for entry in WalkDir::new(folder).follow_links(true) {
        match entry {
            Ok(entry) => add(&entry).unwrap_or_else(|error| tally.failed(entry.path(), error)),
            Err(error) => {
                let why =
                    error.io_error().map_or("it links to a folder above it".into(), ToString::to_string);
                tally.failed(error.path().unwrap_or(folder), why)
            }
        }
    }
    (directories, items)
}

/// What the cluster has at `root` and in these directories, by path.
async fn list_existing(
    client: &Client,
    root: &Path,
    directories: &[Path],
) -> anyhow::Result<HashMap<String, Node>> {
    let top = match client.files().stat(root).await {
        Err(error) if matches!(error.named(), Some(FileError::NotFound(_))) => return Ok(HashMap::new()),
        top => top?,
    };
    let wanted: HashSet<_> = directories.iter().map(Path::as_str).collect();
    let below = match top.is_directory() {
        true => {
            stored::list(client, (root.clone(), top.inode), |it| wanted.contains(it.as_str()), |_, _| {})
                .await?
        }
        false => Vec::new(),
    };
    Ok(below.into_iter().chain([(root.clone(), top)]).map(|(path, node)| (path.to_string(), node)).collect())
}

async fn put_batch(client: &Client, tally: &Tally, batch: &mut [Item]) -> anyhow::Result<()> {
    let (together, mut sizes, mut has_steps) = (client.files().begin(&batch[0].path), Vec::new(), false);
    for item in &*batch {
        let set_time = |at| together.add(FileOp::SetTime { path: item.path.clone(), at });
        if let Some(version) = item.version.filter(|_| item.is_unchanged) {
            together.add(FileOp::ExpectVersion { path: item.path.clone(), version });
            set_time(Some(item.time));
            has_steps = true;
            continue;
        }
        let write = async {
            let source = SteadyFile::new(File::open(&item.local)?)?;
            // The file may have been edited since it was listed.
            let time = source.modified().map(stored::time_of).max(Some(item.time));
            if item.is_small() {
                let bytes = source.read_all()?;
                together.write(item.path.clone(), &bytes[..], bytes.len() as u64, true).await?;
                set_time(time);
                sizes.push(bytes.len() as u64);
                has_steps = true;
                return Ok(());
            }
            let source = InspectReader::new(source.into_async()?, |piece| tally.bar.inc(piece.len() as u64));
            let options = WriteOptions { replace: true, expected_size: Some(item.size) };
            client.files().write_dated(&item.path, source, options, time).await.map(|size| tally.copied(size))
        };
        match write.await {
            Err(Error::Local(error)) => tally.failed(&item.local, error),
            written => written.with_context(|| format!("cannot copy {}", item.local.display()))?,
        }
    }
    if has_steps {
        together.commit().await?;
        tally.bar.inc(sizes.iter().sum());
        sizes.into_iter().for_each(|size| tally.copied(size));
    }
    Ok(())
}
