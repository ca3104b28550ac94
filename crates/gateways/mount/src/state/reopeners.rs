//! The threads whose `open` Linux is about to try again.

use crate::process::Thread;
use parking_lot::Mutex;
use std::collections::HashSet;

/// The threads whose last `open` has to be tried again.
#[derive(Default)]
pub struct Reopeners(pub Mutex<HashSet<Thread>>);

impl Reopeners {
    pub fn note_open(&self, thread: Thread, must_retry: bool) {
        let mut threads = self.0.lock();
        threads.remove(&thread);
        if must_retry {
            threads.retain(|it| !it.has_ended());
            threads.insert(thread);
        }
    }
}
