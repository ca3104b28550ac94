//! `fs get --recursive`

use super::batches::{self, Item};
use super::stored::{self, Stored};
use super::tally::Tally;
use crate::local_file::Target;
use anyhow::Context;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use tablestack_client::files::Unreadable;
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
    for (path, node) in stored::list(client, (root.clone(), inode), |_| true).await? {
        let local = folder.join(path.as_str()[root.as_str().len()..].trim_start_matches('/'));
        match node.content {
            Some(content) => items.push(Item { local, path, size: content.size(), stored: Some(content) }),
            None => make_folder(&local).unwrap_or_else(|error| tally.failed(&local, error)),
        }
    }
    batches::run(client, &tally, items, get_batch).await?;
    // One sync for all new files is far quicker than one for each.
    let synced = file_systems.values().try_for_each(rustix::fs::syncfs);
    synced.with_context(|| format!("cannot write {}", folder.display()))?;
    Ok(tally)
}

async fn get_batch(client: &Client, tally: &Tally, batch: &[Item]) -> anyhow::Result<()> {
    for file in Stored::of_batch(client, batch).await? {
        if file.is_unchanged(tally).await? {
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
    // A power cut must not take an old file and leave nothing in its place.
    Ok(if old.is_some() { replacement.finish() } else { replacement.finish_unsynced() }?)
}
