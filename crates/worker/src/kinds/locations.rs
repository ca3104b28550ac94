//! Where a URL on a disk really leads.
//!
//! A copy lies under the URL as it was given, on which all workers agree. Two URLs may lead to one file, so an export also
//! claims the one without links. A machine may have a mount point without its disk, and may never have seen that disk, so
//! the cluster remembers mount points.

use super::copies::has_claims;
use super::imports::{Setback, outside_of};
use crate::attempt::{Attempt, AttemptError};
use crate::outside::{Location, OutsideError};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_client::content::Blob;
use tablestack_protocol::files::{FileError, FileOp};
use tablestack_protocol::outside::{Url, mount_record};

/// How many folders are located at a time.
const WINDOW: usize = 16;

/// The real URL of each of these folders.
pub async fn of_folders(attempt: &Attempt, folders: BTreeSet<Url>) -> Result<BTreeMap<Url, Url>, Setback> {
    let outside = outside_of(attempt)?;
    let locate = |url: Url| {
        let outside = outside.clone();
        async move { outside.locate(&url).await.map(|location| (url, location)) }
    };
    let located: Vec<_> = stream::iter(folders).map(locate).buffer_unordered(WINDOW).try_collect().await?;
    let (mut mounts, mut bare, mut real) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
    for (url, Location { url: found, mount_point, bare_folders }) in located {
        mounts.extend(mount_point);
        bare.extend(bare_folders);
        // Before format 15, no commit replaces the receipt at the real URL.
        real.insert(url.clone(), if has_claims() { found } else { url });
    }
    for folder in bare {
        let record = mount_record(&folder);
        if attempt.look_up(record.clone()).await.map_err(AttemptError::from)?.is_some() {
            return Err(Setback::from(OutsideError::Unavailable(format!(
                "no disk is mounted at {folder}; if none belongs there any more, remove the cluster's file {record}"
            ))));
        }
    }
    for mount_point in mounts {
        remember(attempt, &mount_point).await?;
    }
    Ok(real)
}

async fn remember(attempt: &Attempt, mount_point: &str) -> Result<(), AttemptError> {
    let (path, mut blob) = (mount_record(mount_point), Blob::default());
    if attempt.look_up(path.clone()).await?.is_some() {
        return Ok(());
    }
    let write = FileOp::Write { path, content: blob.add(&[]), replace: false };
    match attempt.transact(vec![write], blob.into_bytes()).await {
        Err(error) if !matches!(error.named(), Some(FileError::Exists(_))) => Err(error.into()),
        _ => Ok(()),
    }
}

/// Has the task wait while the disk of any of these entries is away.
pub async fn require_disks(attempt: &Attempt, entries: Vec<(String, Url)>) -> Result<(), Setback> {
    let folder = |(name, url): (String, Url)| if name.ends_with('/') { url } else { url.parent() };
    of_folders(attempt, entries.into_iter().map(folder).collect()).await.map(drop)
}

/// The real URL of what lies at or below `folder`.
pub fn moved(url: &Url, folder: &Url, real: &BTreeMap<Url, Url>) -> Result<Url, OutsideError> {
    let moved = real[folder].join(folder.suffix_of(url).unwrap_or_default());
    moved.map_err(|why| OutsideError::Failed(format!("{url} leads to a bad URL: {why}")))
}
