//! A replica that cannot hear a majority grants nothing that it is asked from then on.

use crate::record::{count, ensure};
use crate::world::{Network, Place};
use std::collections::BTreeMap;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::wire::{Response, Tell};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_replica::ConnectionId;

/// For one life of one store.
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
        if id > *newest && is_in_minority(network, node, &map.partitions[&partition].replicas) {
            count("check: a request came to a minority");
            self.hopeless.insert((from, id), (partition, network.mends));
        }
        *newest = id.max(*newest);
    }

    /// Those whom a replica hears may be a majority of the new voters.
    pub fn voters_changed(&mut self, network: &Network, node: NodeId, map: &ClusterMap) {
        self.hopeless
            .retain(|_, (partition, _)| is_in_minority(network, node, &map.partitions[partition].replicas));
    }

    pub fn answered(&mut self, network: &Network, to: ConnectionId, response: &Response) {
        if let Tell::Answer { id, answer } = &response.tell {
            let is_hopeless =
                self.hopeless.remove(&(to, *id)).is_some_and(|(_, mends)| mends == network.mends);
            ensure!(Majority, !is_hopeless || answer.is_err(), "a replica answered without its majority");
        }
    }
}

fn is_in_minority(network: &Network, node: NodeId, voters: &[NodeId]) -> bool {
    let heard = voters.iter().filter(|&&peer| !network.is_cut(Place::Store(peer), Place::Store(node)));
    heard.count() <= voters.len() / 2
}
