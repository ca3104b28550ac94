//! The threads that read and write job files. Nobody joins them, since they may be waiting for a pipe.

use std::sync::mpsc;
use std::thread;

/// Runs `work` on a detached thread, which does not end before it has been detached. glibc's `pthread_detach` can
/// crash if its thread ends just then.
pub fn detach(work: impl FnOnce() + Send + 'static) {
    let (_until_detached, detached) = mpsc::channel::<()>();
    drop(thread::spawn(move || {
        work();
        let _ = detached.recv();
    }));
}
