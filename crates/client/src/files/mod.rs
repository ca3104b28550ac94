//! The cluster's files and directories.
//!
//! Every change to names is one transaction, which any work partition can run. The client picks the
//! partition by the directory's path, so a directory is made where its names will later be used.

mod list;
pub mod local_file;
mod read;
mod steady_file;
mod tickets;
mod together;
mod transact;
mod write;

pub use list::Entry;
pub use read::{File, Run, Tail, Unreadable};
pub use steady_file::SteadyFile;
pub use tickets::closed_directory;
pub use together::Transaction;
pub use transact::Staged;
pub use write::WriteOptions;

use crate::{Client, Error, Result};
use bytes::Bytes;
use futures::TryStreamExt;
use std::io;
use tablestack_protocol::cluster::{ClusterMap, PartitionKind};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, FileOp, Node, Transact};
use tablestack_protocol::{Inode, PartitionId, Path, ids, path};
use tokio_util::io::StreamReader;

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
        let nodes = self.run(self.near(path).await, stat, Bytes::new()).await.map_err(Error::harmless)?;
        nodes
            .into_iter()
            .flatten()
            .next()
            .ok_or_else(|| Error::refused(FileError::NotFound(path.to_string())))
    }

    /// Makes a directory and its missing parents. With `existing_ok`, it may be there already.
    pub async fn make_directory(self, path: &Path, existing_ok: bool) -> Result<()> {
        let make = FileOp::MakeDirectory { path: path.clone(), existing_ok };
        self.run(self.within(path.as_str()).await, make, Bytes::new()).await.map(drop)
    }

    /// Moves a file or directory atomically. With `replace`, a file may take another's place.
    pub async fn rename(self, from: &Path, to: &Path, replace: bool) -> Result<()> {
        let rename = FileOp::Rename { from: from.clone(), to: to.clone(), replace };
        self.run(self.near(to).await, rename, Bytes::new()).await.map(drop)
    }

    /// Copies a file, which was last seen as `node`. The copy shares its bytes, unless they are stored as in format 11,
    /// the cluster is being upgraded, or the file is replaced meanwhile.
    pub async fn copy(self, from: &Path, node: Node, to: &Path, replace: bool) -> Result<()> {
        let owner = match node.into_bytes(from.as_str()).map_err(Error::refused)? {
            Content::Empty => Some(self.near(to).await),
            Content::Small { partition, .. } => Some(partition),
            Content::Large(striped) => striped.hint.as_ref().and(striped.stripes.first().copied()),
        };
        let can_share = self.0.recent_map().await.format().has::<14>();
        if let Some(owner) = owner.filter(|_| can_share) {
            let copy = FileOp::Copy { from: from.clone(), to: to.clone(), replace };
            match self.run(owner, copy, Bytes::new()).await {
                Err(error) if matches!(error.named(), Some(FileError::Changed(_))) => {}
                outcome => return outcome.map(drop),
            }
        }
        let file = self.open(from).await?;
        let source = Box::pin(file.stream(0..u64::MAX).map_err(io::Error::other));
        let options = WriteOptions { replace, expected_size: Some(file.size()) };
        self.write(to, StreamReader::new(source), options).await.map(drop)
    }

    /// Deletes a file, or with `recursive` a directory and all that it holds, atomically.
    pub async fn delete(self, path: &Path, recursive: bool) -> Result<()> {
        self.run(self.near(path).await, FileOp::Delete { path: path.clone(), recursive }, Bytes::new())
            .await
            .map(drop)
    }

    async fn run(self, partition: PartitionId, op: FileOp, blob: Bytes) -> Result<Vec<Option<Node>>> {
        self.0.call_with(partition, Transact { ops: vec![op] }, blob).await
    }

    /// The partition that most likely holds this name.
    async fn near(self, path: &Path) -> PartitionId {
        self.within(path::split(path.as_str()).map_or("", |(parent, _)| parent)).await
    }

    async fn within(self, directory: &str) -> PartitionId {
        partition_for(&*self.0.recent_map().await, directory)
    }
}

/// The partition that most likely holds this directory's names. If that is down, another stands in, which serves unless
/// the names really are there.
fn partition_for(map: &ClusterMap, directory: &str) -> PartitionId {
    let pick = |among: &[PartitionId]| among[(ids::stable_hash(directory) % among.len() as u64) as usize];
    let work: Vec<_> = map.in_use().collect();
    if work.is_empty() {
        return Inode::ROOT.maker();
    }
    let usual = if matches!(directory, "" | "/") { Inode::ROOT.maker() } else { pick(&work) };
    let fit = map.fit_for_new_work(PartitionKind::Work);
    if fit.contains(&usual) { usual } else { pick(&fit) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_protocol::NodeId;
    use tablestack_protocol::cluster::{Health, Store};

    #[test]
    fn calls_keep_off_a_partition_that_is_down_and_otherwise_stay_where_they_were() {
        let stores = (1..=6).map(|node| Store::new(NodeId(node), &format!("store{node}"), "")).collect();
        let mut map = ClusterMap::bootstrap(stores, 3, 6, 0);
        map.stores.values_mut().for_each(|store| store.health = Health::Up);
        let choices = |map: &ClusterMap| -> Vec<_> {
            (0..100).map(|number| partition_for(map, &format!("/d{number}"))).collect()
        };
        let before = choices(&map);
        for node in &map.partitions[&before[0]].replicas[..2] {
            map.stores.get_mut(node).unwrap().health = Health::Silent;
        }
        let fit = map.fit_for_new_work(PartitionKind::Work);
        assert!(!fit.contains(&before[0]));
        for (before, after) in before.into_iter().zip(choices(&map)) {
            assert!(fit.contains(&after) && (after == before || !fit.contains(&before)));
        }
    }
}
