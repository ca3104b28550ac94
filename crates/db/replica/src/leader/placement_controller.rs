//! The placement controller, on the map partition's leader: it tracks which stores are alive, and collects the reports
//! of moving partitions.
//!
//! It logs only what would change the map, so a cluster at rest logs nothing for either. A store's silence is counted
//! in beats, so the time in which the leader itself is paused does not count.

use crate::context::Context;
use crate::peer::{Hearsay, Says};
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_wire::cluster::{ClusterMap, Health};
use tablestack_wire::membership::{MoveReport, TendMap};
use tablestack_wire::planted::Bug;
use tablestack_wire::{Name, NodeId, PartitionId};

/// If more stores are absent, they take turns.
const ABSENT_CALLED_AT_ONCE: usize = 8;

#[derive(Default)]
pub(crate) struct PlacementController {
    silence: BTreeMap<NodeId, Duration>,
    /// What stores have said of their own addresses, which an operator may have edited.
    addresses: BTreeMap<NodeId, Name>,
    reports: BTreeMap<PartitionId, MoveReport>,
    declined: BTreeMap<NodeId, BTreeSet<PartitionId>>,
    /// The last version of the map that was sent to all stores.
    announced: u64,
    called_at: Duration,
    /// The stores that this leader has heard from, over connections that have not closed since.
    connected: BTreeSet<NodeId>,
    absent_called_at: Duration,
    /// How many calls to absent stores there have been.
    absent_calls: usize,
}

impl PlacementController {
    pub fn on_present(&mut self, node: NodeId, address: Option<Name>) {
        self.on_hearsay(node, Hearsay::Present(address));
        self.connected.insert(node);
    }

    pub fn on_hearsay(&mut self, node: NodeId, said: Hearsay) {
        match said {
            Hearsay::Present(address) => {
                self.addresses.extend(address.map(|address| (node, address)));
                self.silence.insert(node, Duration::ZERO);
            }
            Hearsay::Declined(partitions) => self.on_declined(node, partitions),
        }
    }

    pub fn peer_lost(&mut self, node: NodeId) {
        self.connected.remove(&node);
    }

    pub fn on_declined(&mut self, node: NodeId, partitions: BTreeSet<PartitionId>) {
        self.declined.insert(node, partitions);
    }

    pub fn on_report(&mut self, report: MoveReport) {
        self.reports.insert(report.partition, report);
    }

    /// Returns the call to log, if there is news.
    pub fn poll(&mut self, cx: &mut Context, database: &Database) -> Option<TendMap> {
        self.call_roll(cx);
        if !cx.beat {
            return None;
        }
        self.call_absent(cx);
        let map = database.map();
        self.declined.retain(|&node, declined| *declined != map.declined_by(node));
        let news = TendMap {
            declined: mem::take(&mut self.declined).into_iter().collect(),
            imposed: (cx.map.version > map.version).then(|| ClusterMap::clone(&cx.map)),
            health: self.changes_of_health(cx, map),
            addresses: self.changes_of_address(map),
            reports: self.reports_that_advance(map),
        };
        let of_stores = !news.health.is_empty() || !news.addresses.is_empty() || !news.declined.is_empty();
        (news.imposed.is_some() || of_stores || !news.reports.is_empty()).then_some(news)
    }

    fn call_roll(&mut self, cx: &mut Context) {
        let is_new = mem::replace(&mut self.announced, cx.map.version) < cx.map.version;
        if !is_new && cx.since(self.called_at) < cx.config.roll_call {
            return;
        }
        self.called_at = cx.now;
        let map = cx.map.clone();
        for (node, _) in map.members() {
            cx.send(node, PartitionId::MAP, Says::RollCall(is_new.then(|| map.clone())));
        }
    }

    /// Sends the map to stores that are silent or removed. Such a store may boot with a map so old that it knows nobody
    /// to ask.
    fn call_absent(&mut self, cx: &mut Context) {
        if cx.since(self.absent_called_at) < cx.config.absent_call || Bug::SkipGreeting.is_planted() {
            return;
        }
        self.absent_called_at = cx.now;
        let map = cx.map.clone();
        // A store can restart in less time than it takes to be called silent.
        let is_late = |node: &NodeId| {
            !self.connected.contains(node)
                || self.silence.get(node).is_some_and(|&time| time > 2 * cx.config.roll_call)
        };
        let late = map.members().map(|(node, _)| node).filter(is_late);
        let absent = Vec::from_iter(BTreeSet::from_iter(map.absent_stores().chain(late)));
        for _ in 0..absent.len().min(ABSENT_CALLED_AT_ONCE) {
            self.absent_calls += 1;
            cx.send(absent[self.absent_calls % absent.len()], PartitionId::MAP, Says::Map(map.clone()));
        }
    }

    fn changes_of_health(&mut self, cx: &Context, map: &ClusterMap) -> Vec<(NodeId, Health)> {
        let (silent, dead) = (cx.config.silent_after.min(cx.config.dead_after), cx.config.dead_after);
        let mut changes = Vec::new();
        for (node, store) in map.members() {
            let silence = self.silence.entry(node).or_insert(match store.health {
                Health::Up => Duration::ZERO,
                Health::Silent => silent,
                Health::Dead => dead,
            });
            let health = match *silence {
                silence if silence >= dead => Health::Dead,
                silence if silence >= silent => Health::Silent,
                _ => Health::Up,
            };
            *silence += cx.config.beat;
            changes.extend((health != store.health).then_some((node, health)));
        }
        changes
    }

    fn changes_of_address(&mut self, map: &ClusterMap) -> Vec<(NodeId, Name)> {
        let is_new =
            |(node, address): &(NodeId, Name)| map.stores.get(node).is_some_and(|it| it.address != *address);
        mem::take(&mut self.addresses).into_iter().filter(is_new).collect()
    }

    fn reports_that_advance(&mut self, map: &ClusterMap) -> Vec<MoveReport> {
        if self.reports.is_empty() {
            return Vec::new();
        }
        let mut trial = map.clone();
        mem::take(&mut self.reports).into_values().filter(|&report| trial.advance(report)).collect()
    }
}
