//! Listing a directory, in bytewise order and in memory that does not depend on its size.
//!
//! A busy directory's names are spread over several partitions, so this merges a page from each. A
//! listing is not a snapshot: it has every name that was there throughout, once, and may or may not have
//! those that came or went meanwhile. A directory that is deleted loses its names a few at a time, so a listing by
//! path fails if that has begun.

use super::{Files, closed_directory};
use crate::{Client, Error, Result};
use futures::future::try_join_all;
use futures::{Stream, TryStreamExt, stream};
use tablestack_protocol::files::{FileError, FileOp, List, Node, Transact};
use tablestack_protocol::limits::PAGE_ROWS;
use tablestack_protocol::teams::Bar;
use tablestack_protocol::{Inode, Name, PartitionId, Path};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub name: Name,
    pub node: Node,
}

impl<'a> Files<'a> {
    pub async fn list(self, path: &Path) -> Result<impl Stream<Item = Result<Entry>> + use<'a>> {
        let node = self.stat(path).await?;
        if !node.is_directory() {
            return Err(Error::refused(FileError::NotADirectory(path.to_string())));
        }
        Ok(self.list_found(path, node.inode))
    }

    /// Like [`list`](Files::list), for the directory that a [`stat`](Files::stat) has found at `path`.
    pub fn list_found(self, path: &Path, directory: Inode) -> impl Stream<Item = Result<Entry>> + use<'a> {
        self.merge(directory, Some(path.clone()))
    }

    /// Lists a directory that a [`stat`](Files::stat) or another listing has found. If it is deleted meanwhile,
    /// the listing just ends.
    pub fn list_directory(self, directory: Inode) -> impl Stream<Item = Result<Entry>> + use<'a> {
        self.merge(directory, None)
    }

    /// Whether a directory has been deleted, by itself or with an ancestor. The second case shows after a moment.
    pub async fn is_deleted(self, directory: Inode) -> Result<bool> {
        Ok(self.0.read(directory.maker(), List { directory, after: None, limit: 1 }).await?.is_gone)
    }

    fn merge(self, directory: Inode, path: Option<Path>) -> impl Stream<Item = Result<Entry>> + use<'a> {
        let merge =
            Merge { client: self.0, directory, path, cursors: vec![Cursor::new(directory.maker(), None)] };
        let batches = stream::try_unfold(merge, |mut merge| async move {
            Ok::<_, Error>(merge.next_batch().await?.map(|batch| (batch, merge)))
        });
        batches.map_ok(|batch| stream::iter(batch.into_iter().map(Ok))).try_flatten()
    }
}

struct Merge<'a> {
    client: &'a Client,
    directory: Inode,
    path: Option<Path>,
    cursors: Vec<Cursor>,
}

/// How far one partition's names have been read.
struct Cursor {
    partition: PartitionId,
    after: Option<Name>,
    more: bool,
    /// Whether the directory was there when all of the last page had been read. Only its maker can tell.
    is_vouched_for: bool,
    /// Read, but not yet handed out.
    entries: Vec<Entry>,
}

impl Merge<'_> {
    async fn next_batch(&mut self) -> Result<Option<Vec<Entry>>> {
        if self.cursors.iter().all(|cursor| !cursor.more && cursor.entries.is_empty()) {
            return Ok(None);
        }
        // The directory may have spread since the last page, and then the others start from there.
        let handed_out = self.cursors[0].after.clone();
        let spread = self.refill().await?;
        if self.cursors.len() == 1 && !spread.is_empty() {
            let others = spread.into_iter().filter(|&partition| partition != self.directory.maker());
            self.cursors.extend(others.map(|partition| Cursor::new(partition, handed_out.clone())));
            self.refill().await?;
        }

        if self.cursors.iter().all(|cursor| !cursor.more) {
            self.require_whole().await?;
        }

        // Beyond this name, some partition may have names that it has not told yet.
        let unfinished = self.cursors.iter().filter(|cursor| cursor.more);
        let horizon = unfinished.map(|cursor| cursor.after.clone().unwrap_or_default()).min();
        let mut batch = Vec::new();
        for Cursor { entries, .. } in &mut self.cursors {
            let known =
                entries.partition_point(|entry| horizon.as_ref().is_none_or(|last| entry.name <= *last));
            batch.extend(entries.drain(..known));
        }
        batch.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(Some(batch))
    }

    /// Comes after the last page. The maker frees its names first, so if it has not begun, no page has lacked one.
    async fn require_whole(&self) -> Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        if matches!(&self.cursors[..], [maker] if maker.is_vouched_for) {
            return Ok(());
        }
        let (files, directory) = (self.client.files(), self.directory);
        let is_gone = files.with_ticket(Some(path), || files.is_deleted(directory)).await?;
        // After an unsafe recovery, a maker may not know a directory that still has its name.
        if is_gone && self.client.files().stat(path).await?.inode != self.directory {
            return Err(Error::refused(FileError::Changed(path.to_string())));
        }
        Ok(())
    }

    /// Reads another page for each cursor that has few entries left. Returns the partitions that the directory is
    /// spread over.
    async fn refill(&mut self) -> Result<Vec<PartitionId>> {
        let low =
            self.cursors.iter_mut().filter(|cursor| cursor.more && cursor.entries.len() < PAGE_ROWS / 2);
        let advances = low.map(|cursor| cursor.advance(self.client, self.directory, self.path.as_ref()));
        let spreads = try_join_all(advances).await?;
        Ok(spreads.into_iter().flatten().next().unwrap_or_default())
    }
}

impl Cursor {
    fn new(partition: PartitionId, after: Option<Name>) -> Cursor {
        Cursor { partition, after, more: true, is_vouched_for: false, entries: Vec::new() }
    }

    async fn advance(
        &mut self,
        client: &Client,
        directory: Inode,
        path: Option<&Path>,
    ) -> Result<Option<Vec<PartitionId>>> {
        let list = List { directory, after: self.after.clone(), limit: PAGE_ROWS as u32 };
        let (files, partition) = (client.files(), self.partition);
        let mut page = files.with_ticket(path, || client.read(partition, list.clone())).await?;
        self.more = page.more;
        self.after = page.names.last().map(|(name, _)| name.clone()).or(self.after.take());

        let peeked = loop {
            let on_loan = page.names.iter().filter(|(_, node)| node.is_none());
            let ops: Vec<_> =
                on_loan.map(|(name, _)| FileOp::Peek { directory, name: name.clone() }).collect();
            self.is_vouched_for = !page.is_gone && ops.is_empty();
            if ops.is_empty() {
                break Vec::new();
            }
            let peek = || client.call(partition, Transact { ops: ops.clone() });
            let error = match files.with_ticket(path, peek).await {
                Ok(peeked) => break peeked,
                Err(error) => error.harmless(),
            };
            let is_closed = |name: &Name| {
                directory == Inode::ROOT
                    && matches!(error.bar(), Some(Bar::Closed { directory, .. }) if directory == name)
            };
            match page.names.iter_mut().find(|(name, node)| node.is_none() && is_closed(name)) {
                Some((name, node)) => *node = Some(closed_directory(name)),
                None => return Err(error),
            }
        };
        let mut peeked = peeked.into_iter();
        let entry =
            |(name, node): (Name, Option<Node>)| Some(Entry { name, node: node.or_else(|| peeked.next()?)? });
        self.entries.extend(page.names.into_iter().filter_map(entry));
        Ok(page.spread.map(|spread| spread.over.clone()))
    }
}
