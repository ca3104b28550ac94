//! A small trial of what every program needs of its machine: some process ids, a descriptor, and a scratch disk that takes writes.

use rustix::fd::OwnedFd;
use rustix::fs::{Dev, Mode, OFlags, fcntl_setfl, fstat, major, minor, open};
use rustix::io::{Errno, write};
use std::path::{Path, PathBuf};
use std::thread::Builder;
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// As many as a shell needs for a long pipeline. A thread takes an id as a process does.
const PROCESS_IDS: u32 = 8;
const NO_IDS: &str = "its worker's machine is out of process ids";
const NO_DESCRIPTORS: &str = "its worker is out of file descriptors";
/// How long a write waits before its device is asked whether it is only busy.
const GLANCE: Duration = Duration::from_secs(5);

/// A write that is left in a busy device's queue keeps its thread. With this many, the oldest has waited for minutes, and the
/// next examination hangs.
static WRITES: Semaphore = Semaphore::const_new(32);

type Finding = Result<(), String>;

pub async fn examine(scratch: PathBuf) -> Finding {
    let ((opened, opening), (written, writing)) = (oneshot::channel(), oneshot::channel());
    let turn = WRITES.acquire().await;
    let trial = move || {
        let (file, _turn) = (with_ids(PROCESS_IDS - 1, &scratch), turn);
        let Ok(Some(file)) = file else { return drop(written.send(file.map(drop))) };
        _ = opened.send(fstat(&file).map_or(0, |it| it.st_dev));
        _ = written.send(try_write(file).or_else(|error| judge(error, &scratch)));
    };
    Builder::new().spawn(trial).map_err(|_| NO_IDS)?;
    let device = opening.await.ok();
    await_write(writing, || ended_writes(device?)).await
}

/// Waits for as long as the device is known to end no write. A long queue is no hang.
async fn await_write(
    mut writing: oneshot::Receiver<Finding>,
    ended_writes: impl Fn() -> Option<u64>,
) -> Finding {
    loop {
        let before = ended_writes();
        match timeout(GLANCE, &mut writing).await {
            Ok(finding) => return finding.unwrap_or(Ok(())),
            Err(_) if before.is_some() && before == ended_writes() => {}
            Err(_) => return Ok(()),
        }
    }
}

/// File systems such as Btrfs and overlayfs name no device.
fn ended_writes(device: Dev) -> Option<u64> {
    let counts =
        std::fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device))).ok()?;
    counts.split_whitespace().nth(4)?.parse().ok()
}

fn with_ids(count: u32, scratch: &Path) -> Result<Option<OwnedFd>, String> {
    let Some(rest) = count.checked_sub(1) else {
        let file = open(scratch, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::RUSR);
        return file.map(Some).or_else(|error| judge(error, scratch).map(|()| None));
    };
    std::thread::scope(|scope| {
        let thread = Builder::new().spawn_scoped(scope, || with_ids(rest, scratch)).map_err(|_| NO_IDS)?;
        thread.join().unwrap_or(Ok(None))
    })
}

#[repr(align(4096))]
struct Page([u8; 4096]);

/// The write passes the page cache by, so it meets the device. A sync can take long on a disk that is only busy.
fn try_write(file: OwnedFd) -> Result<(), Errno> {
    // Not every file system allows that.
    _ = fcntl_setfl(&file, OFlags::DIRECT);
    write(file, &Page([0; 4096]).0).map(drop)
}

fn judge(error: Errno, scratch: &Path) -> Finding {
    match error {
        Errno::IO | Errno::ROFS | Errno::UCLEAN | Errno::STALE | Errno::NFILE => {
            Err(format!("its worker cannot write in {}: {error}", scratch.display()))
        }
        Errno::MFILE => Err(NO_DESCRIPTORS.into()),
        // Not every file system has files without names, and a full disk is noticed elsewhere.
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[tokio::test(start_paused = true)]
    async fn a_write_that_waits_is_a_hang_only_if_its_device_ends_no_other() {
        let count = Cell::new(0);
        let busy = || Some(count.replace(count.get() + 1));
        let devices: [(&dyn Fn() -> Option<u64>, _); 3] =
            [(&busy, Some(Ok(()))), (&|| None, Some(Ok(()))), (&|| Some(7), None)];
        for (ended_writes, expected) in devices {
            let (_never, writing) = oneshot::channel();
            assert_eq!(timeout(GLANCE * 100, await_write(writing, ended_writes)).await.ok(), expected);
        }
    }
}
