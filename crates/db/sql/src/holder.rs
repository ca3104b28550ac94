//! The other end of a coordinator's lines: the store that has the snapshots, and works on them.
//!
//! A line is tended on the store's socket threads, so that its heartbeat goes on however busy the
//! threads for queries are. All work on rows is handed to those.

use crate::catalog::Catalog;
use crate::error::{Error, Result};
use crate::farewell::Farewell;
use crate::plan::{Engine, Local, counted, run_fragment};
use crate::snapshot::{Allowance, Asked, Cluster, Dialer, Epochs, HEARTBEAT, Reply, Request};
use crate::sync::lock;
use bytes::Bytes;
use datafusion::execution::TaskContext;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt};
use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::pin::pin;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_net::{Connection, FrameError, Gate, Writer};
use tablestack_wire::roles::Role;
use tablestack_wire::{Epoch, PartitionId, Refusal, Time, codec};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// How far a scan may run ahead of its line.
const BATCHES_AHEAD: usize = 2;
/// A coordinator that is alive gives up this much sooner, and so can say why.
const GRACE: Duration = Duration::from_secs(10);

/// How often a snapshot looks whether its store still has room for it.
const WEIGH_EVERY: Duration = Duration::from_millis(100);
/// The memory limit divided by this is the room that is not for the snapshots of idle transactions.
const LAST_ROOM_DIVISOR: u64 = 16;

/// The snapshots of the partitions that this store leads.
pub trait Snapshots: Send + Sync {
    fn snapshot(&self, partition: PartitionId, epoch: Epoch)
    -> BoxFuture<'_, Result<Arc<Database>, Refusal>>;

    /// Says that nobody will ask for a snapshot of this epoch again.
    fn release(&self, epoch: Epoch);

    /// The bytes that the store uses, and beyond which it refuses new work.
    fn memory(&self) -> (u64, u64);

    /// The cluster's time.
    fn now(&self) -> Time;
}

/// What a line keeps alive: a partition's snapshot, or an open epoch.
type Holding = Option<Arc<dyn Send + Sync>>;

/// What is left to do for a request.
enum Begun {
    /// Its output is the reply.
    Work(BoxStream<'static, Result<Bytes>>),
    /// Only to send this answer, which does not wait for a thread of queries.
    Answer(Bytes),
    /// Nothing, since it has no reply.
    Silent,
}

pub struct Holder {
    catalog: &'static Catalog,
    epochs: Arc<Epochs>,
    dialer: Dialer,
    context: Arc<TaskContext>,
    /// The stores' own queries enforce ceilings, so no client may take their memory.
    stores_context: Arc<TaskContext>,
    threads: Handle,
    gate: Gate,
    pub farewell: Farewell,
    /// By this much all snapshots together may make even a full store grow.
    allowed_bytes: u64,
    /// But by no more than this beyond its limit.
    excess_bytes: u64,
    /// How long a request or a hold may last, should its coordinator be paused.
    patience: Duration,
    held: Mutex<BTreeMap<(Epoch, PartitionId), Weak<Database>>>,
}

impl Holder {
    pub fn new(engine: &Engine, threads: Handle, gate: Gate, cluster: Cluster) -> Result<Holder> {
        Ok(Holder {
            catalog: engine.catalog,
            context: engine.context(),
            stores_context: engine.context_apart(cluster.limits.store_memory_bytes)?,
            threads,
            gate,
            farewell: Farewell::default(),
            allowed_bytes: cluster.limits.memory_bytes as u64,
            excess_bytes: cluster.limits.store_memory_bytes as u64,
            patience: cluster.limits.timeout + GRACE,
            dialer: cluster.dialer().clone(),
            epochs: Arc::new(Epochs::new(cluster)),
            held: Mutex::default(),
        })
    }

    pub async fn serve(
        &self,
        mut connection: Connection,
        snapshots: &dyn Snapshots,
    ) -> Result<(), FrameError> {
        let mut request = self.receive(&mut connection).await?;
        // Only a detour, which takes two files, does not say whose it is.
        let (role, owner, count) = match request {
            Request::For(role) => (role, None, 1),
            Request::ForCaller(caller) => (caller.role, Some(caller), 1),
            _ => (Role::Store, None, 2),
        };
        if count == 1 {
            request = self.receive(&mut connection).await?;
        }
        let files = match self.gate.open_for_query(role, owner, count) {
            Ok(files) => files,
            Err(_) if matches!(request, Request::Detour { .. }) => return Ok(()),
            Err(full) => {
                return connection.writer.send(&Reply::Failed(Error::OutOfFiles(full.to_string()))).await;
            }
        };
        let context = if role == Role::Store { &self.stores_context } else { &self.context };
        let mut holding = None;
        loop {
            let epoch = match request {
                Request::Detour { to, service } => return self.dialer.relay(connection, to, service).await,
                Request::Hold { epoch, .. } | Request::Ask { epoch, .. } | Request::Run { epoch, .. } => {
                    Some(epoch)
                }
                _ => None,
            };
            let mut too_costly = pin!(self.too_costly(epoch, snapshots));
            let begun = self.begin(request, context, snapshots, &mut holding).await;
            if files.are_scarce() && !matches!(begun, Ok(Begun::Silent)) {
                connection.writer.send(&Reply::HangUpAfterwards).await?;
            }
            match begun {
                Ok(Begun::Work(work)) => tokio::select! {
                    replied = timeout(self.patience, self.relay(work, &mut connection.writer)) => {
                        replied.unwrap_or(Err(FrameError::Closed))?
                    }
                    () = &mut too_costly => return Ok(()),
                },
                Ok(Begun::Answer(data)) => {
                    connection.writer.send(&Reply::Data(data)).await?;
                    connection.writer.send(&Reply::Done).await?
                }
                Ok(Begun::Silent) => {}
                Err(refusal) => connection.writer.send(&Reply::Refused(refusal)).await?,
            }
            let mut next = pin!(self.receive(&mut connection));
            request = tokio::select! {
                next = &mut next => next?,
                () = too_costly, if holding.is_some() => {
                    self.let_go(&mut holding);
                    next.await?
                }
            };
        }
    }

    async fn receive(&self, connection: &mut Connection) -> Result<Request, FrameError> {
        timeout(self.patience, connection.reader.receive()).await.unwrap_or(Err(FrameError::Closed))
    }

    /// A snapshot keeps every page that has changed since it was taken, and nothing else counts those. So it is
    /// blamed for the store's growth, and this returns when it is to be given up.
    async fn too_costly(&self, epoch: Option<Epoch>, snapshots: &dyn Snapshots) {
        let Some(epoch) = epoch else { return pending().await };
        let (at_first, _) = snapshots.memory();
        loop {
            sleep(WEIGH_EVERY).await;
            let (used, limit) = snapshots.memory();
            let room = limit.saturating_sub(at_first).saturating_add(self.excess_bytes);
            if has_outgrown(at_first, used, limit, room.min(self.allowed_bytes / self.epochs_from(epoch))) {
                tracing::warn!(used, limit, "gave up a snapshot of a query, to stay below --memory-limit");
                return snapshots.release(epoch);
            }
        }
    }

    /// How many epochs are held, from this one on. So the oldest have the least allowance.
    fn epochs_from(&self, epoch: Epoch) -> u64 {
        let held = lock(&self.held);
        let alive =
            held.iter().filter(|((other, _), snapshot)| *other > epoch && snapshot.strong_count() > 0);
        1 + alive.map(|((epoch, _), _)| epoch).collect::<BTreeSet<_>>().len() as u64
    }

    fn let_go(&self, holding: &mut Holding) {
        if let Some(snapshot) = holding.take() {
            // The last to drop a snapshot frees every page that has changed since.
            self.threads.spawn(async move { drop(snapshot) });
        }
    }

    async fn begin(
        &self,
        request: Request,
        context: &Arc<TaskContext>,
        snapshots: &dyn Snapshots,
        holding: &mut Holding,
    ) -> Result<Begun, Refusal> {
        self.let_go(holding);
        Ok(Begun::Work(match request {
            Request::Open => {
                let (epochs, kept) = (self.epochs.clone(), Arc::new(OnceLock::new()));
                *holding = Some(kept.clone());
                let open = async move {
                    let open = epochs.next().await?;
                    let open = kept.get_or_init(|| open);
                    Ok(codec::encode(&(open.epoch, &open.map)))
                };
                open.into_stream().boxed()
            }
            Request::For(_) | Request::ForCaller(_) | Request::LetGo | Request::Detour { .. } => {
                return Ok(Begun::Silent);
            }
            Request::Now => return Ok(Begun::Answer(codec::encode(&snapshots.now()))),
            Request::IsFull => {
                let (used, limit) = snapshots.memory();
                return Ok(Begun::Answer(codec::encode(&(used > limit - limit / LAST_ROOM_DIVISOR))));
            }
            Request::Release(epoch) => {
                snapshots.release(epoch);
                return Ok(Begun::Silent);
            }
            Request::Hold { epoch, partition } => {
                let snapshot = self.hold(epoch, partition, snapshots).await?;
                let answer = codec::encode(&(snapshot.header().unsafe_recoveries, snapshot.unsure_saves));
                *holding = Some(snapshot);
                return Ok(Begun::Answer(answer));
            }
            Request::Ask { epoch, partition, question } => {
                self.answer(question, self.held(epoch, partition)?, context.clone())
            }
            Request::Run { epoch, partition, plan, given } => {
                let local = Local { catalog: self.catalog, snapshot: self.held(epoch, partition)?, given };
                let context = context.clone();
                async move { run_fragment(&plan, local, context) }.try_flatten_stream().boxed()
            }
        }))
    }

    fn answer(
        &self,
        question: Asked,
        snapshot: Arc<Database>,
        context: Arc<TaskContext>,
    ) -> BoxStream<'static, Result<Bytes>> {
        let catalog = self.catalog;
        let answer = move || {
            let answer = catalog.answer(&question, &snapshot, &Allowance::new(&context))?;
            Ok(counted(answer, &context)?)
        };
        self.threads.spawn_blocking(answer).unwrap_or_else(|_| Err(Error::panicked())).into_stream().boxed()
    }

    async fn hold(
        &self,
        epoch: Epoch,
        partition: PartitionId,
        snapshots: &dyn Snapshots,
    ) -> Result<Arc<Database>, Refusal> {
        if let Ok(snapshot) = self.held(epoch, partition) {
            return Ok(snapshot);
        }
        let snapshot =
            timeout(GRACE, snapshots.snapshot(partition, epoch)).await.map_err(|_| Refusal::Busy)??;
        let mut held = lock(&self.held);
        held.retain(|_, snapshot| snapshot.strong_count() > 0);
        held.insert((epoch, partition), Arc::downgrade(&snapshot));
        Ok(snapshot)
    }

    fn held(&self, epoch: Epoch, partition: PartitionId) -> Result<Arc<Database>, Refusal> {
        lock(&self.held).get(&(epoch, partition)).and_then(Weak::upgrade).ok_or(Refusal::NoSnapshot)
    }

    /// Sends what `work` yields. A write to a coordinator that has hung up fails, and that stops it.
    async fn relay(
        &self,
        mut work: BoxStream<'static, Result<Bytes>>,
        writer: &mut Writer,
    ) -> Result<(), FrameError> {
        let (replies, mut queue) = mpsc::channel(BATCHES_AHEAD);
        let produce = async move {
            loop {
                let reply = match work.next().await {
                    Some(Ok(data)) => Reply::Data(data),
                    Some(Err(error)) => return replies.send(Reply::Failed(error)).await,
                    None => return replies.send(Reply::Done).await,
                };
                replies.send(reply).await?;
            }
        };
        let mut running = JoinSet::new();
        running.spawn_on(produce, &self.threads);
        let mut duty = self.farewell.duty();
        loop {
            let reply = tokio::select! {
                reply = timeout(HEARTBEAT, queue.recv()) => reply.unwrap_or(Some(Reply::Working)),
                true = duty.is_due() => return writer.send(&Reply::HangUpAfterwards).await.and(Err(FrameError::Closed)),
            };
            let reply = reply.unwrap_or_else(|| Reply::Failed(Error::panicked()));
            writer.send(&reply).await?;
            if !matches!(reply, Reply::Working | Reply::Data(_)) {
                return Ok(());
            }
        }
    }
}

/// Whether a store that is nearly full has used up a quarter of the room that it had at first, and more than it is `allowed` to.
fn has_outgrown(at_first: u64, used: u64, limit: u64, allowed: u64) -> bool {
    used > limit / 4 * 3 && used.saturating_sub(at_first) > allowed.max(limit.saturating_sub(at_first) / 4)
}
