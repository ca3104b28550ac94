//! All that a holder needs from a disk: one sparse file for each volume.

use bytes::Bytes;
use futures::future::BoxFuture;
use std::io;
use std::ops::Range;
use tablestack_wire::volumes::VolumeId;

pub type Pending<'a, T> = BoxFuture<'a, io::Result<T>>;

/// A holder never changes one volume by two calls at once.
///
/// A change may fail with [`StorageFull`](io::ErrorKind::StorageFull), or with
/// [`ResourceBusy`](io::ErrorKind::ResourceBusy) if the process is short of something. Any other failure of a change
/// stops the holder, since the system reports a lost write only once. So does any other failure of a read, if the read
/// fails again: that copy must not go on counting.
pub trait Disk: Send + Sync + 'static {
    /// The volumes that have files, and the room that each takes.
    fn list(&self) -> Pending<'_, Vec<(VolumeId, u64)>>;

    /// Writes blocks at their offsets, and makes the file if need be. On return the whole file and its name are durable,
    /// even if there was no block to write.
    fn save(&self, volume: VolumeId, blocks: Vec<(u32, Bytes)>) -> Pending<'_, ()>;

    /// Whatever was freed, was never written or lies on a bad sector reads as zeros. An error says nothing of the bytes.
    fn read(&self, volume: VolumeId, range: Range<u32>) -> Pending<'_, Bytes>;

    /// The parts of a file that are not holes, in order. It reads none of the bytes. A missing file has no parts.
    fn occupied(&self, volume: VolumeId) -> Pending<'_, Vec<Range<u32>>>;

    /// Frees these ranges, each of which begins and ends on a multiple of 4 KiB.
    fn punch(&self, volume: VolumeId, ranges: Vec<Range<u32>>) -> Pending<'_, ()>;

    /// The file may be missing.
    fn delete(&self, volume: VolumeId) -> Pending<'_, ()>;

    fn room(&self) -> Pending<'_, Room>;
}

/// In bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    pub free: u64,
    pub size: u64,
}
