//! The cache of large inputs on disk, which all worker processes of one user and one scratch folder share.
//!
//! An *entry* is a folder that holds one version of one input, under one name. It is laid out as a lower layer of the
//! overlay in which a keeper runs a program. Hard links would be simpler, but `gzip` refuses a file that has two.
//!
//! An attempt has a shared lock on each entry that it uses. To fill or remove an entry takes an exclusive lock. Only
//! workers write here, and never keepers. Every function may wait for the disk. See `journal/shared-inputs.md`.

mod holder;
mod locks;
mod written;

pub use holder::{Cached, Holder, Lookup};

use crate::litter::remove_folder;
use crate::room::free_bytes;
use locks::{Lock, Locks};
use rand::TryRngCore;
use rand::rngs::OsRng;
use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, PoisonError};

/// The folder of an entry that is a layer.
pub const LAYER: &str = "l";
/// The program's working folder within a layer.
pub const WORKING: &str = "w";
/// The file that an entry has once it is whole. Its time is that of the entry's last use.
const SEAL: &str = "seal";
/// Each process that uses the cache has a shared lock on this name.
const MEMBERS: &str = "members";
/// Unless it is given a size, the cache takes this part of the room that the disk would have without it.
const PART_OF_ROOM: u64 = 4;
/// A process counts the entries again once it has added this part of the limit.
const PART_UNCOUNTED: u64 = 64;

pub struct Cache {
    pub folder: PathBuf,
    /// The folder of the [realms](crate::places). Each has a cache of its own, and all keep to one limit with the common one.
    pub realms: PathBuf,
    size: Option<u64>,
    /// Whether keepers run as another user. Then anybody may read an entry who knows its name, which is a secret.
    is_for_another_user: bool,
    membership: Mutex<Option<(Locks, [u8; 32])>>,
    /// How many bytes this process may add before it counts the entries again.
    allowance: AtomicU64,
    /// Whether entries that were in use kept the cache above its limit.
    is_overfull: AtomicBool,
    /// The bytes that this process's attempts have been promised by `disk_mb`. The cache takes none of that room.
    pub promised: Arc<AtomicU64>,
}

impl Cache {
    /// Nothing is made until an attempt needs it.
    pub fn new(scratch: &Path, size: Option<u64>, user: Option<u32>) -> Cache {
        let (machine, owner) = (rustix::system::uname(), nix::unistd::geteuid());
        let whose = blake3::hash(format!("{:?} {owner} {user:?}", machine.nodename()).as_bytes());
        Cache {
            folder: scratch.join(format!("tablestack-inputs-{:.12}", whose.to_hex())),
            realms: scratch.join(format!("tablestack-teams-{owner}")),
            size,
            is_for_another_user: user.is_some(),
            membership: Mutex::default(),
            allowance: AtomicU64::new(0),
            is_overfull: AtomicBool::new(false),
            promised: Arc::default(),
        }
    }

    /// The cache of the realm with this folder.
    pub fn sibling_in(&self, realm: &Path) -> Cache {
        Cache {
            folder: realm.join(self.folder.file_name().unwrap_or_default()),
            realms: self.realms.clone(),
            promised: self.promised.clone(),
            is_for_another_user: self.is_for_another_user,
            ..Cache::new(realm, self.size, None)
        }
    }

    /// The folders of all the caches that share its limit.
    fn family(&self) -> Vec<PathBuf> {
        let realms = fs::read_dir(&self.realms).into_iter().flatten().flatten().map(|entry| entry.path());
        let places = realms.chain(self.realms.parent().map(PathBuf::from));
        let folders = places.map(|place| place.join(self.folder.file_name().unwrap_or_default()));
        let is_own = |found: fs::Metadata| found.is_dir() && found.uid() == nix::unistd::geteuid().as_raw();
        folders.filter(|folder| folder.symlink_metadata().is_ok_and(is_own)).collect()
    }

    pub fn is_off(&self) -> bool {
        self.size == Some(0)
    }

    /// Makes the cache if it is not there. Returns the key from which its entries' names are derived.
    pub fn join(&self) -> io::Result<[u8; 32]> {
        let mut membership = self.membership.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, key)) = membership.as_ref().filter(|(locks, _)| locks.are_of(&self.folder)) {
            return Ok(*key);
        }
        unless_there(DirBuilder::new().mode(0o700).create(&self.folder))?;
        let found = self.folder.symlink_metadata()?;
        if !found.is_dir() || found.uid() != nix::unistd::geteuid().as_raw() || found.mode() & 0o066 != 0 {
            return Err(io::Error::other("it is not a private folder of this user"));
        }
        // A group that was inherited from the scratch folder would be unknown in a keeper's namespace.
        chown(&self.folder, None, Some(nix::unistd::getegid().as_raw()))?;
        let mode = if self.is_for_another_user { 0o711 } else { 0o700 };
        fs::set_permissions(&self.folder, Permissions::from_mode(mode))?;
        unless_there(DirBuilder::new().mode(0o700).create(self.folder.join("private")))?;
        let locks = Locks::of(&self.folder)?;
        if !locks.set(MEMBERS, Lock::Shared)? || !locks.are_of(&self.folder) {
            return Err(io::Error::other("another worker is removing it"));
        }
        let secret = self.folder.join("private/secret");
        unless_there(symlink(random_name()? + &random_name()?, &secret))?;
        // An entry's seal and names are never synced, so none may be believed after the machine has started again.
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let key = blake3::hash(format!("{:?} {boot}", fs::read_link(secret)?).as_bytes()).into();
        *membership = Some((locks, key));
        Ok(key)
    }

    /// Removes the cache, unless another process uses it.
    pub fn leave(&self) -> io::Result<()> {
        drop(self.membership.lock().unwrap_or_else(PoisonError::into_inner).take());
        if self.folder.symlink_metadata()?.uid() != nix::unistd::geteuid().as_raw() {
            return Ok(());
        }
        let locks = Locks::of(&self.folder)?;
        if locks.set(MEMBERS, Lock::Exclusive)? && locks.are_of(&self.folder) {
            // If this process is killed meanwhile, the bulk must not be left under a name that nobody knows.
            self.trim_among(std::slice::from_ref(&self.folder), Some(0))?;
            let aside = self.folder.with_extension(random_name()?);
            fs::rename(&self.folder, &aside)?;
            remove_folder(&aside);
        }
        Ok(())
    }

    /// Other processes add entries too, and the disk's room changes.
    pub fn keep_within_limit(&self) {
        let membership = self.membership.lock().unwrap_or_else(PoisonError::into_inner);
        let is_member = membership.as_ref().is_some_and(|(locks, _)| locks.are_of(&self.folder));
        drop(membership);
        if is_member {
            let _ = self.trim(self.size);
        }
    }

    /// Gives up entries if the disk lacks the room that is promised.
    pub fn keep_promises(&self) {
        if self.is_in_the_way() {
            self.keep_within_limit();
        }
    }

    fn is_in_the_way(&self) -> bool {
        let promised = self.promised.load(Relaxed);
        promised > 0 && free_bytes(&self.folder).is_ok_and(|free| free < promised)
    }

    /// Makes room for an entry whose folder has just been made.
    fn admit(&self, bytes: u64) -> io::Result<()> {
        match self.allowance.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)) {
            Ok(_) if !self.is_in_the_way() => Ok(()),
            _ => self.trim(self.size),
        }
    }

    /// Removes the entries that have been unused for longest, until the cache is within its limit.
    fn trim(&self, size: Option<u64>) -> io::Result<()> {
        self.trim_among(&self.family(), size)
    }

    fn trim_among(&self, folders: &[PathBuf], size: Option<u64>) -> io::Result<()> {
        let mut entries = Vec::new();
        for folder in folders {
            let names = fs::read_dir(folder)
                .into_iter()
                .flatten()
                .filter_map(|entry| entry.ok()?.file_name().into_string().ok());
            entries.extend(names.filter_map(|name| Some((size_in(&name)?, folder, name))));
        }
        let mut held: u64 = entries.iter().map(|(bytes, ..)| bytes).sum();
        let room = free_bytes(&self.folder)?.saturating_add(held);
        let limit = size.map_or(room / PART_OF_ROOM, |size| size.min(room - room / PART_OF_ROOM));
        let limit = limit.min(room.saturating_sub(self.promised.load(Relaxed)));
        let allowance = limit / PART_UNCOUNTED;
        if held > limit - allowance {
            let used_at = |folder: &Path, name: &str| folder.join(name).join(SEAL).metadata()?.modified();
            entries.sort_by_cached_key(|(_, folder, name)| used_at(folder, name).ok());
            for (bytes, folder, name) in entries {
                // Another worker may be removing that cache.
                if held > limit - allowance
                    && let Ok(locks) = Locks::of(folder)
                    && locks.set(&name, Lock::Exclusive)?
                {
                    remove_folder(&folder.join(&name));
                    held -= bytes;
                    locks.set(&name, Lock::None)?;
                }
            }
        }
        self.allowance.store(allowance, Relaxed);
        self.is_overfull.store(held > limit, Relaxed);
        Ok(())
    }
}

/// An entry's name tells its size, so that a listing is enough to count the cache.
fn entry_name(key: &[u8; 32], version: &[u8; 32], number: usize, bytes: u64) -> String {
    format!("{:.32}{number}.{bytes}", blake3::keyed_hash(key, version).to_hex())
}

fn size_in(entry_name: &str) -> Option<u64> {
    entry_name.split_once('.')?.1.parse().ok()
}

pub fn random_name() -> io::Result<String> {
    Ok(format!("{:016x}", OsRng.try_next_u64().map_err(io::Error::other)?))
}

fn unless_there(made: io::Result<()>) -> io::Result<()> {
    made.or_else(|error| if error.kind() == io::ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })
}
