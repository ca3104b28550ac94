//! A small trial of what every program needs of its machine: some process ids, a descriptor, and a scratch disk that takes writes.

use rustix::fs::{Mode, OFlags, open};
use rustix::io::{Errno, write};
use std::path::{Path, PathBuf};
use std::thread::Builder;
use tokio::sync::oneshot;

/// As many as a shell needs for a long pipeline. A thread takes an id as a process does.
const PROCESS_IDS: u32 = 8;
const NO_IDS: &str = "its worker's machine is out of process ids";
const NO_DESCRIPTORS: &str = "its worker is out of file descriptors";

pub async fn examine(scratch: PathBuf) -> Result<(), String> {
    let (tell, finding) = oneshot::channel();
    Builder::new().spawn(move || tell.send(with_ids(PROCESS_IDS - 1, &scratch))).map_err(|_| NO_IDS)?;
    finding.await.unwrap_or(Ok(()))
}

fn with_ids(count: u32, scratch: &Path) -> Result<(), String> {
    let Some(rest) = count.checked_sub(1) else { return try_write(scratch) };
    std::thread::scope(|scope| {
        let thread = Builder::new().spawn_scoped(scope, || with_ids(rest, scratch)).map_err(|_| NO_IDS)?;
        thread.join().unwrap_or(Ok(()))
    })
}

/// A sync would find more, but can take long on a disk that is only busy.
fn try_write(scratch: &Path) -> Result<(), String> {
    let file = open(scratch, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR);
    match file.and_then(|file| write(file, &[0])) {
        Err(error @ (Errno::IO | Errno::ROFS | Errno::UCLEAN | Errno::STALE | Errno::NFILE)) => {
            Err(format!("its worker cannot write in {}: {error}", scratch.display()))
        }
        Err(Errno::MFILE) => Err(NO_DESCRIPTORS.into()),
        // Not every file system has files without names, and a full disk is noticed elsewhere.
        _ => Ok(()),
    }
}
