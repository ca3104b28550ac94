//! What queries may use.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Plans are walked recursively. Only what is used of this is ever mapped.
pub const STACK_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// The longest that a statement runs, and that a transaction keeps its snapshot.
    pub timeout: Duration,
    /// For all of this store's runners together, and as much again for the fragments that it runs itself.
    pub memory_bytes: usize,
    pub threads: usize,
}
