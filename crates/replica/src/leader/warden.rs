//! The map partition's leader keeps the roll of stores, and collects the reports of moving partitions.
//!
//! It logs only what would change the map, so a cluster at rest logs nothing for either. Silence is
//! counted in beats, of which a paused leader has none.

use crate::Kernel;
use crate::context::Context;
use crate::peer::Says;
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;
use tablestack_protocol::cluster::{ClusterMap, Health};
use tablestack_protocol::membership::{MoveReport, TendMap};
use tablestack_protocol::{NodeId, PartitionId};

#[derive(Default)]
pub(crate) struct Warden {
    silence: BTreeMap<NodeId, Duration>,
    reports: BTreeMap<PartitionId, MoveReport>,
    /// The last version that was sent to all.
    announced: u64,
    called_at: Duration,
}

impl Warden {
    pub fn hear_from(&mut self, node: NodeId) {
        self.silence.insert(node, Duration::ZERO);
    }

    pub fn hear_report(&mut self, report: MoveReport) {
        self.reports.insert(report.partition, report);
    }

    /// Returns the call to log, if there is news.
    pub fn poll(&mut self, cx: &mut Context, kernel: &Kernel) -> Option<TendMap> {
        self.call_roll(cx);
        if !cx.beat {
            return None;
        }
        let map = kernel.map();
        let news = TendMap {
            imposed: (cx.map.version > map.version).then(|| ClusterMap::clone(&cx.map)),
            health: self.changes_of_health(cx, map),
            reports: self.reports_that_advance(map),
        };
        (news.imposed.is_some() || !news.health.is_empty() || !news.reports.is_empty()).then_some(news)
    }

    fn call_roll(&mut self, cx: &mut Context) {
        let is_new = mem::replace(&mut self.announced, cx.map.version) < cx.map.version;
        if !is_new && cx.since(self.called_at) < cx.config.roll_call {
            return;
        }
        self.called_at = cx.now;
        let map = cx.map.clone();
        for (node, store) in map.members() {
            // A silent store may be too far behind to know where to ask.
            let news = (is_new && map.version > 1 || store.health != Health::Up).then(|| map.clone());
            cx.send(node, PartitionId::MAP, Says::RollCall(news));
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

    fn reports_that_advance(&mut self, map: &ClusterMap) -> Vec<MoveReport> {
        if self.reports.is_empty() {
            return Vec::new();
        }
        let mut trial = map.clone();
        mem::take(&mut self.reports).into_values().filter(|&report| trial.advance(report)).collect()
    }
}
