//! The borrower's side of a loan.
//!
//! A loan is kept until it is recalled or falls idle. So the directories at the top of every path are
//! at hand everywhere, and a file is usually still here when the task after its writer reads it.

use super::top::is_own_top;
use crate::messages::FileMessage;
use crate::tables::{Demand, Files, Held, Key, Loan, LoanState, TxnTimestamp};
use tablestack_engine::Txn;
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, PartitionId};

/// Each tick reviews an eighth of the loans, within these bounds.
const REVIEWED_A_TICK: (usize, usize) = (256, 16 << 10);
/// With more loans than this, directories that were used only once go back as soon as files do.
const CROWDED: usize = 8 << 10;
/// With more loans than this, a client's call returns its loans as it ends. Shared directories have a higher bound.
const KEPT_FOR_CLIENTS: usize = 2 << 10;
const DIRECTORIES_KEPT_FOR_CLIENTS: usize = 32 << 10;

impl Files {
    /// Whether there are more loans than an entry is sure to review. Those in the root may [stand](super::top) for good.
    pub(crate) fn has_many_loans(&self) -> bool {
        let below_root = || self.names.loans().iter_from(&Key::first_in(Inode(Inode::ROOT.0 + 1)));
        self.names.loans().len() > REVIEWED_A_TICK.0 && below_root().nth(REVIEWED_A_TICK.0).is_some()
    }

    /// Notes that the lender wants a row back. If the loan is not held, the recall has crossed with its return.
    pub(crate) fn on_recall(&mut self, key: Key, timestamp: TxnTimestamp) {
        if self.names.recall_loan(&key, timestamp) {
            self.unsettled.push(key);
        }
    }

    pub(crate) fn on_lend(
        &mut self,
        txn: &mut Txn,
        lender: PartitionId,
        key: Key,
        exclusive: bool,
        node: Option<Node>,
    ) {
        let is_welcome = match self.names.loans().get(&key) {
            Some(loan) => loan.lender == lender && loan.held().is_none(),
            None => self.home(&key) == lender,
        };
        if is_welcome {
            let state = LoanState::Held(Held {
                exclusive,
                node,
                recalled: None,
                is_reused: false,
                used: txn.ticks(),
            });
            self.names.write_loan(&key, Some(Loan { lender, state }));
            self.touched.push(key);
        } else {
            // The loan was not expected from this lender, so it goes straight back.
            txn.send(lender, &FileMessage::Return(key, node.filter(|_| exclusive)));
        }
    }

    /// Returns a loan if an older transaction has recalled it, if nobody here needs a recalled one, or if it is shared
    /// and must be exclusive. Asks for a loan if this partition's `demand` is not met.
    pub(crate) fn settle_borrowing(
        &mut self,
        txn: &mut Txn,
        key: &Key,
        home: PartitionId,
        demand: Option<Demand>,
    ) {
        let mut lender = home;
        match self.names.loans().get(key) {
            Some(Loan { lender: held_of, state: LoanState::Held(held) }) => {
                let outranked = held
                    .recalled
                    .is_some_and(|timestamp| demand.is_none_or(|ours| timestamp < ours.timestamp));
                let too_weak =
                    !held.exclusive && demand.is_some_and(|ours| ours.need.is_exclusive(held.node.is_some()));
                if !outranked && !too_weak {
                    return;
                }
                // If its lender is down, a directory that went back would be lost to all the readers here.
                if let Some(ours) = demand.filter(|_| held.recalled.is_none() && held.is_shared_directory()) {
                    return txn.send(*held_of, &FileMessage::AskForRecall(key.clone(), ours.timestamp));
                }
                if !self.give_back(txn, key) {
                    return;
                }
            }
            Some(&Loan { lender: asked_of, state: LoanState::Asked(asked) }) => {
                // To ask for too much is harmless, unless the name is held up.
                let suits = |need| need == asked.need || need < asked.need && !self.held_up.contains(key);
                if demand.is_none_or(|ours| ours.timestamp >= asked.timestamp && suits(ours.need)) {
                    return;
                }
                lender = asked_of;
            }
            None => {}
        }
        if let Some(demand) = demand {
            self.names.write_loan(key, Some(Loan { lender, state: LoanState::Asked(demand) }));
            txn.send(lender, &FileMessage::Borrow(key.clone(), demand));
        }
    }

    pub(crate) fn return_idle_loans(&mut self, txn: &mut Txn) {
        let is_crowded = self.names.loans().len() > CROWDED;
        let mut loans = self.names.loans().iter_from(&self.next_to_review);
        let is_idle = |(key, loan): &&(Key, Loan)| {
            loan.held().is_some_and(|held| {
                txn.ticks() > held.used + held.idle_ticks(is_crowded) && !self.stands(txn, key, held)
            }) && self.demand(key).is_none()
                && !txn.is_stalled(loan.lender)
        };
        let reviewed =
            loans.by_ref().take((self.names.loans().len() / 8).clamp(REVIEWED_A_TICK.0, REVIEWED_A_TICK.1));
        let idle: Vec<Key> = reviewed.filter(is_idle).map(|(key, _)| key.clone()).collect();
        let next = loans.map(|(key, _)| key.clone()).next().unwrap_or_default();
        self.next_to_review = next;
        idle.into_iter().for_each(|key| self.return_idle_loan(txn, key));
    }

    fn return_idle_loan(&mut self, txn: &mut Txn, key: Key) {
        match self.names.loans().get(&key) {
            // It is to come back as a standing loan, so it must not go to a home that is down.
            Some(&Loan { lender, state: LoanState::Held(ref held) }) if is_own_top(txn, &key, held) => {
                self.names.use_loan(&key, txn.ticks());
                txn.send(lender, &FileMessage::AskForRecall(key, TxnTimestamp::default()));
            }
            _ => _ = self.give_back(txn, &key),
        }
    }

    /// Returns at once what a client's call has borrowed, if there are many loans. Otherwise a client could fill the
    /// table, by asking for any number of names that need not even exist.
    pub(crate) fn return_if_surplus(&mut self, txn: &mut Txn, key: &Key) {
        let Some(held) = self.names.loans().get(key).and_then(Loan::held) else { return };
        let kept = if held.is_shared_directory() { DIRECTORIES_KEPT_FOR_CLIENTS } else { KEPT_FOR_CLIENTS };
        if self.names.loans().len() > kept && self.demand(key).is_none() {
            self.give_back(txn, key);
        }
    }

    /// Returns whether the loan has gone. If not, it must wait for its second-hand copies.
    pub(crate) fn give_back(&mut self, txn: &mut Txn, key: &Key) -> bool {
        let can_go = !self.recall_second_hand(txn, key);
        if can_go {
            self.end_loan(txn, key);
        }
        can_go
    }

    pub(crate) fn end_loan(&mut self, txn: &mut Txn, key: &Key) {
        if let Some(Loan { lender, state: LoanState::Held(held) }) = self.names.write_loan(key, None) {
            txn.send(lender, &FileMessage::Return(key.clone(), held.node.filter(|_| held.exclusive)));
        }
    }
}
