//! What the two ends of a transfer say, and the connection that they say it on.

use crate::disk::PageHash;
use crate::error::StoreError;
use crate::node::Node;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_net::{Connection, FrameError};
use tablestack_tables::LoadError;
use tablestack_wire::Refusal;
use tablestack_wire::content::{Address, Extent};
use tablestack_wire::roles::Credential;

/// A stream that makes no progress for this long is given up.
const STALL: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The receiver is alive, and has no room yet.
    Wait,
    Pages,
    /// Asks for these extents, which are in order of address.
    Extents(Vec<Extent>),
    /// The replica has the checkpoint, or another leader's.
    Done,
    /// Answers [`Piece::Hashes`], and says for each of those pages whether it must be sent.
    Lacks(Vec<bool>),
}

#[derive(Serialize, Deserialize)]
pub enum Piece {
    Page(Bytes),
    BlobLog(Address, Bytes),
    /// This extent is damaged at the sender.
    Lacking(Extent),
    /// Ends the answer to one request.
    End,
    /// The next pages of the checkpoint.
    Hashes(Vec<PageHash>),
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Stream(String),
    #[error("the disk here has no room for {} MiB more; give it more, or delete files", .0.div_ceil(1 << 20))]
    NoRoom(u64),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error(transparent)]
    Disk(#[from] StoreError),
}

/// A connection for a thread that may block.
pub struct Stream<'a> {
    pub node: &'a Node,
    pub connection: Connection,
}

impl Stream<'_> {
    pub fn flush(&mut self) -> Result<(), Failure> {
        wait(self.node, self.connection.peer, self.connection.writer.flush())
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<(), Failure> {
        self.connection.writer.push(message)?;
        self.flush()
    }

    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Failure> {
        wait(self.node, self.connection.peer, self.connection.reader.receive())
    }
}

/// A transfer has a thread of its own, where no port can end it. So each step watches for a revocation itself.
fn wait<T>(
    node: &Node,
    peer: Credential,
    step: impl Future<Output = Result<T, FrameError>>,
) -> Result<T, Failure> {
    let refused = |refusal: Refusal| Failure::Stream(refusal.to_string());
    let step = node.gate.admit(peer).map_err(refused)?.while_valid(step);
    let outcome = node.runtime.block_on(async { tokio::time::timeout(STALL, step).await });
    let outcome = outcome.map_err(|_| Failure::Stream("it has stalled".into()))?;
    Ok(outcome.ok_or_else(|| refused(Refusal::Revoked(peer)))??)
}
