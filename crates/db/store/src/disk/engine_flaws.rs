//! Damage that the log's engine does not survive. Left alone, it would end a store at every start.

use super::listing::list;
use crate::error::{At, Result, StoreError};
use parking_lot::Mutex;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::panic::PanicHookInfo;
use std::path::{Path, PathBuf};
use std::{io, thread};

/// The kind of error for a refused cut or a bad sector.
pub const DAMAGE: io::ErrorKind = io::ErrorKind::InvalidData;

/// Where a file's header has its version, and after that its alignment, which is always 0.
const VERSION_OFFSET: u64 = 53;
/// This version has no alignment. The engine falls back to it for a file whose header a power cut has dropped.
const FIRST_VERSION: u64 = 1;
/// The name of a marker file, which is left in the folder of a log that has made the engine panic.
const HAS_A_HOLE: &str = "has-a-hole";
/// The file that the engine locks.
pub(super) const LOCK: &str = "LOCK";
const COPIER: &str = "log-copier";

/// The engine panics on threads of its own, so logs are opened in turn, to know which is to blame.
static TURN: Mutex<()> = Mutex::new(());
static OPENING: Mutex<Option<PathBuf>> = Mutex::new(None);

/// The files that hold records, the oldest of each kind first.
pub fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let kind = |name: &str| [".rewrite", ".raftlog"].iter().position(|ending| name.ends_with(ending));
    let mut files = list(folder, kind)?;
    files.sort_unstable();
    Ok(files.into_iter().map(|(_, path)| path).collect())
}

pub fn check(folder: &Path) -> Result<()> {
    if folder.join(HAS_A_HOLE).exists() {
        return Err(StoreError::damaged(folder, "entries are missing from its middle"));
    }
    // The alignment has no checksum, and the engine would allocate as much as it says.
    let has_changed = |[version, alignment]: [u64; 2]| version != FIRST_VERSION && alignment != 0;
    match files(folder)?.iter().find(|path| header(path).is_some_and(has_changed)) {
        Some(path) => Err(StoreError::damaged(path, "its header has changed")),
        None => Ok(()),
    }
}

/// Whether a file's records would pass for those of any other, since their checksums leave out its number.
pub fn is_unnumbered(path: &Path) -> bool {
    header(path).is_none_or(|[version, _]| version == FIRST_VERSION)
}

/// A file's version and alignment.
fn header(path: &Path) -> Option<[u64; 2]> {
    let mut fields = [[0; 8]; 2];
    File::open(path).ok()?.read_exact_at(fields.as_flattened_mut(), VERSION_OFFSET).ok()?;
    Some(fields.map(u64::from_be_bytes))
}

pub fn watch<T>(folder: &Path, open: impl FnOnce() -> T) -> T {
    await_lock(folder);
    let _turn = TURN.lock();
    *OPENING.lock() = Some(folder.into());
    let opened = open();
    *OPENING.lock() = None;
    opened
}

/// The engine gives up at once if its lock is held. Whoever has the data folder finds it so only for a moment: a process
/// that is ending has not closed it yet, or one that is being started still has a copy. The engine reports any error.
fn await_lock(folder: &Path) {
    let _ = File::open(folder.join(LOCK)).and_then(|file| file.lock().and_then(|()| file.unlock()));
}

/// Does work in which the engine copies records. The engine panics at any error there, so the error is read back from
/// the panic's message.
pub(super) fn copy(folder: &Path, work: impl FnOnce() + Send) -> Result<()> {
    let copied = thread::scope(|scope| {
        thread::Builder::new().name(COPIER.into()).spawn_scoped(scope, work).map(|copier| copier.join())
    });
    let Err(panic) = copied.map_err(StoreError::NoThread)? else { return Ok(()) };
    let why = panic.downcast_ref::<String>().cloned().unwrap_or_default();
    let is_of_kind = |kind: io::ErrorKind| why.contains(&format!("{kind:?}"));
    if why.contains("Corruption(") || is_of_kind(DAMAGE) {
        return Err(StoreError::damaged(folder, "an entry has changed, or cannot be read"));
    }
    let is_full = is_of_kind(io::ErrorKind::StorageFull) || why.contains("TryAgain(");
    Err(if is_full { io::ErrorKind::StorageFull.into() } else { io::Error::other(why) }).at(folder)
}

/// Whether this panic only ends a [copy], which leaves the originals in use. That holds for the errors that an ordinary
/// purge would return. A failed sync panics in another file, and ends the store.
pub fn is_survivable(panic: &PanicHookInfo) -> bool {
    thread::current().name() == Some(COPIER)
        && panic.location().is_some_and(|location| location.file().ends_with("purge.rs"))
        && panic.payload_as_str().is_some_and(|why| why.contains("`Err` value"))
}

/// Tells the operator what a panic of the engine means. If a log that was being opened is the cause,
/// this marks it, and the next start treats it like any damaged one.
pub fn explain_panic(panic: &PanicHookInfo) {
    if !panic.location().is_some_and(|location| location.file().contains("raft-engine")) {
        return;
    }
    match &*OPENING.lock() {
        Some(folder) if panic.payload_as_str().is_some_and(|why| why.contains("has a hole")) => {
            let _ = fs::write(folder.join(HAS_A_HOLE), []);
            tracing::error!("{} is damaged; start the store again, and it will catch up", folder.display());
        }
        // A panic is the engine's only way to say that a sync has failed.
        _ => tracing::error!("the log cannot be written; check the disk, then start the store again"),
    }
}
