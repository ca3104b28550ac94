//! From format 11 to the current format. This is the only place that sees both the frozen code and the live code.
//!
//! Tables, columns and partition messages that both formats have need nothing here. `docs/formats.md` has the rules.

use crate::Os;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tablestack_engine::streams::RawMessage;
use tablestack_engine::{Translation, Txn, Upgrade};
use tablestack_files::{FileMessage, RepairMessage};
use tablestack_format11 as format11;
use tablestack_protocol::{Format, JobId, codec};
use tablestack_scheduler::Until;

impl Upgrade for Os {
    type From = format11::Partition;

    /// It has a step for each `#[dropped]` table or column whose contents still matter.
    fn convert(&mut self, old: &format11::Partition, txn: &mut Txn) {
        repair_if_recovered(old, txn);
        // What a task waited for is dropped. It looks at its inputs again, and finds out anew.
        for &((until, job, number), ()) in old.os.scheduler.deferred.iter() {
            let tick = if let format11::scheduler::Until::Tick(tick) = until { tick } else { 0 };
            self.scheduler.deferred.insert((Until::Tick(tick), JobId(job.0), number), ());
        }
    }

    /// It has an arm for each message that the live services no longer read as it was sent. [`format11::decode`] reads those.
    fn translate(message: RawMessage) -> Option<Vec<Translation>> {
        if is_about_loss(message) || is_about_copies(message) {
            return Some(Vec::new());
        }
        Some(vec![match format11::decode(message)? {
            format11::files::FileMessage::HandOver(key, node) => {
                Translation::new(&RepairMessage::HandOver(live(&key)?, live(&node)?))
            }
            format11::files::FileMessage::SecondHand { key, node, .. } => {
                Translation::new(&FileMessage::SecondHand { key: live(&key)?, node: live(&node)? })
            }
            _ => return None,
        }])
    }
}

/// Reads a frozen value as its live type.
fn live<T: DeserializeOwned>(frozen: &impl Serialize) -> Option<T> {
    Format::OLDEST.during(|| codec::decode(&codec::encode(frozen)).ok())
}

/// After an unsafe recovery, format 11 trusted no count of references and kept every old directory. The rows that said so
/// are dropped, so nothing may be freed before a repair.
fn repair_if_recovered(old: &format11::Partition, txn: &mut Txn) {
    let (streams, own) = (&old.txn.streams, old.txn.header().unsafe_recoveries);
    let has_heard = streams.received.iter().any(|&(sender, _)| streams.losses_heard(sender) > 0);
    if !streams.unaware.is_empty() {
        // The upgrade has interrupted the recovery, so the loss is still fresh.
        txn.ask_for_repair(own);
    } else if own > 0 || has_heard || old.txn.content.is_miscounted() || old.txn.content.is_in_doubt() {
        txn.ask_for_repair(0);
    }
}

/// Whether the message is about a copy of a name, or the read lock that covered it. Each partition drops all of those as it
/// is upgraded, and a reader is upgraded before anybody can see what it has committed.
fn is_about_copies(message: RawMessage) -> bool {
    use format11::files::FileMessage::*;
    matches!(
        format11::decode(message),
        Some(LookUp(..) | Found { .. } | ReadLock(_) | RecallReadLock(_) | ReturnReadLock(_))
    )
}

/// Whether the message only sorted out an unsafe recovery, as the repair does too.
fn is_about_loss(message: RawMessage) -> bool {
    use format11::engine::SystemMessage::*;
    use format11::files::FileMessage::*;
    format11::decode::<format11::LossAdmitted>(message).is_some()
        || matches!(
            format11::decode(message),
            Some(Miscounted(_) | CountsDoubted(..) | CountsChecked(..) | LastSent(_))
        )
        || matches!(format11::decode(message), Some(LossHeard(_) | AskIfLossHeard(_) | NothingMoreHeard(_)))
        || matches!(
            format11::decode(message),
            Some(Recounted | RecountedAfter { .. } | Moved(..) | ForgetMove(_))
        )
}
