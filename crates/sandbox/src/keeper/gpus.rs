//! Keeps a program from the GPUs that the programs of a dead worker still have.
//!
//! A worker gives each of its GPUs to one task at a time. But when it is killed, its programs take a while to die, and
//! the worker that replaces it knows nothing of them. So each program *marks* its GPUs, with a shared lock on one byte
//! of `/proc`, which all the workers of a machine share. The byte's position names the GPU and the worker. Linux drops
//! the lock with its last holder.
//!
//! Nobody waits for the marks of a living worker, since two workers may know different GPUs by the same number.

use crate::remains::{is_stopped_or_dead, started_at};
use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use nix::libc;
use nix::unistd::Pid;
use std::fs::File;
use std::io;
use std::ops::Range;
use tablestack_protocol::ids::stable_hash;

/// Linux gives out no process id beyond this.
const PIDS: i64 = 1 << 22;
/// A GPU has a byte for each process id, at each of 65,536 start times.
const BYTES_A_GPU: i64 = PIDS << 16;

/// The marks of one program. They end when this is dropped.
pub struct Marks {
    folder: File,
    /// For each GPU, the first of its bytes.
    gpus: Vec<i64>,
}

impl Marks {
    /// The program that is started next inherits the marks, so they outlast a keeper that is killed.
    pub fn set(gpus: &[&str]) -> io::Result<Marks> {
        let first_byte = |gpu: &&str| (stable_hash(gpu) >> 40) as i64 * BYTES_A_GPU;
        let marks = Marks { folder: File::open("/proc")?, gpus: gpus.iter().map(first_byte).collect() };
        fcntl(&marks.folder, FcntlArg::F_SETFD(FdFlag::empty()))?;
        let worker = offset_of(Pid::parent(), started_at(Pid::parent()).unwrap_or(0));
        for gpu in &marks.gpus {
            let byte = gpu + worker;
            fcntl(&marks.folder, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK, byte..byte + 1)))?;
        }
        Ok(marks)
    }

    /// Whether a program of a dead or paused worker has one of these GPUs too.
    pub fn are_shared_with_an_orphan(&self) -> io::Result<bool> {
        let mut unsearched = Vec::from_iter(self.gpus.iter().map(|&gpu| gpu..gpu + BYTES_A_GPU));
        while let Some(bytes) = unsearched.pop() {
            // Linux names any one of the locks that are in the way.
            let mut found = lock(libc::F_WRLCK, bytes.clone());
            fcntl(&self.folder, FcntlArg::F_OFD_GETLK(&mut found))?;
            // A longer lock is no mark.
            if found.l_type == libc::F_UNLCK as i16 || found.l_len != 1 {
                continue;
            }
            if !is_of_a_running_worker(found.l_start % BYTES_A_GPU) {
                return Ok(true);
            }
            let around = [bytes.start..found.l_start, found.l_start + 1..bytes.end];
            unsearched.extend(around.into_iter().filter(|bytes| !bytes.is_empty()));
        }
        Ok(false)
    }
}

impl Drop for Marks {
    /// The program may have handed its copy to a stranger.
    fn drop(&mut self) {
        let _ = fcntl(&self.folder, FcntlArg::F_OFD_SETLK(&lock(libc::F_UNLCK, 0..i64::MAX)));
    }
}

/// A busy machine gives a dead worker's id to a stranger within seconds, so the start time is part of a worker's name.
fn offset_of(worker: Pid, started_at: u64) -> i64 {
    i64::from(started_at as u16) * PIDS + i64::from(worker.as_raw())
}

fn is_of_a_running_worker(offset: i64) -> bool {
    let worker = Pid::from_raw((offset % PIDS) as i32);
    !is_stopped_or_dead(worker) && started_at(worker).is_some_and(|time| offset_of(worker, time) == offset)
}

fn lock(kind: i32, bytes: Range<i64>) -> libc::flock {
    let (l_start, l_len) = (bytes.start, bytes.end - bytes.start);
    libc::flock { l_type: kind as _, l_whence: 0, l_start, l_len, l_pid: 0 }
}
