//! A small trial of what every program needs of its machine: some process ids, a descriptor, and a scratch disk that takes writes.

use rustix::fs::{Mode, OFlags, fcntl_setfl, open};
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

#[repr(align(4096))]
struct Page([u8; 4096]);

/// The write passes the page cache by, so it meets the device. A sync can take long on a disk that is only busy.
fn try_write(scratch: &Path) -> Result<(), String> {
    let file = open(scratch, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR);
    // Not every file system allows that.
    let file = file.inspect(|file| _ = fcntl_setfl(file, OFlags::DIRECT));
    match file.and_then(|file| write(file, &Page([0; 4096]).0)) {
        Err(error @ (Errno::IO | Errno::ROFS | Errno::UCLEAN | Errno::STALE | Errno::NFILE)) => {
            Err(format!("its worker cannot write in {}: {error}", scratch.display()))
        }
        Err(Errno::MFILE) => Err(NO_DESCRIPTORS.into()),
        // Not every file system has files without names, and a full disk is noticed elsewhere.
        _ => Ok(()),
    }
}
