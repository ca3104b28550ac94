//! Holders, and the volumes that they keep.

use crate::error::Result;
use crate::snapshot::Question;
use crate::view;
use crate::view::{Piece, Size, Source, Wanted, pieces};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_engine::volumes::Volume;
use tablestack_wire::cluster::{Health, PartitionKind, StoreState};
use tablestack_wire::holders::Holder;
use tablestack_wire::volumes::VolumeId;
use tablestack_wire::{HolderId, PartitionId};

const OWNERS: [PartitionKind; 2] = [PartitionKind::Work, PartitionKind::Bulk];

view! {
    /// One row for each holder of large files' bytes. Every store is one. Without `volumes` it needs only partition 0.
    HOLDERS = "holders", gathered(holders) |row: (Holder, u64)| {
        /// Its name.
        holder: Text = &row.0.name,
        /// `host:port`
        address: Text = &row.0.address,
        /// Its machine's name.
        machine: Text = &row.0.machine,
        /// Its zone.
        zone: Text = Some(&row.0.zone).filter(|zone| !zone.is_empty())?,
        /// `up`, `draining`, `silent` or `dead`.
        condition: Text = row.0.condition(),
        /// The size of its disk.
        disk_bytes: Integer = row.0.disk_bytes,
        /// How much more it would take.
        room_bytes: Integer = row.0.room_bytes,
        /// What it has yet to read back since it started.
        unchecked_bytes: Integer = row.0.unchecked_bytes,
        /// How many volumes it has, or is being given.
        volumes: Integer = row.1,
    }
}

view! {
    /// One row for each volume: a file on several holders, into which one writer has packed blocks.
    VOLUMES = "volumes", scanned(owners, volumes) |row: (&Database, VolumeId, &Volume)| {
        /// Its name, which its holders' files have too.
        volume: Text = row.1.to_string(),
        /// The partition that owns it.
        partition_id: Integer = row.1.owner.0,
        /// `open` while its writer may add to it, and then `closed`.
        state: Text = if row.2.is_open() { "open" } else { "closed" },
        /// How many of its blocks are not freed.
        blocks: Integer = row.2.live_blocks,
        /// Their size.
        bytes: Integer = row.2.live_bytes,
        /// The holders that have it or are being given it, with commas between. Whole copies come first, and pieces last.
        holders: Text = row.0.names_of_holders(row.2),
        /// How many copies on holders that are up have all its blocks, but for those that are lost. A stripe's pieces count as two, or as one if a piece is missing.
        copies: Integer = copies(row.0, row.2),
        /// Whether those are fewer than the cluster keeps.
        lacks_copies: Boolean = copies(row.0, row.2) < row.0.copies(),
        /// Whether it lacks copies, or they are all in one zone or mostly on one host though the cluster has others.
        under_protected: Boolean = copies(row.0, row.2) < row.0.copies()
            || !row.0.has_whole_stripe(row.2)
                && row.0.holders.crowding(whole_and_up(row.0, row.2), row.0.copies()) > 0,
        /// Whether it has a block that no holder has.
        lost: Boolean = row.0.volumes.lost_volumes.contains(&row.1.serial) && !row.0.content.awaits_heirs(),
        /// So many of its pieces give a block, if it is kept as one whole copy and a stripe. Otherwise 1.
        width: Integer = u32::from(row.2.width.max(1)),
    }
}

#[derive(Serialize, Deserialize)]
pub struct AllHolders;

impl Question for AllHolders {
    const NAME: &str = "AllHolders";
    type Answer = Vec<(HolderId, Holder)>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        snapshot.holders.holders.iter().filter(|(_, row)| row.state != StoreState::Removed).cloned().collect()
    }
}

/// How many of a partition's volumes each holder has.
#[derive(Serialize, Deserialize)]
pub struct HoldingCounts;

impl Question for HoldingCounts {
    const NAME: &str = "HoldingCounts";
    type Answer = Vec<(HolderId, u64)>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        snapshot.volumes.holding_counts.iter().copied().collect()
    }
}

async fn holders(wanted: &Wanted) -> Result<Vec<(Holder, u64)>> {
    let mut counts = BTreeMap::new();
    if wanted.any_of(&["volumes"]) {
        let asked = wanted.partitions(&OWNERS).await?.into_iter().map(|owner| (owner, HoldingCounts));
        let answers = wanted.snapshot.ask_each(Vec::from_iter(asked)).await?;
        for (holder, count) in answers.into_iter().flat_map(|(_, counts)| counts) {
            *counts.entry(holder).or_default() += count;
        }
    }
    let rows = wanted.snapshot.ask(PartitionId::MAP, AllHolders).await?.into_iter();
    Ok(rows.map(|(holder, row)| (row, counts.get(&holder).copied().unwrap_or(0))).collect())
}

async fn owners(wanted: &Wanted) -> Result<Vec<Piece>> {
    Ok(pieces(wanted.partitions(&OWNERS).await?, (), Size::Some))
}

fn volumes(source: &Source) -> impl Iterator<Item = (&Database, VolumeId, &Volume)> {
    let (snapshot, owner): (&Database, _) = (&source.snapshot, source.here());
    let rows = snapshot.volumes.volumes.iter();
    rows.map(move |&(serial, ref volume)| (snapshot, VolumeId { owner, serial, lock: volume.lock }, volume))
}

fn copies(snapshot: &Database, volume: &Volume) -> usize {
    let whole = Vec::from_iter(whole_and_up(snapshot, volume));
    let counts = |holder| snapshot.holders.standing(holder).1 == Health::Up && !whole.contains(&holder);
    whole.len() + volume.worth_of_pieces(counts)
}

fn whole_and_up(snapshot: &Database, volume: &Volume) -> impl Iterator<Item = HolderId> {
    let whole = volume.holdings.iter().filter(|it| volume.has_all_that_is_left(it)).map(|it| it.holder);
    whole.filter(|&holder| snapshot.holders.standing(holder).1 == Health::Up)
}
