//! Ends each program before its task can begin again elsewhere.
//!
//! A worker that is paused cannot stop anything. So a program runs under a [`Watchdog`], which is set to when
//! its lease may end, and is moved only by a renewal of that lease. And a worker that stops a program itself
//! keeps its lease and its slots until the program has gone.

use crate::sandbox::{SandboxError, Watchdog};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tablestack_protocol::exchange::Report;
use tablestack_protocol::limits::SELF_FENCE;
use tablestack_protocol::{LeaseId, SessionId};

/// A busy session is renewed every few milliseconds, but its watchdogs are moved by no less than this.
const LEAST_MOVE: Duration = Duration::from_millis(50);

/// The watchdogs of one worker's programs, by session. All times are [uptimes](crate::sandbox::Sandboxes::uptime).
#[derive(Default)]
pub struct Watchdogs(Mutex<Vec<Watched>>);

struct Watched {
    session: SessionId,
    expiry: Duration,
    /// The leases whose programs have begun, until their outcome is sent. Those that run have a watchdog.
    programs: Vec<(LeaseId, Option<Arc<dyn Watchdog>>)>,
}

impl Watchdogs {
    /// Notes that an exchange is about to be sent. A session's first exchange sets its first expiry, since none of
    /// its leases can be older than that exchange.
    pub fn sending(&self, session: SessionId, reports: &[Report], now: Duration) {
        let ends =
            |lease_id| reports.iter().any(|report| report.lease_id == lease_id && report.outcome.is_some());
        let mut sessions = self.sessions();
        match sessions.iter_mut().find(|watched| watched.session == session) {
            Some(watched) => watched.programs.retain(|&(lease_id, _)| !ends(lease_id)),
            None => sessions.push(Watched { session, expiry: now + SELF_FENCE, programs: Vec::new() }),
        }
    }

    /// The exchange that was sent at `sent_at` has been answered.
    pub fn renewed(&self, session: SessionId, sent_at: Duration) {
        self.with(session, |watched| {
            let expiry = sent_at + SELF_FENCE;
            if expiry >= watched.expiry + LEAST_MOVE {
                watched.expiry = expiry;
                watched.programs.iter().flat_map(|(_, it)| it).for_each(|watchdog| _ = watchdog.set(expiry));
            }
        });
    }

    pub fn retain(&self, is_open: impl Fn(SessionId) -> bool) {
        self.sessions().retain(|watched| is_open(watched.session));
    }

    /// Puts a program under a lease, before the program does any work for it. This fails if the lease may have ended.
    pub fn watch(
        &self,
        session: SessionId,
        lease_id: LeaseId,
        watchdog: Arc<dyn Watchdog>,
    ) -> Result<(), SandboxError> {
        let watching = self.with(session, |watched| {
            watchdog.set(watched.expiry)?;
            watched.programs.push((lease_id, Some(watchdog)));
            Ok(())
        });
        watching.unwrap_or(Err(SandboxError::Interrupted))
    }

    /// The lease's program has ended, or waits for another task.
    pub fn release(&self, session: SessionId, lease_id: LeaseId) {
        self.with(session, |watched| {
            let own = watched.programs.iter_mut().filter(|(other, _)| *other == lease_id);
            own.for_each(|(_, watchdog)| *watchdog = None);
        });
    }

    pub fn has_begun(&self, session: SessionId, lease_id: LeaseId) -> bool {
        self.with(session, |watched| watched.programs.iter().any(|(other, _)| *other == lease_id))
            == Some(true)
    }

    /// Whether the lease has a program that has not been [released](Watchdogs::release).
    pub fn is_watching(&self, session: SessionId, lease_id: LeaseId) -> bool {
        !self.of_lease(session, lease_id).is_empty()
    }

    /// Returns once nothing is left of the programs that an attempt has dropped without releasing them.
    pub async fn await_end(&self, session: SessionId, lease_id: LeaseId) {
        for watchdog in self.of_lease(session, lease_id) {
            watchdog.gone().await;
        }
        self.release(session, lease_id);
    }

    fn of_lease(&self, session: SessionId, lease_id: LeaseId) -> Vec<Arc<dyn Watchdog>> {
        let watchdogs = self.with(session, |watched| {
            let own = watched.programs.iter().filter(|(other, _)| *other == lease_id);
            own.filter_map(|(_, watchdog)| watchdog.clone()).collect()
        });
        watchdogs.unwrap_or_default()
    }

    fn with<T>(&self, session: SessionId, change: impl FnOnce(&mut Watched) -> T) -> Option<T> {
        self.sessions().iter_mut().find(|watched| watched.session == session).map(change)
    }

    fn sessions(&self) -> MutexGuard<'_, Vec<Watched>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
