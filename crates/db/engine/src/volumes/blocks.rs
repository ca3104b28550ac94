//! Adding blocks to volumes, and freeing them.

use super::tending::Policy;
use super::{Volume, VolumeBlock, Volumes};
use crate::OrBroken;
use tablestack_wire::content::{Address, Extent};
use tablestack_wire::volumes::{Placed, VolumeMisuse};
use tablestack_wire::{PartitionId, Refusal, ensure};

/// Holders hear of freed blocks at once if those are this share of what is left, and otherwise after some ticks. Each
/// time they are sent the volume's whole list.
const ANNOUNCED_SHARE: u64 = 8;
const ANNOUNCE_TICKS: u64 = 50;

impl Volumes {
    /// Checks an offer, but for [overlaps](Self::check_vacant).
    pub(crate) fn check_offer(
        &self,
        here: PartitionId,
        Placed { place, secret }: Placed,
    ) -> Result<(), Refusal> {
        ensure(place.volume.owner == here, VolumeMisuse::NotItsOwner)?;
        ensure(secret.opens(place.volume), VolumeMisuse::WrongSecret)?;
        ensure(place.span.is_valid(), VolumeMisuse::BadSpan)?;
        let volume = self.volumes.get(&place.volume.serial);
        ensure(volume.is_some_and(|it| it.lock == place.volume.lock && it.is_open()), Refusal::UploadExpired)
    }

    /// Refuses blocks that overlap each other or any row. A writer does that if it offers content again which a failed
    /// transaction has linked and freed. The holders may have punched those bytes out, so it must write them anew.
    pub(crate) fn check_vacant(&self, extents: impl Iterator<Item = Extent>) -> Result<(), Refusal> {
        let mut extents = Vec::from_iter(extents);
        extents.sort_unstable();
        let is_vacant = |new: &Extent| {
            let last_byte = Address { offset: new.end().offset - 1, ..new.address };
            let before = self.volume_blocks.floor(&last_byte);
            before.is_none_or(|&(address, row)| {
                Extent { address, len: row.len, checksum: 0 }.end() <= new.address
            })
        };
        let are_apart = extents.is_sorted_by(|one, next| one.end() <= next.address);
        ensure(are_apart && extents.iter().all(is_vacant), Refusal::UploadExpired)
    }

    pub(crate) fn add_block(&mut self, Extent { address, len, checksum }: Extent) {
        let volume = self.volumes.get_mut(&address.segment.serial());
        let Some(volume) = volume.or_broken("a new block has a volume") else { return };
        volume.live_blocks += 1;
        volume.live_bytes += u64::from(len);
        self.live_bytes += u64::from(len);
        self.volume_blocks.insert(address, VolumeBlock { len, checksum, is_freed: false });
    }

    /// Makes a closed volume of the blocks that format 11 has left in one segment.
    pub(crate) fn inherit(&mut self, blocks: &[Extent], policy: &Policy) {
        let Some(serial) = blocks.first().map(|first| first.address.segment.serial()) else { return };
        self.volumes.insert(serial, Volume::default());
        blocks.iter().for_each(|&block| self.add_block(block));
        self.edit(serial, policy, |_, _| {});
    }

    pub(crate) fn free_block(&mut self, Extent { address, len, checksum }: Extent, policy: &Policy) {
        let (serial, bytes) = (address.segment.serial(), u64::from(len));
        let Some(volume) = self.volumes.get_mut(&serial).or_broken("a block has a volume") else { return };
        if volume.is_open() {
            self.volume_blocks.insert(address, VolumeBlock { len, checksum, is_freed: true });
        } else {
            self.volume_blocks.remove(&address);
        }
        let is_much = |volume: &Volume| volume.unannounced_bytes * ANNOUNCED_SHARE >= volume.live_bytes;
        let (is_first, was_much) = (volume.unannounced_bytes == 0, is_much(volume));
        volume.live_blocks -= 1;
        volume.live_bytes -= bytes;
        volume.unannounced_bytes += bytes;
        self.live_bytes -= bytes;
        if volume.live_blocks == 0 && !volume.is_open() {
            self.edit(serial, policy, |_, _| {});
        } else if is_much(volume) && !was_much {
            self.volume_announcements.insert((policy.ticks, serial), ());
        } else if is_first {
            self.volume_announcements.insert((policy.ticks + ANNOUNCE_TICKS, serial), ());
        }
    }
}
