//! The database's own procedures. They are a service like any other, except that their tables are the [`System`]'s.

mod admission;
mod backup;
mod bulletins;
mod drains;
mod holders;
mod inherited;
mod rates;
mod references;
mod restore;
mod review;
mod room;
mod step;
mod uploads;
mod volumes;

use crate::dedup::MARK_EVERY_TICKS;
use crate::txn::SystemMessage;
use crate::txn::repair::Reference;
use crate::volumes::balancing::BALANCE_TICKS;
use crate::{Handle, Occasion, Query, Run, Sender, Service, Stored, System, Txn};
use tablestack_wire::audit::{Note, NoteEvents};
use tablestack_wire::backup::{
    CloseForRestore, CommitRestore, LocatePlace, OpenBackupEpoch, PinBytes, PlanRestore, UnpinBytes,
};
use tablestack_wire::builtin::{AwaitAnswer, BUILTIN};
use tablestack_wire::cluster::{
    AnnounceUnsureSave, ClusterMap, GetEpoch, GetMap, HoldUnsureSaves, OpenEpoch, PartitionKind, RaiseFormat,
    Store,
};
use tablestack_wire::content::{BeginUpload, IsLive, ReserveRoom, TouchUploads};
use tablestack_wire::holders::{
    GetProtection, Heartbeat, ListHolders, ReportHoldings, Review, SetHolderState,
};
use tablestack_wire::limits::KEPT_ANSWER_BYTES;
use tablestack_wire::membership::TendMap;
use tablestack_wire::procedure::{Answer, ServiceId};
use tablestack_wire::rates::TellRates;
use tablestack_wire::repair::Phase;
use tablestack_wire::roles::Credential;
use tablestack_wire::streams::{Deliver, Trim};
use tablestack_wire::volumes::{GetSharers, GetSites, LocateBlocks, NoteBlocks, OpenVolume, TouchVolumes};
use tablestack_wire::{Epoch, Format, Misuse, PartitionId, Refusal, ensure};

/// Long enough for a query to open an epoch, and for the partition to hear of it.
const HOLD_TICKS: u64 = 10;

pub(crate) struct Builtin;

impl Service for Builtin {
    const ID: ServiceId = BUILTIN;
    const PROCEDURES: &[Stored<Builtin>] = &[
        Stored::internal::<Deliver>(),
        Stored::internal::<Trim>(),
        Stored::internal::<TendMap>(),
        Stored::call::<RaiseFormat>(),
        Stored::call::<NoteEvents>(),
        Stored::call::<OpenEpoch>(),
        Stored::call::<AnnounceUnsureSave>(),
        Stored::call::<HoldUnsureSaves>(),
        Stored::call::<BeginUpload>(),
        Stored::call::<TouchUploads>(),
        Stored::call::<ReserveRoom>(),
        Stored::call::<TellRates>(),
        Stored::call::<OpenVolume>(),
        Stored::call::<TouchVolumes>(),
        Stored::call::<NoteBlocks>(),
        Stored::call::<Heartbeat>(),
        Stored::call::<ReportHoldings>(),
        Stored::call::<SetHolderState>(),
        Stored::call::<PinBytes>(),
        Stored::call::<UnpinBytes>(),
        Stored::call::<OpenBackupEpoch>(),
        Stored::call::<CloseForRestore>(),
        Stored::call::<PlanRestore>(),
        Stored::call::<CommitRestore>(),
        Stored::read::<LocatePlace>(),
        Stored::read::<LocateBlocks>(),
        Stored::read::<GetSites>(),
        Stored::read::<GetSharers>(),
        Stored::read::<Review>(),
        Stored::read::<ListHolders>(),
        Stored::read::<GetProtection>(),
        Stored::read::<AwaitAnswer>(),
        Stored::read::<GetMap>(),
        Stored::read::<GetEpoch>(),
        Stored::read::<IsLive>(),
        Stored::message::<SystemMessage>(),
        Stored::message::<backup::Release>(),
        Stored::message::<Reference>(),
        Stored::message::<bulletins::Bulletin>(),
        Stored::message::<references::Scan>(),
        Stored::message::<inherited::Heirs>(),
        Stored::message::<drains::Draining>(),
    ];
    type Context<'a> = &'a mut Txn;

    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        match occasion {
            Occasion::Tick => {
                uploads::review(txn);
                inherited::on_tick(txn);
                backup::on_tick(txn);
                review_answers(txn);
                if txn.here() == PartitionId::MAP {
                    txn.watch_holders();
                    room::on_tick(txn);
                    rates::on_tick(txn);
                }
                let (balances, owners) = (txn.is_time_for(BALANCE_TICKS), txn.map().partitions.len() - 1);
                let (volumes, policy) = txn.system.volumes_mut();
                volumes.on_tick(&policy);
                if balances {
                    volumes.balance(&policy, owners);
                }
                bulletins::on_tick(txn);
                drains::on_tick(txn);
            }
            // Before the first election there is no history that could have been undone.
            Occasion::Elected { last_term: 1.. } => step::on_election(txn),
            Occasion::Upgraded { .. } => inherited::on_upgrade(txn),
            Occasion::Raised { .. } => txn.review_copies(txn.copies()),
            Occasion::Repair(phase) => references::on_phase(txn, phase),
            _ => {}
        }
    }
}

fn review_answers(txn: &mut Txn) {
    let (now, allowed) = (txn.now(), txn.allowed(KEPT_ANSWER_BYTES));
    if txn.is_time_for(MARK_EVERY_TICKS) {
        txn.system.dedup.mark(now);
    }
    txn.system.dedup.forget_old(allowed);
}

impl Handle<Builtin> for SystemMessage {
    fn handle(self, _: &mut Builtin, txn: &mut Txn, from: Sender) {
        let (content, is_repairing) = (&mut txn.system.content, txn.system.repair.is_under_way());
        match self {
            // The reference may have come back. The repair frees whatever no row refers to.
            SystemMessage::FreeExtent(_)
            | SystemMessage::UploadFreed(_)
            | SystemMessage::RepeatUploadFreed(..)
            | SystemMessage::UploadFreedAgain(_)
            | SystemMessage::FreeRest(_)
            | SystemMessage::UploadDoubted(..)
            | SystemMessage::UploadAbandoned(..)
                if is_repairing => {}
            SystemMessage::FreeExtent(address) if txn.system.backups.pins_blob(address) => {
                *txn.system.backups.pinned_blobs.get_or_insert_with(&address, || 0) += 1;
            }
            SystemMessage::FreeExtent(address) => content.free_extent(address),
            SystemMessage::UploadLinked(upload) => _ = content.unlinked.remove(&upload),
            SystemMessage::UploadFreed(upload) => txn.release_upload(upload),
            SystemMessage::FreeRest(upload) => txn.free_blocks(upload),
            SystemMessage::Holder(holder, row) => txn.on_holder(holder, row),
            SystemMessage::RepeatUploadFreed(upload, stripes) => {
                stripes.into_iter().for_each(|to| txn.send(to, &SystemMessage::UploadFreedAgain(upload)))
            }
            SystemMessage::UploadFreedAgain(upload) if content.shared_uploads.contains(&upload) => {}
            SystemMessage::UploadFreedAgain(upload) => txn.free_blocks(upload),
            SystemMessage::UploadDoubted(upload, asked_at) => {
                txn.send(from.partition, &SystemMessage::UploadAbandoned(upload, asked_at))
            }
            SystemMessage::UploadAbandoned(upload, asked_at) => {
                inherited::on_abandoned(txn, upload, asked_at)
            }
            SystemMessage::Map(map) => {
                let copies = txn.copies();
                txn.system.map = map;
                txn.review_copies(copies);
            }
            SystemMessage::Full => txn.on_full(from.partition),
            SystemMessage::Greeting | SystemMessage::Unused8 | SystemMessage::Unused10 => {}
            SystemMessage::AskIfInStep(at) => txn.send(from.partition, &SystemMessage::InStep(at)),
            SystemMessage::InStep(at) => txn.system.streams.in_step_at = at,
        }
    }
}

impl Run<Builtin> for Deliver {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<u64, Refusal> {
        let Deliver { from, first, .. } = self;
        ensure(!txn.streams.out_of_step, Refusal::OutOfStep)?;
        // The sender has heard first that the format is raised. It sends the batches again.
        ensure(
            self.batches.iter().all(|batch| batch.format <= txn.format().max(Format::FIRST_ROLLING)),
            Refusal::Busy,
        )?;
        let expects_gaps = txn.repair.phase() == Some(Phase::End) && txn.repair.follows_loss();
        let heard_before = txn.streams.last_recovery_of(from);
        let Some((batches, next)) = txn.system.streams.accept(self, expects_gaps) else {
            step::on_gap(txn, from, first);
            return Err(Refusal::OutOfStep);
        };
        // No message from after an unsafe recovery is handled by a partition that still serves.
        let heard = txn.streams.last_recovery_of(from);
        if heard > heard_before {
            txn.ask_for_repair(heard);
        }
        txn.arrived = Some((from, batches));
        Ok(next)
    }
}

impl Run<Builtin> for Trim {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        let now = txn.format().has::<14>().then(|| txn.now());
        for (to, below) in self.delivered {
            if let Some(outbox) = txn.system.streams.outboxes.get_mut(&to) {
                outbox.confirmed_at = now.filter(|_| below > outbox.first()).unwrap_or(outbox.confirmed_at);
                outbox.trim(below);
            }
        }
        Ok(())
    }
}

impl Run<Builtin> for TendMap {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        let imposed = self.imposed.filter(|imposed| imposed.version > txn.map().version);
        let mut map = imposed.unwrap_or_else(|| txn.map().clone());
        map.revoked.extend(&txn.map().revoked);
        map.raise(txn.map().format());
        for (node, health) in self.health {
            map.stores.entry(node).and_modify(|store| store.health = health);
        }
        for (node, address) in self.addresses {
            let Some(store) = map.stores.get_mut(&node) else { continue };
            if txn.format().has::<15>() && Store::host_of(&address) != Store::host_of(&store.address) {
                store.host = Store::host_of(&address).into();
            }
            store.move_to(&address);
        }
        self.declined.iter().for_each(|(node, declined)| map.set_declined(*node, declined));
        for report in self.reports {
            if map.advance(report) {
                let settled = (report.configuration, txn.now());
                map.partitions.entry(report.partition).and_modify(|it| it.last_settled = settled);
            }
        }
        txn.commit_map(map);
        Ok(())
    }
}

impl Run<Builtin> for RaiseFormat {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let mut map = txn.map().clone();
        map.raise(self.0);
        if map.format() > txn.map().format() {
            txn.log_event("upgraded", "cluster", format!("to format {}", self.0));
        }
        txn.commit_map(map);
        Ok(())
    }
}

impl Run<Builtin> for NoteEvents {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        ensure(txn.format().has::<14>(), Misuse::NoSuchProcedure)?;
        for Note { caller, is_refusal, what } in self.0 {
            match is_refusal {
                true => txn.log_refusal(caller, what),
                false => txn.log_command_of(caller, "command", what, "called"),
            }
        }
        Ok(())
    }
}

impl Run<Builtin> for OpenEpoch {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<Epoch, Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let epoch = &mut txn.system.header.stamp.epoch;
        epoch.0 = epoch.0.saturating_add(1);
        Ok(*epoch)
    }
}

impl Run<Builtin> for AnnounceUnsureSave {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<bool, Refusal> {
        let may_save = !txn.holds_unsure_saves();
        txn.system.unsure_saves += u64::from(may_save);
        Ok(may_save)
    }
}

impl Run<Builtin> for HoldUnsureSaves {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<u64, Refusal> {
        txn.system.unsure_saves_held_until = txn.ticks() + HOLD_TICKS;
        Ok(txn.unsure_saves)
    }
}

impl Query<Builtin> for GetEpoch {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Epoch, Refusal> {
        system.require_kind(PartitionKind::Map)?;
        Ok(system.stamp().epoch)
    }
}

impl Query<Builtin> for GetMap {
    fn answer(&self, _: &Builtin, system: &System) -> Result<ClusterMap, Refusal> {
        Ok(system.map().clone())
    }

    fn answer_to(&self, caller: Credential, _: &Builtin, system: &System) -> Result<ClusterMap, Refusal> {
        Ok(system.map().clone().shown_to(caller.role))
    }
}

impl Query<Builtin> for IsLive {
    fn answer(&self, _: &Builtin, system: &System) -> Result<bool, Refusal> {
        Ok(system.content.extent_at(self.extent.address) == Some(self.extent))
    }
}

impl Query<Builtin> for AwaitAnswer {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Answer, Refusal> {
        match system.dedup.recall(self.id) {
            Some(Err(Refusal::Parked)) => Err(Refusal::NotYet),
            Some(Err(Refusal::Forgotten)) | None => Err(Refusal::Forgotten),
            Some(answer) => Ok(answer),
        }
    }
}
