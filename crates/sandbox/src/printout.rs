//! What a resident program prints. The worker reads that itself, so that it can cut it between two tasks at once.
//!
//! The keeper could not hand it over meanwhile: it must never wait for a worker while a program runs.

use crate::keeper::Capture;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use std::io::{self, IoSlice, PipeReader, PipeWriter, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::fchown;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tablestack_client::task::Owned;
use tablestack_worker::sandbox::{Captured, Printout};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Standard output and standard error, each with the task that keeps it from filling.
pub struct Pipes([(Arc<Pipe>, Owned<()>); 2]);

struct Pipe {
    reader: AsyncFd<PipeReader>,
    capture: Mutex<Capture>,
}

impl Pipes {
    /// Sends their other ends down `line`, with one byte. They belong to `user`, who could not open `/dev/stdout` otherwise.
    pub fn send(line: &impl AsRawFd, user: Option<u32>) -> io::Result<Pipes> {
        let ((stdout, theirs), (stderr, their_other)) = (Pipe::new(user)?, Pipe::new(user)?);
        let ends = [theirs.as_raw_fd(), their_other.as_raw_fd()];
        let (byte, rights) = ([IoSlice::new(&[0])], [ControlMessage::ScmRights(&ends)]);
        sendmsg::<()>(line.as_raw_fd(), &byte, &rights, MsgFlags::MSG_NOSIGNAL, None)?;
        Ok(Pipes([stdout, stderr].map(|pipe| (pipe.clone(), Owned::spawn(pipe.follow())))))
    }
}

impl Printout for Pipes {
    fn so_far(&self) -> [Captured; 2] {
        self.0.each_ref().map(|(pipe, _)| pipe.catch_up().clone().finish())
    }

    fn clear(&self) {
        self.0.iter().for_each(|(pipe, _)| *pipe.catch_up() = Capture::default());
    }
}

impl Pipe {
    fn new(user: Option<u32>) -> io::Result<(Arc<Pipe>, PipeWriter)> {
        let (reader, writer) = io::pipe()?;
        if user.is_some() {
            fchown(&writer, user, None)?;
        }
        // The program can open this end too, and take what was about to be read.
        fcntl(&reader, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
        let reader = AsyncFd::with_interest(reader, Interest::READABLE)?;
        Ok((Arc::new(Pipe { reader, capture: Mutex::default() }), writer))
    }

    async fn follow(self: Arc<Pipe>) {
        while let Ok(mut event) = self.reader.readable().await
            && !event.ready().is_read_closed()
        {
            event.clear_ready();
            drop(self.catch_up());
            tokio::task::yield_now().await;
        }
    }

    /// Reads all that the pipe holds now, and no more, however fast the program prints.
    fn catch_up(&self) -> MutexGuard<'_, Capture> {
        let mut capture = self.capture.lock().unwrap_or_else(PoisonError::into_inner);
        let mut reader = self.reader.get_ref();
        if let Ok(held @ 1..) = rustix::io::ioctl_fionread(reader) {
            let mut bytes = vec![0; held as usize];
            let len = reader.read(&mut bytes).unwrap_or(0);
            capture.add(&bytes[..len]);
        }
        capture
    }
}
