//! A checkpoint is a sequence of pages, most of which an earlier one has already written.
//! To a [`Sink`] and a [`Source`], each [piece](crate::pieces) is a page, so none is large.
//!
//! A disk answers each page with its [`Place`], from which the page can be read again. Tables may then evict the page.
//! A disk also stores the pages of a [branch](crate::branch) as one [`Bundle`], so that tables need not keep even their places.
//! A plain stream does neither, and needs to implement only [`Sink::put`] or [`Source::next_page`].

use bytes::Bytes;
use std::any::Any;
use std::fmt::Debug;
use std::sync::Arc;
use tablestack_wire::Format;

/// A disk's name for a page or a bundle. It is never used for other bytes of the same tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageId(pub u64);

/// Something on a disk, which stays there for as long as this value lives.
pub trait OnDisk<Contents>: Any + Debug + Send + Sync {
    fn id(&self) -> PageId;

    /// The [`encoded_len`](crate::encoded_len) of the page, or of all the pages of the bundle.
    fn encoded_len(&self) -> usize;

    /// Waits for the disk. A procedure cannot fail halfway, so this returns the right contents or does not return.
    fn read(&self) -> Contents;

    /// Says that a read will follow soon, and does not wait.
    fn fetch_ahead(&self) {}
}

/// Where a page is.
pub type Place = Arc<dyn OnDisk<Bytes>>;

/// A branch's outline, and the places of its pages.
pub type Bundle = Arc<dyn OnDisk<(Bytes, Vec<Place>)>>;

/// Takes the pages of one checkpoint, in order. A sink that fails says so when it is closed, and gives no more places.
pub trait Sink {
    /// Appends a new page to the checkpoint.
    fn put(&mut self, bytes: &[u8]) -> Option<Place>;

    /// Appends pages that were stored before. If one of them is another sink's, or had better be written again, this
    /// appends nothing and returns false.
    fn keep(&mut self, _: &[Place]) -> bool {
        false
    }

    /// Appends an evicted page that was not kept. If this returns `None`, the caller must read the page and put it.
    fn copy(&mut self, _: &Place) -> Option<Place> {
        None
    }

    /// Appends a page that is the outline of the pages which follow, up to [`end_bundle`](Self::end_bundle).
    fn begin_bundle(&mut self, outline: &[u8]) {
        self.put(outline);
    }

    fn end_bundle(&mut self) -> Option<Bundle> {
        None
    }

    /// Like [`keep`](Self::keep), for an outline and its pages.
    fn keep_bundle(&mut self, _: &Bundle) -> bool {
        false
    }
}

/// Gives back the pages of one checkpoint, in order.
pub trait Source {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError>;

    /// If the next pages are stored as a bundle, passes over them unread.
    fn next_bundle(&mut self) -> Result<Option<Bundle>, LoadError> {
        Ok(None)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("the checkpoint is damaged: {0}")]
    Damaged(String),
    #[error("a page of the checkpoint cannot be decoded: {0}")]
    Undecodable(#[from] postcard::Error),
    #[error("a page of the checkpoint cannot be decompressed: {0}")]
    Garbled(#[from] lz4_flex::block::DecompressError),
    #[error("a page is in format {0}, which is newer than this release")]
    TooNew(Format),
    #[error("the rows of {tree} have changed their size; keep its leaves with `Tree<_, _, {leaf_rows}>`")]
    Unpinned { tree: &'static str, leaf_rows: usize },
    #[error("the delta does not fit these tables")]
    Misfit,
    #[error("the disk has not taken the pages")]
    Unwritten,
}
