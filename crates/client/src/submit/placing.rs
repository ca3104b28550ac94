//! The one stage that takes the blocks one after another: it checks the graph, and places the tasks.

use super::Halt;
use super::pinning::Pinned;
use crate::Client;
use crate::task::Owned;
use futures::future::OptionFuture;
use std::collections::BTreeSet;
use tablestack_jobfile::plan::{Parsed, Placed, Planner};
use tablestack_protocol::Name;
use tablestack_protocol::workforce::Workforce;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

/// So many blocks are checked before any of them is sent, if they are at hand. So a small invalid job starts nothing.
const CHECKED_TOGETHER: usize = 8;

/// Returns the number of tasks in the file. With a `client`, a resource is a flaw if no worker has it, and none had it
/// when the submission began. A paced file may take hours, and a worker may be restarting just when its line comes.
pub(super) async fn place(
    runtime: Handle,
    client: Option<Client>,
    mut planner: Planner,
    mut pinned: mpsc::UnboundedReceiver<Pinned>,
    placed: mpsc::Sender<Placed>,
) -> Result<u64, Halt> {
    let (mut batch, mut ready, mut tasks) = (Vec::new(), Vec::new(), None);
    let (mut known, mut at_first, mut blocks) = (Workforce::default().resources(), None, 0u64);
    while tasks.is_none() && pinned.recv_many(&mut batch, CHECKED_TOGETHER).await > 0 {
        for next in batch.drain(..) {
            match next {
                Pinned::Block(mut block, advice, _ahead) => {
                    if let Some(client) = client.clone().filter(|_| blocks == 1) {
                        let _entered = runtime.enter();
                        at_first = Some(Owned::spawn(async move { client.jobs().workforce().await }));
                    }
                    blocks += 1;
                    if let Some(client) = client.as_ref().filter(|_| block.check_resources(&known).is_err()) {
                        if let Some(Ok(workforce)) = OptionFuture::from(at_first.take()).await {
                            known.extend(workforce.resources());
                        }
                        let asking = runtime.spawn(find_resources(client.clone(), block, known));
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

/// Adds the resources that the workers have to the `known` ones, and gives the block back. It needs the runtime, which
/// this stage's thread lacks.
async fn find_resources(
    client: Client,
    block: Box<Parsed>,
    mut known: BTreeSet<Name>,
) -> crate::Result<(Box<Parsed>, BTreeSet<Name>)> {
    let suffice = |all: &Workforce| block.check_resources(&(&known | &all.resources())).is_ok();
    let workforce = client.jobs().await_workforce(suffice).await?;
    known.extend(workforce.resources());
    Ok((block, known))
}
