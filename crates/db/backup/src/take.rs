//! Taking a backup.

use crate::context::{Cluster, Progress, in_parallel};
use crate::error::{At, Error, Result};
use crate::folder::{Contents, Earlier, Folder, Index, Manifest, Part, cluster_of};
use crate::packs::{PackWriter, Value};
use crate::pins::Pins;
use crate::precedent::{Precedent, Replaces};
use crate::rows::{Copier, Snapshot};
use crate::values::Values;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};
use tablestack_net::private;
use tablestack_wire::PartitionId;
use tablestack_wire::backup::{OpenBackupEpoch, Pinned};
use tablestack_wire::cluster::{ClusterMap, GetMap};

/// So many partitions' values are copied at once.
const PARTITIONS_AT_ONCE: usize = 4;
const BETWEEN_SNAPSHOTS: Duration = Duration::from_millis(200);

pub struct Taken {
    pub contents: Contents,
    /// The bytes that the folder did not have yet.
    pub written_bytes: u64,
}

/// Brings the backup in `path` up to date. Rows that are damaged there are copied again, and with `rereads` values too.
pub fn back_up(
    cluster: &Cluster,
    path: &Path,
    replaces: Replaces,
    rereads: bool,
    progress: &dyn Progress,
) -> Result<Taken> {
    let pins = Pins::new(cluster);
    // Whoever may not take a backup is refused here, before the folder is made.
    pins.take()?;
    let folder = Folder::for_writing(path)?;
    copy_all(cluster, &pins, &folder, path, replaces, rereads, progress).inspect_err(|error| {
        // What has been copied is otherwise kept for the next backup, but here it would leave that one no room.
        if matches!(error, Error::Disk { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded)) {
            let _ = folder.drop_unfinished(cluster.driver.map().partitions.keys().copied());
        }
    })
}

fn copy_all(
    cluster: &Cluster,
    pins: &Pins,
    folder: &Folder,
    path: &Path,
    replaces: Replaces,
    rereads: bool,
    progress: &dyn Progress,
) -> Result<Taken> {
    let map = cluster.wait(cluster.driver.read(PartitionId::MAP, GetMap))?;
    let earlier = earlier_backup(folder, path, &map)?;
    let precedent = match replaces {
        Replaces::WhatTheFolderHas => {
            earlier.as_ref().map(|it| Precedent::of(path.display().to_string(), it))
        }
        Replaces::Elsewhere(precedent) => precedent,
    };
    let make_way = |map: &ClusterMap, lost| precedent.iter().try_for_each(|it| it.give_way(map, lost));
    make_way(&map, 0)?;
    let earlier = earlier.map(|it| it.parts).unwrap_or_default();
    let mut copiers = prepare(folder, &map, &earlier)?;
    let (map, snapshots) = insist(cluster, || copy_rows(cluster, pins, &mut copiers, progress))?;
    for (copier, (snapshot, _)) in copiers.iter().zip(&snapshots) {
        pins.narrow(copier.partition, snapshot.head.bounds);
    }

    progress.begin("copying files", Some(snapshots.iter().map(|(snapshot, _)| snapshot.value_bytes).sum()));
    let copy = |(copier, (snapshot, pinned)): (&mut Copier, (Snapshot, Pinned))| {
        let partition = copier.partition;
        let values = Values { cluster, progress, pins, pinned, copier, rereads, lost: snapshot.lost_values };
        let (part, files) = finish_part(folder, cluster_of(&map), values, snapshot)?;
        // The map partition's pin stays to the end, so that the cluster can tell of a backup that has died.
        if partition != PartitionId::MAP {
            pins.end(&[partition]);
        }
        Ok(((partition, part), (partition, files)))
    };
    let finished = in_parallel(copiers.iter_mut().zip(snapshots), PARTITIONS_AT_ONCE, copy)?;
    let (parts, files): (_, Vec<_>) = finished.into_iter().unzip();

    let manifest = Manifest { map, parts, authority: Some(cluster.connector.cluster().into()) };
    // What has been copied stays, for the next try.
    let way = make_way(&manifest.map, manifest.contents().lost_values);
    let keeps_earlier = way.is_err();
    if !keeps_earlier {
        folder.write_manifest(&manifest)?;
    }
    for (partition, kept) in &files {
        let last_earlier = earlier.get(partition).filter(|_| keeps_earlier).map_or(0, |part| part.index);
        folder.keep_only(*partition, |number| number <= last_earlier || kept.contains(&number))?;
    }
    way?;
    let written_bytes = copiers.iter().map(|copier| copier.packs.written_bytes).sum();
    Ok(Taken { contents: manifest.contents(), written_bytes })
}

/// The folder's finished backup, if it has one.
fn earlier_backup(folder: &Folder, path: &Path, map: &ClusterMap) -> Result<Option<Manifest>> {
    match folder.manifest() {
        Ok(earlier) if cluster_of(&earlier.map) != cluster_of(map) => Err(Error::OtherCluster(path.into())),
        Err(Error::Unfinished(_)) => Ok(None),
        Err(Error::Damaged { .. }) if folder.is_of(cluster_of(map))? => Ok(None),
        earlier => earlier.map(Some),
    }
}

fn prepare(folder: &Folder, map: &ClusterMap, earlier: &BTreeMap<PartitionId, Part>) -> Result<Vec<Copier>> {
    in_parallel(map.partitions.keys(), PARTITIONS_AT_ONCE, |&partition| {
        let own = folder.of(partition);
        private::create_folder(&own).at(&own)?;
        // No new file may take the number of one that the manifest names, even if that one has gone missing.
        let finished = earlier.get(&partition).map_or(0, |part| part.index);
        let packs = PackWriter::new(&own, finished)?;
        folder.drop_unindexed(partition, finished)?;
        let Earlier { mut index, dense } = folder.reusable(partition, cluster_of(map))?;
        index.pages.retain(|page| dense.contains(&page.location.pack));
        Ok(Copier::new(partition, &own, packs, &index.pages))
    })
}

/// An election loses a partition's snapshot, and all partitions must then begin again.
fn insist<T>(cluster: &Cluster, mut work: impl FnMut() -> Result<T>) -> Result<T> {
    let mut failed_at = None;
    loop {
        match work() {
            Err(error)
                if error.is_unavailable()
                    && failed_at.get_or_insert_with(Instant::now).elapsed() < cluster.driver.timeout() =>
            {
                thread::sleep(BETWEEN_SNAPSHOTS)
            }
            outcome => return outcome,
        }
    }
}

/// Copies one global snapshot.
fn copy_rows(
    cluster: &Cluster,
    pins: &Pins,
    copiers: &mut [Copier],
    progress: &dyn Progress,
) -> Result<(ClusterMap, Vec<(Snapshot, Pinned)>)> {
    progress.begin("copying rows", None);
    let pinned = pins.take()?;
    let opened = cluster.wait(cluster.driver.call(PartitionId::MAP, OpenBackupEpoch));
    let epoch = opened.map_err(tablestack_driver::Error::harmless)?;
    let map = cluster.wait(cluster.driver.read(PartitionId::MAP, GetMap))?;
    let snapshots = in_parallel(copiers, usize::MAX, |copier| {
        let (snapshot, pinned) = (copier.copy_snapshot(cluster, epoch, progress)?, pinned[&copier.partition]);
        if snapshot.head.unsure_saves != pinned.unsure_saves {
            return Err(copier.unavailable("a client saved there without hearing partition 0"));
        }
        if snapshot.head.unsafe_recoveries != map.partitions[&copier.partition].unsafe_recoveries {
            return Err(copier.unavailable("it is having an unsafe recovery"));
        }
        Ok((snapshot, pinned))
    })?;
    Ok((map, snapshots))
}

/// Copies a snapshot's values, and writes its index. Also returns the numbers of the files that the part needs.
fn finish_part(
    folder: &Folder,
    cluster: u64,
    mut values: Values,
    Snapshot { head, pages, lists, .. }: Snapshot,
) -> Result<(Part, BTreeSet<u32>)> {
    let partition = values.copier.partition;
    // Pages are replaced far sooner than values, so the two share no pack.
    values.copier.packs.close()?;
    let index = Index { cluster, pages, ..values.copy(lists, &folder.reusable(partition, cluster)?)? };
    let number = values.copier.packs.close()?;
    let hash = folder.write_index(partition, number, &index)?;
    let bytes = |values: &[Value]| values.iter().map(|value| u64::from(value.extent.len)).sum();
    let contents = Contents {
        taken_at: head.time,
        page_bytes: index.pages.iter().map(|page| u64::from(page.len)).sum(),
        blob_bytes: bytes(&index.blobs),
        block_bytes: bytes(&index.blocks),
        lost_values: values.lost,
    };
    Ok((
        Part { head, index: number, hash, contents },
        index.used_bytes().into_keys().chain([number]).collect(),
    ))
}
