//! Why there is no value.

use crate::error::{Error, Result};
use std::fmt;

pub fn out_of_range(what: impl fmt::Display) -> Error {
    Error::Execution(format!("{what} out of range"))
}

pub fn division_by_zero() -> Error {
    Error::execution("division by zero")
}

pub fn unreadable(text: &str, example: &str) -> Error {
    Error::Execution(format!("invalid input {text:?}; write something like '{example}'"))
}

/// Checks that a result exists, and says that its type has no room for it otherwise.
pub fn fit<T>(result: Option<T>, kind: &str) -> Result<T> {
    result.ok_or_else(|| out_of_range(kind))
}
