//! The map that a store leaves *beside* its data folder when it stops being a partition's only replica.
//!
//! An older copy of the folder is a majority by itself, and would serve alone. So such a folder starts only with a newer map
//! from another store. Nothing tells it from the restore of a backup, so the operator does, by deleting the file.

use crate::disk::{Folder, atomic_file};
use crate::error::{Result, StoreError};
use crate::node::{Maps, Peers};
use crate::{Settings, staging};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tablestack_net::Gate;
use tablestack_wire::NodeId;
use tablestack_wire::cluster::ClusterMap;
use tokio::task::JoinSet;
use tokio::time::sleep;

const ASK_EVERY: Duration = Duration::from_millis(250);

fn file(settings: &Settings) -> PathBuf {
    settings.beside_data(".grown")
}

/// Whether `new` has given up a partition that the store has alone in `old`.
fn outgrows(new: &ClusterMap, old: &ClusterMap, node: NodeId) -> bool {
    let mut alone = old.partitions.iter().filter(|(_, it)| it.replicas == [node]);
    alone.any(|(id, _)| new.partitions.get(id).is_some_and(|it| it.replicas != [node]))
}

/// Comes before any replica sees `new`.
pub fn mark(settings: &Settings, old: &ClusterMap, new: &ClusterMap) {
    if new.copies > 1
        && outgrows(new, old, settings.node)
        && let Err(error) =
            atomic_file::write(&file(settings), &(&settings.access.cluster, settings.node, new))
    {
        tracing::warn!("{error}; so an older copy of this store's folder would serve alone");
    }
}

/// If the folder's map is from before the mark, waits for another store's, and puts that in its place. Returns whether it has.
pub async fn catch_up(settings: &Settings, folder: &Folder, map: &ClusterMap, gate: &Gate) -> Result<bool> {
    let marked = atomic_file::read::<(String, NodeId, ClusterMap)>(&file(settings));
    let (says, unless) = ("that the cluster has grown", "the data folder has not been put back from a copy");
    let marked = marked.map_err(|cause| StoreError::Unguarded { cause: cause.into(), says, unless })?;
    let Some((_, node, marked)) = marked.filter(|(cluster, node, marked)| {
        (cluster, *node) == (&settings.access.cluster, settings.node)
            && marked.version > map.version
            && map.may_lead_to(marked)
            && outgrows(marked, map, *node)
    }) else {
        return Ok(false);
    };
    tracing::warn!(
        "the data folder is from before the cluster had more replicas, so this store waits for another. Only if you \
         are restoring the whole cluster from a backup, delete {}, and start it again",
        file(settings).display()
    );
    let peers = Arc::new(Peers::new(settings, gate.clone(), Maps::new(marked.clone()).into())?);
    let mut asking = JoinSet::new();
    for (other, _) in marked.members().filter(|&(other, _)| other != node) {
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
    let Some(Ok(newer)) = asking.join_next().await else { return Ok(false) };
    StoreError::check_format(&settings.data, newer.format())?;
    newer.format().agree();
    staging::prepare_switch(&settings.data, map, &newer)?;
    folder.write_map(&newer, node).map(|()| true)
}
