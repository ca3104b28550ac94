//! Which files programs must not read, and whether those have changed under a program that stays.

use crate::{Confinement, Settings};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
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
    modified(access_file.parent()?)
}

/// The readable files in the access file's folder that hold a private key.
pub fn credentials_beside(access_file: &Path) -> Vec<PathBuf> {
    let is_credential = |path: &PathBuf| path.extension().is_some_and(|it| it == "toml") && holds_key(path);
    let entries = access_file.parent().and_then(|folder| fs::read_dir(folder).ok());
    entries.into_iter().flatten().flatten().map(|entry| entry.path()).filter(is_credential).collect()
}

pub fn holds_key(path: &Path) -> bool {
    tablestack_text::read(path).is_ok_and(|text| text.contains("PRIVATE KEY"))
}

/// The secrets and their folders, held open so that they are found again after a program has moved them.
pub struct Tethers(Vec<Tether>);

struct Tether {
    open: File,
    first_path: PathBuf,
    /// The secret's name, if it is its folder that is open.
    name: Option<OsString>,
    is_access_path: bool,
}

impl Tethers {
    pub fn of(settings: &Settings) -> Tethers {
        let tether = |path: &Path, name: Option<&OsStr>, is_access_path| {
            let open = File::options().read(true).custom_flags(nix::libc::O_PATH).open(path).ok()?;
            Some(Tether { first_path: path_of(&open)?, open, name: name.map(Into::into), is_access_path })
        };
        let both = |path: &PathBuf, is_access_path| {
            let folder = path.parent().and_then(|folder| tether(folder, path.file_name(), is_access_path));
            [folder, tether(path, None, false)]
        };
        let of_access = settings.access_paths.iter().flat_map(|path| both(path, true));
        Tethers(
            of_access.chain(settings.hidden.iter().flat_map(|path| both(path, false))).flatten().collect(),
        )
    }

    /// Adds the present places of the secrets that have moved.
    pub fn follow(&self, mut settings: Settings) -> Settings {
        for Tether { open, first_path, name, is_access_path } in &self.0 {
            let Some(mut path) = path_of(open).filter(|path| path != first_path) else { continue };
            path.extend(name);
            if *is_access_path { &mut settings.access_paths } else { &mut settings.hidden }.push(path);
        }
        settings
    }
}

fn path_of(open: &File) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", open.as_raw_fd())).ok()
}

/// The folders that lie above a secret, by their real paths, and when each had last changed.
#[derive(Default)]
pub struct Above(pub BTreeMap<PathBuf, Option<SystemTime>>);

impl Above {
    pub fn secrets(settings: &Settings) -> Above {
        let real = |path: &Path| path.canonicalize().ok();
        let parents = secrets(settings).into_iter().flat_map(|secret| {
            [secret.parent().and_then(real), real(&secret).and_then(|it| Some(it.parent()?.into()))]
        });
        let folders = parents.flatten().flat_map(|it| Vec::from_iter(it.ancestors().map(PathBuf::from)));
        Above(folders.map(|folder| (folder.clone(), modified(&folder))).collect())
    }

    pub fn have_changed(&self) -> bool {
        self.0.iter().any(|(folder, then)| modified(folder) != *then)
    }
}

fn modified(folder: &Path) -> Option<SystemTime> {
    folder.metadata().ok()?.modified().ok()
}

/// A device, an inode, and when that was made, since its number may be used again.
pub type Identity = (u64, u64, Option<SystemTime>);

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
    /// A program that is fenced off cannot read what is new in these.
    pub above: Above,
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
            above: Above::default(),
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
            || self.above.have_changed()
            || self.finds_new_credential()
            || self.found.iter().any(|(path, was)| identity(path) != *was)
    }
}

pub fn identity(path: &Path) -> Option<Identity> {
    fs::metadata(path).ok().map(|found| (found.dev(), found.ino(), found.created().ok()))
}
