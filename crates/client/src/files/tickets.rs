//! Living with [teams' directories](tablestack_protocol::teams).
//!
//! A client gets a [ticket](tablestack_protocol::tickets) with each node that it looks up, and its driver shows that by
//! itself. A ticket is missing only if the lookup came before a team got a directory, or very long ago.

use super::Files;
use crate::Result;
use bytes::Bytes;
use std::time::Duration;
use tablestack_protocol::files::{FileOp, Node, Transact};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::teams::Bar;
use tablestack_protocol::unix::{Attributes, Unix};
use tablestack_protocol::{Inode, PartitionId, Path, Stamp, path};

/// The stores hear of a new directory one by one, and until then one may give tickets that another does not take.
const PAUSES_MS: [u64; 6] = [0, 10, 50, 200, 500, 1000];

impl Files<'_> {
    /// Repeats a request that lacks a ticket, after it has looked up the path that gives that.
    pub async fn with_ticket<T, F>(self, path: Option<&Path>, request: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut pauses = PAUSES_MS.into_iter().map(Duration::from_millis);
        loop {
            let outcome = request().await;
            let lacks_ticket = outcome.as_ref().is_err_and(|error| error.bar() == Some(&Bar::NoTicket));
            let Some((path, pause)) = path.filter(|_| lacks_ticket).zip(pauses.next()) else {
                return outcome;
            };
            drop(outcome);
            tokio::time::sleep(pause).await;
            Box::pin(self.stat(path)).await?;
        }
    }

    /// Runs a transaction whose steps may name the directory of `near` by its inode.
    pub(super) async fn run_near(
        self,
        partition: PartitionId,
        near: &Path,
        ops: Vec<FileOp>,
        blob: Bytes,
    ) -> Result<Vec<Option<Node>>> {
        if !ops.iter().any(|op| matches!(op, FileOp::Peek { .. } | FileOp::InDirectory(_))) {
            return self.0.call_with(partition, Transact { ops }, blob).await;
        }
        let directory = path::split(near.as_str()).and_then(|(it, _)| Path::of_any_length(it).ok());
        let run = || self.0.call_with(partition, Transact { ops: ops.clone() }, blob.clone());
        self.with_ticket(directory.as_ref(), run).await
    }
}

/// What stands for a name in the root whose node the stores do not tell: a directory that nobody may enter.
pub fn closed_directory(name: &str) -> Node {
    let inode = Inode::new(Inode::ROOT.maker(), 1 << 47 | stable_hash(name) >> 17);
    let attributes = Attributes { mode: Some(0), ..Attributes::default() };
    Node { inode, ..Node::ROOT }.with_unix(Unix { attributes, ..Unix::default() }, Stamp::default())
}
