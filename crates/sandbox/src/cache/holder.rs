//! What one attempt holds of the cache: the entries that it uses, and the one that it fills.

use super::locks::{Lock, Locks};
use super::written::Written;
use super::{Cache, LAYER, SEAL, WORKING, entry_name};
use crate::files::{self, Fingerprint};
use crate::litter::remove_folder;
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};
use tablestack_protocol::codec;
use tablestack_worker::sandbox::{InputPiece, LargeInput};
use walkdir::WalkDir;

/// One input is kept under at most this many names. Under any other, a program gets a copy.
const NAMES: usize = 4;
/// An attempt does not wait for a fetch that has stood still for this long, as that of a paused worker does.
const STALL: Duration = Duration::from_secs(5);
/// Nor does it wait for more than this many fetches in turn, since they may all be failing.
const FETCHES_AWAITED: usize = 2;

/// An input that a keeper is to take from the cache.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Cached {
    /// Its name in the program's folder.
    pub name: String,
    pub entry: String,
    seal: Seal,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Seal {
    /// The input's name in the entry.
    name: String,
    fingerprint: Fingerprint,
}

impl Cached {
    /// Whether the entry has the input under the name that is wanted.
    pub fn is_layer(&self) -> bool {
        self.name == self.seal.name
    }

    pub fn path(&self, cache: &Path) -> PathBuf {
        working(&cache.join(&self.entry)).join(&self.seal.name)
    }

    pub fn is_intact(&self, cache: &Path) -> bool {
        self.seal.fingerprint.fits(&cache.join(&self.entry).join(LAYER))
    }
}

fn working(entry: &Path) -> PathBuf {
    entry.join(LAYER).join(WORKING)
}

#[derive(Debug, PartialEq, Eq)]
pub enum Lookup {
    Found,
    /// This attempt is to fill the entry.
    Claimed,
    /// Another attempt fills the entry. Ask again soon.
    Busy,
    /// This attempt must do without the cache.
    Stalled,
}

pub struct Holder {
    cache: Arc<Cache>,
    key: [u8; 32],
    locks: Arc<Locks>,
    pub found: Vec<Cached>,
    filling: Option<Filling>,
    wait: Option<Wait>,
}

struct Filling {
    entry: String,
    name: String,
    bytes: u64,
    written: Written,
}

/// An entry that is whole in memory, and that only its own attempt may use so far.
#[must_use]
pub struct Unsealed {
    locks: Arc<Locks>,
    folder: PathBuf,
    cached: Cached,
    written: Written,
}

impl Unsealed {
    /// Lets others use the entry, once the disk has said that it has kept the bytes.
    pub fn seal(mut self) -> io::Result<()> {
        self.written.sync()?;
        fs::write(self.folder.join(SEAL), codec::encode(&self.cached.seal))?;
        self.locks.set(&self.cached.entry, Lock::Shared).map(drop)
    }
}

struct Wait {
    last_progress: Instant,
    /// When each of the fetches that were waited for began.
    fetches: Vec<SystemTime>,
}

impl Holder {
    pub fn new(cache: Arc<Cache>) -> io::Result<Holder> {
        let (key, locks) = (cache.join()?, Arc::new(Locks::of(&cache.folder)?));
        Ok(Holder { cache, key, locks, found: Vec::new(), filling: None, wait: None })
    }

    pub fn is_filling(&self) -> bool {
        self.filling.is_some()
    }

    pub fn look_up(&mut self, input: &LargeInput) -> io::Result<Lookup> {
        let lookup = self.search(input).inspect_err(|_| self.abandon_filling());
        self.wait.take_if(|_| !matches!(lookup, Ok(Lookup::Busy)));
        lookup
    }

    fn search(&mut self, input: &LargeInput) -> io::Result<Lookup> {
        let mut namesake = None;
        for number in 0..NAMES {
            let entry = entry_name(&self.key, &input.version, number, input.bytes);
            // This attempt's own entry may have no seal yet, and has its lock.
            let own = self.found.iter().find(|it| it.entry == entry);
            let mut cached = own.map(|it| Cached { name: input.name.clone(), ..it.clone() });
            for lock in [Lock::Shared, Lock::Exclusive].into_iter().filter(|_| own.is_none()) {
                if !self.locks.set(&entry, lock)? {
                    self.locks.set(&entry, Lock::None)?;
                    return Ok(self.wait_for(&entry));
                }
                cached = self.open(&entry, &input.name);
                if cached.is_some() {
                    self.locks.set(&entry, Lock::Shared)?;
                    break;
                }
            }
            let Some(cached) = cached else { return self.claim(entry, input, namesake) };
            if namesake.insert(cached).is_layer() {
                break;
            }
        }
        self.found.extend(namesake);
        Ok(Lookup::Found)
    }

    fn open(&self, entry: &str, name: &str) -> Option<Cached> {
        let path = self.cache.folder.join(entry).join(SEAL);
        let seal = codec::decode(&fs::read(&path).ok()?).ok()?;
        touch(&path).ok()?;
        Some(Cached { name: name.into(), entry: entry.into(), seal })
            .filter(|it| it.is_intact(&self.cache.folder))
    }

    /// Whoever fills an entry touches its folder with each block.
    fn wait_for(&mut self, entry: &str) -> Lookup {
        let now = Instant::now();
        let wait = self.wait.get_or_insert(Wait { last_progress: now, fetches: Vec::new() });
        if let Ok(folder) = self.cache.folder.join(entry).metadata()
            && let Some(age) = folder.modified().ok().and_then(|time| time.elapsed().ok())
        {
            wait.last_progress = wait.last_progress.max(now - age.min(STALL));
            wait.fetches.extend(folder.created());
            wait.fetches.dedup();
        }
        let is_hopeful = now - wait.last_progress < STALL && wait.fetches.len() <= FETCHES_AWAITED;
        if is_hopeful { Lookup::Busy } else { Lookup::Stalled }
    }

    /// Begins an entry, and fills it at once if the cache has the same input under another name.
    fn claim(&mut self, entry: String, input: &LargeInput, same: Option<Cached>) -> io::Result<Lookup> {
        let path = self.cache.folder.join(&entry);
        let bytes = same.as_ref().map_or(0, |same| same.seal.fingerprint.bytes);
        let written = Written::on_disk_of(&self.cache.folder)?;
        self.filling = Some(Filling { entry, name: input.name.clone(), bytes, written });
        if !remove_folder(&path) {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        [path.clone(), path.join(LAYER), working(&path)].iter().try_for_each(fs::create_dir)?;
        self.cache.admit(input.bytes)?;
        let Some(same) = same else { return Ok(Lookup::Claimed) };
        files::make_parents(&working(&path), &input.name)?;
        files::copy(&same.path(&self.cache.folder), &working(&path).join(&input.name))?;
        if !same.is_intact(&self.cache.folder) {
            return Err(meddled());
        }
        let mut unsealed = self.finish()?;
        unsealed.written.note_copy(&working(&path))?;
        unsealed.seal().map(|()| Lookup::Found).inspect_err(|_| drop(self.found.pop()))
    }

    /// The folder of the entry that is being filled.
    fn folder_in_filling(&self) -> io::Result<PathBuf> {
        let filling = self.filling.as_ref().filter(|_| self.locks.are_of(&self.cache.folder));
        filling.map(|filling| self.cache.folder.join(&filling.entry)).ok_or_else(meddled)
    }

    pub fn append(&mut self, piece: &InputPiece) -> io::Result<()> {
        let path = self.folder_in_filling()?;
        touch(&path)?;
        let file = files::append(&working(&path), piece)?;
        let filling = self.filling.as_mut().ok_or_else(meddled)?;
        filling.bytes += piece.bytes.len() as u64;
        filling.written.note(file.filter(|_| piece.offset == 0), piece.bytes.len())
    }

    /// Comes after the last piece of the entry that is being filled.
    pub fn finish(&mut self) -> io::Result<Unsealed> {
        let path = self.folder_in_filling()?;
        if self.cache.is_for_another_user {
            for entry in WalkDir::new(&path) {
                fs::set_permissions(entry?.path(), Permissions::from_mode(files::MODE))?;
            }
        }
        let fingerprint = Fingerprint::of(&path.join(LAYER))?;
        let whole = self.filling.take_if(|filling| filling.bytes == fingerprint.bytes);
        let Filling { entry, name, written, .. } = whole.ok_or_else(meddled)?;
        let cached = Cached { name: name.clone(), entry, seal: Seal { name, fingerprint } };
        self.found.push(cached.clone());
        Ok(Unsealed { locks: self.locks.clone(), folder: path, cached, written })
    }

    fn abandon_filling(&mut self) {
        if let Some(filling) = self.filling.take() {
            let _ = self.locks.set(&filling.entry, Lock::None);
        }
    }
}

impl Drop for Holder {
    /// A fetch that was given up may have filled the disk.
    fn drop(&mut self) {
        if self.is_filling() || self.cache.is_overfull.load(Relaxed) {
            self.abandon_filling();
            // An entry that is yet to be sealed must keep its lock.
            if let Some(locks) = Arc::get_mut(&mut self.locks) {
                self.found.iter().for_each(|cached| _ = locks.set(&cached.entry, Lock::None));
            }
            let cache = self.cache.clone();
            let _ = thread::Builder::new().spawn(move || cache.keep_within_limit());
        }
    }
}

fn touch(path: &Path) -> io::Result<()> {
    File::open(path)?.set_modified(SystemTime::now())
}

fn meddled() -> io::Error {
    io::Error::other("something else has changed or removed it")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn input(version: u8) -> LargeInput {
        LargeInput { name: "in".into(), version: [version; 32], bytes: 1000 }
    }

    fn piece(bytes: &[u8]) -> InputPiece {
        InputPiece { name: "in".into(), offset: 0, bytes: bytes.to_vec().into(), time: None }
    }

    /// Each has a `Cache` of its own, as if it were another process.
    fn holder(scratch: &Path) -> Holder {
        Holder::new(Arc::new(Cache::new(scratch, Some(3500), None))).unwrap()
    }

    fn get(holder: &mut Holder, version: u8) -> Lookup {
        let lookup = holder.look_up(&input(version)).unwrap();
        if lookup == Lookup::Claimed {
            holder.append(&piece(&[version; 1000])).and_then(|()| holder.finish()?.seal()).unwrap();
        }
        let path = holder.found.last().unwrap().path(&holder.cache.folder);
        assert_eq!(fs::read(path).unwrap(), [version; 1000]);
        lookup
    }

    #[test]
    fn a_fetch_is_awaited_until_it_stalls_and_taken_over_once_it_is_given_up() {
        let scratch = tempfile::tempdir().unwrap();
        let [mut first, mut second] = [(); 2].map(|()| holder(scratch.path()));
        assert_eq!(first.look_up(&input(1)).unwrap(), Lookup::Claimed);
        first.append(&piece(b"half")).unwrap();
        assert_eq!(second.look_up(&input(1)).unwrap(), Lookup::Busy);
        second.wait.as_mut().unwrap().last_progress -= STALL;
        let folder = File::open(first.folder_in_filling().unwrap()).unwrap();
        folder.set_modified(SystemTime::now() - STALL).unwrap();
        assert_eq!(second.look_up(&input(1)).unwrap(), Lookup::Stalled);
        drop(first);
        assert_eq!(get(&mut second, 1), Lookup::Claimed);
    }

    #[test]
    fn the_entry_that_goes_is_the_oldest_that_nobody_uses() {
        let scratch = tempfile::tempdir().unwrap();
        let mut user = holder(scratch.path());
        get(&mut user, 1);
        let is_found = |version| get(&mut holder(scratch.path()), version) == Lookup::Found;
        assert_eq!([2, 3, 2, 4, 1, 2, 3].map(is_found), [false, false, true, false, true, true, false]);
    }

    #[test]
    fn the_caches_of_all_realms_keep_to_one_limit() {
        let scratch = tempfile::tempdir().unwrap();
        let common = Cache::new(scratch.path(), Some(3500), None);
        let is_found = |(realm, version)| {
            let folder = common.realms.join(realm);
            fs::create_dir_all(&folder).unwrap();
            get(&mut Holder::new(Arc::new(common.sibling_in(&folder))).unwrap(), version) == Lookup::Found
        };
        let uses = [("a", 1), ("a", 1), ("b", 1), ("b", 2), ("b", 3), ("a", 1)];
        assert_eq!(uses.map(is_found), [false, true, false, false, false, false]);
    }

    #[test]
    fn nobody_else_gets_an_entry_before_it_is_synced() {
        let scratch = tempfile::tempdir().unwrap();
        let [mut first, mut second] = [(); 2].map(|()| holder(scratch.path()));
        assert_eq!(first.look_up(&input(1)).unwrap(), Lookup::Claimed);
        let unsealed = first.append(&piece(&[1; 1000])).and_then(|()| first.finish()).unwrap();
        assert_eq!(second.look_up(&input(1)).unwrap(), Lookup::Busy);
        drop((first, unsealed));
        assert_eq!(get(&mut second, 1), Lookup::Claimed);
    }

    #[test]
    fn a_folder_that_others_could_have_filled_is_not_used() {
        let scratch = tempfile::tempdir().unwrap();
        let cache = Arc::new(Cache::new(scratch.path(), None, None));
        fs::create_dir(&cache.folder).unwrap();
        fs::set_permissions(&cache.folder, Permissions::from_mode(0o777)).unwrap();
        assert!(Holder::new(cache).is_err());
    }
}
