//! Damage that the log's engine does not survive. Left alone, it would end a store at every start.

use super::listing::list;
use crate::error::{Result, StoreError};
use parking_lot::Mutex;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::panic::PanicHookInfo;
use std::path::{Path, PathBuf};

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
