//! Listing a folder.

use crate::error::{At, Result};
use std::fs;
use std::path::{Path, PathBuf};

/// Unlike [`Path::exists`], this takes no error for absence.
pub fn exists(path: &Path) -> Result<bool> {
    path.try_exists().at(path)
}

/// The same as [`list`], but a folder that is not there has no files.
pub fn list_if_any(folder: &Path) -> Result<Vec<PathBuf>> {
    let files = if exists(folder)? { list(folder, |_| Some(()))? } else { Vec::new() };
    Ok(files.into_iter().map(|((), path)| path).collect())
}

/// The files in a folder whose names `parse` understands.
pub fn list<T>(folder: &Path, parse: impl Fn(&str) -> Option<T>) -> Result<Vec<(T, PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).at(folder)? {
        let entry = entry.at(folder)?;
        found.extend(entry.file_name().to_str().and_then(&parse).map(|name| (name, entry.path())));
    }
    Ok(found)
}
