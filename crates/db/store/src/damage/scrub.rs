//! The scrub: a slow walk over all that one replica thread has on disk, so that damage is found in what nobody reads.
//!
//! It asks the replica thread for a few rows at a time, and so keeps no frozen tables alive.
//!
//! A [`Doubt`] has it read at once, and at full speed. It then leaves the extents to the refill.

use super::extents::{live_extents, mend, still_live};
use crate::disk::{ALL_ADDRESSES, Partition, ReplicaThreadDisk, runs};
use crate::error::Result;
use crate::node::{Doubt, Input, Node, Port, Suspicions};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{mem, thread};
use tablestack_wire::PartitionId;
use tablestack_wire::content::Extent;

/// How fast one replica thread's files are read.
const BYTES_A_SECOND: f64 = (8 << 20) as f64;
const STEP_LOG_BYTES: usize = 1 << 20;
/// The rest before the first pass, and after one that left something to do.
const SHORT_REST: Duration = Duration::from_secs(60);
/// How long a suspicion waits to be looked into.
const NAP: Duration = Duration::from_millis(250);
/// Pages that all other replicas have denied for this long are lost. At first their checkpoints may just be too old.
const DENIED_FOR: Duration = Duration::from_secs(10);

struct Scrub<'a> {
    node: &'a Node,
    disk: &'a ReplicaThreadDisk,
    suspicions: &'a Suspicions,
    doubt: &'a Doubt,
    /// When the bytes that have been read so far would have been read at [`BYTES_A_SECOND`].
    paid_at: Instant,
    /// Since when each partition's checkpoints have lacked pages that they have sought.
    lacking_since: BTreeMap<PartitionId, Instant>,
    /// Whether this pass has met damage, other than pages that are lost.
    met_damage: bool,
    /// Whether the log's files still hold entries that were found damaged.
    log_is_soiled: bool,
}

pub fn scrub(node: &Node, port: &Port) -> Result<()> {
    let (disk, Port { suspicions, doubt, .. }, paid_at) = (port.disk.wait(), port, Instant::now());
    let (lacking_since, met_damage, log_is_soiled) = Default::default();
    let mut scrub =
        Scrub { node, disk, suspicions, doubt, paid_at, lacking_since, met_damage, log_is_soiled };
    let mut rest = SHORT_REST;
    loop {
        let was_suspicious = scrub.rest(rest.min(node.settings.scrub_rest));
        doubt.begin_pass();
        scrub.pass()?;
        doubt.end_pass(scrub.met_damage);
        let is_damaged = mem::take(&mut scrub.met_damage) || !scrub.lacking_since.is_empty();
        rest = if is_damaged | suspicions.take() | was_suspicious { SHORT_REST } else { Duration::MAX };
    }
}

impl Scrub<'_> {
    /// Waits between passes. Damage seldom comes alone, so finding any ends the wait. Returns whether it did.
    fn rest(&self, time: Duration) -> bool {
        let began = Instant::now();
        while began.elapsed() < time {
            thread::sleep(NAP);
            if self.suspicions.take() {
                return true;
            }
            if self.doubt.is_hurried() {
                break;
            }
        }
        false
    }

    fn pace(&mut self, bytes: usize) {
        if self.doubt.is_hurried() {
            return;
        }
        let now = Instant::now();
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND);
        if self.paid_at > now + NAP {
            thread::sleep(self.paid_at - now);
        }
    }

    fn pass(&mut self) -> Result<()> {
        self.node.folder.mend_small_files()?;
        // All threads share the log's files, and this one has the least else to do.
        if self.disk.partitions.contains_key(&PartitionId::MAP) {
            let checked = self.disk.log.check_files(|bytes| self.pace(bytes));
            self.log_is_soiled |= self.found_damage(checked)?;
        }
        self.log_is_soiled |= self.suspicions.take_for_log();
        let mut log_is_whole = true;
        for (&partition, files) in &self.disk.partitions {
            self.check_checkpoint(partition, files)?;
            log_is_whole &= self.check_log(partition)?;
            self.check_blob_log(partition, files)?;
        }
        // Files that have been damaged are not kept, even as spares.
        if mem::replace(&mut self.log_is_soiled, !log_is_whole) && log_is_whole {
            if !self.disk.log.has_room_to_move() {
                tracing::warn!(
                    "the log in {} will be mended once there is room",
                    self.disk.log.folder().display()
                );
                (self.log_is_soiled, self.met_damage) = (true, true);
                return Ok(());
            }
            // More damage may have come since the check. The next pass finds whose it is.
            self.log_is_soiled = self.found_damage(self.disk.log.move_to_new_files())?;
            if !self.log_is_soiled {
                tracing::warn!("mended the log in {}", self.disk.log.folder().display());
            }
        }
        Ok(())
    }

    fn check_blob_log(&mut self, partition: PartitionId, files: &Partition) -> Result<()> {
        files.blob_log.close_segments();
        files.blob_log.mend_lists()?;
        for step in live_extents(self.node, partition, ALL_ADDRESSES) {
            for run in runs(step.into_iter()) {
                if self.doubt.is_hurried() {
                    return Ok(());
                }
                self.check_run(partition, files, &run)?;
                self.pace(run.iter().map(|extent| extent.len as usize).sum());
            }
        }
        Ok(())
    }

    fn check_run(&mut self, partition: PartitionId, files: &Partition, run: &[Extent]) -> Result<()> {
        let (_, changed) = files.blob_log.read_run(run);
        let damaged = still_live(self.node, partition, changed);
        self.met_damage |= !damaged.is_empty();
        mend(self.node, partition, files, &damaged, 0).map(drop)
    }

    fn check_checkpoint(&mut self, partition: PartitionId, files: &Partition) -> Result<()> {
        let (manifest, contents) =
            (files.checkpoints.lock().check_manifest(), files.saved.lock().contents.clone());
        files.packs.close_files();
        let pages = contents.check(|bytes| self.pace(bytes));
        let needed_parity = contents.live_bytes().any(|(pack, _)| pack.is_damaged());
        let is_lost = self.has_lost_pages(partition, files) && manifest.is_ok();
        let met_before = self.met_damage;
        if self.found_damage(manifest.and(pages))? || needed_parity {
            self.met_damage = met_before || !is_lost;
            self.node.inbox_of(partition).push(Input::CheckpointWanted(partition));
        }
        // The replica may be about to lose its peers.
        files.checkpoints.lock().add_parity();
        Ok(())
    }

    /// Whether the checkpoint has pages that no replica can mend, and that no resize need therefore wait for.
    fn has_lost_pages(&mut self, partition: PartitionId, files: &Partition) -> bool {
        if !files.saved.lock().has_sought_in_vain() {
            self.lacking_since.remove(&partition);
            return false;
        }
        self.lacking_since.entry(partition).or_insert_with(Instant::now).elapsed() >= DENIED_FOR
            && files.packs.mender.get().is_some_and(|mender| mender.were_all_heard(DENIED_FOR))
    }

    /// Returns whether the partition's log is undamaged.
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
        let held = || log.state(partition).unwrap_or_default().range();
        let mut unread = held();
        loop {
            let batch = log.read(partition, unread.start.max(held().start)..unread.end, STEP_LOG_BYTES)?;
            let Some(last) = batch.last() else { return Ok(()) };
            unread.start = last.entry.index + 1;
            self.pace(batch.iter().map(|it| it.entry.size()).sum());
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
