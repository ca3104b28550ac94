//! What must hold between any two entries.

use crate::tables::{Files, ParkedCalls, Purpose};
use tablestack_engine::check;
use tablestack_protocol::procedures::weight_of_ops;
use tablestack_protocol::{Inode, PartitionId};

impl Files {
    pub(crate) fn check_loans(&self, here: PartitionId) -> Result<(), String> {
        for (key, lent) in self.lent.iter().filter(|(_, lent)| lent.exclusive) {
            let has_one_copy = lent.holders.len() == 1 && !self.names.entries().contains(key);
            check!(has_one_copy, "{key:?} is lent exclusively, and has a copy");
        }
        for (key, _) in self.lent_directories.iter() {
            check!(
                self.lent.get(key).is_some_and(|lent| lent.exclusive),
                "{key:?} is back, and kept as lent"
            );
        }
        for (key, lent) in self.lent.iter() {
            let mut readers = self.other_readers(self.names.entries().get(key), here);
            check!(!readers.any(|it| lent.holders.contains(&it)), "a holder of {key:?} has a reader bit");
        }
        for ((key, _), request) in self.lock_requests.iter().filter(|(_, request)| request.waiting) {
            let is_coming =
                self.home(key) == here || self.names.loans().contains(key) || self.held_up.contains(key);
            let has_come = self.at_hand(here, key, request.need).is_some();
            check!(is_coming && !has_come, "nothing will wake the lock request on {key:?}");
        }
        Ok(())
    }

    pub(crate) fn check_parked(&self) -> Result<(), String> {
        let (mut lock_requests, mut calls) = (0, ParkedCalls::default());
        for (timestamp, parked) in self.parked.iter() {
            let requests =
                parked.keys.iter().filter_map(|key| self.lock_requests.get(&(key.clone(), *timestamp)));
            let waiting = requests.filter(|request| request.waiting).count();
            check!(parked.is_waiting() && waiting == parked.missing as usize, "{parked:?} waits for nothing");
            lock_requests += parked.keys.len();
            if let Purpose::Call { ops, .. } = &parked.purpose {
                *calls.like(ops) += weight_of_ops(ops);
            }
        }
        check!(lock_requests == self.lock_requests.len(), "a lock request has outlived its transaction");
        check!(calls == self.parked_calls, "the weight of the parked calls is miscounted");
        check!(self.woken.is_empty(), "nobody has taken {:?}", self.woken);
        Ok(())
    }

    pub(crate) fn count_rows(&self) -> Vec<(&'static str, usize)> {
        vec![
            ("names", self.names.entries().len()),
            ("lent names", self.lent.len() + self.lent_directories.len()),
            ("loans", self.names.loans().len()),
            ("held-up names", self.held_up.len() + self.held_up_askers.len()),
            ("second-hand names", self.names.second_hand().len() + self.passed_on.len()),
            ("reader bits", self.readers.bits.len() + self.readers.walkers.len()),
            ("revoked names", self.names.revoked().len()),
            ("parked transactions", self.parked.len()),
            ("lock requests", self.lock_requests.len()),
            // The root is never deleted.
            ("spreads", self.all_spreads().filter(|row| row.0 != Inode::ROOT).count()),
            ("directories", self.visits.iter().filter(|row| row.0 != Inode::ROOT).count()),
        ]
    }
}
