//! Giving the volumes of a backup to the holders of another cluster.

use super::tending::Policy;
use super::{Holding, Volumes};
use crate::holders::Holders;
use crate::holders::placement::Wishes;
use tablestack_wire::HolderId;
use tablestack_wire::backup::Plan;
use tablestack_wire::volumes::VolumeId;

/// Where a restore puts each volume. The command sends the blocks there, and each replica writes the same into its rows.
pub struct Destinations {
    pub(crate) holders: Holders,
    copies: usize,
}

impl Destinations {
    pub fn of(plan: &Plan) -> Destinations {
        let mut holders = Holders::default();
        plan.holders.iter().for_each(|(holder, row)| holders.set(*holder, row.clone()));
        Destinations { holders, copies: plan.map.copies.into() }
    }

    pub fn holders_of(&self, volume: VolumeId) -> Vec<HolderId> {
        let seed = volume.lock ^ volume.serial ^ u64::from(volume.owner.0) << 48;
        self.holders.place(&Wishes::default(), seed, self.copies)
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
