//! A keeper's watchdog: a timer of Linux's, which the worker sets and the keeper waits for.
//!
//! Both have the same open file, so to move the deadline sends no message, and wakes nobody. The timer runs on
//! `CLOCK_BOOTTIME`, which goes on through a suspend. After any freeze it has fired by the time that the keeper wakes.

use async_trait::async_trait;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use nix::time::{self, clock_gettime};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use tablestack_worker::sandbox::{SandboxError, Watchdog};
use tokio::sync::watch;
use tokio::time::timeout;

/// A killed process that has not gone after this long waits for some disk. It does nothing more, so it counts as gone.
const STUCK: Duration = Duration::from_secs(20);

pub struct Timer {
    timer: TimerFd,
    /// Whether it has fired for good.
    has_expired: Mutex<bool>,
    /// This channel has no receiver once the keeper and all its programs have gone.
    life: watch::Sender<()>,
    are_killed: Arc<AtomicBool>,
}

/// To be dropped when the keeper and all its programs have gone.
pub struct Life {
    _lasts: watch::Receiver<()>,
    are_killed: Arc<AtomicBool>,
}

impl Life {
    /// Notes whether every process that is left of the programs has been killed.
    pub fn set_killed(&self, are_killed: bool) {
        self.are_killed.store(are_killed, Relaxed);
    }
}

pub fn uptime() -> Duration {
    clock_gettime(time::ClockId::CLOCK_BOOTTIME).expect("Linux has this clock").into()
}

impl Timer {
    pub fn new() -> io::Result<(Timer, Life)> {
        let timer = TimerFd::new(ClockId::CLOCK_BOOTTIME, TimerFlags::TFD_CLOEXEC)?;
        let ((sender, _lasts), are_killed) = (watch::channel(()), Arc::<AtomicBool>::default());
        let life = Life { _lasts, are_killed: are_killed.clone() };
        Ok((Timer { timer, has_expired: Mutex::new(false), life: sender, are_killed }, life))
    }

    /// Ends the keeper's program, and lets it run no other.
    pub fn expire(&self) {
        let mut has_expired = self.has_expired.lock().unwrap_or_else(PoisonError::into_inner);
        *has_expired = true;
        let _ = self.fire_at(Duration::from_nanos(1));
    }

    pub fn has_expired(&self) -> bool {
        *self.has_expired.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn fire_at(&self, deadline: Duration) -> nix::Result<()> {
        self.timer.set(Expiration::OneShot(deadline.into()), TimerSetTimeFlags::TFD_TIMER_ABSTIME)
    }

    /// The keeper's end, which is readable while the deadline has passed.
    pub fn share(&self) -> io::Result<OwnedFd> {
        self.timer.as_fd().try_clone_to_owned()
    }
}

impl AsFd for Timer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}

#[async_trait]
impl Watchdog for Timer {
    fn set(&self, deadline: Duration) -> Result<(), SandboxError> {
        let has_expired = self.has_expired.lock().unwrap_or_else(PoisonError::into_inner);
        if !*has_expired && self.fire_at(deadline).is_ok() && uptime() < deadline {
            Ok(())
        } else {
            Err(SandboxError::Interrupted)
        }
    }

    async fn gone(&self) {
        while timeout(STUCK, self.life.closed()).await.is_err() && !self.are_killed.load(Relaxed) {}
    }
}
