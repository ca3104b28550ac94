//! Where the folders and the cached inputs of each [realm](Realm) lie.
//!
//! While any team has a directory, each realm has a folder of its own within one folder of the scratch room. That one is a
//! secret, except for a keeper's own part of it. A keeper serves one realm, since a program can take its keeper over.

use crate::cache::Cache;
use crate::{Confinement, Settings};
use nix::unistd::{User, geteuid};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use tablestack_protocol::teams::Realm;

/// Begins the name of a keeper's folder that lies in the scratch folder itself.
pub const COMMON_PREFIX: &str = "tablestack-task-";
/// The groups of closed realms lie above those that systemd gives to containers.
const FIRST_GROUP: u32 = 0x7000_0000;
const GROUPS: u32 = 0x0ff0_0000;

/// A realm's part of the scratch room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub folder: PathBuf,
    /// Programs that run as another user are kept apart by their groups. Linux lets no process look into one of another group.
    pub group: Option<u32>,
}

pub struct Place {
    /// Without one, it is the scratch folder itself, and all programs can read it.
    pub share: Option<Share>,
    pub cache: Arc<Cache>,
}

pub struct Places {
    pub common: Arc<Place>,
    of_realms: Mutex<BTreeMap<Realm, Arc<Place>>>,
    user: Option<User>,
    is_guarded: bool,
}

impl Places {
    pub fn new(settings: &Settings, user: Option<User>) -> Places {
        let cache =
            Cache::new(&settings.scratch, settings.cache_bytes, user.as_ref().map(|it| it.uid.as_raw()));
        let common = Arc::new(Place { share: None, cache: Arc::new(cache) });
        let is_guarded = !matches!(settings.confinement, Confinement::None);
        Places { common, of_realms: Mutex::default(), user, is_guarded }
    }

    pub fn of(&self, realm: &Realm) -> Arc<Place> {
        if !self.is_guarded {
            return self.common.clone();
        }
        let new = || {
            let team = if let Realm::Closed(team) = realm { Some(team.as_str()) } else { None };
            let hash = blake3::hash(
                format!("{team:?} {:?}", self.user.as_ref().map(|it| it.uid.as_raw())).as_bytes(),
            );
            let own_group = FIRST_GROUP
                + hash.as_bytes()[..4].iter().fold(0, |sum, &it| sum << 8 | u32::from(it)) % GROUPS;
            let group =
                self.user.as_ref().map(|user| if team.is_some() { own_group } else { user.gid.as_raw() });
            // The name is short, to leave room for the paths of sockets.
            let folder = self.common.cache.realms.join(format!("{:.10}", hash.to_hex()));
            let cache = Arc::new(self.common.cache.sibling_in(&folder));
            Arc::new(Place { share: Some(Share { folder, group }), cache })
        };
        self.of_realms
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .entry(realm.clone())
            .or_insert_with(new)
            .clone()
    }

    pub fn caches(&self) -> Vec<Arc<Cache>> {
        let of_realms = self.of_realms.lock().unwrap_or_else(PoisonError::into_inner);
        of_realms.values().chain([&self.common]).map(|place| place.cache.clone()).collect()
    }
}

impl Share {
    /// The folder of all realms. It is never removed, since that would take the covers off it.
    pub fn top(&self) -> &Path {
        self.folder.parent().unwrap_or(&self.folder)
    }

    /// Makes its folder, unless that is there.
    pub fn prepare(&self) -> io::Result<()> {
        make_own(self.top(), 0o711, None)?;
        make_own(&self.folder, if self.group.is_some() { 0o1770 } else { 0o700 }, self.group)
    }
}

/// For a keeper of a realm: the folders of the tasks that began before there were realms, and may be any team's.
/// No name comes twice, so a cover that has fallen off one need not be put back.
pub fn common_folders(settings: &Settings) -> Vec<PathBuf> {
    let entries = settings.share.iter().flat_map(|_| fs::read_dir(&settings.scratch)).flatten().flatten();
    entries.map(|entry| entry.path()).filter(|path| is_common(path)).collect()
}

pub fn is_common(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(COMMON_PREFIX.as_bytes()))
        && path.symlink_metadata().is_ok_and(|found| found.is_dir() && found.uid() == geteuid().as_raw())
}

fn make_own(folder: &Path, mode: u32, group: Option<u32>) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let found = folder.symlink_metadata()?;
    if !found.is_dir() || found.uid() != geteuid().as_raw() {
        return Err(io::Error::other(format!("{} is no folder of the worker's user", folder.display())));
    }
    // A group that was inherited from the scratch folder would be unknown in a keeper's namespace.
    chown(folder, None, Some(group.unwrap_or(nix::unistd::getegid().as_raw())))?;
    fs::set_permissions(folder, Permissions::from_mode(mode))
}
