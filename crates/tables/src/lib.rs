//! Tables made of copy-on-write pages.
//!
//! Cloning a table copies only its list of pages, so a clone is a frozen image that a query or a
//! checkpoint can read on another thread. The first write to a shared page copies that page.
//!
//! There are two kinds: an [`Array`] for rows with dense numbers, and a [`Tree`] for rows in key
//! order. A tree holds its rows in its leaves, so there is no index to freeze, save or rebuild.
//!
//! Both [`Persist`]: a checkpoint writes only the pages that no earlier one has, and a [`Patch`] holds only
//! those by which two images differ.

mod array;
mod page;
mod patch;
mod persist;
mod tree;

pub use array::Array;
pub use patch::{Patch, PatchWriter};
pub use persist::{LoadError, MemoryPages, PageId, Persist, Sink, Source, load_value, save_value};
pub use tree::Tree;
