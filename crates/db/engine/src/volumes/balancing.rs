//! Moving volumes from full holders to empty ones, such as those that have just been added.
//!
//! A move adds a holding, and marks another as giving way. The [usual rule](super::tending) drops that one once the new
//! copy is whole. So a move never leaves a volume less protected, and it is called off if a holder fails.

use super::tending::Policy;
use super::{Volume, Volumes};
use tablestack_wire::HolderId;
use tablestack_wire::holders::Holder;

pub(crate) const BALANCE_TICKS: u64 = 10;
/// A copy moves to a holder that has this much more of its disk free, in thousandths.
const GAP: u64 = 200;
/// Each owner moves so many volumes at a time.
const MOVES: usize = 2;
const VOLUMES_A_ROUND: usize = 32;

impl Volumes {
    /// The cluster has so many `owners`, which all see the same gaps.
    pub(crate) fn balance(&mut self, policy: &Policy, owners: usize) {
        if self.volumes.is_empty() || self.unsettled_volumes.len() >= MOVES + self.lost_volumes.len() {
            return;
        }
        let serving = policy.holders.holders.iter().filter(|(_, row)| crate::holders::serves(row));
        let free = serving.map(|(_, row)| share(row.room_bytes, row));
        let (least, most) = free.fold((1000, 0), |(least, most), free| (free.min(least), free.max(most)));
        if most < least + GAP {
            return;
        }
        for _ in 0..VOLUMES_A_ROUND {
            let Some(&(serial, ref volume)) = self.volumes.iter_from(&self.next_to_balance).next() else {
                self.next_to_balance = 0;
                return;
            };
            let is_still = !volume.is_open() && !self.unsettled_volumes.contains(&serial);
            let mut sources = volume.files().filter(|_| is_still).map(|(part, it)| (part, it.holder));
            let found = sources
                .find_map(|(part, from)| Some((part, from, successor(policy, volume, from, most, owners)?)));
            drop(sources);
            self.next_to_balance = serial + 1;
            if let Some((part, from, to)) = found {
                self.edit(serial, policy, |volumes, volume| {
                    volume.files_mut().for_each(|(_, holding)| holding.gives_way = holding.holder == from);
                    volume.add(part, volumes.new_holding(to));
                });
                if self.balancing_volumes.len() >= MOVES {
                    return;
                }
            }
        }
    }
}

/// The holder that should take over one copy. No holder has a larger share of its disk free than `most`.
fn successor(policy: &Policy, volume: &Volume, from: HolderId, most: u64, owners: usize) -> Option<HolderId> {
    let holders = policy.holders;
    let old = holders.holders.get(&from).filter(|old| share(old.room_bytes, old) + GAP <= most)?;
    let all = volume.all_holders();
    let others = Vec::from_iter(all.iter().copied().filter(|&holder| holder != from));
    let to = if volume.is_striped() {
        holders.one_apart(&others, &all)
    } else {
        holders.replacement(&others, &all)
    }?;
    let new = holders.holders.get(&to)?;
    let gap = share(new.room_bytes, new).saturating_sub(share(old.room_bytes, old));
    // If all owners made the same moves at once, those must not open the gap the other way.
    let at_once = volume.live_bytes * (MOVES * owners) as u64;
    let is_worth_it = gap >= GAP && share(at_once, old) + share(at_once, new) <= gap + GAP / 2;
    let after = holders.safest(others.into_iter().chain([to]), policy.copies).0;
    let is_as_safe = after >= holders.safest(volume.holders(), policy.copies).0;
    (is_worth_it && is_as_safe && (to.store().is_none() || from.store().is_some())).then_some(to)
}

/// In thousandths of the holder's disk.
fn share(bytes: u64, holder: &Holder) -> u64 {
    (u128::from(bytes) * 1000 / u128::from(holder.disk_bytes.max(1))).min(1000) as u64
}
