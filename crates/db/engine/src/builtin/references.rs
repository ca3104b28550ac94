//! Counting the references to stored bytes anew, in a [repair](crate::repair). This is mark and sweep.
//!
//! The counts are set to zero, the services [count](Txn::count) what their rows hold, and whatever is still at zero is
//! freed. Small values are counted in their own rows, so they need no more memory. A large value takes one small row on
//! each of its owners, until the sweep.

use super::Builtin;
use crate::repair::{ROWS_A_STEP, step_of};
use crate::txn::repair::Reference;
use crate::{Handle, Message, Sender, System, Txn};
use serde::{Deserialize, Serialize};
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::content::Address;
use tablestack_wire::planted::Bug;
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::repair::Phase;
use tablestack_wire::{PartitionId, UploadId};

const RESET: Phase = Phase::Mend(0);
const SEND_HOLDERS: Phase = Phase::Mend(1);
const DOUBT_VOLUMES: Phase = Phase::Mend(2);
/// Doubting a volume costs about as much as this many rows.
const ROWS_A_VOLUME: usize = 8;

/// The next step of a scan, which a partition sends to itself. The phase says what the scan does.
#[derive(Serialize, Deserialize)]
pub(super) enum Scan {
    Blobs(Address),
    Uploads(UploadId),
    Volumes(u64),
}

impl Message for Scan {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 5;
}

pub(super) fn on_phase(txn: &mut Txn, phase: Phase) {
    let here = txn.here();
    let System { content, repair, volumes, holders, backups, .. } = &mut txn.system;
    match phase {
        Phase::End => {
            // The references are counted anew, so the frees that backups have put off must not follow.
            (backups.pins, backups.pinned_blobs, backups.pinned_uploads) = Default::default();
            content.uploads_begun = repair.leap(content.uploads_begun);
            // Holders have seen the numbers of the lost time, and must look at all their files again.
            (volumes.issued, volumes.revision) = (repair.leap(volumes.issued), repair.leap(volumes.revision));
            volumes.forgotten_through = volumes.revision;
            holders.bulletins_forgotten = repair.leap(holders.latest_bulletin());
            holders.bulletins = Default::default();
            // Holders may have freed blocks in the lost time, so no upload from before may be linked.
            if !Bug::LinkAfterLoss.is_planted() {
                content.uploads = Default::default();
            }
        }
        RESET => {
            (content.unlinked, content.shared_uploads, content.lost_uploads) = Default::default();
            content.lost_blobs = Default::default();
            if here != PartitionId::MAP {
                *holders = Default::default();
            }
        }
        SEND_HOLDERS if here == PartitionId::MAP => {
            Vec::from_iter(txn.other_partitions()).into_iter().for_each(|to| txn.send_holders(to));
            // Any question or answer may have been lost, so the owners are asked again.
            txn.system.holders.drains = Default::default();
        }
        DOUBT_VOLUMES => txn.send(here, &Scan::Volumes(0)),
        Phase::Free | Phase::Check => txn.send(here, &Scan::Uploads(UploadId::default())),
        Phase::Serve => txn.forgive_silence(),
        _ => {}
    }
    if matches!(phase, RESET | Phase::Free | Phase::Check) {
        txn.send(here, &Scan::Blobs(Address::default()));
    }
}

impl Handle<Builtin> for Reference {
    fn handle(self, _: &mut Builtin, txn: &mut Txn, _: Sender) {
        let System { content, repair, .. } = &mut txn.system;
        if repair.phase() != Some(Phase::Count) {
            return;
        }
        let (count, is_whole) = match self {
            Reference::Small(extent) => {
                let is_there = content.extent_at(extent.address) == Some(extent);
                if !is_there {
                    *content.lost_blobs.get_or_insert_with(&extent.address, || 0) += 1;
                }
                let row = content.blobs.get_mut(&extent.address).filter(|_| is_there);
                (row.map(|row| &mut row.references), is_there)
            }
            Reference::Large { upload, blocks } => {
                let found = content.blocks_of(upload, 0).count() as u64;
                if found < blocks {
                    *content.lost_uploads.get_or_insert_with(&upload, || 0) += 1;
                }
                (
                    (found > 0).then(|| content.shared_uploads.get_or_insert_with(&upload, || 0)),
                    found >= blocks,
                )
            }
        };
        repair.findings.broken_references += u64::from(!is_whole);
        match count.filter(|count| **count == 0 || !Bug::FreeAfterLoss.is_planted()) {
            Some(count) => *count += 1,
            // The check will find no row for this reference.
            None => txn.credit(1),
        }
    }
}

impl Handle<Builtin> for Scan {
    fn handle(self, _: &mut Builtin, txn: &mut Txn, _: Sender) {
        let Some(phase @ (RESET | DOUBT_VOLUMES | Phase::Free | Phase::Check)) = txn.repair.phase() else {
            return;
        };
        let next = match self {
            Scan::Blobs(from) => scan_blobs(txn, phase, from).map(Scan::Blobs),
            Scan::Uploads(from) => scan_uploads(txn, phase, from).map(Scan::Uploads),
            Scan::Volumes(from) => scan_volumes(txn, from).map(Scan::Volumes),
        };
        next.iter().for_each(|next| txn.send(txn.here(), next));
    }
}

fn scan_blobs(txn: &mut Txn, phase: Phase, from: Address) -> Option<Address> {
    let (rows, next) = step_of(txn.content.blobs.iter_from(&from));
    txn.spend(rows.len());
    for (address, mut blob) in rows {
        match (phase, blob.references) {
            (RESET, _) => {
                blob.references = 0;
                txn.system.content.blobs.insert(address, blob);
            }
            (Phase::Free, 0) => {
                txn.system.content.blobs.remove(&address);
                txn.findings().bytes_freed += u64::from(blob.len);
            }
            (Phase::Check, references) => {
                txn.verify(references > 0);
                txn.credit(references.into());
            }
            _ => {}
        }
    }
    next
}

fn scan_uploads(txn: &mut Txn, phase: Phase, mut from: UploadId) -> Option<UploadId> {
    let mut rows = 0;
    while rows < ROWS_A_STEP {
        let &((upload, _), _) = txn.content.blocks.iter_from(&(from, 0)).next()?;
        txn.spend(1);
        rows += 1;
        match (phase, txn.content.shared_uploads.get(&upload).copied()) {
            (Phase::Free, None) => {
                let (blocks, bytes) = txn.free_some_blocks(upload);
                txn.findings().bytes_freed += bytes;
                (rows, from) = (rows + blocks, upload);
                continue;
            }
            (Phase::Free, Some(1)) => _ = txn.system.content.shared_uploads.remove(&upload),
            (Phase::Check, references) => txn.credit(references.unwrap_or(1).into()),
            _ => {}
        }
        from = UploadId(upload.0.checked_add(1)?);
    }
    Some(from)
}

fn scan_volumes(txn: &mut Txn, from: u64) -> Option<u64> {
    let (rows, next) = step_of(txn.volumes.volumes.iter_from(&from));
    txn.spend(rows.len() * ROWS_A_VOLUME);
    let (volumes, policy) = txn.system.volumes_mut();
    rows.into_iter().for_each(|(serial, _)| volumes.doubt(serial, &policy));
    next
}
