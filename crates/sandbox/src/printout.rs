//! What a running program has printed. The worker reads a resident program's pipes itself, so that it can cut the
//! output between two tasks at once. It hears of any other program's output from the keeper.

use crate::memory_files::send_descriptors;
use crate::talk::News;
use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::fchown;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tablestack_client::task::Owned;
use tablestack_protocol::capture::Capture;
use tablestack_worker::sandbox::Printout;
use tokio::io::Interest;
use tokio::net::unix::pipe::Receiver;

/// The worker's copy of what an ordinary program has printed, as far as its keeper has told.
#[derive(Default)]
pub struct Told([Mutex<Capture>; 2]);

impl Told {
    pub fn hear(&self, news: News) {
        for (mut stream, excerpts) in self.streams().into_iter().zip(news) {
            excerpts.into_iter().for_each(|excerpt| stream.resume(excerpt));
        }
    }
}

impl Printout for Told {
    fn streams(&self) -> [MutexGuard<'_, Capture>; 2] {
        self.0.each_ref().map(|stream| stream.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

/// Standard output and standard error, each with the task that keeps it from filling.
pub struct Pipes([(Arc<Pipe>, Owned<()>); 2]);

struct Pipe {
    reader: Receiver,
    capture: Mutex<Capture>,
}

impl Pipes {
    /// Sends their other ends down `line`, with `hatch`. They belong to `user`, who could not open `/dev/stdout` otherwise.
    pub fn send(line: &impl AsRawFd, hatch: OwnedFd, user: Option<u32>) -> io::Result<Pipes> {
        let ((stdout, theirs), (stderr, their_other)) = (Pipe::new(user)?, Pipe::new(user)?);
        send_descriptors(line, &[theirs.as_raw_fd(), their_other.as_raw_fd(), hatch.as_raw_fd()])?;
        Ok(Pipes([stdout, stderr].map(|pipe| (pipe.clone(), Owned::spawn(pipe.follow())))))
    }
}

impl Printout for Pipes {
    fn streams(&self) -> [MutexGuard<'_, Capture>; 2] {
        self.0.each_ref().map(|(pipe, _)| pipe.catch_up())
    }
}

impl Pipe {
    fn new(user: Option<u32>) -> io::Result<(Arc<Pipe>, PipeWriter)> {
        let (reader, writer) = io::pipe()?;
        if user.is_some() {
            fchown(&writer, user, None)?;
        }
        let reader = Receiver::from_owned_fd(reader.into())?;
        Ok((Arc::new(Pipe { reader, capture: Mutex::default() }), writer))
    }

    async fn follow(self: Arc<Pipe>) {
        while let Ok(ready) = self.reader.ready(Interest::READABLE).await {
            let read = self.reader.try_io(|| match self.read(&mut self.capture()) {
                0 => Err(io::ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            });
            if read.is_err() && ready.is_read_closed() {
                return;
            }
            tokio::task::yield_now().await;
        }
    }

    fn capture(&self) -> MutexGuard<'_, Capture> {
        self.capture.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn catch_up(&self) -> MutexGuard<'_, Capture> {
        let mut capture = self.capture();
        self.read(&mut capture);
        capture
    }

    /// Reads all that the pipe holds now, and no more, however fast the program prints. The runtime may not have
    /// heard of those bytes yet, so it is not asked.
    fn read(&self, capture: &mut Capture) -> usize {
        let Ok(held @ 1..) = rustix::io::ioctl_fionread(&self.reader) else { return 0 };
        let mut bytes = vec![0; held as usize];
        let len = rustix::io::read(&self.reader, &mut bytes).unwrap_or(0);
        capture.add(&bytes[..len]);
        len
    }
}
