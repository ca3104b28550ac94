//! What queries may use.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Plans are walked recursively. Only what is used of this is ever mapped.
pub const STACK_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limits {
    /// The longest that a statement runs, and that a transaction keeps its snapshot.
    pub timeout: Duration,
    /// For all of this store's runners together.
    pub memory_bytes: usize,
    /// For the fragments that the store runs itself, and the questions that it answers.
    pub store_memory_bytes: usize,
    pub threads: usize,
}
