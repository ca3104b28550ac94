//! Finding data of a format that this release cannot open, before anything is written.
//!
//! A release marks a folder with its own format as it starts. The logs and checkpoints follow only minutes later. So the
//! marks do not prove that this release can replay the folder, and the entries themselves must be looked at.
//!
//! These checks report no damage. That is left to the code that opens the files, and can set them aside.

use super::checkpoints::{Checkpoints, MANIFEST};
use super::engine_records::{Records, STATE_KEY};
use super::log::Log;
use super::read_only::ReadOnly;
use super::{atomic_file, engine_flaws};
use crate::error::{Result, StoreError};
use raft_engine::{Config, Engine};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use tablestack_engine::System;
use tablestack_replica::{Entry, LogState};
use tablestack_wire::{Format, codec};

/// Checks a small file that each release writes again in its own format, and returns that format.
pub fn check_mark(file: &Path) -> Result<Option<Format>> {
    let format = atomic_file::format_of(file)?;
    check(file, format).map(|()| format)
}

pub fn check_checkpoint(folder: &Path) -> Result<()> {
    check_mark(&folder.join(MANIFEST))?;
    let header = Checkpoints::pages_in(folder).ok().and_then(|mut pages| System::header_in(&mut pages).ok());
    check(folder, header.map(|header| header.format))
}

/// Checks all entries of a log. Those that a checkpoint covers count too, since a follower may be sent them.
pub fn check_entries(folder: &Path, is_old: bool) -> Result<()> {
    if !is_old {
        return check(folder, Log::oldest_format_in(folder));
    }
    // The engine caches blocks by thread and by position alone, so each log needs a thread of its own.
    let oldest = thread::scope(|scope| scope.spawn(|| oldest_in_log(folder)).join());
    check(folder, oldest.ok().flatten())
}

fn check(path: &Path, format: Option<Format>) -> Result<()> {
    format.map_or(Ok(()), |format| StoreError::check_format(path, format))
}

fn oldest_in_log(folder: &Path) -> Option<Format> {
    engine_flaws::check(folder).ok()?;
    let config = Config { dir: folder.to_string_lossy().into(), ..Config::default() };
    let open = || Engine::open_with_file_system(config, Arc::new(ReadOnly));
    let engine = engine_flaws::watch(folder, open).ok()?;
    engine.raft_groups().into_iter().filter_map(|group| oldest_in_group(&engine, group)).min()
}

/// Formats only rise along a partition's log, so its first entry with a body has the oldest.
fn oldest_in_group(engine: &Engine<ReadOnly>, group: u64) -> Option<Format> {
    let state = engine.get(group, STATE_KEY)?;
    let (of_state, _) = codec::decode_first::<Format>(&state).ok()?;
    if of_state < Format::OLDEST {
        return Some(of_state);
    }
    codec::decode_versioned::<LogState>(&state).ok()?.range().find_map(|index| {
        let record = engine.get_entry::<Records>(group, index).ok()??;
        Entry { index, term: record.term, body: record.data, blobs: Default::default() }.format()
    })
}
