//! The threads that wait for the disk on behalf of small fetches.
//!
//! With a cold cache, tens of thousands of fetches a second come here. If each woke a thread of its own, the waking would
//! keep the socket threads from the renewals and commits. So a thread reads on until the queue is empty, and another joins
//! it only when the queue grows.

use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// They are half of the threads that may block, since the store's holder needs some too.
const MOST_THREADS: usize = 32;
/// Another thread joins when so many reads wait for each.
const READS_A_THREAD: usize = 16;
/// By now the client has turned to another replica, or asked again.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(2);

/// It is told whether its asker is still likely to wait. Otherwise a backlog of repeats could feed itself.
type Read = Box<dyn FnOnce(bool) + Send>;

#[derive(Default)]
pub struct Readers(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    reads: VecDeque<(Instant, Read)>,
    threads: usize,
}

impl Readers {
    pub fn add(self: &Arc<Self>, asked_at: Instant, read: impl FnOnce(bool) + Send + 'static) {
        let mut queue = self.0.lock();
        queue.reads.push_back((asked_at, Box::new(read)));
        if queue.threads < MOST_THREADS && queue.reads.len() > queue.threads * READS_A_THREAD {
            queue.threads += 1;
            drop(queue);
            let readers = self.clone();
            tokio::task::spawn_blocking(move || {
                while let Some((asked_at, read)) = readers.next() {
                    read(asked_at.elapsed() < GIVEN_UP_AFTER);
                }
            });
        }
    }

    fn next(&self) -> Option<(Instant, Read)> {
        let mut queue = self.0.lock();
        let next = queue.reads.pop_front();
        queue.threads -= usize::from(next.is_none());
        next
    }
}
