//! Hearing that the scratch disk has lost a write.
//!
//! Linux writes a file back at some later time, and tells of a failure only whoever syncs. Once it has dropped the pages
//! from memory, XFS gives zeros in their place. To sync each program's files would write what is mostly deleted first.
//! But a sync of a `volatile` overlay writes nothing, and fails if the disk beneath has lost any write since the mount.

use super::overlay;
use rustix::fs::{SeekFrom, seek, syncfs};
use std::fs::File;
use std::io;
use std::path::Path;

pub struct Sentinel {
    /// Is told of each loss since it was opened, but only by a true sync.
    disk: File,
    overlay: Option<File>,
}

impl Sentinel {
    pub fn new(home: &Path, can_mount: bool) -> io::Result<Sentinel> {
        let (disk, mount) = (File::open(home)?, || overlay::empty(&home.join("sentinel")));
        let overlay = can_mount.then(|| {
            mount().or_else(|error| {
                // The mount is refused so while nobody has been told of an earlier loss.
                if error.raw_os_error() != Some(nix::libc::EIO) {
                    return Err(error);
                }
                let _ = syncfs(&disk);
                mount()
            })
        });
        Ok(Sentinel { overlay: overlay.and_then(Result::ok), disk })
    }

    /// Once it has failed, it always does.
    pub fn check(&self) -> io::Result<()> {
        self.overlay.as_ref().map_or(Ok(()), File::sync_all)
    }

    /// Comes before an output is read. Without an overlay, only a hole shows that bytes may be lost.
    pub fn check_output(&self, file: &File, size: u64) -> io::Result<()> {
        let has_hole = || seek(file, SeekFrom::Hole(0)).is_ok_and(|hole| hole < size);
        if self.overlay.is_none() && has_hole() { Ok(syncfs(&self.disk)?) } else { Ok(()) }
    }
}
