//! The parts of `tablestack-wire` that are frozen too. All its other types are shared with the live code.

pub mod content;
pub mod limits;
