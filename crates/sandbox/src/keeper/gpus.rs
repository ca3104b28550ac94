//! Keeps a program from the GPUs that the programs of a dead worker still have.
//!
//! A worker gives each of its GPUs to one task at a time. But when it is killed, its programs take a while to die, and
//! the worker that replaces it knows nothing of them. So each program *marks* its GPUs, with a shared lock on one byte
//! of the scratch folder. The byte's position names the GPU and the worker. Linux drops the lock with its last holder.
//!
//! Nobody waits for the marks of a living worker, since two workers may know different GPUs by the same number.

use crate::remains::is_stopped_or_dead;
use nix::fcntl::{FcntlArg, FdFlag, fcntl};
use nix::libc;
use nix::unistd::Pid;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use tablestack_protocol::ids::stable_hash;

/// Linux gives out no process id beyond this.
const PIDS: i64 = 1 << 22;

/// The marks of one program. They end when this is dropped.
pub struct Marks {
    scratch: File,
    /// For each GPU, the first of its bytes.
    gpus: Vec<i64>,
}

impl Marks {
    /// The program that is started next inherits the marks, so they outlast a keeper that is killed.
    pub fn set(scratch: &Path, gpus: &[&str]) -> io::Result<Marks> {
        let first_byte = |gpu: &&str| (stable_hash(gpu) >> 24) as i64 * PIDS;
        let marks = Marks { scratch: File::open(scratch)?, gpus: gpus.iter().map(first_byte).collect() };
        fcntl(&marks.scratch, FcntlArg::F_SETFD(FdFlag::empty()))?;
        for gpu in &marks.gpus {
            let byte = gpu + i64::from(Pid::parent().as_raw());
            fcntl(&marks.scratch, FcntlArg::F_OFD_SETLK(&lock(libc::F_RDLCK, byte..byte + 1)))?;
        }
        Ok(marks)
    }

    /// Whether a program of a dead or paused worker has one of these GPUs too.
    pub fn are_shared_with_an_orphan(&self) -> io::Result<bool> {
        let mut unsearched = Vec::from_iter(self.gpus.iter().map(|&gpu| gpu..gpu + PIDS));
        while let Some(bytes) = unsearched.pop() {
            // Linux names any one of the locks that are in the way.
            let mut found = lock(libc::F_WRLCK, bytes.clone());
            fcntl(&self.scratch, FcntlArg::F_OFD_GETLK(&mut found))?;
            // A longer lock is no mark.
            if found.l_type == libc::F_UNLCK as i16 || found.l_len != 1 {
                continue;
            }
            if is_stopped_or_dead(Pid::from_raw((found.l_start % PIDS) as i32)) {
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
        let _ = fcntl(&self.scratch, FcntlArg::F_OFD_SETLK(&lock(libc::F_UNLCK, 0..i64::MAX)));
    }
}

fn lock(kind: i32, bytes: Range<i64>) -> libc::flock {
    let (l_start, l_len) = (bytes.start, bytes.end - bytes.start);
    libc::flock { l_type: kind as _, l_whence: 0, l_start, l_len, l_pid: 0 }
}
