//! Tables made of copy-on-write pages.
//!
//! Cloning a table copies only its list of branches, so a clone is a frozen snapshot that a query or a
//! checkpoint can read on another thread. The first write to a shared page copies that page.
//!
//! There are two kinds: an [`Array`] for rows with dense numbers, and a [`Tree`] for rows in key
//! order. A tree holds its rows in its leaves, so there is no index to freeze, save or rebuild.
//!
//! Both [`Persist`]: a checkpoint writes only the pages that no earlier one has, and a [`Delta`] holds only those by
//! which two snapshots differ. A delta's pages stay packed until they are used, and a checkpoint's stay on the disk. A
//! [`Sweep`] packs or evicts them again, so tables can be far larger than memory. A
//! [`Sample`] shows whether two copies of a table have the same rows.
//!
//! A service declares its tables once, as a struct that derives [`Tables`]. That gives their storage, their entries in
//! the [`catalog`], and a [`Scan`] of each. The database holds such groups as [`AnyTables`].
//!
//! The modules, from the bottom up:
//!
//! - `checkpoint` is where pages go and come from, `pieces` encodes them, `unpacking` counts what decoding takes, and
//!   `usage` tells which are busy.
//! - `page` is one page. `delta`, `sample` and `sweep` each visit pages, and `persist` is how a table offers them its own.
//! - `branch` is a run of pages that is evicted as one. `spool` and `memory_pages` are ways to load such runs.
//! - `swelling` bounds the unpacking, and `portion` divides a table among readers.
//! - [`warm`] brings many rows into the processor's cache at once.
//! - `array`, `tree`, `folded` and `shared` hold rows.
//! - `table` names a table's columns, `scan` reads them, and `declare` ties both to a struct.
//! - `any` erases that struct's type, and `catalog` lists the tables of several.

mod any;
mod array;
mod branch;
mod catalog;
mod checkpoint;
mod declare;
mod delta;
mod folded;
mod handover;
mod memory_pages;
mod page;
mod persist;
mod pieces;
mod portion;
mod sample;
mod scan;
mod shared;
mod spool;
mod sweep;
mod swelling;
mod table;
mod tree;
mod unpacking;
mod usage;
pub mod warm;

pub use any::{AnyTables, digest};
pub use array::Array;
pub use catalog::{CatalogError, PARTITION_COLUMN, catalog};
pub use checkpoint::{Bundle, LoadError, OnDisk, PageId, Place, Sink, Source};
pub use declare::Tables;
pub use delta::{Delta, DeltaWriter};
pub use folded::Fold;
pub use handover::{Peeked, hand_over};
pub use memory_pages::MemoryPages;
pub use persist::{Persist, load_new};
pub use pieces::{encoded_len, load_value, save_value};
pub use portion::{Glances, Portion, View};
pub use sample::{Sample, Sampler};
pub use scan::{Rows, Scan};
pub use shared::Shared;
pub use spool::Spool;
pub use sweep::Sweep;
pub use swelling::{SWELLING_BYTES, Swelling};
pub use table::Table;
pub use tablestack_derive::{FrozenTables, Tables};
pub use tablestack_schema::{self as schema, Cell, Column, Kind, Row};
pub use tree::{Tree, Window};
pub use unpacking::weigh_unpacking;
pub use usage::Sparing;

/// What the derived code names.
#[doc(hidden)]
pub mod derived {
    pub use crate::declare::{Added, Dropped, Keyed, Stored, Tuple, keyed_by};
    pub use crate::pieces::load_with_format;
    pub use crate::scan::{Cursor, concatenate};
    pub use tablestack_wire::Format;
}
