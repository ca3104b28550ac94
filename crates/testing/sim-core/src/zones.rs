//! Zones, and the moment at which losing one is hardest.

use crate::world::{Sim, World};
use std::time::Duration;
use tablestack_wire::NodeId;
use tablestack_wire::cluster::{ClusterMap, Partition};
use tokio::time::sleep;

pub const ZONES: [&str; 3] = ["a", "b", "c"];

/// Where a store is, if the cluster has zones.
pub fn zone_of(node: NodeId) -> &'static str {
    ZONES[node.0 as usize % ZONES.len()]
}

/// Whether no zone has half of a partition's replicas, before or after its move, and none of them is excused.
fn is_spread(partition: &Partition) -> bool {
    let (to, from) = partition.change();
    let survives = |without: &[NodeId]| {
        let voters = || partition.stores().filter(|node| !without.contains(node));
        ZONES
            .iter()
            .all(|&zone| 2 * voters().filter(|&node| zone_of(node) == zone).count() < voters().count())
    };
    survives(to) && survives(from) && partition.excused.is_empty()
}

pub(crate) fn can_lose_any(map: &ClusterMap) -> bool {
    map.partitions.values().all(is_spread)
}

/// Waits until both stores of some move are voters, and returns the one that leaves. There is none after the storm.
pub(crate) async fn await_middle_of_move(sim: &Sim, is_ready: impl Fn(&World) -> bool) -> Option<NodeId> {
    while sim.is_stormy() {
        {
            let mut world = sim.world();
            let leaver = world.learn_map().partitions.values().find_map(|it| it.leavers().first().copied());
            if leaver.is_some() && is_ready(&world) {
                return leaver;
            }
        }
        sleep(Duration::from_millis(5)).await;
    }
    None
}
