//! Leftovers: the blob log of a replica that has been dropped.
//!
//! It may have the last good copy of an extent that was damaged elsewhere, above all if this store was down while its
//! replica was rebuilt. So it stays, and other stores fetch from it, until the partition's voters say that they lack
//! nothing that any store has. If the replica comes back here first, it need not be sent those bytes again.

use super::refill::LOST_ROUND;
use crate::disk::ReplicaThreadDisk;
use crate::error::Result;
use crate::node::Node;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};
use tablestack_wire::cluster::{ClusterMap, Health, ReplicaRole, ReplicaStatus, StoreStatus};
use tablestack_wire::{NodeId, PartitionId};

const INTERVAL: Duration = Duration::from_millis(500);

/// Runs on a thread of its own.
pub fn delete_leftovers(node: &Arc<Node>) -> Result<()> {
    let began = Instant::now();
    loop {
        thread::sleep(INTERVAL);
        let (map, mut statuses) = (node.maps.kept(), BTreeMap::new());
        for disk in node.replica_threads.iter().filter_map(|port| port.disk.get()) {
            for &partition in disk.partitions.keys() {
                if !has_leftovers(node, disk, &map, partition)? {
                    continue;
                }
                for &voter in &map.partitions[&partition].replicas {
                    statuses.entry(voter).or_insert_with(|| node.runtime.block_on(node.peers.status(voter)));
                }
                // They may have given an extent up while this store ran on another disk.
                let has_been_asked = began.elapsed() > 3 * LOST_ROUND;
                if voters_are_whole(&map, partition, &statuses, has_been_asked) {
                    let while_dropped = || node.maps.hold_if(|map| !map.holds(node.settings.node, partition));
                    disk.partitions[&partition].blob_log.clear(while_dropped)?;
                }
            }
        }
    }
}

fn has_leftovers(node: &Node, disk: &ReplicaThreadDisk, map: &ClusterMap, id: PartitionId) -> Result<bool> {
    Ok(!map.holds(node.settings.node, id)
        && disk.log.state(id)?.is_none()
        && !disk.partitions[&id].blob_log.is_empty()?)
}

/// Whether a leader and a majority have caught up and want no bytes, and so has every other voter that is up.
fn voters_are_whole(
    map: &ClusterMap,
    partition: PartitionId,
    statuses: &BTreeMap<NodeId, Option<StoreStatus>>,
    may_have_lost: bool,
) -> bool {
    let voters = &map.partitions[&partition].replicas;
    let replica = |voter: &NodeId| -> Option<&ReplicaStatus> {
        let status = statuses[voter].as_ref().filter(|status| status.map_version == map.version)?;
        status.replicas.iter().find(|replica| replica.partition == partition)
    };
    let leaders = voters.iter().filter_map(replica).filter(|it| it.role == ReplicaRole::Leader);
    let Some(leader) = leaders.max_by_key(|leader| leader.term) else { return false };
    let is_whole = |voter: &NodeId| {
        replica(voter).is_some_and(|it| {
            matches!(it.role, ReplicaRole::Leader | ReplicaRole::Follower)
                && it.term == leader.term
                && !it.behind.contains(voter)
                && !leader.behind.contains(voter)
                && (may_have_lost || it.gaps.lost == 0)
        })
    };
    let is_down = |voter: &NodeId| statuses[voter].is_none() && map.stores[voter].health != Health::Up;
    voters.iter().filter(|voter| is_whole(voter)).count() > voters.len() / 2
        && voters.iter().all(|voter| is_whole(voter) || is_down(voter))
}
