//! The part of `pg_catalog` that drivers read to connect, and to list tables and columns.
//!
//! Any other table or column of that schema is an error, and never an empty answer, unless it is about objects of
//! which there truly are [none](absence).

mod absence;
mod empty;
mod idioms;
mod rows;

pub use idioms::rewrite;
pub use rows::{Described, NAME, STANDARD};
