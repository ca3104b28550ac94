//! The cluster's map: its stores, its partitions, and which stores hold which.
//!
//! The map partition makes each version, and every store keeps the newest that it has heard of on its
//! disk. That copy is also the Raft configuration of the store's replicas: no log has one of its own.

use crate::repair::{Consent, Progress};
use crate::roles::{Credential, Role};
use crate::teams::Teams;
use crate::{Format, Name, NodeId, PartitionId, Since, Time, ids};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Of two copies, the one with the higher version is the newer. It grows in [steps](Self::version_after).
    pub version: u64,
    /// All that there have ever been, so that no number is used twice.
    pub stores: BTreeMap<NodeId, Store>,
    pub partitions: BTreeMap<PartitionId, Partition>,
    /// How many replicas each partition should have.
    pub copies: u16,
    /// How many work partitions were [in use](Self::in_use) when the cluster began. Keys [hash](Self::home_of) over those, so a key never moves.
    pub hashed_partitions: u16,
    /// The credentials that no store lets in.
    pub revoked: BTreeSet<Credential>,
    /// The data folders with which the cluster was bootstrapped. The list is empty until all the initial stores have
    /// answered.
    pub bootstrap_folders: BTreeMap<NodeId, FolderId>,
    /// The maps that operators have imposed since, the oldest first.
    pub impositions: Vec<Imposition>,
    /// The [format](Self::format), if the cluster has begun in a later one than the first rolling one, or was raised to one.
    #[serde(with = "Since::<12>")]
    pub raised_to: Option<Format>,
    /// How many work partitions were [in use](Self::in_use) before the last restore, here or where the backup was taken.
    #[serde(with = "Since::<12>")]
    pub restored_in_use: u16,
    #[serde(with = "Since::<14>")]
    pub teams: Teams,
    /// How many [copies each volume should have](Self::volume_copies), if an operator has set that.
    #[serde(with = "Since::<14>")]
    pub chosen_volume_copies: Option<u16>,
}

/// A map's [history](crate::history) in a few bytes. The map that is computed from the stores' file has none yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// A hash of the folders with which the cluster began.
    pub bootstrap: u64,
    pub(crate) impositions: usize,
    /// A hash of those impositions.
    pub(crate) digest: u64,
}

/// The record of a map that an operator has imposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imposition {
    pub version: u64,
    pub by: Credential,
    /// Drawn at random, since two operators may make the same change to the same map.
    pub nonce: u64,
}

/// Drawn at random whenever a data folder is prepared to bootstrap a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Store {
    pub name: Name,
    /// `host:port`
    pub address: Name,
    /// The addresses that an operator has replaced. Access files may still list them.
    pub former_addresses: BTreeSet<Name>,
    /// Stores on one host, or in one zone, are likely to fail together.
    pub host: Name,
    pub zone: Name,
    pub state: StoreState,
    pub health: Health,
}

/// What the operator wants of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoreState {
    Active,
    /// Its replicas move to other stores.
    Draining,
    /// It is never listened to again.
    Removed,
}

impl StoreState {
    /// What an operator has done who sets it.
    pub fn as_command(self, accepts_loss: bool) -> &'static str {
        match self {
            StoreState::Active => "undrained",
            StoreState::Draining => "drained",
            StoreState::Removed if accepts_loss => "removed by force",
            StoreState::Removed => "removed",
        }
    }
}

/// How long ago the map partition's leader heard from a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    Up,
    /// Not for seconds, or the store has yet to start. It is given no new replica.
    Silent,
    /// Not for minutes. Its replicas are rebuilt elsewhere, but it may still come back.
    Dead,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub kind: PartitionKind,
    /// The voters. The first is the preferred leader.
    pub replicas: Vec<NodeId>,
    /// The number of the configuration, which counts the changes to the set of voters and to their excuses.
    pub configuration: u64,
    /// Whether a leader has [reported](crate::membership::MoveReport) on this configuration.
    pub settled: bool,
    /// The last configuration that has settled, and when. No earlier one can have gone on after that time.
    #[serde(with = "Since::<9>")]
    pub last_settled: (u64, Time),
    pub moving: Option<Move>,
    /// The stores that have said that they have no room for a new replica of it.
    pub too_full: BTreeSet<NodeId>,
    /// The number of its last [unsafe recovery](ClusterMap::after_unsafe_recovery), or 0.
    pub unsafe_recoveries: u32,
    /// It has had an unsafe recovery and has not settled since, so its replicas go on with whatever they have.
    pub accepts_loss: bool,
    /// The voters that have stayed away, and are not [counted on](crate::excuses) until they are back.
    #[serde(with = "Since::<9>")]
    pub excused: BTreeMap<NodeId, Excuse>,
    /// A partition does not resize and move at once.
    #[serde(with = "Since::<14>")]
    pub resizing: Option<Resize>,
}

/// A change of the number of voters. It adds several or drops several in one step, since the numbers in between may not
/// survive the loss of a zone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resize {
    pub joining: Vec<NodeId>,
    pub leaving: Vec<NodeId>,
    /// A decision takes [a majority](crate::quorums) of the voters before, and a majority of the voters after.
    pub is_joint: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// `None` if the move only adds a replica, which from format 14 on is a [`Resize`].
    pub from: Option<NodeId>,
    pub to: NodeId,
    /// Both stores are voters, and a decision takes [a majority with each](crate::quorums). Before format 14 it took one
    /// majority of all the voters instead.
    #[serde(with = "Since::<14>")]
    pub is_joint: bool,
}

impl Move {
    pub fn new(from: Option<NodeId>, to: NodeId) -> Move {
        Move { from, to, is_joint: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionKind {
    /// The map itself, and whatever else there is one of.
    Map,
    /// The services' rows, and small content.
    Work,
    /// The owner of large content that was saved in format 11. A new cluster has none.
    Bulk,
}

impl fmt::Display for PartitionKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            PartitionKind::Map => "map",
            PartitionKind::Work => "work",
            PartitionKind::Bulk => "bulk",
        })
    }
}

impl Store {
    pub fn new(node: NodeId, address: &str, zone: &str) -> Store {
        Store {
            name: Store::name_of(node),
            address: address.into(),
            former_addresses: BTreeSet::new(),
            host: Store::host_of(address).into(),
            zone: zone.into(),
            state: StoreState::Active,
            health: Health::Up,
        }
    }

    pub fn move_to(&mut self, address: &Name) {
        if self.address != *address {
            self.former_addresses.insert(std::mem::replace(&mut self.address, address.clone()));
        }
    }

    pub fn name_of(node: NodeId) -> Name {
        format!("store-{node}").into()
    }

    pub fn host_of(address: &str) -> &str {
        address.rsplit_once(':').map_or(address, |(host, _)| host)
    }

    /// Its state and health, in one word.
    pub fn condition(&self) -> &'static str {
        self.state.condition(self.health)
    }
}

impl StoreState {
    pub(crate) fn condition(self, health: Health) -> &'static str {
        match (self, health) {
            (StoreState::Removed, _) => "removed",
            (_, Health::Dead) => "dead",
            (_, Health::Silent) => "silent",
            (StoreState::Draining, Health::Up) => "draining",
            (StoreState::Active, Health::Up) => "up",
        }
    }
}

/// What a voter is excused from. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Excuse {
    /// It counts toward no commit and no read. It may still have the only copy of an earlier commit, and be elected.
    Commits,
    /// It neither stands nor elects, and its log is of no interest. It may still be the only one to know of some term.
    Elections,
    /// A replica that recovers does not ask it.
    Recoveries,
}

impl Partition {
    pub fn new(kind: PartitionKind, replicas: Vec<NodeId>) -> Partition {
        Partition {
            kind,
            replicas,
            configuration: 0,
            settled: true,
            last_settled: (0, Time::default()),
            moving: None,
            too_full: BTreeSet::new(),
            unsafe_recoveries: 0,
            accepts_loss: false,
            excused: BTreeMap::new(),
            resizing: None,
        }
    }

    /// The stores that the move or resize under way adds, and those that it drops.
    pub fn change(&self) -> (&[NodeId], &[NodeId]) {
        match (&self.moving, &self.resizing) {
            (Some(Move { from, to, .. }), _) => (std::slice::from_ref(to), from.as_slice()),
            (_, Some(Resize { joining, leaving, .. })) => (joining, leaving),
            _ => (&[], &[]),
        }
    }

    pub fn is_joint(&self) -> bool {
        self.moving.is_some_and(|it| it.is_joint) || self.resizing.as_ref().is_some_and(|it| it.is_joint)
    }

    /// The stores that are catching up, and do not vote yet.
    pub fn learners(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.change().0.iter().copied().filter(|node| !self.replicas.contains(node))
    }

    /// The first of those.
    pub fn learner(&self) -> Option<NodeId> {
        self.learners().next()
    }

    /// The voters that are about to be dropped.
    pub fn leavers(&self) -> &[NodeId] {
        let is_last_step = self.is_joint() || self.moving.is_some() && self.learner().is_none();
        if is_last_step { self.change().1 } else { &[] }
    }

    /// The voters, and then the learners.
    pub fn stores(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.replicas.iter().copied().chain(self.learners())
    }

    pub fn is_on(&self, node: NodeId) -> bool {
        self.replicas.contains(&node) || self.change().0.contains(&node)
    }

    pub fn is_changing(&self) -> bool {
        self.moving.is_some() || self.resizing.is_some()
    }

    pub fn is_at_rest(&self) -> bool {
        self.settled && !self.is_changing()
    }

    /// Whether the configurations since `old` have done more than give or take back an excuse.
    pub fn has_moved_since(&self, old: &Partition) -> bool {
        let is_of_excuse = self.excused != old.excused
            && self.replicas.len() == old.replicas.len()
            && self.configuration == old.configuration + 1;
        self.configuration != old.configuration && !is_of_excuse
    }
}

/// A cluster uses so many work partitions for each of its stores, if it has them.
const PARTITIONS_A_STORE: usize = 2;

impl ClusterMap {
    /// The map of a new cluster: partition 0 is the map, then come `work` and `bulk` partitions.
    /// Every store computes it for itself, so what it returns is part of the format.
    pub fn bootstrap(stores: Vec<Store>, replicas: usize, work: u16, bulk: u16) -> ClusterMap {
        ClusterMap::bootstrap_with_spares(stores, replicas, (work, 0), bulk)
    }

    /// The same, with so many work partitions [in use](Self::in_use) and so many spare ones.
    pub fn bootstrap_with_spares(
        stores: Vec<Store>,
        replicas: usize,
        (in_use, spare): (u16, u16),
        bulk: u16,
    ) -> ClusterMap {
        let work = in_use + spare;
        let (count, copies) = (stores.len(), replicas.min(stores.len()));
        let node = |position: usize| NodeId((position % count) as u32 + 1);
        let partition = |id: u16| {
            let kind = match id {
                0 => PartitionKind::Map,
                _ if id <= work => PartitionKind::Work,
                _ => PartitionKind::Bulk,
            };
            Partition::new(kind, (0..copies).map(|rank| node(usize::from(id) + rank)).collect())
        };
        let mut map = ClusterMap {
            version: 1,
            partitions: (0..=work + bulk).map(|id| (PartitionId(id), partition(id))).collect(),
            stores: (0..).map(node).zip(stores).collect(),
            copies: copies as u16,
            hashed_partitions: in_use,
            restored_in_use: 0,
            teams: Teams::default(),
            chosen_volume_copies: None,
            revoked: BTreeSet::new(),
            bootstrap_folders: BTreeMap::new(),
            impositions: Vec::new(),
            raised_to: None,
        };
        map.arrange();
        map
    }

    /// The format in which the cluster's processes store and send everything, whichever releases they run.
    pub fn format(&self) -> Format {
        self.raised_to.unwrap_or(Format::FIRST_ROLLING)
    }

    /// How many holders each volume should have. Until an operator sets it, it is the number of a partition's replicas.
    pub fn volume_copies(&self) -> u16 {
        self.chosen_volume_copies.unwrap_or(self.copies)
    }

    pub fn raise(&mut self, format: Format) {
        if format > self.format() {
            self.raised_to = Some(format);
        }
    }

    /// A copy for somebody who has version `known`: an empty one, unless this is newer.
    pub fn news_since(&self, known: u64) -> ClusterMap {
        if self.version > known { self.clone() } else { ClusterMap::default() }
    }

    /// The map as a caller in this role may have it.
    pub fn shown_to(mut self, role: Role) -> ClusterMap {
        self.teams.key.take_if(|_| role == Role::Submitter);
        self
    }

    /// The stores that have not been removed.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, &Store)> {
        self.stores
            .iter()
            .filter(|(_, store)| store.state != StoreState::Removed)
            .map(|(&node, store)| (node, store))
    }

    /// The stores that are not up, and those that were removed, unless another store has their address now.
    pub fn absent_stores(&self) -> impl Iterator<Item = NodeId> {
        let is_absent = |store: &Store| match store.state {
            StoreState::Removed => self.store_at(&store.address).is_none(),
            _ => store.health != Health::Up,
        };
        self.stores.iter().filter(move |(_, store)| is_absent(store)).map(|(&node, _)| node)
    }

    /// The work partitions that are given jobs, names and workers. More partitions than the stores can keep busy would only
    /// thin every batch, so the rest are *spare* until more stores have joined.
    ///
    /// Removed stores count too. So a partition that is in use stays in use, and a spare one has never had any work.
    pub fn in_use(&self) -> impl Iterator<Item = PartitionId> + '_ {
        self.of_kind(PartitionKind::Work).take(self.most_in_use())
    }

    pub(crate) fn most_in_use(&self) -> usize {
        (PARTITIONS_A_STORE * self.stores.len()).max(self.hashed_partitions.max(self.restored_in_use).into())
    }

    /// Prepares for the rows of a backup. Their keys keep their homes, and no partition that has work becomes spare.
    pub fn place_rows_like(&mut self, origin: &ClusterMap) {
        self.restored_in_use = self.in_use().count().max(origin.in_use().count()) as u16;
        self.hashed_partitions = origin.hashed_partitions;
    }

    /// The partitions of a kind that have a majority of their stores up, or all of them if none has. None is spare.
    pub fn fit_for_new_work(&self, kind: PartitionKind) -> Vec<PartitionId> {
        let is_up = |node| self.stores.get(&node).is_some_and(|store| store.health == Health::Up);
        let has_majority = |id: &PartitionId| self.partitions[id].can_commit_with(is_up);
        let all = || self.of_kind(kind).take(self.most_in_use());
        let fit: Vec<_> = all().filter(has_majority).collect();
        if fit.is_empty() { all().collect() } else { fit }
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.stores.get(&node).is_some_and(|store| store.state == StoreState::Removed)
    }

    pub fn store_at(&self, address: &str) -> Option<NodeId> {
        self.members().find(|(_, store)| store.address == address).map(|(node, _)| node)
    }

    /// Whether a store has a replica of a partition, as a voter or as its learner.
    pub fn holds(&self, node: NodeId, partition: PartitionId) -> bool {
        self.partitions.get(&partition).is_some_and(|partition| partition.is_on(node))
    }

    pub fn is_voter(&self, node: NodeId, partition: PartitionId) -> bool {
        self.partitions.get(&partition).is_some_and(|partition| partition.replicas.contains(&node))
    }

    pub fn held_by(&self, node: NodeId) -> impl Iterator<Item = PartitionId> + '_ {
        self.partitions.iter().filter(move |(_, partition)| partition.is_on(node)).map(|(&id, _)| id)
    }

    /// The partitions for which a store has said that it has no room.
    pub fn declined_by(&self, node: NodeId) -> BTreeSet<PartitionId> {
        self.partitions.iter().filter(|(_, it)| it.too_full.contains(&node)).map(|(&id, _)| id).collect()
    }

    pub fn set_declined(&mut self, node: NodeId, declined: &BTreeSet<PartitionId>) {
        for (id, partition) in &mut self.partitions {
            partition.too_full.remove(&node);
            partition.too_full.extend(declined.contains(id).then_some(node));
        }
    }

    /// Whether a partition has fewer voters than the cluster keeps, as it has after an unsafe recovery.
    pub fn lacks_copies(&self, partition: &Partition) -> bool {
        partition.replicas.len() < usize::from(self.copies)
    }

    /// Whether no replica is moving.
    pub fn is_at_rest(&self) -> bool {
        self.partitions.values().all(Partition::is_at_rest)
    }

    pub fn of_kind(&self, kind: PartitionKind) -> impl Iterator<Item = PartitionId> + '_ {
        self.partitions.iter().filter(move |(_, partition)| partition.kind == kind).map(|(&id, _)| id)
    }

    /// The partition for a row that is placed by the hash of its key.
    pub fn home_of(&self, key: &str) -> PartitionId {
        PartitionId(1 + (ids::stable_hash(key) % u64::from(self.hashed_partitions.max(1))) as u16)
    }
}

/// Reads the map from the map partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMap;

/// Raises the map's [format](ClusterMap::format), on the map partition. Each leader logs that format once it has the map.
/// The caller vouches that every process knows the format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseFormat(pub Format);

/// Opens the next snapshot epoch, on the map partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenEpoch;

/// Reads the last epoch that was opened, on the map partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetEpoch;

/// Counts an *unsure save*: the caller is about to save something here, and could not [get the epoch](GetEpoch) first. No
/// snapshot is then used whose epoch may have been opened before. The answer is false if such saves are held back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceUnsureSave;

/// Holds unsure saves back for a moment, so that a query can take a snapshot. The answer is how many there have been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldUnsureSaves;

/// What one store believes right now. It answers without a majority, so all of it may be stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreStatus {
    pub node: NodeId,
    pub map: ClusterMap,
    /// The version of the store's map, even if `map` is left empty.
    pub map_version: u64,
    /// Likewise.
    pub history: Option<History>,
    pub replicas: Vec<ReplicaStatus>,
    /// The resource of which the store has so little that its partitions refuse new work.
    pub short_of: Option<Resource>,
    /// The size of its disk, less the reserve.
    pub disk_bytes: Option<u64>,
    /// What its holder has yet to read back since it started.
    pub unchecked_bytes: u64,
    pub ailment: Option<Ailment>,
    /// The unsafe recovery that an operator on its machine is waiting to start.
    pub consent: Option<Consent>,
    pub uptime: Duration,
    /// The newest format that its release knows.
    pub format: Format,
    /// Some of the credentials with which older releases are connected to it.
    pub outdated: Vec<Credential>,
}

impl StoreStatus {
    /// Whether it leads some partition, or votes for a leader that it hears.
    pub fn is_in_touch(&self) -> bool {
        self.replicas
            .iter()
            .any(|replica| replica.leader.is_some() && replica.role != ReplicaRole::Recovering)
    }
}

/// Why a store that answers is not to be counted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Ailment {
    #[error("it is stopping")]
    Stopping,
    #[error("its disk does not finish a write")]
    DiskHangs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    Memory,
    Disk,
}

impl Resource {
    pub fn as_str(self) -> &'static str {
        match self {
            Resource::Memory => "memory",
            Resource::Disk => "disk",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub partition: PartitionId,
    pub role: ReplicaRole,
    /// It started with its log or checkpoint missing or damaged, and has not caught up since.
    pub incomplete: bool,
    /// Its tables were found to differ from its leader's, and have not been replaced yet.
    pub diverged: bool,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub committed: u64,
    pub applied: u64,
    /// It has gone on from an old copy, after the partition had other voters.
    pub revived: bool,
    /// Its partition has found that it is from an earlier time than another.
    pub has_gone_back: bool,
    /// What its partition's services want an operator to know, if it leads, and any warning about the clocks.
    pub alerts: Vec<Alert>,
    /// From a leader: the replicas that lack entries which were committed some seconds ago. From any
    /// replica: itself, while its blob log may lack bytes that its rows refer to, or it reads back for a resize.
    pub behind: Vec<NodeId>,
    pub gaps: Gaps,
    /// From a leader: the state of its partition's volumes.
    pub protection: Protection,
    /// Its partition's latest repair, if there has been one.
    pub repair: Option<Progress>,
}

/// How well one owner's volumes are protected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    pub volumes: u64,
    /// The size of their blocks, without the copies.
    pub live_bytes: u64,
    /// The volumes that are short of a whole copy, or are moving. One with a lost block counts once for that, and once more
    /// while its other blocks are short of a copy.
    pub unsettled: u64,
    /// Those of them with a block that no holder has.
    pub with_lost_blocks: u64,
    /// The small values that an unsafe recovery has lost, and to which rows still refer.
    pub lost_blobs: u64,
    /// Fewer holders are left than the owner's map wants copies.
    pub lacks_holders: bool,
    /// The volumes that still need the holder that was asked about.
    pub held: u64,
    /// Whether the owner could still give that holder another. A holder is drained once no owner holds or could.
    pub could_place: bool,
}

impl Protection {
    /// The volumes that lack a copy which can be made, or are moving. A lost block alone does not make one count.
    pub fn at_risk(&self) -> u64 {
        self.unsettled.saturating_sub(self.with_lost_blocks)
    }
}

/// The values that a replica's rows refer to, and that its disk is known to lack.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gaps {
    /// How many of them some store may still have.
    pub wanted: u64,
    /// How many no store has.
    pub lost: u64,
    /// The length and the checksum of the first few that are lost, by which SQL finds their files.
    pub some_lost: Vec<(u32, u32)>,
    /// Every other store has denied all that are lost within this time.
    pub denied_within: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub kind: Name,
    pub subject: Name,
    pub detail: Name,
}

impl Alert {
    /// The kind for a partition that refuses everything as [`OutOfStep`](crate::Refusal::OutOfStep).
    pub const OUT_OF_STEP: &str = "out_of_step";
    /// The kind for a partition that refuses everything as [`Restoring`](crate::Refusal::Restoring).
    pub const RESTORING: &str = "restoring";
    /// The kinds for a separate holder whose copies cannot be counted on for now.
    pub const HOLDER_SILENT: &str = "holder_silent";
    pub const HOLDER_CHECKING: &str = "holder_checking";
    /// The kind for a machine that moves blocks far more slowly than the others.
    pub const MACHINE_SLOW: &str = "machine_slow";
    /// The kind for a holder that several writers have had to leave out.
    pub const HOLDER_SLOW: &str = "holder_slow";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    Leader,
    Follower,
    Candidate,
    /// Started, but not yet shown to have everything that it once acknowledged. It does not vote. One that has diverged,
    /// or is [excused](crate::excuses), is also shown as recovering.
    Recovering,
}
