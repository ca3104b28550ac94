//! Opening epochs, and finding who has their images.

use super::lock;
use super::peers::{Broken, Line, Peers, Request};
use crate::Limits;
use crate::error::{Error, Result};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use tablestack_client::{Client, Options};
use tablestack_net::{Access, AccessError, Connector};
use tablestack_protocol::cluster::{ClusterMap, GetMap, OpenEpoch};
use tablestack_protocol::{Epoch, Name, NodeId, PartitionId, Refusal};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

/// How long a partition may be without a leader before a query gives up on it. An election takes less.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long one store is given to yield an image, before the next is asked.
const HOLD_WITHIN: Duration = Duration::from_secs(1);
/// The pause after a round in which no replica of a partition was its leader.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(50);

/// What all the queries that one store coordinates share.
pub struct Cluster {
    /// The stores that there were when this one started.
    first_addresses: Vec<Name>,
    pub limits: Limits,
    pub(super) peers: Arc<Peers>,
    connector: Connector,
    client: OnceCell<Client>,
    /// Held while an epoch is opened. It has the last outcome, and when that was asked for.
    opening: tokio::sync::Mutex<Option<(Instant, Result<Weak<Cut>>)>>,
    leaders: Mutex<BTreeMap<PartitionId, NodeId>>,
}

/// An epoch that is in use. When it is dropped, every store lets go of its images.
pub(super) struct Cut {
    pub epoch: Epoch,
    /// It is read after the epoch was opened, so it has every partition that has rows in it.
    pub map: Arc<ClusterMap>,
    cluster: Arc<Cluster>,
    holding: Mutex<Vec<Line>>,
}

impl Cluster {
    pub fn new(access: &Access, map: ClusterMap, limits: Limits) -> Result<Cluster, AccessError> {
        let connector = Connector::new(access)?;
        Ok(Cluster {
            peers: Arc::new(Peers::new(connector.clone(), limits.timeout)),
            connector,
            first_addresses: map.members().map(|(_, store)| store.address.clone()).collect(),
            limits,
            client: OnceCell::new(),
            opening: Default::default(),
            leaders: Mutex::default(),
        })
    }

    pub async fn client(&self) -> Result<&Client> {
        let connect = || async {
            let options = Options { timeout: PATIENCE, seed: rand::random() };
            Client::connect(Arc::new(self.connector.clone()), &self.first_addresses, options).await
        };
        Ok(self.client.get_or_try_init(connect).await?)
    }

    /// Queries that wait together share an epoch, but never one that was asked for before they came.
    pub(super) async fn next_cut(self: Arc<Self>) -> Result<Arc<Cut>> {
        let arrived = Instant::now();
        let mut last = self.opening.lock().await;
        if let Some((_, outcome)) = last.as_ref().filter(|(asked, _)| *asked > arrived)
            && let Some(cut) = outcome.clone()?.upgrade()
        {
            return Ok(cut);
        }
        let asked = Instant::now();
        let outcome = self.open_epoch().await;
        *last = Some((asked, outcome.as_ref().map(Arc::downgrade).map_err(Error::clone)));
        outcome
    }

    /// An epoch that nobody shares.
    pub(super) async fn own_cut(self: Arc<Self>) -> Result<Arc<Cut>> {
        let _turn = self.opening.lock().await;
        self.open_epoch().await
    }

    async fn open_epoch(self: &Arc<Self>) -> Result<Arc<Cut>> {
        use tablestack_client::Error::{OutcomeUnknown, Unavailable};
        let client = self.client().await?;
        let unavailable = |error| {
            let cause = match error {
                Unavailable { cause, .. } | OutcomeUnknown { cause, .. } => cause,
                other => other.to_string(),
            };
            Error::Unavailable { partition: PartitionId::MAP, cause }
        };
        let epoch = client.call(PartitionId::MAP, OpenEpoch).await.map_err(unavailable)?;
        let map = Arc::new(client.read(PartitionId::MAP, GetMap).await.map_err(unavailable)?);
        self.peers.learn(&map);
        Ok(Arc::new(Cut { epoch, map, cluster: self.clone(), holding: Mutex::default() }))
    }
}

impl Cut {
    /// Has the partition's leader keep its image for as long as this lives, and says who that is.
    pub async fn hold(&self, partition: PartitionId) -> Result<NodeId> {
        let unavailable = |cause| Error::Unavailable { partition, cause };
        let row = self.map.partitions.get(&partition);
        let row = row.ok_or_else(|| unavailable("it is not in the map".into()))?;
        let mut replicas: Vec<_> = row.replicas.iter().copied().chain(row.learner()).collect();
        let hint = lock(&self.cluster.leaders).get(&partition).copied();
        replicas.sort_by_key(|&store| Some(store) != hint);
        let (started, mut cause) = (Instant::now(), String::new());
        while started.elapsed() < PATIENCE {
            for &store in &replicas {
                cause = match timeout(HOLD_WITHIN, self.hold_on(store, partition)).await {
                    Ok(Ok(())) => return Ok(store),
                    Ok(Err(lost @ Broken::Refused(Refusal::NoSnapshot))) => {
                        lock(&self.cluster.leaders).insert(partition, store);
                        return Err(lost.losing(partition));
                    }
                    Ok(Err(Broken::Refused(Refusal::NotLeader { .. }))) => "it has no leader".into(),
                    Ok(Err(broken)) => broken.to_string(),
                    Err(_) => format!("store {store} does not answer for it"),
                };
            }
            sleep(BETWEEN_ROUNDS).await;
        }
        Err(unavailable(cause))
    }

    async fn hold_on(&self, store: NodeId, partition: PartitionId) -> Result<(), Broken> {
        let mut line =
            self.cluster.peers.send(store, &Request::Hold { epoch: self.epoch, partition }).await?;
        match line.next().await {
            Ok(_) => lock(&self.holding).push(line),
            Err(refused @ Broken::Refused(_)) => {
                line.park();
                return Err(refused);
            }
            Err(broken) => return Err(broken),
        }
        lock(&self.cluster.leaders).insert(partition, store);
        Ok(())
    }
}

impl Drop for Cut {
    /// Every partition freezes when it hears of the epoch, so also the stores that hold nothing are told.
    fn drop(&mut self) {
        let (epoch, lines) = (self.epoch, std::mem::take(&mut *lock(&self.holding)));
        let stores = self.map.members().map(|(store, _)| store);
        for store in stores.filter(|&store| lines.iter().all(|line| line.store != store)) {
            let peers = self.cluster.peers.clone();
            tokio::spawn(async move { peers.send(store, &Request::Release(epoch)).await.map(Line::park) });
        }
        for mut line in lines {
            tokio::spawn(async move { line.send(&Request::Release(epoch)).await.map(|()| line.park()) });
        }
    }
}
