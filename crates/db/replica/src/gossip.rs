//! Gossip: how a new map reaches every store.
//!
//! The map partition's leader sends each new version to every store. That may be lost, so every message also carries
//! its sender's version, and of two stores that differ the one ahead sends its map. A store that has been away may know
//! nobody who would talk to it. So one that does not hear the leader's roll call sends its map to all the others, in
//! turn.
//!
//! A map that is heard of goes to the host, and counts only when that has made it durable.
//!
//! Only a map that goes on from the store's own [history](tablestack_wire::history) is taken. A store of another history
//! is only shown the map, in case that disowns its own.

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
    /// The newest map that has gone to the host.
    offered: Option<Arc<ClusterMap>>,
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
        let newest = self.offered.as_ref().filter(|_| self.awaits_disk(cx)).unwrap_or(&cx.map);
        if map.version > newest.version && newest.may_lead_to(map) {
            self.offered = Some(map.clone());
            cx.effects.push(Effect::KeepMap(map.clone()));
        }
    }

    /// Whether a newer map has been heard of, and is not durable yet.
    pub fn awaits_disk(&self, cx: &Context) -> bool {
        self.offered_version() > cx.map.version
    }

    fn offered_version(&self) -> u64 {
        self.offered.as_ref().map_or(0, |map| map.version)
    }

    pub fn compare(&mut self, cx: &mut Context, heading: &Heading) {
        let &Heading { from: peer, partition, map_version: version, .. } = heading;
        if version == cx.map.version || self.has_just_told(cx, peer) {
            return;
        }
        let (partition, says) = match version < cx.map.version {
            // A version that has only just arrived here is probably on its way to the peer too.
            true if cx.since(self.adopted_at) >= cx.config.heartbeat => {
                (partition, Says::Map(cx.map.clone()))
            }
            false if version > self.offered_version() => (PartitionId::MAP, Says::Hello),
            _ => return,
        };
        self.told_at.insert(peer, cx.now);
        cx.send(peer, partition, says);
    }

    /// Sends the map to a store of another history.
    pub fn show(&mut self, cx: &mut Context, peer: NodeId) {
        if !self.has_just_told(cx, peer) && cx.map.stores.contains_key(&peer) {
            self.told_at.insert(peer, cx.now);
            cx.send(peer, PartitionId::MAP, Says::Map(cx.map.clone()));
        }
    }

    fn has_just_told(&self, cx: &Context, peer: NodeId) -> bool {
        self.told_at.get(&peer).is_some_and(|&at| cx.since(at) < 2 * cx.config.heartbeat)
    }

    /// Shows the map partition which version this store has. Only one of the store's replica threads does this.
    pub fn send_heartbeat(&mut self, cx: &mut Context) {
        if cx.since(self.spoke_at) < cx.config.roll_call {
            return;
        }
        self.spoke_at = cx.now;
        let is_uncalled = cx.since(self.roll_called_at) > 2 * cx.config.roll_call;
        cx.send_to_map(if is_uncalled { Says::Uncalled } else { Says::Hello });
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
