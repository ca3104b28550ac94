//! The database's own tables on one partition, and what any procedure may learn from them.

use crate::backups::Backups;
use crate::content::Storage;
use crate::dedup::Dedup;
use crate::events::Events;
use crate::holders::Holders;
use crate::holders::machines::Machines;
use crate::repair::Repair;
use crate::streams::Streams;
use crate::volumes::tending::Policy;
use crate::volumes::{Volume, Volumes};
use crate::{Header, Outbox, check};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tablestack_tables::{LoadError, Source, Tables, load_value};
use tablestack_wire::cluster::{ClusterMap, Health, PartitionKind, Store, StoreState};
use tablestack_wire::content::Extent;
use tablestack_wire::holders::Protection;
use tablestack_wire::limits::{CRAMPED_DIVISOR, MAX_BATCH_BYTES};
use tablestack_wire::volumes::{Located, Part, Place, Site, Stripe, VolumeId};
use tablestack_wire::{Format, HolderId, Misuse, PartitionId, Refusal, Stamp, Time, ensure};

/// A partition that has left a batch unconfirmed for this long is probably down.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// A batch is confirmed within a few ticks, unless it has stood in a queue.
const LONGEST_LAG: Duration = Duration::from_millis(500);

/// Where each partition stands: the header of its latest entry, and its copy of the map.
#[derive(Clone, Default, Tables)]
pub struct System {
    /// The partition.
    pub(crate) partition: PartitionId,
    /// The cluster's map. Only partition 0's copy is sure to say where the replicas are now.
    pub(crate) map: Arc<ClusterMap>,
    #[column(flatten)]
    pub(crate) header: Header,
    /// All ticks so far, under every leader.
    pub(crate) all_ticks: u64,
    /// How often a procedure has found an invariant broken. Any such case is a bug.
    pub(crate) broken_invariants: u64,
    /// How many saves were announced by clients that could not ask partition 0 for the epoch.
    pub unsure_saves: u64,
    /// The tick until which more of those are held back.
    pub(crate) unsure_saves_held_until: u64,
    #[tables]
    pub(crate) dedup: Dedup,
    #[tables]
    pub streams: Streams,
    #[tables]
    pub events: Events,
    #[tables]
    pub content: Storage,
    #[tables]
    #[since(12)]
    pub repair: Repair,
    #[tables]
    #[since(12)]
    pub holders: Holders,
    #[tables]
    #[since(12)]
    pub volumes: Volumes,
    #[tables]
    #[since(12)]
    pub backups: Backups,
    #[tables]
    #[since(15)]
    pub(crate) machines: Machines,
}

impl System {
    /// The header of a checkpoint's latest entry. It is on the first page, so nothing else is read.
    pub fn header_in(checkpoint: &mut dyn Source) -> Result<Header, LoadError> {
        load_value(checkpoint).map(|(_, _, header): (PartitionId, ClusterMap, Header)| header)
    }

    pub fn here(&self) -> PartitionId {
        self.partition
    }

    /// The cluster's time at the latest entry. It never goes back.
    pub fn now(&self) -> Time {
        self.header.stamp.time
    }

    pub fn stamp(&self) -> Stamp {
        self.header.stamp
    }

    /// The header of the latest entry.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The format in which the latest entry was written.
    pub fn format(&self) -> Format {
        self.header.format
    }

    /// All [ticks](tablestack_wire::limits::TICK) so far. Timeouts are counted in these, since the time that a failover
    /// takes has none.
    pub fn ticks(&self) -> u64 {
        self.all_ticks
    }

    /// How often a procedure has found an [invariant](crate::invariant) broken.
    pub fn broken_invariants(&self) -> u64 {
        self.broken_invariants
    }

    /// Whether this entry counts any tick.
    pub fn has_ticked(&self) -> bool {
        self.header.ticks > 0
    }

    /// Whether this entry's ticks have reached or passed a multiple of `period`.
    pub fn is_time_for(&self, period: u64) -> bool {
        self.all_ticks % period < self.header.ticks.into()
    }

    /// The cluster's map. Only the map partition's copy is sure to say where the replicas are now.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn shared_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn is_kind(&self, partition: PartitionId, kind: PartitionKind) -> bool {
        self.map.partitions.get(&partition).is_some_and(|partition| partition.kind == kind)
    }

    /// Guards a procedure that belongs on one kind of partition.
    pub fn require_kind(&self, kind: PartitionKind) -> Result<(), Refusal> {
        ensure(self.is_kind(self.partition, kind), Misuse::WrongPartition(kind))
    }

    pub fn other_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.map.partitions.keys().copied().filter(|&other| other != self.partition)
    }

    pub fn other_work_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.map.of_kind(PartitionKind::Work).filter(|&other| other != self.partition)
    }

    /// Those of them that are [in use](ClusterMap::in_use). Another partition may have heard of more.
    pub fn others_in_use(&self) -> impl Iterator<Item = PartitionId> {
        self.map.in_use().filter(|&other| other != self.partition)
    }

    /// Whether the stream to `to` seems stuck. Messages that are only advice are then not worth sending.
    pub fn is_stalled(&self, to: PartitionId) -> bool {
        self.silence(to) > STALLED_AFTER
    }

    /// Whether some partition works off this one's messages, but more slowly than they come.
    pub fn outruns_a_receiver(&self) -> bool {
        self.outboxes().any(|(to, outbox)| outbox.lag() > LONGEST_LAG && !self.is_stalled(to))
    }

    /// For how long `to` has confirmed nothing, though it had batches to confirm.
    pub fn silence(&self, to: PartitionId) -> Duration {
        self.streams.silence(to, self.now())
    }

    /// The outboxes to other partitions.
    pub fn outboxes(&self) -> impl Iterator<Item = (PartitionId, &Outbox)> {
        let all = self.streams.outboxes.iter().map(|(&to, outbox)| (to, outbox));
        all.filter(|&(to, _)| to != self.partition)
    }

    /// Lowers `bound` while a store is full. It is for tables that grow by vital calls, which a full store still takes.
    pub fn allowed(&self, bound: usize) -> usize {
        if self.header.held { bound / CRAMPED_DIVISOR } else { bound }
    }

    /// Whether the partition has had an unsafe recovery, so that others may know of changes that it has lost.
    pub fn has_lost_entries(&self) -> bool {
        self.header.unsafe_recoveries > 0
    }

    /// How many holders each volume should have. An unsafe recovery can leave fewer holders than the map wants copies.
    /// Large content then goes on with those that are left, as the rows do.
    pub fn copies(&self) -> usize {
        let stores = (self.map.stores.len() as u64).saturating_sub(self.holders.removed_stores);
        (stores + self.holders.separate).min(self.map.volume_copies().into()).max(1) as usize
    }

    /// How many stores and separate holders are neither leaving nor dead.
    pub fn lasting_holders(&self) -> usize {
        let stores = self.map.members().filter(|&(node, _)| self.holders.stays(HolderId::of_store(node)));
        stores.count() + self.holders.staying().filter(|holder| holder.store().is_none()).count()
    }

    pub(crate) fn policy(&self) -> Policy<'_> {
        Policy { holders: &self.holders, copies: self.copies(), ticks: self.all_ticks, format: self.format() }
    }

    pub(crate) fn volumes_mut(&mut self) -> (&mut Volumes, Policy<'_>) {
        let policy = Policy {
            holders: &self.holders,
            copies: self.copies(),
            ticks: self.all_ticks,
            format: self.format(),
        };
        (&mut self.volumes, policy)
    }

    /// Whether there are enough separate holders for all the copies of a volume.
    pub fn has_separate_holders(&self) -> bool {
        self.holders.separate >= self.copies() as u64
    }

    pub fn volume(&self, id: VolumeId) -> Option<&Volume> {
        self.volumes
            .volumes
            .get(&id.serial)
            .filter(|volume| volume.lock == id.lock && id.owner == self.partition)
    }

    /// The volume that a holder's file belongs to, and which part of it the name says it is.
    pub fn volume_of_file(&self, file: VolumeId) -> Option<(&Volume, Part)> {
        let volume = self.volumes.volumes.get(&file.serial).filter(|_| file.owner == self.partition)?;
        Some((volume, file.part_of(volume.lock)?))
    }

    /// Tells a reader who has some blocks, each of which comes with its number and its volume.
    pub(crate) fn locate<'a>(&self, rows: impl Iterator<Item = (u64, Place, &'a Volume)>) -> Located {
        let (mut blocks, mut lost, mut volumes) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (block, place, volume) in rows {
            volumes.insert(place.volume, volume);
            blocks.push((block, place));
            // A whole copy may be a disk that has come back since the loss was found.
            if volume.has_lost(place.span.offset) && !volume.holdings.iter().any(|holding| holding.is_whole) {
                lost.push(block);
            }
        }
        Located {
            blocks,
            lost,
            sites: self.sites(volumes.values().flat_map(|volume| volume.all_holders())),
            volumes: volumes.iter().map(|(&id, volume)| (id, self.holders_of(volume))).collect(),
            stripes: volumes.iter().filter_map(|(&id, volume)| Some((id, self.stripe_of(volume)?))).collect(),
        }
    }

    /// Where a row of `blocks` points.
    pub fn place_of(&self, extent: Extent) -> Option<(Place, &Volume)> {
        let serial = extent.address.segment.serial();
        let row = self.volumes.volumes.get(&serial)?;
        let volume = VolumeId { owner: self.partition, serial, lock: row.lock };
        Some((Place { volume, span: extent.into() }, row))
    }

    /// The holders that may have the volume's blocks whole. Those with a complete copy come first.
    pub fn holders_of(&self, volume: &Volume) -> Vec<HolderId> {
        volume.holders().filter(|&holder| !self.holders.is_removed(holder)).collect()
    }

    /// Those that may have its pieces.
    pub fn stripe_of(&self, volume: &Volume) -> Option<Stripe> {
        let mut stripe = volume.stripe()?;
        stripe.pieces.retain(|&(_, holder)| !self.holders.is_removed(holder));
        Some(stripe)
    }

    /// Both kinds, those of copies first.
    fn all_holders_of(&self, volume: &Volume) -> impl Iterator<Item = HolderId> {
        volume.all_holders().into_iter().filter(|&holder| !self.holders.is_removed(holder))
    }

    /// Whether the volume's stripe is complete, on holders that are apart and stay.
    pub fn has_whole_stripe(&self, volume: &Volume) -> bool {
        self.policy().has_lineup(volume, |holding| holding.is_whole)
    }

    /// The holders of copies and then those of pieces, by their names, with commas between.
    pub fn names_of_holders(&self, volume: &Volume) -> String {
        let name = |holder: HolderId| {
            let name = self.holders.holders.get(&holder).map(|row| row.name.clone());
            name.or(holder.store().map(Store::name_of)).unwrap_or_else(|| holder.to_string().into())
        };
        Vec::from_iter(self.all_holders_of(volume).map(name)).join(",")
    }

    /// Whether a reader of this volume would get an answer now, if only that its blocks are freed or lost.
    pub fn is_within_reach(&self, id: VolumeId) -> bool {
        let Some(volume) = self.volume(id) else { return true };
        let mut up = volume.holdings.iter().filter(|holding| self.holders.is_up(holding.holder));
        up.any(|it| it.is_whole || self.format().has::<13>() && volume.has_all_that_is_left(it))
            || volume.worth_of_pieces(|holder| self.holders.is_up(holder)) > 0
            || self.all_holders_of(volume).all(|holder| self.holders.is_up(holder))
    }

    /// How to reach each of these holders, unless it is unknown or removed.
    pub(crate) fn sites(&self, holders: impl IntoIterator<Item = HolderId>) -> Vec<Site> {
        let site = |holder: HolderId| {
            let (address, machine, health) = match self.holders.holders.get(&holder) {
                Some(row) if row.state == StoreState::Removed => return None,
                Some(row) => (&row.address, &row.machine, row.health),
                None => {
                    let store = self.map.stores.get(&holder.store()?)?;
                    (&store.address, &store.host, Health::Silent)
                }
            };
            Some(Site { holder, address: address.clone(), machine: machine.clone(), health })
        };
        BTreeSet::from_iter(holders).into_iter().filter_map(site).collect()
    }

    /// It reads no more than a few rows, and those of the volumes with lost blocks.
    pub fn protection(&self, holder: Option<HolderId>) -> Protection {
        // A file whose blocks have no rows any more counts like a volume that has lost them.
        let (volumes, gone) = (&self.volumes, self.content.lost_uploads.len() as u64);
        let (mut short, mut relieved) = (0, 0);
        for volume in volumes.lost_volumes.iter().filter_map(|(serial, ())| volumes.volumes.get(serial)) {
            let has_rest = volume.holdings.iter().any(|it| it.lost.len() < volume.live_blocks as usize);
            match !has_rest || self.policy().is_rest_safe(volume) {
                // Before format 13 such a volume drops no holding, and its readers wait for every holder.
                true if !self.format().has::<13>() => {}
                true => relieved += u64::from(holder.is_some_and(|it| volume.names(it))),
                false => short += 1,
            }
        }
        let wanted = self.map.volume_copies().into();
        Protection {
            volumes: volumes.volumes.len() as u64,
            live_bytes: volumes.live_bytes,
            unsettled: ((volumes.unsettled_volumes.len() - volumes.balancing_volumes.len()) as u64)
                .max(volumes.least_unscanned())
                + gone
                + short,
            with_lost_blocks: if self.content.awaits_heirs() {
                0
            } else {
                volumes.lost_volumes.len() as u64 + gone
            },
            lost_blobs: self.content.lost_blobs.len() as u64,
            held: holder
                .and_then(|holder| volumes.holding_counts.get(&holder))
                .map_or(0, |&count| count - relieved),
            lacks_holders: self.copies() < wanted
                || self.holders.staying().take(wanted).count() < wanted
                    && self.holders.holders.len() >= self.map.members().count(),
            could_place: holder.is_some_and(|holder| self.holders.stays(holder)),
        }
    }

    pub(crate) fn holds_unsure_saves(&self) -> bool {
        self.ticks() < self.unsure_saves_held_until
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        check!(self.broken_invariants == 0, "a procedure has found an invariant broken");
        for (to, outbox) in &self.streams.outboxes {
            let largest = outbox.iter_from(0).map(|batch| batch.messages.len()).max().unwrap_or(0);
            check!(largest <= MAX_BATCH_BYTES, "a batch for partition {to} has {largest} bytes");
        }
        let mut named = Vec::from_iter(self.content.blocks.iter().map(|&(_, extent)| extent));
        named.sort_unstable();
        let live = self.volumes.volume_blocks.iter().filter(|(_, row)| !row.is_freed);
        let live = live.map(|&(address, row)| Extent { address, len: row.len, checksum: row.checksum });
        check!(live.eq(named), "the uploads' blocks are not those of the volumes");
        self.volumes.check()
    }

    pub(crate) fn census(&self) -> Vec<(&'static str, usize)> {
        let System { content, streams, .. } = self;
        vec![
            ("blobs", content.blobs.len()),
            ("uploads", content.uploads.len()),
            ("blocks", content.blocks.len()),
            ("volumes", self.volumes.volumes.len()),
            (
                "frees that backups have put off",
                self.backups.pinned_blobs.len() + self.backups.pinned_uploads.len(),
            ),
            ("unlinked uploads", content.unlinked.len()),
            ("shared uploads", content.shared_uploads.len()),
            ("lost uploads", content.lost_uploads.len()),
            ("lost blobs", content.lost_blobs.len()),
            ("fragments of partition messages", streams.fragments.len()),
            ("bytes in outboxes", streams.outboxes.values().map(|outbox| outbox.bytes() as usize).sum()),
        ]
    }
}
