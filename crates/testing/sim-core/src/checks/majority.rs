//! A replica that cannot hear a majority grants no call or read that arrives from then on.

use crate::promise::MAJORITY;
use crate::record::{count, ensure};
use crate::world::{Endpoint, Network};
use std::collections::BTreeMap;
use tablestack_replica::ConnectionId;
use tablestack_wire::cluster::{ClusterMap, Partition};
use tablestack_wire::frames::{Response, Tell};
use tablestack_wire::{NodeId, PartitionId};

/// The check's state for one incarnation of one store.
#[derive(Default)]
pub struct Majority {
    /// Each connection's highest request so far. A lower one may be a repeat of one from before the cut.
    newest: BTreeMap<ConnectionId, u64>,
    /// The requests that came while their partition was cut off, and how many mends there had been.
    hopeless: BTreeMap<(ConnectionId, u64), (PartitionId, u64)>,
}

impl Majority {
    pub fn asked(
        &mut self,
        network: &Network,
        node: NodeId,
        map: &ClusterMap,
        partition: PartitionId,
        from: ConnectionId,
        id: u64,
    ) {
        let newest = self.newest.entry(from).or_default();
        if id > *newest && is_in_minority(network, node, &map.partitions[&partition]) {
            count("check: a request came to a minority");
            self.hopeless.insert((from, id), (partition, network.mends));
        }
        *newest = id.max(*newest);
    }

    /// After a change of voters, the stores that a replica hears may be a majority of the new ones.
    pub fn voters_changed(&mut self, network: &Network, node: NodeId, map: &ClusterMap) {
        self.hopeless.retain(|_, (partition, _)| is_in_minority(network, node, &map.partitions[partition]));
    }

    pub fn answered(&mut self, network: &Network, to: ConnectionId, response: &Response) {
        if let Tell::Answer { id, answer } = &response.tell {
            let hopeless = self.hopeless.remove(&(to, *id)).filter(|&(_, mends)| mends == network.mends);
            if let Some((partition, _)) = hopeless {
                ensure!(
                    MAJORITY,
                    answer.is_err(),
                    "a replica of partition {partition} answered without its majority"
                );
            }
        }
    }
}

/// This counts by itself, so that it would notice a mistake in the product's own count.
fn is_in_minority(network: &Network, node: NodeId, partition: &Partition) -> bool {
    let lacks_majority_without = |absent: &[NodeId]| {
        let voters = partition.replicas.iter().filter(|voter| !absent.contains(voter));
        let is_heard = |&&voter: &&NodeId| !network.is_cut(Endpoint::Store(voter), Endpoint::Store(node));
        2 * voters.clone().filter(is_heard).count() <= voters.count()
    };
    match (&partition.moving, &partition.resizing) {
        (Some(it), _) if it.is_joint => {
            lacks_majority_without(&[it.to]) || lacks_majority_without(it.from.as_slice())
        }
        (_, Some(it)) if it.is_joint => {
            lacks_majority_without(&it.joining) || lacks_majority_without(&it.leaving)
        }
        _ => lacks_majority_without(&[]),
    }
}
