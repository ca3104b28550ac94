//! A store's part in the cluster's membership: keeping the map, joining, and leaving in good order.
//!
//! The map is its replicas' Raft configuration, so a new one is on the disk before any shard sees it.

use crate::Settings;
use crate::disk::{Folder, tolerate};
use crate::error::{Result, StoreError};
use crate::node::{self, Node};
use crate::shard::Input;
use parking_lot::{Condvar, Mutex, RwLock};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::ClusterMap;
use tokio::signal::unix::Signal;
use tokio::time::{sleep, timeout};

/// How long a store that is told to stop goes on trying to hand its leaderships over.
const HANDOVER_LIMIT: Duration = Duration::from_secs(3);
/// How long it then stays, to tell clients who leads now.
const LINGER: Duration = Duration::from_millis(150);

pub struct Maps {
    kept: RwLock<Arc<ClusterMap>>,
    /// The newest that waits for the disk.
    heard: Mutex<Option<Arc<ClusterMap>>>,
    news: Condvar,
}

impl Maps {
    pub fn new(kept: ClusterMap) -> Maps {
        Maps { kept: RwLock::new(kept.into()), heard: Mutex::default(), news: Condvar::new() }
    }

    pub fn kept(&self) -> Arc<ClusterMap> {
        self.kept.read().clone()
    }

    pub fn offer(&self, map: Arc<ClusterMap>) {
        let mut heard = self.heard.lock();
        if heard.as_ref().is_none_or(|heard| heard.version < map.version) {
            *heard = Some(map);
            self.news.notify_one();
        }
    }

    fn next(&self) -> Arc<ClusterMap> {
        let mut heard = self.heard.lock();
        loop {
            match heard.take() {
                Some(map) if map.version > self.kept.read().version => return map,
                _ => self.news.wait(&mut heard),
            }
        }
    }
}

/// The number of the store whose folder this is, if the folder has a map to start from.
pub fn member_in(data: &Path) -> Result<Option<NodeId>> {
    Ok(Folder::peek(data)?.filter(|(node, map)| map.stores.contains_key(node)).map(|(node, _)| node))
}

/// Whether the store whose folder this is has heard of its removal, and so will not start again.
pub fn was_removed(data: &Path) -> bool {
    matches!(Folder::peek(data), Ok(Some((node, map))) if map.is_removed(node))
}

/// Prepares the data folder of a store that is not in the founding map, with a map that it is in.
pub fn join(settings: &Settings, map: &ClusterMap) -> Result<()> {
    if !map.stores.contains_key(&settings.node) {
        return Err(StoreError::NoSuchNode(settings.node));
    }
    let folder = node::patiently(|| Folder::lock(&settings.data))?;
    node::claim(&folder, settings)?;
    folder.write_map(map)
}

/// The map that a store starts from. Without its own it is like any old disk, and learns from the others.
/// But it also drops the replicas that have moved here, so those must not be the only ones.
pub fn load(folder: &Folder, settings: &Settings) -> Result<ClusterMap> {
    let founding = &settings.map;
    let kept = folder.read_map(founding, settings.node).or_else(|error| {
        tolerate(error, &Vec::from_iter(founding.partitions.keys().copied()), founding).map(|()| None)
    })?;
    admit(kept.unwrap_or_else(|| founding.clone()), settings)
}

/// Runs on a thread of its own.
pub fn keep_maps(node: &Arc<Node>) -> Result<()> {
    loop {
        let map = node.maps.next();
        node.gate.revoke(&map.revoked);
        node.folder.write_map(&map)?;
        let map = Arc::new(admit(Arc::unwrap_or_clone(map), &node.settings)?);
        *node.maps.kept.write() = map.clone();
        node.inboxes().for_each(|inbox| inbox.push(Input::Map(map.clone())));
    }
}

fn admit(mut map: ClusterMap, settings: &Settings) -> Result<ClusterMap> {
    if map.is_removed(settings.node) {
        return Err(StoreError::Removed(settings.node));
    }
    // An operator may have edited the founding stores' addresses, and those must hold without a majority.
    for (node, founder) in &settings.map.stores {
        map.stores.entry(*node).and_modify(|store| store.address = founder.address.clone());
    }
    Ok(map)
}

pub async fn leave_on(mut signal: Signal, node: Arc<Node>) {
    signal.recv().await;
    tracing::info!("stopping: handing over what this store leads");
    node.inboxes().for_each(|inbox| inbox.push(Input::Leave));
    let handed_over = async {
        while !node.shards.iter().all(|shard| shard.report.lock().has_left) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    if timeout(HANDOVER_LIMIT, handed_over).await.is_err() {
        tracing::warn!("some partitions could not be handed over, and will hold elections");
    }
    sleep(LINGER).await;
    node.end(Ok(()));
}
