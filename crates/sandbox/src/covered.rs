//! The keepers from which the folder of the [realms](crate::places) is covered.
//!
//! A cover falls off a folder that is deleted, as by a cleaning of the scratch room, and a new folder of that name has none.
//! So a keeper must be gone before its worker uses another folder than the one that it has covered.

use crate::secrets::{Identity, identity};
use crate::timer::Timer;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError, Weak};
use std::time::Duration;
use tablestack_worker::sandbox::{SandboxError, Watchdog};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

/// Another worker of the machine may make the new folder, so each looks this often.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const LOOKS_IN_A_CLEANING: u32 = 20;
const GONE_WITHIN: Duration = Duration::from_secs(5);

type Keepers = Vec<(Weak<Timer>, Option<Identity>)>;

pub struct Covered {
    folder: PathBuf,
    keepers: Mutex<Keepers>,
    looker: Once,
}

impl Covered {
    pub fn new(folder: PathBuf) -> Arc<Covered> {
        Arc::new(Covered { folder, keepers: Mutex::default(), looker: Once::new() })
    }

    fn keepers(&self) -> MutexGuard<'_, Keepers> {
        self.keepers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Comes before the keeper covers anything.
    pub fn add(self: &Arc<Self>, timer: &Arc<Timer>) {
        let found = identity(&self.folder);
        self.keepers().push((Arc::downgrade(timer), found));
        self.looker.call_once(|| drop(tokio::spawn(keep_looking(Arc::downgrade(self)))));
    }

    /// Ends the programs of the keepers that have covered another folder, and returns those keepers' timers.
    pub async fn end_uncovered(self: &Arc<Self>) -> Vec<Arc<Timer>> {
        self.keepers().retain(|(timer, _)| timer.strong_count() > 0);
        let (covered, keepers) = (self.clone(), self.keepers().clone());
        let end = move || {
            let now = identity(&covered.folder);
            let uncovered = keepers.iter().filter(|(_, then)| *then != now).filter_map(|it| it.0.upgrade());
            uncovered.inspect(|timer| timer.expire()).collect()
        };
        spawn_blocking(end).await.unwrap_or_default()
    }

    /// Whether a program that has lost its folder has failed of a cleaning. That deletes the covered folder last.
    pub async fn will_end(self: &Arc<Self>, timer: &Timer) -> bool {
        for _ in 0..LOOKS_IN_A_CLEANING {
            self.end_uncovered().await;
            if timer.has_expired() {
                return true;
            }
            sleep(LOOK_EVERY).await;
        }
        false
    }
}

pub async fn await_gone(timers: Vec<Arc<Timer>>) -> Result<(), SandboxError> {
    for timer in timers {
        timeout(GONE_WITHIN, timer.gone()).await.map_err(|_| SandboxError::Interrupted)?;
    }
    Ok(())
}

async fn keep_looking(covered: Weak<Covered>) {
    while let Some(covered) = covered.upgrade() {
        sleep(LOOK_EVERY).await;
        if !covered.keepers().is_empty() {
            covered.end_uncovered().await;
        }
    }
}
