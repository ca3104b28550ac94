//! The coordinator's handle on a global snapshot: it asks questions of partitions, and runs plans on them.

use super::cluster::{Cluster, Cut, HOLD_WITHIN};
use super::peers::{Broken, Line};
use super::question::{Asked, LongQuestion};
use super::request::Request;
use crate::error::{Error, Result};
use crate::sync::lock;
use bytes::Bytes;
use futures::future::{BoxFuture, Shared, join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, stream};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_wire::cluster::{ClusterMap, PartitionKind};
use tablestack_wire::{NodeId, PartitionId, Refusal, codec};
use tokio::time::{sleep, timeout};

/// How often an idle transaction asks whether the stores still have room for its snapshot.
const ASK_FOR_ROOM_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    /// All partitions are read at one epoch.
    #[default]
    Serializable,
    /// Each is read at an epoch of its own, when it is first needed. This bug is planted to show that a check can fail, and like
    /// [the others](tablestack_wire::planted) it is not in a release build.
    #[cfg(debug_assertions)]
    Torn,
}

/// Every release build proves that it has no second way to read.
#[cfg(not(debug_assertions))]
const _: () = assert!(size_of::<Isolation>() == 0);

type Promised<T> = Shared<BoxFuture<'static, Result<Arc<T>>>>;

pub struct GlobalSnapshot {
    pub cluster: Arc<Cluster>,
    isolation: Isolation,
    cut: Promised<Cut>,
    holds: Mutex<BTreeMap<PartitionId, Promised<Hold>>>,
}

/// A partition's snapshot, kept on the store that led it when it was asked for.
struct Hold {
    cut: Arc<Cut>,
    store: NodeId,
}

impl GlobalSnapshot {
    /// A global snapshot that will show everything that has been acknowledged by now.
    pub fn new(cluster: Arc<Cluster>, isolation: Isolation) -> Arc<GlobalSnapshot> {
        let cut = cluster.clone().next_cut().boxed().shared();
        Arc::new(GlobalSnapshot { cluster, isolation, cut, holds: Mutex::default() })
    }

    pub async fn map(&self) -> Result<Arc<ClusterMap>> {
        Ok(self.cut.clone().await?.map.clone())
    }

    pub async fn work_partitions(&self) -> Result<Vec<PartitionId>> {
        Ok(self.map().await?.of_kind(PartitionKind::Work).collect())
    }

    /// Holds every partition's snapshot, for a caller that may read one late. A snapshot that nobody holds expires
    /// in seconds. A partition that is down fails only the statements that read it.
    pub fn hold_everything(self: &Arc<Self>) {
        tokio::spawn(self.clone().hold_all());
    }

    /// Like [`hold_everything`](Self::hold_everything), but returns only when the epoch is open, and the partitions
    /// that are up have frozen their tables.
    pub async fn await_everything(self: &Arc<Self>) {
        let holding = tokio::spawn(self.clone().hold_all());
        if self.map().await.is_ok() {
            let _ = timeout(HOLD_WITHIN, holding).await;
        }
    }

    /// Whether its epoch or some partition's snapshot is known to be lost, so that a new global snapshot would do better.
    pub fn is_lost(&self) -> bool {
        fn is_lost<T>(promised: &Promised<T>) -> bool {
            matches!(promised.peek(), Some(Err(Error::SnapshotLost { .. })))
        }
        is_lost(&self.cut) || lock(&self.holds).values().any(is_lost)
    }

    async fn hold_all(self: Arc<Self>) {
        if self.isolation != Isolation::Serializable {
            return;
        }
        let partitions: Vec<_> =
            self.map().await.iter().flat_map(|map| map.partitions.keys().copied()).collect();
        join_all(partitions.into_iter().map(|partition| self.promise(partition))).await;
    }

    /// For a snapshot that nobody is reading. Waits until a store that holds a part of it is nearly full, lets go of all
    /// parts, and returns the error for its readers.
    pub async fn make_way(&self) -> Error {
        loop {
            sleep(ASK_FOR_ROOM_EVERY).await;
            let held = |(&partition, promised): (_, &Promised<Hold>)| {
                let hold = promised.peek()?.as_ref().ok()?;
                Some((hold.store, (partition, hold.cut.clone()))).filter(|_| hold.cut.is_held())
            };
            let stores: BTreeMap<_, _> = lock(&self.holds).iter().filter_map(held).collect();
            let ask = |(store, held)| async move { self.cluster.is_full(store).await.then_some(held) };
            let mut answers: FuturesUnordered<_> = stores.into_iter().map(ask).collect();
            while let Some(answer) = answers.next().await {
                if let Some((partition, cut)) = answer {
                    cut.let_go();
                    return Broken::Refused(Refusal::NoSnapshot).losing(partition);
                }
            }
        }
    }

    pub async fn hold(&self, partitions: impl IntoIterator<Item = PartitionId>) -> Result<()> {
        try_join_all(partitions.into_iter().map(|partition| self.promise(partition))).await.map(drop)
    }

    /// Has the store that holds a partition's snapshot answer a question from it.
    pub async fn ask<Q: LongQuestion>(&self, partition: PartitionId, question: Q) -> Result<Q::Answer> {
        let hold = self.promise(partition).await?;
        let request = Request::Ask { epoch: hold.cut.epoch, partition, question: Asked::new(&question) };
        let answer = self.cluster.peers.exchange(hold.store, &request).await;
        codec::decode(&answer.map_err(|broken| broken.losing(partition))?).map_err(Error::execution)
    }

    /// Asks each partition its question, all at once. The answers are in the same order.
    pub async fn ask_each<Q: LongQuestion>(
        &self,
        questions: impl IntoIterator<Item = (PartitionId, Q)>,
    ) -> Result<Vec<(PartitionId, Q::Answer)>> {
        let ask =
            |(partition, question)| async move { Ok((partition, self.ask(partition, question).await?)) };
        let asked: Vec<_> = questions.into_iter().map(ask).collect();
        try_join_all(asked).await
    }

    pub async fn ask_work_partitions<Q: LongQuestion + Clone>(
        &self,
        question: Q,
    ) -> Result<Vec<(PartitionId, Q::Answer)>> {
        let partitions = self.work_partitions().await?.into_iter();
        let questions: Vec<_> = partitions.map(|partition| (partition, question.clone())).collect();
        self.ask_each(questions).await
    }

    /// Has the store that holds a partition's snapshot run an encoded plan on it. Dropping the stream of
    /// encoded batches stops that.
    pub async fn run(
        self: Arc<Self>,
        partition: PartitionId,
        plan: Bytes,
        given: Bytes,
    ) -> Result<impl Stream<Item = Result<Bytes>>> {
        let hold = self.promise(partition).await?;
        let request = Request::Run { epoch: hold.cut.epoch, partition, plan, given };
        let lost = move |broken: Broken| broken.losing(partition);
        let line = self.cluster.peers.send(hold.store, &request).await.map_err(lost)?;
        Ok(stream::try_unfold((line, self), move |(mut line, snapshot): (Line, _)| async move {
            match line.next().await.map_err(lost)? {
                Some(batch) => Ok(Some((batch, (line, snapshot)))),
                None => {
                    line.park();
                    Ok(None)
                }
            }
        }))
    }

    fn promise(&self, partition: PartitionId) -> Promised<Hold> {
        let mut holds = lock(&self.holds);
        let cut = match self.isolation {
            Isolation::Serializable => self.cut.clone(),
            #[cfg(debug_assertions)]
            Isolation::Torn => {
                // Read at once, the partitions would mostly agree by luck.
                let apart = Duration::from_millis(20) * holds.len() as u32;
                let cluster = self.cluster.clone();
                tokio::time::sleep(apart).then(|()| cluster.next_cut()).boxed().shared()
            }
        };
        let promised = holds.entry(partition).or_insert_with(|| {
            let hold = async move {
                let cut = cut.await?;
                Ok(Arc::new(Hold { store: cut.hold(partition).await?, cut }))
            };
            hold.boxed().shared()
        });
        promised.clone()
    }
}
