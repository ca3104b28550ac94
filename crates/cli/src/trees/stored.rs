//! The cluster's side of a tree: listing it, and reading and comparing its files.

use super::batches::Item;
use super::tally::Tally;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::fs::File;
use std::io::{self, Read};
use std::pin::pin;
use std::time::SystemTime;
use tablestack_client::{Client, Error};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::{Inode, Path, Refusal, Time};

pub(super) const DIRECTORIES_AT_ONCE: usize = 32;

/// All that is below a directory, parents first. Only directories that pass `is_wanted` are looked into.
/// `on_gone` hears of each that is closed, or is deleted or replaced meanwhile.
pub(super) async fn list(
    client: &Client,
    root: (Path, Inode),
    is_wanted: impl Fn(&Path) -> bool,
    on_gone: impl Fn(&Path, Error),
) -> anyhow::Result<Vec<(Path, Node)>> {
    let list_one = |(directory, inode): (Path, Inode)| async move {
        let entries = client.files().list_found(&directory, inode).try_collect::<Vec<_>>().await;
        (directory, entries)
    };
    let (mut found, mut level) = (Vec::new(), vec![root]);
    while !level.is_empty() {
        let directories = stream::iter(std::mem::take(&mut level));
        let mut listings = directories.map(list_one).buffer_unordered(DIRECTORIES_AT_ONCE);
        while let Some((directory, entries)) = listings.next().await {
            let entries = match entries {
                Err(error) if error.named::<FileError>().is_some() || error.bar().is_some() => {
                    on_gone(&directory, error);
                    continue;
                }
                entries => entries?,
            };
            for entry in entries {
                let path = Path::of_any_length(&format!(
                    "{}/{}",
                    directory.as_str().trim_end_matches('/'),
                    entry.name
                ))?;
                if entry.node.is_directory() && is_wanted(&path) {
                    level.push((path.clone(), entry.node.inode));
                }
                found.push((path, entry.node));
            }
        }
    }
    Ok(found)
}

/// The cluster has no times before 1970.
pub(super) fn time_of(local: SystemTime) -> Time {
    Time(local.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
}

/// A file as the cluster has it.
pub(super) struct Stored<'a> {
    client: &'a Client,
    pub item: &'a Item,
    fetched: Option<Bytes>,
}

impl<'a> Stored<'a> {
    /// Fetches a batch's small files together, unless their sizes show that they differ from their sources.
    pub async fn of_batch(client: &'a Client, batch: &'a [Item]) -> Result<Vec<Stored<'a>>, Error> {
        let place = |item: &Item| match item.stored {
            Some(Content::Small { partition, extent }) if item.size == u64::from(extent.len) => {
                Some((partition, extent))
            }
            _ => None,
        };
        let mut fetched = match client.fetch_scattered(&Vec::from_iter(batch.iter().filter_map(place))).await
        {
            // Reading them one by one will tell which is damaged or gone.
            Err(Error::Refused(Refusal::NoBytes | Refusal::Barred(_))) => Vec::new().into_iter(),
            fetched => fetched?.into_iter(),
        };
        let stored = |item| Stored { client, item, fetched: place(item).and_then(|_| fetched.next()) };
        Ok(batch.iter().map(stored).collect())
    }

    /// Gives the file's pieces to `take` for as long as that returns true. Returns whether it always did.
    pub async fn read(&self, mut take: impl FnMut(&[u8]) -> io::Result<bool>) -> Result<bool, Error> {
        if let Some(bytes) = &self.fetched {
            return Ok(take(bytes)?);
        }
        let Some(content) = self.item.stored.clone() else { return Ok(false) };
        let file = self.client.files().open_content(&self.item.path, content);
        let mut pieces = pin!(file.stream(0..u64::MAX));
        while let Some(piece) = pieces.try_next().await? {
            if !take(&piece)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether both sides have the same bytes. A side that cannot be read differs: the copy mends it, or says why not.
    pub async fn is_unchanged(&self, tally: &Tally) -> Result<bool, Error> {
        let mut compared = 0;
        let compare = async {
            let metadata = self.item.local.metadata()?;
            if !metadata.is_file() || self.item.stored.as_ref().map(Content::size) != Some(metadata.len()) {
                return Ok(false);
            }
            let (mut local, mut buffer) = (File::open(&self.item.local)?, Vec::new());
            let matches = |piece: &[u8]| {
                buffer.resize(piece.len(), 0);
                local.read_exact(&mut buffer)?;
                compared += piece.len() as u64;
                tally.bar.inc(piece.len() as u64);
                Ok(buffer == piece)
            };
            Ok::<_, Error>(self.read(matches).await? && local.read(&mut [0])? == 0)
        };
        let is_unchanged = match compare.await {
            Err(error) if error.is_unavailable() => return Err(error),
            outcome => outcome.unwrap_or(false),
        };
        if is_unchanged {
            tally.unchanged()
        } else {
            tally.bar.inc_length(compared)
        }
        Ok(is_unchanged)
    }
}
