//! Starting afresh with loans after an unsafe recovery, in which a partition may have forgotten some.
//!
//! The recovered partition and each other one give back all that they have borrowed from each other, and say so. Each
//! then writes off whatever it still thinks the other holds. Until the other's answer comes, the recovered partition
//! takes no request and no loan from the other, since those may belong to the past that it has lost. Nor does it ask
//! for any, since the return of an old loan would be taken for that of the new one.
//!
//! Only the answer to its latest recovery counts. What the other has lent since an earlier one, it is about to write off.
//! A question may be lost by the other's own recovery, so one that still waits asks again as it answers.
//!
//! A name whose only copy was lost is gone. One whose last change was lost is back as it was before.

use crate::engine::Txn;
use crate::files::messages::FileMessage;
use crate::files::tables::{Files, Key, Lent, Loan, LoanState};
use crate::protocol::PartitionId;

impl Files {
    pub(crate) fn begin_recount(&mut self, txn: &mut Txn) {
        self.inodes_made = self.inodes_made.max(txn.serials_skipped());
        self.recounting.extend(txn.other_partitions());
        self.give_up_loans(txn, |_| true);
        self.forget_second_hand(|_| true);
        self.give_up_intents(txn, |_| true);
        self.drop_read_locks(|_| true);
        self.forget_what_is_held_up(txn, |_| true);
        self.revise_lent(|lent| lent.requests.clear());
        self.ask_for_spreads(txn);
        self.recounting.iter().for_each(|&other| self.repeat_moves(txn, other));
    }

    /// The other partition has had an unsafe recovery, and has given back all the loans that it remembers.
    pub(crate) fn answer_recount(&mut self, txn: &mut Txn, recovered: PartitionId) {
        let wants_answer = !self.recounting.insert(recovered);
        self.on_recounted(txn, recovered);
        self.repeat_spreads(txn, recovered);
        self.repeat_moves(txn, recovered);
        if wants_answer {
            self.recounting.insert(recovered);
        }
        send_answer(txn, recovered, wants_answer);
    }

    pub(super) fn on_recounted_after(
        &mut self,
        txn: &mut Txn,
        other: PartitionId,
        losses_heard: u64,
        wants_answer: bool,
    ) {
        if losses_heard < txn.header().unsafe_recoveries.into() {
            return;
        }
        self.on_recounted(txn, other);
        if wants_answer {
            send_answer(txn, other, false);
        }
    }

    pub(super) fn on_recounted(&mut self, txn: &mut Txn, other: PartitionId) {
        self.end_recount(txn, other);
        self.on_spreads_repeated(txn, other);
    }

    fn end_recount(&mut self, txn: &mut Txn, other: PartitionId) {
        if !self.recounting.remove(&other) {
            return;
        }
        self.forget_second_hand(|partition| partition == other);
        self.return_second_hand_of(txn, |_, home| home == other);
        self.give_up_loans(txn, |loan| loan.lender == other);
        self.give_up_intents(txn, |home| home == other);
        self.drop_read_locks(|home| home == other);
        self.forget_what_is_held_up(txn, |partition| partition == other);
        self.stop_all_looking();
        // Some answers may never come. A directory that stays busy has another roll call.
        self.roll_calls = Default::default();
        self.write_off_read_locks(other);
        self.revise_lent(|lent| {
            lent.holders.retain(|holder| *holder != other);
            lent.requests.retain(|(asker, _)| *asker != other);
            lent.exclusive &= !lent.holders.is_empty();
            lent.is_intent &= lent.exclusive;
        });
        self.recall_purged(txn);
    }

    fn revise_lent(&mut self, revise: impl Fn(&mut Lent)) {
        let keys: Vec<Key> = self.lent.iter().map(|(key, _)| key.clone()).collect();
        keys.iter().for_each(|key| self.lent.get_mut(key).into_iter().for_each(&revise));
        self.touched.extend(keys);
    }

    /// Returns or cancels the loans that `which` picks. Rows that are still needed are asked for again as the entry
    /// ends.
    fn give_up_loans(&mut self, txn: &mut Txn, which: impl Fn(&Loan) -> bool) {
        let loans = self.names.loans().iter().filter(|(_, loan)| which(loan));
        for (key, loan) in loans.cloned().collect::<Vec<_>>() {
            match loan.state {
                LoanState::Held(_) => {
                    // The lender is about to write the loan off, so it cannot wait for its second-hand copies.
                    self.recall_second_hand(txn, &key);
                    self.end_loan(txn, &key);
                }
                LoanState::Asked(_) => _ = self.names.write_loan(&key, None),
            }
            self.touched.push(key);
        }
    }
}

fn send_answer(txn: &mut Txn, to: PartitionId, wants_answer: bool) {
    let losses_heard = txn.streams.losses_heard(to);
    txn.send(to, &FileMessage::RecountedAfter { losses_heard, wants_answer });
}
