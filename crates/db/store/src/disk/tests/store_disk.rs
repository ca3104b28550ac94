//! Several partitions on one log and on the shared blobs, against a model in memory.

use super::folder::map;
use super::recovery::{fill_a_file, holding};
use super::{files, flip_byte};
use crate::disk::{ALL_ADDRESSES, Folder, Layout, Span, StoreDisk};
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;
use tablestack_replica::{Entry, Write};
use tablestack_wire::content::{Address, Segment};
use tablestack_wire::{PartitionId, codec};
use tempfile::TempDir;

const PARTITIONS: [PartitionId; 3] = [PartitionId(0), PartitionId(1), PartitionId(2)];

struct Store {
    disk: Arc<StoreDisk>,
    models: [Model; 3],
    random: u64,
    folder: Folder,
    _path: TempDir,
}

#[derive(Clone, Default)]
struct Model {
    base: u64,
    entries: Vec<Entry>,
    next: Address,
    live: BTreeMap<Address, Vec<u8>>,
}

fn open(folder: &Folder) -> Arc<StoreDisk> {
    StoreDisk::open(folder, &Layout { replica_threads: vec![PARTITIONS.into()] }, &map(3, 2)).unwrap()
}

fn span((&address, bytes): (&Address, &Vec<u8>)) -> Span {
    Span { address, len: bytes.len() as u32 }
}

impl Store {
    fn new(random: u64) -> Store {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::lock(path.path()).unwrap();
        Store { disk: open(&folder), models: Default::default(), random, folder, _path: path }
    }

    fn below(&mut self, bound: usize) -> usize {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.random >> 33) as usize % bound
    }

    fn write_of(&self, at: usize, entries: Vec<Entry>) -> Write {
        let model = &self.models[at];
        let state = holding(model.base, model.base + model.entries.len() as u64);
        Write { number: 0, partition: PARTITIONS[at], clear: false, entries, state }
    }

    /// An entry with three values of this size.
    fn entry(&mut self, at: usize, size: usize) -> Write {
        let values = [(); 3].map(|()| Vec::from_iter((0..size).map(|_| self.below(256) as u8)));
        let (model, blobs) = (&mut self.models[at], values.concat());
        let body = codec::encode(&Some((model.next, blobs.len() as u32)));
        for value in values {
            model.live.insert(model.next, value);
            model.next.offset += size as u32;
        }
        let entry =
            Entry { index: model.base + model.entries.len() as u64 + 1, term: 0, body, blobs: blobs.into() };
        model.entries.push(entry.clone());
        self.write_of(at, vec![entry])
    }

    fn log_on_all(&mut self, size: usize) {
        let writes = [0, 1, 2].map(|at| self.entry(at, size));
        self.disk.append(&writes).unwrap();
    }

    /// Does what a checkpoint does. Of each ten values, so many have died.
    fn checkpoint(&mut self, at: usize, deaths: usize) {
        let mut live = std::mem::take(&mut self.models[at].live);
        live.retain(|_, _| self.below(10) >= deaths);
        let (model, blob_log) = (&mut self.models[at], &self.disk.blob_logs[&PARTITIONS[at]]);
        model.base += model.entries.drain(..).count() as u64;
        blob_log.sync().unwrap();
        blob_log.release(model.next, live.iter().map(span)).unwrap();
        model.live = live;
        self.disk.append(&[self.write_of(at, Vec::new())]).unwrap();
    }

    fn tidy(&self) -> u64 {
        while self.disk.shared_blobs.tidy(Duration::ZERO).unwrap() {}
        files(&self.folder.shared_blobs(), "").iter().map(|it| it.metadata().unwrap().blocks() * 512).sum()
    }

    fn restart(&mut self) {
        self.disk = open(&self.folder);
        // This part is the replica threads'.
        for (id, model) in PARTITIONS.into_iter().zip(&self.models) {
            for logged in self.disk.log.read(id, model.base + 1..u64::MAX, usize::MAX).unwrap() {
                self.disk.blob_logs[&id]
                    .write(logged.entry.placement().unwrap().0, &logged.entry.blobs)
                    .unwrap();
            }
        }
        self.tidy();
    }

    fn check(&self) {
        for (id, model) in PARTITIONS.into_iter().zip(&self.models) {
            let blob_log = &self.disk.blob_logs[&id];
            assert!(model.live.iter().all(|value| blob_log.read(span(value)).unwrap() == *value.1));
            let logged = self.disk.log.read(id, model.base + 1..u64::MAX, usize::MAX).unwrap();
            let entries = logged.into_iter().map(|logged| match logged.apart {
                Some(apart) => Entry { blobs: blob_log.read(apart.span).unwrap().into(), ..logged.entry },
                None => logged.entry,
            });
            assert!(Vec::from_iter(entries) == model.entries);
            assert_eq!(self.disk.log.state(id).unwrap_or_default().range().start, model.base + 1);
        }
    }

    fn step(&mut self) {
        let at = self.below(3);
        match self.below(14) {
            0 => self.restart(),
            1 => self.checkpoint(at, 4),
            2 => drop(self.tidy()),
            3 => self.disk.log.move_to_new_files().unwrap(),
            4 => self.disk.blob_logs[&PARTITIONS[at]].sync().unwrap(),
            // A new leader replaces the last two entries.
            5 => {
                let model = &mut self.models[at];
                for entry in model.entries.split_off(model.entries.len().saturating_sub(2)) {
                    model.live.split_off(&entry.placement().unwrap().0);
                }
                model.next =
                    Address { segment: Segment { term: model.next.segment.term + 1, number: 0 }, offset: 0 };
                self.log_on_all(5_000);
            }
            // All entries come a second time.
            6 => self
                .disk
                .append(&[0, 1, 2].map(|at| self.write_of(at, self.models[at].entries.clone())))
                .unwrap(),
            _ => {
                let writes = Vec::from_iter((0..=self.below(4)).map(|_| {
                    let (at, size) = (self.below(3), [10, 700, 5_000, 12_000][self.below(4)]);
                    self.entry(at, size)
                }));
                self.disk.append(&writes).unwrap();
            }
        }
    }
}

#[test]
fn all_that_is_live_comes_back_and_all_the_rest_is_freed() {
    for seed in 0..12 {
        let mut store = Store::new(seed);
        for _ in 0..100 {
            store.step();
            store.check();
        }
        assert!(store.tidy() > 0);
        (0..3).for_each(|at| store.checkpoint(at, 10));
        store.restart();
        assert!(files(&store.folder.shared_blobs(), "").is_empty());
        assert!(files(&store.folder.blob_log(PARTITIONS[1]), ".places").is_empty());
    }
}

#[test]
fn the_blobs_of_several_partitions_are_written_once_and_each_frees_only_its_own() {
    let mut store = Store::new(0);
    store.log_on_all(40_960);
    assert!(store.disk.log.size() < 1_000 && store.tidy() == 9 * 40_960);
    store.checkpoint(1, 10);
    assert_eq!(store.tidy(), 6 * 40_960);
    store.disk.blob_logs[&PARTITIONS[0]].gather().unwrap();
    assert_eq!(store.tidy(), 3 * 40_960);
    store.check();
    store.disk.blob_logs[&PARTITIONS[2]].clear(|| Some(())).unwrap();
    assert_eq!(store.tidy(), 0);
}

#[test]
fn shared_blobs_and_their_lists_are_mended() {
    let mut store = Store::new(0);
    store.log_on_all(5_000);
    (0..3).for_each(|at| store.checkpoint(at, 0));
    let list = |at: usize| files(&store.folder.blob_log(PARTITIONS[at]), ".places").remove(0);
    [0, 1].map(list).iter().for_each(|list| flip_byte(list, 6));
    store.disk.blob_logs[&PARTITIONS[0]].mend_lists().unwrap();
    let refill = |store: &mut Store, partitions: &[usize]| {
        store.restart();
        for &at in partitions {
            let blob_log = &store.disk.blob_logs[&PARTITIONS[at]];
            for value in &store.models[at].live {
                assert!(blob_log.read(span(value)).unwrap() != *value.1);
                blob_log.write(*value.0, value.1).and_then(|()| blob_log.sync()).unwrap();
            }
        }
        store.restart();
        store.check();
    };
    refill(&mut store, &[1]);
    fs::remove_dir_all(store.folder.shared_blobs()).unwrap();
    // Partition 1 now has its bytes in its own segment.
    refill(&mut store, &[0, 2]);
}

#[test]
fn a_span_beyond_any_segment_reads_as_zeros() {
    let mut store = Store::new(0);
    store.log_on_all(5_000);
    for address in [ALL_ADDRESSES.end, Address { offset: u32::MAX - 3, ..Address::default() }] {
        assert_eq!(store.disk.blob_logs[&PARTITIONS[0]].read(Span { address, len: 9 }).unwrap(), [0; 9]);
    }
}

/// A power cut may keep any of the last write's sectors from the disk. A spare then shows its old batches there.
#[test]
fn the_last_batch_is_there_whole_or_not_at_all() {
    let mut store = Store::new(0);
    (0..20).for_each(|_| store.log_on_all(300));
    (0..3).for_each(|at| store.checkpoint(at, 0));
    store.disk.log.begin_new_file().and_then(|()| store.disk.log.purge(false)).unwrap();
    assert_eq!(files(&store.folder.log(), ".spare").len(), 1);
    store.disk.log.begin_new_file().unwrap();
    store.log_on_all(300);
    let kept = files(&store.folder.log(), ".raftlog");
    let (newest, models) = (kept.last().unwrap(), store.models.clone());
    let before = fs::read(newest).unwrap();
    store.log_on_all(600);
    let after = fs::read(newest).unwrap();
    store.models = models;
    let sectors = (0..after.len()).step_by(512).map(|start| start..start + 512);
    // Padding is no part of the batch.
    let sectors = sectors.filter(|it| after[it.clone()] != [0; 512]);
    let sectors = Vec::from_iter(sectors.filter(|it| before[it.clone()] != after[it.clone()]));
    assert!(sectors.len() > 10);
    for sector in sectors {
        fs::write(newest, [&after[..sector.start], &before[sector.clone()], &after[sector.end..]].concat())
            .unwrap();
        for _restart in 0..2 {
            store.restart();
            store.check();
        }
        files(&store.folder.log(), ".raftlog")[kept.len()..].iter().try_for_each(fs::remove_file).unwrap();
    }
}

#[test]
fn a_purge_copies_the_few_entries_that_keep_a_file_and_a_crash_may_bring_that_file_back() {
    let mut store = Store::new(0);
    store.log_on_all(10);
    (0..2).for_each(|_| fill_a_file(&store.disk.log));
    let oldest = files(&store.folder.log(), ".raftlog").remove(0);
    let bytes = fs::read(&oldest).unwrap();
    store.disk.log.purge(true).unwrap();
    assert!(store.disk.log.size() < 10_000 && files(&store.folder.log(), "").len() == 2);
    store.check();
    fs::write(oldest, bytes).unwrap();
    store.restart();
    store.check();
}

#[test]
fn the_scrub_finds_a_damaged_directory_and_a_move_leaves_it_behind() {
    let mut store = Store::new(0);
    store.log_on_all(10);
    store.disk.log.check_files(drop).unwrap();
    flip_byte(&files(&store.folder.log(), ".raftlog")[0], 100);
    assert!(store.disk.log.check_files(drop).unwrap_err().is_damage());
    store.disk.log.move_to_new_files().unwrap();
    store.restart();
    store.check();
}

#[test]
fn no_damaged_byte_of_a_batch_costs_a_start_more_than_one_entry() {
    let mut store = Store::new(0);
    let start = store.disk.log.size() as usize;
    (0..2).for_each(|_| store.log_on_all(1));
    let end = store.disk.log.size() as usize;
    store.log_on_all(1);
    let path = files(&store.folder.log(), ".raftlog").remove(0);
    let whole = fs::read(&path).unwrap();
    for position in (start..end).step_by(3) {
        files(&store.folder.log(), ".raftlog").into_iter().try_for_each(fs::remove_file).unwrap();
        fs::write(&path, &whole).unwrap();
        flip_byte(&path, position);
        let log = crate::disk::Log::open(store.folder.log()).unwrap();
        let entries = (0..3).flat_map(|at| store.models[at].entries.iter().map(move |entry| (at, entry)));
        let lost = entries.filter(|&(at, entry)| {
            let read = log.read(PARTITIONS[at], entry.index..entry.index + 1, 0).unwrap_or_default();
            read.first().map(|it| &it.entry) != Some(entry)
        });
        assert!(lost.count() <= 1, "byte {position}");
    }
}

#[test]
fn a_damaged_or_missing_list_of_pieces_costs_no_bytes() {
    let mut store = Store::new(0);
    store.log_on_all(20_000);
    (0..3).for_each(|at| store.checkpoint(at, 0));
    let (before, list) = (store.tidy(), files(&store.folder.blob_log(PARTITIONS[1]), ".places").remove(0));
    flip_byte(&list, 10);
    let alone =
        StoreDisk::open(&store.folder, &Layout { replica_threads: vec![PARTITIONS.into()] }, &map(1, 2));
    assert!(matches!(alone, Err(crate::StoreError::LastCopy { .. })));

    fs::remove_file(list).unwrap();
    store.disk = open(&store.folder);
    let unclaimed = store.disk.shared_blobs.claim_the_rest();
    assert_eq!(store.tidy(), before);
    unclaimed.into_iter().for_each(|span| store.disk.shared_blobs.free(span));
    assert!(store.tidy() < before);
}

#[test]
fn damage_to_the_last_batch_passes_for_a_torn_tail_only_within_the_entries_of_an_unsealed_log() {
    for is_sealed in [false, true] {
        let mut store = Store::new(0);
        store.log_on_all(50);
        if is_sealed {
            store.disk.log.seal().unwrap();
        }
        let path = files(&store.folder.log(), ".raftlog").remove(0);
        let (whole, entry) = (fs::read(&path).unwrap(), &store.models[1].entries[0]);
        let within_entry = memchr::memmem::find(&whole, &entry.blobs).unwrap();
        // Each header begins with the salt, and the file's first batch has two.
        let headers = memchr::memmem::find_iter(&whole, &whole[..16]).skip(2).take(2);
        for position in headers.chain([within_entry]) {
            files(&store.folder.log(), ".raftlog").into_iter().try_for_each(fs::remove_file).unwrap();
            fs::write(&path, &whole).unwrap();
            flip_byte(&path, position);
            let read = crate::disk::Log::open(store.folder.log()).unwrap().read(PARTITIONS[1], 1..2, 0);
            match (position == within_entry, is_sealed) {
                (false, _) => assert_eq!(&read.unwrap()[0].entry, entry),
                (true, true) => assert!(read.is_err_and(|error| error.is_damage())),
                (true, false) => assert!(read.unwrap().is_empty()),
            }
        }
    }
}
