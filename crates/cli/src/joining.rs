//! How a store that is starting finds out which one it is.
//!
//! One of the cluster's initial stores is listed in `store.toml`, and a store that has run before is in the map in
//! its data folder. Only a later store with an empty folder has to ask the cluster.

use crate::bootstrap::StoreFile;
use crate::global::connect;
use crate::survey::explaining;
use crate::{Exit, Global, block_on};
use std::path::PathBuf;
use tablestack_protocol::admin::AddStore;
use tablestack_protocol::cluster::{ClusterMap, GetMap, Store};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_store::StoreError;

/// What a store's flags say of who it is.
pub struct Claim {
    pub data: PathBuf,
    pub node: Option<u32>,
    pub join: Option<String>,
    pub zone: Option<String>,
    pub bootstrap: bool,
}

/// The store's number, and a map for its folder if that needs one.
pub fn identify(
    claim: &Claim,
    file: &StoreFile,
    global: &Global,
) -> anyhow::Result<(NodeId, Option<ClusterMap>)> {
    let (named, member) = (claim.node.map(NodeId), tablestack_store::member_in(&claim.data)?);
    let moved_to = member.and_then(|node| file.moved().remove(&node));
    if let Some(address) = claim.join.as_deref().filter(|&address| moved_to.as_deref() != Some(address)) {
        tablestack_store::check_joining(&claim.data, address, &file.map())?;
    }
    let is_initial_store = named.is_some_and(|node| node.0 as usize <= file.access.stores.len());
    match named.or(member) {
        Some(node) if is_initial_store || member.is_some() || claim.bootstrap => Ok((node, None)),
        _ => block_on(ask_cluster(claim, file, global)).map(|(node, map)| (node, Some(map))),
    }
}

async fn ask_cluster(
    claim: &Claim,
    file: &StoreFile,
    global: &Global,
) -> anyhow::Result<(NodeId, ClusterMap)> {
    let mut access = file.access.clone();
    if global.cluster.is_some() {
        access.stores.extend(global.access()?.stores);
    }
    // No map has this one yet, and it does not answer.
    access.stores.retain(|address| Some(address) != claim.join.as_ref());
    let client = explaining(&access, connect(&access, global.timeout)).await?;
    let find = |map: &ClusterMap| match &claim.join {
        Some(address) => map.store_at(address),
        None => claim.node.map(NodeId).filter(|node| map.stores.contains_key(node)),
    };
    // A store that was wiped takes the map from any store, since the map partition may be waiting for its return.
    let mut map = ClusterMap::clone(&client.map());
    if find(&map).is_none() {
        if let Some(address) = &claim.join {
            let store = Store::new(NodeId::default(), address, claim.zone.as_deref().unwrap_or_default());
            let node = explaining(&access, client.call(PartitionId::MAP, AddStore(store))).await?;
            tracing::info!("joined the cluster as store {node}");
        }
        map = explaining(&access, client.read(PartitionId::MAP, GetMap)).await?;
    }
    let unknown = || Exit::Usage.because(StoreError::NoSuchNode(NodeId(claim.node.unwrap_or(0))).to_string());
    Ok((find(&map).ok_or_else(unknown)?, map))
}
