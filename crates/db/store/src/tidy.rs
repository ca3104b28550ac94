//! Giving freed memory back to the system.
//!
//! The allocator does so only as the thread that took the memory allocates again, which an idle one hardly
//! does. A store that was at its limit would stay there, whatever was deleted. So every thread that
//! allocates much tidies up now and then, also while it waits for work.

use std::cell::Cell;
use std::iter;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(2);

/// Tidies up for this thread, unless it has lately.
pub fn if_due() {
    thread_local!(static TIDIED: Cell<Instant> = Cell::new(Instant::now()));
    if TIDIED.get().elapsed() >= INTERVAL {
        mimalloc::collect(false);
        TIDIED.set(Instant::now());
    }
}

/// Iterates over all that arrives on a queue. The thread tidies up while it waits.
pub fn between<T>(queue: &Receiver<T>) -> impl Iterator<Item = T> {
    iter::from_fn(|| {
        loop {
            if_due();
            match queue.recv_timeout(INTERVAL) {
                Err(RecvTimeoutError::Timeout) => {}
                received => return received.ok(),
            }
        }
    })
}
