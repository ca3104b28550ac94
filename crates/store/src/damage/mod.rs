//! Finding and mending bytes that have changed on a running store's disk.
//!
//! Everything on disk has a checksum, and is checked whenever it is read, so damage is never served.
//! What remains is to mend it before the other copies go too.
//!
//! - The tape has the same bytes at the same addresses on every replica, so an extent is fetched from
//!   another and written in place.
//! - A checkpoint is written again from the tables in memory.
//! - A log is replaced by a checkpoint. A follower that needed its entries is sent that.
//!
//! Damage is met by a fetch, by a follower's catching up, or else by the `scrub`.

mod scrub;

pub use scrub::{Doubts, scrub};

use crate::disk::{Partition, Span, runs};
use crate::error::{Result, StoreError};
use crate::node::Node;
use tablestack_protocol::content::Extent;
use tablestack_protocol::{PartitionId, codec};
use tablestack_replica::Entry;

/// Copies extents from other replicas, and returns how many none of them could give.
pub fn mend(node: &Node, partition: PartitionId, files: &Partition, extents: &[Extent]) -> Result<usize> {
    let mut lost = 0;
    for run in runs(extents.iter().copied()) {
        if !copy(node, partition, files, &run)? {
            for one in run.chunks(1) {
                lost += usize::from(run.len() == 1 || !copy(node, partition, files, one)?);
            }
        }
    }
    let mended = extents.len() - lost;
    let folder = files.tape.folder().display();
    if mended > 0 {
        files.tape.sync()?;
        tracing::warn!("mended {mended} damaged extents in {folder} from other replicas");
    }
    if lost > 0 {
        tracing::error!("{lost} extents in {folder} are damaged, and no replica in reach has them");
    }
    Ok(lost)
}

/// Returns whether some replica had the whole run.
fn copy(node: &Node, partition: PartitionId, files: &Partition, run: &[Extent]) -> Result<bool> {
    let answer = node.runtime.block_on(node.peers.fetch(node, partition, run)).unwrap_or_default();
    let pieces: Vec<&[u8]> = codec::decode(&answer).unwrap_or_default();
    if !pieces.iter().map(|piece| codec::checksum(piece)).eq(run.iter().map(|extent| extent.checksum)) {
        return Ok(false);
    }
    files.tape.write_gently(run[0].address, &pieces.concat()).map(|()| true)
}

/// Takes an entry whose attachments have come back from the tape changed, on its way to a follower.
/// Released bytes look just like damaged ones, and only the tables can tell which are which.
///
/// A committed entry goes on even if it cannot be mended, since one lost file is no reason to keep a
/// whole replica away. Any other must not be committed without its bytes.
pub fn mend_entry(node: &Node, partition: PartitionId, entry: &mut Entry) -> Result<()> {
    let (Some(files), Some((address, len))) = (node.files(partition), entry.placement()) else {
        return Ok(());
    };
    let (index, mut changed) = (entry.index, entry.extents());
    changed.retain(|&extent| !Span { address, len }.has_intact(&entry.attachments, extent));
    let wanted = node.inspect(partition, move |applied, kernel| {
        changed.retain(|extent| index > applied || kernel.extent_at(extent.address).is_some());
        (changed, index <= applied)
    });
    let Some((wanted, committed)) = wanted.filter(|(wanted, _)| !wanted.is_empty()) else { return Ok(()) };
    if mend(node, partition, files, &wanted)? > 0 && !committed {
        return Err(StoreError::damaged(files.tape.folder(), "an entry's attachments have changed"));
    }
    entry.attachments = files.tape.read(Span { address, len })?.into();
    Ok(())
}
