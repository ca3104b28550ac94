//! What an owner does for the writers and readers of its volumes.

use super::Builtin;
use crate::holders::placement::{Placement, Wishes};
use crate::{Query, Run, System, Txn};
use std::collections::BTreeMap;
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::content::Extent;
use tablestack_wire::limits::{BLOCK_BYTES, PAGE_ROWS};
use tablestack_wire::volumes::{
    LocateBlocks, Located, NoteBlocks, OpenVolume, OpenedVolume, TouchVolumes, VolumeId, VolumeMisuse,
};
use tablestack_wire::{HolderId, Misuse, Refusal, ensure};

/// More blocks would make a size that does not fit in 63 bits.
const MAX_BLOCKS: u64 = (1 << 63) / BLOCK_BYTES as u64;

impl Run<Builtin> for OpenVolume {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<OpenedVolume, Refusal> {
        txn.require_kind(PartitionKind::Work)?;
        ensure(self.lock != 0, VolumeMisuse::WrongSecret)?;
        let mut slow = txn.holders.slow_for(&self.machine);
        slow.retain(|holder| !self.shun.contains(holder));
        let shun = [self.shun, slow].concat();
        let wishes = Wishes { machine: &self.machine, shun: &shun, avoid: &self.avoid, down: &self.down };
        let (copies, seed) = (txn.copies(), self.lock ^ txn.volumes.issued);
        let may_stripe = self.may_stripe && txn.format().has::<14>();
        let placement = match may_stripe.then(|| txn.holders.place_stripe(&wishes, seed, copies)).flatten() {
            Some(stripe) => stripe,
            None => Placement { width: 0, holders: place_copies(txn, &wishes, seed)? },
        };
        let (volumes, policy) = txn.system.volumes_mut();
        let serial = volumes.open(self.lock, &placement, &policy);
        let volume = VolumeId { owner: txn.here(), serial, lock: self.lock };
        let Placement { width, holders } = placement;
        let mut sites = txn.sites(holders.iter().copied());
        if width > 0 {
            sites.sort_by_key(|site| holders.iter().position(|&holder| holder == site.holder));
        }
        let capacity_bytes = txn.holders.capacity_for(copies, txn.format());
        Ok(OpenedVolume { volume, holders: sites, capacity_bytes, width })
    }
}

fn place_copies(txn: &Txn, wishes: &Wishes, seed: u64) -> Result<Vec<HolderId>, Refusal> {
    let copies = txn.copies();
    let (holders, sole_host) = if txn.format().has::<13>() {
        let holders = match txn.format().has::<15>() {
            true => txn.holders.place_safely(wishes, seed, copies),
            false => txn.holders.place_apart(wishes, seed, copies),
        };
        let sole_host = txn.holders.sole_host(&holders, copies);
        (holders, sole_host)
    } else {
        (txn.holders.place(wishes, seed, copies), None)
    };
    if holders.len() <= copies / 2 || sole_host.is_some() {
        ensure(sole_host.is_none_or(|host| txn.holders.serves_beyond(host)), Refusal::Busy)?;
        ensure(txn.holders.serving > copies as u64 / 2, Refusal::Busy)?;
        return Err(Refusal::Full("the holders' disks are full; delete files, or add a holder".into()));
    }
    Ok(holders)
}

impl Run<Builtin> for TouchVolumes {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<Vec<VolumeId>, Refusal> {
        for &(volume, secret) in self.touch.iter().chain(&self.close) {
            ensure(volume.owner == txn.here(), VolumeMisuse::NotItsOwner)?;
            ensure(secret.opens(volume), VolumeMisuse::WrongSecret)?;
        }
        for (volume, _) in self.close {
            if txn.volume(volume).is_some() {
                let (volumes, policy) = txn.system.volumes_mut();
                volumes.close(volume.serial, &policy);
            }
        }
        let is_spent = |&volume: &VolumeId| {
            let exists = txn.volume(volume).is_some();
            let (volumes, policy) = txn.system.volumes_mut();
            !(exists && volumes.touch(volume.serial, &policy))
        };
        Ok(self.touch.into_iter().map(|(volume, _)| volume).filter(is_spent).collect())
    }
}

impl Run<Builtin> for NoteBlocks {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        let NoteBlocks { upload, blocks } = self;
        let mut row = txn.content.uploads.get(&upload).ok_or(Refusal::UploadExpired)?.clone();
        let mut new = BTreeMap::new();
        for (block, placed) in blocks {
            ensure(block < MAX_BLOCKS, VolumeMisuse::BadSpan)?;
            let extent = Extent::from(placed.place);
            if let Some(&earlier) = txn.content.blocks.get(&(upload, block)).or(new.get(&block)) {
                ensure(earlier == extent, Misuse::BlockChanged)?;
            } else {
                txn.volumes.check_offer(txn.here(), placed)?;
                new.insert(block, extent);
            }
        }
        txn.volumes.check_vacant(new.values().copied())?;

        for (block, extent) in new {
            row.bytes += u64::from(extent.len);
            row.end = row.end.max(block * BLOCK_BYTES as u64 + u64::from(extent.len));
            txn.add_block(upload, block, extent);
        }
        row.touched = txn.ticks();
        txn.system.content.uploads.insert(upload, row);
        Ok(())
    }
}

impl Query<Builtin> for LocateBlocks {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Located, Refusal> {
        let rows = system.content.blocks_of(self.upload, self.from).take(PAGE_ROWS.min(self.limit as usize));
        let found = rows.filter_map(|(block, extent)| Some((block, system.place_of(extent)?)));
        Ok(system.locate(found.map(|(block, (place, volume))| (block, place, volume))))
    }
}
