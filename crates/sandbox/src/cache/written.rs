//! Hearing whether the disk has kept an entry's bytes.
//!
//! Linux tells of a failed write only whoever syncs. Once it has dropped the pages from memory, XFS gives zeros in their
//! place. Only a descriptor that was open at the time is sure to be told.

use std::fs::File;
use std::io;
use std::path::Path;
use walkdir::WalkDir;

/// An entry with more files than this is synced together with its whole disk.
const MOST_FILES: usize = 16;
/// Others wait for the last sync, and take a long silence for a stall. So a large entry is synced after each such part.
const PART_BYTES: usize = 64 << 20;

pub struct Written {
    disk: File,
    /// `None` once there are too many.
    files: Option<Vec<File>>,
    unsynced_bytes: usize,
}

impl Written {
    pub fn on_disk_of(folder: &Path) -> io::Result<Written> {
        Ok(Written { disk: File::open(folder)?, files: Some(Vec::new()), unsynced_bytes: 0 })
    }

    pub fn note(&mut self, new_file: Option<File>, bytes: usize) -> io::Result<()> {
        if let Some(files) = &mut self.files {
            files.extend(new_file);
        }
        self.files.take_if(|files| files.len() > MOST_FILES);
        self.unsynced_bytes += bytes;
        if self.unsynced_bytes >= PART_BYTES { self.sync() } else { Ok(()) }
    }

    pub fn note_copy(&mut self, folder: &Path) -> io::Result<()> {
        for entry in WalkDir::new(folder) {
            let entry = entry?;
            self.note(entry.file_type().is_file().then(|| File::open(entry.path())).transpose()?, 0)?;
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        match &self.files {
            Some(files) => files.iter().try_for_each(File::sync_data),
            None => Ok(rustix::fs::syncfs(&self.disk)?),
        }
    }
}
