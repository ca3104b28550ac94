//! The other end of a coordinator's lines: the store that has the images, and works on them.
//!
//! A line is tended on the store's socket threads, so that its heartbeat goes on however busy the
//! threads for queries are. All work on rows is handed to those.

use super::Cluster;
use super::epochs::Epochs;
use super::peers::{HEARTBEAT, Reply, Request};
use crate::error::{Error, Result};
use crate::plan::{Engine, run_fragment};
use crate::tables::Source;
use crate::{Images, lock};
use bytes::Bytes;
use datafusion::execution::TaskContext;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;
use tablestack_kernel::Kernel;
use tablestack_net::{Connection, FrameError, Writer};
use tablestack_protocol::{Epoch, PartitionId, Refusal, codec};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// How far a scan may run ahead of its line.
const BATCHES_AHEAD: usize = 2;
/// A coordinator that is alive gives up this much sooner, and so can say why.
const GRACE: Duration = Duration::from_secs(10);

/// An image or an open epoch.
type Holding = Option<Arc<dyn Send + Sync>>;

pub struct Holder {
    epochs: Arc<Epochs>,
    context: Arc<TaskContext>,
    threads: Handle,
    /// How long a request or a hold may last, should its coordinator be paused.
    patience: Duration,
    held: Mutex<BTreeMap<(Epoch, PartitionId), Weak<Kernel>>>,
}

impl Holder {
    pub fn new(engine: &Engine, threads: Handle, cluster: Cluster) -> Holder {
        Holder {
            context: engine.context(),
            threads,
            patience: cluster.limits.timeout + GRACE,
            epochs: Arc::new(Epochs::new(cluster)),
            held: Mutex::default(),
        }
    }

    pub async fn serve(&self, mut connection: Connection, images: &dyn Images) -> Result<(), FrameError> {
        let mut holding = None;
        while let Ok(request) = timeout(self.patience, connection.reader.receive()).await {
            let work = self.begin(request?, images, &mut holding).await;
            let replied = match work {
                Ok(Some(work)) => timeout(self.patience, self.relay(work, &mut connection.writer)).await,
                Ok(None) => continue,
                Err(refusal) => Ok(connection.writer.send(&Reply::Refused(refusal)).await),
            };
            replied.unwrap_or(Err(FrameError::Closed))?;
        }
        Ok(())
    }

    /// Returns the work whose output is the reply, unless the request has none.
    async fn begin(
        &self,
        request: Request,
        images: &dyn Images,
        holding: &mut Holding,
    ) -> Result<Option<BoxStream<'static, Result<Bytes>>>, Refusal> {
        if let Some(image) = holding.take() {
            // The last to drop an image frees every page that has changed since.
            self.threads.spawn(async move { drop(image) });
        }
        Ok(Some(match request {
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
            Request::LetGo => return Ok(None),
            Request::Release(epoch) => {
                images.release(epoch);
                return Ok(None);
            }
            Request::Hold { epoch, partition } => {
                *holding = Some(self.hold(epoch, partition, images).await?);
                futures::stream::empty().boxed()
            }
            Request::Ask { epoch, partition, question } => {
                let image = self.held(epoch, partition)?;
                let answer = self.threads.spawn_blocking(move || question.answer(&image));
                answer.map_err(|_| Error::panicked()).into_stream().boxed()
            }
            Request::Run { epoch, partition, plan, given } => {
                let (source, context) =
                    (Source { image: self.held(epoch, partition)?, given }, self.context.clone());
                async move { run_fragment(&plan, source, context) }.try_flatten_stream().boxed()
            }
        }))
    }

    async fn hold(
        &self,
        epoch: Epoch,
        partition: PartitionId,
        images: &dyn Images,
    ) -> Result<Arc<Kernel>, Refusal> {
        if let Ok(image) = self.held(epoch, partition) {
            return Ok(image);
        }
        let image = timeout(GRACE, images.image(partition, epoch)).await.map_err(|_| Refusal::Busy)??;
        let mut held = lock(&self.held);
        held.retain(|_, image| image.strong_count() > 0);
        held.insert((epoch, partition), Arc::downgrade(&image));
        Ok(image)
    }

    fn held(&self, epoch: Epoch, partition: PartitionId) -> Result<Arc<Kernel>, Refusal> {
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
        loop {
            let reply = timeout(HEARTBEAT, queue.recv()).await.unwrap_or(Some(Reply::Working));
            let reply = reply.unwrap_or_else(|| Reply::Failed(Error::panicked()));
            writer.send(&reply).await?;
            if !matches!(reply, Reply::Working | Reply::Data(_)) {
                return Ok(());
            }
        }
    }
}
