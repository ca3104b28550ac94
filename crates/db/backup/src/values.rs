//! Copying the blobs and blocks that one partition's snapshot names. They are read as any client reads them.

use crate::context::{Cluster, Progress};
use crate::error::{At, Result};
use crate::folder::{Earlier, Index};
use crate::packs::{PackReader, Value};
use crate::pins::Pins;
use crate::rows::{Copier, Lists};
use bytes::Bytes;
use futures::{StreamExt, stream};
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_driver::task::Owned;
use tablestack_driver::{Driver, Error};
use tablestack_wire::backup::{LocatePlace, Pinned, Saved};
use tablestack_wire::content::Extent;
use tablestack_wire::limits::BLOCK_BYTES;
use tablestack_wire::volumes::{Located, Place};
use tablestack_wire::{PartitionId, Refusal};
use tokio::sync::OnceCell;

const FETCHES_AT_ONCE: usize = 2;
const BLOCKS_AT_ONCE: usize = 16;

/// The extents that were asked for, each with its bytes, unless no node has them.
type Fetched = Result<Vec<(Extent, Option<Bytes>)>, Error>;

pub struct Values<'a> {
    pub cluster: &'a Cluster,
    pub progress: &'a dyn Progress,
    pub pins: &'a Pins<'a>,
    pub pinned: Pinned,
    pub copier: &'a mut Copier,
    /// Whether what the folder has already is read back, and copied again if it is damaged.
    pub rereads: bool,
    pub lost: u64,
}

impl Values<'_> {
    /// Returns an index that lacks only the pages.
    pub fn copy(&mut self, lists: Lists, earlier: &Earlier) -> Result<Index> {
        let (mut index, folder) = (Index::default(), self.copier.folder.clone());
        for frame in lists.read().at(&folder)? {
            match frame.at(&folder)? {
                Saved::Blobs(extents) => self.copy_blobs(extents, earlier, &mut index.blobs)?,
                Saved::Blocks(places) => self.copy_blocks(places, earlier, &mut index)?,
                _ => {}
            }
        }
        index.blobs.sort_unstable_by_key(|blob| blob.extent);
        index.blocks.sort_unstable_by_key(|block| block.extent);
        Ok(index)
    }

    /// A cluster whose folders have gone back to copies gives out the same addresses again, and a CRC does not tell all
    /// values apart. So every blob is fetched, and the folder's is reused only if it has those bytes, or the last ones.
    fn copy_blobs(&mut self, extents: Vec<Extent>, earlier: &Earlier, into: &mut Vec<Value>) -> Result<()> {
        let mut bytes = 0;
        let batches = extents.split_inclusive(|extent| {
            bytes += extent.len as usize;
            bytes >= BLOCK_BYTES && std::mem::take(&mut bytes) > 0
        });
        let (driver, partition) = (&self.cluster.driver, self.copier.partition);
        self.keep(
            batches.map(|batch| fetch(driver.clone(), partition, batch.into())),
            FETCHES_AT_ONCE,
            (&earlier.index.blobs, &earlier.dense),
            into,
        )
    }

    fn copy_blocks(&mut self, places: Vec<Place>, earlier: &Earlier, into: &mut Index) -> Result<()> {
        let (mut packs, mut reads) = (PackReader::new(&self.copier.folder), Vec::new());
        for blocks in places.chunk_by(|one, next| one.volume == next.volume) {
            let (volume, reader) = (blocks[0].volume, Arc::new(VolumeReader::new(self.cluster)));
            into.locks.insert(volume.serial, volume.lock);
            let is_known = earlier.index.locks.get(&volume.serial) == Some(&volume.lock);
            let known = if is_known { &earlier.index.blocks[..] } else { &[] };
            for &place in blocks {
                let (extent, reader) = (Extent::from(place), reader.clone());
                match self.reuse(extent, known, &earlier.dense, &mut packs)? {
                    Some(value) => into.blocks.push(value),
                    None => reads.push(async move { Ok(vec![(extent, if_any(reader.read(place).await)?)]) }),
                }
            }
        }
        self.keep(reads.into_iter(), BLOCKS_AT_ONCE, (&[], &earlier.dense), &mut into.blocks)
    }

    /// Finds a block that an earlier backup has copied, and moves it if its pack is not among the `dense` ones.
    ///
    /// The cluster is never asked for what the folder has intact, since the folder may have the last copy.
    fn reuse(
        &mut self,
        extent: Extent,
        known: &[Value],
        dense: &BTreeSet<u32>,
        packs: &mut PackReader,
    ) -> Result<Option<Value>> {
        let Ok(at) = known.binary_search_by_key(&extent, |value| value.extent) else { return Ok(None) };
        let mut value = known[at];
        let moves = !dense.contains(&value.location.pack);
        if moves || self.rereads {
            let Ok(bytes) = packs.value(&value) else { return Ok(None) };
            if moves {
                value.location = self.copier.packs.append(&bytes)?;
            }
        }
        self.progress.advance(extent.len.into());
        Ok(Some(value))
    }

    /// Runs so many `reads` at once, and writes what they bring, unless it is `known`.
    /// Each is a task, so none waits for this thread's disk.
    fn keep(
        &mut self,
        reads: impl Iterator<Item = impl Future<Output = Fetched> + Send + 'static>,
        at_once: usize,
        (known, dense): (&[Value], &BTreeSet<u32>),
        into: &mut Vec<Value>,
    ) -> Result<()> {
        let mut packs = PackReader::new(&self.copier.folder);
        self.cluster.wait(async {
            let mut reads = stream::iter(reads).map(Owned::spawn).buffered(at_once);
            while let Some(fetched) = reads.next().await {
                let mut bytes_read = 0;
                for (extent, bytes) in fetched? {
                    bytes_read += u64::from(extent.len);
                    let found = known.binary_search_by_key(&extent, |value| value.extent).ok();
                    let earlier = found.and_then(|at| Some((known[at], packs.value(&known[at]).ok()?)));
                    let earlier = earlier.filter(|(_, old)| bytes.as_ref().is_none_or(|new| new == old));
                    if let Some((value, _)) =
                        earlier.as_ref().filter(|(it, _)| dense.contains(&it.location.pack))
                    {
                        into.push(*value);
                    } else if let Some(bytes) = bytes.or(earlier.map(|(_, old)| old)) {
                        into.push(Value { extent, location: self.copier.packs.append(&bytes)? });
                    } else {
                        // If the pin has held, the bytes were not freed: the cluster has lost them.
                        self.pins.confirm(self.copier.partition, self.pinned).await?;
                        self.lost += 1;
                    }
                }
                self.progress.advance(bytes_read);
            }
            Ok(())
        })
    }
}

async fn fetch(driver: Driver, partition: PartitionId, extents: Vec<Extent>) -> Fetched {
    let (mut fetched, mut wanted) = (Vec::new(), vec![&extents[..]]);
    while let Some(batch) = wanted.pop() {
        match (if_any(driver.fetch(partition, batch).await)?, batch) {
            (Some(all), _) => fetched.extend(batch.iter().copied().zip(all.into_iter().map(Some))),
            (None, &[lost]) => fetched.push((lost, None)),
            // One missing blob fails its whole batch, so the halves are tried.
            (None, _) => wanted.extend(batch.chunks(batch.len().div_ceil(2))),
        }
    }
    Ok(fetched)
}

fn if_any<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::Refused(Refusal::NoBytes)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Reads the blocks of one volume, which share a lookup of its holders.
struct VolumeReader {
    driver: Driver,
    located: OnceCell<Located>,
}

impl VolumeReader {
    fn new(cluster: &Cluster) -> VolumeReader {
        VolumeReader { driver: cluster.driver.clone(), located: OnceCell::new() }
    }

    async fn read(&self, place: Place) -> Result<Bytes, Error> {
        let located =
            self.located.get_or_try_init(|| self.driver.read(place.volume.owner, LocatePlace(place)));
        self.driver.read_place(place, located.await?).await
    }
}
