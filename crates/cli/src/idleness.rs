//! `worker --idle-exit`: tells when none of a process's workers has run a task for a while.

use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};
use tablestack_worker::{Lease, Observer};

/// How many tasks run, and when the last one stopped.
pub struct Idleness(Mutex<(usize, Instant)>);

impl Idleness {
    pub fn new() -> Idleness {
        Idleness(Mutex::new((0, Instant::now())))
    }

    pub async fn has_lasted(&self, limit: Duration) {
        loop {
            let (running, since) = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
            match if running == 0 { limit.saturating_sub(since.elapsed()) } else { limit } {
                Duration::ZERO if running == 0 => return,
                rest => tokio::time::sleep(rest).await,
            }
        }
    }
}

impl Observer for Idleness {
    fn hears_of_holds(&self) -> bool {
        false
    }

    fn started(&self, _: &Lease) {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).0 += 1;
    }

    fn stopped(&self, _: &Lease) {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        *state = (state.0 - 1, Instant::now());
    }
}
