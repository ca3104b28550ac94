//! A checkpoint is a sequence of pages, most of which an earlier one has already written.
//! To a [`Sink`] and a [`Source`], each [piece](crate::pieces) is a page, so none is large.

use tablestack_wire::Format;

/// A sink's name for a page that it has stored: any number but `u64::MAX`, never used for other bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageId(pub u64);

impl PageId {
    /// What a sink answers that only passes pages on. Each page then keeps the id that it has in the last checkpoint.
    pub const COPY: PageId = PageId(u64::MAX);
}

/// Takes the pages of one checkpoint, in order. A sink that fails says so when it is closed.
pub trait Sink {
    /// Appends a new page to the checkpoint.
    fn put(&mut self, bytes: &[u8]) -> PageId;

    /// Appends pages that were stored before. If the sink no longer has one of them, or would rather have it
    /// written again, it appends nothing and returns false.
    fn keep(&mut self, ids: &[PageId]) -> bool;
}

/// Gives back the pages of one checkpoint, in order.
pub trait Source {
    fn next_page(&mut self) -> Result<(PageId, &[u8]), LoadError>;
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
}
