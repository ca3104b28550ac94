//! Finding out whether a work partition's unsafe recovery has spoilt the counts of references.
//!
//! References travel only in the streams between work partitions. If no other has received a batch that the recovered one
//! has forgotten, then whatever it did in the lost time is undone everywhere, and no reference is in two places. So it
//! tells each which batch it sent last. One that has received another has all partitions keep their blobs for good,
//! before it confirms that it has heard of the recovery.
//!
//! Until all have confirmed, the counts are *in doubt*, and frees are put off. Each partition passes that news on ahead of
//! all else, so no reference that has come back can overtake it.

use crate::engine::Txn;
use crate::engine::streams::BatchId;
use crate::engine::txn::SystemMessage;
use tablestack_wire::cluster::PartitionKind;
use tablestack_wire::{PartitionId, Time};

/// This is a work partition, and has had an unsafe recovery.
pub(super) fn on_loss(txn: &mut Txn) {
    // Another's own recovery may have lost its answer to an earlier question, which this one would not ask again.
    if txn.streams.out_of_step || !txn.streams.notes_last_batches || is_in_own_doubt(txn) {
        return distrust(txn);
    }
    for to in txn.other_work_partitions().collect::<Vec<_>>() {
        let last = txn.streams.outboxes.get(&to).map(|outbox| outbox.last_sent).unwrap_or_default();
        txn.send(to, &SystemMessage::LastSent(last));
    }
    on_doubt(txn, txn.here(), txn.header().unsafe_recoveries);
    end_doubt_if_answered(txn);
}

fn is_in_own_doubt(txn: &Txn) -> bool {
    txn.content.doubts.get(&txn.here()).is_some_and(|doubt| doubt.is_open())
}

fn distrust(txn: &mut Txn) {
    // It is news, even if a partition whose clock is ahead has been recovered too.
    txn.distrust_counts(txn.now().max(Time(txn.content.miscounted_at.0 + 1)));
}

pub(super) fn on_last_sent(txn: &mut Txn, from: PartitionId, last: BatchId) {
    if txn.streams.last_received.get(&from).copied().unwrap_or_default() != last {
        distrust(txn);
    }
}

pub(super) fn on_doubt(txn: &mut Txn, of: PartitionId, recovery: u32) {
    if txn.system.content.doubt(of, recovery) {
        txn.system.content.doubted_at = txn.now();
        tell_all(txn, &SystemMessage::CountsDoubted(of, recovery));
    }
}

/// Each other work partition answers by confirming that it has heard of this one's unsafe recovery.
pub(super) fn end_doubt_if_answered(txn: &mut Txn) {
    let (here, recovery) = (txn.here(), txn.header().unsafe_recoveries);
    let is_answered = txn.streams.unaware.iter().all(|&(other, _)| !txn.is_kind(other, PartitionKind::Work));
    if is_answered && is_in_own_doubt(txn) {
        txn.system.content.end_doubt(here, recovery);
        tell_all(txn, &SystemMessage::CountsChecked(here, recovery));
    }
}

/// The peer may have lost the news of earlier unsafe recoveries.
pub(super) fn on_peer_loss(txn: &mut Txn, peer: PartitionId) {
    if txn.content.is_miscounted() {
        txn.send(peer, &SystemMessage::Miscounted(txn.content.miscounted_at));
    }
    for (of, doubt) in Vec::from_iter(txn.content.doubts.iter().copied()) {
        match doubt.is_open() {
            true => txn.send(peer, &SystemMessage::CountsDoubted(of, doubt.raised)),
            false => txn.send(peer, &SystemMessage::CountsChecked(of, doubt.ended)),
        }
    }
    if is_in_own_doubt(txn) && awaits_answer_of(txn, peer) {
        txn.send(peer, &SystemMessage::AskIfLossHeard(txn.header().unsafe_recoveries));
    }
}

fn awaits_answer_of(txn: &Txn, peer: PartitionId) -> bool {
    txn.streams.unaware.contains(&peer) && txn.is_kind(peer, PartitionKind::Work)
}

/// If the peer has not answered by now, it has lost the question, and can no longer tell what it had acted on.
pub(super) fn give_up_on_answer(txn: &mut Txn, peer: PartitionId, recovery: u32) {
    if recovery == txn.header().unsafe_recoveries && awaits_answer_of(txn, peer) {
        distrust(txn);
        txn.system.streams.unaware.remove(&peer);
        end_doubt_if_answered(txn);
    }
}

fn tell_all(txn: &mut Txn, message: &SystemMessage) {
    txn.other_partitions().collect::<Vec<_>>().into_iter().for_each(|to| txn.send(to, message));
}
