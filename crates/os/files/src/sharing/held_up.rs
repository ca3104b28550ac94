//! Names that are *held up*: a partition that seems down has them.
//!
//! Only a name's home can see that. It tells each partition that waits for the name, and tells it again when that is
//! over. In between, that partition's writers stand back, so that its readers can [overtake](super::lend) as others do.
//! And it knows that the transactions which wait for the name cannot end, so they let go of their other names.
//!
//! The home cannot see who has [second-hand](super::top) copies. If one of those is down, their maker tells the home in the same way.

use crate::messages::FileMessage;
use crate::tables::{Demand, Files, HeldUp, Key, Loan, Parked, TxnTimestamp};
use tablestack_engine::{System, Txn};
use tablestack_protocol::PartitionId;

impl Files {
    /// Whether a name is held up that is at home here, or of which this partition has given second-hand copies.
    fn is_held_up(&self, system: &System, key: &Key) -> bool {
        self.lent.get(key).is_some_and(|lent| lent.holders.iter().any(|&holder| system.is_stalled(holder)))
            || self
                .second_hand_readers(key)
                .any(|(reader, is_recalled)| is_recalled && system.is_stalled(reader))
            || self.is_held_up_at_maker(system, key)
    }

    /// Whether a name is at home here, and its holder has said that it cannot get its second-hand copies back.
    pub(super) fn is_held_up_at_maker(&self, system: &System, key: &Key) -> bool {
        self.held_up.contains(key) && self.home(key) == system.here() && self.lent.contains(key)
    }

    /// Whether a transaction waits for a partition that seems down, directly or by way of a name's home.
    pub(crate) fn waits_for_outage(&self, system: &System, timestamp: TxnTimestamp, parked: &Parked) -> bool {
        let is_out_of_reach = |key: &Key| {
            system.is_stalled(self.home(key)) || self.held_up.contains(key) || self.is_held_up(system, key)
        };
        parked.intents.iter().any(|intent| intent.is_asked() && system.is_stalled(intent.home))
            || parked.keys.iter().any(|key| is_out_of_reach(key) && self.is_waiting_for(key, timestamp))
    }

    /// Tells the partitions that wait for names which of those are held up, and which no longer are.
    pub(crate) fn tell_what_is_held_up(&mut self, txn: &mut Txn) {
        let told = self.held_up_askers.iter().map(|((key, asker), _)| (key, *asker));
        let waiting = self
            .lent
            .iter()
            .flat_map(|(key, lent)| lent.requests.iter().map(move |&(asker, _)| (key, asker)));
        let homes = self.passed_on.iter().map(|((key, _), _)| (key, self.home(key)));
        let news = told.chain(waiting).chain(homes).filter_map(|(key, asker)| {
            let name_exists = self.is_held_up(txn, key).then(|| self.names.entries().contains(key));
            let row = (key.clone(), asker);
            (self.held_up_askers.get(&row).copied() != name_exists).then_some((row, name_exists))
        });
        for ((key, asker), name_exists) in news.collect::<Vec<_>>() {
            match name_exists {
                Some(name_exists) => {
                    self.held_up_askers.insert((key.clone(), asker), name_exists);
                    txn.send(asker, &FileMessage::HeldUp { key, name_exists });
                }
                None => self.tell_no_longer_held_up(txn, key, asker),
            }
        }
    }

    fn tell_no_longer_held_up(&mut self, txn: &mut Txn, key: Key, asker: PartitionId) {
        if self.held_up_askers.remove(&(key.clone(), asker)).is_some() {
            txn.send(asker, &FileMessage::NoLongerHeldUp(key));
        }
    }

    pub(crate) fn on_held_up(&mut self, home: PartitionId, key: Key, name_exists: bool) {
        self.held_up.insert(key.clone(), HeldUp { home, name_exists });
        self.unsettled.push(key);
    }

    pub(crate) fn on_no_longer_held_up(&mut self, key: Key) {
        self.held_up.remove(&key);
        self.unsettled.push(key);
    }

    /// What this partition is to ask of a name's home, or to keep a loan for. While the name is held up, that is only
    /// what its readers need.
    pub(super) fn demand_on_lender(&self, key: &Key, demand: Option<Demand>) -> Option<Demand> {
        let Some(held_up) = self.held_up.get(key) else { return demand };
        // The loan may come before the news that the name is no longer held up.
        if self.names.loans().get(key).and_then(Loan::held).is_some_and(|held| held.exclusive) {
            return demand;
        }
        let requests = self.lock_requests_on(key);
        Demand::of(requests.filter(|(_, request)| !request.need.is_exclusive(held_up.name_exists)))
    }
}
