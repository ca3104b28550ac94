//! How far the log's newest file of copies goes.
//!
//! A purge copies the entries and states that are still needed to a file of their own, and deletes the originals. Those
//! copies have no [serial numbers](super::serial), so damage to them would pass for a torn tail. But only an unfinished
//! purge can leave a torn tail there, so the file's length is noted here after each purge.

use super::{atomic_file, engine_flaws};
use crate::error::{At, Result, StoreError};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const COPIED: &str = "copied";
/// A file that has no more than its header may lose that in a power cut.
const HEADER_BYTES: u64 = 69;
const STEP_BYTES: u64 = 64 << 10;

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

    pub fn mend(&self, folder: &Path) -> Result<()> {
        if *self == Copied::default() { Ok(()) } else { atomic_file::mend(&folder.join(COPIED), self) }
    }

    /// Whether a cut of the file at `offset` would take copies whose originals may be gone.
    pub fn goes_beyond(&self, path: &Path, offset: usize) -> bool {
        path.file_name() == Some(&self.name) && self.bytes > offset as u64
    }

    /// Notes the present length of the newest file of copies. No purge may be under way.
    pub fn note(&mut self, folder: &Path) -> Result<()> {
        let Some(path) = newest(folder)? else { return Ok(()) };
        let bytes = Some(used_bytes(&path).at(&path)?).filter(|&bytes| bytes > HEADER_BYTES).unwrap_or(0);
        let now = Copied { name: path.file_name().unwrap_or_default().into(), bytes };
        if std::mem::replace(self, now) == *self {
            Ok(())
        } else {
            atomic_file::write(&folder.join(COPIED), self)
        }
    }
}

fn newest(folder: &Path) -> Result<Option<PathBuf>> {
    let is_of_copies = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "rewrite");
    Ok(engine_flaws::files(folder)?.into_iter().rfind(is_of_copies))
}

/// The engine allocates ahead, so a file ends in zeros.
fn used_bytes(path: &Path) -> io::Result<u64> {
    let file = File::open(path)?;
    let mut end = file.metadata()?.len();
    while end > 0 {
        let start = end.saturating_sub(STEP_BYTES);
        let mut bytes = vec![0; (end - start) as usize];
        file.read_exact_at(&mut bytes, start)?;
        if let Some(last) = bytes.iter().rposition(|&byte| byte != 0) {
            return Ok(start + last as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}
