//! Letting the blocks of many files travel together.
//!
//! A request costs its holder more than 100 kB of bytes do: packets, wake-ups and a sync. So while one *batch* is
//! unanswered the next one gathers, as in Nagle's algorithm (1984). The busier the machines, the larger the batches.
//! A writer that is alone has nobody to wait for, so only its blocks that come at one moment share a batch.

use crate::lock::lock;
use crate::task::Owned;
use futures::FutureExt;
use futures::future::{Shared, WeakShared, select};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_wire::limits::BLOCK_BYTES;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::{Instant, timeout};

/// The pieces of a full batch are together as large as one block.
const MOST_BYTES: usize = 4 * BLOCK_BYTES;
const MOST_BLOCKS: usize = 64;
/// On a full link, or beside a holder that stands still, an answer takes far longer than it is worth waiting.
const LONGEST_WAIT: Duration = Duration::from_millis(40);
/// A writer is alone once it has met no other for this long.
const SOLITUDE: Duration = Duration::from_millis(200);

/// Who has sent a block.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Sender {
    /// Tells writers apart.
    pub writer: u64,
    /// Its timeout, and whether it is hasty. A batch is given up as one, so all its senders have the same.
    pub patience: (Duration, bool),
}

/// Where blocks `B` gather into batches, whose outcome is `T`. A batch ends early when nobody waits for it any more.
pub(crate) struct Dock<B, T>(Mutex<Option<Latest<B, T>>>);

struct Latest<B, T> {
    /// It is taken when the batch leaves.
    load: Arc<Mutex<Option<Vec<B>>>>,
    bytes: usize,
    outcome: WeakShared<Owned<T>>,
    /// The batch waits only while this is kept.
    may_wait: Option<oneshot::Sender<()>>,
    /// It is closed when the batch has ended.
    end: oneshot::Receiver<()>,
    /// That of the last block.
    sender: Sender,
    /// When a writer last found a block of another on its way.
    met_at: Option<Instant>,
}

impl<B, T> Default for Dock<B, T> {
    fn default() -> Self {
        Dock(Mutex::default())
    }
}

impl<B: Send + 'static, T: Clone + Send + Sync + 'static> Dock<B, T> {
    /// Gives the block's position in its batch, and the batch's outcome. If it begins a new one, that is passed to `send`.
    pub fn join<F: Future<Output = T> + Send + 'static>(
        &self,
        sender: Sender,
        (block, bytes): (B, usize),
        send: impl FnOnce(Vec<B>) -> F + Send + 'static,
    ) -> (usize, Shared<Owned<T>>) {
        let mut latest = lock(&self.0);
        let mut block = Some(block);
        if let Some(joined) = latest.as_mut().and_then(|latest| latest.join(sender, &mut block, bytes)) {
            return joined;
        }
        let met_at = latest.as_ref().and_then(|it| it.met_at).filter(|at| at.elapsed() < SOLITUDE);
        let ahead =
            latest.take().and_then(|mut it| (met_at.is_some() && it.is_under_way()).then_some(it.end));
        let ((may_wait, is_full), (ending, end)) = (oneshot::channel(), oneshot::channel());
        let load = Arc::new(Mutex::new(Some(Vec::from_iter(block))));
        let loaded = load.clone();
        let outcome = Owned::spawn(async move {
            let _ending: oneshot::Sender<()> = ending;
            if let Some(ahead) = ahead {
                let _ = timeout(LONGEST_WAIT, select(ahead, is_full)).await;
            }
            let blocks = lock(&loaded).take();
            send(blocks.unwrap_or_default()).await
        })
        .shared();
        let may_wait = Some(may_wait);
        *latest = (outcome.downgrade()).map(|outcome| Latest {
            load,
            bytes,
            outcome,
            may_wait,
            end,
            sender,
            met_at,
        });
        (0, outcome)
    }
}

impl<B, T: Clone + Send + 'static> Latest<B, T> {
    fn is_under_way(&mut self) -> bool {
        self.end.try_recv() == Err(TryRecvError::Empty)
    }

    /// Takes the block, if the batch is still there and has room for it.
    fn join(
        &mut self,
        sender: Sender,
        block: &mut Option<B>,
        bytes: usize,
    ) -> Option<(usize, Shared<Owned<T>>)> {
        if sender.writer != self.sender.writer && self.is_under_way() {
            self.met_at = Some(Instant::now());
        }
        let (outcome, mut load) = (self.outcome.upgrade()?, lock(&self.load));
        let fits = self.may_wait.is_some() && sender.patience == self.sender.patience;
        let blocks = load.as_mut().filter(|_| fits)?;
        blocks.extend(block.take());
        (self.bytes, self.sender) = (self.bytes + bytes, sender);
        if self.bytes + BLOCK_BYTES > MOST_BYTES || blocks.len() == MOST_BLOCKS {
            self.may_wait = None;
        }
        Some((blocks.len() - 1, outcome))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::time::sleep;

    const MILLI: Duration = Duration::from_millis(1);

    /// Each block comes at a time, from a writer, with a size. Gives when each left, and in a batch of how many.
    async fn departures(answer_ms: u32, blocks: &[(u32, u64, usize)]) -> Vec<(u128, usize)> {
        let (dock, began) = (&Dock::default(), Instant::now());
        let send = move |blocks: Vec<usize>| async move {
            let left_at = began.elapsed().as_millis();
            sleep(answer_ms * MILLI).await;
            (left_at, blocks)
        };
        join_all(blocks.iter().enumerate().map(|(number, &(at, writer, bytes))| async move {
            sleep(at * MILLI).await;
            let sender = Sender { writer, patience: Default::default() };
            let (position, outcome) = dock.join(sender, (number, bytes), send);
            let (left_at, blocks) = outcome.await;
            assert_eq!(blocks[position], number);
            (left_at, blocks.len())
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_lone_writer_nor_a_chain_of_them_waits() {
        let blocks = [(0, 1, 9), (2, 1, 9), (2, 1, 9), (13, 2, 9), (14, 2, 9)];
        assert_eq!(departures(10, &blocks).await, [(0, 1), (2, 2), (2, 2), (13, 1), (14, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_blocks_of_several_writers_wait_for_an_answer_but_not_for_long() {
        let blocks = [(0, 1, 9), (2, 2, 9), (5, 3, 9), (11, 3, 9)];
        assert_eq!(departures(10, &blocks).await, [(0, 1), (10, 2), (10, 2), (20, 1)]);
        assert_eq!(departures(1000, &blocks).await, [(0, 1), (42, 3), (42, 3), (42, 3)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_batch_leaves_at_once() {
        let blocks = [0, 1, 2, 3, 4, 5].map(|number| (number, number.into(), BLOCK_BYTES));
        assert_eq!(departures(10, &blocks).await, [(0, 1), (4, 4), (4, 4), (4, 4), (4, 4), (14, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_outlives_its_first_sender_and_takes_no_block_of_one_with_other_patience() {
        let dock = Dock::default();
        let join = |writer, is_hasty| {
            let sender = Sender { writer, patience: (Duration::ZERO, is_hasty) };
            dock.join(sender, (writer, 1), |blocks| async { blocks }).1
        };
        let [first, second, hasty] = [join(1, false), join(2, false), join(3, true)];
        drop(first);
        assert_eq!((second.await, hasty.await), (vec![1, 2], vec![3]));
    }
}
