//! The large content that format 11 has left on bulk partitions.
//!
//! Each store has given its segments to its holder, under the names of volumes. At its upgrade, a bulk partition makes a
//! closed volume of each segment that has a live block. No byte is copied, and no file's row changes.
//!
//! The volumes' holders are the partition's replicas. Its copy of the map does not follow moves, so it asks partition 0,
//! and answers no read until it is told. Each holder then checks its files, and fetches what it had not been sent.
//!
//! No upload outlasts the upgrade. But the news that an upload was linked may still be on its way from the upload's
//! maker. So the partition asks the maker, whose answer comes after any such news on the same stream.

use super::Builtin;
use crate::txn::SystemMessage;
use crate::{Handle, Message, Sender, Txn};
use serde::{Deserialize, Serialize};
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::{HolderId, PartitionId, Time, UploadId};

/// An unsafe recovery of partition 0 can lose the question, so it is repeated.
const ASK_EVERY_TICKS: u64 = 100;

#[derive(Serialize, Deserialize)]
pub(super) enum Heirs {
    Wanted,
    Are(Vec<HolderId>),
}

impl Message for Heirs {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 6;
}

pub(super) fn on_upgrade(txn: &mut Txn) {
    if !txn.is_kind(txn.here(), PartitionKind::Bulk) {
        return;
    }
    txn.system.content.blobs = Default::default();
    let mut extents = Vec::from_iter(txn.content.blocks.iter().map(|&(_, extent)| extent));
    extents.sort_unstable();
    let (volumes, policy) = txn.system.volumes_mut();
    for segment in extents.chunk_by(|one, next| one.address.segment == next.address.segment) {
        volumes.inherit(segment, &policy);
    }
    txn.system.content.asks_for_heirs_at = (!extents.is_empty()).then(|| txn.ticks());

    let now = txn.now();
    for upload in Vec::from_iter(txn.content.unlinked.iter().map(|&(upload, _)| upload)) {
        txn.system.content.unlinked.insert(upload, now);
        txn.send(upload.maker(), &SystemMessage::UploadDoubted(upload, now));
    }
}

pub(super) fn on_tick(txn: &mut Txn) {
    let is_due = txn.content.asks_for_heirs_at.is_some_and(|at| at <= txn.ticks());
    if is_due && !txn.is_stalled(PartitionId::MAP) {
        txn.system.content.asks_for_heirs_at = Some(txn.ticks() + ASK_EVERY_TICKS);
        txn.send(PartitionId::MAP, &Heirs::Wanted);
    }
}

impl Handle<Builtin> for Heirs {
    fn handle(self, _: &mut Builtin, txn: &mut Txn, from: Sender) {
        match self {
            Heirs::Wanted => {
                let replicas =
                    txn.map().partitions.get(&from.partition).into_iter().flat_map(|it| &it.replicas);
                txn.send(
                    from.partition,
                    &Heirs::Are(replicas.map(|&node| HolderId::of_store(node)).collect()),
                );
            }
            Heirs::Are(holders) if txn.system.content.asks_for_heirs_at.take().is_some() => {
                let (volumes, policy) = txn.system.volumes_mut();
                for serial in Vec::from_iter(volumes.volumes.iter().map(|&(serial, _)| serial)) {
                    volumes.add_filling(serial, &holders, &policy);
                }
            }
            Heirs::Are(_) => {}
        }
    }
}

/// The upload had not been linked, when the question that was `asked_at` that time reached its maker. An answer to an
/// earlier question does not count, since format 11 could still begin and link the upload after it.
pub(super) fn on_abandoned(txn: &mut Txn, upload: UploadId, asked_at: Time) {
    if txn.content.unlinked.get(&upload) == Some(&asked_at) {
        txn.free_blocks(upload);
    }
}
