//! The Raft logs of all a store's partitions, interleaved, so that one sync serves them all (group commit: DeWitt et
//! al., 1984).
//!
//! - `batch` is what one sync writes, and `files` finds the batches again.
//! - `tail` writes them, into new files or `spares`.
//! - `index` says where each entry is.

mod batch;
mod files;
mod index;
mod spares;
mod tail;

pub use batch::Apart;

use super::atomic_file;
use super::serial::{SALT, Salt};
use crate::disk::bad_pages;
use crate::error::{At, Result, StoreError, is_unreadable};
use crate::machine::free_disk;
use batch::{Change, Item};
use bytes::Bytes;
use index::{Index, Slot};
use parking_lot::Mutex;
use spares::Spares;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, io, thread};
use tablestack_net::private;
use tablestack_replica::{Entry, LogState, Write};
use tablestack_wire::{Format, PartitionId, codec};
use tail::{FILE_BYTES, Tail};

/// The most entries in one read.
const READ_ENTRIES: usize = 4096;
/// A start reads so many files at once.
const SCANNED_TOGETHER: usize = 4;
/// A file with less than this left in it is always worth freeing.
const FEW_BYTES: u64 = FILE_BYTES / 32;
/// Other entries are copied only once the log is so many times their size, and some slack more.
const WORST_RATIO: u64 = 3;
/// Checkpoints soon free a busy log's files by themselves.
const BUSY_SLACK_BYTES: u64 = 1 << 30;

/// An entry as the log has it.
pub struct Logged {
    pub entry: Entry,
    /// Set if the entry's blobs are on the blob log alone.
    pub apart: Option<Apart>,
}

/// Its locks are taken in the order of their fields.
pub struct Log {
    folder: PathBuf,
    salt: Salt,
    /// Held while entries move, or files are freed.
    purging: Mutex<()>,
    tail: Mutex<Tail>,
    index: Mutex<Index>,
    spares: Spares,
    written_bytes: AtomicUsize,
}

impl Log {
    /// Leaves out a torn tail. Damage elsewhere is an error, now or when the entries are read.
    pub fn open(folder: PathBuf) -> Result<Log> {
        private::create_folder(&folder).at(&folder)?;
        let salt = Salt::of_log(&folder)?;
        let (index, serial) = replay(&folder, salt)?;
        let (tail, spares) = (Tail::at(serial).into(), Spares::without_leftovers(&folder)?);
        let (purging, written_bytes) = Default::default();
        let log = Log { folder, salt, purging, tail, index: index.into(), spares, written_bytes };
        // With a batch after it, nothing that has been recovered can later pass for a torn tail.
        log.begin_new_file().map(|()| log)
    }

    /// The oldest format of any entry. This changes nothing, and reports no damage.
    pub fn oldest_format_in(folder: &Path) -> Option<Format> {
        let (index, _) = replay(folder, atomic_file::read(&folder.join(SALT)).ok()??).ok()?;
        let format = |&slot| load(folder, &[slot], false).ok()?[0].entry.format();
        // Formats only rise along a partition's log.
        index.partitions.values().filter_map(|held| held.slots.values().find_map(format)).min()
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn state(&self, partition: PartitionId) -> Option<LogState> {
        self.index.lock().partitions.get(&partition).map(|held| held.state.clone())
    }

    /// Makes the writes durable, all or none. `apart` is asked about each entry that has blobs, in order. If it does not
    /// say where those are, the log keeps them.
    pub fn append(&self, writes: &[Write], mut apart: impl FnMut(&Entry) -> Option<Apart>) -> Result<()> {
        let (mut changes, mut data) = (Vec::new(), Vec::new());
        for Write { partition, clear, entries, state, .. } in writes {
            let mut items = Vec::new();
            for entry @ Entry { index, term, body, blobs } in entries {
                let apart = entry.placement().and_then(|_| apart(entry));
                let blobs = if apart.is_some() { &[] } else { &blobs[..] };
                let (body_len, blobs_len) = (body.len() as u32, blobs.len() as u32);
                let checksum = Item::checksum_of(body, blobs);
                items.push(Item { index: *index, term: *term, body_len, blobs_len, checksum, apart });
                data.extend([&body[..], blobs]);
            }
            changes.push(Change { partition: *partition, clear: *clear, state: Some(state.clone()), items });
        }
        self.commit(&mut self.tail.lock(), changes, &data)
    }

    /// Deletes all that the log has of some partitions.
    pub fn forget(&self, partitions: &[PartitionId]) -> Result<()> {
        let change = |&partition| Change { partition, clear: true, state: None, items: Vec::new() };
        self.commit(&mut self.tail.lock(), partitions.iter().map(change).collect(), &[])
    }

    /// Reads consecutive entries from the start of `range`, or none if they have been deleted.
    pub fn read(&self, partition: PartitionId, range: Range<u64>, max_bytes: usize) -> Result<Vec<Logged>> {
        let entries = self.read_twice(|afresh| {
            let (index, mut bytes) = (self.index.lock(), 0);
            let Some(held) = index.partitions.get(&partition) else { return Ok(Vec::new()) };
            let slots = range.clone().map_while(|index| held.slots.get(&index).copied()).take_while(|slot| {
                bytes += slot.item.bytes() as usize;
                bytes <= max_bytes || slot.item.index == range.start
            });
            let slots = Vec::from_iter(slots.take(READ_ENTRIES));
            drop(index);
            load(&self.folder, &slots, afresh)
        })?;
        let mut formats = entries.iter().filter_map(|logged| logged.entry.format());
        formats.try_for_each(|format| StoreError::check_format(&self.folder, format))?;
        Ok(entries)
    }

    /// Where the blobs of the entries after `index` are, unless the log has them.
    pub fn apart_after(&self, partition: PartitionId, index: u64) -> Vec<Apart> {
        let all = self.index.lock();
        let slots = all.partitions.get(&partition).into_iter().flat_map(|held| held.slots.range(index + 1..));
        slots.filter_map(|(_, slot)| slot.item.apart).collect()
    }

    /// Checks that a start would find every batch, with a copy to spare. `pace` is told how much has been read.
    pub fn check_files(&self, mut pace: impl FnMut(usize)) -> Result<()> {
        self.salt.mend(&self.folder)?;
        let tail = self.tail.lock();
        let (serial, files) = (tail.serial, self.index.lock().files.clone());
        drop(tail);
        for ((&first, usage), &end) in files.iter().zip(files.keys().skip(1).chain([&serial])) {
            self.read_twice(|afresh| {
                if !self.index.lock().files.contains_key(&first) {
                    return Ok(());
                }
                let batches = files::scan(&self.folder, self.salt, first, Some(end), afresh)?;
                match batches.iter().all(|batch| batch.has_both_copies) {
                    true => Ok(()),
                    false => {
                        Err(StoreError::damaged(&files::path(&self.folder, first), "a directory has changed"))
                    }
                }
            })?;
            pace(usage.bytes as usize);
        }
        Ok(())
    }

    /// Writes an empty batch, so that damage to any earlier one cannot pass for a torn tail.
    pub fn seal(&self) -> Result<()> {
        self.commit(&mut self.tail.lock(), Vec::new(), &[])
    }

    pub fn begin_new_file(&self) -> Result<()> {
        let mut tail = self.tail.lock();
        tail.close();
        self.commit(&mut tail, Vec::new(), &[])
    }

    pub fn size(&self) -> u64 {
        self.index.lock().total().bytes
    }

    /// The bytes of entries written since the log was opened.
    pub fn written_bytes(&self) -> usize {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Frees the oldest files, as far as the entries that are left in them are worth copying. A `thrifty` purge copies
    /// more, and keeps no spares. If it meets damage, the originals stay in use.
    pub fn purge(&self, thrifty: bool) -> Result<()> {
        if thrifty {
            self.spares.clear().at(&self.folder)?;
        }
        let slack = if thrifty { FILE_BYTES } else { BUSY_SLACK_BYTES };
        self.free_files(!thrifty, |_, live| {
            let total = self.index.lock().total();
            let is_worth_copying = live < FEW_BYTES || total.bytes > WORST_RATIO * total.live + slack;
            live == 0 || is_worth_copying && total.bytes > FILE_BYTES && self.has_room_for(live)
        })
    }

    /// Whether the disk has room for the copy of a file.
    pub fn has_room_to_move(&self) -> bool {
        self.has_room_for(FILE_BYTES)
    }

    fn has_room_for(&self, copies: u64) -> bool {
        free_disk(&self.folder).is_none_or(|free| free > 2 * copies + FEW_BYTES)
    }

    /// Copies all entries that are still held, and deletes every file that there was.
    pub fn move_to_new_files(&self) -> Result<()> {
        self.begin_new_file()?;
        let newest = self.index.lock().files.keys().next_back().copied();
        self.free_files(false, |file, _| Some(file) < newest)
    }

    /// Does `work` while nothing writes to the log's files.
    pub fn while_still<T>(&self, work: impl FnOnce() -> T) -> T {
        let _still = (self.purging.lock(), self.tail.lock());
        work()
    }

    /// A purge can take a file from under a read. So only a read that keeps purges out shows damage.
    fn read_twice<T>(&self, read: impl Fn(bool) -> Result<T>) -> Result<T> {
        read(false).or_else(|_| {
            let _no_purge = self.purging.lock();
            read(true)
        })
    }

    /// Frees the oldest file for as long as `is_due` says so, given its number and its live bytes.
    ///
    /// A crash may bring any of them back. A start then meets a gap, and does without all that is before it.
    fn free_files(&self, keeps_spares: bool, is_due: impl Fn(u64, u64) -> bool) -> Result<()> {
        let _purging = self.purging.lock();
        loop {
            let oldest =
                Vec::from_iter(self.index.lock().files.iter().take(2).map(|(&file, it)| (file, it.live)));
            let [(file, live), _newer] = oldest[..] else { return Ok(()) };
            if !is_due(file, live) {
                return Ok(());
            }
            if live > 0 {
                self.copy_entries_of(file)?;
            }
            self.index.lock().files.remove(&file);
            let path = files::path(&self.folder, file);
            match if keeps_spares { self.spares.keep_or_delete(&path) } else { fs::remove_file(&path) } {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                freed => freed.at(&path)?,
            }
        }
    }

    fn copy_entries_of(&self, file: u64) -> Result<()> {
        let mut left = Vec::new();
        for (&partition, held) in &self.index.lock().partitions {
            left.push((
                partition,
                Vec::from_iter(held.slots.values().filter(|slot| slot.file == file).copied()),
            ));
        }
        let read =
            |slots: &[Slot]| load(&self.folder, slots, false).or_else(|_| load(&self.folder, slots, true));
        let entries = left.iter().map(|(_, slots)| read(slots)).collect::<Result<Vec<_>>>()?;

        // Some may have been replaced meanwhile. None can be from here on.
        let (mut tail, index) = (self.tail.lock(), self.index.lock());
        let (mut changes, mut data) = (Vec::new(), Vec::new());
        for ((partition, slots), entries) in left.iter().zip(&entries) {
            let (Some(held), mut items) = (index.partitions.get(partition), Vec::new()) else { continue };
            for (slot, Logged { entry, .. }) in slots.iter().zip(entries) {
                if held.slots.get(&entry.index) == Some(slot) {
                    items.push(slot.item);
                    data.extend([&entry.body[..], &entry.blobs[..]]);
                }
            }
            changes.push(held.change(*partition, items));
        }
        drop(index);
        self.commit(&mut tail, changes, &data)
    }

    fn commit(&self, tail: &mut Tail, mut changes: Vec<Change>, data: &[&[u8]]) -> Result<()> {
        if tail.is_closed() {
            changes.splice(..0, self.index.lock().restate());
        }
        let directory = codec::encode_versioned(&changes);
        let (file, offset) =
            tail.write((&self.folder, self.salt, &self.spares), &directory, data).at(&self.folder)?;
        self.index.lock().apply(file, offset, changes);
        self.written_bytes.fetch_add(data.iter().map(|piece| piece.len()).sum(), Ordering::Relaxed);
        Ok(())
    }
}

/// Also returns the number of the next batch.
fn replay(folder: &Path, salt: Salt) -> Result<(Index, u64)> {
    let numbers = files::numbers(folder)?;
    let ends = numbers.iter().skip(1).copied().map(Some).chain([None]);
    let (mut index, mut serial) = (Index::default(), 1);
    // Earlier files are freed only once a later one has a batch.
    let oldest = numbers.first().filter(|&&first| first > serial);
    let mut damage = oldest.map(|&first| StoreError::damaged(&files::path(folder, first), "it has no batch"));
    for some in Vec::from_iter(numbers.iter().copied().zip(ends)).chunks(SCANNED_TOGETHER) {
        let scanned = thread::scope(|scope| {
            let scan = |&(first, end)| scope.spawn(move || files::scan(folder, salt, first, end, false));
            let scans = Vec::from_iter(some.iter().map(scan));
            Vec::from_iter(scans.into_iter().map(|scan| scan.join().expect("a panic ends the process")))
        });
        for (&(first, _), batches) in some.iter().zip(scanned) {
            index.files.entry(first).or_default();
            match batches {
                Ok(batches) => {
                    serial = first + batches.len() as u64;
                    // A file's first batch has all states, and those show whose entries are missing.
                    damage.take_if(|_| !batches.is_empty());
                    batches
                        .into_iter()
                        .for_each(|batch| index.apply(first, batch.data as u64, batch.changes));
                }
                Err(error) if error.is_damage() => {
                    tracing::error!("{error}");
                    index.distrust();
                    damage = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
    }
    damage.map_or(Ok((index, serial)), Err)
}

fn load(folder: &Path, slots: &[Slot], afresh: bool) -> Result<Vec<Logged>> {
    let mut entries = Vec::new();
    for slots in slots.chunk_by(|one, next| one.file == next.file) {
        let path = files::path(folder, slots[0].file);
        let file = files::open(&path, afresh)?;
        for Slot { offset, item, .. } in slots {
            let mut bytes = vec![0; item.bytes() as usize];
            match bad_pages::insist(&path, || file.read_exact_at(&mut bytes, *offset)).at(&path)? {
                Err(error) if is_unreadable(&error) => {
                    Err(StoreError::damaged(&path, "a sector cannot be read"))
                }
                Ok(()) if !item.is_intact_in(&bytes) => {
                    Err(StoreError::damaged(&path, "an entry has changed"))
                }
                read => read.at(&path),
            }?;
            let mut body = Bytes::from(bytes);
            let blobs = body.split_off(item.body_len as usize);
            entries.push(Logged {
                entry: Entry { index: item.index, term: item.term, body, blobs },
                apart: item.apart,
            });
        }
    }
    Ok(entries)
}
