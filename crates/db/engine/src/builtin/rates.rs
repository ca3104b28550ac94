//! Hearing the machines' rates. The owners learn of a slow machine from the rows of its holders.

use super::Builtin;
use crate::{Run, Txn};
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::holders::Holder;
use tablestack_wire::limits::MAX_HOLDERS;
use tablestack_wire::rates::{Comparison, TellRates};
use tablestack_wire::{Misuse, Name, Refusal, ensure};

impl Run<Builtin> for TellRates {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<Comparison, Refusal> {
        ensure(txn.format().has::<15>(), Misuse::NoSuchProcedure)?;
        txn.require_kind(PartitionKind::Map)?;
        let (ticks, machines) = (txn.ticks(), &txn.machines);
        ensure(machines.rows.len() < MAX_HOLDERS || machines.rows.contains(&self.machine), Refusal::Busy)?;
        let was_slow = machines.is_slow(&self.machine);
        let comparison = txn.system.machines.hear(&self, ticks);
        if txn.machines.is_slow(&self.machine) != was_slow {
            announce(txn, &self.machine);
        }
        for holder in self.laggards {
            let row = txn.holders.holders.get(&holder).filter(|_| txn.holders.serves(holder));
            if let Some(home) = row.map(|row| row.machine.clone()) {
                txn.system.machines.complain(holder, &home, self.machine.clone(), ticks);
            }
        }
        Ok(comparison)
    }
}

pub(super) fn on_tick(txn: &mut Txn) {
    let ticks = txn.ticks();
    for machine in txn.system.machines.on_tick(ticks) {
        announce(txn, &machine);
    }
}

fn announce(txn: &mut Txn, machine: &Name) {
    let is_slow = txn.machines.is_slow(machine);
    txn.log_event("machine_changed", machine.clone(), if is_slow { "slow" } else { "no longer slow" });
    let there = txn.holders.holders.iter().filter(|(_, row)| row.machine == *machine);
    for (holder, row) in Vec::from_iter(there.cloned()) {
        txn.commit_holder(holder, Holder { is_slow, ..row });
    }
}
