//! What a holder remembers for the sake of files that many machines read at once.
//!
//! It notices a block of its own that is asked for again and again, and tells the readers. They then turn to the file's
//! [sharers](tablestack_wire::volumes::GetSharers), which keep their blocks here, in memory. Nothing else ever looks at those.

use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::volumes::Place;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// Fewer readers than this are served as quickly by a block's own holders.
const CROWD: usize = 4;
/// A piece of a full block is no smaller.
const LEAST_BYTES: usize = BLOCK_BYTES / 4;
const READS_REMEMBERED: usize = 1024;
const BLOCKS_SHARED: usize = 256;
/// Readers that are further apart than this are no crowd.
const AT_ONCE: Duration = Duration::from_secs(10);

type Fetch = Arc<OnceCell<Option<Bytes>>>;

/// Both lists have the oldest first.
#[derive(Default)]
pub(crate) struct Crowds {
    reads: Mutex<VecDeque<(Place, Instant)>>,
    /// Each with when it was last asked for. The first who asks fetches it.
    shared: Mutex<VecDeque<(Place, Instant, Fetch)>>,
}

impl Crowds {
    /// Returns whether a crowd reads this block.
    pub fn note_read(&self, place: Place) -> bool {
        if (place.span.len as usize) < LEAST_BYTES {
            return false;
        }
        let (mut reads, now) = (self.reads.lock(), Instant::now());
        if reads.len() == READS_REMEMBERED {
            reads.pop_front();
        }
        reads.push_back((place, now));
        reads.iter().filter(|&&(other, at)| other == place && now - at < AT_ONCE).count() >= CROWD
    }

    /// All who ask while `fetch` is under way get its outcome, even a failure.
    pub async fn share(&self, place: Place, fetch: impl Future<Output = Option<Bytes>>) -> Option<Bytes> {
        let block = {
            let mut shared = self.shared.lock();
            let known = shared.iter().position(|it| it.0 == place).and_then(|at| shared.remove(at));
            let block = known.map(|it| it.2).filter(|block| block.get() != Some(&None)).unwrap_or_default();
            if shared.len() == BLOCKS_SHARED {
                shared.pop_front();
            }
            shared.push_back((place, Instant::now(), block.clone()));
            block
        };
        block.get_or_init(|| fetch).await.clone()
    }

    /// Gives back the memory of the blocks whose crowd has gone.
    pub fn tidy(&self) {
        self.shared.lock().retain(|(_, asked_at, _)| asked_at.elapsed() < AT_ONCE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::future::{pending, ready};
    use tablestack_wire::volumes::Span;

    fn place(offset: usize) -> Place {
        let span = Span { offset: offset as u32, len: BLOCK_BYTES as u32, checksum: 0 };
        Place { span, ..Place::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn only_readers_of_one_block_at_one_time_are_a_crowd() {
        let crowds = Crowds::default();
        assert!((0..10).all(|offset| !crowds.note_read(place(offset))));
        assert_eq!([0; 3].map(|offset| crowds.note_read(place(offset))), [false, false, true]);
        tokio::time::sleep(AT_ONCE).await;
        assert!(!crowds.note_read(place(0)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_block_is_fetched_once_and_kept_within_bounds_and_a_failure_is_not_kept() {
        let (crowds, block) = (Crowds::default(), Some(Bytes::from("block")));
        let is_kept = |offset| crowds.share(place(offset), pending()).now_or_never() == Some(block.clone());
        assert_eq!(crowds.share(place(0), ready(None)).await, None);
        for offset in 0..=BLOCKS_SHARED {
            assert_eq!(crowds.share(place(offset), ready(block.clone())).await, block);
        }
        assert!(is_kept(1) && is_kept(BLOCKS_SHARED) && !is_kept(0));
        tokio::time::sleep(AT_ONCE).await;
        crowds.tidy();
        assert!(!is_kept(1));
    }
}
