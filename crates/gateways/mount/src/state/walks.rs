//! Where each thread's last lookup has ended.

use super::entries::Entry;
use crate::process::Thread;
use lru::LruCache;
use parking_lot::Mutex;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;
use tablestack_protocol::files::Node;

pub const MOST_THREADS: usize = 256;

pub struct Walks(pub Mutex<LruCache<Thread, Walk>>);

pub struct Walk {
    /// The last directory that the thread has looked up.
    pub at: Arc<Entry>,
    pub arrived_at: Instant,
    /// The directories below it that were found in place, the deepest first.
    pub ahead: Vec<(Arc<Entry>, Node)>,
}

impl Default for Walks {
    fn default() -> Walks {
        Walks(Mutex::new(LruCache::new(NonZeroUsize::MIN.saturating_add(MOST_THREADS))))
    }
}

impl Walks {
    pub fn end(&self, thread: Thread) {
        if let Some(walk) = self.0.lock().peek_mut(&thread) {
            walk.ahead.clear();
        }
    }
}
