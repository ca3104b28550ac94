//! A program's folders as an overlay on entries of the [cache](crate::cache). The kernel copies an input only when the
//! program changes it.
//!
//! `TMPDIR` lies in the same overlay as the working folder, so that a file can be renamed from one into the other.
//!
//! An overlay serves one program. Once that has ended its entries may leave the cache, and an overlay that has lost a layer
//! lists its folders as empty, so it could not be proven clean.

use crate::cache::{Cached, LAYER, WORKING};
use crate::litter::remove_folder;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::statvfs::{FsFlags, statvfs};
use rustix::fs::XattrFlags;
use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{env, io};

/// The mount point, and beneath that the upper layer.
const TOP: &str = "m";
/// Where the kernel prepares its copies.
const WORKSHOP: &str = "work";

/// Where the working folder and `TMPDIR` lie in an overlay's base.
pub fn places() -> [PathBuf; 2] {
    [WORKING, "t"].map(|name| Path::new(TOP).join(name))
}

/// Dropping it unmounts it, and puts the two folders back.
pub struct Overlay {
    base: PathBuf,
    /// Where the two folders lie without an overlay.
    plain: [PathBuf; 2],
}

impl Overlay {
    /// Moves the working folder and `TMPDIR` into the new folder `base`, and lays the entries under them.
    pub fn mount(base: PathBuf, plain: [PathBuf; 2], cache: &Path, layers: &[Cached]) -> io::Result<Overlay> {
        protect(cache)?;
        fs::create_dir(&base)?;
        let overlay = Overlay { base, plain };
        let Overlay { base, plain } = &overlay;
        // The kernel could not use its folders, if they inherited a group that this namespace does not know.
        fs::set_permissions(base, Permissions::from_mode(0o700))?;
        [TOP, WORKSHOP].iter().try_for_each(|name| fs::create_dir(base.join(name)))?;
        // Without these attributes an overlay can be mounted, but fails at ordinary work.
        rustix::fs::setxattr(base, "user.probe", &[], XattrFlags::empty())?;
        plain.iter().zip(places()).try_for_each(|(folder, place)| fs::rename(folder, base.join(place)))?;

        // These paths are short, and have no character that means something among options.
        let open = File::open(base)?;
        let short = format!("/proc/self/fd/{}", open.as_raw_fd());
        let lower = Vec::from_iter(layers.iter().map(|it| format!("{}/{LAYER}", it.entry))).join(":");
        // Unless it is `volatile`, to unmount an overlay syncs the whole disk.
        let options =
            format!("userxattr,volatile,upperdir={short}/{TOP},workdir={short}/{WORKSHOP},lowerdir={lower}");
        env::set_current_dir(cache)?;
        let mounted =
            mount(Some("inputs"), &base.join(TOP), Some("overlay"), MsFlags::empty(), Some(&*options));
        env::set_current_dir("/")?;
        mounted?;
        Ok(overlay)
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        let Overlay { base, plain } = self;
        let _ = umount2(&base.join(TOP), MntFlags::MNT_DETACH | MntFlags::UMOUNT_NOFOLLOW);
        plain.iter().zip(places()).for_each(|(folder, place)| _ = fs::rename(base.join(place), folder));
        remove_folder(base);
    }
}

/// Opens an overlay that holds nothing, and lies nowhere. The folder `base` is needed only meanwhile.
pub fn empty(base: &Path) -> io::Result<File> {
    fs::create_dir(base)?;
    let open = || {
        fs::set_permissions(base, Permissions::from_mode(0o700))?;
        [TOP, WORKSHOP, LAYER].iter().try_for_each(|name| fs::create_dir(base.join(name)))?;
        let options = format!("userxattr,volatile,upperdir={TOP},workdir={WORKSHOP},lowerdir={LAYER}");
        env::set_current_dir(base)?;
        let mounted = mount(Some("sentinel"), TOP, Some("overlay"), MsFlags::empty(), Some(&*options));
        env::set_current_dir("/")?;
        mounted?;
        let top = File::open(base.join(TOP));
        umount2(&base.join(TOP), MntFlags::MNT_DETACH)?;
        top
    };
    let top = open();
    remove_folder(base);
    top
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
