//! Gossip: how a new map reaches every store.
//!
//! The map partition's leader sends each new version to every store. That may be lost, so every message also carries
//! its sender's version, and of two stores that differ the one ahead sends its map. A store that has been away may know
//! nobody who would talk to it. So one that does not hear the leader's roll call sends its map to all the others, in
//! turn.
//!
//! A map that is heard of goes to the host, and counts only when that has made it durable.

use crate::context::Context;
use crate::peer::Says;
use crate::{Effect, Heading};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::{NodeId, PartitionId};

#[derive(Default)]
pub(crate) struct Gossip {
    /// The newest version that has gone to the host.
    offered: u64,
    pub adopted_at: Duration,
    pub roll_called_at: Duration,
    /// When each store was last told that its version differs.
    told_at: BTreeMap<NodeId, Duration>,
    spoke_at: Duration,
    /// The last store to which the map was sent for want of a roll call.
    shown: NodeId,
    /// The partitions of which this store has no room for a new replica.
    pub declined: BTreeSet<PartitionId>,
}

impl Gossip {
    pub fn offer(&mut self, cx: &mut Context, map: &Arc<ClusterMap>) {
        if map.version > self.offered.max(cx.map.version) {
            self.offered = map.version;
            cx.effects.push(Effect::KeepMap(map.clone()));
        }
    }

    /// Whether a newer map has been heard of, and is not durable yet.
    pub fn awaits_disk(&self, cx: &Context) -> bool {
        self.offered > cx.map.version
    }

    pub fn compare(&mut self, cx: &mut Context, heading: &Heading) {
        let &Heading { from: peer, partition, map_version: version, .. } = heading;
        if version == cx.map.version
            || self.told_at.get(&peer).is_some_and(|&at| cx.since(at) < 2 * cx.config.heartbeat)
        {
            return;
        }
        let (partition, says) = match version < cx.map.version {
            // A version that has only just arrived here is probably on its way to the peer too.
            true if cx.since(self.adopted_at) >= cx.config.heartbeat => {
                (partition, Says::Map(cx.map.clone()))
            }
            false if version > self.offered => (PartitionId::MAP, Says::Alive),
            _ => return,
        };
        self.told_at.insert(peer, cx.now);
        cx.send(peer, partition, says);
    }

    /// Tells the map partition that this store is alive. Only one of the store's replica threads does this.
    pub fn send_heartbeat(&mut self, cx: &mut Context) {
        if cx.since(self.spoke_at) < cx.config.roll_call {
            return;
        }
        self.spoke_at = cx.now;
        cx.send_to_map(Says::Alive);
        if self.declined != cx.map.declined_by(cx.node) {
            cx.send_to_map(Says::Declined(self.declined.clone()));
        }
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
