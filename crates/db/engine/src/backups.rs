//! A partition's part in [backups and restores](tablestack_wire::backup).
//!
//! A backup copies bytes long after its snapshot was taken. While it holds a pin, the partition puts off freeing those
//! bytes. Their rows stay, so stores and holders keep, move and mend them like any others.

use crate::content::Storage;
use serde::{Deserialize, Serialize};
use tablestack_schema::Row;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::backup::Bounds;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::content::Address;
use tablestack_wire::{Time, UploadId};

/// Whether a backup is being restored into the cluster.
#[derive(Clone, Default, Tables)]
pub struct Backups {
    /// The backups that are running.
    #[table(name = "backup_pins", key(backup))]
    pub(crate) pins: Tree<u64, Pin>,
    /// The references to blobs that are dropped once no backup needs those blobs.
    #[table(key(..), value(references))]
    pub(crate) pinned_blobs: Tree<Address, u32>,
    /// The uploads that are freed once no backup needs them.
    #[table(key(upload))]
    pub(crate) pinned_uploads: Tree<UploadId, ()>,
    /// Whether the partition refuses clients, since a restore is about to replace it.
    pub is_closed: bool,
    /// The latest attempt at a restore that has closed or reopened the partition.
    pub last_attempt: u64,
    /// On partition 0: the last number that was given to an attempt at a restore, or to a plan.
    pub(crate) last_number: u64,
    /// On partition 0: the map that this plan imposes when it is committed.
    pub(crate) planned_map: Option<ClusterMap>,
    /// The dates of the backup from which the partition was last restored, and of that restore.
    #[since(15)]
    pub undone: Option<(Time, Time)>,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub(crate) struct Pin {
    /// The tick at which it was made.
    pub since: u64,
    /// The tick at which it ends, unless it is renewed.
    pub until: u64,
    /// The last blob and volume that it keeps. Without bounds it keeps all.
    pub bounds: Option<Bounds>,
}

impl Backups {
    pub(crate) fn pins_blob(&self, address: Address) -> bool {
        self.pins_within(|bounds| address <= bounds.blob)
    }

    /// This goes by the blocks' volumes, since a block can pass from one upload to another.
    pub(crate) fn pins_upload(&self, content: &Storage, upload: UploadId) -> bool {
        let volumes = || content.blocks_of(upload, 0).map(|(_, extent)| extent.address.segment.serial());
        self.pins_within(|bounds| volumes().any(|serial| serial <= bounds.volume))
    }

    fn pins_within(&self, covers: impl Fn(Bounds) -> bool) -> bool {
        !self.pins.is_empty() && self.pins.iter().any(|(_, pin)| pin.bounds.is_none_or(&covers))
    }
}
