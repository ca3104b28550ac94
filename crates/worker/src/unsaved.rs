//! The bound on the tasks that have left their slots, and still save their outputs.
//!
//! Slots keep a machine from taking more tasks than it can run, but not more than it can save. So the bytes of such tasks may
//! be only what the process has saved within about [`HORIZON`]. A task beyond that saves in its slots. The bound starts at
//! nothing and grows with each save, like TCP's window, and shrinks by itself when saves slow down or stop.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::time::Instant;

/// Several times what a save takes on an idle machine. A longer queue would keep no link or core busier.
const HORIZON: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Unsaved(Arc<Mutex<Account>>);

#[derive(Default)]
struct Account {
    /// The bytes of the tasks that hold no slots.
    admitted: u64,
    /// The bytes that have been saved lately, as of `noted_at`. They are forgotten by a factor of e in each horizon.
    saved: f64,
    noted_at: Option<Instant>,
}

/// The outputs of one attempt, on their way to holders.
pub struct Saving {
    unsaved: Unsaved,
    bytes: u64,
    since: Instant,
    is_admitted: bool,
}

impl Unsaved {
    pub fn begin(&self, bytes: u64) -> Saving {
        Saving { unsaved: self.clone(), bytes, since: Instant::now(), is_admitted: false }
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        let (mut account, now) = (self.0.lock().unwrap_or_else(PoisonError::into_inner), Instant::now());
        if let Some(at) = account.noted_at.replace(now) {
            account.saved *= (-(now - at).div_duration_f64(HORIZON)).exp();
        }
        account
    }
}

impl Saving {
    /// Whether it may go on without slots. One always may.
    pub fn admit(&mut self) -> bool {
        let mut account = self.unsaved.account();
        let sum = account.admitted.saturating_add(self.bytes);
        if !self.is_admitted && (account.admitted == 0 || sum as f64 <= account.saved) {
            (account.admitted, self.is_admitted) = (sum, true);
        }
        self.is_admitted
    }

    /// Of a long save, only the last horizon's share counts.
    pub fn succeed(self) {
        let share = HORIZON.div_duration_f64(self.since.elapsed().max(HORIZON));
        self.unsaved.account().saved += self.bytes as f64 * share;
    }
}

impl Drop for Saving {
    fn drop(&mut self) {
        if self.is_admitted {
            self.unsaved.account().admitted -= self.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    const MB: u64 = 1_000_000;

    /// How many tasks of a megabyte may leave their slots.
    fn room(unsaved: &Unsaved) -> usize {
        let admit = || Some(unsaved.begin(MB)).and_then(|mut it| it.admit().then_some(it));
        Vec::from_iter(std::iter::from_fn(admit)).len()
    }

    #[tokio::test(start_paused = true)]
    async fn the_bound_follows_what_is_really_saved() {
        let unsaved = Unsaved::default();
        assert_eq!(room(&unsaved), 1);
        for _ in 0..300 {
            let saving = unsaved.begin(MB);
            advance(Duration::from_millis(10)).await;
            saving.succeed();
        }
        assert_eq!(room(&unsaved), 50);

        let (long, failed) = (unsaved.begin(100 * MB), unsaved.begin(100 * MB));
        advance(Duration::from_secs(20)).await;
        assert_eq!(room(&unsaved), 1);
        drop(failed);
        long.succeed();
        assert_eq!(room(&unsaved), 2);
    }
}
