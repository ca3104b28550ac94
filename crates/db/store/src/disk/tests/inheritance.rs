use super::files;
use super::folder::map;
use super::recovery::{Disk, LARGE, SMALL, content};
use crate::disk::{Layout, StoreDisk, hand_over_bulk_segments};
use std::fs;
use std::path::{Path, PathBuf};
use tablestack_replica::Entry;
use tablestack_wire::PartitionId;

const BULK: PartitionId = PartitionId(2);

/// Returns the one volume.
fn hand_over(disk: &Disk, volumes: &Path) -> PathBuf {
    let (layout, volume) = (Layout { replica_threads: vec![vec![BULK]] }, volumes.join("new/volume"));
    let store = StoreDisk::open(&disk.folder, &layout, &map(3, 1)).unwrap();
    hand_over_bulk_segments(&disk.folder, &store.log, &map(3, 1), |_, _| volume.clone()).unwrap();
    assert_eq!(files(&disk.folder.blob_log(BULK), ".segment"), [] as [PathBuf; 0]);
    volume
}

#[test]
fn the_holder_gets_every_block_however_often_the_store_starts() {
    let (sizes, volumes) = ([SMALL, LARGE, SMALL], tempfile::tempdir().unwrap());
    let disk = Disk::of(BULK, &sizes, 1);
    // A power cut has taken the last block, which only the log had synced.
    let segment = files(&disk.folder.blob_log(BULK), ".segment").remove(0);
    fs::File::options().write(true).open(segment).unwrap().set_len((SMALL + LARGE) as u64).unwrap();
    let all = Vec::from_iter(sizes.iter().enumerate().flat_map(|(block, &size)| content(block, size)));
    for _start in 0..2 {
        assert!(fs::read(hand_over(&disk, volumes.path())).unwrap() == all);
    }
}

#[test]
fn a_bulk_replica_keeps_its_log_whatever_the_holder_does_and_sends_no_bytes() {
    let (disk, volumes) = (Disk::of(BULK, &[SMALL, LARGE], 1), tempfile::tempdir().unwrap());
    disk.forget_commits();
    fs::remove_file(hand_over(&disk, volumes.path())).unwrap();
    let without_blobs = |entry: &Entry| Entry { blobs: Default::default(), ..entry.clone() };
    assert_eq!(disk.recovered_entries().unwrap(), Vec::from_iter(disk.entries.iter().map(without_blobs)));
    assert_eq!(files(&disk.folder.blob_log(BULK), ".segment"), [] as [PathBuf; 0]);
}

#[test]
fn a_damaged_log_keeps_no_segment_from_the_holder() {
    let (disk, volumes) = (Disk::of(BULK, &[LARGE], 1), tempfile::tempdir().unwrap());
    fs::remove_file(disk.folder.log().join("salt")).unwrap();
    assert!(fs::read(hand_over(&disk, volumes.path())).unwrap() == content(0, LARGE));
}
