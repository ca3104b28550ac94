//! What a backup and a restore say to the partitions, and to the stores.
//!
//! A backup *pins* each partition's bytes, takes one global snapshot, and copies the snapshot's pages and the bytes that
//! they name.
//!
//! A restore *closes* each partition of an empty cluster, and has the map partition make a [`Plan`]. Each store then
//! *stages* its replicas beside those that it runs, and the holders take the blocks. One logged call commits the plan, by
//! imposing its map. A store that hears of that map starts again, from what it has staged. Stores whose maps differ by an
//! imposition do not heed each other, so no staged replica ever meets an empty one.

use crate::cluster::ClusterMap;
use crate::content::{Address, Extent};
use crate::holders::Holder;
use crate::roles::{Credential, Role};
use crate::volumes::{Place, Secret, VolumeId};
use crate::{Epoch, Format, HolderId, Name, PartitionId, Refusal, Since, Stamp, Time, refusals};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A pin ends if it is not renewed for this many ticks.
pub const PIN_TICKS: u64 = 600;
/// The backups that may run at once.
pub const MAX_PINS: usize = 16;
/// A restore's map is imposed in this name. No certificate has it, so no revocation disowns a restore.
pub const RESTORER: Credential = Credential { role: Role::Store, number: 0 };

impl Secret {
    /// Stands in for the secret of any volume, while an administrator restores a backup.
    pub const RESTORING: Secret = Secret(u128::MAX);
}

impl ClusterMap {
    /// The id of the [`Plan`] by which the cluster was restored, if it was.
    pub fn restore(&self) -> Option<u64> {
        self.impositions.iter().find(|imposition| imposition.by == RESTORER).map(|it| it.nonce)
    }
}

/// Makes or renews a pin. While it lasts, the partition frees no value within its bounds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinBytes {
    /// A random number.
    pub backup: u64,
    /// There are none until the snapshot has been taken. Such a call also holds unsure saves back for a moment.
    pub bounds: Option<Bounds>,
}

/// The last blob and the serial number of the last volume that a snapshot names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub blob: Address,
    pub volume: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pinned {
    /// The tick since which the pin has held without a break.
    pub since: u64,
    /// A snapshot that has more [unsure saves](crate::cluster::AnnounceUnsureSave) may lack their causes.
    pub unsure_saves: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnpinBytes {
    pub backup: u64,
}

/// Asks an owner for the holders of a block, which is numbered 0 in the answer. Only a block's place is sure to last as long
/// as its bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocatePlace(pub Place);

/// [`OpenEpoch`](crate::cluster::OpenEpoch), for an administrator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenBackupEpoch;

/// The answer is the partition's Raft term, except to `Begin`.
///
/// A call that its caller has given up can still arrive. So the steps carry their attempt's number. A partition heeds no
/// attempt after a later one, and no `Close` after the same attempt's `Reopen`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseForRestore {
    /// The map partition answers with the number of a new attempt.
    Begin,
    /// Is refused if the partition is not empty, and changes nothing.
    Check,
    /// Has an empty partition refuse all clients from now on.
    Close(u64),
    /// Takes that back, and on the map partition gives up the plan.
    Reopen(u64),
}

/// Has the map partition make a plan, in place of any earlier one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanRestore {
    /// The map of the cluster that was backed up.
    pub origin: ClusterMap,
    /// The highest Raft term of both clusters.
    pub term: u64,
    pub block_bytes: u64,
    /// Only checks that the backup fits, and keeps no plan.
    pub is_trial: bool,
}

/// All that the replicas of a restored partition must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// A later plan has a higher id.
    pub id: u64,
    /// The map with which the restored cluster begins.
    pub map: ClusterMap,
    pub holders: Vec<(HolderId, Holder)>,
    /// The empty cluster's workers go on, and have heard of this time and epoch.
    pub stamp: Stamp,
    /// The Raft term after which every partition goes on.
    pub term: u64,
    /// Each of these holders has no room from that volume on. The command adds them, since only it knows the volumes.
    #[serde(with = "Since::<13>")]
    pub full_from: Vec<(HolderId, VolumeId)>,
    /// All the backup's snapshots are in a format whose rows can name pieces. The command sets this too.
    #[serde(with = "Since::<14>")]
    pub may_stripe: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitRestore {
    pub plan: u64,
}

/// The first frame of a connection for a backup or a restore.
#[derive(Serialize, Deserialize)]
pub enum Transfer {
    /// The partition's leader answers with [`Saved`] frames.
    Snapshot { partition: PartitionId, epoch: Epoch },
    /// [`Staged`] frames follow for each of the store's replicas, in order of partition. The store answers this frame and
    /// each `End` with a `Result<(), String>`.
    Stage(Box<Plan>),
}

#[derive(Serialize, Deserialize)]
pub enum Saved {
    Refused(Refusal),
    /// It comes first.
    Head(Head),
    Page(Bytes),
    /// Both come in order of address.
    Blobs(Vec<Extent>),
    Blocks(Vec<Place>),
    End,
    /// Rows refer to so many values that an unsafe recovery has lost. It is sent only if there are any, but in any format:
    /// a backup that does not know it must fail.
    Lost(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub application: Name,
    pub format: Format,
    pub time: Time,
    pub term: u64,
    pub unsafe_recoveries: u32,
    pub unsure_saves: u64,
    pub bounds: Bounds,
}

#[derive(Serialize, Deserialize)]
pub enum Staged {
    /// All pages come before the first blob.
    Page(Bytes),
    Blob(Address, Bytes),
    End,
}

refusals! {
    pub enum BackupRefusal as Declined {
        #[error("{MAX_PINS} backups are running already; one that has died counts for a minute more")]
        TooManyBackups,
        #[error("the cluster is not empty: partition {0} has {1}; restore into a new cluster")]
        NotEmpty(PartitionId, Name),
        #[error(
            "this cluster is the backup's own, or has had a restore or an unsafe recovery; restore into a new cluster"
        )]
        NotNew,
        #[error("the backup has other partitions than this cluster; make a new cluster with {0}")]
        OtherPartitions(Name),
        #[error("a restore needs all stores and enough holders up, and no replica moving; see `tablestack status`")]
        Unsettled,
        #[error("the backup's large files need {needed} MiB, and the holders have room for {room} MiB; add holders")]
        NoRoom { needed: u64, room: u64 },
        #[error("another restore into this cluster has begun")]
        Superseded,
    }
}
