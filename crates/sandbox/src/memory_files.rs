//! Files in memory, which a worker or an interpreter fills once, and interpreters map. They have no names, and are never on a disk.

use async_trait::async_trait;
use bytes::Bytes;
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use rustix::buffer::spare_capacity;
use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use tablestack_worker::sandbox::{Hatch, MemoryFile};
use tokio::task::spawn_blocking;

pub struct Anonymous(Arc<File>);

impl Anonymous {
    pub fn new() -> io::Result<Anonymous> {
        let file = memfd_create(c"tablestack-value", MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING)?;
        Ok(Anonymous(Arc::new(file.into())))
    }
}

#[async_trait]
impl MemoryFile for Anonymous {
    /// Fresh pages cost more than the copy, so the worker's thread is spared both.
    async fn append(&self, bytes: Bytes) -> io::Result<()> {
        let file = self.0.clone();
        spawn_blocking(move || (&*file).write_all(&bytes)).await?
    }

    fn seal(&self) -> io::Result<u64> {
        let others = SealFlag::F_SEAL_GROW | SealFlag::F_SEAL_SHRINK | SealFlag::F_SEAL_SEAL;
        let add = |writes| fcntl(&*self.0, FcntlArg::F_ADD_SEALS(others | writes));
        match add(SealFlag::F_SEAL_WRITE) {
            // On a busy machine the kernel itself may hold a page. Only newer kernels have the second seal.
            Err(Errno::EBUSY) => add(SealFlag::F_SEAL_FUTURE_WRITE)?,
            sealed => sealed?,
        };
        Ok(self.0.metadata()?.len())
    }

    async fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let (file, mut bytes) = (self.0.clone(), Vec::with_capacity(len));
        spawn_blocking(move || {
            while bytes.len() < len {
                let at = offset + bytes.len() as u64;
                if rustix::io::pread(&*file, spare_capacity(&mut bytes), at)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            bytes.truncate(len);
            Ok(bytes.into())
        })
        .await?
    }

    fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub struct Socket(UnixStream);

impl Socket {
    /// Also returns the interpreter's end.
    pub fn new() -> io::Result<(Socket, OwnedFd)> {
        let (ours, theirs) = UnixStream::pair()?;
        Ok((Socket(ours), theirs.into()))
    }
}

impl Hatch for Socket {
    fn pass(&self, file: &dyn MemoryFile) -> io::Result<()> {
        send_descriptors(&self.0, &[file.descriptor().as_raw_fd()])
    }
}

/// Sends them with one byte, and never waits.
pub fn send_descriptors(socket: &impl AsRawFd, descriptors: &[RawFd]) -> io::Result<()> {
    let (byte, rights) = ([IoSlice::new(&[0])], [ControlMessage::ScmRights(descriptors)]);
    sendmsg::<()>(socket.as_raw_fd(), &byte, &rights, MsgFlags::MSG_NOSIGNAL | MsgFlags::MSG_DONTWAIT, None)?;
    Ok(())
}
