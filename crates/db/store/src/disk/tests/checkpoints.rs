use super::{files, flip_byte};
use crate::disk::Checkpoints;
use crate::error::Result;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use tablestack_replica::Mark;
use tablestack_tables::Tree;
use tablestack_wire::PartitionId;

type Table = Tree<u32, String>;

const ROWS: u32 = 20_000;

fn mark(index: u64) -> Mark {
    Mark { partition: PartitionId(1), index, term: 1, blob_log: Default::default() }
}

fn change(table: &mut Table, keys: impl Iterator<Item = u32>, version: u64) {
    // Rows that do not compress, so that packs are as large as their rows.
    let digits = |key: u32| {
        (0..6).map(move |part| format!("{:016x}", RandomState::new().hash_one((key, version, part))))
    };
    keys.for_each(|key| drop(table.insert(key, digits(key).collect())));
}

fn open(folder: &Path) -> Result<(Checkpoints, Option<(Mark, Table)>)> {
    Checkpoints::open(folder.into(), Table::default())
}

fn first_checkpoint(folder: &Path) -> (Checkpoints, Table) {
    let (mut checkpoints, mut table) = (open(folder).unwrap().0, Table::default());
    change(&mut table, 0..ROWS, 0);
    checkpoints.write(&mark(0), &table).unwrap();
    (checkpoints, table)
}

#[track_caller]
fn assert_holds(folder: &Path, index: u64, table: &Table) {
    let (found, loaded) = open(folder).unwrap().1.unwrap();
    assert_eq!(found, mark(index));
    assert!(loaded.iter().eq(table.iter()));
}

fn pack_bytes(folder: &Path) -> u64 {
    files(folder, ".pack").iter().map(|pack| pack.metadata().unwrap().len()).sum()
}

#[test]
fn only_what_has_changed_is_written_also_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    first_checkpoint(folder.path());
    let whole = pack_bytes(folder.path());
    let (mut checkpoints, Some((_, mut table))) = open(folder.path()).unwrap() else { panic!() };
    change(&mut table, 0..10, 1);
    checkpoints.write(&mark(1), &table).unwrap();
    assert!((whole + 1..whole + whole / 20).contains(&pack_bytes(folder.path())));
    assert_holds(folder.path(), 1, &table);
}

#[test]
fn sparse_packs_are_rewritten_so_the_disk_stays_bounded() {
    let folder = tempfile::tempdir().unwrap();
    let (mut checkpoints, mut table) = first_checkpoint(folder.path());
    let whole = pack_bytes(folder.path());
    for round in 1..20 {
        // Each round leaves a little of the last one alive, which would pin its pack for ever.
        change(&mut table, round * 500..ROWS, round.into());
        checkpoints.write(&mark(round.into()), &table).unwrap();
        assert!(pack_bytes(folder.path()) < 3 * whole);
    }
    assert_holds(folder.path(), 19, &table);
}

#[test]
fn a_crash_before_the_manifest_is_replaced_leaves_the_last_checkpoint() {
    let folder = tempfile::tempdir().unwrap();
    let (_, mut table) = first_checkpoint(folder.path());
    fs::write(folder.path().join("1.pack"), "half a pack").unwrap();
    fs::write(folder.path().join("manifest.draft"), "half a manifest").unwrap();
    assert_holds(folder.path(), 0, &table);
    change(&mut table, 0..10, 1);
    open(folder.path()).unwrap().0.write(&mark(1), &table).unwrap();
    assert_holds(folder.path(), 1, &table);
}

#[test]
fn any_damage_is_noticed_and_can_be_repaired_from_memory() {
    let harms: [fn(&Path); 4] = [
        |folder| flip_byte(&folder.join("0.pack"), 1_000_000),
        |folder| flip_byte(&folder.join("manifest"), 20),
        |folder| fs::write(folder.join("0.pack"), "").unwrap(),
        |folder| fs::remove_file(folder.join("0.pack")).unwrap(),
    ];
    for harm in harms {
        let folder = tempfile::tempdir().unwrap();
        let (mut checkpoints, table) = first_checkpoint(folder.path());
        harm(folder.path());
        assert!(open(folder.path()).is_err_and(|error| error.is_damage()));
        checkpoints.distrust();
        checkpoints.write(&mark(0), &table).unwrap();
        assert_holds(folder.path(), 0, &table);
    }
}

#[test]
fn a_sparse_pack_is_merged_only_when_there_is_room() {
    let folder = tempfile::tempdir().unwrap();
    let (mut checkpoints, mut table) = first_checkpoint(folder.path());
    let whole = pack_bytes(folder.path());
    (ROWS / 3..ROWS).for_each(|key| drop(table.remove(&key)));
    for index in 1..=2 {
        checkpoints.write_within(&mark(index), &table, whole / 4).unwrap();
        assert!((whole..whole + whole / 10).contains(&pack_bytes(folder.path())));
    }
    checkpoints.write_within(&mark(2), &table, whole / 2).unwrap();
    assert!(pack_bytes(folder.path()) < whole / 2);
    assert_holds(folder.path(), 2, &table);
}

#[test]
fn packs_without_a_manifest_are_kept_until_the_next_checkpoint() {
    let folder = tempfile::tempdir().unwrap();
    let (_, table) = first_checkpoint(folder.path());
    let whole = pack_bytes(folder.path());
    fs::remove_file(folder.path().join("manifest")).unwrap();
    let (mut checkpoints, None) = open(folder.path()).unwrap() else { panic!() };
    assert_eq!(pack_bytes(folder.path()), whole);
    checkpoints.write(&mark(1), &table).unwrap();
    assert_eq!(pack_bytes(folder.path()), whole);
    assert_holds(folder.path(), 1, &table);
}
