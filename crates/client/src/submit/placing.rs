//! The one stage that takes the blocks one after another: it checks the graph, and places the tasks.

use super::Halt;
use super::pinning::Pinned;
use tablestack_jobfile::plan::{Placed, Planner};
use tokio::sync::mpsc;

/// So many blocks are checked before any of them is sent, if they are at hand. So a small invalid job starts nothing.
const CHECKED_TOGETHER: usize = 8;

/// Returns the number of tasks in the file.
pub(super) async fn place(
    mut planner: Planner,
    mut pinned: mpsc::UnboundedReceiver<Pinned>,
    placed: mpsc::Sender<Placed>,
) -> Result<u64, Halt> {
    let (mut batch, mut ready, mut tasks) = (Vec::new(), Vec::new(), None);
    while tasks.is_none() && pinned.recv_many(&mut batch, CHECKED_TOGETHER).await > 0 {
        for next in batch.drain(..) {
            match next {
                Pinned::Block(block, advice, _ahead) => ready.extend(planner.add(*block, &advice)?),
                Pinned::EndOfFile => tasks = Some(planner.finish()?),
            }
        }
        for block in ready.drain(..) {
            placed.send(block).await.map_err(|_| Halt::Stopped)?;
        }
    }
    tasks.ok_or(Halt::Stopped)
}
