//! Where to find each partition's leader, as far as anyone has said.
//!
//! All of this is hints. A wrong one costs a round trip, since only a real leader acts on a request.

use crate::sightings::Sightings;
use crate::sites::Sites;
use crate::vacancies::Vacancies;
use crate::wallet::Wallet;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::cluster::{ClusterMap, Health, History, StoreStatus};
use tablestack_wire::procedure::Procedure;
use tablestack_wire::roles::Right;
use tablestack_wire::volumes::Site;
use tablestack_wire::{Format, HolderId, Name, NodeId, PartitionId};
use tokio::time::Instant;

/// However many requests are overdue, one store is asked for its status no more often than this.
const SURVEY_GAP: Duration = Duration::from_millis(200);
/// A survey also asks one store that the map does not name as a replica, no more often than this.
const OUTSIDER_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Directory {
    pub map: Arc<ClusterMap>,
    /// A format that a leader has named. The map may not have it yet.
    named_format: Option<Format>,
    pub sightings: Sightings,
    pub sites: Sites,
    pub vacancies: Vacancies,
    pub wallet: Wallet,
    hints: BTreeMap<PartitionId, Hint>,
    surveyed: BTreeMap<NodeId, Instant>,
    outsider_asked: Option<Instant>,
    /// When the client last began to [confirm its map](crate::discovery). The lock is held while it does so.
    pub confirmed_at: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// The same for [reading its list of stores](crate::discovery) again.
    pub listed_at: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// The same for asking for a [recent map](crate::Driver::recent_map).
    pub refreshed_at: Arc<tokio::sync::Mutex<Option<Instant>>>,
    /// When a store last told its status.
    pub learned_at: Option<Instant>,
    past: Past,
}

/// What a client has done in its cluster. A restore replaces all rows, and gives their numbers another meaning.
#[derive(Clone, Copy, Default, PartialEq)]
enum Past {
    #[default]
    Nothing,
    /// It may hold the numbers of uploads, files and jobs, or the version of a mailbox.
    Used,
    /// A worker is told by each partition that its past is undone, and begins anew.
    Worked,
    /// It used the cluster, and then a backup was restored. The restored cluster has this history.
    Undone(Option<History>),
}

#[derive(Clone, Copy)]
struct Hint {
    leader: NodeId,
    /// The highest term that a status has named. A store that speaks of an older one is behind.
    term: u64,
}

/// One store or holder, and which of the connections to it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route {
    pub address: Name,
    /// Large transfers have a connection of their own, so that they never queue ahead of a heartbeat.
    pub bulk: bool,
    /// A heartbeat takes this one while the ordinary connection is crowded with large calls or answers.
    pub spare: bool,
    /// It leads to a holder that is no store. Nothing is believed of that but its answers.
    pub is_holder: bool,
}

impl Route {
    pub fn to(address: &str) -> Route {
        Route { address: address.into(), bulk: false, spare: false, is_holder: false }
    }

    pub fn to_holder(site: &Site) -> Route {
        Route { bulk: true, is_holder: site.holder.store().is_none(), ..Route::to(&site.address) }
    }
}

impl Directory {
    pub fn learn(&mut self, status: StoreStatus) {
        if self.map.is_disowned_by(&status.map) {
            self.forget_map();
        }
        if matches!(self.past, Past::Used | Past::Undone(_))
            && self.map.history().is_some()
            && self.map.restore().is_none()
            && status.map.restore().is_some()
            && self.map.may_lead_to(&status.map)
        {
            self.past = Past::Undone(status.history);
        }
        if !self.trusts(status.map_version, status.history) || self.map.disowns(&status.map) {
            return;
        }
        self.learned_at = Some(Instant::now());
        self.sightings.note(&status);
        self.vacancies.note(&status);
        if status.map.version > self.map.version {
            self.hints.retain(|&partition, hint| status.map.holds(hint.leader, partition));
            status.map.format().agree();
            self.map = Arc::new(status.map);
        }
        for replica in status.replicas {
            let Some(leader) = replica.leader else { continue };
            if self.hints.get(&replica.partition).is_none_or(|hint| hint.term <= replica.term) {
                self.hints.insert(replica.partition, Hint { leader, term: replica.term });
            }
        }
    }

    /// A store with a map that is far behind may be a retired one. That, or one of another history, has leaders of its own.
    pub fn trusts(&self, version: u64, history: Option<History>) -> bool {
        !self.map.is_far_ahead_of(version)
            && !self.map.is_foreign_to(history)
            && self.past != Past::Undone(history)
    }

    /// Whether a backup has been restored since this client used the cluster.
    pub fn is_undone(&self) -> bool {
        matches!(self.past, Past::Undone(_))
    }

    /// A call or a read has succeeded.
    pub fn note_answer<P: Procedure>(&mut self) {
        self.past = match (self.past, P::SIGNATURE.right) {
            (Past::Nothing, Right::Read | Right::Watch) if P::SIGNATURE.id.service != BUILTIN => Past::Used,
            (Past::Nothing, Right::Write | Right::Submit) => Past::Used,
            (Past::Nothing | Past::Used, Right::Work) => Past::Worked,
            (past, _) => past,
        };
    }

    pub fn forget_map(&mut self) {
        (self.map, self.hints, self.named_format) = Default::default();
    }

    pub fn format(&self) -> Format {
        self.map.format().max(self.named_format.unwrap_or(Format::FIRST_ROLLING)).min(Format::CURRENT)
    }

    pub fn adopt_format(&mut self, format: Format) {
        self.named_format = self.named_format.max(Some(format));
        format.agree();
    }

    pub fn replicas(&self, partition: PartitionId) -> &[NodeId] {
        self.map.partitions.get(&partition).map_or(&[], |partition| &partition.replicas)
    }

    pub fn note_refusal(&mut self, address: &str) {
        self.sites.note_refusal(address);
        if let Some(store) = self.map.store_at(address) {
            self.sightings.note_refusal(store);
        }
    }

    /// Whether a store's process has been gone for seconds, as both the map and its own machine say.
    pub fn has_ended(&self, node: NodeId) -> bool {
        self.map.stores.get(&node).is_some_and(|store| store.health != Health::Up)
            && self.sightings.is_refusing(node)
    }

    /// Whether the replicas that have not [ended](Directory::has_ended) are no majority.
    pub fn is_down(&self, partition: PartitionId) -> bool {
        self.map.partitions.get(&partition).is_some_and(|it| !it.has_majority(|node| !self.has_ended(node)))
    }

    pub fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        let hinted = self.hints.get(&partition).map(|hint| hint.leader);
        hinted
            .filter(|&node| self.map.stores.contains_key(&node) && !self.map.is_removed(node))
            .or(self.replicas(partition).first().copied())
    }

    pub fn route(&self, node: NodeId, bulk: bool) -> Option<Route> {
        Some(Route { bulk, ..Route::to(&self.map.stores.get(&node)?.address) })
    }

    /// How to reach a holder, if this process has heard of it. The map has the latest word on a store's.
    pub fn site(&self, holder: HolderId) -> Option<Site> {
        let known = self.sites.get(holder);
        let Some(node) = holder.store() else {
            // What was said of its health counts only for a while, as a doubt.
            return known.map(|site| Site { health: Health::Up, ..site.clone() });
        };
        let store = self.map.stores.get(&node).filter(|_| !self.map.is_removed(node))?;
        let machine = known.map(|site| site.machine.clone()).unwrap_or_default();
        Some(Site { holder, address: store.address.clone(), machine, health: store.health })
    }

    pub fn route_to_leader(&self, partition: PartitionId) -> Option<(NodeId, Route)> {
        let leader = self.leader(partition).filter(|_| self.map.partitions.contains_key(&partition))?;
        Some((leader, self.route(leader, false)?))
    }

    /// Turns from a store that did not act as the leader to the one that it named, or else to the next.
    pub fn turn_from(&mut self, partition: PartitionId, failed: NodeId, named: Option<NodeId>) {
        if named.is_some() {
            self.vacancies.end(partition);
        }
        if self.leader(partition) != Some(failed) {
            return;
        }
        let replicas = self.replicas(partition);
        let next = replicas.iter().skip_while(|&&node| node != failed).nth(1).or(replicas.first());
        if let Some(leader) = named.filter(|&node| node != failed).or(next.copied()) {
            self.hints.entry(partition).or_insert(Hint { leader, term: 0 }).leader = leader;
        }
    }

    /// The partition's replicas that have not been asked for their status lately, and now will be.
    pub fn due_for_survey(&mut self, partition: PartitionId) -> Vec<Route> {
        let now = Instant::now();
        let mut due = self.replicas(partition).to_vec();
        // All the replicas may have moved since this map was made, and then only another store can say so.
        let others = self.map.members().map(|(node, _)| node).filter(|node| !due.contains(node));
        // Among stores not yet asked, begin after this partition's first replica, or all clients would ask the same.
        let outsider = others.min_by_key(|node| (self.surveyed.get(node), Some(node) < due.first()));
        if let Some(outsider) =
            outsider.filter(|_| self.outsider_asked.is_none_or(|at| now >= at + OUTSIDER_GAP))
        {
            self.outsider_asked = Some(now);
            due.push(outsider);
        }
        let gap = SURVEY_GAP.max(self.vacancies.rest(partition) / 2);
        due.retain(|node| self.surveyed.get(node).is_none_or(|&at| now >= at + gap));
        self.surveyed.extend(due.iter().map(|&node| (node, now)));
        due.into_iter().filter_map(|node| self.route(node, false)).collect()
    }
}
