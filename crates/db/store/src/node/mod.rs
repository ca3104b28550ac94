//! What all the threads of a store share. The modules here are the parts of a [`Node`], and none of them knows it.

mod denials;
mod disk_work;
mod doubt;
mod hello;
mod holding;
mod inbox;
mod intake;
mod maps;
mod outbox;
mod peers;
mod readers;
mod space;
mod suspicions;
mod tunnels;

pub use disk_work::{DiskWork, Handed, Save};
pub use doubt::Doubt;
pub use hello::{Hello, Offer, Purpose};
pub use holding::Holding;
pub use inbox::{Inbox, Input, Payer, SnapshotReply};
pub use outbox::{Handout, Outbox};
pub use suspicions::Suspicions;

use crate::Settings;
use crate::admission::Admission;
use crate::disk::{Folder, Layout, Partition, ReplicaThreadDisk, StoreDisk};
use crate::error::{Result, StoreError};
use intake::Intake;
pub use maps::Maps;
use parking_lot::Mutex;
pub use peers::{Miss, Peers};
use space::Space;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Instant, SystemTime};
use tablestack_engine::Database;
use tablestack_net::Gate;
use tablestack_wire::cluster::{Ailment, ClusterMap, ReplicaStatus, Resource};
use tablestack_wire::histogram::Histogram;
use tablestack_wire::repair::Consent;
use tablestack_wire::{PartitionId, Stamp};
use tokio::runtime::Handle;
use tunnels::Tunnels;

pub struct Node {
    pub settings: Settings,
    /// Drawn at random, to tell this start of the store from all others.
    pub incarnation: u64,
    pub folder: Folder,
    pub disk: Arc<StoreDisk>,
    /// The first replica thread that has opened its files starts the writer.
    pub writer: OnceLock<mpsc::Sender<Handed>>,
    pub holding: Arc<Holding>,
    pub maps: Arc<Maps>,
    pub layout: Layout,
    pub replica_threads: Vec<Port>,
    pub gate: Gate,
    pub admission: Admission,
    pub denials: Arc<denials::Denials>,
    pub peers: Peers,
    pub intake: Intake,
    pub readers: Arc<readers::Readers>,
    pub space: Space,
    pub tunnels: Tunnels,
    pub runtime: Handle,
    pub short_of: Mutex<Option<Resource>>,
    /// The size of the disk, less the reserve.
    pub disk_bytes: Mutex<Option<u64>>,
    pub is_stopping: AtomicBool,
    pub started_at: Instant,
    pub consent: Mutex<Option<Consent>>,
    replica_thread_of: BTreeMap<PartitionId, usize>,
    stop: mpsc::SyncSender<Result<()>>,
}

/// How other threads reach one replica thread.
#[derive(Default)]
pub struct Port {
    pub inbox: Inbox,
    /// Set once the replica thread runs links.
    pub runtime: OnceLock<Handle>,
    pub report: Mutex<Report>,
    pub suspicions: Suspicions,
    pub doubt: Doubt,
    /// How long each write to its log took.
    pub syncs: Mutex<Histogram>,
    /// Held while its inbox has a question from the [instruments](crate::Instruments).
    pub being_read: Arc<tokio::sync::Mutex<()>>,
    /// Set once the replica thread has opened and checked its files.
    pub disk: OnceLock<ReplicaThreadDisk>,
}

/// What a replica thread last said of itself. With it, a store gives its status without troubling any replica thread.
#[derive(Default)]
pub struct Report {
    pub stamp: Stamp,
    pub made_at: Option<Instant>,
    pub replicas: Vec<ReplicaStatus>,
    pub has_left: bool,
    pub disk_hangs: bool,
}

impl Node {
    /// `stop` gets the outcome with which the store is to end.
    pub fn new(
        settings: Settings,
        (folder, layout, disk): (Folder, Layout, Arc<StoreDisk>),
        holding: Arc<Holding>,
        map: ClusterMap,
        gate: Gate,
        runtime: Handle,
        stop: mpsc::SyncSender<Result<()>>,
    ) -> Result<Node> {
        let maps = Arc::new(Maps::new(map));
        let numbered = layout.replica_threads.iter().enumerate();
        let placed =
            numbered.flat_map(|(replica_thread, ids)| ids.iter().map(move |&id| (id, replica_thread)));
        Ok(Node {
            replica_thread_of: placed.collect(),
            replica_threads: layout.replica_threads.iter().map(|_| Port::default()).collect(),
            peers: Peers::new(&settings, gate.clone(), maps.clone())?,
            denials: Arc::default(),
            intake: Intake::default(),
            readers: Arc::default(),
            space: Space::default(),
            tunnels: Tunnels::default(),
            incarnation: RandomState::new().hash_one(SystemTime::now()),
            short_of: Mutex::default(),
            disk_bytes: Mutex::default(),
            is_stopping: false.into(),
            started_at: Instant::now(),
            consent: Mutex::default(),
            admission: Admission::new(settings.memory_limit),
            holding,
            maps,
            runtime,
            gate,
            settings,
            folder,
            disk,
            writer: OnceLock::new(),
            layout,
            stop,
        })
    }

    /// Starts a thread without which the store cannot go on.
    pub fn spawn(
        self: &Arc<Self>,
        name: String,
        work: impl FnOnce(&Arc<Node>) -> Result<()> + Send + 'static,
    ) {
        let node = self.clone();
        let body = move || work(&node).unwrap_or_else(|error| node.stop(error));
        let spawned = thread::Builder::new().name(name).spawn(body);
        if let Err(error) = spawned {
            self.stop(StoreError::NoThread(error));
        }
    }

    /// Makes [`serve`](crate::serve) return. Of several errors, the first is the cause.
    pub fn stop(&self, error: StoreError) {
        self.end(Err(error));
    }

    pub fn end(&self, outcome: Result<()>) {
        let _ = self.stop.try_send(outcome);
    }

    /// The replica thread that runs a partition. For one that does not exist, any replica thread will give the refusal.
    pub fn replica_thread_of(&self, partition: PartitionId) -> usize {
        self.replica_thread_of.get(&partition).copied().unwrap_or(0)
    }

    pub fn inbox_of(&self, partition: PartitionId) -> &Inbox {
        &self.replica_threads[self.replica_thread_of(partition)].inbox
    }

    pub fn inboxes(&self) -> impl Iterator<Item = &Inbox> {
        self.replica_threads.iter().map(|replica_thread| &replica_thread.inbox)
    }

    /// A partition's files, once they have been opened and checked. They are empty if the partition has no replica
    /// here.
    pub fn files(&self, partition: PartitionId) -> Option<&Partition> {
        self.replica_threads[self.replica_thread_of(partition)].disk.get()?.partitions.get(&partition)
    }

    /// Whether this store's replica of a partition last said that its tables differ from its leader's.
    pub fn is_diverged(&self, partition: PartitionId) -> bool {
        let report = self.replica_threads[self.replica_thread_of(partition)].report.lock();
        report.replicas.iter().any(|replica| replica.partition == partition && replica.diverged)
    }

    /// Has the refill read a partition's blob log, and the scrubs all else. All partitions share the log's files.
    pub fn read_back(&self, partition: PartitionId) {
        self.files(partition).into_iter().for_each(|files| files.unverified.doubt_all());
        self.replica_threads.iter().for_each(|port| port.doubt.raise());
    }

    pub fn has_read_back(&self, partition: PartitionId) -> bool {
        self.replica_threads.iter().all(|port| !port.doubt.is_open())
            && self.files(partition).is_some_and(|files| files.unverified.is_empty())
    }

    pub fn disk_hangs(&self) -> bool {
        self.replica_threads.iter().any(|replica_thread| replica_thread.report.lock().disk_hangs)
    }

    pub fn ailment(&self) -> Option<Ailment> {
        let stopping = self.is_stopping.load(Ordering::Relaxed).then_some(Ailment::Stopping);
        stopping.or_else(|| self.disk_hangs().then_some(Ailment::DiskHangs))
    }

    /// Waits for a partition's replica thread to show `look` the last entry applied, and the tables.
    pub fn inspect<T: Send + 'static>(
        &self,
        partition: PartitionId,
        look: impl FnOnce(u64, &Database) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = mpsc::sync_channel(1);
        self.inbox_of(partition).push(Input::Inspect(Box::new(move |replica_thread| {
            let _ = answer
                .send(replica_thread.database(partition).map(|(applied, database)| look(applied, database)));
        })));
        answered.recv().ok()?
    }
}
