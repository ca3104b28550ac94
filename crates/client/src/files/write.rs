//! Writing a file. Its bytes are saved first and its name last, so it is whole or absent.

use super::{Files, WINDOW};
use crate::content::{Blob, Uploads};
use crate::{Error, Result};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileError, FileOp, Transact};
use tablestack_protocol::limits::{BLOCK_BYTES, MAX_BLOB_CONTENT_BYTES};
use tablestack_protocol::{Path, Time};
use tokio::io::{AsyncRead, AsyncReadExt};

#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions {
    /// Atomically take the place of a file of the same name.
    pub replace: bool,
    /// A hint, by which a file that cannot fit is refused before it is sent.
    pub expected_size: Option<u64>,
}

impl Files<'_> {
    /// Saves all of `source` as a file, and makes its missing parents. Returns its size.
    pub async fn write(
        self,
        path: &Path,
        source: impl AsyncRead + Unpin + Send,
        options: WriteOptions,
    ) -> Result<u64> {
        self.write_dated(path, source, options, None).await
    }

    /// Like [`write`](Files::write). The file appears with this `time`, if one is given.
    pub async fn write_dated(
        self,
        path: &Path,
        mut source: impl AsyncRead + Unpin + Send,
        options: WriteOptions,
        time: Option<Time>,
    ) -> Result<u64> {
        let link = |content| {
            let mut ops = vec![FileOp::Write { path: path.clone(), content, replace: options.replace }];
            ops.extend(time.map(|_| FileOp::SetTime { path: path.clone(), at: time }));
            Transact { ops }
        };
        let first = read_block(&mut source, options.expected_size).await?;
        let partition = self.near(path).await;
        if first.len() <= MAX_BLOB_CONTENT_BYTES {
            let mut blob = Blob::default();
            self.0.call_with(partition, link(blob.add(&first)), blob.into_bytes()).await?;
            return Ok(first.len() as u64);
        }

        let has_more = first.len() == BLOCK_BYTES;
        if has_more {
            self.check_free(path, options.replace).await?;
        }
        let expected_size = if has_more { options.expected_size } else { Some(first.len() as u64) };
        let uploads = Uploads::new(self.0, partition);
        let content = uploads.write(blocks_from(first, source), expected_size, WINDOW).await?;
        let size = match &content {
            NewContent::Uploaded { size, .. } => *size,
            NewContent::Placed(blocks) => blocks.iter().map(|block| u64::from(block.place.span.len)).sum(),
            NewContent::Empty | NewContent::InBlob { .. } => 0,
        };
        self.0.call_with(partition, link(content), Bytes::new()).await?;
        Ok(size)
    }

    /// Checks the path first, to avoid a long upload that could only be refused. The transaction that links the
    /// file checks again.
    async fn check_free(self, path: &Path, replace: bool) -> Result<()> {
        match self.stat(path).await {
            Ok(_) if !replace => Err(Error::refused(FileError::Exists(path.to_string()))),
            Ok(node) if node.is_directory() => Err(Error::refused(FileError::IsADirectory(path.to_string()))),
            Ok(_) => Ok(()),
            Err(error) if matches!(error.named(), Some(FileError::NotFound(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// `first`, and the blocks that follow it. A short block is the last, even if the source has grown since.
pub(super) fn blocks_from<'a>(
    first: Bytes,
    source: impl AsyncRead + Unpin + Send + 'a,
) -> BoxStream<'a, Result<Bytes>> {
    let rest = stream::try_unfold((first.len() == BLOCK_BYTES).then_some(source), |source| async move {
        let Some(mut source) = source else { return Ok(None) };
        let block = read_block(&mut source, None).await?;
        let source = (block.len() == BLOCK_BYTES).then_some(source);
        Ok((!block.is_empty()).then_some((block, source)))
    });
    stream::iter([Ok(first)]).chain(rest).boxed()
}

/// A whole block, or whatever is left.
pub(super) async fn read_block(
    source: &mut (impl AsyncRead + Unpin),
    expected_size: Option<u64>,
) -> Result<Bytes> {
    let limit = BLOCK_BYTES as u64;
    let mut block = Vec::with_capacity(expected_size.unwrap_or(limit).min(limit) as usize);
    source.take(limit).read_to_end(&mut block).await?;
    Ok(block.into())
}
