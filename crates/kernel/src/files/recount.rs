//! Starting afresh with loans, after a partition was [forced](crate::loss) and has forgotten some.
//!
//! Both sides give back all that they hold of the other's, and say so. Each then writes off whatever it
//! still thinks the other holds. Until that answer comes, the forced partition takes no request and no
//! loan from the other, since those may belong to the past that it has lost. Nor does it ask for any,
//! since the return of an old loan would be taken for that of the new one.
//!
//! A name whose only copy was lost is gone. One whose last change was lost is back as it was before.

use super::{Key, Loan, LoanState};
use crate::Kernel;
use crate::record::Record;
use tablestack_protocol::PartitionId;
use tablestack_protocol::files::Node;
use tablestack_protocol::planted::Bug;

/// Inodes have 48 bits for their serial numbers, and each forcing skips this many of those.
const INODES_SKIPPED: u64 = 1 << 36;

impl Kernel {
    pub(crate) fn begin_recount(&mut self, others: &[PartitionId]) {
        self.files.inodes_made = self.files.inodes_made.max(u64::from(self.header.forced) * INODES_SKIPPED);
        self.files.recounting.extend(others);
        self.give_up_loans(|_| true);
        self.drop_seals(|_| true);
        let asked: Vec<Key> = self.files.lent.iter().map(|(key, _)| key.clone()).collect();
        for key in asked {
            if let Some(lent) = self.files.lent.get_mut(&key) {
                lent.requests.clear();
            }
            self.files.touched.push(key);
        }
    }

    /// Partition `forced` has given back all that it knows it holds.
    pub(crate) fn answer_recount(&mut self, forced: PartitionId) {
        self.files.recounting.insert(forced);
        self.end_recount(forced);
        self.post(forced, Record::Recounted);
    }

    pub(crate) fn end_recount(&mut self, other: PartitionId) {
        if !self.files.recounting.remove(&other) {
            return;
        }
        self.give_up_loans(|loan| loan.lender == other);
        self.drop_seals(|home| home == other);
        self.stop_all_looking();
        if Bug::SkipRecount.is_planted() {
            return;
        }
        self.write_off_seals(other);
        let keys: Vec<Key> = self.files.lent.iter().map(|(key, _)| key.clone()).collect();
        for key in keys {
            let Some(lent) = self.files.lent.get_mut(&key) else { continue };
            lent.holders.retain(|holder| *holder != other);
            lent.requests.retain(|(asker, _)| *asker != other);
            lent.exclusive &= !lent.holders.is_empty();
            self.files.touched.push(key);
        }
    }

    /// Takes back a name that is not on record as lent to `borrower`, unless others are using it. The
    /// side that was not forced has the later copy.
    pub(super) fn salvage(&mut self, borrower: PartitionId, key: Key, node: Option<Node>) {
        let files = &mut self.files;
        let is_free = files.lent.get(&key).is_none_or(|lent| lent.holders.is_empty() && !lent.purged);
        let is_later = files.recounting.contains(&borrower) || !files.entries.contains(&key);
        if let Some(node) = node.filter(|_| is_free && is_later) {
            files.entries.insert(key.clone(), node);
            self.shortcuts.disturb(&key);
            files.touched.push(key);
        }
    }

    /// Whatever is still needed is asked for again at the end of the entry.
    fn give_up_loans(&mut self, which: impl Fn(&Loan) -> bool) {
        let loans = self.files.loans.iter().filter(|(_, loan)| which(loan));
        for (key, loan) in loans.cloned().collect::<Vec<_>>() {
            match loan.state {
                LoanState::Held(_) => self.give_back(&key),
                LoanState::Asked(_) => _ = self.files.loans.remove(&key),
            }
            self.files.touched.push(key);
        }
    }
}
