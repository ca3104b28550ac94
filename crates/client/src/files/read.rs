//! Reading a file. Content is immutable, so a reader gets the bytes that the file had when it was
//! opened, or an error: never a mixture, and never less.

use super::{Files, WINDOW};
use crate::content::Blocks;
use crate::{Client, Error, Result};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::limits::{BLOCK_BYTES, MAX_TAIL_BLOCKS};
use tablestack_protocol::path::any_length;
use tablestack_protocol::{Inode, PartitionId, Path, Refusal, Time, refusals};
use tokio::time::Instant;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// The least time that a failed read has for finding out whether its file has changed or is damaged.
const INQUIRY: Duration = Duration::from_secs(3);

refusals! {
    /// Why no replica has the bytes of a file that was opened.
    pub enum Unreadable as Declined {
        #[error("{0} was deleted or replaced while it was being read")]
        Changed(#[serde(deserialize_with = "any_length")] Path),
        #[error(
            "{0} cannot be read: some of its bytes are damaged or missing on every node that is known to keep them; \
             see `tablestack status`"
        )]
        Damaged(#[serde(deserialize_with = "any_length")] Path),
    }
}

/// One version of a file. It stays readable when the file is moved.
pub struct File {
    client: Client,
    path: Option<Path>,
    content: Content,
    blocks: Option<Blocks>,
    run: Option<Run>,
    /// A later version of that run. An append frees bytes of the version that it follows.
    extension: Mutex<Option<Arc<File>>>,
}

/// What the versions of a file have in common for as long as it is only appended to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Run(Inode, Time);

impl Run {
    pub fn of(node: &Node) -> Run {
        Run(node.first_version(), node.appends().since)
    }
}

/// What must be sent to [extend](tablestack_protocol::files::FileOp::Extend) a file.
#[derive(Clone, Copy)]
pub struct Tail {
    /// Where the file's whole blocks end.
    pub start: u64,
    pub(super) size: u64,
    pub(super) owner: PartitionId,
}

impl Files<'_> {
    pub async fn open(self, path: &Path) -> Result<File> {
        self.open_node(path, self.stat(path).await?)
    }

    /// Opens the file that a [listing](Files::list) or a [`stat`](Files::stat) found at `path`.
    pub fn open_node(self, path: &Path, node: Node) -> Result<File> {
        let run = Run::of(&node);
        Ok(self.open_content(path, node.into_bytes(path.as_str()).map_err(Error::refused)?).within(run))
    }

    /// Like [`open_node`](Files::open_node), but an append counts as a replacement.
    pub fn open_content(self, path: &Path, content: Content) -> File {
        File { path: Some(path.clone()), ..self.open_without_path(content) }
    }

    /// Its reads cannot look whether the file has changed, and so pass on what the replicas have said.
    pub fn open_without_path(self, content: Content) -> File {
        let blocks = match &content {
            Content::Large(striped) => Some(Blocks::new(self.0, striped.clone())),
            Content::Empty | Content::Small { .. } => None,
        };
        File { client: self.0.clone(), path: None, content, blocks, run: None, extension: Mutex::default() }
    }

    /// A whole file, in memory.
    pub async fn read(self, path: &Path) -> Result<Vec<u8>> {
        self.open(path).await?.read(0..u64::MAX).await
    }
}

impl File {
    /// Has it stay readable through the appends of its run.
    pub fn within(self, run: Run) -> File {
        File { run: Some(run), ..self }
    }

    pub fn size(&self) -> u64 {
        self.content.size()
    }

    /// `None` if a version of `size` bytes must be written whole. So must one that follows content of format 11, which has no hint.
    pub fn tail(&self, size: u64) -> Option<Tail> {
        let Content::Large(head) = &self.content else { return None };
        let (&[owner], Some(_)) = (&head.stripes[..], &head.hint) else { return None };
        let start = head.size / BLOCK * BLOCK;
        let fits = start > 0 && size > head.size && size - start <= MAX_TAIL_BLOCKS * BLOCK;
        fits.then(|| Tail { start, size: size - start, owner })
    }

    /// The part of `range` that lies within the file, in memory.
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let append = |mut all: Vec<u8>, piece: Bytes| async move {
            all.extend_from_slice(&piece);
            Ok(all)
        };
        self.stream(range).try_fold(Vec::new(), append).await
    }

    /// The part of `range` that lies within the file, in pieces of at most a block.
    pub fn stream(&self, range: Range<u64>) -> impl Stream<Item = Result<Bytes>> + '_ {
        let (start, end) = (range.start, range.end.min(self.size()));
        let blocks = if start < end { start / BLOCK..end.div_ceil(BLOCK) } else { 0..0 };
        let piece = move |block: u64| async move {
            let bytes = self.block_or_why_not(block).await?;
            let offset = block * BLOCK;
            Ok(bytes.slice(start.saturating_sub(offset) as usize..(end - offset).min(BLOCK) as usize))
        };
        stream::iter(blocks).map(piece).buffered(WINDOW)
    }

    /// Looks at the path if the bytes seem to be gone. Other errors are passed on: they say nothing about the bytes, and a
    /// file that is gone from its path may only have been moved.
    async fn block_or_why_not(&self, block: u64) -> Result<Bytes> {
        loop {
            let (started, extension) = (Instant::now(), self.extension().clone());
            let (source, files) = (extension.as_deref().unwrap_or(self), self.client.files());
            let read = files.with_ticket(self.path.as_ref(), || source.block(block).boxed()).await;
            let (error, path) = match (read, &self.path) {
                (Err(error), Some(path)) => (error, path),
                (outcome, _) => return outcome,
            };
            if !matches!(error, Error::Refused(Refusal::NoBytes)) && error.named::<FileError>().is_none() {
                return Err(error);
            }
            let path = path.clone();
            match self.look_again(&path, started).await? {
                Some(node) if node.content.as_ref() != Some(&source.content) && self.is_start_of(&node) => {
                    *self.extension() = Some(Arc::new(files.open_node(&path, node)?));
                }
                Some(node)
                    if node.content.as_ref() == Some(&source.content)
                        && error.named::<FileError>().is_none() =>
                {
                    return Err(Error::refused(Unreadable::Damaged(path)));
                }
                _ => return Err(Error::refused(Unreadable::Changed(path))),
            }
        }
    }

    fn extension(&self) -> MutexGuard<'_, Option<Arc<File>>> {
        self.extension.lock().expect("nothing panics with this lock")
    }

    fn is_start_of(&self, node: &Node) -> bool {
        let is_longer = node.content.as_ref().is_some_and(|it| it.size() > self.size());
        is_longer && self.run == Some(Run::of(node)) && !node.appends().signatures.is_empty()
    }

    async fn block(&self, block: u64) -> Result<Bytes> {
        match (&self.content, &self.blocks) {
            (_, Some(blocks)) => blocks.read(block).await,
            (Content::Small { partition, extent }, _) => {
                let bytes = self.client.fetch(*partition, &[*extent]).await?.swap_remove(0);
                Ok(bytes.slice((block * BLOCK) as usize..))
            }
            _ => Ok(Bytes::new()),
        }
    }

    async fn look_again(&self, path: &Path, started: Instant) -> Result<Option<Node>> {
        let patience = self.client.timeout().saturating_sub(started.elapsed()).max(INQUIRY);
        match self.client.with_timeout(patience).files().stat(path).await {
            Err(outage) if outage.named::<FileError>().is_none() => Err(outage),
            found => Ok(found.ok()),
        }
    }
}
