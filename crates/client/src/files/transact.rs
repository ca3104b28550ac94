//! Transactions of several steps, for callers such as the mount that build a file system's semantics on these files.

use super::read::Tail;
use super::{Files, WINDOW};
use crate::content::{Blob, Uploads};
use crate::{Client, Error, Result};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use std::pin::pin;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileError, FileOp, Node, Transact};
use tablestack_protocol::limits::MAX_BLOB_CONTENT_BYTES;
use tablestack_protocol::{PartitionId, Path};

/// The bytes of a file that has no name yet.
pub struct Staged {
    /// Whether they are only its [`Tail`].
    pub is_tail: bool,
    client: Client,
    partition: PartitionId,
    content: NewContent,
    blob: Bytes,
    _uploads: Option<Uploads>,
}

impl Files<'_> {
    /// Runs `ops` atomically, on the partition that most likely holds `near`. Returns the last node that they read.
    pub async fn transact(self, near: &Path, ops: Vec<FileOp>) -> Result<Option<Node>> {
        Ok(self.transact_for_all(near, ops).await?.pop().flatten())
    }

    /// Like [`transact`](Files::transact), and returns all that they read.
    pub async fn transact_for_all(self, near: &Path, ops: Vec<FileOp>) -> Result<Vec<Option<Node>>> {
        self.run_near(self.near(near).await, near, ops, Bytes::new()).await
    }

    /// The same on the partition that is to have the names in a `directory`, for a transaction that makes it.
    pub async fn transact_within(self, directory: &Path, ops: Vec<FileOp>) -> Result<Vec<Option<Node>>> {
        self.0.call(self.within(directory.as_str()).await, Transact { ops }).await
    }

    /// Sends `size` bytes ahead, which come in whole blocks, for a file that will be at or near `near`.
    pub async fn stage(
        self,
        near: &Path,
        size: u64,
        blocks: impl Stream<Item = Result<Bytes>>,
    ) -> Result<Staged> {
        let (partition, mut blob) = (self.near(near).await, Blob::default());
        let uploads = (size > MAX_BLOB_CONTENT_BYTES as u64).then(|| Uploads::new(self.0, partition));
        let content = match &uploads {
            Some(uploads) => uploads.write(blocks, Some(size), WINDOW).await?,
            None => blob.add(&pin!(blocks).try_next().await?.unwrap_or_default()),
        };
        let (client, blob) = (self.0.clone(), blob.into_bytes());
        Ok(Staged { is_tail: false, client, partition, content, blob, _uploads: uploads })
    }

    /// Like [`stage`](Files::stage), for the blocks that are to extend a file.
    pub async fn stage_tail(self, tail: Tail, blocks: impl Stream<Item = Result<Bytes>>) -> Result<Staged> {
        let (client, partition, uploads) = (self.0.clone(), tail.owner, Uploads::new(self.0, tail.owner));
        let content = uploads.write(blocks, Some(tail.size), WINDOW).await?;
        Ok(Staged { is_tail: true, client, partition, content, blob: Bytes::new(), _uploads: Some(uploads) })
    }

    /// Deletes a directory only if it is empty, atomically.
    pub async fn remove_empty_directory(self, path: &Path) -> Result<()> {
        self.transact(path, self.removal_if_empty(path).await?).await.map(drop)
    }

    /// The steps with which a transaction deletes this directory, or fails if it is not empty by then.
    ///
    /// A transaction cannot see that for itself, since the names may be on many partitions. So the directory is
    /// listed here, under a [watch](FileOp::Watch) that any new name would end. Nobody can see a change.
    pub async fn removal_if_empty(self, path: &Path) -> Result<Vec<FileOp>> {
        let not_empty = || Error::refused(FileError::NotEmpty(path.to_string()));
        // Look first without a watch. A watch takes the name from every partition, which would slow a busy directory.
        if pin!(self.list(path).await?).try_next().await?.is_some() {
            return Err(not_empty());
        }
        let watched = self.transact(path, vec![FileOp::Watch { path: path.clone() }]).await;
        let watched = watched.map_err(Error::harmless)?.and_then(|node| Some((node.inode, node.watch()?)));
        let (inode, watch) = watched.ok_or_else(|| Error::refused(FileError::NotFound(path.to_string())))?;
        if pin!(self.list_directory(inode)).try_next().await?.is_some() {
            return Err(not_empty());
        }
        Ok(vec![
            FileOp::Expect { path: path.clone(), inode },
            FileOp::DeleteWatched { path: path.clone(), watch },
        ])
    }
}

impl Staged {
    /// Runs a transaction that writes this content, once. Returns the last node that it read.
    pub async fn link(self, ops: impl FnOnce(NewContent) -> Vec<FileOp>) -> Result<Option<Node>> {
        let ops = ops(self.content);
        let near = ops.iter().find_map(FileOp::new_path).cloned().unwrap_or_else(Path::root);
        Ok(self.client.files().run_near(self.partition, &near, ops, self.blob).await?.pop().flatten())
    }
}
