//! A program's folders as an overlay on entries of the [cache](crate::cache). The kernel copies an input only when the
//! program changes it.
//!
//! `TMPDIR` lies in the same overlay as the working folder, so that a file can be renamed from one into the other.
//!
//! An overlay serves one program after another while they have the same inputs and leave those alone. To make and remove
//! one takes milliseconds, and on a busy disk that is mounted with `discard` as long as several syncs.

use super::folder::Look;
use crate::cache::{Cached, LAYER, WORKING};
use crate::files::Fingerprint;
use crate::litter::remove_folder;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sys::statvfs::{FsFlags, statvfs};
use rustix::fs::XattrFlags;
use std::collections::BTreeMap;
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
    pub layers: Vec<Cached>,
    /// By their paths in `base`: the inputs, and the folders that a program finds around those.
    inputs: BTreeMap<PathBuf, Fingerprint>,
    folders: BTreeMap<PathBuf, Look>,
}

impl Overlay {
    /// Moves the working folder and `TMPDIR` into the new folder `base`, and lays the entries under them.
    pub fn mount(
        base: PathBuf,
        plain: [PathBuf; 2],
        cache: &Path,
        layers: Vec<Cached>,
    ) -> io::Result<Overlay> {
        protect(cache)?;
        fs::create_dir(&base)?;
        let mut overlay = Overlay { base, plain, layers, inputs: BTreeMap::new(), folders: BTreeMap::new() };
        let Overlay { base, plain, layers, inputs, folders } = &mut overlay;
        // The kernel could not use its folders, if they inherited a group that this namespace does not know.
        fs::set_permissions(&base, Permissions::from_mode(0o700))?;
        [TOP, WORKSHOP].iter().try_for_each(|name| fs::create_dir(base.join(name)))?;
        // Without these attributes an overlay can be mounted, but fails at ordinary work.
        rustix::fs::setxattr(&*base, "user.probe", &[], XattrFlags::empty())?;
        plain.iter().zip(places()).try_for_each(|(folder, place)| fs::rename(folder, base.join(place)))?;

        // These paths are short, and have no character that means something among options.
        let open = File::open(&base)?;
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

        let [working, temporary] = places();
        for input in layers.iter().map(|it| working.join(it.name.trim_end_matches('/'))) {
            inputs.insert(input.clone(), Fingerprint::of(&base.join(input))?);
        }
        let around = inputs.keys().flat_map(|input| input.ancestors().skip(1)).chain([&*temporary]);
        for folder in around.filter(|folder| folder.starts_with(TOP)) {
            folders.insert(folder.into(), Look::of(&base.join(folder))?);
        }
        Ok(overlay)
    }

    /// Whether an input of this name would meet one of the overlay's.
    pub fn is_in_the_way_of(&self, name: &str) -> bool {
        let path = places()[0].join(name);
        self.inputs.keys().any(|input| input.starts_with(&path) || path.starts_with(input))
    }

    pub fn has_its_folders(&self) -> bool {
        self.folders.iter().all(|(path, look)| Look::of(&self.base.join(path)).is_ok_and(|it| it == *look))
    }

    /// Removes all that a program has added, and moves to the next program's paths. Returns whether that program will
    /// find the overlay as good as new.
    pub fn pass_on(&mut self, base: PathBuf, plain: [PathBuf; 2]) -> bool {
        let clear = |folder: &PathBuf| {
            let is_kept = |path: &Path| self.inputs.contains_key(path) || self.folders.contains_key(path);
            let clear = |it: fs::DirEntry| is_kept(&folder.join(it.file_name())) || remove_folder(&it.path());
            fs::read_dir(self.base.join(folder)).is_ok_and(|mut all| all.all(|it| it.is_ok_and(clear)))
        };
        // A link that has taken a folder's place must not be followed, so the looks come first.
        let is_clean = self.has_its_folders()
            && self.inputs.iter().all(|(path, fingerprint)| fingerprint.fits(&self.base.join(path)))
            && self.folders.keys().all(clear)
            && fs::rename(&self.base, &base).is_ok();
        if is_clean {
            (self.base, self.plain) = (base, plain);
        }
        is_clean
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        let Overlay { base, plain, folders, .. } = self;
        let _ = umount2(&base.join(TOP), MntFlags::MNT_DETACH | MntFlags::UMOUNT_NOFOLLOW);
        let [working, _] = places();
        // The next program may not have the inputs that these held.
        for folder in folders.keys().rev().filter(|it| it.starts_with(&working) && **it != working) {
            if !folder.ancestors().any(|it| base.join(it).is_symlink()) {
                let _ = fs::remove_dir(base.join(folder));
            }
        }
        plain.iter().zip(places()).for_each(|(folder, place)| _ = fs::rename(base.join(place), folder));
        remove_folder(base);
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
