//! Giving freed memory back to the system.
//!
//! The allocator does so only as the thread that took the memory allocates again, which an idle one hardly
//! does. A store that was at its limit would stay there, whatever was deleted. So every thread that
//! allocates much tidies up now and then, also while it waits for work.
//!
//! That still leaves each of a hundred threads an empty page for every size that it has used. Those go in
//! a *thorough* round, which also gives back all that is free, and so is rare, and the same for all threads.

use std::cell::Cell;
use std::iter;
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(2);
const THOROUGH_INTERVAL: Duration = Duration::from_secs(16);

/// Tidies up for this thread, unless it has lately.
pub fn if_due() {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    thread_local!(static TIDIED: Cell<Duration> = Cell::new(ORIGIN.elapsed()));
    let (last, now) = (TIDIED.get(), ORIGIN.elapsed());
    if now >= last + INTERVAL {
        let round = |time: Duration| time.as_secs() / THOROUGH_INTERVAL.as_secs();
        mimalloc::collect(round(now) > round(last));
        TIDIED.set(now);
    }
}

/// All that arrives on a queue. The thread tidies up while nothing does.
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
