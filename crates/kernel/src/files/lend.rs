//! The home's side of a loan. Requests are served by age, and the home's own claims rank among them.

use super::{Age, Demand, Key, Need};
use crate::Kernel;
use crate::record::Record;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tablestack_protocol::PartitionId;
use tablestack_protocol::files::Node;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lent {
    pub holders: SmallVec<[PartitionId; 4]>,
    /// Whether the one holder has the only copy.
    pub exclusive: bool,
    /// Oldest first, and at most one for each partition.
    pub requests: Vec<(PartitionId, Demand)>,
    /// The age with which the holders were last recalled.
    pub recalled: Option<Age>,
    /// The directory has been deleted, so whatever comes back is to be destroyed.
    pub purged: bool,
}

impl Lent {
    fn conflicts_with(&self, exclusive: bool) -> bool {
        !self.holders.is_empty() && (self.exclusive || exclusive)
    }
}

impl Kernel {
    pub(crate) fn hear_borrow(&mut self, borrower: PartitionId, key: Key, demand: Demand) {
        if self.files.recounting.contains(&borrower) || self.redirect_borrower(borrower, &key) {
            return;
        }
        // Mostly nobody else wants it, and then there is nothing to rank.
        if !self.files.lent.contains(&key) && self.files.demand(&key).is_none() {
            let node = self.files.entries.get(&key);
            let exclusive = demand.need.is_exclusive(node.is_some());
            if !(exclusive && self.files.is_sealed(key.directory, node)) {
                return self.lend(key, node.cloned(), borrower, exclusive);
            }
        }
        let lent = self.files.lent.get_or_insert_with(&key, Lent::default);
        // A holder's request crossed with its loan. It will ask again if that is not enough.
        if !lent.holders.contains(&borrower) {
            lent.requests.retain(|&(asker, _)| asker != borrower);
            let position = lent.requests.partition_point(|(_, other)| other.age < demand.age);
            lent.requests.insert(position, (borrower, demand));
            self.files.touched.push(key);
        }
    }

    pub(crate) fn hear_return(&mut self, borrower: PartitionId, key: Key, node: Option<Node>) {
        let Some(lent) = self.files.lent.get_mut(&key).filter(|lent| lent.holders.contains(&borrower)) else {
            return self.salvage(borrower, key, node);
        };
        lent.holders.retain(|holder| *holder != borrower);
        lent.exclusive = false;
        let (is_asked_for, is_back, purged) =
            (!lent.requests.is_empty(), lent.holders.is_empty(), lent.purged);
        if is_asked_for || self.files.demand(&key).is_some() {
            self.files.touched.push(key.clone());
        } else if is_back {
            self.files.lent.remove(&key);
        }
        let Some(node) = node else { return };
        if purged {
            self.destroy(node);
        } else if self.files.entries.insert(key.clone(), node).is_some() {
            // A partition that was forced may have a copy of what it lent exclusively.
            self.shortcuts.disturb(&key);
        }
    }

    /// Serves the requests that can be served, and recalls the row for the oldest that cannot.
    pub(super) fn settle_lending(&mut self, key: &Key, own: Option<Demand>) {
        if own.is_some_and(|own| own.need == Need::Write)
            && self.files.is_sealed(key.directory, self.files.entries.get(key))
        {
            self.break_seal(key.directory);
        }
        while let Some(lent) = self.files.lent.get(key) {
            let next = lent.requests.first().copied();
            if next.is_none() && lent.holders.is_empty() {
                self.files.lent.remove(key);
                return;
            }
            let node = self.files.entries.get(key);
            let exists = node.is_some();
            let own_is_first = own.filter(|own| next.is_none_or(|(_, theirs)| own.age < theirs.age));
            if let Some(own) = own_is_first.filter(|own| lent.conflicts_with(own.need.is_exclusive(exists))) {
                return self.recall(key, own.age);
            }
            let Some((borrower, demand)) = next else { return };
            let exclusive = demand.need.is_exclusive(exists);
            if own_is_first.is_some_and(|own| exclusive || own.need.is_exclusive(exists)) {
                return;
            }
            if lent.conflicts_with(exclusive) {
                return self.recall(key, demand.age);
            }
            if exclusive && self.files.is_sealed(key.directory, node) {
                return self.break_seal(key.directory);
            }
            self.lend(key.clone(), node.cloned(), borrower, exclusive);
        }
    }

    fn lend(&mut self, key: Key, node: Option<Node>, borrower: PartitionId, exclusive: bool) {
        let lent = self.files.lent.get_or_insert_with(&key, Lent::default);
        lent.requests.retain(|&(asker, _)| asker != borrower);
        lent.requests.shrink_to_fit();
        lent.holders.push(borrower);
        (lent.exclusive, lent.recalled) = (exclusive, None);
        let (directory, is_new_name) = (key.directory, exclusive && node.is_none());
        if exclusive && node.is_some() {
            self.files.entries.remove(&key);
            self.shortcuts.disturb(&key);
        }
        self.post(borrower, Record::Lend { key, exclusive, node });
        if is_new_name {
            self.count_visit(directory);
        }
    }

    fn recall(&mut self, key: &Key, age: Age) {
        let Some(lent) = self.files.lent.get_mut(key) else { return };
        if lent.recalled.is_none_or(|earlier| age < earlier) {
            lent.recalled = Some(age);
            for holder in lent.holders.clone() {
                self.post(holder, Record::Recall(key.clone(), age));
            }
        }
    }
}
