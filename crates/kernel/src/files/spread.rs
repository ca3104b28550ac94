//! A directory in which other partitions make most of the names spreads over all of them.
//!
//! No row moves. The names in use stay where they are, listed by hash, and every other name gets its
//! home from its hash. The maker drops requests for names that are no longer its own: news of the
//! spread is already on the stream to each asker, which then asks again.

use super::{Files, Key, in_directory};
use crate::Kernel;
use crate::events::EventKind;
use crate::record::Record;
use smol_str::ToSmolStr;
use std::sync::Arc;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::files::Spread;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::{Inode, PartitionId};

/// Every partition keeps four bytes for each name that stays.
const MAX_STAYING: usize = 64 << 10;

impl Kernel {
    /// Notes that another partition has borrowed a name that does not exist yet.
    pub(super) fn count_visit(&mut self, directory: Inode) {
        if directory.maker() != self.partition || self.files.spreads.contains(&directory) {
            return;
        }
        if directory == Inode::ROOT {
            self.files.visits.get_or_insert_with(&directory, || 0);
        }
        // A request may arrive after its directory has been purged, and nothing would undo a spread then.
        let Some(visits) = self.files.visits.get_mut(&directory) else { return };
        *visits = visits.saturating_add(1);
        let visits = *visits;
        if visits < Spread::AFTER_VISITS || !visits.is_power_of_two() {
            return;
        }
        let first = Key::first_in(directory);
        let names = in_directory(&self.files.entries, &first).map(|(key, _)| key);
        let names = names.chain(in_directory(&self.files.lent, &first).map(|(key, _)| key));
        let limit = MAX_STAYING.min(2 * visits as usize);
        let staying: Vec<u32> = names.take(limit + 1).map(|key| stable_hash(&key.name) as u32).collect();
        if staying.len() <= limit {
            self.spread(directory, staying);
        }
    }

    fn spread(&mut self, directory: Inode, mut staying: Vec<u32>) {
        staying.sort_unstable();
        let spread = Arc::new(Spread { over: self.map.of_kind(PartitionKind::Work).collect(), staying });
        let here = self.partition;
        for &partition in spread.over.iter().filter(|&&partition| partition != here) {
            self.post(partition, Record::Spread(directory, spread.clone()));
        }
        self.log_event(
            EventKind::DirectorySpread,
            directory.to_smolstr(),
            format!("over {} partitions", spread.over.len()),
        );
        self.files.visits.remove(&directory);
        self.files.spreads.insert(directory, spread);
    }

    /// Whether a request has come to the directory's maker for a name that lives elsewhere.
    pub(super) fn redirect_borrower(&mut self, borrower: PartitionId, key: &Key) -> bool {
        if key.directory.maker() != self.partition || self.files.home(key) == self.partition {
            return false;
        }
        if let Some(spread) =
            self.files.spreads.get(&key.directory).filter(|spread| !spread.over.contains(&borrower))
        {
            self.post(borrower, Record::Spread(key.directory, spread.clone()));
        }
        true
    }
}

impl Files {
    pub(crate) fn hear_spread(&mut self, directory: Inode, spread: Arc<Spread>) {
        let misdirected = in_directory(&self.loans, &Key::first_in(directory))
            .filter(|(key, loan)| loan.held().is_none() && loan.lender != spread.home(directory, &key.name));
        for key in misdirected.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.loans.remove(&key);
            self.touched.push(key);
        }
        self.spreads.insert(directory, spread);
        self.touch_claims_in(directory);
    }
}
