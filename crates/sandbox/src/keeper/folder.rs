//! The working folder and the `TMPDIR` of a keeper's programs, which run one after another.
//!
//! To remove a folder frees a block, and on a disk that is mounted with `discard` that can take as long as
//! a sync. So each folder is emptied and renamed for the next program, unless the last has changed the folder itself.

use super::overlay::{self, Overlay};
use crate::cache::Cached;
use crate::litter::{empty_folder, remove_folder};
use rustix::fs::{IFlags, Timespec, Timestamps, UTIME_NOW, futimens, ioctl_getflags, ioctl_setflags};
use rustix::io::Errno;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

/// A disk with less room than this is full.
const LEAST_ROOM_BYTES: u64 = 64 << 10;
/// A Unix socket's path has at most 107 bytes. Under a home of this length, a program has about 45 for its own names.
const LONGEST_HOME_BYTES: usize = 56;
/// What comes before the number in the names of the working folder and of `TMPDIR`.
const PREFIXES: [&str; 2] = ["", "t"];
const OVERLAY_PREFIX: &str = "o";

/// Seconds and nanoseconds.
pub type DiskTime = (i64, i64);

pub struct Folders {
    /// Holds both folders while it is mounted. It must be dropped before `home`.
    overlay: Option<Overlay>,
    /// The keeper's own folder, which holds the programs' folders.
    pub home: Private,
    /// Holds a link to `home`, if the path of `home` is too long for sockets.
    shortcut: Option<Private>,
    /// Its device and inode, by which to notice that a program has put something else in its place.
    home_identity: (u64, u64),
    /// Whether a program has left something that could not be removed, such as a mount.
    is_littered: bool,
    number: u64,
    /// How each of the programs' folders looked when it was made, if it exists.
    made: [Option<Look>; 2],
}

/// A folder that only its owner may enter, and that is removed when this is dropped.
pub struct Private {
    pub path: PathBuf,
    /// `systemd-tmpfiles` deletes old files in `/tmp`, but spares all that lies under a locked folder.
    lock: File,
}

impl Private {
    fn make(path: PathBuf) -> io::Result<Private> {
        DirBuilder::new().mode(0o700).create(&path)?;
        let lock = File::open(&path)?;
        // Some network file systems have no locks.
        let _ = lock.try_lock_shared();
        // ext4 then puts the folders within it into groups of inodes that are little used. Without a journal it passes over
        // each inode of the group that was freed in the last minute, for every new file. Other file systems refuse the flag.
        let _ = ioctl_getflags(&lock).and_then(|flags| ioctl_setflags(&lock, flags | IFlags::TOPDIR));
        Ok(Private { path, lock })
    }

    /// The time that its disk would give a change now. That of a file server may differ from this machine's.
    pub fn disk_time(&self) -> Option<DiskTime> {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        futimens(&self.lock, &Timestamps { last_access: now, last_modification: now }).ok()?;
        self.lock.metadata().ok().map(|found| (found.mtime(), found.mtime_nsec()))
    }
}

impl Drop for Private {
    fn drop(&mut self) {
        remove_folder(&self.path);
    }
}

/// Where a keeper with this home puts its shortcut, if it needs one.
pub fn shortcut_for(home: &Path) -> Option<PathBuf> {
    let name = home.file_name().filter(|_| home.as_os_str().len() > LONGEST_HOME_BYTES)?;
    Some(Path::new("/tmp").join(name))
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

impl Folders {
    pub fn within(home: PathBuf) -> io::Result<Folders> {
        let home = Private::make(home)?;
        let home_identity = Look::of(&home.path)?.identity;
        // Where `/tmp` cannot be written, the long path must do.
        let shortcut = shortcut_for(&home.path).and_then(|path| Private::make(path).ok());
        let shortcut = shortcut.filter(|shortcut| symlink(&home.path, shortcut.path.join("to")).is_ok());
        Ok(Folders {
            overlay: None,
            home,
            shortcut,
            home_identity,
            is_littered: false,
            number: 1,
            made: [None, None],
        })
    }

    /// Whether the next program would find nothing of the last one's.
    pub fn is_usable(&self) -> bool {
        !self.is_littered
            && Look::of(&self.home.path).is_ok_and(|look| look.identity == self.home_identity)
            && (self.shortcut.is_none()
                || fs::read_link(self.short_home()).is_ok_and(|to| to == self.home.path))
    }

    pub fn working(&self) -> PathBuf {
        self.folder(&self.home.path, 0)
    }

    pub fn temporary(&self) -> PathBuf {
        self.folder(&self.short_home(), 1)
    }

    fn folder(&self, home: &Path, index: usize) -> PathBuf {
        match self.overlay {
            Some(_) => numbered(home, OVERLAY_PREFIX, self.number).join(&overlay::places()[index]),
            None => numbered(home, PREFIXES[index], self.number),
        }
    }

    /// Shows these entries of the cache in the working folder, until the program's folders are closed.
    pub fn lay_over(&mut self, cache: &Path, layers: &[Cached]) -> io::Result<()> {
        self.overlay = None;
        if !layers.is_empty() {
            let named = |prefix| numbered(&self.home.path, prefix, self.number);
            self.overlay = Some(Overlay::mount(named(OVERLAY_PREFIX), PREFIXES.map(named), cache, layers)?);
        }
        Ok(())
    }

    fn short_home(&self) -> PathBuf {
        self.shortcut.as_ref().map_or_else(|| self.home.path.clone(), |shortcut| shortcut.path.join("to"))
    }

    pub fn scratch(&self) -> &Path {
        self.home.path.parent().unwrap_or(&self.home.path)
    }

    pub fn open(&mut self) -> io::Result<()> {
        if is_full(&self.home.path) {
            return Err(Errno::NOSPC.into());
        }
        for (prefix, made) in PREFIXES.into_iter().zip(&mut self.made) {
            let path = numbered(&self.home.path, prefix, self.number);
            if made.is_none() || !path.exists() {
                fs::create_dir(&path)?;
                *made = Some(Look::of(&path)?);
            }
        }
        Ok(())
    }

    /// Empties and renames each folder for the next program, or removes it if the last one has changed it.
    pub fn close(&mut self) {
        if !self.is_usable() {
            return;
        }
        self.number += 1;
        self.overlay = None;
        for (prefix, made) in PREFIXES.into_iter().zip(&mut self.made) {
            let [used, next] = [self.number - 1, self.number].map(|it| numbered(&self.home.path, prefix, it));
            // A link that has taken its place must not be followed, so the look comes first.
            let is_unchanged = Look::of(&used).is_ok_and(|look| Some(look) == *made);
            if !is_unchanged || !empty_folder(&used) || fs::rename(&used, next).is_err() {
                *made = None;
                self.is_littered |= !remove_folder(&used);
            }
        }
    }
}

fn numbered(home: &Path, prefix: &str, number: u64) -> PathBuf {
    home.join(format!("{prefix}{number}"))
}

/// Whether the folder's disk is full. Some file systems count no blocks, or no inodes.
pub fn is_full(folder: &Path) -> bool {
    rustix::fs::statvfs(folder).is_ok_and(|disk| {
        let lacks_blocks =
            disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < LEAST_ROOM_BYTES;
        lacks_blocks || disk.f_files > 0 && disk.f_favail == 0
    })
}
