//! Restoring a backup into an empty cluster.

use crate::check::read_through;
use crate::context::{Cluster, Progress, in_parallel};
use crate::error::{Error, Result};
use crate::folder::{Contents, Folder, Index, Manifest};
use crate::packs::{PackReader, Value};
use futures::future::{join_all, try_join_all};
use parking_lot::RwLock;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};
use tablestack_engine::volumes::restore::Destinations;
use tablestack_net::{Connection, Credential, Service};
use tablestack_wire::backup::{
    BackupRefusal, CloseForRestore, CommitRestore, Plan, PlanRestore, Staged, Transfer,
};
use tablestack_wire::cluster::{GetMap, Store};
use tablestack_wire::holders::Holder;
use tablestack_wire::limits::{BLOCK_ALIGNMENT, BLOCK_BYTES};
use tablestack_wire::stripes::{Cut, STRIPE_COPIES};
use tablestack_wire::volumes::{Part, Site, VolumeId};
use tablestack_wire::{Format, HolderId, NodeId, PartitionId, Refusal};
use tokio::time::timeout;

const STORES_AT_ONCE: usize = 8;
const VOLUMES_AT_ONCE: usize = 16;
/// Blocks are sent, and synced, this many bytes at a time.
const PUT_BYTES: usize = 2 << 20;
/// A store says nothing while it writes a replica's checkpoint, and is waited for as if it wrote at this rate.
const SLOWEST_BYTES_A_SECOND: u64 = 1 << 20;
/// A plan leaves this share of each holder's room to its file system's own needs.
const SPARE_SHARE: u64 = 64;
const NAP: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub struct Restored {
    pub contents: Contents,
    /// How many replicas of a partition, and copies of a large file, the backup's cluster kept.
    pub replicas: u16,
    pub volume_copies: u16,
}

/// Whether the backup is known to be of a cluster with other credentials than those of this name.
pub fn has_other_credentials(path: &Path, cluster: &str) -> Result<bool> {
    Ok(Folder::for_reading(path)?.manifest()?.authority.is_some_and(|authority| authority != cluster))
}

/// Returns once the restored cluster serves. It refuses what the backup had revoked, and what is `revoked` besides.
pub fn restore(
    cluster: &Cluster,
    path: &Path,
    revoked: &BTreeSet<Credential>,
    progress: &dyn Progress,
) -> Result<Restored> {
    let folder = Folder::for_reading(path)?;
    let mut manifest = folder.manifest()?;
    manifest.map.revoked.extend(revoked);
    let format = format_of(cluster)?;
    if manifest.map.format() > format {
        return Err(Error::NewerThanCluster { backup: manifest.map.format(), cluster: format });
    }
    let attempt = cluster.wait(cluster.driver.call(PartitionId::MAP, CloseForRestore::Begin))?;
    let restore = Restore { cluster, attempt, folder, manifest, progress, sending: RwLock::new(()) };

    // All that can be refused is found out first, the cheapest first, while nothing has changed.
    restore.close(CloseForRestore::Check)?;
    restore.plan(0, true)?;
    read_through(&restore.folder, &restore.manifest, progress)?;

    let term = restore.close(CloseForRestore::Close(attempt))?;
    let plan = restore.send(term).map_err(|error| Error::Interrupted(error.into()))?;
    // A partition message that was on its way as the partitions closed may have brought a row since, and another attempt
    // may have reopened one.
    restore.close(CloseForRestore::Close(attempt))?;
    restore.commit(&plan).map_err(|error| Error::Unconfirmed(error.into()))?;
    let (contents, origin) = (restore.manifest.contents(), &restore.manifest.map);
    Ok(Restored { contents, replicas: origin.copies, volume_copies: origin.volume_copies() })
}

/// A new cluster gets its format with its history, and partition 0 answers a moment before it has either.
fn format_of(cluster: &Cluster) -> Result<Format> {
    let (mut map, started) = (cluster.driver.map(), Instant::now());
    while map.history().is_none() {
        if started.elapsed() > cluster.driver.timeout() {
            return Err(Error::Cluster(Refusal::from(BackupRefusal::Unsettled).into()));
        }
        thread::sleep(NAP);
        map = cluster.wait(cluster.driver.read(PartitionId::MAP, GetMap))?.into();
    }
    Ok(map.format())
}

struct Restore<'a> {
    cluster: &'a Cluster,
    attempt: u64,
    folder: Folder,
    manifest: Manifest,
    progress: &'a dyn Progress,
    /// It is held while blocks are on their way.
    sending: RwLock<()>,
}

impl Restore<'_> {
    /// Returns the cluster's highest term. A cluster that turns out not to be empty is left open.
    fn close(&self, step: CloseForRestore) -> Result<u64> {
        let (driver, map) = (&self.cluster.driver, self.cluster.driver.map());
        let on_all = |step| try_join_all(map.partitions.keys().map(move |&id| driver.call(id, step)));
        self.cluster.wait(async {
            let terms = on_all(step).await;
            if terms.as_ref().is_err_and(|error| matches!(error.named(), Some(BackupRefusal::NotEmpty(..)))) {
                // No plan may be left to commit once a partition serves again.
                driver.call(PartitionId::MAP, CloseForRestore::Reopen(self.attempt)).await?;
                on_all(CloseForRestore::Reopen(self.attempt)).await?;
            }
            match terms {
                Err(error) if error.is_unavailable() && step != CloseForRestore::Check => {
                    Err(Error::Interrupted(Box::new(error.into())))
                }
                terms => Ok(terms?.into_iter().max().unwrap_or(0)),
            }
        })
    }

    /// A new cluster is given some time to settle.
    fn plan(&self, term: u64, is_trial: bool) -> Result<Plan> {
        let call = PlanRestore {
            origin: self.manifest.map.clone(),
            term: self.manifest.parts.values().map(|part| part.head.term).fold(term, u64::max),
            block_bytes: self.manifest.contents().block_bytes,
            is_trial,
        };
        let (driver, started) = (&self.cluster.driver, Instant::now());
        loop {
            match self.cluster.wait(driver.call(PartitionId::MAP, call.clone())) {
                Err(error) if error.is(BackupRefusal::Unsettled) && started.elapsed() < driver.timeout() => {
                    thread::sleep(NAP)
                }
                plan => return self.fit(plan?),
            }
        }
    }

    /// Goes through all volumes in order, so that the plan gives no holder more than it has room for.
    fn fit(&self, plan: Plan) -> Result<Plan> {
        if !plan.map.format().has::<13>() {
            return Ok(plan);
        }
        // Otherwise the stores would be sent the plan without what is added here.
        plan.map.format().agree();
        let is_new = |part: &crate::folder::Part| part.head.format.has::<14>();
        let plan = Plan {
            may_stripe: plan.map.format().has::<14>() && self.manifest.parts.values().all(is_new),
            ..plan
        };
        let room_of = |(holder, row): &(HolderId, Holder)| {
            let replicas = holder.store().into_iter().flat_map(|node| plan.map.held_by(node));
            let staged = replicas.map(|partition| self.manifest.parts[&partition].contents);
            let room = row.room_bytes - row.room_bytes / SPARE_SHARE;
            (*holder, room.saturating_sub(staged.map(|it| it.page_bytes + it.blob_bytes).sum()))
        };
        let mut room = plan.holders.iter().map(room_of).collect();
        let (mut destinations, mut needed, mut fitted) = (Destinations::of(&plan), 0u64, 0);
        for (&owner, part) in &self.manifest.parts {
            for (volume, blocks) in volumes_of(owner, &self.folder.index(owner, part)?) {
                let bytes =
                    blocks.iter().map(|it| u64::from(it.extent.len.next_multiple_of(BLOCK_ALIGNMENT))).sum();
                needed += bytes;
                let spans = Vec::from_iter(blocks.iter().map(|it| it.extent.into()));
                fitted += if destinations.fit(volume, &spans, &mut room) { bytes } else { 0 };
            }
        }
        if fitted < needed {
            let refusal = BackupRefusal::NoRoom { needed: needed.div_ceil(1 << 20), room: fitted >> 20 };
            return Err(Error::Cluster(Refusal::from(refusal).into()));
        }
        Ok(Plan { full_from: destinations.into_full_from(), ..plan })
    }

    /// Makes a plan, and gives the stores and holders all that it asks of them.
    fn send(&self, term: u64) -> Result<Plan> {
        let plan = self.plan(term, false)?;
        let bytes = self.manifest.contents().bytes() * u64::from(plan.map.volume_copies());
        self.progress.begin("sending all copies", Some(bytes));
        in_parallel(plan.map.members(), STORES_AT_ONCE, |(node, store)| self.stage(&plan, node, store))?;
        let (destinations, sites) = (Destinations::of(&plan), sites_of(&plan));
        for (&owner, part) in &self.manifest.parts {
            let index = self.folder.index(owner, part)?;
            in_parallel(volumes_of(owner, &index), VOLUMES_AT_ONCE, |(volume, blocks)| {
                let placement = destinations.of_volume(volume);
                let holders = Vec::from_iter(placement.files().map(|(part, holder)| (part, &sites[&holder])));
                self.send_volume(volume, blocks, placement.width, &holders)
            })?;
        }
        Ok(plan)
    }

    fn stage(&self, plan: &Plan, node: NodeId, store: &Store) -> Result<()> {
        let connecting = self.cluster.connector.connect_to(&store.address, Service::Backup);
        let connection = self.cluster.wait(connecting).map_err(|cause| not_staged(store, cause))?;
        let mut stage = Stage { cluster: self.cluster, store, connection };
        stage.push(&Transfer::Stage(plan.clone().into()))?;
        stage.confirm(0)?;
        for partition in plan.map.held_by(node) {
            let part = &self.manifest.parts[&partition];
            let (index, mut packs) =
                (self.folder.index(partition, part)?, PackReader::new(&self.folder.of(partition)));
            for page in &index.pages {
                stage.push(&Staged::Page(packs.page(page)?))?;
                self.progress.advance(page.len.into());
            }
            // Neighbours travel together, which saves the store a write for each.
            let neighbours = index.blobs.chunk_by(|one, next| one.extent.end() == next.extent.address);
            for blobs in neighbours.flat_map(|blobs| batches(blobs, BLOCK_BYTES)) {
                let bytes = blobs.iter().map(|blob| packs.value(blob)).collect::<Result<Vec<_>>>()?.concat();
                self.progress.advance(bytes.len() as u64);
                stage.push(&Staged::Blob(blobs[0].extent.address, bytes.into()))?;
            }
            stage.push(&Staged::End)?;
            stage.confirm(part.contents.page_bytes)?;
        }
        Ok(())
    }

    fn send_volume(
        &self,
        volume: VolumeId,
        blocks: &[Value],
        width: u8,
        holders: &[(Part, &Site)],
    ) -> Result<()> {
        if holders.is_empty() {
            return Err(Error::Cluster(Refusal::Full("no holder has room; add holders".into()).into()));
        }
        let mut packs = PackReader::new(&self.folder.of(volume.owner));
        for batch in batches(blocks, PUT_BYTES) {
            let blocks =
                batch.iter().map(|block| Ok((Cut::new(block.extent.into(), width), packs.value(block)?)));
            let blocks = blocks.collect::<Result<Vec<_>>>()?;
            let share = |&(part, site)| {
                let share =
                    Vec::from_iter(blocks.iter().filter_map(|(cut, bytes)| cut.block_at(part, bytes)));
                (!share.is_empty()).then_some((site, volume.file(part), share))
            };
            let shares = Vec::from_iter(holders.iter().filter_map(share));
            let send = || {
                let puts = shares
                    .iter()
                    .map(|(site, file, share)| self.cluster.driver.restore_blocks(site, *file, share));
                self.cluster.wait(join_all(puts)).into_iter().collect::<Result<(), _>>()
            };
            let (beside_others, sent) = (self.sending.read(), send());
            drop(beside_others);
            match sent {
                // Until a holder has synced a block, it may count that one's room twice.
                Err(tablestack_driver::Error::Refused(Refusal::Full(_))) => {
                    let _alone = self.sending.write();
                    send()?
                }
                sent => sent?,
            };
            // The total counts each block as its copies.
            let copies = if width > 0 { STRIPE_COPIES } else { holders.len() };
            self.progress.advance(blocks.iter().map(|(_, bytes)| (bytes.len() * copies) as u64).sum());
        }
        Ok(())
    }

    fn commit(&self, plan: &Plan) -> Result<()> {
        self.progress.begin("starting the restored cluster", None);
        let driver = &self.cluster.driver;
        self.cluster.wait(async {
            driver.call(PartitionId::MAP, CommitRestore { plan: plan.id }).await?;
            // A closed partition answers no read, so only a restored one can.
            try_join_all(plan.map.partitions.keys().map(|&partition| driver.read(partition, GetMap))).await?;
            Ok(())
        })
    }
}

/// The connection on which one store is sent its replicas.
struct Stage<'a> {
    cluster: &'a Cluster,
    store: &'a Store,
    connection: Connection,
}

impl Stage<'_> {
    fn push(&mut self, frame: &impl serde::Serialize) -> Result<()> {
        self.connection.writer.push(frame).map_err(|cause| not_staged(self.store, cause))?;
        if self.connection.writer.pending() >= BLOCK_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        let flushing = async { timeout(self.cluster.driver.timeout(), self.connection.writer.flush()).await };
        match self.cluster.wait(flushing) {
            Ok(Ok(())) => Ok(()),
            // A store that gives up says why before it hangs up.
            Ok(Err(cause)) => self.answer(NAP).and(Err(not_staged(self.store, cause))),
            Err(_) => Err(not_staged(self.store, "it does not listen")),
        }
    }

    /// Waits until the store has synced all that was sent.
    fn confirm(&mut self, page_bytes: u64) -> Result<()> {
        self.flush()?;
        self.answer(self.cluster.driver.timeout() + Duration::from_secs(page_bytes / SLOWEST_BYTES_A_SECOND))
    }

    fn answer(&mut self, patience: Duration) -> Result<()> {
        let answer = self.connection.reader.receive::<Result<(), String>>();
        match self.cluster.wait(async { timeout(patience, answer).await }) {
            Ok(Ok(outcome)) => outcome.map_err(|cause| not_staged(self.store, cause)),
            Ok(Err(cause)) => Err(not_staged(self.store, format!("{cause}; see its log"))),
            Err(_) => Err(not_staged(self.store, "it does not answer")),
        }
    }
}

fn not_staged(store: &Store, cause: impl Display) -> Error {
    Error::NotStaged { store: store.name.clone(), cause: cause.to_string() }
}

fn volumes_of(owner: PartitionId, index: &Index) -> impl Iterator<Item = (VolumeId, &[Value])> {
    let serial = |block: &Value| block.extent.address.segment.serial();
    index.blocks.chunk_by(move |one, next| serial(one) == serial(next)).map(move |blocks| {
        let serial = serial(&blocks[0]);
        (VolumeId { owner, serial, lock: index.locks[&serial] }, blocks)
    })
}

fn sites_of(plan: &Plan) -> BTreeMap<HolderId, Site> {
    let sites = plan.holders.iter().map(|&(holder, ref row)| {
        (
            holder,
            Site { holder, address: row.address.clone(), machine: row.machine.clone(), health: row.health },
        )
    });
    sites.collect()
}

/// Each batch ends with the value that brings it to `size` bytes.
fn batches(values: &[Value], size: usize) -> impl Iterator<Item = &[Value]> {
    let mut bytes = 0;
    values.split_inclusive(move |value| {
        bytes += value.extent.len as usize;
        bytes >= size && std::mem::take(&mut bytes) > 0
    })
}
