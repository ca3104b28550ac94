//! A store as a whole: what its threads share, and how it starts and stops.

use crate::damage::Doubts;
use crate::disk::{Folder, Layout, Partition, ShardDisk, Turnstile};
use crate::error::{Result, StoreError};
use crate::membership::{self, Maps};
use crate::shard::{self, Inbox, Input, Report};
use crate::sockets::Peers;
use crate::{Instruments, QUERY_THREADS, Queries, Settings, pressure, sockets, tidy};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant, SystemTime};
use std::{io, panic, process, thread};
use tablestack_net::{Acceptor, Connector, Gate};
use tablestack_protocol::PartitionId;
use tablestack_protocol::cluster::{ClusterMap, PartitionKind, Resource};
use tablestack_protocol::content::Address;
use tablestack_protocol::jobs::Histogram;
use tablestack_replica::Kernel;
use tokio::net::TcpListener;
use tokio::runtime::{self, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// A store that has just been killed holds its folder and its port until its memory has been freed.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(3);

pub struct Node {
    pub settings: Settings,
    /// Tells this run of the store from all others.
    pub life: u64,
    pub folder: Folder,
    pub turnstile: Arc<Turnstile>,
    pub maps: Maps,
    pub layout: Layout,
    pub shards: Vec<Port>,
    pub connector: Connector,
    pub gate: Gate,
    pub peers: Peers,
    pub runtime: Handle,
    pub queries: Box<dyn Queries>,
    pub short_of: Mutex<Option<Resource>>,
    shard_of: BTreeMap<PartitionId, usize>,
    stop: mpsc::SyncSender<Result<()>>,
}

/// How other threads reach one shard.
#[derive(Default)]
pub struct Port {
    pub inbox: Inbox,
    pub report: Mutex<Report>,
    pub doubts: Doubts,
    /// How long each write to its log took.
    pub syncs: Mutex<Histogram>,
    /// Held while its inbox has a question from the [`Instruments`].
    pub being_read: Arc<tokio::sync::Mutex<()>>,
    /// Set once it has been recovered.
    pub disk: OnceLock<ShardDisk>,
}

/// Prepares an unused data folder to be part of a new cluster. This is done once for each founding
/// store, and never again: a folder that was lost or emptied just starts, and catches up.
pub fn found(settings: &Settings) -> Result<()> {
    address(settings, &settings.map)?;
    let folder = Folder::lock(&settings.data)?;
    if !folder.is_unused() {
        return Err(StoreError::AlreadyFounded(settings.data.clone()));
    }
    (0..claim(&folder, settings)?.shards.len()).try_for_each(|shard| ShardDisk::found(&folder, shard))
}

/// Runs a store until it is told to stop, or something fails. The process must then end, which stops the other threads.
///
/// `start_queries` is called with the latest map and the gate for its ports, once the data folder and the port are this process's.
pub fn serve(
    settings: Settings,
    start_queries: impl FnOnce(&ClusterMap, &Gate) -> io::Result<Box<dyn Queries>>,
) -> Result<()> {
    end_on_panic();
    let gate = Gate::new(&settings.access);
    let acceptor = Acceptor::new(&settings.access, gate.clone())?;
    if membership::member_in(&settings.data)?.is_none() {
        address(&settings, &settings.map)?;
    }
    let folder = patiently(|| Folder::lock(&settings.data))?;
    let layout = claim(&folder, &settings)?;
    let map = membership::load(&folder, &settings)?;
    gate.revoke(&map.revoked);
    let address = address(&settings, &map)?;
    let runtime = socket_threads(layout.shards.len())?;
    let terminate =
        runtime.block_on(async { signal(SignalKind::terminate()) }).map_err(StoreError::NoSignals)?;
    let listener = patiently(|| runtime.block_on(listen(&address)))?;
    let (stop, stopped) = mpsc::sync_channel(1);
    let placed =
        layout.shards.iter().enumerate().flat_map(|(shard, ids)| ids.iter().map(move |&id| (id, shard)));
    let node = Arc::new(Node {
        shard_of: placed.collect(),
        shards: layout.shards.iter().map(|_| Port::default()).collect(),
        connector: Connector::new(&settings.access)?,
        peers: Peers::default(),
        runtime: runtime.handle().clone(),
        queries: start_queries(&map, &gate).map_err(StoreError::NoQueries)?,
        life: RandomState::new().hash_one(SystemTime::now()),
        turnstile: Arc::default(),
        maps: Maps::new(map),
        short_of: Mutex::default(),
        gate,
        settings,
        folder,
        layout,
        stop,
    });
    node.queries.watch(Instruments(node.clone())).map_err(StoreError::NoQueries)?;
    for number in 0..node.shards.len() {
        node.spawn(format!("shard-{number}"), move |node| shard::run(node, number));
    }
    node.spawn("maps".into(), membership::keep_maps);
    runtime.spawn(membership::leave_on(terminate, node.clone()));
    runtime.spawn(sockets::accept(node.clone(), listener, acceptor));
    runtime.spawn(pressure::watch(node.clone()));
    tracing::info!(node = %node.settings.node, address, shards = node.shards.len(), "listening");

    let outcome = stopped.recv().expect("the node holds a sender");
    runtime.shutdown_background();
    outcome
}

impl Node {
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

    /// Makes [`serve`] return. Of several errors, the first is the cause.
    pub fn stop(&self, error: StoreError) {
        self.end(Err(error));
    }

    pub fn end(&self, outcome: Result<()>) {
        let _ = self.stop.try_send(outcome);
    }

    /// The shard that runs a partition. For one that does not exist, any shard will give the refusal.
    pub fn shard_of(&self, partition: PartitionId) -> usize {
        self.shard_of.get(&partition).copied().unwrap_or(0)
    }

    pub fn inbox_of(&self, partition: PartitionId) -> &Inbox {
        &self.shards[self.shard_of(partition)].inbox
    }

    pub fn inboxes(&self) -> impl Iterator<Item = &Inbox> {
        self.shards.iter().map(|shard| &shard.inbox)
    }

    /// A partition's files, once they have been recovered. They are empty if it has no replica here.
    pub fn files(&self, partition: PartitionId) -> Option<&Partition> {
        self.shards[self.shard_of(partition)].disk.get()?.partitions.get(&partition)
    }

    /// Has the scrub look at an address next.
    pub fn doubt(&self, partition: PartitionId, address: Address) {
        self.shards[self.shard_of(partition)].doubts.raise(partition, address);
    }

    /// Waits for a partition's shard to show `look` the last entry applied, and the tables.
    pub fn inspect<T: Send + 'static>(
        &self,
        partition: PartitionId,
        look: impl FnOnce(u64, &Kernel) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = mpsc::sync_channel(1);
        self.inbox_of(partition).push(Input::Inspect(Box::new(move |shard| {
            let _ = answer.send(shard.kernel(partition).map(|(applied, kernel)| look(applied, kernel)));
        })));
        answered.recv().ok()?
    }

    /// Each bulk partition's share of the cache.
    pub fn cache_share(&self) -> u64 {
        // Replicas come and go, so it counts on an even share of them.
        let map = self.maps.kept();
        let replicas = map.of_kind(PartitionKind::Bulk).count() * usize::from(map.copies);
        self.settings.cache_bytes / replicas.div_ceil(map.members().count().max(1)).max(1) as u64
    }
}

/// A store that lacks one of its threads would be worse than a dead one.
fn end_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        if thread::current().name() == Some(QUERY_THREADS) {
            return;
        }
        crate::disk::explain_panic(panic);
        process::abort();
    }));
}

fn address(settings: &Settings, map: &ClusterMap) -> Result<String> {
    let store = map.stores.get(&settings.node).ok_or(StoreError::NoSuchNode(settings.node))?;
    Ok(settings.listen.clone().unwrap_or_else(|| store.address.to_string()))
}

pub fn claim(folder: &Folder, settings: &Settings) -> Result<Layout> {
    let Settings { access, map, node, shards, .. } = settings;
    let has_peers = map.partitions.values().all(|partition| partition.replicas.len() > 1);
    folder.claim(&access.cluster, *node, Layout::new(map, *shards), has_peers)
}

fn socket_threads(count: usize) -> Result<Runtime> {
    let mut builder = runtime::Builder::new_multi_thread();
    builder
        .worker_threads(count)
        .max_blocking_threads(64)
        .thread_name("sockets")
        .on_thread_park(tidy::if_due);
    builder.enable_all().build().map_err(StoreError::NoThread)
}

async fn listen(address: &str) -> Result<TcpListener> {
    sockets::listen(address).await.map_err(|cause| match cause.kind() {
        io::ErrorKind::AddrInUse => StoreError::AddressInUse(address.into()),
        _ => StoreError::CannotListen { address: address.into(), cause },
    })
}

pub fn patiently<T>(mut take: impl FnMut() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match take() {
            Err(StoreError::FolderInUse(_) | StoreError::AddressInUse(_))
                if started.elapsed() < PREDECESSOR_PATIENCE =>
            {
                thread::sleep(Duration::from_millis(20))
            }
            outcome => return outcome,
        }
    }
}
