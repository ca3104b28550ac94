//! Several changes that take effect together, or not at all.

use super::write::{blocks_from, read_block};
use super::{Files, WINDOW};
use crate::content::{Blob, Uploads};
use crate::{Client, Result};
use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::limits::{CALL_BYTES, MAX_BLOB_CONTENT_BYTES};
use tablestack_protocol::{PartitionId, Path};
use tokio::io::AsyncRead;
use tokio::sync::OnceCell;

/// A transaction that is put together step by step. To drop it is to give it up.
pub struct Transaction {
    client: Client,
    near: Path,
    /// The partition on which it runs is chosen when that is first needed.
    place: OnceCell<(PartitionId, Uploads)>,
    steps: Mutex<Steps>,
}

#[derive(Default)]
struct Steps {
    ops: Vec<FileOp>,
    blob: Blob,
}

impl Files<'_> {
    /// Begins a transaction on the partition that most likely holds `near`.
    pub fn begin(self, near: &Path) -> Transaction {
        Transaction {
            client: self.0.clone(),
            near: near.clone(),
            place: OnceCell::new(),
            steps: Mutex::default(),
        }
    }
}

impl Transaction {
    pub fn add(&self, op: FileOp) {
        self.steps().ops.push(op);
    }

    /// Sends all of `source` ahead, and adds the step that makes a file of it.
    pub async fn write(
        &self,
        path: Path,
        mut source: impl AsyncRead + Unpin + Send,
        size: u64,
        replace: bool,
    ) -> Result<()> {
        let first = read_block(&mut source, Some(size)).await?;
        let content = match self.carry(&first) {
            Some(content) => content,
            None => self.place().await.1.write(blocks_from(first, source), Some(size), WINDOW).await?,
        };
        self.add(FileOp::Write { path, content, replace });
        Ok(())
    }

    pub async fn commit(&self) -> Result<()> {
        let Steps { ops, blob } = mem::take(&mut *self.steps());
        self.client.call_with(self.place().await.0, Transact { ops }, blob.into_bytes()).await.map(drop)
    }

    async fn place(&self) -> &(PartitionId, Uploads) {
        let choose = async || {
            let partition = self.client.files().near(&self.near).await;
            (partition, Uploads::new(&self.client, partition).linked_later())
        };
        self.place.get_or_init(choose).await
    }

    /// A small file rides in the call, for as long as that has room.
    fn carry(&self, bytes: &[u8]) -> Option<NewContent> {
        let blob = &mut self.steps().blob;
        let fits = bytes.len() <= MAX_BLOB_CONTENT_BYTES && blob.bytes().len() + bytes.len() <= CALL_BYTES;
        fits.then(|| blob.add(bytes))
    }

    fn steps(&self) -> MutexGuard<'_, Steps> {
        self.steps.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
