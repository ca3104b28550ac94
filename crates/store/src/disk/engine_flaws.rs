//! Damage that the log's engine does not survive. Left alone, it would end a store at every start.

use crate::error::{At, Result, StoreError};
use parking_lot::Mutex;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::panic::PanicHookInfo;
use std::path::{Path, PathBuf};
use tablestack_net::private;

/// Where a file's header has its version, and after that its alignment, which is always 0.
const VERSION_OFFSET: u64 = 53;
/// It has no alignment. The engine falls back to it for a file whose header a power cut has dropped.
const FIRST_VERSION: [u8; 8] = 1u64.to_be_bytes();
/// Left in a log that has made the engine panic, or of which it has cut off too much.
const HAS_A_HOLE: &str = "has-a-hole";
const HOLE: &str = "entries are missing from its middle";

/// The engine panics on threads of its own, so logs are opened in turn, to know which is to blame.
static TURN: Mutex<()> = Mutex::new(());
static OPENING: Mutex<Option<PathBuf>> = Mutex::new(None);

pub fn check(folder: &Path) -> Result<()> {
    if folder.join(HAS_A_HOLE).exists() {
        return Err(StoreError::damaged(folder, HOLE));
    }
    // The alignment has no checksum, and the engine would allocate as much as it says.
    let is_log = |name: &str| (name.ends_with(".raftlog") || name.ends_with(".rewrite")).then_some(());
    for ((), path) in super::list(folder, is_log)? {
        let mut fields = [0; 16];
        let read = File::open(&path).and_then(|file| file.read_exact_at(&mut fields, VERSION_OFFSET));
        let (version, alignment) = fields.split_at(8);
        if read.is_ok() && version != FIRST_VERSION && alignment != [0; 8] {
            return Err(StoreError::damaged(&path, "its header has changed"));
        }
    }
    Ok(())
}

/// The engine has already cut the file, so a later start would find nothing wrong. The note holds the
/// file as it was found, since the rest of it may be the only copy.
pub fn note_hole(folder: &Path, as_found: &[u8]) -> StoreError {
    let noted = fs::write(folder.join(HAS_A_HOLE), as_found).and_then(|()| private::sync_tree(folder));
    noted.at(folder).err().unwrap_or_else(|| StoreError::damaged(folder, HOLE))
}

pub fn watch<T>(folder: &Path, open: impl FnOnce() -> T) -> T {
    let _turn = TURN.lock();
    *OPENING.lock() = Some(folder.into());
    let opened = open();
    *OPENING.lock() = None;
    opened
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
