//! Making and ending the [pins](crate::backups) of backups.

use super::Builtin;
use crate::backups::Pin;
use crate::repair::step_of;
use crate::txn::SystemMessage;
use crate::{Handle, Message, Query, Run, Sender, System, Txn};
use serde::{Deserialize, Serialize};
use tablestack_wire::backup::{
    BackupRefusal, LocatePlace, MAX_PINS, OpenBackupEpoch, PIN_TICKS, PinBytes, Pinned, UnpinBytes,
};
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::cluster::{HoldUnsureSaves, OpenEpoch};
use tablestack_wire::content::Address;
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::volumes::Located;
use tablestack_wire::{Epoch, PartitionId, Refusal, UploadId, ensure};

/// The next step in freeing what a pin has kept, which a partition sends to itself.
#[derive(Serialize, Deserialize)]
pub(super) enum Release {
    Blobs(Address),
    Uploads(UploadId),
}

impl Message for Release {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 20;
}

impl Run<Builtin> for PinBytes {
    fn run(self, builtin: &mut Builtin, txn: &mut Txn) -> Result<Pinned, Refusal> {
        let earlier = txn.backups.pins.get(&self.backup).map(|pin| pin.since);
        ensure(earlier.is_some() || txn.backups.pins.len() < MAX_PINS, BackupRefusal::TooManyBackups)?;
        let (since, until) = (earlier.unwrap_or(txn.ticks()), txn.ticks() + PIN_TICKS);
        txn.system.backups.pins.insert(self.backup, Pin { since, until, bounds: self.bounds });
        if self.bounds.is_none() {
            HoldUnsureSaves.run(builtin, txn)?;
        }
        Ok(Pinned { since, unsure_saves: txn.unsure_saves })
    }
}

impl Run<Builtin> for UnpinBytes {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        unpin(txn, self.backup);
        Ok(())
    }
}

impl Run<Builtin> for OpenBackupEpoch {
    fn run(self, builtin: &mut Builtin, txn: &mut Txn) -> Result<Epoch, Refusal> {
        OpenEpoch.run(builtin, txn).inspect(|_| txn.log_command("command", "backup", "begun"))
    }
}

impl Query<Builtin> for LocatePlace {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Located, Refusal> {
        let LocatePlace(place) = *self;
        Ok(system.locate(system.volume(place.volume).map(|volume| (0, place, volume)).into_iter()))
    }
}

pub(super) fn on_tick(txn: &mut Txn) {
    let expired = txn.backups.pins.iter().filter(|(_, pin)| pin.until <= txn.ticks());
    for (backup, pin) in Vec::from_iter(expired.cloned()) {
        unpin(txn, backup);
        // A restore ends the pins that it finds by setting them to 0.
        if txn.here() == PartitionId::MAP && pin.until > 0 {
            txn.log_event(
                "backup_abandoned",
                "cluster",
                "its command has died; run `tablestack backup` again",
            );
        }
    }
}

fn unpin(txn: &mut Txn, backup: u64) {
    if txn.system.backups.pins.remove(&backup).is_some() {
        txn.send(txn.here(), &Release::Blobs(Address::default()));
    }
}

/// What another pin still keeps is left for the pass that follows that pin's end.
impl Handle<Builtin> for Release {
    fn handle(self, _: &mut Builtin, txn: &mut Txn, _: Sender) {
        let next = match self {
            Release::Blobs(from) => {
                let (mut rows, next) = step_of(txn.backups.pinned_blobs.iter_from(&from));
                txn.spend(rows.len());
                rows.retain(|&(address, _)| !txn.backups.pins_blob(address));
                for (address, references) in rows {
                    txn.system.backups.pinned_blobs.remove(&address);
                    (0..references).for_each(|_| txn.system.content.free_extent(address));
                }
                Some(next.map_or(Release::Uploads(UploadId::default()), Release::Blobs))
            }
            Release::Uploads(from) => {
                let (mut rows, next) = step_of(txn.backups.pinned_uploads.iter_from(&from));
                txn.spend(rows.len());
                rows.retain(|&(upload, ())| !txn.backups.pins_upload(&txn.content, upload));
                for (upload, ()) in rows {
                    txn.system.backups.pinned_uploads.remove(&upload);
                    txn.send(txn.here(), &SystemMessage::FreeRest(upload));
                }
                next.map(Release::Uploads)
            }
        };
        next.iter().for_each(|next| txn.send(txn.here(), next));
    }
}
