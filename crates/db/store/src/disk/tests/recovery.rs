//! A real replica writes the logs here: that of a lone store's work partition.

use super::folder::map;
use super::{files, flip_byte};
use crate::StoreError;
use crate::disk::store_disk::LARGE_BLOBS_BYTES;
use crate::disk::{Folder, Layout, Log, ReplicaThreadDisk, Span, StoreDisk};
use crate::error::Result;
use std::fs;
use std::sync::LazyLock;
use std::time::Duration;
use tablestack_engine::Application;
use tablestack_replica::{
    Config, ConnectionId, Effect, Entry, LogRead, LogState, ReplicaThread, Start, Weighed, Write,
};
use tablestack_tables::Tables;
use tablestack_wire::cluster::FolderId;
use tablestack_wire::content::TouchUploads;
use tablestack_wire::frames::{Ask, Request, Wait};
use tablestack_wire::procedure::Invocation;
use tablestack_wire::roles::Role;
use tablestack_wire::{NodeId, PartitionId, Stamp};
use tempfile::TempDir;

pub const WORK: PartitionId = PartitionId(1);
pub const SMALL: usize = 1_000;
pub const LARGE: usize = LARGE_BLOBS_BYTES;

static BARE: LazyLock<Application> = LazyLock::new(|| Application::of::<NoTables>("bare").build());

#[derive(Clone, Default, Tables)]
struct NoTables {}

pub struct Disk {
    pub folder: Folder,
    /// All that the replica has written.
    pub entries: Vec<Entry>,
    partition: PartitionId,
    path: TempDir,
}

impl Disk {
    /// A disk with a log that is empty and complete, so that its replica can begin without any other.
    fn bootstrapped(partition: PartitionId) -> Disk {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::lock(path.path()).unwrap();
        let first = Write { number: 0, partition, clear: false, entries: vec![], state: Default::default() };
        Log::open(folder.log()).unwrap().append(&[first], |_| unreachable!()).unwrap();
        Disk { folder, entries: Vec::new(), partition, path }
    }

    /// Logs a block of each size, in an entry of its own.
    pub fn with_blocks(sizes: &[usize]) -> Disk {
        Disk::in_files(sizes, 1)
    }

    /// Begins a new file of the log after each of the first blocks.
    pub fn in_files(sizes: &[usize], files: usize) -> Disk {
        Disk::of(WORK, sizes, files)
    }

    pub fn of(partition: PartitionId, sizes: &[usize], files: usize) -> Disk {
        let mut this = Disk::bootstrapped(partition);
        let (disk, start) = this.recover(1).unwrap();
        let (mut replica_thread, mut now) =
            (ReplicaThread::new(&BARE, Config::default(), NodeId(1), 1, map(1, 1)), Duration::ZERO);
        replica_thread.start(now, partition, start);
        for request in [None; 5].into_iter().chain(sizes.iter().enumerate().map(Some)) {
            if let Some((block, &size)) = request {
                replica_thread.request(now, ConnectionId(0), call_with_blob(partition, block, size));
                if (1..files).contains(&block) {
                    disk.log.begin_new_file().unwrap();
                }
            }
            for _ in 0..5 {
                now += Duration::from_millis(100);
                this.poll(&disk, &mut replica_thread, now);
            }
        }
        assert_eq!(this.spans().len(), sizes.len());
        this
    }

    fn poll(&mut self, disk: &ReplicaThreadDisk, replica_thread: &mut ReplicaThread, now: Duration) {
        let mut effects = Vec::new();
        replica_thread.poll(now, &mut effects);
        for effect in effects {
            if let Effect::Write(write) = effect {
                disk.store.append(std::slice::from_ref(&write)).unwrap();
                replica_thread.written(write.number);
                self.entries.extend(write.entries);
            }
        }
    }

    pub fn recover(&self, replicas: usize) -> Result<(ReplicaThreadDisk, Start)> {
        let layout = Layout { replica_threads: vec![vec![self.partition]] };
        let store = StoreDisk::open(&self.folder, &layout, &map(replicas, 1))?;
        let (disk, mut starts) =
            ReplicaThreadDisk::recover(&BARE, &self.folder, &store, &[self.partition], &map(replicas, 1))?;
        Ok((disk, starts.remove(0).1))
    }

    pub fn spans(&self) -> Vec<Span> {
        self.entries.iter().filter_map(Entry::placement).map(|(address, len)| Span { address, len }).collect()
    }

    /// What a follower would be sent after a restart.
    pub fn recovered_entries(&self) -> Option<Vec<Entry>> {
        let (disk, Start { log, .. }) = self.recover(3).unwrap();
        let read = LogRead {
            partition: self.partition,
            range: log?.range(),
            max_bytes: 1 << 30,
            follower: Some(NodeId(2)),
        };
        Some(disk.read_log(&read, |_| panic!("blobs have changed")).unwrap())
    }

    /// As if the replica had stopped before it learnt that any entry is committed.
    pub fn forget_commits(&self) {
        let log = Log::open(self.folder.log()).unwrap();
        let mut state = serde_json::to_value(log.state(self.partition).unwrap()).unwrap();
        state["committed"] = 0.into();
        let state = serde_json::from_value(state).unwrap();
        let write = Write { number: 0, partition: self.partition, clear: false, entries: vec![], state };
        log.append(&[write], |_| unreachable!()).unwrap();
    }

    /// The file with the first entries. The one before it has only the first state.
    pub fn log_file(&self) -> std::path::PathBuf {
        files(&self.folder.log(), ".raftlog").remove(1)
    }

    fn kept_log_file(&self) -> Vec<u8> {
        fs::read(&files(&self.path.path().join("damaged/logs-store"), ".raftlog")[1]).unwrap()
    }

    /// Where in the log's file a small block is.
    pub fn position_of(&self, block: usize) -> usize {
        let wanted = content(block, SMALL);
        fs::read(self.log_file()).unwrap().windows(SMALL).position(|bytes| bytes == wanted).unwrap()
    }
}

pub fn content(block: usize, size: usize) -> Vec<u8> {
    vec![0xa0 + block as u8; size]
}

/// The log keeps the blob of any call.
fn call_with_blob(partition: PartitionId, block: usize, size: usize) -> Weighed {
    let invocation = Invocation::new(None, &TouchUploads { uploads: Vec::new() });
    let blob = content(block, size).into();
    let ask = Ask::Call { partition, can_wait: Wait::No, proof: Default::default(), invocation, blob };
    Weighed::new(&BARE, Role::Submitter, Request { id: block as u64, stamp: Stamp::default(), ask })
}

#[test]
fn a_bootstrap_log_outlasts_restarts_and_a_lost_log_is_not_taken_for_one() {
    let disk = Disk::bootstrapped(WORK);
    StoreDisk::bootstrap(&disk.folder, &[WORK], FolderId(7)).unwrap();
    for _restart in 0..2 {
        assert_eq!(disk.recover(3).unwrap().1.log, Some(LogState::bootstrap(FolderId(7))));
    }
    let disk = Disk::with_blocks(&[]);
    files(&disk.folder.log(), ".raftlog").into_iter().try_for_each(fs::remove_file).unwrap();
    assert_eq!(disk.recovered_entries(), None);
}

#[test]
fn entries_come_back_whole_and_large_blobs_are_written_once() {
    let disk = Disk::with_blocks(&[SMALL, LARGE, SMALL, LARGE]);
    assert_eq!(disk.recovered_entries().unwrap(), disk.entries);
    assert!(disk.log_file().metadata().unwrap().len() < LARGE as u64);
}

#[test]
fn small_blobs_that_never_reached_the_blob_log_are_written_again() {
    let disk = Disk::with_blocks(&[SMALL, SMALL]);
    fs::remove_dir_all(disk.folder.blob_log(WORK)).unwrap();
    let (recovered, _) = disk.recover(1).unwrap();
    for (block, span) in disk.spans().into_iter().enumerate() {
        assert_eq!(recovered.partitions[&WORK].blob_log.read(span).unwrap(), content(block, SMALL));
    }
}

#[test]
fn a_torn_tail_is_cut_off() {
    let disk = Disk::with_blocks(&[SMALL, SMALL]);
    let torn_at = disk.position_of(1) + SMALL / 2;
    fs::File::options().write(true).open(disk.log_file()).unwrap().set_len(torn_at as u64).unwrap();
    let entries = disk.recovered_entries().unwrap();
    assert!(disk.entries.starts_with(&entries));
    assert_eq!(entries.iter().filter_map(Entry::placement).count(), 1);
}

/// A batch whose header is gone looks like the end of the file.
#[test]
fn damage_that_looks_like_a_torn_tail_is_given_away_by_what_follows_it() {
    let at_the_start = |_: &Disk| 0;
    let after_first_block = |disk: &Disk| disk.position_of(0) + SMALL;
    for start in [at_the_start, after_first_block] {
        let disk = Disk::with_blocks(&[SMALL; 4]);
        let mut bytes = fs::read(disk.log_file()).unwrap();
        bytes[start(&disk)..disk.position_of(2)].fill(0);
        fs::write(disk.log_file(), &bytes).unwrap();
        for _restart in 0..2 {
            assert!(matches!(disk.recover(1), Err(StoreError::LastCopy { .. })));
            assert!(fs::read(disk.log_file()).unwrap() == bytes);
        }
        assert_eq!(disk.recovered_entries(), None);
        assert!(disk.kept_log_file() == bytes);
    }
}

/// The batch before a file's first batch is in another file.
#[test]
fn a_files_first_batch_may_be_torn_only_if_it_is_the_last() {
    for (later_batches, survives) in [(0, true), (1, false)] {
        let disk = Disk::with_blocks(&[SMALL]);
        let log = Log::open(disk.folder.log()).unwrap();
        log.begin_new_file().unwrap();
        (0..later_batches).for_each(|_| log.forget(&[]).unwrap());
        drop(log);
        let last = files(&disk.folder.log(), ".raftlog").pop().unwrap();
        let bytes = fs::read(&last).unwrap();
        memchr::memmem::find_iter(&bytes, &bytes[..16])
            .take(2)
            .for_each(|header| flip_byte(&last, header + 15));
        assert_eq!(disk.recovered_entries(), survives.then(|| disk.entries.clone()));
    }
}

#[test]
fn a_log_whose_damage_shows_only_in_one_partitions_entries_is_kept_too() {
    let disk = Disk::with_blocks(&[SMALL; 3]);
    flip_byte(&disk.log_file(), disk.position_of(0));
    let bytes = fs::read(disk.log_file()).unwrap();
    for _restart in 0..2 {
        assert_eq!(disk.recovered_entries(), None);
        assert!(disk.kept_log_file().starts_with(&bytes));
    }
}

#[test]
fn a_log_without_its_salt_is_set_aside() {
    let disk = Disk::with_blocks(&[SMALL]);
    fs::remove_file(disk.folder.log().join("salt")).unwrap();
    assert!(matches!(disk.recover(1), Err(StoreError::LastCopy { .. })));
    assert_eq!(disk.recovered_entries(), None);
}

#[test]
fn a_damaged_log_is_dropped_unless_it_is_the_only_one() {
    let harms: [fn(&Disk); 2] = [
        |disk| flip_byte(&disk.log_file(), disk.position_of(0)),
        |disk| {
            flip_byte(&files(&disk.folder.blob_log(WORK), ".segment")[0], SMALL + 1);
            disk.forget_commits();
        },
    ];
    for harm in harms {
        let disk = Disk::with_blocks(&[SMALL, LARGE, SMALL]);
        harm(&disk);
        assert!(matches!(disk.recover(1), Err(StoreError::LastCopy { .. })));
        assert_eq!(disk.recovered_entries(), None);
    }
}

#[test]
fn a_log_with_a_hole_is_set_aside() {
    let disk = Disk::in_files(&[SMALL, SMALL, SMALL], 3);
    fs::remove_file(&files(&disk.folder.log(), ".raftlog")[2]).unwrap();
    assert!(matches!(disk.recover(1), Err(StoreError::LastCopy { .. })));
    assert_eq!(disk.recovered_entries(), None);
}

/// The state of a log that holds the entries after `base`, up to `last`.
pub fn holding(base: u64, last: u64) -> LogState {
    let mut state = serde_json::to_value(LogState::default()).unwrap();
    (state["base"]["index"], state["last"]) = (base.into(), last.into());
    serde_json::from_value(state).unwrap()
}

pub fn append(log: &Log, base: u64, indexes: std::ops::Range<u64>) {
    let state = holding(base, indexes.end - 1);
    let entry = |index| Entry { index, term: 0, body: Default::default(), blobs: Default::default() };
    let write =
        Write { number: 0, partition: WORK, clear: false, entries: indexes.map(entry).collect(), state };
    log.append(&[write], |_| unreachable!()).unwrap();
}

/// Another partition logs as much as a file takes, and drops it.
pub fn fill_a_file(log: &Log) {
    let entries =
        vec![Entry { index: 1, term: 0, body: Default::default(), blobs: vec![1; 16 << 20].into() }];
    let write = Write { number: 0, partition: PartitionId(9), clear: false, entries, state: holding(0, 1) };
    log.append(&[write], |_| None).and_then(|()| log.forget(&[PartitionId(9)])).unwrap();
}

#[test]
fn an_entry_that_came_with_zeros_for_released_bytes_may_be_mended_without_harming_the_log() {
    let disk = Disk::with_blocks(&[LARGE]);
    let (opened, Start { log, .. }) = disk.recover(3).unwrap();
    let blob_log = &opened.partitions[&WORK].blob_log;
    let with_zeros = |entry: &Entry| Entry { blobs: vec![0; entry.blobs.len()].into(), ..entry.clone() };
    let entries = disk.entries.iter().map(with_zeros).collect();
    let write = Write { number: 0, partition: WORK, clear: false, entries, state: log.clone().unwrap() };
    opened.store.append(&[write]).unwrap();
    blob_log.write(disk.spans()[0].address, &content(0, LARGE)).unwrap();
    drop(opened);

    let (opened, start) = disk.recover(3).unwrap();
    assert_eq!(start.log, log);
    assert!(!opened.partitions[&WORK].unverified.is_empty());
}

#[test]
fn a_committed_entry_with_a_damaged_blob_is_left_to_the_refill_and_sent_to_nobody_unmended() {
    let disk = Disk::with_blocks(&[SMALL, LARGE, SMALL]);
    flip_byte(&files(&disk.folder.blob_log(WORK), ".segment")[0], SMALL + 1);
    let (opened, Start { log, .. }) = disk.recover(3).unwrap();
    let (unread, _) = opened.partitions[&WORK].unverified.unread();
    assert!(unread.contains(&disk.spans()[1].address));
    let range = log.unwrap().range();
    let read = LogRead { partition: WORK, range, max_bytes: 1 << 30, follower: Some(NodeId(2)) };
    let mend = |entry: &mut Entry| {
        entry.blobs = content(1, LARGE).into();
        Ok(())
    };
    assert_eq!(opened.read_log(&read, mend).unwrap(), disk.entries);
}

#[test]
fn a_move_to_new_files_that_meets_damage_fails_and_works_once_that_entry_is_dropped() {
    let disk = Disk::with_blocks(&[SMALL; 3]);
    let log = Log::open(disk.folder.log()).unwrap();
    flip_byte(&disk.log_file(), disk.position_of(2));
    assert!(log.move_to_new_files().unwrap_err().is_damage());

    let last = disk.entries.last().unwrap().index;
    append(&log, last, last + 1..last + 3);
    log.move_to_new_files().unwrap();
    drop(log);
    assert_eq!(
        Log::open(disk.folder.log()).unwrap().read(WORK, last + 1..last + 3, 1 << 20).unwrap().len(),
        2
    );
}

#[test]
fn entries_that_keep_moving_are_not_taken_for_damaged() {
    let disk = Disk::bootstrapped(WORK);
    let log = Log::open(disk.folder.log()).unwrap();
    let entry = |index| Entry { index, term: 0, body: Default::default(), blobs: vec![0; 2 << 10].into() };
    let (entries, state) = ((1..4000).map(entry).collect(), holding(0, 3999));
    log.append(&[Write { number: 0, partition: WORK, clear: false, entries, state }], |_| unreachable!())
        .unwrap();
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| (0..40).for_each(|_| log.move_to_new_files().unwrap()));
        while !mover.is_finished() {
            assert_eq!(log.read(WORK, 1..4000, usize::MAX).unwrap().len(), 3999);
        }
    });
}
