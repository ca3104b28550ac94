//! Values that are stored out of line, and the calls that upload them.

use crate::wire::limits::BLOCK_BYTES;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_wire::{PartitionId, Time, UploadId};

pub use tablestack_wire::content::{Address, Extent, Segment};

/// Where the bytes of a value are. A `Content` in a row is one counted reference to them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Empty,
    Small { partition: PartitionId, extent: Extent },
    Large(Arc<Striped>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Striped {
    pub upload: UploadId,
    /// Tells this upload from another with the same number, which a restored backup has undone.
    pub linked_at: Time,
    pub size: u64,
    /// Block `n` is on `stripes[n % stripes.len()]`.
    pub stripes: Vec<PartitionId>,
}

impl Content {
    pub fn size(&self) -> u64 {
        match self {
            Content::Empty => 0,
            Content::Small { extent, .. } => extent.len.into(),
            Content::Large(striped) => striped.size,
        }
    }
}

impl Striped {
    pub fn blocks(&self) -> u64 {
        self.size.div_ceil(BLOCK_BYTES as u64)
    }
}

/// Content as a caller offers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewContent {
    Empty,
    /// A range of this call's blob.
    InBlob {
        offset: u32,
        len: u32,
        checksum: u32,
    },
    /// An upload that was begun on this partition, all of whose blocks have been acknowledged.
    Uploaded {
        upload: UploadId,
        size: u64,
    },
}

/// Begins an upload, on the work partition that will link it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginUpload {
    pub stripes: Vec<PartitionId>,
}

/// Keeps uploads from being abandoned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TouchUploads {
    pub uploads: Vec<UploadId>,
}

/// Saves the call's blob as one block of an upload, on a bulk partition. The answer is how many unsafe recoveries that
/// has had: if the number changes during an upload, the earlier blocks may be gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutBlock {
    pub upload: UploadId,
    pub block: u64,
    pub checksum: u32,
}
