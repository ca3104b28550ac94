//! The way to the cluster, the progress bar, and threads.

use crate::error::Result;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use tablestack_driver::Driver;
use tablestack_net::Connector;
use tokio::runtime::Handle;

/// An administrator's way to a cluster.
pub struct Cluster {
    pub driver: Driver,
    pub connector: Connector,
    /// The driver's runtime, which must have threads of its own.
    pub runtime: Handle,
}

impl Cluster {
    pub(crate) fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }
}

pub trait Progress: Sync {
    /// A step begins, which works through so many bytes, if that is known.
    fn begin(&self, doing: &'static str, bytes: Option<u64>);
    fn advance(&self, bytes: u64);
}

/// Does `work` for each item, on so many threads, and returns the outcomes in order. No item is begun after a failure.
pub(crate) fn in_parallel<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    threads: usize,
    work: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let items = Vec::from_iter(items);
    let threads = threads.min(items.len());
    let (items, outcomes) = (Mutex::new(items.into_iter().enumerate()), Mutex::new(Vec::new()));
    let has_failed = AtomicBool::new(false);
    let next = || items.lock().next().filter(|_| !has_failed.load(Relaxed));
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((position, item)) = next() {
                    let outcome = work(item);
                    has_failed.fetch_or(outcome.is_err(), Relaxed);
                    outcomes.lock().push((position, outcome));
                }
            });
        }
    });
    let mut outcomes = outcomes.into_inner();
    outcomes.sort_by_key(|&(position, _)| position);
    outcomes.into_iter().map(|(_, outcome)| outcome).collect()
}
