//! Copying one partition's snapshot from its leader.
//!
//! A snapshot costs its store memory for as long as it is held. So all partitions are copied at once, and the lists of
//! their blobs and blocks wait in a file until their turn comes.

use crate::context::{Cluster, Progress};
use crate::error::{At, Error, Result};
use crate::packs::{Hash, PackReader, PackWriter, Page};
use std::collections::HashMap;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use tablestack_net::{Connection, Service};
use tablestack_wire::backup::{Head, Saved, Transfer};
use tablestack_wire::{Epoch, NodeId, PartitionId, Refusal, codec};
use tokio::time::timeout;

/// One partition's part of the folder. It outlasts a snapshot that fails, so the next need not write the same pages.
pub struct Copier {
    pub partition: PartitionId,
    pub folder: PathBuf,
    pub packs: PackWriter,
    /// Each with whether it must be read back before it is used.
    known: HashMap<Hash, (Page, bool)>,
}

pub struct Snapshot {
    pub head: Head,
    pub pages: Vec<Page>,
    pub lists: Lists,
    /// The size of its blobs and blocks.
    pub value_bytes: u64,
    /// Those that are on no list, since an unsafe recovery has lost them.
    pub lost_values: u64,
}

/// The frames that list a snapshot's blobs and blocks, in a file without a name.
pub struct Lists {
    file: File,
    lengths: Vec<usize>,
}

impl Lists {
    fn push(&mut self, frame: &Saved) -> io::Result<()> {
        let encoded = codec::encode_versioned(frame);
        self.lengths.push(encoded.len());
        self.file.write_all(&encoded)
    }

    pub fn read(mut self) -> io::Result<impl Iterator<Item = io::Result<Saved>>> {
        self.file.rewind()?;
        Ok(self.lengths.into_iter().map(move |len| {
            let mut encoded = vec![0; len];
            self.file.read_exact(&mut encoded)?;
            codec::decode_versioned(&encoded).map_err(io::Error::other)
        }))
    }
}

impl Copier {
    pub fn new(partition: PartitionId, folder: &Path, packs: PackWriter, pages: &[Page]) -> Copier {
        let known = pages.iter().map(|&page| (page.hash, (page, true))).collect();
        Copier { partition, folder: folder.into(), packs, known }
    }

    pub fn unavailable(&self, cause: impl Display) -> Error {
        tablestack_driver::Error::Unavailable { partition: self.partition, cause: cause.to_string() }.into()
    }

    pub fn copy_snapshot(
        &mut self,
        cluster: &Cluster,
        epoch: Epoch,
        progress: &dyn Progress,
    ) -> Result<Snapshot> {
        let (mut connection, head) = cluster.wait(self.find_snapshot(cluster, epoch))?;
        let lists =
            Lists { file: tempfile::tempfile_in(&self.folder).at(&self.folder)?, lengths: Vec::new() };
        let mut snapshot = Snapshot { head, pages: Vec::new(), lists, value_bytes: 0, lost_values: 0 };
        let mut earlier = PackReader::new(&self.folder);
        loop {
            let frame =
                cluster.wait(receive(cluster, &mut connection)).map_err(|why| self.unavailable(why))?;
            snapshot.value_bytes += match &frame {
                Saved::Page(bytes) => {
                    snapshot.pages.push(self.keep_page(bytes, &mut earlier)?);
                    progress.advance(bytes.len() as u64);
                    continue;
                }
                Saved::Blobs(extents) => extents.iter().map(|extent| u64::from(extent.len)).sum::<u64>(),
                Saved::Blocks(places) => places.iter().map(|place| u64::from(place.span.len)).sum(),
                Saved::Lost(count) => {
                    snapshot.lost_values = *count;
                    continue;
                }
                Saved::End => return Ok(snapshot),
                Saved::Refused(refusal) => return Err(self.unavailable(refusal)),
                Saved::Head(_) => return Err(self.unavailable("its snapshot begins twice")),
            };
            snapshot.lists.push(&frame).at(&self.folder)?;
        }
    }

    fn keep_page(&mut self, bytes: &[u8], earlier: &mut PackReader) -> Result<Page> {
        let hash = blake3::hash(bytes).into();
        let page = match self.known.get(&hash) {
            Some(&(page, is_doubted)) if !is_doubted || earlier.page(&page).is_ok() => page,
            _ => Page { hash, len: bytes.len() as u32, location: self.packs.append(bytes)? },
        };
        self.known.insert(hash, (page, false));
        Ok(page)
    }

    /// Asks all replicas at once, since a snapshot that nobody holds expires in seconds. Only the leader has it.
    async fn find_snapshot(&self, cluster: &Cluster, epoch: Epoch) -> Result<(Connection, Head)> {
        use futures::stream::{FuturesUnordered, StreamExt};
        let (map, partition) = (cluster.driver.recent_map().await, self.partition);
        let ask = async |node: &NodeId| {
            let connecting = cluster.connector.connect_to(&map.stores[node].address, Service::Backup);
            let mut connection = connecting.await.map_err(|why| why.to_string())?;
            let request = Transfer::Snapshot { partition, epoch };
            connection.writer.send(&request).await.map_err(|why| why.to_string())?;
            receive(cluster, &mut connection).await.map(|first| (connection, first))
        };
        let mut answers = FuturesUnordered::from_iter(map.partitions[&partition].replicas.iter().map(ask));
        let mut cause = "it has no leader".to_owned();
        while let Some(answer) = answers.next().await {
            match answer {
                Ok((connection, Saved::Head(head))) => return Ok((connection, head)),
                Ok((_, Saved::Refused(Refusal::NotLeader { .. }))) => {}
                Ok((_, Saved::Refused(refusal))) => return Err(self.unavailable(refusal)),
                Ok(_) => cause = "its snapshot has no head".into(),
                Err(why) => cause = why,
            }
        }
        Err(self.unavailable(cause))
    }
}

async fn receive(cluster: &Cluster, connection: &mut Connection) -> Result<Saved, String> {
    let frame = timeout(cluster.driver.timeout() / 2, connection.reader.receive()).await;
    frame.map_err(|_| "its store has fallen silent")?.map_err(|why| why.to_string())
}
