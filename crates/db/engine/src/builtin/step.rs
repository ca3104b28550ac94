//! Noticing that partitions are out of step, as they are after a restore from copies of different ages.
//!
//! Only a [stream](crate::streams) can show that, and only if it was used in the time that is undone and is used again.
//! Every history begins with elections. So each new leader greets the map partition, and the map partition's greets all
//! others. If any two partitions are out of step, one of them is with the map partition. That one answers, so that a leader
//! can wait with serving until both streams have been tried.
//!
//! A partition that has noticed serves nothing more, until it is restored again or has an unsafe recovery. It cannot tell
//! the others by a message, which they might take for a repeat. So it leaves a gap in its streams.

use crate::Txn;
use crate::txn::SystemMessage;
use tablestack_wire::PartitionId;

pub(super) fn on_election(txn: &mut Txn) {
    if txn.here() != PartitionId::MAP {
        return txn.send(PartitionId::MAP, &SystemMessage::AskIfInStep(txn.now()));
    }
    for to in witnesses(txn) {
        // What waits there already serves as well.
        if !txn.is_stalled(to) {
            txn.send(to, &SystemMessage::Greeting);
        }
    }
}

/// The stream from partition `from` has a gap before batch `first`, and no unsafe recovery explains that.
pub(super) fn on_gap(txn: &mut Txn, from: PartitionId, first: u64) {
    if std::mem::replace(&mut txn.system.streams.out_of_step, true) {
        return;
    }
    txn.system.streams.has_gone_back = !txn.streams.is_gap_deliberate(from, first);
    txn.log_event("out_of_step", format!("partition {}", txn.here()), format!("with partition {from}"));
    for to in witnesses(txn) {
        txn.system.streams.outboxes.entry(to).or_default().leave_gap();
        txn.send(to, &SystemMessage::Greeting);
    }
}

fn witnesses(txn: &Txn) -> Vec<PartitionId> {
    txn.other_partitions().filter(|&other| [other, txn.here()].contains(&PartitionId::MAP)).collect()
}
