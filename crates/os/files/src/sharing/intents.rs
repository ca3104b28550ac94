//! Intents: how a task's commit changes a name whose home is elsewhere, without a loan.
//!
//! This is two-phase commit, with the task's partition as the coordinator. The commit *prepares* each name at its home,
//! which answers at once: it grants the name with its node, unless somebody else holds or awaits that very name. When
//! all the answers are in, the commit takes effect at one instant like any other, and each name's new node goes home in
//! a message that needs no answer.
//!
//! To the home an intent is an exclusive loan that it never recalls. The coordinator keeps it in the commit's own row,
//! so it needs no loan and no lock request, and nothing stays behind. A node is still in exactly one place.
//!
//! No intent waits for a transaction, so intents cannot deadlock. A commit prepares once. If that is not enough it
//! borrows, so the oldest transaction still always ends. A denial costs no time: the home takes the request as one for
//! a loan, and the commit keeps its other intents as loans.

use crate::messages::FileMessage;
use crate::tables::{Asker, Demand, Files, Intent, IntentState, Key, Lent, Need, Purpose, TxnTimestamp};
use smallvec::smallvec;
use tablestack_engine::{OrBroken, Txn};
use tablestack_protocol::PartitionId;
use tablestack_protocol::files::Node;
use tablestack_protocol::planted::Bug;

impl Files {
    /// The intent for a name, unless the name must be borrowed.
    pub(crate) fn intent_for(&self, here: PartitionId, key: &Key) -> Option<Intent> {
        let home = self.home(key);
        let is_possible = home != here && !self.names.loans().contains(key);
        is_possible.then(|| Intent { key: key.clone(), home, state: IntentState::Asked })
    }

    pub(crate) fn on_prepare(
        &mut self,
        txn: &mut Txn,
        coordinator: PartitionId,
        key: Key,
        need: Need,
        asker: Asker,
    ) {
        if self.redirect_borrower(txn, coordinator, &key) {
            return txn.send(coordinator, &FileMessage::Denied(asker));
        }
        let node = self.names.entries().get(&key);
        let is_contested = self.is_contested(&key) && !Bug::PrepareContestedName.is_planted();
        if is_contested || self.other_readers(node, coordinator).next().is_some() {
            self.on_borrow(txn, coordinator, key, Demand { timestamp: asker.timestamp, need });
            return txn.send(coordinator, &FileMessage::Denied(asker));
        }
        let node = if node.is_some() { self.take_to_lend(txn, &key) } else { None };
        let lent =
            Lent { holders: smallvec![coordinator], exclusive: true, is_intent: true, ..Lent::default() };
        self.lent.insert(key.clone(), lent);
        let (directory, is_new_name) = (key.directory, node.is_none());
        self.revoke(txn, node.as_ref(), coordinator);
        txn.send(coordinator, &FileMessage::Prepared { asker, key, node });
        if is_new_name {
            self.count_visit(txn, directory);
        }
    }

    pub(crate) fn on_prepared(
        &mut self,
        txn: &mut Txn,
        home: PartitionId,
        asker: Asker,
        key: Key,
        node: Option<Node>,
    ) {
        if let Some(intent) = self.asked_intent(asker) {
            intent.state = IntentState::Held(node);
            self.answered.push(asker.timestamp);
        } else {
            // The commit has been given up.
            txn.send(home, &FileMessage::Return(key, node));
        }
    }

    /// The answer is late if the commit has been given up.
    pub(crate) fn on_denied(&mut self, asker: Asker) {
        if let Some(intent) = self.asked_intent(asker) {
            intent.state = IntentState::Denied;
            self.answered.push(asker.timestamp);
        }
    }

    /// The transactions whose last intent or walk has been answered in this entry.
    pub(crate) fn take_answered(&mut self, txn: &mut Txn) -> Vec<(TxnTimestamp, Purpose)> {
        let mut answered = std::mem::take(&mut self.answered);
        answered.sort_unstable();
        answered.dedup();
        let prepared = answered.into_iter().filter_map(|timestamp| {
            let parked = self.parked.get(&timestamp).filter(|parked| !parked.is_waiting())?;
            let purpose = parked.purpose.clone();
            if parked.intents.iter().any(|intent| intent.held().is_none()) {
                self.keep_as_loans(txn, timestamp);
            }
            Some((timestamp, purpose))
        });
        prepared.collect()
    }

    /// Turns a denied commit's intents into loans, which older transactions can recall while it waits.
    fn keep_as_loans(&mut self, txn: &mut Txn, timestamp: TxnTimestamp) {
        let Some(parked) = self.parked.get_mut(&timestamp).or_broken("a denied commit is parked") else {
            return;
        };
        parked.borrows_all = true;
        for Intent { key, home, state } in std::mem::take(&mut parked.intents) {
            if let IntentState::Held(node) = state {
                txn.send(home, &FileMessage::KeepAsLoan(key.clone()));
                self.on_lend(txn, home, key, true, node);
            }
        }
    }

    pub(crate) fn on_keep_as_loan(&mut self, coordinator: PartitionId, key: Key) {
        let Some(lent) = self
            .lent
            .get_mut(&key)
            .filter(|lent| lent.holders.contains(&coordinator))
            .or_broken("an intent is on record at its home")
        else {
            return;
        };
        lent.is_intent = false;
        lent.requests.retain(|&(asker, _)| asker != coordinator);
        self.touched.push(key);
    }

    fn asked_intent(&mut self, asker: Asker) -> Option<&mut Intent> {
        let intent = self.parked.get_mut(&asker.timestamp)?.intents.get_mut(asker.position as usize)?;
        intent.is_asked().then_some(intent)
    }

    /// The node of a name for which this transaction holds an intent, for changing.
    pub(crate) fn intended_node(&mut self, timestamp: TxnTimestamp, key: &Key) -> Option<&mut Option<Node>> {
        let intent = self.parked.get_mut(&timestamp)?.intents.iter_mut().find(|intent| intent.key == *key)?;
        if let IntentState::Held(node) = &mut intent.state { Some(node) } else { None }
    }
}

/// Ends an intent. If it is held, its node goes home as it now is.
pub(crate) fn release(txn: &mut Txn, intent: &mut Intent) {
    if let IntentState::Held(node) = std::mem::replace(&mut intent.state, IntentState::Denied) {
        txn.send(intent.home, &FileMessage::Return(intent.key.clone(), node));
    }
}
