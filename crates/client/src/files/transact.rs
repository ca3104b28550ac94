//! Changes of several steps, for those who build a file system's manners on these files.

use super::{Files, WINDOW};
use crate::content::{Attachment, Uploads};
use crate::{Client, Error, Result};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use std::pin::pin;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileError, FileOp, Node, Transact};
use tablestack_protocol::limits::ATTACHED_BYTES;
use tablestack_protocol::{Inode, PartitionId, Path, Refusal, path};

/// The bytes of a file that has no name yet.
pub struct Staged {
    client: Client,
    partition: PartitionId,
    content: NewContent,
    attachment: Bytes,
    _uploads: Option<Uploads>,
}

impl Files<'_> {
    /// Runs `ops` atomically, where the name `near` most likely is. Returns the last node that they read.
    pub async fn transact(self, near: &Path, ops: Vec<FileOp>) -> Result<Option<Node>> {
        Ok(self.0.call(self.near(near), Transact { ops }).await?.pop().flatten())
    }

    /// Sends `size` bytes ahead, which come in whole blocks, for a file that will be at or near `near`.
    pub async fn stage(
        self,
        near: &Path,
        size: u64,
        blocks: impl Stream<Item = Result<Bytes>>,
    ) -> Result<Staged> {
        let (partition, mut attachment) = (self.near(near), Attachment::default());
        let uploads = (size > ATTACHED_BYTES as u64).then(|| Uploads::new(self.0, partition));
        let content = match &uploads {
            Some(uploads) => uploads.write(blocks, Some(size), WINDOW).await?,
            None => attachment.add(&pin!(blocks).try_next().await?.unwrap_or_default()),
        };
        let (client, attachment) = (self.0.clone(), attachment.into_bytes());
        Ok(Staged { client, partition, content, attachment, _uploads: uploads })
    }

    /// Deletes a directory only if it is empty.
    ///
    /// A transaction cannot tell that, since the names may be on many partitions. So the directory is moved
    /// aside before the last look, and moved back if a name has slipped in. Should its own name have been
    /// taken by then, it stays beside that as `.removing-…`: nothing that it holds is ever lost.
    pub async fn remove_empty_directory(self, path: &Path) -> Result<()> {
        let not_empty = || Err(FileError::NotEmpty(path.to_string()).into());
        let (parent, _) = path::split(path.as_str()).ok_or(FileError::Root)?;
        let Node { inode, content: None, .. } = self.stat(path).await? else {
            return Err(FileError::NotADirectory(path.to_string()).into());
        };
        if !self.is_empty(inode).await? {
            return not_empty();
        }
        let aside = format!("{parent}/.removing-{:016x}", self.0.random());
        let aside: Path = aside.parse().map_err(Refusal::malformed)?;
        let rename = FileOp::Rename { from: path.clone(), to: aside.clone(), replace: false };
        self.transact(path, vec![FileOp::Expect { path: path.clone(), inode }, rename]).await?;
        let finish = async {
            if self.is_empty(inode).await? {
                return self.delete(&aside, true).await;
            }
            self.rename(&aside, path, false).await.and_then(|()| not_empty())
        };
        finish
            .await
            .map_err(|error| if error.is_unavailable() { Error::Halfway(error.into()) } else { error })
    }

    async fn is_empty(self, directory: Inode) -> Result<bool> {
        Ok(pin!(self.list_directory(directory)).try_next().await?.is_none())
    }
}

impl Staged {
    /// Runs a transaction that writes this content, once. Returns the last node that it read.
    pub async fn link(self, ops: impl FnOnce(NewContent) -> Vec<FileOp>) -> Result<Option<Node>> {
        let transact = Transact { ops: ops(self.content) };
        Ok(self.client.call_with(self.partition, transact, self.attachment).await?.pop().flatten())
    }
}
