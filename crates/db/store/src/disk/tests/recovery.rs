//! A real replica writes the logs here: that of a lone store's work partition.

use super::folder::map;
use super::{files, flip_byte};
use crate::StoreError;
use crate::disk::log::{LARGE_BLOBS_BYTES, Log};
use crate::disk::{Folder, ReplicaThreadDisk, Span, engine_flaws, explain_panic};
use crate::error::Result;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{LazyLock, Once};
use std::time::Duration;
use tablestack_engine::Application;
use tablestack_replica::{
    Config, ConnectionId, Effect, Entry, LogRead, LogState, ReplicaThread, Start, Weighed, Write,
};
use tablestack_tables::Tables;
use tablestack_wire::cluster::FolderId;
use tablestack_wire::content::TouchUploads;
use tablestack_wire::frames::{Ask, Request};
use tablestack_wire::procedure::Invocation;
use tablestack_wire::roles::Role;
use tablestack_wire::{NodeId, PartitionId, Stamp};
use tempfile::TempDir;

pub const WORK: PartitionId = PartitionId(1);
pub const SMALL: usize = 1_000;
pub const LARGE: usize = LARGE_BLOBS_BYTES;
const HEADER_BYTES: usize = 69;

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
        Log::open(folder.log(0)).unwrap().append(&[first], |_| unreachable!()).unwrap();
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
                    disk.log.begin_new_file();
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

    /// A purge has copied all entries. Also returns the file of copies, and where in it the last block is.
    pub fn with_copies() -> (Disk, std::path::PathBuf, usize) {
        let disk = Disk::with_blocks(&[SMALL; 3]);
        let log = Log::open(disk.folder.log(0)).unwrap();
        log.move_to_new_files().and_then(|()| log.forget(&[])).unwrap();
        drop(log);
        let (file, wanted) = (files(&disk.folder.log(0), ".rewrite").pop().unwrap(), content(2, SMALL));
        let block = fs::read(&file).unwrap().windows(SMALL).position(|bytes| bytes == wanted).unwrap();
        (disk, file, block)
    }

    fn poll(&mut self, disk: &ReplicaThreadDisk, replica_thread: &mut ReplicaThread, now: Duration) {
        let mut effects = Vec::new();
        replica_thread.poll(now, &mut effects);
        for effect in effects {
            if let Effect::Write(write) = effect {
                disk.log.append(std::slice::from_ref(&write), |id| &disk.partitions[&id].blob_log).unwrap();
                replica_thread.written(write.number);
                self.entries.extend(write.entries);
            }
        }
    }

    pub fn recover(&self, replicas: usize) -> Result<(ReplicaThreadDisk, Start)> {
        let (disk, mut starts) =
            ReplicaThreadDisk::recover(&BARE, &self.folder, 0, &[self.partition], &map(replicas, 1))?;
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
        let log = Log::open(self.folder.log(0)).unwrap();
        let mut state = serde_json::to_value(log.state(self.partition).unwrap()).unwrap();
        state["committed"] = 0.into();
        let state = serde_json::from_value(state).unwrap();
        let write = Write { number: 0, partition: self.partition, clear: false, entries: vec![], state };
        log.append(&[write], |_| unreachable!()).unwrap();
    }

    pub fn log_file(&self) -> std::path::PathBuf {
        files(&self.folder.log(0), ".raftlog").remove(0)
    }

    fn kept_log_file(&self) -> Vec<u8> {
        fs::read(&files(&self.path.path().join("damaged/logs-0"), ".raftlog")[0]).unwrap()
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
    let ask = Ask::Call { partition, can_wait: false, proof: Default::default(), invocation, blob };
    Weighed::new(&BARE, Role::Submitter, Request { id: block as u64, stamp: Stamp::default(), ask })
}

#[test]
fn a_bootstrap_log_outlasts_restarts_and_a_lost_log_is_not_taken_for_one() {
    let disk = Disk::bootstrapped(WORK);
    ReplicaThreadDisk::bootstrap(&disk.folder, 0, &[WORK], FolderId(7)).unwrap();
    for _restart in 0..2 {
        assert_eq!(disk.recover(3).unwrap().1.log, Some(LogState::bootstrap(FolderId(7))));
    }
    let disk = Disk::with_blocks(&[]);
    fs::remove_file(disk.log_file()).unwrap();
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

/// A record whose header is gone looks to the engine like the end of the file.
#[test]
fn damage_that_looks_like_a_torn_tail_is_given_away_by_what_follows_it() {
    let after_header = |_: &Disk| HEADER_BYTES;
    let after_first_block = |disk: &Disk| disk.position_of(0) + SMALL;
    for start in [after_header, after_first_block] {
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
        let log = Log::open(disk.folder.log(0)).unwrap();
        log.begin_new_file();
        (0..=later_batches).for_each(|_| log.forget(&[]).unwrap());
        drop(log);
        flip_byte(files(&disk.folder.log(0), ".raftlog").last().unwrap(), HEADER_BYTES + 15);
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
    fs::remove_file(disk.folder.log(0).join("salt")).unwrap();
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
fn damage_that_the_engine_would_stumble_over_is_set_aside() {
    let alignment = |_| 62;
    let last_entries = |len: usize| len - 100;
    for position in [alignment, last_entries] {
        let disk = Disk::in_files(&[SMALL, SMALL], 2);
        flip_byte(&disk.log_file(), position(fs::read(disk.log_file()).unwrap().len()));
        assert_eq!(disk.recovered_entries(), None);
    }
}

#[test]
fn a_log_is_healthy_after_a_power_cut_has_dropped_the_header_of_an_empty_file() {
    let disk = Disk::with_blocks(&[SMALL; 3]);
    let paths = fs::read_dir(disk.folder.log(0)).unwrap().map(|entry| entry.unwrap().path());
    let rewrites: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == "rewrite")).collect();
    assert_eq!(rewrites.len(), 1);
    fs::write(&rewrites[0], []).unwrap();

    // The engine gives that file a header of an older kind, and a purge then copies records after it.
    let config =
        raft_engine::Config { dir: disk.folder.log(0).to_string_lossy().into(), ..Default::default() };
    let engine = engine_flaws::watch(&disk.folder.log(0), || raft_engine::Engine::open(config)).unwrap();
    engine.purge_manager().must_rewrite_append_queue(None, None);
    drop(engine);
    let log = Log::open(disk.folder.log(0)).unwrap();
    assert_eq!(log.read(WORK, 1..2, usize::MAX).unwrap().len(), 1);
}

#[test]
fn a_log_opens_as_soon_as_another_process_has_let_go_of_its_lock() {
    let disk = Disk::with_blocks(&[SMALL; 3]);
    let lock = fs::File::open(disk.folder.log(0).join(engine_flaws::LOCK)).unwrap();
    lock.lock().unwrap();
    let inode = format!(":{} ", lock.metadata().unwrap().ino());
    let is_awaited = || {
        let locks = fs::read_to_string("/proc/locks").unwrap();
        locks.lines().any(|line| line.contains("->") && line.contains(&inode))
    };
    let folder = disk.folder.log(0);
    let opening = std::thread::spawn(|| Log::open(folder));
    while !opening.is_finished() && !is_awaited() {
        std::thread::sleep(Duration::from_millis(1));
    }
    drop(lock);
    assert_eq!(opening.join().unwrap().unwrap().read(WORK, 1..2, usize::MAX).unwrap().len(), 1);
}

/// The copies are the only ones, and no later write is in their file.
#[test]
fn damage_to_what_a_purge_has_copied_is_never_taken_for_a_torn_tail() {
    let harms: [fn(&std::path::Path, usize); 5] = [
        |file, block| flip_byte(file, block),
        |file, _| flip_byte(file, HEADER_BYTES + 15),
        |file, _| flip_byte(file, 0),
        |file, _| fs::File::options().write(true).open(file).unwrap().set_len(HEADER_BYTES as u64).unwrap(),
        |file, _| fs::remove_file(file).unwrap(),
    ];
    for harm in harms {
        let (disk, file, block) = Disk::with_copies();
        harm(&file, block);
        let bytes = fs::read(&file).ok();
        for _restart in 0..2 {
            assert!(matches!(disk.recover(1), Err(StoreError::LastCopy { .. })));
            assert!(fs::read(&file).ok() == bytes);
        }
        assert_eq!(disk.recovered_entries(), None);
    }
}

#[test]
fn the_torn_copies_of_a_purge_that_never_ended_are_cut_off() {
    let (disk, file, block) = Disk::with_copies();
    let mut bytes = fs::read(&file).unwrap();
    bytes.extend_from_within(HEADER_BYTES..block);
    fs::write(&file, bytes).unwrap();
    assert_eq!(disk.recovered_entries().unwrap(), disk.entries);
}

fn recover_even_if_it_takes_two_starts(disk: &Disk) -> (ReplicaThreadDisk, Start) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            report(panic);
            explain_panic(panic);
        }));
    });
    panic::catch_unwind(AssertUnwindSafe(|| disk.recover(3))).unwrap_or_else(|_| disk.recover(3)).unwrap()
}

#[test]
fn a_log_with_a_hole_is_set_aside() {
    let disk = Disk::in_files(&[SMALL, SMALL, SMALL], 3);
    let middle = fs::File::options().write(true).open(&files(&disk.folder.log(0), ".raftlog")[1]).unwrap();
    middle.set_len(HEADER_BYTES as u64).unwrap();
    assert!(matches!(recover_even_if_it_takes_two_starts(&disk).1, Start { log: None, .. }));
}

/// The state of a log that holds the entries after `base`, up to `last`.
fn holding(base: u64, last: u64) -> LogState {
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

#[test]
fn old_copies_that_a_start_brings_back_leave_no_hole() {
    let disk = Disk::bootstrapped(WORK);
    let log = Log::open(disk.folder.log(0)).unwrap();
    append(&log, 0, 1..4);
    log.move_to_new_files().unwrap();
    append(&log, 0, 4..7);
    append(&log, 6, 7..7);
    // Another partition fills files, until a purge has freed the one with that deletion.
    let with_deletion = files(&disk.folder.log(0), ".raftlog").pop().unwrap();
    for index in 1.. {
        let body = vec![0; 4 << 20].into();
        let (entries, state) =
            (vec![Entry { index, term: 0, body, blobs: Default::default() }], holding(index - 1, index));
        let write = Write { number: 0, partition: PartitionId(1), clear: false, entries, state };
        log.append(&[write], |_| unreachable!()).and_then(|()| log.purge()).unwrap();
        if !with_deletion.exists() {
            break;
        }
        assert!(index < 50, "it is never freed");
    }
    drop(log);
    append(&Log::open(disk.folder.log(0)).unwrap(), 6, 7..9);
    assert_eq!(Log::open(disk.folder.log(0)).unwrap().read(WORK, 7..9, 1 << 20).unwrap().len(), 2);
}

#[test]
fn an_entry_that_came_with_zeros_for_released_bytes_may_be_mended_without_harming_the_log() {
    let disk = Disk::with_blocks(&[LARGE]);
    let (opened, Start { log, .. }) = disk.recover(3).unwrap();
    let blob_log = &opened.partitions[&WORK].blob_log;
    let with_zeros = |entry: &Entry| Entry { blobs: vec![0; entry.blobs.len()].into(), ..entry.clone() };
    let entries = disk.entries.iter().map(with_zeros).collect();
    let write = Write { number: 0, partition: WORK, clear: false, entries, state: log.clone().unwrap() };
    opened.log.append(&[write], |_| blob_log).unwrap();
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
    let (disk, file, block) = Disk::with_copies();
    let log = Log::open(disk.folder.log(0)).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[block] ^= 1;
    fs::write(&file, bytes).unwrap();
    assert!(log.move_to_new_files().unwrap_err().is_damage());

    let last = disk.entries.last().unwrap().index;
    append(&log, last, last + 1..last + 3);
    log.move_to_new_files().unwrap();
    drop(log);
    assert_eq!(
        Log::open(disk.folder.log(0)).unwrap().read(WORK, last + 1..last + 3, 1 << 20).unwrap().len(),
        2
    );
}

#[test]
fn entries_that_keep_moving_are_not_taken_for_damaged() {
    let disk = Disk::bootstrapped(WORK);
    let log = Log::open(disk.folder.log(0)).unwrap();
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
