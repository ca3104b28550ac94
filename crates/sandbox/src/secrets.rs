//! Which files programs must not read, and whether those have changed under a program that stays.

use crate::{Confinement, Settings};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use tablestack_worker::sandbox::Secrets;

/// Two changes to a folder that are this close may leave it with the same time.
const CLOCK_STEP: Duration = Duration::from_secs(2);

pub fn secrets(settings: &Settings) -> BTreeSet<PathBuf> {
    let named = settings.hidden.iter().chain(&settings.access_paths).cloned();
    named.chain(settings.access_paths.iter().flat_map(|path| credentials_beside(path))).collect()
}

/// When the access file's folder last changed.
pub fn changed_beside(access_file: &Path) -> Option<SystemTime> {
    access_file.parent()?.metadata().ok()?.modified().ok()
}

/// The readable files in the access file's folder that hold a private key.
pub fn credentials_beside(access_file: &Path) -> Vec<PathBuf> {
    let holds_key = |path: &PathBuf| {
        path.extension().is_some_and(|extension| extension == "toml")
            && tablestack_text::read(path).is_ok_and(|text| text.contains("PRIVATE KEY"))
    };
    let entries = access_file.parent().and_then(|folder| fs::read_dir(folder).ok());
    entries.into_iter().flatten().flatten().map(|entry| entry.path()).filter(holds_key).collect()
}

/// A device, an inode, and when that was made, since its number may be used again.
type Identity = (u64, u64, Option<SystemTime>);

/// The table of the worker's mounts. A keeper that hides the secrets has a copy, which later mounts may never reach.
pub struct Mounts(File);

impl Mounts {
    pub fn watch() -> io::Result<Mounts> {
        File::open("/proc/self/mountinfo").map(Mounts)
    }

    /// Each change is reported once.
    pub fn have_changed(&self) -> bool {
        poll(&mut [PollFd::new(self.0.as_fd(), PollFlags::POLLPRI)], PollTimeout::ZERO) != Ok(0)
    }
}

/// The secrets and the mounts at one moment.
pub struct Survey {
    mounts: Option<Mounts>,
    found: BTreeMap<PathBuf, Option<Identity>>,
    /// When the folder of each path to the access file had last changed, as of a look that can have missed nothing.
    searched: Vec<(PathBuf, Option<SystemTime>)>,
}

impl Survey {
    pub fn of(settings: &Settings) -> Survey {
        let found = secrets(settings).into_iter().map(|path| (path.clone(), identity(&path))).collect();
        let mounts = Mounts::watch().ok().filter(|_| matches!(settings.confinement, Confinement::Hiding));
        Survey {
            mounts,
            found,
            searched: settings.access_paths.iter().map(|path| (path.clone(), None)).collect(),
        }
    }

    fn finds_new_credential(&mut self) -> bool {
        self.searched.iter_mut().any(|(access_file, searched)| {
            let changed_at = changed_beside(access_file);
            if changed_at.is_some() && changed_at == *searched {
                return false;
            }
            *searched = changed_at.filter(|at| at.elapsed().is_ok_and(|age| age > CLOCK_STEP));
            credentials_beside(access_file).iter().any(|path| !self.found.contains_key(path))
        })
    }
}

impl Secrets for Survey {
    fn have_changed(&mut self) -> bool {
        self.mounts.as_ref().is_some_and(Mounts::have_changed)
            || self.finds_new_credential()
            || self.found.iter().any(|(path, was)| identity(path) != *was)
    }
}

fn identity(path: &Path) -> Option<Identity> {
    fs::metadata(path).ok().map(|found| (found.dev(), found.ino(), found.created().ok()))
}
