//! A program's folders as an overlay on entries of the [cache](crate::cache). The kernel copies an input only when the
//! program changes it.
//!
//! `TMPDIR` lies in the same overlay as the working folder, so that a file can be renamed from one into the other.

use crate::cache::{LAYER, WORKING};
use crate::litter::remove_folder;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::statvfs::{FsFlags, statvfs};
use rustix::fs::XattrFlags;
use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{env, io};

/// The names of the working folder and of `TMPDIR` in an overlay.
pub const NAMES: [&str; 2] = [WORKING, "t"];

/// Dropping it unmounts it, and puts the two folders back.
pub struct Overlay {
    /// The mount point, and beneath that the upper layer.
    top: PathBuf,
    folders: [PathBuf; 2],
}

impl Overlay {
    /// Moves the working folder and `TMPDIR` into the new folder `top`, and lays the entries under them.
    pub fn mount(top: PathBuf, folders: [PathBuf; 2], cache: &Path, entries: &[&str]) -> io::Result<Overlay> {
        protect(cache)?;
        fs::create_dir(&top)?;
        let overlay = Overlay { top, folders };
        let Overlay { top, folders } = &overlay;
        fs::create_dir(overlay.workshop())?;
        // The kernel could not use its folders there, if they inherited a group that this namespace does not know.
        fs::set_permissions(overlay.workshop(), Permissions::from_mode(0o700))?;
        // Without these attributes an overlay can be mounted, but fails at ordinary work.
        rustix::fs::setxattr(overlay.workshop(), "user.probe", &[], XattrFlags::empty())?;
        folders.iter().zip(NAMES).try_for_each(|(folder, name)| fs::rename(folder, top.join(name)))?;

        // These paths are short, and have no character that means something among options.
        let open = [File::open(top)?, File::open(overlay.workshop())?];
        let [upper, work] = open.each_ref().map(|folder| format!("/proc/self/fd/{}", folder.as_raw_fd()));
        let lower = entries.iter().map(|entry| format!("{entry}/{LAYER}")).collect::<Vec<_>>().join(":");
        // Unless it is `volatile`, to unmount an overlay syncs the whole disk.
        let options = format!("userxattr,volatile,upperdir={upper},workdir={work},lowerdir={lower}");
        env::set_current_dir(cache)?;
        let mounted = mount(Some("inputs"), top, Some("overlay"), MsFlags::empty(), Some(&*options));
        env::set_current_dir("/")?;
        Ok(mounted.map(|()| overlay)?)
    }

    /// Where the kernel prepares its copies.
    fn workshop(&self) -> PathBuf {
        self.top.with_extension("work")
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        let _ = umount2(&self.top, MntFlags::MNT_DETACH | MntFlags::UMOUNT_NOFOLLOW);
        self.folders.iter().zip(NAMES).for_each(|(folder, name)| _ = fs::rename(self.top.join(name), folder));
        remove_folder(&self.top);
        remove_folder(&self.workshop());
    }
}

/// Makes the cache read-only in the keeper's namespace.
pub fn protect(cache: &Path) -> nix::Result<()> {
    let found = statvfs(cache)?.flags();
    if found.contains(FsFlags::ST_RDONLY) {
        return Ok(());
    }
    // A namespace may not drop these flags. They have the same bits in both types.
    let kept = found & (FsFlags::ST_NOSUID | FsFlags::ST_NODEV | FsFlags::ST_NOEXEC);
    let flags = MsFlags::from_bits_truncate(kept.bits()) | MsFlags::MS_REMOUNT | MsFlags::MS_RDONLY;
    mount(Some(cache), cache, None::<&str>, MsFlags::MS_BIND, None::<&str>)?;
    mount(None::<&str>, cache, None::<&str>, MsFlags::MS_BIND | flags, None::<&str>)
}
