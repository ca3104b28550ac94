//! How far an [old log](super::old_logs)'s newest file of copies goes.
//!
//! A purge copies the entries and states that are still needed to a file of their own, and deletes the originals. Those
//! copies have no [serial numbers](super::serial), so damage to them would pass for a torn tail. But only an unfinished
//! purge can leave a torn tail there, so the file's length is noted here after each purge.

use super::{atomic_file, engine_flaws};
use crate::error::{At, Result, StoreError};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

const COPIED: &str = "copied";

/// The newest file of copies, and how many of its bytes are synced.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Copied {
    name: OsString,
    bytes: u64,
}

impl Copied {
    /// What was noted last. It is an error if the file has gone, or is too short.
    pub fn check(folder: &Path) -> Result<Copied> {
        let noted: Copied = atomic_file::read(&folder.join(COPIED))?.unwrap_or_default();
        let path = folder.join(&noted.name);
        let is_whole = match newest(folder)? {
            _ if noted.bytes == 0 => true,
            Some(newest) if newest == path => path.metadata().at(&path)?.len() >= noted.bytes,
            newest => newest > Some(path.clone()),
        };
        if is_whole { Ok(noted) } else { Err(StoreError::damaged(&path, "it is missing or cut short")) }
    }

    /// Whether a cut of the file at `offset` would take copies whose originals may be gone.
    pub fn goes_beyond(&self, path: &Path, offset: usize) -> bool {
        path.file_name() == Some(&self.name) && self.bytes > offset as u64
    }
}

fn newest(folder: &Path) -> Result<Option<PathBuf>> {
    let is_of_copies = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "rewrite");
    Ok(engine_flaws::files(folder)?.into_iter().rfind(is_of_copies))
}
