//! The folder in which a keeper's programs run, one after another.
//!
//! To remove a folder frees a block, and on a disk that is mounted with `discard` that can take as long as
//! a sync. So the folder is emptied and renamed for the next program, unless the last has changed the folder itself.

use crate::litter::{empty_folder, remove_folder};
use rustix::io::Errno;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

/// A disk with less room than this is full.
const LEAST_ROOM_BYTES: u64 = 64 << 10;

pub struct Folder {
    /// The keeper's own folder, which holds the programs' folder.
    pub home: PathBuf,
    /// Its device and inode, by which to notice that a program has put something else in its place.
    home_identity: (u64, u64),
    /// Whether a program has left something that could not be removed, such as a mount.
    is_littered: bool,
    number: u64,
    /// How the programs' folder looked when it was made, if it exists.
    made: Option<Look>,
}

/// What would set an empty folder apart from a new one.
#[derive(PartialEq)]
struct Look {
    identity: (u64, u64),
    mode: u32,
    owners: (u32, u32),
    size: u64,
    /// Of the names of its extended attributes, among which are access lists.
    attribute_bytes: Option<usize>,
}

impl Look {
    fn of(path: &Path) -> io::Result<Look> {
        let found = path.symlink_metadata()?;
        Ok(Look {
            identity: (found.dev(), found.ino()),
            mode: found.mode(),
            owners: (found.uid(), found.gid()),
            size: found.size(),
            attribute_bytes: rustix::fs::llistxattr(path, &mut [0_u8; 256]).ok(),
        })
    }
}

impl Folder {
    pub fn within(home: PathBuf) -> io::Result<Folder> {
        DirBuilder::new().mode(0o700).create(&home)?;
        let home_identity = Look::of(&home)?.identity;
        Ok(Folder { home, home_identity, is_littered: false, number: 1, made: None })
    }

    /// Whether the next program would find nothing of the last one's.
    pub fn is_usable(&self) -> bool {
        !self.is_littered && Look::of(&self.home).is_ok_and(|look| look.identity == self.home_identity)
    }

    pub fn path(&self) -> PathBuf {
        self.home.join(self.number.to_string())
    }

    pub fn scratch(&self) -> &Path {
        self.home.parent().unwrap_or(&self.home)
    }

    pub fn open(&mut self) -> io::Result<()> {
        if is_full(&self.home) {
            return Err(Errno::NOSPC.into());
        }
        let path = self.path();
        if self.made.is_none() || !path.exists() {
            fs::create_dir(&path)?;
            self.made = Some(Look::of(&path)?);
        }
        Ok(())
    }

    /// Empties and renames the folder for the next program, or removes it if the last one has changed it.
    pub fn close(&mut self) {
        if !self.is_usable() {
            return;
        }
        let used = self.path();
        self.number += 1;
        // A link that has taken its place must not be followed, so the look comes first.
        let is_unchanged = Look::of(&used).is_ok_and(|look| Some(look) == self.made);
        if !is_unchanged || !empty_folder(&used) || fs::rename(&used, self.path()).is_err() {
            self.made = None;
            self.is_littered = !remove_folder(&used);
        }
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        remove_folder(&self.home);
    }
}

/// Whether the folder's disk is full. Some file systems count no blocks, or no inodes.
pub fn is_full(folder: &Path) -> bool {
    rustix::fs::statvfs(folder).is_ok_and(|disk| {
        let lacks_blocks =
            disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < LEAST_ROOM_BYTES;
        lacks_blocks || disk.f_files > 0 && disk.f_favail == 0
    })
}
