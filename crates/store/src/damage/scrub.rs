//! A slow walk over all that one shard has on disk, so that damage is found in what nobody reads.
//!
//! It asks the shard for a few rows at a time, and so keeps no frozen tables alive. Between steps it
//! looks into the fetches that have failed.

use super::mend;
use crate::disk::{Partition, ShardDisk, runs};
use crate::error::{Result, StoreError};
use crate::node::{Node, Port};
use crate::shard::Input;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{mem, thread};
use tablestack_protocol::PartitionId;
use tablestack_protocol::content::{Address, Extent};

/// How fast one shard's files are read.
const BYTES_A_SECOND: f64 = (8 << 20) as f64;
const STEP_EXTENTS: usize = 1024;
const STEP_LOG_BYTES: usize = 1 << 20;
/// The rest before the first pass, and after one that left something to do.
const SHORT_REST: Duration = Duration::from_secs(60);
/// How long a doubt waits to be looked into.
const NAP: Duration = Duration::from_millis(250);
/// Further doubts are dropped. If any is justified, a whole pass follows.
const MAX_DOUBTS: usize = 256;

/// Addresses at which a fetch has failed. Most are harmless: the bytes were freed, or are on their way.
#[derive(Default)]
pub struct Doubts(Mutex<BTreeSet<(PartitionId, Address)>>);

impl Doubts {
    pub fn raise(&self, partition: PartitionId, address: Address) {
        let mut doubts = self.0.lock();
        if doubts.len() < MAX_DOUBTS {
            doubts.insert((partition, address));
        }
    }
}

struct Scrub<'a> {
    node: &'a Node,
    disk: &'a ShardDisk,
    doubts: &'a Doubts,
    /// When the bytes that have been read so far are paid for.
    paid_at: Instant,
    /// Whether this pass, or the rest before it, has met damage.
    met_damage: bool,
    /// Whether the log's files still hold entries that were found damaged.
    log_is_soiled: bool,
}

pub fn scrub(node: &Node, port: &Port) -> Result<()> {
    let (disk, doubts, paid_at) = (port.disk.wait(), &port.doubts, Instant::now());
    let mut scrub = Scrub { node, disk, doubts, paid_at, met_damage: false, log_is_soiled: false };
    let mut rest = SHORT_REST;
    loop {
        scrub.rest(rest.min(node.settings.scrub_rest))?;
        scrub.pass()?;
        rest = if mem::take(&mut scrub.met_damage) { SHORT_REST } else { Duration::MAX };
    }
}

impl Scrub<'_> {
    /// Damage seldom comes alone, so any ends the rest.
    fn rest(&mut self, time: Duration) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < time && !self.met_damage {
            thread::sleep(NAP);
            self.settle_doubts()?;
        }
        Ok(())
    }

    fn pace(&mut self, bytes: usize) -> Result<()> {
        let now = Instant::now();
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND);
        if self.paid_at > now + NAP {
            thread::sleep(self.paid_at - now);
        }
        self.settle_doubts()
    }

    fn settle_doubts(&mut self) -> Result<()> {
        let doubts = mem::take(&mut *self.doubts.0.lock());
        for (partition, address) in doubts {
            if let Some(files) = self.node.files(partition)
                && let Some(Some(extent)) = self.node.inspect(partition, move |_, it| it.extent_at(address))
            {
                self.check_run(partition, files, &[extent])?;
            }
        }
        Ok(())
    }

    fn pass(&mut self) -> Result<()> {
        let mut log_is_whole = true;
        for (&partition, files) in &self.disk.partitions {
            self.check_checkpoint(partition, files)?;
            log_is_whole &= self.check_log(partition)?;
            self.check_tape(partition, files)?;
        }
        // A start reads whole files, and would stumble even over entries that are no longer needed.
        if mem::replace(&mut self.log_is_soiled, !log_is_whole) && log_is_whole {
            self.disk.log.move_to_new_files();
            tracing::warn!("mended the log in {}", self.disk.log.folder().display());
        }
        Ok(())
    }

    fn check_tape(&mut self, partition: PartitionId, files: &Partition) -> Result<()> {
        let mut from = Address::default();
        loop {
            let step = self.node.inspect(partition, move |_, kernel| {
                kernel.extents_from(from).take(STEP_EXTENTS).collect::<Vec<_>>()
            });
            let step = step.unwrap_or_default();
            let Some(last) = step.last() else { return Ok(()) };
            from = Address { offset: last.address.offset + last.len, ..last.address };
            for run in runs(step.into_iter()) {
                self.check_run(partition, files, &run)?;
                self.pace(run.iter().map(|extent| extent.len as usize).sum())?;
            }
        }
    }

    fn check_run(&mut self, partition: PartitionId, files: &Partition, run: &[Extent]) -> Result<()> {
        let (_, mut changed) = files.tape.read_run(run);
        if changed.is_empty() {
            return Ok(());
        }
        // They may have been freed and released since they were listed.
        let damaged = self.node.inspect(partition, move |_, kernel| {
            changed.retain(|extent| kernel.extent_at(extent.address).is_some());
            changed
        });
        let damaged = damaged.unwrap_or_default();
        self.met_damage |= !damaged.is_empty();
        mend(self.node, partition, files, &damaged).map(drop)
    }

    fn check_checkpoint(&mut self, partition: PartitionId, files: &Partition) -> Result<()> {
        let pages = files.checkpoints.lock().reopen();
        let checked = pages.and_then(|mut pages| {
            while let Some((_, page)) = pages.next()? {
                self.pace(page.len())?;
            }
            Ok(())
        });
        if self.found_damage(checked)? {
            files.checkpoints.lock().distrust();
            self.node.inbox_of(partition).push(Input::CheckpointWanted(partition));
        }
        Ok(())
    }

    /// Returns whether it is whole.
    fn check_log(&mut self, partition: PartitionId) -> Result<bool> {
        let checked = self.read_log(partition);
        let damaged = self.found_damage(checked)?;
        if damaged {
            self.node.inbox_of(partition).push(Input::LogDamaged(partition));
        }
        Ok(!damaged)
    }

    fn read_log(&mut self, partition: PartitionId) -> Result<()> {
        let log = &self.disk.log;
        let held = || Ok::<_, StoreError>(log.state(partition)?.unwrap_or_default().range());
        let mut unread = held()?;
        loop {
            let batch = log.read(partition, unread.start.max(held()?.start)..unread.end, STEP_LOG_BYTES)?;
            let Some(last) = batch.last() else { return Ok(()) };
            unread.start = last.entry.index + 1;
            self.pace(batch.iter().map(|it| it.entry.size()).sum())?;
        }
    }

    fn found_damage(&mut self, checked: Result<()>) -> Result<bool> {
        match checked {
            Err(error) if error.is_damage() => {
                tracing::error!("{error}; a new checkpoint will take its place");
                self.met_damage = true;
                Ok(true)
            }
            checked => checked.map(|()| false),
        }
    }
}
