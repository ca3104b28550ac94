//! The worker's side of [settling](tablestack_client::settling). It never touches a mount that has not called.

use async_trait::async_trait;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{getsockopt, sockopt};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::{fs, io, mem};
use tablestack_client::settling::{SAVED, SAVED_SO_FAR, SETTLE, SETTLE_LAST, socket_of};
use tablestack_worker::sandbox::Saves;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::sync::Mutex;

/// The mounts through which one keeper's processes have written.
pub struct Callers {
    listener: UnixListener,
    /// Whom programs run as, if that is not the worker's user.
    user: Option<u32>,
    lines: Mutex<Vec<UnixStream>>,
}

impl Callers {
    pub fn of(keeper: u32, user: Option<u32>) -> io::Result<Callers> {
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(socket_of(keeper)?)?)?;
        listener.set_nonblocking(true)?;
        Ok(Callers { listener, user, lines: Mutex::default() })
    }

    fn accept(&self, lines: &mut Vec<UnixStream>) -> io::Result<()> {
        // An `accept` that finds nobody still makes a socket, which takes ten times as long as this.
        if poll(&mut [PollFd::new(self.listener.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(0) {
            return Ok(());
        }
        loop {
            let line = match self.listener.accept() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                accepted => accepted?.0,
            };
            if self.trusts(getsockopt(&line, sockopt::PeerCredentials)?.uid())? {
                line.set_nonblocking(true)?;
                lines.push(UnixStream::from_std(line)?);
            }
        }
    }

    /// Anybody can connect, but only a user whose mount a task could use may hold the task up.
    fn trusts(&self, user: u32) -> io::Result<bool> {
        if user == 0 || user == self.user.unwrap_or(nix::unistd::geteuid().as_raw()) {
            return Ok(true);
        }
        let (mounts, owner) = (fs::read("/proc/self/mounts")?, format!(",user_id={user},"));
        let is_shared = |it: &str| it.starts_with("tablestack ") && it.contains(",allow_other");
        Ok(String::from_utf8_lossy(&mounts).lines().any(|it| is_shared(it) && it.contains(&owner)))
    }
}

#[async_trait]
impl Saves for Callers {
    async fn settle(&self, has_ended: bool) -> bool {
        let mut lines = self.lines.lock().await;
        let mut is_saved = self.accept(&mut lines).is_ok();
        for mut line in mem::take(&mut *lines) {
            // A mount that has ended in good order has left its answer.
            let _ = line.write_u8(if has_ended { SETTLE_LAST } else { SETTLE }).await;
            match line.read_u8().await {
                Ok(SAVED) => {}
                Ok(SAVED_SO_FAR) => lines.push(line),
                _ => is_saved = false,
            }
        }
        is_saved
    }
}
