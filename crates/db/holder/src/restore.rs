//! Taking the blocks of a backup.

use crate::held::Held;
use crate::holder::Holder;
use std::sync::atomic::Ordering::Relaxed;
use tablestack_wire::content::has_checksum;
use tablestack_wire::frames::BlockAt;
use tablestack_wire::roles::{Right, Role};
use tablestack_wire::volumes::{Span, VolumeId, VolumeMisuse};
use tablestack_wire::{Misuse, Refusal, ensure};

impl Holder {
    /// This may write over what an earlier try has left. So it is allowed only while the cluster is closed and empty.
    pub(crate) async fn take_restored(
        &self,
        role: Role,
        volume: VolumeId,
        blocks: Vec<BlockAt>,
    ) -> Result<(), Refusal> {
        role.require(Right::Administer, "restore a backup")?;
        if !self.is_restoring.load(Relaxed) {
            // The next heartbeat's answer may say that it is.
            self.urgent.notify_one();
            return Err(Refusal::Busy);
        }
        let (mut end, mut spans) = (0, Vec::new());
        for &BlockAt { offset, checksum, ref bytes, .. } in &blocks {
            let span = Span { offset, len: bytes.len() as u32, checksum };
            // The blocks of format 11 lie anywhere.
            let fits = span.is_valid() || volume.lock == 0 && span.end() <= u32::MAX.into();
            ensure(fits && end <= offset.into(), VolumeMisuse::BadSpan)?;
            ensure(has_checksum(bytes, checksum), Misuse::BlockChecksum)?;
            end = span.end();
            spans.push(span);
        }
        let held = self.held_or(volume, Held::sealed);
        let _turn = held.turn.lock().await;
        // What an earlier try has left needs no room again, but may never have been synced.
        let lacking = self.failing(volume, &spans).await?;
        let blocks =
            blocks.into_iter().filter(|block| lacking.iter().any(|span| span.offset == block.offset));
        self.save(volume, blocks.map(|block| (block.offset, block.bytes)).collect()).await
    }
}
