//! Asking whether this machine can still run programs, so that its trouble is not taken for a task's.
//!
//! An attempt waits for its scratch disk in many places, and none of them knows how long is too long. So one
//! [examination](Sandboxes::examine) stands for all: it is due while any attempt lasts, and after one has failed.
//!
//! A worker that is set aside is back as soon as it finishes any task. So once the process has met trouble of its own, no
//! task of any kind begins until an examination has passed.

use crate::sandbox::Sandboxes;
use futures::FutureExt;
use futures::future::{Shared, pending};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tablestack_client::task::Owned;
use tablestack_protocol::exchange::Blame;
use tokio::time::{Instant, sleep, timeout, timeout_at};

const EVERY: Duration = Duration::from_secs(2);
/// A disk that has not answered for this long has hung.
const PATIENCE: Duration = Duration::from_secs(20);
/// An attempt bears with a hung disk for this share of the time that it has run, if that is longer.
const SHARE_OF_AGE: u32 = 10;
pub const HUNG: &str = "its worker's scratch disk has hung";
/// How the system's error reads, wherever it has been quoted.
const NO_DESCRIPTORS: &str = "Too many open files";

/// When it began, and what it finds.
type Checkup = (Instant, Shared<Owned<Result<(), String>>>);

pub struct Checkups {
    sandboxes: Option<Arc<dyn Sandboxes>>,
    /// Only one is under way at a time, since each that hangs keeps its threads.
    latest: Mutex<Option<Checkup>>,
    is_suspect: AtomicBool,
}

impl Checkups {
    pub fn new(sandboxes: Option<Arc<dyn Sandboxes>>) -> Checkups {
        Checkups { sandboxes, latest: Mutex::default(), is_suspect: false.into() }
    }

    fn latest(&self) -> MutexGuard<'_, Option<Checkup>> {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The one that is under way or younger than `age`, or else a new one.
    fn recent(&self, age: Duration) -> Option<Checkup> {
        let (sandboxes, mut latest) = (self.sandboxes.clone()?, self.latest());
        latest.take_if(|(began, finding)| began.elapsed() >= age && finding.clone().now_or_never().is_some());
        let begin = || (Instant::now(), Owned::spawn(async move { sandboxes.examine().await }).shared());
        Some(latest.get_or_insert_with(begin).clone())
    }

    fn has_hung(&self) -> bool {
        let is_overdue = |(began, finding): &Checkup| {
            finding.peek().is_none()
                && began.elapsed() >= PATIENCE
                && finding.clone().now_or_never().is_none()
        };
        self.latest().as_ref().is_some_and(is_overdue)
    }

    /// Does not begin the `work` if the disk has hung, and drops it if the disk hangs.
    pub async fn unless_hung<F: Future>(&self, work: F) -> Option<F::Output> {
        (!self.has_hung()).then_some(())?;
        tokio::select! {
            biased;
            output = work => Some(output),
            () = self.hang() => None,
        }
    }

    /// Returns once the disk has hung, and no sooner than [`EVERY`].
    pub async fn hang(&self) {
        let since = Instant::now();
        loop {
            sleep(EVERY).await;
            let Some((began, finding)) = self.recent(EVERY) else { return pending().await };
            let patience = PATIENCE.max(began.saturating_duration_since(since) / SHARE_OF_AGE);
            if timeout_at(began + patience, finding).await.is_err() {
                return;
            }
        }
    }

    /// Takes in why an attempt has no result.
    pub fn hear(&self, blame: Blame, why: &str) {
        if blame == Blame::Worker || blame != Blame::Task && why.contains(NO_DESCRIPTORS) {
            self.is_suspect.store(true, Relaxed);
        }
    }

    /// Why no task may begin, if the process has met trouble of its own and that lasts.
    pub async fn lasting_ailment(&self) -> Option<String> {
        self.is_suspect.load(Relaxed).then_some(())?;
        let ailment = if self.has_hung() { Some(HUNG.into()) } else { Box::pin(self.ailment()).await };
        self.is_suspect.store(ailment.is_some(), Relaxed);
        ailment
    }

    /// What is wrong with the machine now, if anything.
    pub async fn ailment(&self) -> Option<String> {
        let (_, finding) = self.recent(Duration::ZERO)?;
        timeout(PATIENCE, finding).await.map_or(Some(HUNG.into()), Result::err)
    }
}
