//! The map that a store leaves *beside* its data folder whenever one of its partitions gains voters.
//!
//! The voters from before may be a minority now, and yet a majority among themselves. Older copies of their folders would
//! serve alone. So a folder that has a log starts only with a map that is as new as the mark, if need be from another
//! store. Nothing tells an old copy from the restore of a backup, so the operator does, by deleting the mark.
//!
//! The marked map keeps the version of the last growth. The rest of it is renewed, so that it names the present stores.

use crate::disk::{Folder, atomic_file};
use crate::error::{Result, StoreError};
use crate::node::{Maps, Peers};
use crate::{Settings, staging};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tablestack_net::Gate;
use tablestack_wire::NodeId;
use tablestack_wire::cluster::{ClusterMap, Partition};
use tokio::task::JoinSet;
use tokio::time::sleep;

const ASK_EVERY: Duration = Duration::from_millis(250);

pub fn file(settings: &Settings) -> PathBuf {
    settings.beside_data(".grown")
}

/// The marked map, if this store of this cluster has left one.
pub fn read(settings: &Settings) -> Result<Option<ClusterMap>> {
    let marked = atomic_file::read::<(String, NodeId, ClusterMap)>(&file(settings));
    let (says, unless) = ("that the cluster has grown", "the data folder has not been put back from a copy");
    let marked = marked.map_err(|cause| StoreError::Unguarded { cause: cause.into(), says, unless })?;
    let own =
        marked.filter(|(cluster, node, _)| (cluster, *node) == (&settings.access.cluster, settings.node));
    Ok(own.map(|(_, _, map)| map))
}

/// Whether one of the store's partitions has more voters in `new`. A replica that moves counts once.
fn has_grown(old: &ClusterMap, new: &ClusterMap, node: NodeId) -> bool {
    let voters = |it: &Partition| it.replicas.len() - it.moving.map_or(0, |_| it.leavers().len());
    let mut own = old.partitions.iter().filter(|(_, it)| it.replicas.contains(&node));
    own.any(|(id, before)| new.partitions.get(id).is_some_and(|after| voters(after) > voters(before)))
}

/// Comes before any replica sees `new`.
pub fn mark(settings: &Settings, old: &ClusterMap, new: &ClusterMap) {
    let addresses = |map: &ClusterMap| Vec::from_iter(map.members().map(|(_, store)| store.address.clone()));
    let version = if has_grown(old, new, settings.node) {
        new.version
    } else if addresses(old) != addresses(new)
        && let Ok(Some(marked)) = read(settings)
        && marked.may_lead_to(new)
    {
        marked.version
    } else {
        return;
    };
    let marked = (&settings.access.cluster, settings.node, ClusterMap { version, ..new.clone() });
    if let Err(error) = atomic_file::write(&file(settings), &marked) {
        tracing::warn!("{error}; so an older copy of this store's folder could serve");
    }
}

/// If the folder's map is from before the mark, waits for another store's, and puts that in its place. Returns whether it has.
pub async fn catch_up(settings: &Settings, folder: &Folder, map: &ClusterMap, gate: &Gate) -> Result<bool> {
    // A folder without a log cannot vote.
    let is_later =
        |marked: &ClusterMap| folder.has_log() && marked.version > map.version && map.may_lead_to(marked);
    let Some(mut marked) = read(settings)?.filter(is_later) else { return Ok(false) };
    tracing::warn!(
        "the data folder's map is damaged, or from before the cluster had more replicas, so this store waits for \
         another. Only if you are restoring the whole cluster from a backup, delete {}, and start it again",
        file(settings).display()
    );
    settings.apply_addresses(&mut marked);
    let peers = Arc::new(Peers::new(settings, gate.clone(), Maps::new(marked.clone()).into())?);
    let mut asking = JoinSet::new();
    for (other, _) in marked.members().filter(|&(other, _)| other != settings.node) {
        let (peers, map, least) = (peers.clone(), map.clone(), marked.version);
        asking.spawn(async move {
            loop {
                match peers.status_with_map(other).await.map(|status| status.map) {
                    Some(newer) if newer.version >= least && map.may_lead_to(&newer) => return newer,
                    _ => sleep(ASK_EVERY).await,
                }
            }
        });
    }
    let Some(Ok(newer)) = asking.join_next().await else {
        return Err(StoreError::Outgrown { data: settings.data.clone(), mark: file(settings) });
    };
    StoreError::check_format(&settings.data, newer.format())?;
    newer.format().agree();
    staging::prepare_switch(&settings.data, map, &newer)?;
    folder.write_map(&newer, settings.node).map(|()| true)
}
