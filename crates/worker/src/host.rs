//! What the workers of one process share: settings, memory, and what is known about leaders.

use crate::Worker;
use crate::checkups::Checkups;
use crate::interpreters::{Interpreters, Python};
use crate::memory::{Budget, Cache};
use crate::outfit::{Gpus, Outfit};
use crate::outside::Outside;
use crate::sandbox::Sandboxes;
use crate::transfers::Transfers;
use crate::turns::Turns;
use crate::unsaved::Unsaved;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_client::task::Owned;
use tablestack_protocol::resources::Needs;
use tablestack_protocol::{JobId, LeaseId, Name, PartitionId, SessionId, TaskNumber};
use tokio::sync::{Semaphore, watch};

const CACHE_BY_PREFETCH: usize = 4;

#[derive(Clone)]
pub struct Settings {
    /// The process's name, with which its workers' names begin.
    pub node: Name,
    /// The slots of each worker.
    pub slots: u32,
    /// What each worker has beside slots, by its index. A worker beyond the end has nothing.
    pub outfits: Vec<Outfit>,
    /// The size of the cache of inputs, which other tasks may read too.
    pub cache_bytes: usize,
    /// The memory for large inputs and outputs while they are transferred.
    pub buffer_bytes: usize,
    /// How long a worker that is told to leave lets its tasks go on.
    pub drain: Duration,
    pub observer: Option<Arc<dyn Observer>>,
    /// Without sandboxes, `exec` tasks fail.
    pub sandboxes: Option<Arc<dyn Sandboxes>>,
    /// The most `exec` tasks that run at a time, if that is not left to the slots.
    pub programs: Option<NonZeroU32>,
    /// Python tasks fail unless both this and `sandboxes` are set.
    pub python: Option<Python>,
    /// Without it, tasks that name URLs fail.
    pub outside: Option<Arc<dyn Outside>>,
    pub transfers: Transfers,
}

impl Settings {
    pub fn new(node: &str, slots: u32) -> Settings {
        let (cache_bytes, buffer_bytes) = (256 << 20, 256 << 20);
        Settings {
            node: node.into(),
            slots,
            outfits: Vec::new(),
            cache_bytes,
            buffer_bytes,
            drain: Duration::from_secs(5),
            observer: None,
            sandboxes: None,
            programs: None,
            python: None,
            outside: None,
            transfers: Transfers::default(),
        }
    }
}

/// Is told of every task for exactly as long as it runs. Each start is followed by one stop, also when the
/// worker is dropped. A task that is held still has stopped, and may start again.
pub trait Observer: Send + Sync {
    fn started(&self, lease: &Lease);
    fn stopped(&self, lease: &Lease);
    /// It has only its results left to save. From now on its lease has no `slots`.
    fn vacated(&self, _lease: &Lease) {}
    /// If not, a task counts as running also while it is held.
    fn hears_of_holds(&self) -> bool {
        true
    }
}

/// One attempt at one task, on one worker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lease {
    /// The worker's position in its process, which stays the same through all its incarnations.
    pub worker_index: usize,
    pub partition: PartitionId,
    pub session: SessionId,
    pub lease_id: LeaseId,
    pub job: JobId,
    pub task: TaskNumber,
    pub id: Name,
    pub attempt: u32,
    pub slots: u32,
    pub needs: Needs,
    pub gpus: Gpus,
}

pub struct Host {
    client: Client,
    pub(crate) settings: Settings,
    pub(crate) cache: Cache,
    pub(crate) budget: Budget,
    pub(crate) unsaved: Unsaved,
    /// The bytes that may be on their way into the cache for tasks that have not started.
    pub(crate) prefetching: Arc<Semaphore>,
    /// Shared by the tasks that are on probation, or held by one that is on its last.
    pub(crate) quarantine: tokio::sync::RwLock<()>,
    pub(crate) interpreters: Option<Interpreters>,
    pub(crate) programs: Turns,
    pub(crate) checkups: Checkups,
    /// Keeps the first workers of all processes from starting at the same partition.
    offset: usize,
    /// It changes each time that the machine is found to be slow.
    slowness: watch::Receiver<()>,
    _rates: Owned,
}

impl Host {
    pub fn new(client: Client, settings: Settings) -> Arc<Host> {
        let (cache, budget) = (Cache::new(settings.cache_bytes), Budget::new(settings.buffer_bytes));
        client.use_stash(Arc::new(cache.clone()));
        let offset = client.random() as u32 as usize;
        let ((is_slow, slowness), watcher) = (watch::channel(()), client.clone());
        Arc::new(Host {
            slowness,
            _rates: Owned::spawn(async move { watcher.watch_rates(|| is_slow.send_replace(())).await }),
            interpreters: settings
                .python
                .clone()
                .map(|python| Interpreters::new(python, settings.cache_bytes, settings.buffer_bytes)),
            programs: Turns::new(settings.programs.unwrap_or(NonZeroU32::MAX)),
            prefetching: Arc::new(Semaphore::new(settings.cache_bytes / CACHE_BY_PREFETCH)),
            checkups: Checkups::new(settings.sandboxes.clone()),
            quarantine: Default::default(),
            unsaved: Unsaved::default(),
            client,
            settings,
            cache,
            budget,
            offset,
        })
    }

    /// The clock by which programs are ended. Without sandboxes no program runs, and this is always zero.
    pub(crate) fn uptime(&self) -> Duration {
        self.settings.sandboxes.as_ref().map_or(Duration::ZERO, |sandboxes| sandboxes.uptime())
    }

    /// Has an item for each time that the machine is found to be slow.
    pub(crate) fn slowness(&self) -> BoxStream<'static, ()> {
        let next = |mut slowness: watch::Receiver<()>| async move {
            Some((slowness.changed().await.ok()?, slowness))
        };
        stream::unfold(self.slowness.clone(), next).fuse().boxed()
    }

    /// This process's worker number `index`. It does nothing until it is [run](Worker::run).
    pub fn worker(self: &Arc<Host>, index: usize) -> Worker {
        let mut partitions: Vec<_> = self.client.map().in_use().collect();
        let first = (self.offset + index) % partitions.len().max(1);
        partitions.rotate_left(first);
        Worker::new(self.clone(), &self.client, index, partitions)
    }
}
