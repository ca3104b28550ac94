//! Telling a mount point without its disk from an empty folder.

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

/// The folders at which this process has seen a disk, or at which `/etc/fstab` has one.
pub struct MountPoints(Mutex<BTreeSet<PathBuf>>);

impl MountPoints {
    pub fn new(prefixes: &[PathBuf]) -> MountPoints {
        let table = fs::read_to_string("/etc/fstab").unwrap_or_default();
        let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
        let listed =
            lines.filter_map(|line| Some(line.split_whitespace().nth(1)?.replace("\\040", " ").into()));
        let seen =
            prefixes.iter().filter_map(|it| mount_point_of(&it.canonicalize().ok()?).map(PathBuf::from));
        MountPoints(Mutex::new(listed.chain(seen).collect()))
    }

    /// The mount point of a path without links, unless that is the root. The error is one on the way that lacks its disk.
    pub fn check<'a>(&self, real: &'a Path) -> Result<Option<&'a Path>, &'a Path> {
        let present = mount_point_of(real);
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(missing) = below(real, present).find(|it| known.contains(*it)) {
            return Err(missing);
        }
        known.extend(present.map(PathBuf::from));
        Ok(present)
    }
}

/// `real` and the folders above it, as far as they lie below the `mount_point`.
fn below<'a>(real: &'a Path, mount_point: Option<&Path>) -> impl Iterator<Item = &'a Path> {
    real.ancestors().take_while(move |it| Some(*it) != mount_point && it.parent().is_some())
}

/// Those of these folders that hold nothing but the way to `real`, which is empty.
pub fn bare_folders<'a>(real: &'a Path, mount_point: Option<&Path>) -> Vec<&'a Path> {
    let is_bare = |folder: &&Path| {
        fs::read_dir(folder).is_ok_and(|mut names| names.nth(usize::from(*folder != real)).is_none())
    };
    below(real, mount_point).take_while(is_bare).collect()
}

fn mount_point_of(real: &Path) -> Option<&Path> {
    below(real, None).find(|it| is_mount_point(it))
}

/// Before Linux 5.8, only another device shows it.
fn is_mount_point(path: &Path) -> bool {
    let device = |path: &Path| Some(path.metadata().ok()?.dev());
    match statx(CWD, path, AtFlags::empty(), StatxFlags::empty()) {
        Ok(it) if it.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) => {
            it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        }
        _ => device(path) != path.parent().and_then(device),
    }
}
