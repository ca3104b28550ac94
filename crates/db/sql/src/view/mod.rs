//! Views: tables whose rows are worked out from the stored ones. [`view!`](crate::view!) declares one.
//!
//! A partition's own rows seldom tell the whole story: a name may be on another partition, and a partition message may
//! be on its way. So a view first asks [questions](crate::Question) of the global snapshot, and then *gives* each
//! partition what it lacks to yield finished rows. What is given may be of any type that serde can encode.

#[doc(hidden)]
pub mod arrays;
mod declare;
mod gathered;
mod keys;
mod scanned;
mod shape;
mod source;
pub mod transit;
mod viewer;
mod wanted;
mod whereabouts;

pub use declare::{Origin, View};
pub use keys::Keys;
pub use scanned::{Opening, Reader, Scanned, Scanner};
pub use shape::{Batches, Column, Kind, PUBLIC, SYS, Shape};
pub use source::{Source, always};
pub use viewer::Viewer;
pub use wanted::{Piece, Size, Wanted, pieces};
pub use whereabouts::Whereabouts;
