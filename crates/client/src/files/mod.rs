//! The cluster's files and directories.
//!
//! Every change to names is one transaction, which any work partition can run. The client picks the
//! partition by the directory's path, so a directory is made where its names will later be used.

mod list;
mod read;
mod together;
mod transact;
mod write;

pub use list::Entry;
pub use read::{File, Unreadable};
pub use together::Transaction;
pub use transact::Staged;
pub use write::WriteOptions;

use crate::{Client, Error, Result};
use bytes::Bytes;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::files::{FileError, FileOp, Node, Transact};
use tablestack_protocol::{Inode, PartitionId, Path, ids, path};

/// How many blocks of one file are in flight at a time.
const WINDOW: usize = 16;

#[derive(Clone, Copy)]
pub struct Files<'a>(&'a Client);

impl Client {
    pub fn files(&self) -> Files<'_> {
        Files(self)
    }
}

impl Files<'_> {
    pub async fn stat(self, path: &Path) -> Result<Node> {
        let stat = FileOp::Stat { path: path.clone() };
        let nodes = self.run(self.near(path), stat, Bytes::new()).await.map_err(Error::harmless)?;
        nodes
            .into_iter()
            .flatten()
            .next()
            .ok_or_else(|| Error::refused(FileError::NotFound(path.to_string())))
    }

    /// Makes a directory and its missing parents. With `existing_ok`, it may be there already.
    pub async fn make_directory(self, path: &Path, existing_ok: bool) -> Result<()> {
        let make = FileOp::MakeDirectory { path: path.clone(), existing_ok };
        self.run(self.within(path.as_str()), make, Bytes::new()).await.map(drop)
    }

    /// Moves a file or directory atomically. With `replace`, a file may take another's place.
    pub async fn rename(self, from: &Path, to: &Path, replace: bool) -> Result<()> {
        let rename = FileOp::Rename { from: from.clone(), to: to.clone(), replace };
        self.run(self.near(to), rename, Bytes::new()).await.map(drop)
    }

    /// Deletes a file, or with `recursive` a directory and all that it holds, atomically.
    pub async fn delete(self, path: &Path, recursive: bool) -> Result<()> {
        self.run(self.near(path), FileOp::Delete { path: path.clone(), recursive }, Bytes::new())
            .await
            .map(drop)
    }

    async fn run(self, partition: PartitionId, op: FileOp, blob: Bytes) -> Result<Vec<Option<Node>>> {
        self.0.call_with(partition, Transact { ops: vec![op] }, blob).await
    }

    /// The partition that most likely holds this name.
    fn near(self, path: &Path) -> PartitionId {
        self.within(path::split(path.as_str()).map_or("", |(parent, _)| parent))
    }

    /// The partition that most likely holds this directory's names.
    fn within(self, directory: &str) -> PartitionId {
        let work: Vec<_> = self.0.map().of_kind(PartitionKind::Work).collect();
        match directory {
            "" | "/" => Inode::ROOT.maker(),
            _ if work.is_empty() => Inode::ROOT.maker(),
            _ => work[(ids::stable_hash(directory) % work.len() as u64) as usize],
        }
    }
}
