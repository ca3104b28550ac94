//! Opening epochs. A store does it for its runners, so that those who ask together share one.

use super::cluster::Cluster;
use super::peers::Line;
use super::request::Request;
use crate::error::{Error, Result};
use futures::future::try_join;
use std::sync::{Arc, Weak};
use tablestack_wire::cluster::{ClusterMap, GetMap, OpenEpoch};
use tablestack_wire::{Epoch, PartitionId};
use tokio::sync::Mutex;
use tokio::time::Instant;

pub struct Epochs {
    cluster: Arc<Cluster>,
    /// Held while an epoch is opened. It has the last outcome, and when that was asked for.
    opening: Mutex<Option<(Instant, Result<Weak<Open>>)>>,
}

/// An epoch that is in use. When it is dropped, every store lets go of its snapshots.
pub struct Open {
    pub epoch: Epoch,
    /// The map only says where to look, and partitions are fixed at bootstrap, so it need not be of this epoch.
    pub map: ClusterMap,
    cluster: Arc<Cluster>,
}

impl Epochs {
    pub fn new(cluster: Cluster) -> Epochs {
        Epochs { cluster: Arc::new(cluster), opening: Mutex::default() }
    }

    /// Queries that wait together share an epoch, but never one that was asked for before they came.
    pub async fn next(&self) -> Result<Arc<Open>> {
        let arrived = Instant::now();
        let mut last = self.opening.lock().await;
        if let Some((_, outcome)) = last.as_ref().filter(|(asked, _)| *asked > arrived)
            && let Some(open) = outcome.clone()?.upgrade()
        {
            return Ok(open);
        }
        let asked = Instant::now();
        let outcome = self.cluster.despite_stalls(|| self.open()).await;
        *last = Some((asked, outcome.as_ref().map(Arc::downgrade).map_err(Error::clone)));
        outcome
    }

    async fn open(&self) -> Result<Arc<Open>> {
        use tablestack_driver::Error::{OutcomeUnknown, Unavailable};
        let driver = self.cluster.driver().await?;
        let unavailable = |error| {
            let cause = match error {
                Unavailable { cause, .. } | OutcomeUnknown { cause, .. } => cause,
                other => other.to_string(),
            };
            Error::Unavailable { partition: PartitionId::MAP, cause }
        };
        let both = try_join(driver.call(PartitionId::MAP, OpenEpoch), driver.read(PartitionId::MAP, GetMap));
        let (epoch, map) = both.await.map_err(unavailable)?;
        self.cluster.peers.dialer.learn(&map);
        Ok(Arc::new(Open { epoch, map, cluster: self.cluster.clone() }))
    }
}

impl Drop for Open {
    /// Every partition freezes when it hears of the epoch, so also the stores that hold nothing are told.
    fn drop(&mut self) {
        for (store, _) in self.map.members() {
            let (peers, release) = (self.cluster.peers.clone(), Request::Release(self.epoch));
            tokio::spawn(async move { peers.send(store, &release).await.map(Line::park) });
        }
    }
}
