//! What an owner tells the holders of its volumes, and hears from them.

use super::{Builtin, holders};
use crate::{Query, Run, System, Txn};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_wire::cluster::{PartitionKind, StoreState};
use tablestack_wire::holders::{
    GetProtection, Listing, Protection, ReportHoldings, Review, Reviewed, Verdict,
};
use tablestack_wire::limits::REVIEW_FILES;
use tablestack_wire::planted::Bug;
use tablestack_wire::volumes::{Span, VolumeId};
use tablestack_wire::{HolderId, Refusal};

/// The changes and the range each end with the volume that takes their verdicts over this many rows.
const ROWS_A_PART: usize = 8192;
/// A review reads so many changes, most of which concern other holders.
const CHANGES_A_REVIEW: usize = 16 << 10;

/// The verdicts of one review.
struct Verdicts<'a> {
    system: &'a System,
    holder: HolderId,
    given: BTreeMap<VolumeId, Verdict>,
    rows: usize,
}

impl Query<Builtin> for Review {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Reviewed, Refusal> {
        system.holders.require_life(self.holder, self.life)?;
        let latest = system.volumes.revision;
        let mut verdicts = Verdicts { system, holder: self.holder, given: BTreeMap::new(), rows: 0 };
        let forgotten = system.volumes.forgotten_changes.get(&self.holder).copied().unwrap_or(0);
        let has_feed =
            (forgotten.max(system.volumes.forgotten_through)..=latest).contains(&self.changed_after);
        let revision = if has_feed { verdicts.on_changes(self.changed_after) } else { latest };
        verdicts.rows = 0;
        let covered_below = verdicts.on_range(self);
        let peers = verdicts.given.values().flat_map(|verdict| match verdict {
            Verdict::Closed(listing) => listing.sources().collect(),
            _ => Vec::new(),
        });
        Ok(Reviewed {
            sites: system.sites(peers),
            verdicts: verdicts.given.into_iter().collect(),
            revision,
            has_more: revision < latest,
            missed_changes: !has_feed && self.changed_after != u64::MAX,
            covered_below,
        })
    }
}

impl Verdicts<'_> {
    /// Returns the revision up to which the changes are covered.
    fn on_changes(&mut self, after: u64) -> u64 {
        let System { volumes, .. } = self.system;
        for (position, (revision, change)) in volumes.volume_changes.iter_from(&(after + 1)).enumerate() {
            if position == CHANGES_A_REVIEW || self.rows >= ROWS_A_PART {
                return revision - 1;
            }
            let holder = self.holder;
            for (part, _) in change.files().filter(|&(_, other)| other == holder) {
                let volume = VolumeId { owner: self.system.here(), serial: change.serial, lock: change.lock };
                self.give(volume.file(part), true);
            }
        }
        volumes.revision
    }

    /// Returns the serial number below which the range is covered.
    fn on_range(&mut self, review: &Review) -> u64 {
        let (system, serials) = (self.system, &review.serials);
        let held =
            system.volumes.held_by(self.holder, serials.start).take_while(|&serial| serial < serials.end);
        let held = Vec::from_iter(held.take(REVIEW_FILES + 1));
        let end = held.get(REVIEW_FILES).copied().unwrap_or(serials.end);

        let listed = BTreeSet::from_iter(review.files.iter().map(|&(volume, _)| volume));
        let is_stale = |&&(volume, seen): &&(VolumeId, u64)| {
            let row = system.volume_of_file(volume);
            row.is_none_or(|(row, part)| row.revision != seen || row.file(part, self.holder).is_none())
        };
        let stale = review.files.iter().filter(is_stale).map(|&(volume, _)| volume);
        // Even a volume without live blocks may have some that the holder has synced, and the writer has yet to offer.
        let rows = held.into_iter().filter_map(|serial| Some((serial, system.volumes.volumes.get(&serial)?)));
        let holder = self.holder;
        let named = rows.flat_map(|(serial, row)| {
            let volume = VolumeId { owner: system.here(), serial, lock: row.lock };
            row.files().filter(move |(_, it)| it.holder == holder).map(move |(part, _)| volume.file(part))
        });
        let lacking = named.filter(|file| !listed.contains(file));
        for volume in BTreeSet::from_iter(stale.chain(lacking).filter(|volume| volume.serial < end)) {
            if self.rows >= ROWS_A_PART && volume.serial > serials.start {
                return volume.serial;
            }
            self.give(volume, system.holders.is_removed(self.holder));
        }
        end
    }

    /// `was_named` says that these rows have themselves let the holder go, if they do not name it any more.
    fn give(&mut self, volume: VolumeId, was_named: bool) {
        self.given.entry(volume).or_insert_with(|| {
            self.rows += 1 + self
                .system
                .volume_of_file(volume)
                .map_or(0, |_| self.system.volumes.blocks_of(volume.serial).count());
            verdict(self.system, self.holder, volume, was_named)
        });
    }
}

fn verdict(system: &System, holder: HolderId, id: VolumeId, was_named: bool) -> Verdict {
    let Some((volume, part)) = system.volume_of_file(id) else {
        // No serial number is issued twice in one history, so a volume that was issued and has no row is gone for good.
        let was_issued = match id.lock {
            0 => system.is_kind(system.here(), PartitionKind::Bulk),
            _ => id.serial <= system.volumes.issued && !system.volumes.volumes.contains(&id.serial),
        };
        return if was_issued && id.owner == system.here() { Verdict::Delete } else { Verdict::Unknown };
    };
    let blocks = |freed: bool| {
        let rows = system.volumes.blocks_of(id.serial).filter(|&(_, is_freed)| is_freed == freed);
        rows.map(|(extent, _)| Span::from(extent)).collect()
    };
    let listing = |number, is_whole, is_leaving| {
        let (mut peers, mut stripe) = (system.holders_of(volume), system.stripe_of(volume));
        peers.retain(|&peer| (None, peer) != (part, holder));
        stripe
            .iter_mut()
            .for_each(|it| it.pieces.retain(|&(index, peer)| (Some(index), peer) != (part, holder)));
        let (revision, blocks) = (volume.revision, blocks(false));
        let gone = volume.files().filter(|(_, it)| !it.lost.is_empty() && !system.holders.is_up(it.holder));
        let denials =
            gone.map(|(part, it)| (part, it.holder, [&it.lost[..], &it.more_lost].concat())).collect();
        Verdict::Closed(Listing {
            revision,
            number,
            is_whole,
            is_leaving,
            blocks,
            peers,
            stripe,
            part,
            denials,
        })
    };
    let Some(holding) = volume.file(part, holder) else {
        return match !volume.is_open() && system.policy().is_safe(volume) {
            false
                if part.is_none()
                    && system.holders.standing(holder).0 == StoreState::Draining
                    && system.policy().lacks_only_lost_blocks(volume) =>
            {
                let mut blocks: Vec<Span> = blocks(false);
                blocks.retain(|block| volume.has_lost(block.offset));
                Verdict::Wanted { revision: volume.revision, blocks }
            }
            false => Verdict::Offer,
            // A volume never gets its stripe back, however far the rows have gone back in time.
            true if was_named || volume.parts().all(|other| other != part) => Verdict::Delete,
            true => listing(Listing::SPARE, false, true),
        };
    };
    let (revision, number) = (volume.revision, holding.number);
    if volume.is_open() && !Bug::SweepOpenVolume.is_planted() {
        return Verdict::Open { revision, number, freed: blocks(true) };
    }
    listing(number, holding.is_whole, system.holders.standing(holder).0 != StoreState::Active)
}

impl Run<Builtin> for ReportHoldings {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        let holder = holders::identify(txn, self.identity)?;
        txn.holders.require_life(holder, self.life)?;
        // Made-up holders must not fill a volume's list.
        if holder.store().is_none() && !txn.holders.holders.contains(&holder) {
            return Ok(());
        }
        for (volume, finding) in self.findings {
            if let Some((_, part)) = txn.volume_of_file(volume) {
                let (volumes, policy) = txn.system.volumes_mut();
                volumes.on_finding(volume.serial, (part, holder), finding, &policy);
            }
        }
        Ok(())
    }
}

impl Query<Builtin> for GetProtection {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Protection, Refusal> {
        Ok(system.protection(self.holder))
    }
}
