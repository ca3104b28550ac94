//! Keeping the directories at the top of all paths within reach while the root's partition is down.
//!
//! The partition that made such a directory has its names, so nobody can do without that one anyway. It keeps a
//! *standing* loan of the directory's own name: a shared loan that never falls idle. Nobody else does, since a holder that
//! is down keeps a name from being changed.
//!
//! A partition that cannot reach the name's home asks around, and the maker gives it a *second-hand* copy. The home knows
//! nothing of that. So the maker neither changes the name nor returns its loan until it has all those copies back.

use crate::messages::FileMessage;
use crate::tables::{Files, Held, Key, Loan, LockRequest, Need, SecondHand, TxnTimestamp, in_directory};
use tablestack_engine::Txn;
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, PartitionId};

/// So many of the root's names are reviewed for a standing loan that is missing.
const REVIEWED: usize = 4096;

/// Whether this is the name of a directory at the top, which the holder has made.
pub(super) fn is_own_top(txn: &Txn, key: &Key, held: &Held) -> bool {
    key.directory == Inode::ROOT
        && held.node.as_ref().is_some_and(|node| node.is_directory() && node.inode.maker() == txn.here())
}

impl Files {
    /// Looks after a name in the root, when its loans have been settled.
    pub(super) fn settle_top(&mut self, txn: &mut Txn, key: Key) {
        if self.home(&key) == txn.here() {
            return self.offer_to_maker(txn, key);
        }
        let is_missed = |(_, request): (_, LockRequest)| request.waiting && request.need != Need::Write;
        if txn.is_stalled(self.home(&key)) && self.lock_requests_on(&key).any(is_missed) {
            for other in txn.other_work_partitions().filter(|&it| !txn.is_stalled(it)).collect::<Vec<_>>() {
                txn.send(other, &FileMessage::AskAround(key.clone()));
            }
        }
        if self.demand(&key).is_some_and(|demand| demand.need == Need::Write) && self.holds_only_copy(&key) {
            self.recall_second_hand(txn, &key);
        }
    }

    fn holds_only_copy(&self, key: &Key) -> bool {
        self.names.loans().get(key).and_then(Loan::held).is_some_and(|held| held.exclusive)
    }

    /// Whether a loan is a standing one.
    pub(super) fn stands(&self, txn: &Txn, key: &Key, held: &Held) -> bool {
        !held.exclusive && is_own_top(txn, key, held) && self.may_stand(key)
    }

    /// Once the root has spread, its new names have no standing loans. So there are few.
    fn may_stand(&self, key: &Key) -> bool {
        self.spread_of(Inode::ROOT).is_none_or(|spread| spread.keeps(&key.name))
    }

    fn offer_to_maker(&mut self, txn: &mut Txn, key: Key) {
        let directory = self.names.entries().get(&key).filter(|node| node.is_directory());
        if let Some(maker) = directory.map(|node| node.inode.maker())
            && self.may_stand(&key)
        {
            self.offer(txn, key, &[maker]);
        }
    }

    /// Makes the standing loans that are missing, asks around for what is missed, and returns the second-hand copies whose
    /// homes are heard again.
    pub(crate) fn review_top(&mut self, txn: &mut Txn) {
        let first = Key::first_in(Inode::ROOT);
        let names = in_directory(self.names.entries(), &first).take(REVIEWED);
        let unlent = names.filter(|(key, node)| {
            let maker = node.inode.maker();
            node.is_directory()
                && maker != txn.here()
                && self.lent.get(key).is_none_or(|lent| !lent.holders.contains(&maker))
        });
        for key in unlent.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.offer_to_maker(txn, key);
        }

        if txn.other_work_partitions().any(|it| txn.is_stalled(it)) {
            let requests = self.lock_requests.iter_from(&(first, TxnTimestamp::default()));
            let in_root = requests.take_while(|((key, _), _)| key.directory == Inode::ROOT);
            self.unsettled.extend(in_root.filter(|row| row.1.waiting).map(|((key, _), _)| key.clone()));
        }

        let picked = self.names.second_hand().iter().filter(|(key, _)| !txn.is_stalled(self.home(key)));
        for (key, maker) in picked.map(|(key, copy)| (key.clone(), copy.maker)).collect::<Vec<_>>() {
            self.return_second_hand(txn, maker, key);
        }
    }

    pub(super) fn on_ask_around(&mut self, txn: &mut Txn, reader: PartitionId, key: Key) {
        let held = self.names.loans().get(&key).and_then(Loan::held);
        let held = held.filter(|held| is_own_top(txn, &key, held) && held.recalled.is_none());
        let Some(Held { node: Some(node), exclusive, .. }) = held else { return };
        let is_changing = *exclusive && self.demand(&key).is_some_and(|demand| demand.need == Need::Write);
        let row = (key.clone(), reader);
        if !is_changing && !self.passed_on.contains(&row) {
            txn.send(reader, &FileMessage::SecondHand { key, node: node.clone() });
            self.passed_on.insert(row, false);
        }
    }

    pub(super) fn on_second_hand(&mut self, txn: &mut Txn, maker: PartitionId, key: Key, node: Node) {
        // Another partition's directory had this name before.
        if let Some(before) = self.names.write_second_hand(&key, Some(SecondHand { maker, node })) {
            txn.send(before.maker, &FileMessage::ReturnSecondHand(key.clone()));
        }
        self.touched.push(key);
    }

    /// Returns whether any copy is out.
    pub(super) fn recall_second_hand(&mut self, txn: &mut Txn, key: &Key) -> bool {
        let out: Vec<_> = self.second_hand_readers(key).collect();
        for &(reader, _) in out.iter().filter(|&&(_, is_recalled)| !is_recalled) {
            self.passed_on.insert((key.clone(), reader), true);
            txn.send(reader, &FileMessage::RecallSecondHand(key.clone()));
        }
        !out.is_empty()
    }

    /// If the copy is not held, its recall has crossed with its return.
    pub(super) fn return_second_hand(&mut self, txn: &mut Txn, maker: PartitionId, key: Key) {
        if self.names.second_hand().get(&key).is_some_and(|copy| copy.maker == maker) {
            self.names.write_second_hand(&key, None);
            txn.send(maker, &FileMessage::ReturnSecondHand(key));
        }
    }

    pub(super) fn on_second_hand_return(&mut self, reader: PartitionId, key: Key) {
        self.passed_on.remove(&(key.clone(), reader));
        self.touched.push(key);
    }
}
