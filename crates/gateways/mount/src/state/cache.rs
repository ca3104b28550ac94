//! Reading saved versions. Linux asks for far less than a block at a time, so blocks are kept for a
//! while, and fetched ahead of a reader that goes from one to the next.

use super::signatures::{HALF_WAY, UNDER_LOCK};
use bytes::Bytes;
use futures::TryStreamExt;
use lru::LruCache;
use parking_lot::Mutex;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use tablestack_client::files::File;
use tablestack_client::{Client, Result};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{Appends, Node, VersionId};
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::{Path, Time};
use tokio::sync::OnceCell;

pub const BLOCK: u64 = BLOCK_BYTES as u64;
const BLOCKS_AHEAD: u64 = 8;

/// One version of a file. Its bytes never change, so what is cached of them is never stale.
pub struct Version {
    pub id: VersionId,
    pub time: Time,
    pub changed_at: Time,
    pub stamped_at: Time,
    pub appends: Appends,
    pub was_saved_under_lock: bool,
    pub is_half_way: bool,
    pub is_temporary: bool,
    pub file: File,
    /// A later version that extends this one. The cluster keeps only the newest.
    extension: Mutex<Option<Arc<Version>>>,
}

impl Version {
    pub fn new(client: &Client, path: &Path, node: &Node) -> Arc<Version> {
        let content = node.content.clone().unwrap_or(Content::Empty);
        Arc::new(Version {
            id: VersionId::of(node),
            time: node.created_at,
            changed_at: node.ctime(),
            stamped_at: node.stamped_at(),
            appends: node.appends(),
            was_saved_under_lock: node.signature().is_some_and(|it| it & UNDER_LOCK != 0),
            is_half_way: node.signature().is_some_and(|it| it & HALF_WAY != 0),
            is_temporary: node.temporary_of().is_some(),
            file: client.files().open_content(path, content),
            extension: Mutex::default(),
        })
    }

    pub fn size(&self) -> u64 {
        self.file.size()
    }

    /// Whether it is `earlier` with more bytes at the end.
    pub fn extends(&self, earlier: &Version) -> bool {
        self.appends.since == earlier.appends.since
            && !self.appends.signatures.is_empty()
            && self.size() > earlier.size()
    }

    /// The version from which this one's bytes are read.
    pub fn source(self: &Arc<Self>) -> Arc<Version> {
        self.extension.lock().clone().unwrap_or_else(|| self.clone())
    }

    /// Reads from `later` from now on, if that has all of this version's bytes.
    pub fn read_from(&self, later: &Arc<Version>) {
        if later.extends(self) {
            *self.extension.lock() = Some(later.clone());
        }
    }

    async fn fill(&self, block: u64, cell: &OnceCell<Bytes>) -> Result<Bytes> {
        let fetch = async || {
            let mut pieces = pin!(self.file.stream(block * BLOCK..(block + 1) * BLOCK));
            pieces.try_next().await.map(Option::unwrap_or_default)
        };
        cell.get_or_try_init(fetch).await.cloned()
    }
}

/// A block has its cell from the moment that it is wanted, so it is fetched once however many want it.
type Cells = LruCache<(VersionId, u64), Arc<OnceCell<Bytes>>>;

pub struct Cache(Mutex<Cells>);

impl Cache {
    pub fn new(bytes: usize) -> Cache {
        Cache(Mutex::new(LruCache::new(NonZeroUsize::MIN.saturating_add(bytes / BLOCK_BYTES))))
    }

    /// Adds a range, which lies within the version, to `bytes`.
    pub async fn read(&self, version: &Arc<Version>, range: Range<u64>, bytes: &mut Vec<u8>) -> Result<()> {
        let (version, mut offset) = (&version.source(), range.start);
        while offset < range.end {
            let (block, start) = (offset / BLOCK, offset % BLOCK);
            let whole = version.fill(block, &self.cell(version, block)).await?;
            let len = (range.end - offset).min(BLOCK - start);
            bytes.extend_from_slice(&whole[start as usize..(start + len) as usize]);
            offset += len;
        }
        Ok(())
    }

    fn cell(&self, version: &Arc<Version>, block: u64) -> Arc<OnceCell<Bytes>> {
        let (mut cells, key) = (self.0.lock(), |block| (version.id, block));
        // With more readers than the cache can serve, the block before has gone, and so none reads ahead.
        let goes_on = block > 0 && cells.contains(&key(block - 1));
        let ahead = if goes_on { BLOCKS_AHEAD.min(cells.cap().get() as u64 / 4) } else { 0 };
        for block in block + 1..version.size().div_ceil(BLOCK).min(block + 1 + ahead) {
            if !cells.contains(&key(block)) {
                let (version, cell) =
                    (version.clone(), cells.get_or_insert(key(block), Arc::default).clone());
                // If reading ahead fails, the reader tries again and is told why.
                tokio::spawn(async move { version.fill(block, &cell).await.is_ok() });
            }
        }
        cells.get_or_insert(key(block), Arc::default).clone()
    }
}
