//! Removing a program's folder, in which it may have made anything.
//!
//! The walk goes by descriptors and follows no link. It neither recurses nor holds more than two folders open, so no
//! depth is too much. And it enters only a folder that `rmdir` has called not empty. A mount point is called busy
//! instead, so what the program has mounted is left alone.

use rustix::fs::{AtFlags, CWD, Dir, Mode, OFlags, Stat, fstat, openat, unlinkat};
use rustix::io::{Errno, Result};
use rustix::path::Arg;
use std::ffi::CString;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;

/// Removes all that it can, and returns whether the folder has gone.
pub fn remove_folder(folder: &Path) -> bool {
    remove_folder_of(None, folder)
}

/// Enters only this owner's folders, if one is given. Root, in the place of a keeper, must not remove what the program
/// could only move here.
pub fn remove_folder_of(owner: Option<u32>, folder: &Path) -> bool {
    match remove(CWD, folder) {
        Err(Errno::NOTEMPTY) => empty(folder, owner) == Ok(true) && remove(CWD, folder).is_ok(),
        removed => removed.is_ok(),
    }
}

/// Returns whether it is empty now. The caller knows that it is no mount point.
pub fn empty_folder(folder: &Path) -> bool {
    empty(folder, None) == Ok(true)
}

/// A folder on the way down, and those in it that are yet to be emptied.
struct Level {
    found: Stat,
    folders: Vec<CString>,
}

fn empty(top: &Path, owner: Option<u32>) -> Result<bool> {
    let (mut folder, found) = enter(CWD, top, owner)?;
    let mut is_clean = true;
    let mut levels = vec![Level { found, folders: sweep(&folder, &mut is_clean)? }];
    while let Some(level) = levels.last_mut() {
        if let Some(name) = level.folders.last() {
            match enter(&folder, name, owner) {
                Ok((below, found)) => {
                    folder = below;
                    levels.push(Level { found, folders: sweep(&folder, &mut is_clean)? });
                }
                Err(_) => (_, is_clean) = (level.folders.pop(), false),
            }
            continue;
        }
        levels.pop();
        let Some(Level { found, folders }) = levels.last_mut() else { break };
        folder = openat(&folder, c"..", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let above = fstat(&folder)?;
        if (above.st_dev, above.st_ino) != (found.st_dev, found.st_ino) {
            // Somebody has moved it meanwhile.
            return Ok(false);
        }
        is_clean &= folders.pop().is_some_and(|name| remove(&folder, &name).is_ok());
    }
    Ok(is_clean)
}

/// Opens a folder, which must be this owner's if one is given, and undoes its being read-only.
fn enter(parent: impl AsFd, name: impl Arg, owner: Option<u32>) -> Result<(OwnedFd, Stat)> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = openat(parent, name, flags, Mode::empty())?;
    let found = fstat(&folder)?;
    if owner.is_some_and(|owner| owner != found.st_uid) {
        return Err(Errno::PERM);
    }
    if !Mode::from_raw_mode(found.st_mode).contains(Mode::RWXU) {
        rustix::fs::chmod(format!("/proc/self/fd/{}", folder.as_raw_fd()), Mode::RWXU)?;
    }
    Ok((folder, found))
}

/// Removes a folder's files and empty folders, and returns its other folders.
fn sweep(folder: &OwnedFd, is_clean: &mut bool) -> Result<Vec<CString>> {
    let mut folders = Vec::new();
    for entry in Dir::new(openat(folder, c".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)? {
        let entry = entry?;
        match entry.file_name() {
            name if name == c"." || name == c".." => {}
            name => match remove(folder, name) {
                Err(Errno::NOTEMPTY) => folders.push(name.into()),
                removed => *is_clean &= removed.is_ok(),
            },
        }
    }
    Ok(folders)
}

/// Removes a file, a link or an empty folder, unless it has gone already.
fn remove(parent: impl AsFd, name: impl Arg + Copy) -> Result<()> {
    let removed = match unlinkat(&parent, name, AtFlags::empty()) {
        Err(Errno::ISDIR) => unlinkat(&parent, name, AtFlags::REMOVEDIR),
        removed => removed,
    };
    match removed {
        Err(Errno::NOENT) => Ok(()),
        Err(Errno::EXIST) => Err(Errno::NOTEMPTY),
        removed => removed,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fs::{fchmod, mkdirat, symlinkat};
    use std::{env, fs, process, thread};

    #[test]
    fn a_folder_of_any_depth_is_removed_on_a_small_stack_and_no_link_is_followed() {
        let base = env::temp_dir().join(format!("tablestack-litter-{}", process::id()));
        let (top, kept) = (base.join("top"), base.join("kept"));
        fs::create_dir_all(&top).and_then(|()| fs::create_dir_all(kept.join("data"))).unwrap();
        let mut folder = OwnedFd::from(fs::File::open(&top).unwrap());
        for _ in 0..3_000 {
            mkdirat(&folder, "d", Mode::RWXU).and_then(|()| symlinkat(&kept, &folder, "link")).unwrap();
            let below = openat(&folder, "d", OFlags::DIRECTORY, Mode::empty()).unwrap();
            fchmod(&folder, Mode::empty()).unwrap();
            folder = below;
        }
        drop(folder);
        let remover = thread::Builder::new().stack_size(64 << 10).spawn(move || remove_folder(&top));
        assert!(remover.unwrap().join().unwrap());
        assert!(kept.join("data").exists() && !base.join("top").exists());
        assert!(remove_folder(&base));
    }
}
