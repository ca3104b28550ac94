//! Giving the volumes of a backup to the holders of another cluster.

use super::Volumes;
use super::tending::Policy;
use crate::holders::Holders;
use crate::holders::placement::{Placement, Wishes};
use std::collections::BTreeMap;
use tablestack_wire::HolderId;
use tablestack_wire::backup::Plan;
use tablestack_wire::limits::BLOCK_ALIGNMENT;
use tablestack_wire::stripes::Cut;
use tablestack_wire::volumes::{Span, VolumeId};

/// Where a restore puts each volume. The command sends the blocks there, and each replica writes the same into its rows.
pub struct Destinations {
    pub(crate) holders: Holders,
    /// The same, with their hosts and zones counted. Before format 15 copies are placed without that.
    counted: Holders,
    copies: usize,
    may_stripe: bool,
    full_from: Vec<(HolderId, VolumeId)>,
}

impl Destinations {
    pub fn of(plan: &Plan) -> Destinations {
        let mut holders = Holders::default();
        plan.holders.iter().for_each(|(holder, row)| holders.set(*holder, row.clone()));
        let (mut counted, copies) = (holders.clone(), plan.map.volume_copies().into());
        counted.count_domains(&plan.map, copies, plan.map.format());
        if plan.map.format().has::<15>() {
            holders = counted.clone();
        }
        let may_stripe = plan.may_stripe;
        Destinations { holders, counted, copies, may_stripe, full_from: plan.full_from.clone() }
    }

    pub fn of_volume(&self, volume: VolumeId) -> Placement {
        let seed = volume.lock ^ volume.serial ^ u64::from(volume.owner.0) << 48;
        let full = self.full_from.iter().filter(|&&(_, first)| first <= volume);
        let shun = Vec::from_iter(full.map(|&(holder, _)| holder));
        let wishes = Wishes { shun: &shun, ..Wishes::default() };
        // The blocks of format 11 share pages, so their pieces would too.
        let may_stripe = self.may_stripe && volume.lock != 0;
        let stripe = may_stripe.then(|| self.counted.place_stripe(&wishes, seed, self.copies)).flatten();
        stripe.unwrap_or_else(|| Placement {
            width: 0,
            holders: self.holders.place(&wishes, seed, self.copies),
        })
    }

    /// Takes the next volume's `blocks` from the `room` of its holders. One that lacks it is full from here on. Returns
    /// whether enough holders are left, on as many hosts as a write needs.
    pub fn fit(&mut self, volume: VolumeId, blocks: &[Span], room: &mut BTreeMap<HolderId, u64>) -> bool {
        loop {
            let placement = self.of_volume(volume);
            let Placement { width, ref holders } = placement;
            let bytes_of = |part| {
                let spans = blocks.iter().filter_map(|&block| Cut::new(block, width).span(part));
                spans.map(|span| u64::from(span.len.next_multiple_of(BLOCK_ALIGNMENT))).sum::<u64>()
            };
            let shares = Vec::from_iter(placement.files().map(|(part, holder)| (holder, bytes_of(part))));
            match shares.iter().find(|(holder, bytes)| room[holder] < *bytes).map(|(holder, _)| holder) {
                Some(full) if self.full_from.iter().any(|(holder, _)| holder == full) => return false,
                Some(&full) => self.full_from.push((full, volume)),
                None if !self.full_from.is_empty()
                    && self.counted.sole_host(holders, self.copies).is_some() =>
                {
                    return false;
                }
                None => {
                    shares.iter().for_each(|&(holder, bytes)| _ = room.insert(holder, room[&holder] - bytes));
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
    pub(crate) fn transplant(&mut self, serial: u64, placement: &Placement, policy: &Policy) {
        self.edit(serial, policy, |volumes, volume| {
            volume.open_until = None;
            volumes.place_whole(volume, placement);
        });
    }
}
