//! The locks by which worker processes share the cache.
//!
//! Each lock is one byte of one file. So an attempt needs one descriptor for any number of locks, and they end with
//! the attempt or with its process.

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use tablestack_protocol::ids::stable_hash;

const FILE: &str = "private/locks";

pub struct Locks(File);

#[derive(Clone, Copy)]
#[repr(i32)]
pub enum Lock {
    None = libc::F_UNLCK,
    Shared = libc::F_RDLCK,
    Exclusive = libc::F_WRLCK,
}

impl Locks {
    pub fn of(cache: &Path) -> io::Result<Locks> {
        File::options().read(true).append(true).create(true).mode(0o600).open(cache.join(FILE)).map(Locks)
    }

    /// Replaces the lock on a name in one step. Returns `false` if another holder is in the way.
    pub fn set(&self, name: &str, lock: Lock) -> io::Result<bool> {
        let l_start = (stable_hash(name) >> 2) as _;
        let byte = libc::flock { l_type: lock as _, l_whence: 0, l_start, l_len: 1, l_pid: 0 };
        match fcntl(&self.0, FcntlArg::F_OFD_SETLK(&byte)) {
            Err(Errno::EAGAIN | Errno::EACCES) => Ok(false),
            set => Ok(set.map(|_| true)?),
        }
    }

    /// Whether these are still the locks of this cache, which may have been removed and made anew.
    pub fn are_of(&self, cache: &Path) -> bool {
        let both = self.0.metadata().ok().zip(cache.join(FILE).metadata().ok());
        both.is_some_and(|(ours, named)| (ours.dev(), ours.ino()) == (named.dev(), named.ino()))
    }
}

impl Drop for Locks {
    /// Closing is not enough: a child that another thread is starting shares the locks until it runs its program.
    fn drop(&mut self) {
        let all = libc::flock { l_type: libc::F_UNLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
        let _ = fcntl(&self.0, FcntlArg::F_OFD_SETLK(&all));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dropped_locks_are_free_though_a_child_still_has_their_descriptor() {
        let cache = tempfile::tempdir().unwrap();
        std::fs::create_dir(cache.path().join("private")).unwrap();
        let [first, second] = [(); 2].map(|()| Locks::of(cache.path()).unwrap());
        let _inherited = first.0.try_clone().unwrap();
        assert!(first.set("name", Lock::Shared).unwrap());
        assert!(!second.set("name", Lock::Exclusive).unwrap());
        drop(first);
        assert!(second.set("name", Lock::Exclusive).unwrap());
    }
}
