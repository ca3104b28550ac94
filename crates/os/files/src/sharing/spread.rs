//! Spreading a directory. When other partitions make most of its names, new names get their homes by hash, over all the
//! work partitions that are in use.
//!
//! No row moves. The names in use stay where they are, listed by hash, and every other name gets its home from its
//! hash. The partition that made the directory drops requests for names that are no longer its own: news of the spread
//! is already on the stream to each asker, which then asks again.
//!
//! A spread is for good, so it must not include a partition that is down. The maker therefore holds a *roll call* first,
//! and the directory spreads when all have answered.

use crate::messages::FileMessage;
use crate::tables::{Files, Key, in_directory};
use smol_str::ToSmolStr;
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_engine::Txn;
use tablestack_protocol::files::Spread;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::{Inode, PartitionId};

impl Files {
    /// Notes that another partition has borrowed a name that does not exist yet.
    pub(crate) fn count_visit(&mut self, txn: &mut Txn, directory: Inode) {
        if directory.maker() != txn.here() || self.has_spread(directory) {
            return;
        }
        if directory == Inode::ROOT {
            self.visits.get_or_insert_with(&directory, || 0);
        }
        // A request may arrive after its directory has been purged, and nothing would undo a spread then.
        let Some(visits) = self.visits.get_mut(&directory) else { return };
        *visits = visits.saturating_add(1);
        if Spread::is_due(*visits) && !self.roll_calls.contains(&directory) {
            let others: Vec<_> = txn.others_in_use().collect();
            others.iter().for_each(|&other| txn.send(other, &FileMessage::RollCall(directory)));
            self.roll_calls.insert(directory, others);
        }
    }

    /// The answer is late if the directory has been purged.
    pub(crate) fn on_present(&mut self, txn: &mut Txn, from: PartitionId, directory: Inode) {
        let Some(awaited) = self.roll_calls.get_mut(&directory) else { return };
        awaited.retain(|&other| other != from);
        if awaited.is_empty() {
            self.roll_calls.remove(&directory);
            self.spread_if_worthwhile(txn, directory);
        }
    }

    fn spread_if_worthwhile(&mut self, txn: &mut Txn, directory: Inode) {
        let Some(&visits) = self.visits.get(&directory) else { return };
        let limit = Spread::most_staying(visits);
        let staying = self.hashes_in_use(directory, limit + 1);
        if staying.len() <= limit {
            self.spread(txn, directory, staying);
        }
    }

    fn hashes_in_use(&self, directory: Inode, limit: usize) -> Vec<u32> {
        let first = Key::first_in(directory);
        let names = in_directory(self.names.entries(), &first).map(|(key, _)| key);
        let names = names.chain(in_directory(&self.lent, &first).map(|(key, _)| key));
        names.take(limit).map(|key| stable_hash(&key.name) as u32).collect()
    }

    fn spread(&mut self, txn: &mut Txn, directory: Inode, mut staying: Vec<u32>) {
        staying.sort_unstable();
        // This partition may have been given work before it has heard that it is in use.
        let here = txn.here();
        let over = BTreeSet::from_iter(txn.map().in_use().chain([here]));
        let spread = Arc::new(Spread { over: over.into_iter().collect(), staying });
        for &partition in spread.over.iter().filter(|&&partition| partition != here) {
            txn.send(partition, &FileMessage::Spread(directory, spread.clone()));
        }
        txn.log_event(
            "directory_spread",
            directory.to_smolstr(),
            format!("over {} partitions", spread.over.len()),
        );
        self.visits.remove(&directory);
        self.keep_spread(directory, spread);
    }

    /// Whether a request has come to the directory's maker for a name that lives elsewhere.
    pub(crate) fn redirect_borrower(&mut self, txn: &mut Txn, borrower: PartitionId, key: &Key) -> bool {
        if key.directory.maker() != txn.here() || self.home(key) == txn.here() {
            return false;
        }
        if let Some(spread) = self.spread_of(key.directory).filter(|spread| !spread.over.contains(&borrower))
        {
            txn.send(borrower, &FileMessage::Spread(key.directory, spread.clone()));
        }
        true
    }

    pub(crate) fn on_spread(&mut self, directory: Inode, spread: Arc<Spread>) {
        let misdirected = in_directory(self.names.loans(), &Key::first_in(directory))
            .filter(|(key, loan)| loan.held().is_none() && loan.lender != spread.home(directory, &key.name));
        for key in misdirected.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.names.write_loan(&key, None);
            self.touched.push(key);
        }
        self.keep_spread(directory, spread);
        self.touch_lock_requests_in(directory);
    }
}
