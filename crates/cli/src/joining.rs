//! How a store that is starting finds out which one it is.
//!
//! One of the cluster's initial stores is listed in `store.toml`, and a store that has run before is in the map in
//! its data folder. Only a later store with an empty folder has to ask the cluster.

use crate::bootstrap::StoreFile;
use crate::commands::store::Args;
use crate::global::connect;
use crate::survey::explaining;
use crate::{Exit, Global, block_on};
use tablestack_protocol::admin::AddStore;
use tablestack_protocol::cluster::{ClusterMap, GetMap, Store};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_store::StoreError;

/// The store's number, and a map for its folder if that needs one.
pub fn identify(
    args: &Args,
    file: &StoreFile,
    global: &Global,
) -> anyhow::Result<(NodeId, Option<ClusterMap>)> {
    let (named, member) = (args.node.map(NodeId), tablestack_store::member_in(&args.data)?);
    let moved_to = member.and_then(|node| file.moved().remove(&node));
    if let Some(address) = args.join.as_deref().filter(|&address| moved_to.as_deref() != Some(address)) {
        tablestack_store::check_joining(&args.data, address, &file.map())?;
    }
    let is_initial_store = named.is_some_and(|node| node.0 as usize <= file.access.stores.len());
    match named.or(member) {
        Some(node) if is_initial_store || member.is_some() || args.bootstrap => Ok((node, None)),
        _ => block_on(ask_cluster(args, file, global)).map(|(node, map)| (node, Some(map))),
    }
}

async fn ask_cluster(args: &Args, file: &StoreFile, global: &Global) -> anyhow::Result<(NodeId, ClusterMap)> {
    let mut access = file.access.clone();
    if global.cluster.is_some() {
        access.stores.extend(global.access()?.stores);
    }
    // No map has this one yet, and it does not answer.
    access.stores.retain(|address| Some(address) != args.join.as_ref());
    let client = explaining(&access, connect(&access, global.timeout)).await?;
    let find = |map: &ClusterMap| match &args.join {
        Some(address) => map.store_at(address),
        None => args.node.map(NodeId).filter(|node| map.stores.contains_key(node)),
    };
    // A store that was wiped takes the map from any store, since the map partition may be waiting for its return.
    let mut map = ClusterMap::clone(&client.map());
    if find(&map).is_none() {
        if let Some(address) = &args.join {
            let store = Store::new(NodeId::default(), address, args.zone.as_deref().unwrap_or_default());
            let node = explaining(&access, client.call(PartitionId::MAP, AddStore(store))).await?;
            tracing::info!("joined the cluster as store {node}");
        }
        map = explaining(&access, client.read(PartitionId::MAP, GetMap)).await?;
    }
    let unknown = || Exit::Usage.because(StoreError::NoSuchNode(NodeId(args.node.unwrap_or(0))).to_string());
    Ok((find(&map).ok_or_else(unknown)?, map))
}
