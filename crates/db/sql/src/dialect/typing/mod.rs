//! Gives every expression of a plan its type by PostgreSQL's rules, and leaves DataFusion nothing to cast.
//!
//! Some types have [synonyms](Type::has_synonyms), which Arrow would tell apart. So wherever values are compared,
//! sorted, grouped or joined, they are first made *comparable*: each is replaced by the one form of all its equals.

mod aggregates;
mod draws;
mod relations;
mod scope;

pub use relations::{MORE_THAN_ALL_ROWS, resolve};
pub use scope::Scope;
