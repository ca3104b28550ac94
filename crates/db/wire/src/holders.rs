//! What a holder says to the database, and what it is told.
//!
//! A *holder* is a process with a disk, which keeps copies of [volumes](crate::volumes). Every store contains one. A
//! holder sends [`Heartbeat`]s to the map partition, and asks the owners for a [`Review`]. It deletes only what
//! a [`Verdict`] names, and it finishes deleting before it asks that owner again.
//!
//! A folder can be cloned, so several processes may have one identity. Only the one whose [`Life`] is in the holder's row
//! is heard, by the map partition and by each owner. A new life begins by comparing its disk with every owner's rows.

use crate::cluster::{Health, StoreState};
use crate::volumes::{self, Part, Site, Span, Stripe, VolumeId};
use crate::{HolderId, Name, NodeId, PartitionId, Since, refusals};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tablestack_schema::Row;

pub use crate::cluster::Protection;

/// How a holder proves who it is.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    /// Only a store's credential may say this.
    Store(NodeId),
    /// A random number, which a separate holder keeps in its folder.
    Key(u128),
}

/// Tells a holder's processes apart. The upper half counts them, and the lower half is random.
pub type Life = u64;

/// Registers a holder, and keeps it up. It goes to the map partition, every [`BEAT`](crate::limits::BEAT).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub identity: Identity,
    /// A higher life replaces the row's, if that one is silent or had the same seat.
    pub life: Life,
    /// A number for one folder on one running machine. The folder's lock lets only one process have that seat.
    pub seat: u64,
    /// A store's holder has the store's own name, address and zone, whatever these three say.
    pub name: Name,
    pub address: Name,
    pub zone: Name,
    pub machine: Name,
    pub disk_bytes: u64,
    /// How much more it would take. It is 0 if the holder refuses blocks.
    pub room_bytes: u64,
    /// What it has yet to read back since it started.
    pub unchecked_bytes: u64,
    /// After so long a silence its volumes are copied elsewhere. A store's holder dies with the store instead.
    pub dead_after_ticks: u64,
    /// The last [`Standing::bulletin`] that the holder has heard, or 0.
    pub bulletin: u64,
    /// What it has copied from other holders since it started.
    #[serde(with = "Since::<13>")]
    pub fetched_bytes: u64,
    /// See [`Holder::host_id`].
    #[serde(with = "Since::<15>")]
    pub host_id: u64,
}

/// A set of partitions. It may contain more than were put in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owners(u128);

impl Owners {
    pub const ALL: Owners = Owners(u128::MAX);

    pub fn with(self, owner: PartitionId) -> Owners {
        Owners(self.0 | 1 << (owner.0 % 128))
    }

    pub fn contains(self, owner: PartitionId) -> bool {
        self.with(owner) == self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub state: StoreState,
    /// The map lists the revoked credentials.
    pub map_version: u64,
    /// The process that acts as this holder. Another's heartbeat has changed nothing.
    pub life: Life,
    /// The tick of that process's last heartbeat.
    pub heard_at: u64,
    /// The owners that the holder should ask for a [`Review`], by their bulletins since the one that it named.
    pub news: Owners,
    /// The number of the latest bulletin.
    pub bulletin: u64,
    /// The cluster is closed, and takes the blocks of a backup.
    pub is_restoring: bool,
}

/// A row of the table of holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Holder {
    /// Its name, such as `store-1`.
    pub name: Name,
    /// `host:port`
    pub address: Name,
    /// Holders in one zone are likely to fail together.
    pub zone: Name,
    /// Its machine's own name.
    pub machine: Name,
    /// What the operator wants of it.
    pub state: StoreState,
    /// Whether partition 0 hears it.
    pub health: Health,
    /// The size of its disk.
    pub disk_bytes: u64,
    /// How much more it would take. Only partition 0 has the latest figure.
    pub room_bytes: u64,
    /// What it has yet to read back since it started. Only partition 0 has the latest figure.
    pub unchecked_bytes: u64,
    /// Which process acts as this holder. It rises with each start.
    pub life: u64,
    /// What it has copied from other holders since it started. Only partition 0 has the latest figure.
    #[serde(with = "Since::<13>")]
    pub fetched_bytes: u64,
    /// Holders with the same number run on one machine, whatever their addresses. It is 0 if that is unknown.
    #[serde(with = "Since::<15>")]
    pub host_id: u64,
    /// Its number within its zone, from 1, by which stripes choose their holders. It is 0 if it has none.
    #[serde(with = "Since::<15>")]
    pub rank: u32,
    /// Whether its machine is far slower than the others. It then gets a new volume only if that would be less safe without it.
    #[serde(with = "Since::<15>")]
    pub is_slow: bool,
}

/// Reads a page of the table of holders, on any partition. An empty page is the last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListHolders {
    pub after: Option<HolderId>,
}

/// Drains a separate holder, takes that back, or removes a holder that is drained. It goes to the map partition. A
/// store's holder has the store's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetHolderState {
    pub holder: HolderId,
    pub state: StoreState,
    /// Removes it even though some volumes may still need it.
    #[serde(with = "Since::<13>")]
    pub accepts_loss: bool,
}

/// Asks an owner what a holder should do.
///
/// The answer covers the volumes that have changed since the last review, and a range of serial numbers. The changes
/// make the holder prompt. The ranges make it right, so it keeps passing over all of them, a page at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Review {
    pub holder: HolderId,
    pub life: Life,
    /// [`Reviewed::revision`] of the last review that the holder has acted on, or 0. `u64::MAX` asks for no changes.
    pub changed_after: u64,
    pub serials: Range<u64>,
    /// All the holder's files of this owner within that range, in order, and at most
    /// [`REVIEW_FILES`](crate::limits::REVIEW_FILES). Each comes with the revision of the last verdict that the holder has
    /// carried out in full, or 0.
    pub files: Vec<(VolumeId, u64)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reviewed {
    /// They leave out the listed files whose revision is the latest, and may name volumes of which the holder has no file.
    pub verdicts: Vec<(VolumeId, Verdict)>,
    /// The changes are covered up to this revision.
    pub revision: u64,
    /// More changes are waiting, so the holder should ask again at once.
    pub has_more: bool,
    /// Some changes are forgotten, so the holder should pass over all its files without a pause.
    pub missed_changes: bool,
    /// The range is covered below this serial number.
    pub covered_below: u64,
    /// The peers that the verdicts name.
    pub sites: Vec<Site>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Delete the file. The volume has no block left, or the owner has just relieved this holder of it.
    Delete,
    /// The writer may still add to the volume. Free only these blocks.
    Open {
        revision: u64,
        number: u64,
        freed: Vec<Span>,
    },
    Closed(Listing),
    /// Other holders should have the volume, but not all do yet. Keep the file, and [offer](Finding::Offer) it.
    Offer,
    /// The owner has never issued this name. A writer has invented it, or a restore has taken it back.
    Unknown,
    /// From format 13 on. The holder is being drained, and the volume needs only these blocks, which are lost. Keep the
    /// file, and [say](Finding::Found) if it has one of them.
    Wanted {
        revision: u64,
        blocks: Vec<Span>,
    },
}

/// All that a closed volume contains. The holder frees the rest of its file, and fetches what it lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub revision: u64,
    /// The number of this holder's holding, which its reports must repeat.
    pub number: u64,
    /// Whether the owner takes this copy for whole. If not, the holder checks it, fills it and says so.
    pub is_whole: bool,
    /// The holder is being drained, so it need not fetch anything.
    pub is_leaving: bool,
    /// In order of offset.
    pub blocks: Vec<Span>,
    /// The holders of the volume's other copies. Complete ones come first.
    pub peers: Vec<HolderId>,
    /// The volume's other pieces, if it is striped.
    #[serde(with = "Since::<14>")]
    pub stripe: Option<Stripe>,
    /// Which part this file is. The blocks are listed whole even for a piece.
    #[serde(with = "Since::<14>")]
    pub part: Part,
    /// The offsets of the blocks that holders which are down had reported as lost.
    #[serde(with = "Since::<15>")]
    pub denials: Vec<(Part, HolderId, Vec<u32>)>,
}

impl Listing {
    /// No holding has this number. The rows do not name the holder, and call the peers' copies whole. But the rows may
    /// have gone back in time, so the holder deletes its file only once the peers have shown it the blocks.
    pub const SPARE: u64 = 0;

    /// The holders of the other copies, and of the other pieces.
    pub fn sources(&self) -> impl Iterator<Item = HolderId> {
        let pieces = self.stripe.iter().flat_map(|stripe| &stripe.pieces);
        self.peers.iter().copied().chain(pieces.map(|&(_, holder)| holder))
    }

    pub fn is_spare(&self) -> bool {
        self.number == Listing::SPARE
    }
}

/// Tells an owner about some of its volumes. A repeat does no harm, and a report that is out of date is ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportHoldings {
    pub identity: Identity,
    pub life: Life,
    pub findings: Vec<(VolumeId, Finding)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// Every block of the [`Listing`] with this number is synced here.
    Whole { number: u64 },
    /// Some block is missing or damaged here. The holding gets a new number, which the next review tells.
    Lacking { number: u64 },
    /// The blocks at these offsets are missing here, and every peer has denied having them.
    Lost { number: u64, offsets: Vec<u32> },
    /// The answer to [`Verdict::Offer`].
    Offer,
    /// A block that is [wanted](Verdict::Wanted) is intact here.
    Found,
    /// From format 15 on. The holder has tried for a while to complete this holding, and has saved nothing.
    Stuck { number: u64 },
}

/// Asks an owner how well its volumes are protected.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GetProtection {
    pub holder: Option<HolderId>,
}

refusals! {
    pub enum HolderRefusal as Declined {
        #[error("there is no holder {0}")]
        NoSuchHolder(HolderId),
        #[error("{0} has been removed; empty its folder to join it as a new holder")]
        Removed(Name),
        #[error("{0} is a store's holder; drain or remove the store")]
        PartOfStore(Name),
        #[error("only a store may speak for a store's holder")]
        NotAStore,
        #[error("the cluster has had too many holders")]
        TooMany,
        #[error("{0} already runs with this credential; give each holder its own, from `tablestack credentials issue holder NAME`")]
        CredentialInUse(Name),
        #[error("too many holders have joined with this credential; make another with `tablestack credentials issue holder NAME`")]
        CredentialWornOut,
        #[error("another process acts as holder {0}, on a copy of this folder")]
        Taken(HolderId),
        #[error("{0} may have the last good copy of some bytes; drain it first")]
        StillNeeded(Name),
    }
}

impl Identity {
    pub fn holder(self) -> HolderId {
        match self {
            Identity::Store(node) => HolderId::of_store(node),
            // Ids have 63 bits, so that SQL shows them as they are. The top one keeps them apart from the stores'.
            Identity::Key(key) => HolderId(volumes::hash(key) >> 2 | 1 << 62),
        }
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "holder {}", self.holder())
    }
}

impl Holder {
    /// Its state and health, in one word.
    pub fn condition(&self) -> &'static str {
        self.state.condition(self.health)
    }
}
