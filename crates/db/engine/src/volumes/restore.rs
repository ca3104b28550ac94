//! Giving the volumes of a backup to the holders of another cluster.

use super::tending::Policy;
use super::{Holding, Volumes};
use crate::holders::Holders;
use crate::holders::placement::Wishes;
use std::collections::BTreeMap;
use tablestack_wire::HolderId;
use tablestack_wire::backup::Plan;
use tablestack_wire::volumes::VolumeId;

/// Where a restore puts each volume. The command sends the blocks there, and each replica writes the same into its rows.
pub struct Destinations {
    pub(crate) holders: Holders,
    /// The same, with their hosts counted. That would change the placement, on which all releases must agree.
    counted: Holders,
    copies: usize,
    full_from: Vec<(HolderId, VolumeId)>,
}

impl Destinations {
    pub fn of(plan: &Plan) -> Destinations {
        let mut holders = Holders::default();
        plan.holders.iter().for_each(|(holder, row)| holders.set(*holder, row.clone()));
        let (mut counted, copies) = (holders.clone(), plan.map.volume_copies().into());
        counted.count_domains(&plan.map, copies, plan.map.format());
        Destinations { holders, counted, copies, full_from: plan.full_from.clone() }
    }

    pub fn holders_of(&self, volume: VolumeId) -> Vec<HolderId> {
        let seed = volume.lock ^ volume.serial ^ u64::from(volume.owner.0) << 48;
        let full = self.full_from.iter().filter(|&&(_, first)| first <= volume);
        let shun = Vec::from_iter(full.map(|&(holder, _)| holder));
        self.holders.place(&Wishes { shun: &shun, ..Wishes::default() }, seed, self.copies)
    }

    /// Takes the next volume's size from the `room` of its holders. One that lacks it is full from here on. Returns
    /// whether enough holders are left, on as many hosts as a write needs.
    pub fn fit(&mut self, volume: VolumeId, bytes: u64, room: &mut BTreeMap<HolderId, u64>) -> bool {
        loop {
            let holders = self.holders_of(volume);
            match holders.iter().find(|holder| room[holder] < bytes) {
                Some(full) if self.full_from.iter().any(|(holder, _)| holder == full) => return false,
                Some(&full) => self.full_from.push((full, volume)),
                None if !self.full_from.is_empty()
                    && self.counted.sole_host(&holders, self.copies).is_some() =>
                {
                    return false;
                }
                None => {
                    holders.iter().for_each(|&holder| _ = room.insert(holder, room[&holder] - bytes));
                    return !holders.is_empty();
                }
            }
        }
    }

    /// For [`Plan::full_from`].
    pub fn into_full_from(self) -> Vec<(HolderId, VolumeId)> {
        self.full_from
    }
}

impl Volumes {
    /// Closes a volume, and says that these holders have it whole, and no others.
    pub(crate) fn transplant(&mut self, serial: u64, holders: &[HolderId], policy: &Policy) {
        self.edit(serial, policy, |volumes, volume| {
            let whole = |&holder| Holding { is_whole: true, ..volumes.new_holding(holder) };
            (volume.open_until, volume.holdings) = (None, holders.iter().map(whole).collect());
        });
    }
}
