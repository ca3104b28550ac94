//! Listing a folder.

use crate::error::{At, Result};
use std::fs;
use std::path::{Path, PathBuf};

/// The files in a folder whose names `parse` understands.
pub fn list<T>(folder: &Path, parse: impl Fn(&str) -> Option<T>) -> Result<Vec<(T, PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).at(folder)? {
        let entry = entry.at(folder)?;
        found.extend(entry.file_name().to_str().and_then(&parse).map(|name| (name, entry.path())));
    }
    Ok(found)
}
