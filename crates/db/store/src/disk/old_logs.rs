//! Format 11 had a log for each replica thread, in the files of `raft-engine`. A start copies them into the store's log.
//!
//! The copy gets its name only when it is whole, and the old logs are deleted after that. So a crash at any point only
//! leaves work for the next start.

use super::bad_pages;
use super::copied::Copied;
use super::engine_files::EngineFiles;
use super::engine_flaws::{self, DAMAGE};
use super::engine_records::{Blobs, Records, STATE_KEY};
use super::folder::{Folder, Layout};
use super::listing::exists;
use super::log::{Apart, Log};
use super::segments::Span;
use super::serial::Salt;
use super::tolerance::tolerate;
use crate::error::{At, Result, StoreError, is_unreadable};
use bytes::Bytes;
use raft::eraftpb::Entry as Record;
use raft_engine::Engine;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io, thread};
use tablestack_net::private;
use tablestack_replica::{Entry, LogState, Write};
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::{PartitionId, codec};

/// How much of a log is in memory at once.
const STEP_BYTES: usize = 4 << 20;
const STEP_ENTRIES: u64 = 4096;

pub fn convert(folder: &Folder, layout: &Layout, map: &ClusterMap) -> Result<()> {
    let mut olds = Vec::new();
    for (number, ids) in layout.replica_threads.iter().enumerate() {
        let old = folder.old_log(number);
        olds.extend(exists(&old)?.then_some((old, ids)));
    }
    let (new, draft) = (folder.log(), folder.log().with_extension("draft"));
    let Some(parent) = new.parent().filter(|_| !olds.is_empty()) else { return Ok(()) };
    if !exists(&new)? {
        if exists(&draft)? {
            fs::remove_dir_all(&draft).at(&draft)?;
        }
        let log = Log::open(draft.clone())?;
        for (old, partitions) in &olds {
            // The engine caches blocks by thread and by position alone, so each log needs a thread of its own.
            let copy = || copy_log(folder, old, partitions, map, &log);
            thread::scope(|scope| scope.spawn(copy).join().expect("a panic ends the process"))?;
        }
        fs::rename(&draft, &new).and_then(|()| private::sync_folder(parent)).at(&new)?;
    }
    olds.iter().filter(|(old, _)| old.exists()).try_for_each(|(old, _)| fs::remove_dir_all(old).at(old))?;
    private::sync_folder(parent).at(parent)
}

fn copy_log(
    folder: &Folder,
    old: &Path,
    partitions: &[PartitionId],
    map: &ClusterMap,
    log: &Log,
) -> Result<()> {
    let engine = match open(old).map_err(|error| blame_bad_sector(error, old)) {
        Ok(engine) => engine,
        Err(error) => return tolerate(error, partitions, map).and_then(|()| folder.set_aside(old)),
    };
    let mut damaged = Vec::new();
    for &partition in partitions {
        if let Err(error) = copy_partition(&engine, old, partition, log) {
            tolerate(error, &[partition], map)?;
            damaged.push(partition);
        }
    }
    if damaged.is_empty() { Ok(()) } else { folder.copy_aside(old).and_then(|()| log.forget(&damaged)) }
}

/// Cuts off a torn tail. Damage elsewhere is an error, now or when it is read.
fn open(old: &Path) -> Result<Engine<EngineFiles>> {
    let salt = Salt::of_log(old)?;
    engine_flaws::check(old)?;
    let config = raft_engine::Config { dir: old.to_string_lossy().into(), ..Default::default() };
    let files = Arc::new(EngineFiles { salt, copied: Copied::check(old)? });
    let opened = engine_flaws::watch(old, || Engine::open_with_file_system(config, files));
    let engine = opened.map_err(|error| translate(error, old))?;
    // The engine has made files whose headers it does not sync.
    private::sync_tree(old).at(old).map(|()| engine)
}

fn copy_partition(engine: &Engine<EngineFiles>, old: &Path, partition: PartitionId, log: &Log) -> Result<()> {
    let (group, damaged) = (partition.0.into(), |error| StoreError::damaged(old, error));
    let Some(state) = engine.get(group, STATE_KEY) else { return Ok(()) };
    let state: LogState = codec::decode_versioned(&state).map_err(damaged)?;
    let mut unread = state.range();
    loop {
        let (mut records, mut entries, mut aparts) = (Vec::new(), Vec::new(), BTreeMap::new());
        if !unread.is_empty() {
            let end = unread.end.min(unread.start + STEP_ENTRIES);
            let read =
                engine.fetch_entries_to::<Records>(group, unread.start, end, Some(STEP_BYTES), &mut records);
            if read.map_err(|error| translate(error, old))? == 0 {
                return Err(StoreError::damaged(
                    old,
                    format!("entries of partition {partition} are missing"),
                ));
            }
        }
        unread.start += records.len() as u64;
        for Record { index, term, data: body, context, .. } in records {
            let mut entry = Entry { index, term, body, blobs: Bytes::new() };
            match (codec::decode(&context).map_err(damaged)?, entry.placement()) {
                (Blobs::Here(bytes), _) => entry.blobs = context.slice_ref(bytes),
                (Blobs::OnBlobLog { checksum }, Some((address, len))) => {
                    aparts.insert(index, Apart { span: Span { address, len }, checksum, place: None });
                }
                (Blobs::OnBlobLog { .. }, None) => {}
            }
            entries.push(entry);
        }
        let write = Write { number: 0, partition, clear: false, entries, state: state.clone() };
        log.append(&[write], |entry| aparts.get(&entry.index).copied())?;
        if unread.is_empty() {
            return Ok(());
        }
    }
}

/// For work that both reads and writes. A write that fails is no damage, and no reason to give up a log.
fn blame_bad_sector(error: StoreError, folder: &Path) -> StoreError {
    if !matches!(&error, StoreError::Disk { cause, .. } if is_unreadable(cause)) {
        return error;
    }
    let bad_sector = engine_flaws::files(folder).into_iter().flatten().find_map(|path| {
        let error = bad_pages::insist(&path, || fs::read(&path)).ok()?.err().filter(is_unreadable)?;
        Some(StoreError::damaged(&path, error))
    });
    bad_sector.unwrap_or(error)
}

fn translate(error: raft_engine::Error, folder: &Path) -> StoreError {
    match error {
        raft_engine::Error::Io(cause) if cause.kind() == DAMAGE => StoreError::damaged(folder, cause),
        raft_engine::Error::Io(cause) => StoreError::Disk { path: folder.into(), cause },
        error @ (raft_engine::Error::TryAgain(_) | raft_engine::Error::Other(_)) => {
            StoreError::Disk { path: folder.into(), cause: io::Error::other(error) }
        }
        error => StoreError::damaged(folder, error),
    }
}
