//! `fs get --recursive`

use super::batches::{self, Item};
use super::comparing::compare;
use super::stored::{self, Stored};
use super::tally::Tally;
use anyhow::Context;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tablestack_client::files::Run;
use tablestack_client::files::Unreadable;
use tablestack_client::files::local_file::{MOST_LINKS, Target};
use tablestack_client::{Client, Error};
use tablestack_protocol::{Inode, Path};

/// Copies all that is in the directory `root` into `folder`.
pub async fn get(
    client: &Client,
    root: &Path,
    inode: Inode,
    folder: &std::path::Path,
) -> anyhow::Result<Arc<Tally>> {
    let (tally, mut items, mut file_systems) = (Arc::new(Tally::new()), Vec::new(), BTreeMap::new());
    let mut make_folder = |local: &std::path::Path| {
        fs::create_dir_all(local)?;
        file_systems.entry(local.metadata()?.dev()).or_insert(File::open(local)?);
        io::Result::Ok(())
    };
    make_folder(folder).with_context(|| format!("cannot make the folder {}", folder.display()))?;
    let local_of = |path: &Path| folder.join(path.as_str()[root.as_str().len()..].trim_start_matches('/'));
    let on_gone = |path: &Path, error| tally.failed(&local_of(path), error);
    for (path, node) in stored::list(client, (root.clone(), inode), |_| true, on_gone).await? {
        let local = local_of(&path);
        if let Err(error) = node.require_not_special(path.as_str()) {
            tally.failed(&local, error);
            continue;
        }
        let run = Some(Run::of(&node));
        match node.content {
            Some(content) => items.push(Item {
                target_time: local.metadata().and_then(|it| it.modified()).ok().map(stored::time_of),
                local,
                path,
                size: content.size(),
                stored: Some(content),
                version: None,
                run,
                time: node.created_at,
                is_unchanged: false,
            }),
            None => make_folder(&local).unwrap_or_else(|error| tally.failed(&local, error)),
        }
    }
    let (items, aliases) = split_off_aliases(folder, items);
    let items = compare(client, &tally, items, || stored::time_of(SystemTime::now())).await?;
    batches::run(client, &tally, items, get_batch).await?;
    batches::run(client, &tally, aliases, compare_aliases).await?;
    // This saves the new folders.
    let synced = file_systems.values().try_for_each(rustix::fs::syncfs);
    synced.with_context(|| format!("cannot write {}", folder.display()))?;
    Ok(tally)
}

/// Links can give one local file several of the tree's names. Only one is written, if possible the file's own name.
/// The others are its aliases.
fn split_off_aliases(folder: &std::path::Path, items: Vec<Item>) -> (Vec<Item>, Vec<Item>) {
    let (top, mut folders) = (fs::canonicalize(folder).unwrap_or_default(), HashMap::new());
    let mut resolved = Vec::from_iter(items.into_iter().map(|item| {
        let real = resolve(&item.local, &mut folders).unwrap_or_else(|| item.local.clone());
        let is_linked = real.strip_prefix(&top) != item.local.strip_prefix(folder);
        (is_linked, real, item)
    }));
    resolved.sort_by_key(|(is_linked, ..)| *is_linked);
    let (mut taken, mut written, mut aliases) = (HashSet::new(), Vec::new(), Vec::new());
    for (_, real, item) in resolved {
        if taken.insert(real) { written.push(item) } else { aliases.push(item) }
    }
    (written, aliases)
}

/// Where a path leads, even if nothing is there yet. `folders` remembers the answers for folders.
fn resolve(local: &std::path::Path, folders: &mut HashMap<PathBuf, Option<PathBuf>>) -> Option<PathBuf> {
    let follow = |link: &PathBuf| Some(link.parent()?.join(fs::read_link(link).ok()?));
    let end = std::iter::successors(Some(local.to_owned()), follow).take(MOST_LINKS).last()?;
    let folder = folders.entry(end.parent()?.into()).or_insert_with_key(|it| fs::canonicalize(it).ok());
    Some(folder.as_ref()?.join(end.file_name()?))
}

async fn compare_aliases(client: &Client, tally: &Tally, batch: &mut [Item]) -> anyhow::Result<()> {
    for file in Stored::of_batch(client, batch).await? {
        if !file.is_unchanged(tally).await? {
            let why =
                "a link leads from it to another of the tree's files, whose bytes differ; remove the link";
            tally.failed(&file.item.local, why);
        }
    }
    Ok(())
}

async fn get_batch(client: &Client, tally: &Tally, batch: &mut [Item]) -> anyhow::Result<()> {
    for file in Stored::of_batch(client, batch).await? {
        if file.item.is_unchanged {
            if let Err(error) = File::open(&file.item.local).and_then(|local| copy_time(file.item, &local)) {
                tally.failed(&file.item.local, format!("its time cannot be set: {error}"));
            }
            continue;
        }
        match download(&file, tally).await {
            Ok(()) => tally.copied(file.item.size),
            Err(Error::Local(error)) if error.kind() != io::ErrorKind::StorageFull => {
                tally.failed(&file.item.local, error)
            }
            Err(error) if error.named::<Unreadable>().is_some() => tally.failed(&file.item.local, error),
            Err(error) => return Err(error).with_context(|| format!("cannot copy {}", file.item.path)),
        }
    }
    Ok(())
}

async fn download(file: &Stored<'_>, tally: &Tally) -> Result<(), Error> {
    let irregular = || Err(io::Error::other("something that is not a regular file has that name").into());
    let old = file.item.local.metadata().ok();
    // Opening a named pipe would wait for its reader.
    if old.as_ref().is_some_and(|old| !old.is_file()) {
        return irregular();
    }
    let Target::Whole(mut replacement) = Target::open(&file.item.local)? else { return irregular() };
    let write = |piece: &[u8]| {
        tally.bar.inc(piece.len() as u64);
        replacement.partial.write_all(piece).map(|()| true)
    };
    file.read(write).await?;
    copy_time(file.item, replacement.partial.as_file())?;
    Ok(replacement.finish()?)
}

fn copy_time(item: &Item, local: &File) -> io::Result<()> {
    local.set_modified(SystemTime::UNIX_EPOCH + Duration::from_micros(item.time.0))
}
