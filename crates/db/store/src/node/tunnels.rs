//! The count of the tunnels that a store carries, and its bounds.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tablestack_net::{Allowance, Credential};
use tablestack_wire::Refusal;

/// Thousands of clients may come at once, and one line says enough.
const WARNING_GAP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Tunnels(Mutex<State>);

#[derive(Default)]
struct State {
    open: BTreeMap<Credential, usize>,
    asked_for: u64,
    warned_at: Option<Instant>,
}

/// One tunnel's place within the bounds.
pub struct Permit<'a>(&'a Tunnels, Credential);

impl Tunnels {
    pub fn open(&self) -> usize {
        self.0.lock().open.values().sum()
    }

    pub fn asked_for(&self) -> u64 {
        self.0.lock().asked_for
    }

    pub fn admit(&self, credential: Credential) -> Result<Permit<'_>, Refusal> {
        let (mut state, limit) = (self.0.lock(), Allowance::of(credential.role).tunnels);
        state.asked_for += 1;
        if state.open.values().sum::<usize>() >= Allowance::all_tunnels() {
            return Err(Refusal::Full("this store has no room for another tunnel".into()));
        }
        let held = state.open.entry(credential).or_default();
        if *held >= limit {
            return Err(Refusal::Full(format!(
                "{credential} has {limit} tunnels through this store already"
            )));
        }
        *held += 1;
        Ok(Permit(self, credential))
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

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let Permit(tunnels, credential) = self;
        tunnels.0.lock().open.retain(|holder, held| {
            *held -= usize::from(holder == credential);
            *held > 0
        });
    }
}
