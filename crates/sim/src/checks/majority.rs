//! A replica that cannot hear a majority grants nothing that it is asked from then on.

use crate::record::{count, ensure};
use crate::world::{Network, Place};
use std::collections::BTreeMap;
use tablestack_protocol::NodeId;
use tablestack_protocol::wire::{Response, Tell};
use tablestack_replica::ConnectionId;

/// For one life of one store.
#[derive(Default)]
pub struct Majority {
    /// Each connection's highest request so far. A lower one may be a repeat of one from before the cut.
    newest: BTreeMap<ConnectionId, u64>,
    /// The requests that came while their partition was cut off, and how many mends there had been.
    hopeless: BTreeMap<(ConnectionId, u64), u64>,
}

impl Majority {
    pub fn asked(
        &mut self,
        network: &Network,
        node: NodeId,
        replicas: &[NodeId],
        from: ConnectionId,
        id: u64,
    ) {
        let heard = replicas.iter().filter(|&&peer| !network.is_cut(Place::Store(peer), Place::Store(node)));
        let newest = self.newest.entry(from).or_default();
        if id > *newest && heard.count() <= replicas.len() / 2 {
            count("check: a request came to a minority");
            self.hopeless.insert((from, id), network.mends);
        }
        *newest = id.max(*newest);
    }

    pub fn answered(&mut self, network: &Network, to: ConnectionId, response: &Response) {
        if let Tell::Answer { id, answer } = &response.tell {
            let is_hopeless = self.hopeless.remove(&(to, *id)) == Some(network.mends);
            ensure!(Majority, !is_hopeless || answer.is_err(), "a replica answered without its majority");
        }
    }
}
