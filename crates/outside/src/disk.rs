//! Files on a shared disk.
//!
//! Links are followed, but must lead to one of the prefixes. That is checked on a descriptor that gives no access, and
//! the file is then opened through that descriptor. So a link that is swapped meanwhile changes nothing.

use crate::mounts::{MountPoints, bare_folders};
use crate::rights;
use crate::threads::blocking;
use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, fstatfs, linkat, statx};
use rustix::io::Errno;
use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use tablestack_protocol::Time;
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::outside::{Place, Url};
use tablestack_worker::outside::{Found, Listing, Location, Object, Origin, OutsideError, Result, Upload};

/// How many blocks of one file are read at a time.
const WINDOW: usize = 8;
/// A file that is not published yet has such a name, if it has one.
const DRAFT: &str = ".tablestack-draft-";
/// Two changes to a file that are closer than this may leave the same times.
const TICK: Duration = Duration::from_millis(20);
/// The same, on a disk whose times have no fraction of a second.
const COARSE_TICK: Duration = Duration::from_secs(2);
/// Linux has long since written a page back that has been dirty for this long.
const DIRTY_FOR: Duration = Duration::from_secs(3600);
/// A file server's clock may be so far behind.
const SERVER_LAG: Duration = Duration::from_secs(3600);
/// How many versions are remembered. One that is forgotten is waited for again.
const SIGHTS: usize = 16 << 10;
const TMPFS: u32 = 0x0102_1994;
/// NFS, two kinds of SMB, and FUSE.
const FILE_SERVERS: [u32; 4] = [0x6969, 0xff53_4d42, 0xfe53_4d42, 0x6573_5546];

pub struct Disk {
    prefixes: Vec<PathBuf>,
    mount_points: MountPoints,
    /// The device whose type of file system was last asked for, and that type.
    last_device: Mutex<Option<(u64, u32)>>,
    /// When file servers' recent versions were first seen.
    sights: Mutex<HashMap<(u64, String), Instant>>,
}

impl Disk {
    pub fn new(prefixes: &[Url]) -> Disk {
        let on_disk = prefixes.iter().filter(|url| matches!(url.place(), Place::File(_)));
        let mut prefixes = Vec::from_iter(on_disk.map(|url| PathBuf::from(path_of(url))));
        // Each comes before those that it holds.
        prefixes.sort();
        let (last_device, sights) = Default::default();
        Disk { mount_points: MountPoints::new(&prefixes), prefixes, last_device, sights }
    }

    pub fn holds(&self, real: &Path) -> bool {
        // A prefix may be mounted later than the worker starts, so its own links are followed each time.
        let holds = |prefix: &PathBuf| prefix.canonicalize().is_ok_and(|it| real.starts_with(it));
        self.prefixes.iter().any(|prefix| real.starts_with(prefix)) || self.prefixes.iter().any(holds)
    }

    /// The result can be looked at, and used through its [`handle`].
    fn reach(&self, path: &Path) -> io::Result<File> {
        let file = File::from(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
        match self.holds(&fs::read_link(handle(&file))?) {
            true => {
                // Such a descriptor does not make NFS ask its server for the file's times.
                let _ = statx(
                    &file,
                    "",
                    AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC,
                    StatxFlags::BASIC_STATS,
                );
                Ok(file)
            }
            false => Err(io::Error::other("a link leads out of its worker's --outside prefixes")),
        }
    }

    /// `None` if nothing has that name. A prefix that is missing is taken for a disk that is not mounted.
    fn look(&self, url: &Url) -> Result<Option<(File, Metadata)>> {
        match self.reach(path_of(url)).and_then(|file| Ok((file.metadata()?, file))) {
            Ok((metadata, file)) => Ok(Some((file, metadata))),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let mut above = self.prefixes.iter().filter(|it| path_of(url).starts_with(it));
                match above.any(|prefix| prefix.exists()) {
                    true => Ok(None),
                    false => {
                        Err(OutsideError::Unavailable(format!("the --outside folder of {url} is missing")))
                    }
                }
            }
            Err(error) => Err(explain(url, error)),
        }
    }

    /// NFS trusts its cache of names for up to a minute, and would miss what another machine has just exported. Asking for a
    /// folder's times ends that trust, if they have changed. A failure shows again in the look that follows.
    fn refresh_folders_above(&self, url: &Url) {
        let is_reached = |folder: &&Path| self.prefixes.iter().any(|prefix| folder.starts_with(prefix));
        for folder in Vec::from_iter(path_of(url).ancestors().skip(1).filter(is_reached)).into_iter().rev() {
            let _ = statx(CWD, folder, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
        }
    }

    /// The deepest name that exists on the way to `url`, and its path without links.
    fn follow(&self, url: &Url) -> Result<(Url, PathBuf)> {
        for above in url.upward() {
            if let Some((opened, _)) = self.look(&above)? {
                return Ok((above, fs::read_link(handle(&opened)).map_err(|error| explain(url, error))?));
            }
        }
        Err(OutsideError::Changed(url.clone()))
    }

    fn mount_point<'a>(&self, real: &'a Path) -> Result<Option<&'a Path>> {
        self.mount_points.check(real).map_err(|folder| {
            OutsideError::Unavailable(format!(
                "no disk is mounted at {}, which had one or is in /etc/fstab",
                folder.display()
            ))
        })
    }

    fn require_mounted(&self, url: &Url) -> Result<()> {
        self.mount_point(&self.follow(url)?.1).map(drop)
    }

    /// The URL of a path without links, to which `spelled` has led. It keeps a prefix's own links.
    fn name_of(&self, spelled: &Url, real: &Path) -> Option<Url> {
        let (own, others): (Vec<_>, Vec<_>) =
            self.prefixes.iter().partition(|it| path_of(spelled).starts_with(it));
        let name_under =
            |prefix: &PathBuf| Some(prefix.join(real.strip_prefix(prefix.canonicalize().ok()?).ok()?));
        let named = own.into_iter().chain(others).find_map(name_under)?;
        format!("file://{}", named.to_str()?).parse().ok()
    }

    fn describe(&self, url: Url, (opened, metadata): &(File, Metadata)) -> Result<Object> {
        if !metadata.is_file() {
            let what =
                if metadata.is_dir() { "a folder, so its name must end in /" } else { "no regular file" };
            return Err(OutsideError::Failed(format!("{url} is {what}")));
        }
        let real = fs::read_link(handle(opened)).ok().filter(|real| real != path_of(&url));
        let real = real.and_then(|real| self.name_of(&url, &real)).filter(|real| *real != url);
        let micros = metadata.mtime().saturating_mul(1_000_000).saturating_add(metadata.mtime_nsec() / 1000);
        let time = Time(micros.max(0) as u64);
        let (kind, version) = (self.kind_of(opened, metadata), version(metadata));
        let is_doubtful = FILE_SERVERS.contains(&kind) && age(metadata) < SERVER_LAG;
        let known_since = is_doubtful.then(|| self.first_sight(metadata.dev(), &version));
        // There a write through a map may leave a file's times as they are.
        let hides_changes = kind == TMPFS;
        Ok(Object { url, real, hides_changes, known_since, size: metadata.size(), version, time })
    }

    /// The type of its file system. To ask a file server takes a round trip, and a tmpfs answers at once.
    fn kind_of(&self, file: &File, metadata: &Metadata) -> u32 {
        let last = *lock(&self.last_device);
        if let Some((_, kind)) = last.filter(|&(device, kind)| device == metadata.dev() && kind != TMPFS) {
            return kind;
        }
        let kind = fstatfs(file).map_or(0, |it| it.f_type as u32);
        *lock(&self.last_device) = Some((metadata.dev(), kind));
        kind
    }

    fn first_sight(&self, device: u64, version: &str) -> Instant {
        let mut sights = lock(&self.sights);
        if sights.len() >= SIGHTS {
            sights.clear();
        }
        *sights.entry((device, version.into())).or_insert_with(Instant::now)
    }

    pub fn locate(&self, folder: &Url) -> Result<Location> {
        self.refresh_folders_above(folder);
        let (existing, real) = self.follow(folder)?;
        let mount_point = self.mount_point(&real)?;
        let url = self.name_of(folder, &real).and_then(|it| it.join(existing.suffix_of(folder)?).ok());
        let text = |path: &Path| path.to_string_lossy().into_owned();
        Ok(Location {
            url: url.unwrap_or_else(|| folder.clone()),
            mount_point: mount_point.map(text),
            bare_folders: bare_folders(&real, mount_point).into_iter().map(text).collect(),
        })
    }

    pub fn find(&self, url: Url) -> Result<Option<Found>> {
        self.refresh_folders_above(&url);
        let Some(found) = self.look(&url)? else { return self.require_mounted(&url).map(|()| None) };
        Ok(Some(Found { object: self.describe(url, &found)?, tag: None }))
    }

    /// It stops when it has more than `limit` names.
    pub fn list(&self, top: Url, limit: usize) -> Result<Option<Listing>> {
        self.refresh_folders_above(&top);
        self.require_mounted(&top)?;
        let (mut listing, mut unlisted) = (Listing::default(), vec![top.clone()]);
        while let Some(folder) = unlisted.pop() {
            let Some((opened, _)) = self.look(&folder)? else {
                return if folder == top { Ok(None) } else { Err(OutsideError::Changed(top)) };
            };
            for entry in fs::read_dir(handle(&opened)).map_err(|error| explain(&folder, error))? {
                let name = entry.map_err(|error| explain(&folder, error))?.file_name();
                let url = name.to_str().ok_or("it is not UTF-8".into()).and_then(|name| folder.join(name));
                let url =
                    url.map_err(|why| OutsideError::Failed(format!("{folder} holds {name:?}: {why}")))?;
                if name.as_encoded_bytes().starts_with(DRAFT.as_bytes()) {
                    continue;
                }
                match self.look(&url)? {
                    None if path_of(&url).is_symlink() => {
                        return Err(OutsideError::Failed(format!("{url} is a broken link")));
                    }
                    None => return Err(OutsideError::Changed(top)),
                    Some((_, metadata)) if metadata.is_dir() => {
                        listing.folders.push(url.clone());
                        unlisted.push(url);
                    }
                    Some(found) => listing.objects.push(self.describe(url, &found)?),
                }
                if listing.objects.len() + listing.folders.len() > limit {
                    return Ok(Some(listing));
                }
            }
        }
        Ok(Some(listing))
    }

    pub fn read(self: Arc<Self>, object: Object) -> impl Stream<Item = Result<Bytes>> {
        let open = move || {
            let changed = || OutsideError::Changed(object.url.clone());
            let is_same =
                |(_, metadata): &(File, Metadata)| metadata.is_file() && version(metadata) == object.version;
            let (reached, metadata) = self.look(&object.url)?.filter(is_same).ok_or_else(changed)?;
            let file = File::open(handle(&reached)).map_err(|error| explain(&object.url, error))?;
            settle(&file, &metadata, object.known_since);
            Ok(Arc::new((file, object)))
        };
        let blocks = |opened: Arc<(File, Object)>| {
            let offsets = stream::iter((0..opened.1.size).step_by(BLOCK_BYTES));
            let read = move |offset| {
                let opened = opened.clone();
                blocking(move || read_block(&opened.0, &opened.1, offset))
            };
            offsets.map(read).buffered(WINDOW)
        };
        async { blocking(open).await }.map_ok(blocks).try_flatten_stream()
    }

    pub fn provide_folder(&self, url: &Url) -> Result<()> {
        self.require_mounted(url)?;
        self.make_folder(path_of(url)).map(drop).map_err(|error| explain(url, error))
    }

    fn make_folder(&self, path: &Path) -> io::Result<File> {
        match (self.reach(path), path.parent(), path.file_name()) {
            (Err(error), Some(parent), Some(name)) if error.kind() == ErrorKind::NotFound => {
                let parent = self.make_folder(parent)?;
                let path = handle(&parent).join(name);
                match fs::create_dir(&path) {
                    Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                    _ => File::open(handle(&parent))?.sync_all()?,
                }
                self.reach(&path)
            }
            (reached, ..) => reached,
        }
    }

    pub fn upload(&self, url: Url, origin: Origin) -> Result<Drafted> {
        self.require_mounted(&url.parent())?;
        let make = || {
            let folder = self.make_folder(path_of(&url).parent().ok_or(ErrorKind::IsADirectory)?)?;
            let folder = File::open(handle(&folder))?;
            let number = SmallRng::from_os_rng().random();
            let path = draft_in(&folder, number);
            // A file without a name leaves nothing when its worker is killed. NFS has no such files.
            let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
            let (file, is_named) = match rustix::fs::openat(&folder, ".", flags, Mode::from(0o666)) {
                Ok(file) => (file.into(), false),
                Err(_) => (File::create_new(&path)?, true),
            };
            let draft = Draft {
                folder,
                file,
                number,
                path,
                is_named: AtomicBool::new(is_named),
                url: url.clone(),
                time: origin.time,
            };
            rights::inherit(&draft.file, &draft.target()).map(|()| draft)
        };
        make().map(|draft| Drafted(Arc::new(draft))).map_err(|error| explain(&url, error))
    }

    /// A draft is named once, so without that name it can never be renamed.
    pub fn revoke(&self, url: &Url, ticket: &str) -> Result<()> {
        let (Ok(number), Some((folder, _))) = (ticket.parse(), self.look(&url.parent())?) else {
            return Ok(());
        };
        match fs::remove_file(draft_in(&folder, number)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(explain(url, error)),
            _ => Ok(()),
        }
    }
}

/// Sees to it that any later change to the file changes its version. Otherwise the bytes that are read now could stand for
/// later ones, in the cache of inputs and in a seal.
fn settle(file: &File, metadata: &Metadata, known_since: Option<Instant>) {
    let age = known_since.map_or_else(|| age(metadata), |since| since.elapsed());
    std::thread::sleep(if metadata.ctime_nsec() == 0 { COARSE_TICK } else { TICK }.saturating_sub(age));
    // A write through a map changes the times only if its page is clean. Not every disk syncs a file that is only read.
    if age < DIRTY_FOR {
        let _ = file.sync_data();
    }
}

/// How long ago the file was changed, if this machine's clock has dated that.
fn age(metadata: &Metadata) -> Duration {
    let changed_at = Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
    SystemTime::now().duration_since(UNIX_EPOCH + changed_at).unwrap_or_default()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn draft_in(folder: &File, number: u128) -> PathBuf {
    handle(folder).join(format!("{DRAFT}{number:032x}"))
}

/// The version is checked after the read, since a writer changes a file's times before its bytes.
fn read_block(file: &File, object: &Object, offset: u64) -> Result<Bytes> {
    let mut block = vec![0; (object.size - offset).min(BLOCK_BYTES as u64) as usize];
    let read = file.read_exact_at(&mut block, offset);
    match file.metadata() {
        Ok(now) if version(&now) != object.version => Err(OutsideError::Changed(object.url.clone())),
        now => now.and(read).map(|()| block.into()).map_err(|error| explain(&object.url, error)),
    }
}

pub struct Drafted(Arc<Draft>);

struct Draft {
    folder: File,
    file: File,
    number: u128,
    path: PathBuf,
    /// Whether it has ever had that path.
    is_named: AtomicBool,
    url: Url,
    time: Time,
}

impl Drafted {
    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Draft) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let draft = self.0.clone();
        blocking(move || work(&draft).map_err(|error| explain(&draft.url, error))).await
    }
}

#[async_trait]
impl Upload for Drafted {
    async fn append(&mut self, bytes: Bytes) -> Result<()> {
        self.with(move |draft| (&draft.file).write_all(&bytes)).await
    }

    async fn flush(&mut self) -> Result<()> {
        self.with(|Draft { file, time, .. }| {
            file.sync_data()?;
            file.set_modified(UNIX_EPOCH + Duration::from_micros(time.0))?;
            file.sync_all()
        })
        .await
    }

    async fn ticket(&mut self) -> Result<Option<String>> {
        self.with(|draft| draft.name().map(|()| Some(draft.number.to_string()))).await
    }

    async fn publish(self: Box<Self>, over: Option<String>) -> Result<String> {
        let published = self.with(move |draft| draft.publish(over)).await?;
        published.ok_or_else(|| OutsideError::Changed(self.0.url.clone()))
    }
}

impl Draft {
    fn target(&self) -> PathBuf {
        handle(&self.folder).join(path_of(&self.url).file_name().unwrap_or_default())
    }

    fn name(&self) -> io::Result<()> {
        if !self.is_named.swap(true, SeqCst) {
            linkat(CWD, handle(&self.file), CWD, &self.path, AtFlags::SYMLINK_FOLLOW)?;
        }
        Ok(())
    }

    /// `None` if the name has another version than `over`, or the draft has been revoked.
    fn publish(&self, over: Option<String>) -> io::Result<Option<String>> {
        let target = self.target();
        // No other export comes between the look and the rename: it would have revoked this draft first.
        let now = match target.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            metadata => Some(metadata?),
        };
        if now.as_ref().map(version) != over {
            return Ok(None);
        }
        rights::inherit(&self.file, &target)?;
        self.name()?;
        match fs::rename(&self.path, target) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            renamed => renamed?,
        }
        self.folder.sync_all()?;
        Ok(Some(version(&self.file.metadata()?)))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // It may never have had this name, or no longer.
        let _ = fs::remove_file(&self.path);
    }
}

fn handle(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn path_of(url: &Url) -> &Path {
    Path::new(if let Place::File(path) = url.place() { path } else { "" })
}

/// The time of the last change of status is part of it, since `cp -p` and `touch` can keep the other. So is the inode,
/// since files that were made together have the same times, and a link or a moved folder may lead to either.
fn version(it: &Metadata) -> String {
    let times = format!("{}.{:09} {}.{:09}", it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec());
    format!("{} {} {times}", it.ino(), it.size())
}

fn explain(url: &Url, error: io::Error) -> OutsideError {
    use Errno as E;
    let passing =
        [E::STALE, E::TIMEDOUT, E::NOTCONN, E::HOSTDOWN, E::HOSTUNREACH, E::NETUNREACH, E::CONNREFUSED];
    match Errno::from_io_error(&error).is_some_and(|errno| passing.contains(&errno)) {
        true => OutsideError::Unavailable(format!("the disk of {url} does not answer: {error}")),
        false => OutsideError::Failed(format!("cannot use {url}: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_servers_times_do_not_show_that_a_tick_has_passed() {
        let folder = tempfile::tempdir().unwrap();
        let (path, top) = (folder.path().join("x"), format!("file://{}", folder.path().display()));
        let top: Url = top.parse().unwrap();
        fs::write(&path, "1").unwrap();
        // By its times the file is old enough, as a new one is on a server whose clock is behind.
        std::thread::sleep(2 * TICK);
        let disk = Disk::new(std::slice::from_ref(&top));
        *lock(&disk.last_device) = Some((path.metadata().unwrap().dev(), FILE_SERVERS[0]));
        let (began, find) = (Instant::now(), || disk.find(top.join("x").unwrap()).unwrap().unwrap().object);
        let (object, file) = (find(), File::open(&path).unwrap());
        settle(&file, &file.metadata().unwrap(), object.known_since);
        assert!(began.elapsed() >= TICK && object.known_since >= Some(began));
        assert_eq!(find().known_since, object.known_since);
    }
}
