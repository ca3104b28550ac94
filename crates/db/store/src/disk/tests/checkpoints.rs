use super::{files, flip_byte};
use crate::disk::Checkpoints;
use crate::disk::packs::{Contents, Mender, PageHash};
use crate::error::{Result, StoreError};
use bytes::Bytes;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tablestack_replica::Mark;
use tablestack_tables::{Spool, Sweep, Tree, load_new};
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
    fs::write(folder.path().join("2.pack"), "half a pack").unwrap();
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
        assert!(checkpoints.check_manifest().and(checkpoints.saved().contents.check(drop)).is_err());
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
        assert!(folder.path().join("0.pack").exists() && pack_bytes(folder.path()) < whole + whole / 10);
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

/// Another replica's latest checkpoint, if there is another replica.
struct Peer(Option<Arc<Contents>>);

impl Mender for Peer {
    fn keeps_peers(&self) -> bool {
        self.0.is_some()
    }

    fn fetch(&self, page: PageHash) -> Option<Bytes> {
        self.0.as_ref()?.find(page, &mut 0)
    }

    fn wait_or_give_up(&self, _: u32, error: StoreError) {
        panic!("{error}");
    }
}

/// Also returns the table's rows.
fn first_checkpoint_evicted(folder: &Path) -> (Checkpoints, Table, Vec<(u32, String)>) {
    let (checkpoints, mut table) = first_checkpoint(folder);
    let rows = table.iter().cloned().collect();
    Sweep::default().step(&mut table, usize::MAX);
    (checkpoints, table, rows)
}

/// Sends the latest checkpoint to a replica in `folder`.
fn send(from: &Checkpoints, folder: &Path) -> Checkpoints {
    let mut checkpoints = open(folder).unwrap().0;
    let (mut pages, mut disk) = (from.pages(&mark(0)).unwrap(), checkpoints.receiver());
    let table: Table = load_new(&mut Spool::new(&mut pages, &mut disk)).unwrap();
    assert!(table.get(&(ROWS - 1)).is_some(), "a page can be read before its pack is flushed");
    disk.close().unwrap();
    let received = pack_bytes(folder);
    checkpoints.write(&mark(0), &table).unwrap();
    assert!(pack_bytes(folder) < received + 1_000, "received pages stay where they are");
    checkpoints
}

#[test]
fn a_pack_stays_for_as_long_as_a_snapshot_has_pages_in_it() {
    let folder = tempfile::tempdir().unwrap();
    let (mut checkpoints, snapshot, rows) = first_checkpoint_evicted(folder.path());
    checkpoints.write(&mark(1), &Table::default()).unwrap();
    checkpoints.clear().unwrap();
    assert!(snapshot.iter().eq(&rows));
    drop(snapshot);
    checkpoints.packs().delete_unused().unwrap();
    assert_eq!(pack_bytes(folder.path()), 0);
}

#[test]
fn evicted_pages_are_mended_from_a_replica_that_is_damaged_elsewhere() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut checkpoints, table, rows) = first_checkpoint_evicted(folders[0].path());
    let peer = send(&checkpoints, folders[1].path());
    flip_byte(&folders[0].path().join("0.pack"), 1_000_000);
    flip_byte(&folders[0].path().join("1.pack"), 10);
    flip_byte(&folders[1].path().join("0.pack"), 500_000);

    assert!(checkpoints.saved().contents.check(drop).is_err());
    checkpoints.write(&mark(1), &table).unwrap();
    assert_eq!(checkpoints.saved().lost_pages, 1, "the peer does not answer yet");
    checkpoints.packs().mender.get_or_init(|| Box::new(Peer(Some(peer.saved().contents.clone()))));
    assert!(table.copies_from_floor(0).eq(rows));
    checkpoints.write(&mark(2), &table).unwrap();
    assert_eq!(checkpoints.saved().lost_pages, 0);
    assert_holds(folders[0].path(), 2, &table);
}

#[test]
fn an_only_replica_mends_bad_sectors_by_itself_while_it_runs_and_at_a_start() {
    for (restarts, sector) in [(false, 0), (true, 77 << 12), (true, (1 << 20) - 4096)] {
        let folder = tempfile::tempdir().unwrap();
        let (mut checkpoints, mut table) = (open(folder.path()).unwrap().0, Table::default());
        checkpoints.packs().mender.get_or_init(|| Box::new(Peer(None)));
        change(&mut table, 0..ROWS, 0);
        // Its page is many rows of the parity long.
        table.insert(100, table.iter().take(8000).map(|(_, row)| &row[..]).collect());
        let rows = Vec::from_iter(table.iter().cloned());
        checkpoints.write(&mark(0), &table).unwrap();
        Sweep::default().step(&mut table, usize::MAX);

        let pack = folder.path().join("0.pack");
        let mut bytes = fs::read(&pack).unwrap();
        bytes[sector..sector + (32 << 10)].fill(0);
        fs::write(&pack, bytes).unwrap();
        if restarts {
            let (opened, loaded) = open(folder.path()).unwrap();
            (checkpoints, table) = (opened, loaded.unwrap().1);
        }
        assert!(table.copies_from_floor(0).eq(rows));
        checkpoints.write(&mark(1), &table).unwrap();
        assert!(!pack.exists() && !folder.path().join("0.parity").exists());
        assert_holds(folder.path(), 1, &table);
    }
}

#[test]
fn a_start_reads_no_page_of_a_large_checkpoint_unless_damage_has_stopped_the_store() {
    let folder = tempfile::tempdir().unwrap();
    let (mut checkpoints, mut table) = (open(folder.path()).unwrap().0, Table::default());
    change(&mut table, 0..10 * ROWS, 0);
    checkpoints.write(&mark(0), &table).unwrap();
    flip_byte(&folder.path().join("0.pack"), 1_000_000);
    let (_, loaded) = open(folder.path()).unwrap().1.unwrap();
    assert_eq!(loaded.get(&0), table.get(&0));
    assert!(panic::catch_unwind(AssertUnwindSafe(|| loaded.iter().count())).is_err());
    Checkpoints::check_at_next_start(folder.path()).unwrap();
    assert!(open(folder.path()).is_err_and(|error| error.is_damage()));
}

#[test]
fn received_pages_that_are_here_already_are_not_written_again() {
    let folder = tempfile::tempdir().unwrap();
    let (mut checkpoints, table) = first_checkpoint(folder.path());
    let whole = pack_bytes(folder.path());
    let (mut pages, mut disk) = (checkpoints.pages(&mark(0)).unwrap(), checkpoints.receiver());
    let received: Table = load_new(&mut Spool::new(&mut pages, &mut disk)).unwrap();
    disk.close().unwrap();
    checkpoints.write(&mark(1), &received).unwrap();
    assert!(pack_bytes(folder.path()) < whole + whole / 20);
    assert_holds(folder.path(), 1, &table);
}

#[test]
fn a_page_of_long_rows_is_evicted_and_can_be_read_changed_sent_and_saved_again() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut checkpoints, mut table) = (open(folders[0].path()).unwrap().0, Table::default());
    let mut rows = Vec::from_iter((ROWS - 40..ROWS).map(|key| (key, format!("{key:08}").repeat(32 << 10))));
    rows.iter().cloned().for_each(|(key, row)| drop(table.insert(key, row)));
    checkpoints.write(&mark(0), &table).unwrap();
    let evictable = |table: &mut Table| {
        let mut sweep = Sweep::evicting(Duration::MAX, Duration::ZERO);
        sweep.step(table, usize::MAX);
        sweep.evictable_bytes()
    };
    assert!(evictable(&mut table) > 4 << 20);
    Sweep::default().step(&mut table, usize::MAX);
    assert_eq!(evictable(&mut table), 0);
    assert!(table.copies_from_floor(0).eq(rows.clone()));
    drop(send(&checkpoints, folders[1].path()));
    let (_peer, Some((_, mut restarted))) = open(folders[1].path()).unwrap() else { panic!() };
    assert_eq!(evictable(&mut restarted), 0);
    assert!(restarted.iter().eq(&rows));

    checkpoints.write(&mark(1), &table).unwrap();
    rows[3].1 = "short".into();
    table.insert(rows[3].0, "short".into());
    checkpoints.write(&mark(2), &table).unwrap();
    assert!(table.iter().eq(&rows));
    assert_holds(folders[0].path(), 2, &table);
}
