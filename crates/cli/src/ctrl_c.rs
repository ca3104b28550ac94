//! Ctrl-C, in a command that reads a pipe.
//!
//! The signal goes to the whole pipeline, so the pipe ends too, and that must not pass for the end of the file. A
//! handler may run only after the end has been read. So the signal is blocked, and stays pending for anybody to see.

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use std::io;
use std::os::fd::AsFd;
use tablestack_jobfile::threads;
use tokio::sync::oneshot;

/// Keeps Ctrl-C from ending the process. Call it before any other thread is started.
pub fn hold() -> io::Result<()> {
    Ok(SigSet::from(Signal::SIGINT).thread_block()?)
}

/// Returns once a Ctrl-C is being [held](hold).
pub async fn pressed() -> io::Result<()> {
    // A thread of the runtime would hold up its end.
    let (tell, told) = oneshot::channel();
    threads::detach(|| _ = tell.send(is_pending(PollTimeout::NONE)));
    Ok(told.await.map_err(io::Error::other)?.map(drop)?)
}

/// Fails if a Ctrl-C is being [held](hold).
pub fn check() -> io::Result<()> {
    if is_pending(PollTimeout::ZERO)? { Err(io::Error::other("it was interrupted")) } else { Ok(()) }
}

/// Waits for the signal so long, and leaves it pending.
fn is_pending(patience: PollTimeout) -> nix::Result<bool> {
    let signal = SignalFd::with_flags(&Signal::SIGINT.into(), SfdFlags::SFD_CLOEXEC)?;
    loop {
        match poll(&mut [PollFd::new(signal.as_fd(), PollFlags::POLLIN)], patience) {
            Err(Errno::EINTR) => {}
            ready => return Ok(ready? > 0),
        }
    }
}
