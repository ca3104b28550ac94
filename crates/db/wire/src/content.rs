//! Bytes on disk: values that are stored out of line.
//!
//! A call may carry a *blob*. The leader gives it the next [`Address`] on its partition's *blob log*, an append-only
//! address space that every replica keeps in files, at the same offsets. Rows hold only addresses. This is key-value
//! separation (Lu et al., "WiscKey", 2016).
//!
//! Small content travels in the blob of the call that links it. Large content is first sent in blocks to the holders of
//! [volumes](crate::volumes).

use crate::limits::BLOCK_BYTES;
use crate::volumes::{Hint, Place, Placed, Span, VolumeId};
use crate::{PartitionId, Since, Time, UploadId, codec};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_schema::Row;

/// One stretch of a blob log, which a store keeps in one file. Each Raft term writes its own segments, so an entry that is never committed
/// cannot overwrite the bytes of one that is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Row)]
pub struct Segment {
    /// The Raft term in which its segment of the blob log was written.
    pub term: u32,
    /// The segment's number within that term.
    pub number: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Row)]
pub struct Address {
    #[column(flatten)]
    pub segment: Segment,
    /// Where it begins in the segment.
    pub offset: u32,
}

/// A checksummed range of one segment. It is immutable, so any replica may serve it and anyone cache it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Row)]
pub struct Extent {
    #[column(flatten)]
    pub address: Address,
    /// Its size in bytes.
    pub len: u32,
    /// The CRC-32 of its bytes, inverted if it would mistake them for zeros.
    pub checksum: u32,
}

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
    /// The owner of block `n` is `stripes[n % stripes.len()]`. Only content from format 11 has several.
    pub stripes: Vec<PartitionId>,
    /// It saves most readers a lookup. Content from format 11 has none.
    #[serde(with = "Since::<12>")]
    pub hint: Option<Hint>,
}

/// The checksum of a value. What a disk lacks reads as zeros, so only zeros may have the checksum of zeros.
pub fn checksum(bytes: &[u8]) -> u32 {
    let crc = codec::checksum(bytes);
    let is_mistakable = crc == codec::checksum_of_zeros(bytes.len()) && bytes.iter().any(|&byte| byte != 0);
    if is_mistakable { !crc } else { crc }
}

/// Whether a value has this [`checksum`]. In format 8 that was its CRC-32 in every case.
pub fn has_checksum(bytes: &[u8], expected: u32) -> bool {
    let crc = codec::checksum(bytes);
    crc == expected || !crc == expected && checksum(bytes) == expected
}

impl Extent {
    /// The address after its last byte.
    pub fn end(self) -> Address {
        Address { offset: self.address.offset.saturating_add(self.len), ..self.address }
    }
}

impl VolumeId {
    /// The volume that a segment of a bulk partition's blob log has become, on leaving format 11.
    pub fn of_segment(owner: PartitionId, segment: Segment) -> VolumeId {
        VolumeId { owner, serial: segment.serial(), lock: 0 }
    }
}

/// An owner's rows address a volume as they do a segment, so the rows of format 11 need no conversion.
impl Segment {
    pub fn of_volume(serial: u64) -> Segment {
        Segment { term: (serial >> 32) as u32, number: serial as u32 }
    }

    pub fn serial(self) -> u64 {
        u64::from(self.term) << 32 | u64::from(self.number)
    }
}

impl From<Extent> for Span {
    fn from(Extent { address, len, checksum }: Extent) -> Span {
        Span { offset: address.offset, len, checksum }
    }
}

impl From<Place> for Extent {
    fn from(Place { volume, span: Span { offset, len, checksum } }: Place) -> Extent {
        Extent { address: Address { segment: Segment::of_volume(volume.serial), offset }, len, checksum }
    }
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// All its blocks in order, in open volumes of this partition. All but the last have [`BLOCK_BYTES`].
    Placed(Box<[Placed]>),
}

/// Begins an upload, on the work partition that will link it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginUpload {
    /// The expected size, or 0. The call is refused as full if the holders have no room for that.
    pub size: u64,
}

/// Reserves room on the holders, renews that, or gives it back. It goes to the map partition, which answers with the
/// holders' capacity. A reservation lapses as an upload does, and a new one is refused as full if it does not fit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveRoom {
    /// A random number.
    pub id: u64,
    pub bytes: u64,
    /// How many of the bytes have yet to be saved.
    pub left: u64,
}

/// Keeps uploads from being abandoned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TouchUploads {
    pub uploads: Vec<UploadId>,
}

/// Asks whether a partition's rows refer to this value. If they do and no store has it, it is damaged, and not freed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsLive {
    pub extent: Extent,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_zeros_have_the_checksum_of_zeros_and_values_of_format_8_keep_theirs() {
        for len in [5, 100, 4096, 70_001, BLOCK_BYTES] {
            let (zeros, mut bytes) = (vec![0; len], vec![7; len - 4]);
            assert_eq!(checksum(&bytes), codec::checksum(&bytes));
            bytes.extend((codec::checksum(&bytes) ^ codec::checksum(&zeros[4..])).to_le_bytes());
            let crc = codec::checksum(&bytes);
            assert_eq!((crc, crc), (codec::checksum(&zeros), checksum(&zeros)));
            assert!(has_checksum(&bytes, checksum(&bytes)) && !has_checksum(&zeros, checksum(&bytes)));
            assert!(has_checksum(&bytes, crc) && has_checksum(&zeros, crc));
        }
    }
}
