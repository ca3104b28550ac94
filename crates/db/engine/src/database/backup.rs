//! What a [backup](tablestack_wire::backup) reads of a snapshot, and how a restore fits that snapshot to another cluster.

use super::Database;
use crate::holders::Heard;
use crate::service::Decoded;
use crate::streams::{Fragment, RawMessage};
use crate::txn::SystemMessage;
use crate::volumes::restore::Destinations;
use std::sync::Arc;
use tablestack_wire::backup::{
    BackupRefusal, Bounds, CloseForRestore, CommitRestore, Head, Plan, PlanRestore,
};
use tablestack_wire::content::{Address, Extent, Segment};
use tablestack_wire::holders::Heartbeat;
use tablestack_wire::limits::SILENT_TICKS;
use tablestack_wire::membership::TendMap;
use tablestack_wire::procedure::{Procedure, ProcedureId};
use tablestack_wire::streams::{Deliver, Trim};
use tablestack_wire::volumes::{Place, VolumeId};
use tablestack_wire::{PartitionId, Refusal, ensure};

/// It holds for a restored cluster's holders only until their first heartbeats.
const DEAD_AFTER_TICKS: u64 = 3000;

const TAKEN_WHILE_CLOSED: [ProcedureId; 6] = [
    Deliver::SIGNATURE.id,
    Trim::SIGNATURE.id,
    TendMap::SIGNATURE.id,
    Heartbeat::SIGNATURE.id,
    CloseForRestore::SIGNATURE.id,
    PlanRestore::SIGNATURE.id,
];

/// Whether a message from the map partition tells of stores or holders. Only a map is long enough to come in fragments.
fn is_of_membership(message: RawMessage) -> bool {
    matches!(message.decode(), Some(SystemMessage::Holder(..) | SystemMessage::Map(_)))
        || message
            .decode()
            .is_some_and(|it: Fragment| RawMessage { id: it.of, ..message }.is::<SystemMessage>())
}

impl Database {
    pub fn head_of_backup(&self) -> Head {
        let last_address = Address { segment: Segment::of_volume(u64::MAX), offset: u32::MAX };
        let bounds = Bounds {
            blob: self.content.blobs.floor(&last_address).map(|row| row.0).unwrap_or_default(),
            volume: self.volumes.volumes.floor(&u64::MAX).map_or(0, |row| row.0),
        };
        Head {
            application: self.application.name().into(),
            format: self.format(),
            time: self.stamp().date(),
            term: self.header().term,
            unsafe_recoveries: self.header().unsafe_recoveries,
            unsure_saves: self.unsure_saves,
            bounds,
        }
    }

    /// All the blocks that the partition owns, in order of address.
    pub fn places_of_blocks(&self) -> impl Iterator<Item = Place> {
        let live =
            self.volumes.volume_blocks.copies_from_floor(Address::default()).filter(|(_, row)| !row.is_freed);
        let extents = live.map(|(address, row)| Extent { address, len: row.len, checksum: row.checksum });
        extents.filter_map(|extent| Some(self.place_of(extent)?.0))
    }

    /// Gives a backup's snapshot the stores and holders of the plan. Every replica does this for itself, to the same effect.
    ///
    /// Whatever belonged to the old cluster's clients, such as leases and uploads, runs out as if they had died.
    pub fn transplant(&mut self, plan: &Plan) {
        let (destinations, owner, taken_at) = (Destinations::of(plan), self.here(), self.stamp().date());
        let system = &mut self.txn.system;
        system.map = Arc::new(plan.map.clone());
        system.header.stamp = plan.stamp.at_least(system.header.stamp);
        system.content.asks_for_heirs_at = None;
        system.backups.undone = system.format().has::<15>().then(|| (taken_at, plan.stamp.date()));
        system.holders = destinations.holders.clone();
        if plan.map.format().has::<13>() {
            let (copies, format) = (system.copies(), system.format());
            system.holders.count_domains(&system.map, copies, format);
            if owner == PartitionId::MAP {
                system.streams.outboxes.values_mut().for_each(|outbox| outbox.withdraw(is_of_membership));
            }
        }
        for (serial, lock) in Vec::from_iter(system.volumes.volumes.iter().map(|row| (row.0, row.1.lock))) {
            let (volumes, policy) = system.volumes_mut();
            volumes.transplant(serial, &destinations.of_volume(VolumeId { owner, serial, lock }), &policy);
        }
        // The backup's own pin is among these. They end at the first tick.
        for (backup, mut pin) in Vec::from_iter(system.backups.pins.iter().cloned()) {
            pin.until = 0;
            system.backups.pins.insert(backup, pin);
        }
        if owner == PartitionId::MAP {
            // Each holder counts as silent until it is heard, so that a store's new process is accepted at once.
            system.all_ticks = system.all_ticks.max(SILENT_TICKS + 1);
            for (holder, row) in &plan.holders {
                let (at, told_room_bytes) = (system.all_ticks - SILENT_TICKS - 1, row.room_bytes);
                let heard =
                    Heard { at, dead_after: DEAD_AFTER_TICKS, told_room_bytes, seat: 0, credential: 0 };
                system.holders.heartbeats.insert(*holder, heard);
            }
            let age = plan.stamp.date().since(taken_at).as_secs();
            self.txn.log_event("restored", "cluster", format!("from a backup that was {age} s old"));
        }
    }

    /// Lets only an empty partition of a new cluster be closed, and keeps a closed one empty.
    #[inline]
    pub(super) fn guard_restore(&self, procedure: ProcedureId, arguments: &Decoded) -> Result<(), Refusal> {
        if self.backups.is_closed && procedure != CommitRestore::SIGNATURE.id {
            // Once the plan is committed, only the restored partition may make further maps.
            let is_taken = TAKEN_WHILE_CLOSED.contains(&procedure) && self.map().restore().is_none();
            ensure(is_taken, Refusal::Restoring)?;
        }
        if procedure == CloseForRestore::SIGNATURE.id
            && arguments.as_ref().is_ok_and(|call| {
                matches!(call.downcast_ref(), Some(CloseForRestore::Check | CloseForRestore::Close(_)))
            })
        {
            // Another restore may have finished since the caller checked, and this one could then never end.
            ensure(self.map().impositions.is_empty(), BackupRefusal::NotNew)?;
            let mut rows = self.application.services.iter().flat_map(|service| {
                let passing = if self.txn.format().has::<15>() { service.passing() } else { &[] };
                service.census(self.tables.as_ref()).into_iter().filter(|(kind, _)| !passing.contains(kind))
            });
            if let Some((kind, _)) = rows.find(|&(_, count)| count > 0) {
                return Err(BackupRefusal::NotEmpty(self.here(), kind.into()).into());
            }
        }
        Ok(())
    }
}
