//! Bytes on disk: the content of files and of large messages.
//!
//! A call may carry an *attachment*. The leader gives it the next [`Address`] on its partition's
//! *tape*, an append-only address space that every replica keeps in files, at the same offsets. Rows
//! hold only addresses. Small content is attached to the call that links it. Large content is first
//! uploaded in blocks to bulk partitions.

use crate::limits::BLOCK_BYTES;
use crate::{Inode, PartitionId, Time};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// One file of a tape. Each Raft term writes its own segments, so an entry that is never committed
/// cannot overwrite the bytes of one that is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Segment {
    pub term: u32,
    pub number: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    pub segment: Segment,
    pub offset: u32,
}

/// A checksummed range of one segment. It is immutable, so any replica may serve it and anyone cache it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub address: Address,
    pub len: u32,
    pub checksum: u32,
}

/// Where the bytes of a file or message are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Empty,
    Small { partition: PartitionId, extent: Extent },
    Large(Arc<Striped>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Striped {
    pub upload: Inode,
    /// Tells it from an upload that had its number in a history which a restored backup has undone.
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
    /// A range of this call's attachment.
    Attached {
        offset: u32,
        len: u32,
        checksum: u32,
    },
    /// An upload that was begun on this partition, all of whose blocks have been acknowledged.
    Uploaded {
        upload: Inode,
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
    pub uploads: Vec<Inode>,
}

/// Saves the call's attachment as one block of an upload, on a bulk partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutBlock {
    pub upload: Inode,
    pub block: u64,
    pub checksum: u32,
}

/// Asks a bulk partition where its blocks of an upload are, from block `from` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateBlocks {
    pub upload: Inode,
    pub from: u64,
    pub limit: u32,
}
