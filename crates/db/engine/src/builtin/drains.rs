//! Letting the map partition know when no owner needs a drained holder any more. Only then may that be removed.

use super::Builtin;
use crate::holders::Drain;
use crate::{Handle, Message, Sender, System, Txn};
use serde::{Deserialize, Serialize};
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::cluster::StoreState;
use tablestack_wire::holders::HolderRefusal;
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::{HolderId, Name, PartitionId, Refusal, ensure};

const DRAIN_TICKS: u64 = 2;

/// Each has the drain's number, so that a late answer does not pass for one to a later drain.
#[derive(Serialize, Deserialize)]
pub(super) enum Draining {
    Begun(HolderId, u64),
    Ended(HolderId, u64),
}

impl Message for Draining {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 21;
}

pub(super) fn on_tick(txn: &mut Txn) {
    if !txn.format().has::<13>() || !txn.is_time_for(DRAIN_TICKS) {
        return;
    }
    if txn.here() == PartitionId::MAP { ask_owners(txn) } else { answer(txn) }
}

/// The question follows the holder's row on each stream, so an owner gives that holder no volume once it is asked.
fn ask_owners(txn: &mut Txn) {
    let draining = txn.holders.holders.iter().filter(|(_, row)| row.state == StoreState::Draining);
    let unasked = draining.map(|&(holder, _)| holder).filter(|holder| !txn.holders.drains.contains(holder));
    for holder in Vec::from_iter(unasked) {
        let (number, awaited) = (txn.ticks(), Vec::from_iter(txn.other_partitions()));
        awaited.iter().for_each(|&owner| txn.send(owner, &Draining::Begun(holder, number)));
        txn.system.holders.drains.insert(holder, Drain { number, awaited });
    }
}

fn answer(txn: &mut Txn) {
    for (holder, Drain { number, .. }) in Vec::from_iter(txn.holders.drains.iter().cloned()) {
        if txn.holders.standing(holder).0 != StoreState::Draining {
            txn.system.holders.drains.remove(&holder);
        } else if txn.protection(Some(holder)).held == 0 {
            txn.system.holders.drains.remove(&holder);
            txn.send(PartitionId::MAP, &Draining::Ended(holder, number));
        }
    }
}

impl Handle<Builtin> for Draining {
    fn handle(self, _: &mut Builtin, txn: &mut Txn, from: Sender) {
        let drains = &mut txn.system.holders.drains;
        match self {
            Draining::Begun(holder, number) => {
                _ = drains.insert(holder, Drain { number, awaited: Vec::new() })
            }
            Draining::Ended(holder, number) => {
                if let Some(drain) = drains.get_mut(&holder).filter(|drain| drain.number == number) {
                    drain.awaited.retain(|&owner| owner != from.partition);
                }
            }
        }
    }
}

impl System {
    /// On the map partition: refuses to give up a holder in this state, unless every owner has done without it.
    pub fn require_drained(&self, holder: HolderId, name: &Name, state: StoreState) -> Result<(), Refusal> {
        let has_ended = self.holders.drains.get(&holder).is_some_and(|drain| drain.awaited.is_empty());
        let is_drained = state == StoreState::Draining && has_ended;
        ensure(is_drained || !self.format().has::<13>(), HolderRefusal::StillNeeded(name.clone()))
    }
}
