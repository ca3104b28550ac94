//! The home's side of a loan.
//!
//! Conflicts are settled by wound-wait (Rosenkrantz, Stearns and Lewis, 1978). Requests are served in the order of
//! their timestamps, and the home's own lock requests rank among them. An older request takes the row from a younger
//! holder, and a younger request waits. Unlike in the paper, the wounded transaction is not restarted: it has written
//! nothing yet, so it only gives up that row and asks for it again.
//!
//! There is one exception. While a recall of the row waits for a holder that seems down, no writer can
//! have the row anyway. Readers then *overtake*, and are recalled in their turn once that holder is heard again.

use super::purge::destroy;
use crate::messages::FileMessage;
use crate::tables::{Demand, Files, Key, Lent, Need, TxnTimestamp};
use tablestack_engine::{OrBroken, System, Txn};
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, PartitionId};

impl Lent {
    fn conflicts_with(&self, exclusive: bool) -> bool {
        !self.holders.is_empty() && (self.exclusive || exclusive)
    }
}

impl Files {
    /// Whether a shared row has been recalled from a holder that seems down.
    fn may_be_overtaken(&self, system: &System, key: &Key, lent: &Lent) -> bool {
        let holds_up = |holder: &PartitionId| system.is_stalled(*holder) && !lent.overtakers.contains(holder);
        !lent.exclusive
            && lent.recalled.is_some()
            && (lent.holders.iter().any(holds_up) || self.is_held_up_at_maker(system, key))
    }

    /// Whether anybody holds or awaits a name that is at home here.
    pub(super) fn is_contested(&self, key: &Key) -> bool {
        self.lent.contains(key) || self.demand(key).is_some()
    }

    pub(crate) fn on_borrow(&mut self, txn: &mut Txn, borrower: PartitionId, key: Key, demand: Demand) {
        if self.redirect_borrower(txn, borrower, &key) {
            return;
        }
        // The common case: nobody else wants the row, so there are no requests to rank.
        if !self.is_contested(&key) {
            let node = self.names.entries().get(&key);
            let exclusive = demand.need.is_exclusive(node.is_some());
            if !exclusive || self.other_readers(node, borrower).next().is_none() {
                return self.lend(txn, key, node.cloned(), borrower, exclusive);
            }
        }
        let lent = self.lent.get_or_insert_with(&key, Lent::default);
        // A request from a holder has crossed with its loan, and is dropped. The holder asks again if it needs more.
        // An intent serves only its own commit.
        if lent.is_intent || !lent.holders.contains(&borrower) {
            lent.requests.retain(|&(asker, _)| asker != borrower);
            let position = lent.requests.partition_point(|(_, other)| other.timestamp < demand.timestamp);
            lent.requests.insert(position, (borrower, demand));
            self.touched.push(key);
        }
    }

    pub(crate) fn on_return(&mut self, txn: &mut Txn, borrower: PartitionId, key: Key, node: Option<Node>) {
        let lent = self.lent.get_mut(&key).filter(|lent| lent.holders.contains(&borrower));
        let Some(lent) = lent else { return };
        self.lent_directories.remove(&key);
        lent.holders.retain(|holder| *holder != borrower);
        lent.exclusive = false;
        lent.is_intent = false;
        let (is_asked_for, is_back, purged) =
            (!lent.requests.is_empty(), lent.holders.is_empty(), lent.purged);
        if is_asked_for || self.demand(&key).is_some() {
            self.touched.push(key.clone());
        } else if is_back {
            self.lent.remove(&key);
        }
        if key.directory == Inode::ROOT {
            self.unsettled.push(key.clone());
        }
        match node {
            Some(node) if purged => destroy(txn, node),
            Some(node) => _ = self.names.write(&key, Some(node)),
            None => {}
        }
    }

    pub(crate) fn settle_lending(&mut self, txn: &mut Txn, key: &Key, own: Option<Demand>) {
        if self
            .lent
            .get(key)
            .is_some_and(|lent| !lent.overtakers.is_empty() && !self.may_be_overtaken(txn, key, lent))
            && let Some(lent) = self.lent.get_mut(key)
        {
            lent.overtakers.clear();
            lent.recalled = None;
        }
        self.serve_in_order(txn, key, own);
        self.let_readers_overtake(txn, key);
    }

    /// Finds the requests that came before their row's recall was seen to be held up.
    pub(crate) fn review_recalls(&mut self, txn: &Txn) {
        let held_up = self
            .lent
            .iter()
            .filter(|(key, lent)| !lent.requests.is_empty() && self.may_be_overtaken(txn, key, lent));
        let keys: Vec<_> = held_up.map(|(key, _)| key.clone()).collect();
        self.unsettled.extend(keys);
    }

    fn let_readers_overtake(&mut self, txn: &mut Txn, key: &Key) {
        let Some(lent) = self.lent.get(key).filter(|lent| self.may_be_overtaken(txn, key, lent)) else {
            return;
        };
        let node = self.names.entries().get(key).cloned();
        let readers = lent.requests.iter().filter(|(_, demand)| !demand.need.is_exclusive(node.is_some()));
        for reader in readers.map(|&(reader, _)| reader).collect::<Vec<_>>() {
            let Some(lent) = self.lent.get_mut(key) else { return };
            lent.requests.retain(|&(asker, _)| asker != reader);
            lent.holders.push(reader);
            if !lent.overtakers.contains(&reader) {
                lent.overtakers.push(reader);
            }
            self.send_loan(txn, reader, key.clone(), false, node.clone());
        }
    }

    /// Serves the requests that can be served, and recalls the row for the oldest that cannot.
    fn serve_in_order(&mut self, txn: &mut Txn, key: &Key, own: Option<Demand>) {
        if own.is_some_and(|own| own.need == Need::Write) {
            self.lend_to_readers(txn, key, txn.here());
        }
        while let Some(lent) = self.lent.get(key) {
            let next = lent.requests.first().copied();
            if next.is_none() && lent.holders.is_empty() {
                self.lent.remove(key);
                return;
            }
            let node = self.names.entries().get(key);
            let exists = node.is_some();
            let own_is_first =
                own.filter(|own| next.is_none_or(|(_, theirs)| own.timestamp < theirs.timestamp));
            if let Some(own) = own_is_first.filter(|own| lent.conflicts_with(own.need.is_exclusive(exists))) {
                return self.recall(txn, key, own.timestamp);
            }
            let Some((borrower, demand)) = next else { return };
            let exclusive = demand.need.is_exclusive(exists);
            if own_is_first.is_some_and(|own| exclusive || own.need.is_exclusive(exists)) {
                return;
            }
            if exclusive && self.other_readers(node, borrower).next().is_some() {
                self.lend_to_readers(txn, key, borrower);
                continue;
            }
            if lent.conflicts_with(exclusive) {
                return self.recall(txn, key, demand.timestamp);
            }
            self.lend(txn, key.clone(), node.cloned(), borrower, exclusive);
        }
    }

    fn lend(&mut self, txn: &mut Txn, key: Key, node: Option<Node>, borrower: PartitionId, exclusive: bool) {
        let lent = self.lent.get_or_insert_with(&key, Lent::default);
        lent.requests.retain(|&(asker, _)| asker != borrower);
        lent.requests.shrink_to_fit();
        lent.holders.push(borrower);
        lent.exclusive = exclusive;
        lent.recalled = None;
        let (directory, is_new_name) = (key.directory, exclusive && node.is_none());
        if exclusive && node.is_some() {
            self.take_to_lend(txn, &key);
        }
        self.send_loan(txn, borrower, key, exclusive, node);
        if is_new_name {
            self.count_visit(txn, directory);
        }
    }

    /// Even a task that only lists a directory changes its row, so an unsafe recovery must not lose that on its way.
    pub(super) fn take_to_lend(&mut self, txn: &Txn, key: &Key) -> Option<Node> {
        let node = self.names.write(key, None)?;
        if node.is_directory() && txn.format().has::<15>() {
            self.lent_directories.insert(key.clone(), node.clone());
        }
        Some(node)
    }

    pub(super) fn recall(&mut self, txn: &mut Txn, key: &Key, timestamp: TxnTimestamp) {
        let Some(lent) = self.lent.get_mut(key).or_broken("a name that is recalled is lent") else { return };
        // An intent ends without a recall. But only a message that goes unconfirmed shows that its holder is down.
        if lent.is_intent {
            for &holder in &lent.holders {
                if txn.silence(holder).is_zero() {
                    txn.send(holder, &FileMessage::Recall(key.clone(), timestamp));
                }
            }
        }
        if !lent.is_intent && lent.recalled.is_none_or(|earlier| timestamp < earlier) {
            lent.recalled = Some(timestamp);
            for holder in lent.holders.clone() {
                txn.send(holder, &FileMessage::Recall(key.clone(), timestamp));
            }
        }
    }
}
