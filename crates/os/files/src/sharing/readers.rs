//! Reader bits: what keeps a [walk's](super::walks) trail true, though the reader holds no loan and returns nothing.
//!
//! The home sets the reader's bit on each name that a walk passes, and changes no name that has a bit. A bit ends in one of
//! two ways. In both, the reader has stopped relying on the name before anybody can change it, whatever the clocks say.
//!
//! - It is *revoked* whenever the name is lent to the reader. The news travels just ahead of the loan, and voids the name in
//!   all the walks that the reader has begun. So a home that must serve a writer lends the name to all its readers, and
//!   recalls it as usual. Their returns show that they have heard. No holder of a loan has a bit.
//! - It *expires*. After some seconds, the home asks the reader to give up all its walks up to the last one that came here in
//!   some generation. When the reader has answered, its bits of that generation no longer count. A task that has run for
//!   longer walks again as it commits.

use crate::messages::FileMessage;
use crate::tables::{Files, Generation, Key, LINGER_TICKS, Lent};
use smallvec::SmallVec;
use tablestack_engine::{System, Txn};
use tablestack_protocol::files::Node;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{Inode, PartitionId};

/// A bit lasts for the rest of its generation, and for all of the next.
const GENERATION_TICKS: u64 = 40;
/// A reader with a very large transaction may keep its walks for so many generations. Only the transaction's own walks are
/// kept for longer, while it gets further: otherwise a slow one would lose its first names before it had its last.
const MAX_GENERATIONS: Generation = 12;
/// How many rows a tick drops from each table, at most.
const DROPPED_A_TICK: usize = 32 << 10;

pub(super) fn generation(system: &System) -> Generation {
    (system.ticks() / GENERATION_TICKS) as Generation
}

impl Files {
    /// Takes a name's bit from a partition that is about to be sent the name itself.
    pub(super) fn revoke(&mut self, txn: &mut Txn, node: Option<&Node>, reader: PartitionId) {
        if let Some(node) = node
            && self.readers.remove(node.inode, reader)
            && !Bug::SkipRevocation.is_planted()
        {
            txn.send(reader, &FileMessage::Revoke(node.inode));
        }
    }

    /// Sends a loan that is on record.
    pub(super) fn send_loan(
        &mut self,
        txn: &mut Txn,
        to: PartitionId,
        key: Key,
        exclusive: bool,
        node: Option<Node>,
    ) {
        self.revoke(txn, node.as_ref(), to);
        txn.send(to, &FileMessage::Lend { key, exclusive, node });
    }

    /// Turns the bits of a name that `writer` wants into shared loans, so that they can be recalled.
    pub(super) fn lend_to_readers(&mut self, txn: &mut Txn, key: &Key, writer: PartitionId) {
        let Some(node) = self.names.entries().get(key).cloned() else { return };
        let mut readers = SmallVec::<[_; 4]>::from_iter(self.other_readers(Some(&node), writer));
        readers.sort_unstable();
        readers.dedup();
        for reader in readers {
            let lent = self.lent.get_or_insert_with(key, Lent::default);
            lent.requests.retain(|&(asker, demand)| asker != reader || demand.need.is_exclusive(true));
            lent.holders.push(reader);
            lent.recalled = None;
            self.send_loan(txn, reader, key.clone(), false, Some(node.clone()));
        }
    }

    pub(crate) fn review_readers(&mut self, txn: &mut Txn) {
        let now = generation(txn);
        if txn.is_time_for(GENERATION_TICKS) {
            let old = self.readers.walkers.iter().take_while(|((generation, _), _)| generation + 1 < now);
            for &((generation, reader), last_walk) in old {
                if !txn.is_stalled(reader) {
                    let is_overdue = generation + MAX_GENERATIONS <= now;
                    txn.send(reader, &FileMessage::Expire { last_walk, is_overdue });
                }
            }
        }
        let lapsed =
            self.long_walkers.iter().filter(|(_, walker)| walker.heard_at + LINGER_TICKS <= txn.ticks());
        for key in Vec::from_iter(lapsed.map(|row| row.0)) {
            self.long_walkers.remove(&key);
        }
        self.drop_expired_bits();
        self.names.drop_old_revocations(DROPPED_A_TICK);
    }

    /// Drops some rows of the oldest generation that has no walkers left.
    fn drop_expired_bits(&mut self) -> Option<()> {
        let mut generation = self.readers.bits.first()?.0.0;
        while self.readers.generations().any(|live| live == generation) {
            generation = self.readers.bits.iter_from(&(generation + 1, Inode(0), 0)).next()?.0.0;
        }
        let mut budget = 0..DROPPED_A_TICK;
        let is_wanted = |key: &(Generation, Inode, u16)| key.0 == generation && budget.next().is_some();
        self.readers.bits.drain_from(&(generation, Inode(0), 0), is_wanted, |_, _| {});
        Some(())
    }

    /// The home asks again if it gets no answer.
    pub(super) fn on_expire(&mut self, txn: &mut Txn, home: PartitionId, last_walk: u64, is_overdue: bool) {
        let is_needed = self.long_walkers.iter().any(|(_, walker)| walker.first_walk <= last_walk);
        if !is_needed && (is_overdue || txn.ticks() >= self.walks_kept_until) {
            if !Bug::SkipExpiry.is_planted() {
                self.names.expire_walks(last_walk);
            }
            txn.send(home, &FileMessage::Expired { last_walk });
        }
    }

    pub(super) fn on_expired(&mut self, system: &System, reader: PartitionId, last_walk: u64) {
        // The reader stays listed in the present generation. Otherwise its next walk would bring its old bits back to life.
        let past = self.readers.generations().take_while(|&it| it < generation(system));
        for row in Vec::from_iter(past.map(|generation| (generation, reader))) {
            if self.readers.walkers.get(&row).is_some_and(|&last| last <= last_walk) {
                self.readers.walkers.remove(&row);
            }
        }
        // A writer may have been parked for these bits earlier in this entry.
        self.touched.append(&mut self.unsettled);
    }
}
