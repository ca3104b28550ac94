//! Where the blocks of large content are, and the calls by which writers and readers find that out.
//!
//! A *volume* is a file that several [holders](crate::holders) each keep a copy or a
//! [piece](crate::stripes) of. It has one writer, and one *owner*:
//! the partition whose rows say what the volume contains. The writer sends its blocks straight to the holders. It offers
//! a block to the owner only after every holder that the volume opened with has synced the block.

use crate::cluster::Health;
use crate::limits::{BLOCK_ALIGNMENT, BLOCK_BYTES, VOLUME_BYTES};
use crate::{HolderId, Name, PartitionId, Since, UploadId, refusals};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A piece's file has its index, plus one, added into the bits of its volume's lock from this one up.
const PART_SHIFT: u32 = 60;

/// A volume's name. No two volumes share one, even if a restored backup gives out a serial number again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeId {
    pub owner: PartitionId,
    pub serial: u64,
    /// The [hash](Secret::lock) of the writer's secret.
    pub lock: u64,
}

/// A random number that only a volume's writer knows. It lets the writer add to the volume.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub u128);

/// A checksummed range of a volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub offset: u32,
    pub len: u32,
    /// See [`checksum`](crate::content::checksum).
    pub checksum: u32,
}

/// Where one block is. A block keeps its place for life, whichever holders have the volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub volume: VolumeId,
    pub span: Span,
}

/// A block that all its volume's holders have synced, as its writer offers it to the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    pub place: Place,
    pub secret: Secret,
}

/// Where a value's first block was when the value was linked. The volume may have moved since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    pub place: Place,
    /// Those of whole copies. One on the writer's machine comes first.
    pub holders: Vec<HolderId>,
}

/// Which of a volume's files is meant: a [piece](crate::stripes) by its index, or else the whole copy.
pub type Part = Option<u8>;

/// Where a volume's pieces are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    pub width: u8,
    /// Each holder with its piece's index. A piece has several holders while it moves, and complete ones come first.
    pub pieces: Vec<(u8, HolderId)>,
}

/// How to reach a holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub holder: HolderId,
    /// `host:port`
    pub address: Name,
    /// Its machine's own name, by which a reader knows that the holder is local.
    pub machine: Name,
    pub health: Health,
}

/// Makes an open volume, on the work partition that will link its blocks.
///
/// It is refused as [`Busy`](crate::Refusal::Busy) while too few holders are up, and as [`Full`](crate::Refusal::Full)
/// while too few have room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OpenVolume {
    pub lock: u64,
    /// The writer's machine. A holder there gets one copy, unless it is fuller than most.
    pub machine: Name,
    /// Holders that have failed this writer, or were slow. They are left out if the others protect the volume as well.
    /// Before format 15 it was enough that the others could hold a majority of the copies.
    pub shun: Vec<HolderId>,
    /// Holders that are left out only if that costs nothing, such as those of the writer's other volume.
    pub avoid: Vec<HolderId>,
    /// The writer knows of stripes.
    #[serde(with = "Since::<14>")]
    pub may_stripe: bool,
    /// Those of `shun` that are down as far as the writer can tell. They may cost a minority of the copies, but not the
    /// second zone or host.
    #[serde(with = "Since::<15>")]
    pub down: Vec<HolderId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedVolume {
    pub volume: VolumeId,
    /// In a stripe, the holder of the whole copy comes first, and then those of the pieces in order.
    pub holders: Vec<Site>,
    /// How much content the active holders could hold if they were empty.
    pub capacity_bytes: u64,
    /// The width of its stripe, or 0 if each holder gets a copy.
    #[serde(with = "Since::<14>")]
    pub width: u8,
}

/// Keeps volumes open, and closes others for good. A closed volume gains no block.
///
/// The answer lists the touched volumes that should get no further block, because they have closed or must move. One
/// that must move stays open for [`RETIRING_TICKS`](crate::limits::RETIRING_TICKS) at most.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TouchVolumes {
    pub touch: Vec<(VolumeId, Secret)>,
    pub close: Vec<(VolumeId, Secret)>,
}

/// Adds blocks to an upload, each under its number. They then no longer need their volumes to stay open. A repeat does
/// no harm. If the upload has ended, or one of the volumes has closed, it adds none and is refused with
/// [`UploadExpired`](crate::Refusal::UploadExpired).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteBlocks {
    pub upload: UploadId,
    pub blocks: Vec<(u64, Placed)>,
}

/// Asks one of a value's [stripes](crate::content::Striped::stripes) where its blocks are, from block `from` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateBlocks {
    pub upload: UploadId,
    pub from: u64,
    pub limit: u32,
}

/// A block that is not listed has been freed. A listed block is lost only if every holder that is named for it denies
/// having it, and likewise for two pieces of any stripe, and a later answer names no other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// By their numbers, in order.
    pub blocks: Vec<(u64, Place)>,
    /// Those that all holders have denied to each other. A reader need not wait for a holder that has fallen silent since.
    pub lost: Vec<u64>,
    /// The holders of copies of those blocks' volumes. Complete ones come first.
    pub volumes: Vec<(VolumeId, Vec<HolderId>)>,
    pub sites: Vec<Site>,
    /// Those of the volumes that are striped.
    #[serde(with = "Since::<14>")]
    pub stripes: Vec<(VolumeId, Stripe)>,
}

/// Asks any partition how to reach some holders. Those that are unknown or removed are left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSites {
    pub holders: Vec<HolderId>,
}

/// Asks any partition for the *sharers* of a value that many read at once: some hundreds of holders, the same for all who
/// ask. Each fetches a share of the blocks once, and serves them from memory. Those copies protect nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSharers {
    pub upload: UploadId,
}

refusals! {
    pub enum VolumeMisuse as Malformed {
        #[error("the volume belongs to another partition")]
        NotItsOwner,
        #[error("that is not the volume's secret")]
        WrongSecret,
        #[error("a block is empty, too large, misaligned, or beyond the end of its volume")]
        BadSpan,
        #[error("the blocks do not add up to the content")]
        Incomplete,
    }
}

impl Secret {
    /// It is never 0, which is the lock of the volumes that format 11 has left.
    pub fn lock(self) -> u64 {
        hash(self.0) | 1
    }

    pub fn opens(self, volume: VolumeId) -> bool {
        self.lock() == volume.lock
    }

    /// Whether it lets the writer add to this [file](VolumeId::file).
    pub fn opens_file(self, file: VolumeId) -> bool {
        file.part_of(self.lock()).is_some()
    }
}

impl VolumeId {
    /// The name under which holders keep a part of this volume. To them it is a volume like any other.
    pub fn file(self, part: Part) -> VolumeId {
        VolumeId { lock: self.lock ^ part.map_or(0, |index| (u64::from(index) + 1) << PART_SHIFT), ..self }
    }

    /// Which part this file is, if it belongs to the volume with that lock.
    pub fn part_of(self, lock: u64) -> Option<Part> {
        let bits = self.lock ^ lock;
        let is_part = bits == 0 || lock != 0 && bits.trailing_zeros() >= PART_SHIFT;
        is_part.then(|| ((bits >> PART_SHIFT) as u8).checked_sub(1))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// A hash that cannot be inverted. It is part of the format.
pub(crate) fn hash(secret: u128) -> u64 {
    let hash = blake3::hash(&secret.to_le_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl fmt::Display for VolumeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:016x}", self.owner, self.serial, self.lock)
    }
}

impl std::str::FromStr for VolumeId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<VolumeId, Self::Err> {
        let parse = || {
            let (owner, rest) = text.split_once('-')?;
            let (serial, lock) = rest.split_once('-')?;
            let (owner, lock) = (PartitionId(owner.parse().ok()?), u64::from_str_radix(lock, 16).ok()?);
            Some(VolumeId { owner, serial: serial.parse().ok()?, lock })
        };
        parse().filter(|volume| volume.to_string() == text).ok_or("expected a volume's name")
    }
}

impl Place {
    /// A lock that no volume has, since it is even. A holder denies that it has this volume only once it has checked its
    /// disk. Until then it answers [`Mending`](crate::Refusal::Mending).
    pub const ROLL_CALL: u64 = 2;
    /// Another, which a holder denies at any time.
    pub const PING: u64 = 4;
    /// Another, which a draining holder denies only once it has no file that an owner could still want.
    pub const LAST_CALL: u64 = 6;

    /// A block of such a volume.
    pub fn nowhere(owner: PartitionId, lock: u64) -> Place {
        Place { volume: VolumeId { owner, serial: 0, lock }, span: Span { offset: 0, len: 1, checksum: 0 } }
    }
}

impl Span {
    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }

    /// Whether a writer may put a block there. The blocks of format 11 can lie elsewhere.
    pub fn is_valid(self) -> bool {
        (1..=BLOCK_BYTES).contains(&(self.len as usize))
            && self.offset.is_multiple_of(BLOCK_ALIGNMENT)
            && self.end() <= VOLUME_BYTES.into()
    }
}

impl Stripe {
    pub fn holders_of(&self, index: u8) -> impl Iterator<Item = HolderId> {
        self.pieces.iter().filter(move |piece| piece.0 == index).map(|&(_, holder)| holder)
    }
}

impl Located {
    pub fn stripe_of(&self, volume: VolumeId) -> Option<&Stripe> {
        self.stripes.iter().find(|(listed, _)| *listed == volume).map(|(_, stripe)| stripe)
    }

    pub fn holders_of(&self, volume: VolumeId) -> &[HolderId] {
        self.volumes.iter().find(|(listed, _)| *listed == volume).map_or(&[], |(_, holders)| holders)
    }
}
