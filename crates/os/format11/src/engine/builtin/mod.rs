//! The database's own procedures. They are a service like any other, except that their tables are the `System`'s.

mod counts;
mod step;
mod uploads;

use crate::engine::dedup::MARK_EVERY_TICKS;
use crate::engine::txn::SystemMessage;
use crate::engine::{Handle, Occasion, Run, Sender, Service, Stored, Txn, calls};
use crate::wire::content::{BeginUpload, PutBlock, TouchUploads};
use crate::wire::limits::KEPT_ANSWER_BYTES;
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::cluster::{AnnounceUnsureSave, HoldUnsureSaves, OpenEpoch, PartitionKind};
use tablestack_wire::membership::TendMap;
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::streams::{Deliver, Trim};
use tablestack_wire::{Epoch, Refusal, UploadId, ensure};

/// Long enough for a query to open an epoch, and for the partition to hear of it.
const HOLD_TICKS: u64 = 10;

calls! {
    0: Deliver -> u64, idempotent true;
    1: Trim -> (), idempotent true;
    2: TendMap -> (), idempotent true;
    3: OpenEpoch -> Epoch, idempotent true;
    4: BeginUpload -> UploadId, idempotent true;
    5: TouchUploads -> (), idempotent true;
    6: PutBlock -> u32, idempotent true;
    11: AnnounceUnsureSave -> bool, idempotent true;
    12: HoldUnsureSaves -> u64, idempotent true;
}

pub(crate) struct Builtin;

impl Service for Builtin {
    const ID: ServiceId = BUILTIN;
    const PROCEDURES: &[Stored<Builtin>] = &[
        Stored::call::<Deliver>(),
        Stored::call::<Trim>(),
        Stored::call::<TendMap>(),
        Stored::call::<OpenEpoch>(),
        Stored::call::<AnnounceUnsureSave>(),
        Stored::call::<HoldUnsureSaves>(),
        Stored::call::<BeginUpload>(),
        Stored::call::<TouchUploads>(),
        Stored::call::<PutBlock>(),
        Stored::message::<SystemMessage>(),
    ];
    type Context<'a> = &'a mut Txn;

    fn on(&mut self, txn: &mut Txn, occasion: Occasion) {
        match occasion {
            Occasion::Tick => {
                uploads::review(txn);
                review_answers(txn);
                txn.system.content.free_what_was_put_off();
            }
            // Before the first election there is no history that could have been undone.
            Occasion::Elected { last_term: 1.. } => step::on_election(txn),
            Occasion::Loss => {
                uploads::on_loss(txn);
                if txn.is_kind(txn.here(), PartitionKind::Work) {
                    counts::on_loss(txn);
                }
                txn.system.streams.out_of_step = false;
            }
            Occasion::PeerLoss(peer) => {
                uploads::drop_those(txn, |upload| upload.stripes.contains(&peer));
                counts::on_peer_loss(txn, peer);
            }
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
        let content = &mut txn.system.content;
        match self {
            SystemMessage::FreeExtent(address) => content.free_extent(address),
            SystemMessage::UploadLinked(upload) => _ = content.unlinked.remove(&upload),
            SystemMessage::UploadFreed(upload) => content.free_blocks(upload),
            SystemMessage::RepeatUploadFreed(upload, stripes) => txn.free_upload(upload, &stripes),
            SystemMessage::UploadDoubted(upload, _) if content.uploads.contains(&upload) => {}
            SystemMessage::UploadDoubted(upload, asked_at) => {
                txn.send(from.partition, &SystemMessage::UploadAbandoned(upload, asked_at))
            }
            SystemMessage::UploadAbandoned(upload, asked_at) => uploads::on_abandoned(txn, upload, asked_at),
            SystemMessage::Map(map) => txn.system.map = map,
            SystemMessage::Full => txn.on_full(from.partition),
            SystemMessage::Miscounted(at) => txn.distrust_counts(at),
            SystemMessage::Greeting => {}
            SystemMessage::AskIfInStep(at) => txn.send(from.partition, &SystemMessage::InStep(at)),
            SystemMessage::InStep(at) => txn.system.streams.in_step_at = at,
            SystemMessage::LossHeard(number) if number < txn.header().unsafe_recoveries => {}
            SystemMessage::LossHeard(_) => {
                txn.system.streams.unaware.remove(&from.partition);
                counts::end_doubt_if_answered(txn);
            }
            SystemMessage::AskIfLossHeard(number) => {
                txn.send(from.partition, &SystemMessage::NothingMoreHeard(number))
            }
            SystemMessage::NothingMoreHeard(number) => counts::give_up_on_answer(txn, from.partition, number),
            SystemMessage::LastSent(last) => counts::on_last_sent(txn, from.partition, last),
            SystemMessage::CountsDoubted(of, recovery) => counts::on_doubt(txn, of, recovery),
            SystemMessage::CountsChecked(of, recovery) => txn.system.content.end_doubt(of, recovery),
        }
    }
}

impl Run<Builtin> for Deliver {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<u64, Refusal> {
        let from = self.from;
        ensure(!txn.streams.out_of_step, Refusal::OutOfStep)?;
        let Some((batches, next)) = txn.system.streams.accept(self) else {
            step::on_gap(txn, from);
            return Err(Refusal::OutOfStep);
        };
        txn.arrived = Some((from, batches));
        Ok(next)
    }
}

impl Run<Builtin> for Trim {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        for (to, below) in self.delivered {
            if let Some(outbox) = txn.system.streams.outboxes.get_mut(&to) {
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
        for (node, health) in self.health {
            map.stores.entry(node).and_modify(|store| store.health = health);
        }
        for (node, address) in self.addresses {
            map.stores.entry(node).and_modify(|store| store.move_to(&address));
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
