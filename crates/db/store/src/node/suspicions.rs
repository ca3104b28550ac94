//! What other threads tell the scrub.

use std::sync::atomic::{AtomicBool, Ordering};

#[derive(Default)]
pub struct Suspicions {
    /// Damage has been met, and it seldom comes alone.
    of_damage: AtomicBool,
    /// The log's files hold a damaged entry, which may have been dropped before the scrub comes by.
    of_log: AtomicBool,
}

impl Suspicions {
    pub fn raise(&self) {
        self.of_damage.store(true, Ordering::Relaxed);
    }

    pub fn raise_for_log(&self) {
        self.of_log.store(true, Ordering::Relaxed);
        self.raise();
    }

    pub fn take_for_log(&self) -> bool {
        self.of_log.swap(false, Ordering::Relaxed)
    }

    /// Whether any was raised since the last look.
    pub fn take(&self) -> bool {
        self.of_damage.swap(false, Ordering::Relaxed)
    }
}
