//! Telling each holder which owners it should ask for a review.
//!
//! If every holder polled every owner, the stores' cost at rest would grow with their product. Instead each owner sends
//! the map partition a *bulletin*, with the holders whose volumes have changed, and the heartbeats' answers pass that on.
//! Bulletins are only hints. A holder that misses one finds the change later, in a review that it makes unasked.

use super::Builtin;
use crate::holders::{Holders, Posted};
use crate::{Handle, Message, Sender, Txn};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::holders::Owners;
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::{HolderId, PartitionId};

const BULLETIN_TICKS: u64 = 5;
const KEPT_TICKS: u64 = 100;

#[derive(Serialize, Deserialize)]
pub(super) struct Bulletin {
    /// In order.
    tags: Vec<u16>,
}

impl Message for Bulletin {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 12;
}

/// A few holders share a tag, which costs them a needless review.
fn tag_of(holder: HolderId) -> u16 {
    holder.0 as u16
}

pub(super) fn on_tick(txn: &mut Txn) {
    if !txn.is_time_for(BULLETIN_TICKS) {
        return;
    }
    if txn.volumes.posted_through < txn.volumes.revision {
        let changes = txn.volumes.volume_changes.iter_from(&(txn.volumes.posted_through + 1));
        let holders = changes.filter(|(_, change)| change.is_news).flat_map(|(_, change)| change.files());
        let tags = Vec::from_iter(BTreeSet::from_iter(holders.map(|(_, holder)| tag_of(holder))));
        txn.system.volumes.posted_through = txn.volumes.revision;
        if !tags.is_empty() {
            txn.send(PartitionId::MAP, &Bulletin { tags });
        }
    }
    while let Some(&(number, ref posted)) = txn.holders.bulletins.first()
        && posted.tick + KEPT_TICKS < txn.ticks()
    {
        txn.system.holders.bulletins.remove(&number);
        txn.system.holders.bulletins_forgotten = number;
    }
}

impl Handle<Builtin> for Bulletin {
    fn handle(self, _: &mut Builtin, txn: &mut Txn, from: Sender) {
        let posted = Posted { tick: txn.ticks(), owner: from.partition, tags: self.tags };
        let holders = &mut txn.system.holders;
        holders.bulletins.insert(holders.latest_bulletin() + 1, posted);
    }
}

impl Holders {
    pub(super) fn latest_bulletin(&self) -> u64 {
        self.bulletins_forgotten + self.bulletins.len() as u64
    }

    /// The owners that may have named the holder in a bulletin `after` this one.
    pub(super) fn owners_with_news(&self, holder: HolderId, after: u64) -> Owners {
        if !(self.bulletins_forgotten..=self.latest_bulletin()).contains(&after) {
            return Owners::ALL;
        }
        let naming = self
            .bulletins
            .iter_from(&(after + 1))
            .filter(|(_, it)| it.tags.binary_search(&tag_of(holder)).is_ok());
        naming.fold(Owners::default(), |owners, (_, posted)| owners.with(posted.owner))
    }
}
