//! A real replica writes the logs here: that of a lone store's bulk partition.

use super::folder::map;
use super::{files, flip_byte};
use crate::StoreError;
use crate::disk::log::{LARGE_ATTACHMENTS_BYTES, Log};
use crate::disk::{Folder, ShardDisk, Span};
use crate::error::Result;
use std::fs;
use std::time::Duration;
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::content::PutBlock;
use tablestack_protocol::procedures::{Class, Invocation};
use tablestack_protocol::wire::{Ask, Request};
use tablestack_protocol::{Inode, NodeId, PartitionId, Stamp};
use tablestack_replica::{Config, ConnectionId, Effect, Entry, LogRead, Shard, Start};
use tempfile::TempDir;

pub const BULK: PartitionId = PartitionId(2);
pub const SMALL: usize = 1_000;
pub const LARGE: usize = LARGE_ATTACHMENTS_BYTES;
const HEADER_BYTES: usize = 69;

pub struct Disk {
    pub folder: Folder,
    /// All that the replica has written.
    pub entries: Vec<Entry>,
    path: TempDir,
}

impl Disk {
    fn founded() -> Disk {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::lock(path.path()).unwrap();
        ShardDisk::found(&folder, 0).unwrap();
        Disk { folder, entries: Vec::new(), path }
    }

    /// Logs a block of each size, in an entry of its own.
    fn with_blocks(sizes: &[usize]) -> Disk {
        Disk::in_files(sizes, 1)
    }

    /// Begins a new file of the log after each of the first blocks.
    pub fn in_files(sizes: &[usize], files: usize) -> Disk {
        let mut this = Disk::founded();
        let (disk, start) = this.recover(1).unwrap();
        let (mut shard, mut now) = (Shard::new(Config::default(), NodeId(1), 1, map(1, 1)), Duration::ZERO);
        shard.start(now, BULK, start);
        for request in [None; 5].into_iter().chain(sizes.iter().enumerate().map(Some)) {
            if let Some((block, &size)) = request {
                shard.request(now, ConnectionId(0), put_block(block, size));
                if (1..files).contains(&block) {
                    disk.log.begin_new_file();
                }
            }
            for _ in 0..5 {
                now += Duration::from_millis(100);
                this.poll(&disk, &mut shard, now);
            }
        }
        assert_eq!(this.spans().len(), sizes.len());
        this
    }

    fn poll(&mut self, disk: &ShardDisk, shard: &mut Shard, now: Duration) {
        let mut effects = Vec::new();
        shard.poll(now, &mut effects);
        for effect in effects {
            if let Effect::Write(write) = effect {
                disk.log.append(std::slice::from_ref(&write), |id| &disk.partitions[&id].tape).unwrap();
                disk.spend_founding_token().unwrap();
                shard.written(write.number);
                self.entries.extend(write.entries);
            }
        }
    }

    pub fn recover(&self, replicas: usize) -> Result<(ShardDisk, Start)> {
        let (disk, mut starts) =
            ShardDisk::recover(&self.folder, 0, &[BULK], &map(replicas, 1), &super::bulk(1 << 20))?;
        Ok((disk, starts.remove(0).1))
    }

    fn spans(&self) -> Vec<Span> {
        self.entries.iter().filter_map(Entry::placement).map(|(address, len)| Span { address, len }).collect()
    }

    /// What a follower would be sent after a restart.
    fn recovered_entries(&self) -> Option<Vec<Entry>> {
        let (disk, Start::Restart { log, .. }) = self.recover(3).unwrap() else { panic!("it founds again") };
        let read =
            LogRead { partition: BULK, range: log?.range(), max_bytes: 1 << 30, follower: Some(NodeId(2)) };
        Some(disk.read_log(&read, |_| panic!("attachments have changed")).unwrap())
    }

    fn log_file(&self) -> std::path::PathBuf {
        files(&self.folder.log(0), ".raftlog").remove(0)
    }

    fn kept_log_file(&self) -> Vec<u8> {
        fs::read(&files(&self.path.path().join("damaged/logs-0"), ".raftlog")[0]).unwrap()
    }

    /// Where in the log's file a small block is.
    fn position_of(&self, block: usize) -> usize {
        let wanted = content(block, SMALL);
        fs::read(self.log_file()).unwrap().windows(SMALL).position(|bytes| bytes == wanted).unwrap()
    }
}

fn content(block: usize, size: usize) -> Vec<u8> {
    vec![0xa0 + block as u8; size]
}

fn put_block(block: usize, size: usize) -> Request {
    let (attachment, upload) = (content(block, size), Inode::new(PartitionId(1), 1));
    let call = PutBlock { upload, block: block as u64, checksum: codec::checksum(&attachment) }.into();
    let (invocation, attachment) = (Encoded::new(&Invocation { id: None, call }), attachment.into());
    let ask = Ask::Call { partition: BULK, class: Class::Growth, orders_for: None, invocation, attachment };
    Request { id: block as u64, stamp: Stamp::default(), ask }
}

#[test]
fn a_store_founds_until_its_first_write_and_never_after() {
    let disk = Disk::founded();
    for _restart in 0..2 {
        assert!(matches!(disk.recover(3).unwrap().1, Start::Founding));
    }
    let disk = Disk::with_blocks(&[]);
    fs::remove_file(disk.log_file()).unwrap();
    assert_eq!(disk.recovered_entries(), None);
}

#[test]
fn entries_come_back_whole_and_large_attachments_are_written_once() {
    let disk = Disk::with_blocks(&[SMALL, LARGE, SMALL, LARGE]);
    assert_eq!(disk.recovered_entries().unwrap(), disk.entries);
    assert!(disk.log_file().metadata().unwrap().len() < LARGE as u64);
}

#[test]
fn small_attachments_that_never_reached_the_tape_are_written_again() {
    let disk = Disk::with_blocks(&[SMALL, SMALL]);
    fs::remove_dir_all(disk.folder.tape(BULK)).unwrap();
    let (recovered, _) = disk.recover(1).unwrap();
    for (block, span) in disk.spans().into_iter().enumerate() {
        assert_eq!(recovered.partitions[&BULK].tape.read(span).unwrap(), content(block, SMALL));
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

/// The batch before it is then in another file.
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
fn a_log_without_its_badge_is_set_aside() {
    let disk = Disk::with_blocks(&[SMALL]);
    fs::remove_file(disk.folder.log(0).join("badge")).unwrap();
    assert!(matches!(disk.recover(1), Err(StoreError::LastCopy { .. })));
    assert_eq!(disk.recovered_entries(), None);
}

#[test]
fn a_damaged_log_is_dropped_unless_it_is_the_only_one() {
    let harms: [fn(&Disk); 2] = [
        |disk| flip_byte(&disk.log_file(), disk.position_of(0)),
        |disk| flip_byte(&files(&disk.folder.tape(BULK), ".segment")[0], SMALL + 1),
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
    raft_engine::Engine::open(config).unwrap().purge_manager().must_rewrite_append_queue(None, None);
    let log = Log::open(disk.folder.log(0)).unwrap();
    assert_eq!(log.read(BULK, 1..2, usize::MAX).unwrap().len(), 1);
}
