//! The count of the tunnels that a store carries. Its [gate](tablestack_net::Gate) bounds them, as it does connections.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// Thousands of clients may come at once, and one line says enough.
const WARNING_GAP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Tunnels(Mutex<State>);

#[derive(Default)]
struct State {
    open: usize,
    asked_for: u64,
    warned_at: Option<Instant>,
}

/// One tunnel, which is counted until this is dropped.
pub struct Counted<'a>(&'a Tunnels);

impl Tunnels {
    pub fn open(&self) -> usize {
        self.0.lock().open
    }

    pub fn asked_for(&self) -> u64 {
        self.0.lock().asked_for
    }

    pub fn count(&self) -> Counted<'_> {
        let mut state = self.0.lock();
        state.asked_for += 1;
        state.open += 1;
        Counted(self)
    }

    pub fn is_warning_due(&self) -> bool {
        let mut state = self.0.lock();
        let is_due = state.warned_at.is_none_or(|at| at.elapsed() >= WARNING_GAP);
        if is_due {
            state.warned_at = Some(Instant::now());
        }
        is_due
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.0.lock().open -= 1;
    }
}
