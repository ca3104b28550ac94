//! What placing by [the first output](super::first_output) remembers of a directory.

use super::position::Position;
use crate::names::Key;

/// How many directories are remembered. A newcomer takes the place of whatever was there.
pub(super) const DIRECTORIES: usize = 1 << 15;

/// What the kernel will probably make of a directory, judging by the tasks that write their first files there.
#[derive(Clone, Copy)]
pub(super) struct Directory {
    pub key: Key,
    pub maker: Position,
    pub writers: u32,
    /// How many of them are on other partitions than its maker.
    pub visits: u32,
}
