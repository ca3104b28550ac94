//! A file's bytes as this machine sees them: the start of a saved version, and then a local file.
//!
//! ```text
//! 0                    shared                 size
//! |  the saved version   |   the local file    |
//! ```
//!
//! An append or a truncation therefore fetches nothing, and a write before `shared` fetches what lies
//! between. The local file is sparse, has each byte at its own offset, and has no name.

use super::cache::{BLOCK, Cache, Version};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};
use tablestack_client::Result;
use tablestack_client::files::Tail;

/// Where drafts keep their bytes.
pub struct Space {
    pub cache: Cache,
    /// The folder of their local files.
    pub scratch: PathBuf,
}

pub struct Draft {
    pub base: Arc<Version>,
    pub size: u64,
    /// What has been appended up to here is saved. It lies beyond the end of `base` once some of those bytes have
    /// gone after another machine's, which this draft never shows.
    pub saved: u64,
    shared: u64,
    /// The draft has the bytes of `base` up to here, even where they are local.
    unchanged: u64,
    local: Option<Arc<fs::File>>,
}

impl Draft {
    pub fn new(base: Arc<Version>) -> Draft {
        Draft {
            size: base.size(),
            saved: base.size(),
            shared: base.size(),
            unchanged: base.size(),
            base,
            local: None,
        }
    }

    /// Takes another version as the base, which has the same bytes as far as the draft has none of its own.
    pub fn rest_on(&mut self, base: Arc<Version>) {
        (self.base, self.unchanged) = (base, self.shared);
    }

    /// The base has just been made of this draft.
    pub fn note_same_as_base(&mut self) {
        self.unchanged = self.base.size();
    }

    /// From where on the bytes up to `end` must be sent, if they can extend the base.
    pub fn tail(&self, end: u64) -> Option<Tail> {
        self.base.file.tail(end).filter(|tail| tail.start <= self.unchanged)
    }

    pub async fn read(&self, space: &Space, offset: u64, len: u64) -> Result<Vec<u8>> {
        let end = offset.saturating_add(len).min(self.size);
        let mut bytes = Vec::with_capacity(end.saturating_sub(offset) as usize);
        space.cache.read(&self.base, offset..end.min(self.shared), &mut bytes).await?;
        let (start, filled) = (offset.max(self.shared), bytes.len());
        if let Some(local) = self.local.as_ref().filter(|_| start < end) {
            bytes.resize((end - offset) as usize, 0);
            local.read_exact_at(&mut bytes[filled..], start)?;
        }
        Ok(bytes)
    }

    pub fn blocks<'a>(
        &'a self,
        space: &'a Space,
        Range { start, end }: Range<u64>,
    ) -> impl Stream<Item = Result<Bytes>> + 'a {
        let read =
            move |start| async move { Ok(self.read(space, start, BLOCK.min(end - start)).await?.into()) };
        stream::iter((start..end).step_by(BLOCK as usize)).then(read)
    }

    pub async fn write(&mut self, space: &Space, offset: u64, bytes: &[u8]) -> Result<()> {
        self.fetch_from(space, offset).await?;
        self.unchanged = self.unchanged.min(offset);
        self.local(space)?.write_all_at(bytes, offset)?;
        self.size = self.size.max(offset + bytes.len() as u64);
        Ok(())
    }

    pub fn resize(&mut self, space: &Space, size: u64) -> Result<()> {
        self.unchanged = self.unchanged.min(size);
        let (kept, local) = (self.size.min(size), self.local(space)?);
        // What a failed write has left beyond the end must not come to light.
        local.set_len(kept).and_then(|()| local.set_len(size))?;
        (self.size, self.shared) = (size, self.shared.min(size));
        Ok(())
    }

    /// Makes all bytes from `offset` on local.
    pub async fn fetch_from(&mut self, space: &Space, offset: u64) -> Result<()> {
        let mut bytes = Vec::new();
        for start in (offset..self.shared).step_by(BLOCK as usize) {
            bytes.clear();
            space.cache.read(&self.base, start..self.shared.min(start + BLOCK), &mut bytes).await?;
            self.local(space)?.write_all_at(&bytes, start)?;
        }
        self.shared = self.shared.min(offset);
        Ok(())
    }

    /// A new draft: the version `base`, followed by these bytes of this draft.
    pub async fn appended_to(&self, space: &Space, base: Arc<Version>, bytes: Range<u64>) -> Result<Draft> {
        let (end, mut draft) = (base.size(), Draft::new(base));
        self.copy(space, bytes, &mut draft, end).await.map(|()| draft)
    }

    /// A new draft: the version `base`, with these parts of this draft in their places.
    pub async fn patched_onto(
        &self,
        space: &Space,
        base: Arc<Version>,
        patches: &[Range<u64>],
    ) -> Result<Draft> {
        let mut draft = Draft::new(base);
        for patch in patches {
            self.copy(space, patch.clone(), &mut draft, patch.start).await?;
        }
        Ok(draft)
    }

    async fn copy(&self, space: &Space, bytes: Range<u64>, to: &mut Draft, offset: u64) -> Result<()> {
        for start in bytes.clone().step_by(BLOCK as usize) {
            let block = self.read(space, start, BLOCK.min(bytes.end - start)).await?;
            to.write(space, offset + start - bytes.start, &block).await?;
        }
        Ok(())
    }

    /// The local file, and the offset from which it has the bytes.
    pub fn local_bytes(&self) -> Option<(Arc<fs::File>, u64)> {
        Some((self.local.clone()?, self.shared))
    }

    pub fn is_local(&self) -> bool {
        self.shared == 0
    }

    /// Whether it is its base with more bytes at the end.
    pub fn extends_base(&self) -> bool {
        self.unchanged >= self.base.size() && self.size > self.base.size()
    }

    fn local(&mut self, space: &Space) -> io::Result<&fs::File> {
        let local =
            self.local.take().map_or_else(|| tempfile::tempfile_in(&space.scratch).map(Arc::new), Ok)?;
        Ok(self.local.insert(local))
    }
}
