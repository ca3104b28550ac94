//! The cluster's side of a tree: listing it, and reading and comparing its files.

use super::batches::Item;
use super::tally::Tally;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use std::fs::File;
use std::io::{self, Read};
use std::pin::pin;
use std::time::SystemTime;
use tablestack_client::files::Entry;
use tablestack_client::{Client, Error};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::{Inode, Path, Refusal, Time};

pub(super) const DIRECTORIES_AT_ONCE: usize = 32;

/// How many names of one directory a [`Walk`] takes at a time.
const NAMES_AT_ONCE: usize = 1024;

/// Lists all that is below a directory, parents first. It holds only the directories that it has yet to look into.
pub(super) struct Walk<'a> {
    client: &'a Client,
    waiting: Vec<(Path, Inode)>,
    open: Vec<(Path, BoxStream<'a, Result<Entry, Error>>)>,
}

impl<'a> Walk<'a> {
    pub fn new(client: &'a Client, root: (Path, Inode)) -> Walk<'a> {
        Walk { client, waiting: vec![root], open: Vec::new() }
    }

    pub fn has_ended(&self) -> bool {
        self.waiting.is_empty() && self.open.is_empty()
    }

    /// Some more names. Only directories that pass `is_wanted` are looked into. `on_gone` hears of each that is closed,
    /// or is deleted or replaced meanwhile. No request is left under way, so the caller may take its time.
    pub async fn next(
        &mut self,
        is_wanted: impl Fn(&Path) -> bool,
        on_gone: impl Fn(&Path, Error),
    ) -> anyhow::Result<Vec<(Path, Node)>> {
        while self.open.len() < DIRECTORIES_AT_ONCE
            && let Some((directory, inode)) = self.waiting.pop()
        {
            let entries = self.client.files().list_found(&directory, inode).boxed();
            self.open.push((directory, entries));
        }
        let pages =
            self.open.iter_mut().map(|(_, entries)| entries.take(NAMES_AT_ONCE).try_collect::<Vec<_>>());
        let (pages, mut found) = (join_all(pages).await, Vec::new());
        for ((directory, rest), page) in std::mem::take(&mut self.open).into_iter().zip(pages) {
            let page = match page {
                Err(error) if error.named::<FileError>().is_some() || error.bar().is_some() => {
                    on_gone(&directory, error);
                    continue;
                }
                page => page?,
            };
            let has_more = page.len() == NAMES_AT_ONCE;
            for Entry { name, node } in page {
                let path =
                    Path::of_any_length(&format!("{}/{name}", directory.as_str().trim_end_matches('/')))?;
                if node.is_directory() && is_wanted(&path) {
                    self.waiting.push((path.clone(), node.inode));
                }
                found.push((path, node));
            }
            self.open.extend(has_more.then_some((directory, rest)));
        }
        Ok(found)
    }
}

/// A whole [`Walk`].
pub(super) async fn list(
    client: &Client,
    root: (Path, Inode),
    is_wanted: impl Fn(&Path) -> bool,
    on_gone: impl Fn(&Path, Error),
) -> anyhow::Result<Vec<(Path, Node)>> {
    let (mut walk, mut found) = (Walk::new(client, root), Vec::new());
    while !walk.has_ended() {
        found.extend(walk.next(&is_wanted, &on_gone).await?);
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
        let mut file = self.client.files().open_content(&self.item.path, content);
        if let Some(run) = self.item.run {
            file = file.within(run);
        }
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
