//! The blocks that are on their way to readers.
//!
//! A block stays in memory until its reader's socket has taken it, which takes long when a crowd shares the link. So those
//! who ask for it meanwhile get the same memory, and cost no read of the disk. Nothing is kept for a reader who may yet come.

use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tablestack_wire::volumes::Place;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// An answer also shows that the disk has the block. So one stalled reader must not keep it from being read again.
const FRESH_FOR: Duration = Duration::from_secs(2);
/// So many are remembered, of which most have long been sent.
const MOST_BLOCKS: usize = 4096;

/// Each with when it was first asked for.
#[derive(Default)]
pub(crate) struct Outgoing(Mutex<Blocks>);

type Blocks = BTreeMap<Place, (Instant, Weak<OnceCell<Bytes>>)>;

struct Share(Arc<OnceCell<Bytes>>);

impl AsRef<[u8]> for Share {
    fn as_ref(&self) -> &[u8] {
        self.0.get().map_or(&[], |block| block)
    }
}

impl Outgoing {
    /// A failure is never shared, since the block may have been saved after that read had begun.
    pub async fn share<E>(
        &self,
        place: Place,
        read: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, E> {
        let block = {
            let mut blocks = self.0.lock();
            if blocks.len() >= MOST_BLOCKS {
                blocks.retain(|_, (since, block)| block.strong_count() > 0 && since.elapsed() < FRESH_FOR);
                while blocks.len() > MOST_BLOCKS / 2 {
                    blocks.pop_first();
                }
            }
            let fresh = blocks.get(&place).filter(|(since, _)| since.elapsed() < FRESH_FOR);
            fresh.and_then(|(_, block)| block.upgrade()).unwrap_or_else(|| {
                let block = Arc::default();
                blocks.insert(place, (Instant::now(), Arc::downgrade(&block)));
                block
            })
        };
        block.get_or_try_init(|| read).await?;
        Ok(Bytes::from_owner(Share(block)))
    }
}
