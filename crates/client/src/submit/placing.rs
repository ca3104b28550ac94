//! The one stage that takes the blocks one after another: it checks the graph, and places the tasks.

use super::Halt;
use super::pinning::Pinned;
use crate::Client;
use std::collections::BTreeSet;
use tablestack_jobfile::plan::{Parsed, Placed, Planner};
use tablestack_protocol::Name;
use tablestack_protocol::workforce::Workforce;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

/// So many blocks are checked before any of them is sent, if they are at hand. So a small invalid job starts nothing.
const CHECKED_TOGETHER: usize = 8;

/// Returns the number of tasks in the file. With a `client`, a resource that no worker has is a flaw.
pub(super) async fn place(
    runtime: Handle,
    client: Option<Client>,
    mut planner: Planner,
    mut pinned: mpsc::UnboundedReceiver<Pinned>,
    placed: mpsc::Sender<Placed>,
) -> Result<u64, Halt> {
    let (mut batch, mut ready, mut tasks) = (Vec::new(), Vec::new(), None);
    let mut known = Workforce::default().resources();
    while tasks.is_none() && pinned.recv_many(&mut batch, CHECKED_TOGETHER).await > 0 {
        for next in batch.drain(..) {
            match next {
                Pinned::Block(mut block, advice, _ahead) => {
                    if let Some(client) = client.as_ref().filter(|_| block.check_resources(&known).is_err()) {
                        let asking = runtime.spawn(find_resources(client.clone(), block));
                        (block, known) = asking.await.map_err(|_| Halt::Stopped)??;
                        block.check_resources(&known)?;
                    }
                    ready.extend(planner.add(*block, &advice)?)
                }
                Pinned::EndOfFile => tasks = Some(planner.finish()?),
            }
        }
        for block in ready.drain(..) {
            placed.send(block).await.map_err(|_| Halt::Stopped)?;
        }
    }
    tasks.ok_or(Halt::Stopped)
}

/// Asks which resources the workers have, and gives the block back. It needs the runtime, which this stage's thread lacks.
async fn find_resources(client: Client, block: Box<Parsed>) -> crate::Result<(Box<Parsed>, BTreeSet<Name>)> {
    let workforce =
        client.jobs().await_workforce(|all| block.check_resources(&all.resources()).is_ok()).await?;
    Ok((block, workforce.resources()))
}
