//! What a service tells the database during a [repair](crate::repair).

use super::Txn;
use crate::Message;
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::collections::BTreeMap;
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::content::{Content, Extent, Striped};
use tablestack_wire::procedure::ServiceId;
use tablestack_wire::repair::Findings;
use tablestack_wire::{PartitionId, UploadId};

/// One reference, on its way to the partition that has the bytes.
#[derive(Serialize, Deserialize)]
pub(crate) enum Reference {
    Small(Extent),
    /// The receiver should have this many of the upload's blocks.
    Large {
        upload: UploadId,
        blocks: u64,
    },
}

impl Message for Reference {
    const TO: ServiceId = BUILTIN;
    const NUMBER: u8 = 4;
}

impl Txn {
    /// Has the cluster begin the repair after the unsafe recovery with this number, unless it has already. Number 0 asks
    /// for a repair that follows no fresh loss.
    pub fn ask_for_repair(&mut self, recovery: u32) {
        self.wanted_repair = self.wanted_repair.max(Some(recovery));
    }

    /// Counts one reference to each of `contents`, in [`Phase::Count`](tablestack_wire::repair::Phase::Count). Bytes
    /// that no service counts are freed.
    pub fn count(&mut self, contents: impl IntoIterator<Item = impl Borrow<Content>>) {
        for content in contents {
            match content.borrow() {
                Content::Empty => {}
                &Content::Small { partition, extent } => self.refer(partition, Reference::Small(extent)),
                Content::Large(striped) => {
                    for (stripe, blocks) in blocks_by_stripe(striped) {
                        self.refer(stripe, Reference::Large { upload: striped.upload, blocks });
                    }
                }
            }
        }
    }

    fn refer(&mut self, keeper: PartitionId, reference: Reference) {
        self.send(keeper, &reference);
        self.debit(1);
        self.spend(1);
    }

    /// Checks a fact that spans partitions, as in double-entry bookkeeping. The partition with one side of the fact
    /// debits a number, and the partition with the other side credits it. The check fails unless all cancel out.
    pub fn debit(&mut self, amount: u64) {
        self.system.repair.balance = self.repair.balance.wrapping_add(amount);
    }

    /// The other side of a [`debit`](Self::debit).
    pub fn credit(&mut self, amount: u64) {
        self.debit(amount.wrapping_neg());
    }

    /// Checks a fact about this partition's rows. If it does not hold, the cluster stays closed.
    pub fn verify(&mut self, holds: bool) {
        self.system.repair.flaws += u64::from(!holds);
    }

    /// What the operator will be told.
    pub fn findings(&mut self) -> &mut Findings {
        &mut self.system.repair.findings
    }
}

fn blocks_by_stripe(striped: &Striped) -> BTreeMap<PartitionId, u64> {
    let mut blocks = BTreeMap::new();
    for (position, &stripe) in (0..).zip(&striped.stripes) {
        let own = striped.blocks().saturating_sub(position).div_ceil(striped.stripes.len() as u64);
        *blocks.entry(stripe).or_default() += own;
    }
    blocks
}
