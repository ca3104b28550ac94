//! Leftovers: the blob log of a replica that has been dropped.
//!
//! It may have the last good copy of an extent that was damaged elsewhere, above all if this store was down while its
//! replica was rebuilt. So it stays, and other stores fetch from it, until the partition has all its voters, and each
//! says that it lacks nothing that any store has. If the replica comes back here first, it need not be sent those bytes again.

use crate::disk::ReplicaThreadDisk;
use crate::error::Result;
use crate::node::Node;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};
use tablestack_wire::cluster::{ClusterMap, ReplicaRole, ReplicaStatus, StoreStatus};
use tablestack_wire::{NodeId, PartitionId};

const INTERVAL: Duration = Duration::from_millis(500);

/// Runs on a thread of its own.
pub fn delete_leftovers(node: &Arc<Node>) -> Result<()> {
    let began = Instant::now();
    loop {
        thread::sleep(INTERVAL);
        let (map, mut statuses, uptime) = (node.maps.kept(), BTreeMap::new(), began.elapsed());
        for disk in node.replica_threads.iter().filter_map(|port| port.disk.get()) {
            for (&partition, files) in &disk.partitions {
                // A snapshot may have kept a pack beyond the last checkpoint that used it.
                files.packs.delete_unused()?;
                if !has_leftovers(node, disk, &map, partition)? {
                    continue;
                }
                for &voter in &map.partitions[&partition].replicas {
                    statuses.entry(voter).or_insert_with(|| node.runtime.block_on(node.peers.status(voter)));
                }
                if voters_are_whole(&map, partition, &statuses, uptime) {
                    let while_dropped = || node.maps.hold_if(|map| !map.holds(node.settings.node, partition));
                    disk.partitions[&partition].blob_log.clear(while_dropped)?;
                }
            }
        }
    }
}

fn has_leftovers(node: &Node, disk: &ReplicaThreadDisk, map: &ClusterMap, id: PartitionId) -> Result<bool> {
    Ok(!map.holds(node.settings.node, id)
        && disk.log.state(id).is_none()
        && !disk.partitions[&id].blob_log.is_empty()?)
}

/// Whether all voters have caught up and want no bytes. One that is down may be the only one to know of damage on the others.
fn voters_are_whole(
    map: &ClusterMap,
    partition: PartitionId,
    statuses: &BTreeMap<NodeId, Option<StoreStatus>>,
    uptime: Duration,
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
                // An earlier denial may have come from this store while it ran on another disk.
                && (it.gaps.lost == 0 || it.gaps.denied_within < uptime)
        })
    };
    !map.lacks_copies(&map.partitions[&partition]) && voters.iter().all(is_whole)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_wire::cluster::{Gaps, Health, Store};

    const PARTITION: PartitionId = PartitionId::MAP;
    const UPTIME: Duration = Duration::from_secs(3600);

    /// Judges three voters that are whole, after `harm` has been done to them.
    fn are_whole(harm: impl FnOnce(&mut ClusterMap, &mut Option<StoreStatus>)) -> bool {
        let stores = (1..=3).map(|number| Store::new(NodeId(number), "nowhere", ""));
        let mut map = ClusterMap::bootstrap(stores.collect(), 3, 1, 1);
        let voters = map.partitions[&PARTITION].replicas.clone();
        let status = |&node: &NodeId| {
            let replica = ReplicaStatus {
                revived: false,
                has_gone_back: false,
                repair: None,
                partition: PARTITION,
                role: if node == voters[0] { ReplicaRole::Leader } else { ReplicaRole::Follower },
                incomplete: false,
                diverged: false,
                leader: Some(voters[0]),
                term: 1,
                committed: 1,
                applied: 1,
                behind: Vec::new(),
                gaps: Gaps::default(),
                protection: Default::default(),
                alerts: Vec::new(),
            };
            let (map, map_version, replicas) = (map.clone(), map.version, vec![replica]);
            let (history, short_of, disk_bytes, ailment) = Default::default();
            (
                node,
                Some(StoreStatus {
                    format: Default::default(),
                    outdated: Vec::new(),
                    unchecked_bytes: 0,
                    node,
                    map,
                    map_version,
                    history,
                    replicas,
                    short_of,
                    disk_bytes,
                    ailment,
                    consent: None,
                    uptime: Default::default(),
                }),
            )
        };
        let mut statuses: BTreeMap<_, _> = voters.iter().map(status).collect();
        harm(&mut map, statuses.get_mut(&voters[2]).unwrap());
        voters_are_whole(&map, PARTITION, &statuses, UPTIME)
    }

    #[test]
    fn leftovers_stay_while_a_voter_is_down_or_missing() {
        assert!(are_whole(|_, _| {}));
        assert!(!are_whole(|map, last| {
            map.stores.get_mut(&last.take().unwrap().node).unwrap().health = Health::Silent;
        }));
        assert!(!are_whole(|map, _| map.partitions.get_mut(&PARTITION).unwrap().replicas.truncate(2)));
    }

    #[test]
    fn leftovers_stay_until_this_run_of_their_store_has_denied_all_that_is_lost() {
        let denied_within = |denied_within| {
            let gaps = Gaps { lost: 1, denied_within, ..Gaps::default() };
            are_whole(|_, last| last.as_mut().unwrap().replicas[0].gaps = gaps)
        };
        assert!(denied_within(UPTIME / 2) && !denied_within(UPTIME * 2));
    }
}
