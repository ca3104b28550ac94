//! How the map gets round.
//!
//! The map partition's leader sends each new version to every store. That may be lost, so every message
//! also carries its sender's version, and of two stores that differ the one ahead sends its map. A store
//! that has been away may know nobody who would talk to it. So one that does not hear the leader's roll
//! call shows its map to all the others, in turn.
//!
//! A map that is heard of goes to the host, and counts only when that has made it durable.

use crate::Effect;
use crate::context::Context;
use crate::peer::Says;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::{NodeId, PartitionId};

#[derive(Default)]
pub(crate) struct Gossip {
    /// The newest version that has gone to the host.
    offered: u64,
    pub adopted_at: Duration,
    pub roll_called_at: Duration,
    /// When each store was last told that its version differs.
    told_at: BTreeMap<NodeId, Duration>,
    spoke_at: Duration,
    /// The last store that was shown the map.
    shown: NodeId,
}

impl Gossip {
    pub fn offer(&mut self, cx: &mut Context, map: &Arc<ClusterMap>) {
        if map.version > self.offered.max(cx.map.version) {
            self.offered = map.version;
            cx.effects.push(Effect::KeepMap(map.clone()));
        }
    }

    pub fn compare(&mut self, cx: &mut Context, peer: NodeId, version: u64) {
        if version == cx.map.version
            || self.told_at.get(&peer).is_some_and(|&at| cx.since(at) < 2 * cx.config.heartbeat)
        {
            return;
        }
        let says = match version < cx.map.version {
            // A version that is new here is probably on its way there.
            true if cx.since(self.adopted_at) >= cx.config.heartbeat => Says::Map(cx.map.clone()),
            false if version > self.offered => Says::Alive,
            _ => return,
        };
        self.told_at.insert(peer, cx.now);
        cx.send(peer, PartitionId::MAP, says);
    }

    /// Speaks for the whole store, so only one of its shards does it.
    pub fn show_life(&mut self, cx: &mut Context) {
        if cx.since(self.spoke_at) < cx.config.roll_call {
            return;
        }
        self.spoke_at = cx.now;
        cx.send_to_map(Says::Alive);
        if cx.since(self.roll_called_at) > cx.config.silent_after {
            let others = || cx.map.members().map(|(node, _)| node).filter(|&node| node != cx.node);
            let next = others().find(|&node| node > self.shown).or(others().next());
            if let Some(next) = next {
                self.shown = next;
                cx.send(next, PartitionId::MAP, Says::Map(cx.map.clone()));
            }
        }
    }
}
