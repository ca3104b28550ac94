//! Leading all partitions through the phases of a [repair](crate::repair).
//!
//! A partition announces each phase to every other, ahead of all that it sends in that phase. The receiver enters the
//! phase too, so no message arrives before its phase has begun.
//!
//! The map partition finds the end of a phase by polling in waves (Mattern, "Algorithms for distributed termination
//! detection", 1987). A partition reports once all its outboxes are empty, and says whether it has worked since its last
//! report. If none has, then all were idle between the two waves, and no message was on its way.
//!
//! All this state is rows, so a repair goes on after a crash or an election like any other work.

use super::Database;
use crate::repair::Repair;
use crate::{Message, Occasion};
use serde::{Deserialize, Serialize};
use std::mem;
use tablestack_wire::PartitionId;
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::repair::Phase;

/// A partition takes no further step while its outboxes to the others hold this much. That bounds the repair's memory.
const MAX_UNSENT_BYTES: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct PhaseMessage {
    recovery: u32,
    phase: Phase,
    says: Says,
}

#[derive(Serialize, Deserialize)]
enum Says {
    /// The sender has entered the phase. As far as it remembers, its earlier batches have numbers below `sent`.
    Entered {
        sent: u64,
    },
    Poll,
    Report {
        has_worked: bool,
        balance: u64,
        flaws: u64,
    },
}

impl Message for PhaseMessage {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 3;
}

impl Database {
    pub(super) fn begin_wanted_repair(&mut self) {
        if let Some(recovery) = self.txn.wanted_repair.take() {
            self.enter(recovery, Phase::End);
        }
    }

    fn enter(&mut self, recovery: u32, phase: Phase) {
        let repair = &mut self.txn.system.repair;
        if (recovery, Some(phase)) <= (repair.recovery, repair.phase) {
            return;
        }
        if recovery > repair.recovery {
            // An interrupted repair may not have used `ahead_of` yet, and the streams no longer show it.
            let (recovery_before, ahead_of) = (repair.recovery, mem::take(&mut repair.ahead_of));
            *repair = Repair { recovery, recovery_before, ahead_of, ..Repair::default() };
        }
        (repair.phase, repair.has_worked) = (Some(phase), true);
        if phase == Phase::Serve {
            repair.ahead_of.clear();
        }
        for to in Vec::from_iter(self.other_partitions()) {
            let outbox = self.txn.system.streams.outboxes.entry(to).or_default();
            let sent = outbox.end();
            // Otherwise the receiver could take new batches for repeats of those that were lost.
            outbox.skip_ahead(recovery);
            self.say(to, Says::Entered { sent });
        }
        self.tell(Occasion::Repair(phase));
        match (self.here(), phase) {
            (PartitionId::MAP, Phase::Serve) => self.txn.log_event("repaired", "cluster", ""),
            (PartitionId::MAP, _) => self.poll_all(),
            _ => {}
        }
    }

    fn say(&mut self, to: PartitionId, says: Says) {
        if let Some(phase) = self.repair.phase {
            self.txn.send(to, &PhaseMessage { recovery: self.repair.recovery, phase, says });
        }
    }

    fn poll_all(&mut self) {
        let all = Vec::from_iter(self.map().partitions.keys().copied());
        let repair = &mut self.txn.system.repair;
        (repair.any_worked, repair.all_balances, repair.all_flaws) = (false, 0, 0);
        repair.awaited = all.iter().copied().collect();
        all.into_iter().for_each(|to| self.say(to, Says::Poll));
    }

    pub(super) fn on_phase_message(&mut self, from: PartitionId, message: PhaseMessage) {
        let PhaseMessage { recovery, phase, says } = message;
        self.enter(recovery, phase);
        let crate::System { repair, streams, .. } = &mut self.txn.system;
        // The message is late if another unsafe recovery has interrupted its repair.
        if (recovery, Some(phase)) != (repair.recovery, repair.phase) {
            return;
        }
        match says {
            Says::Entered { sent } => {
                if streams.skipped_from.remove(&from).is_some_and(|received| received > sent) {
                    repair.ahead_of.insert(from);
                }
            }
            Says::Poll => repair.is_polled = true,
            Says::Report { has_worked, balance, flaws } => {
                repair.any_worked |= has_worked;
                repair.all_balances = repair.all_balances.wrapping_add(balance);
                repair.all_flaws += flaws;
                if repair.awaited.remove(&from) && repair.awaited.is_empty() {
                    self.end_wave(phase);
                }
            }
        }
    }

    fn end_wave(&mut self, phase: Phase) {
        let Repair { recovery, any_worked, all_balances, all_flaws, .. } = self.repair;
        if any_worked {
            self.poll_all();
        } else if phase == Phase::Check && (all_balances, all_flaws) != (0, 0) {
            self.txn.system.repair.has_failed = true;
            self.txn.log_event(
                "repair_failed",
                "cluster",
                format!("{all_flaws} flaws, balance {all_balances}"),
            );
        } else {
            self.enter(recovery, phase.next());
        }
    }

    /// Answers a poll, once every message that this partition has sent has been handled.
    pub(super) fn report_if_idle(&mut self) {
        if self.repair.is_polled && self.streams.is_drained() {
            let repair = &mut self.txn.system.repair;
            repair.is_polled = false;
            let (balance, flaws) = (repair.balance, repair.flaws);
            let report = Says::Report { has_worked: mem::take(&mut repair.has_worked), balance, flaws };
            self.say(PartitionId::MAP, report);
        }
    }

    /// Whether the repair's next step must wait until other partitions have taken what the last steps sent.
    pub(super) fn is_throttled(&self) -> bool {
        self.repair.is_under_way()
            && self.outboxes().map(|(_, outbox)| outbox.bytes()).sum::<u64>() >= MAX_UNSENT_BYTES
    }
}
