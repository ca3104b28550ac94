//! Keeping a [stripe](tablestack_wire::stripes) complete, and turning it into copies where that cannot be done.
//!
//! The rule is that of `tending`, for each part. A closed volume gains holdings until it has a *lineup*: a holder that
//! stays for each part, no two of which share a host or a zone. It drops the rest once all of those are complete and up.
//!
//! A volume for which the cluster has no lineup, or which has lost a block, gains whole copies like any other. It keeps
//! its pieces until it has all of those.

use super::tending::{Policy, SPARE_HOLDINGS};
use super::{Holding, Volume, Volumes};
use tablestack_wire::HolderId;
use tablestack_wire::stripes::{STRIPE_COPIES, parts};
use tablestack_wire::volumes::{Part, Stripe};

impl Volume {
    pub fn is_striped(&self) -> bool {
        self.width > 0
    }

    /// The whole copy, and then the pieces.
    pub fn parts(&self) -> impl Iterator<Item = Part> + use<> {
        parts(self.width)
    }

    /// The holdings of all parts.
    pub fn files(&self) -> impl Iterator<Item = (Part, &Holding)> + Clone {
        let pieces = self.pieces.iter().map(|(index, holding)| (Some(*index), holding));
        self.holdings.iter().map(|holding| (None, holding)).chain(pieces)
    }

    pub(super) fn files_mut(&mut self) -> impl Iterator<Item = (Part, &mut Holding)> {
        let pieces = self.pieces.iter_mut().map(|(index, holding)| (Some(*index), holding));
        self.holdings.iter_mut().map(|holding| (None, holding)).chain(pieces)
    }

    pub fn file(&self, part: Part, holder: HolderId) -> Option<&Holding> {
        self.files().find(|(other, it)| (*other, it.holder) == (part, holder)).map(|(_, holding)| holding)
    }

    pub fn names(&self, holder: HolderId) -> bool {
        self.files().any(|(_, holding)| holding.holder == holder)
    }

    /// The holders of any part, once each. Those of whole copies come first.
    pub fn all_holders(&self) -> Vec<HolderId> {
        let mut all = Vec::from_iter(self.holders());
        for (_, holding) in &self.pieces {
            if !all.contains(&holding.holder) {
                all.push(holding.holder);
            }
        }
        all
    }

    pub fn stripe(&self) -> Option<Stripe> {
        let those = |is_whole| self.pieces.iter().filter(move |(_, it)| it.is_whole == is_whole);
        let pieces = those(true).chain(those(false)).map(|(index, it)| (*index, it.holder));
        self.is_striped().then(|| Stripe { width: self.width, pieces: pieces.collect() })
    }

    /// As how many copies the complete pieces on these holders count: 2 if they are all, and 1 if one is missing.
    pub fn worth_of_pieces(&self, counts: impl Fn(HolderId) -> bool) -> usize {
        let is_there = |&index: &u8| {
            self.pieces.iter().any(|(other, it)| *other == index && it.is_whole && counts(it.holder))
        };
        let there = self.parts().flatten().filter(is_there).count();
        if self.is_striped() { (there + 1).saturating_sub(self.width.into()) } else { 0 }
    }

    /// Whether it has such a piece, and room for another holding of it.
    pub(super) fn takes_piece(&self, index: u8) -> bool {
        self.parts().any(|part| part == Some(index))
            && self.pieces.iter().filter(|piece| piece.0 == index).count() < SPARE_HOLDINGS
    }

    pub(super) fn add(&mut self, part: Part, holding: Holding) {
        match part {
            None => self.holdings.push(holding),
            Some(index) => self.pieces.push((index, holding)),
        }
    }

    pub(super) fn retain(&mut self, keeps: impl Fn(Part, &Holding) -> bool) {
        self.holdings.retain(|holding| keeps(None, holding));
        self.pieces.retain(|(index, holding)| keeps(Some(*index), holding));
    }
}

impl Policy<'_> {
    /// As much of a lineup as the volume's holdings make. Complete ones come first, and then older ones.
    fn lineup<'a>(&self, volume: &'a Volume) -> Vec<(Part, &'a Holding)> {
        let staying = volume.files().filter(|(_, holding)| self.stays(holding));
        let mut lineup: Vec<(Part, &Holding)> = Vec::new();
        for (part, holding) in
            staying.clone().filter(|it| it.1.is_whole).chain(staying.filter(|it| !it.1.is_whole))
        {
            if lineup
                .iter()
                .all(|(other, it)| *other != part && self.holders.are_apart(it.holder, holding.holder))
            {
                lineup.push((part, holding));
            }
        }
        lineup
    }

    /// Whether the volume should stay striped, and has a lineup all of whose holdings pass a test.
    pub(crate) fn has_lineup(&self, volume: &Volume, passes: impl Fn(&Holding) -> bool) -> bool {
        self.keeps_stripe(volume)
            && self.lineup(volume).into_iter().filter(|(_, it)| passes(it)).count() == volume.parts().count()
    }

    fn keeps_stripe(&self, volume: &Volume) -> bool {
        volume.is_striped()
            && self.copies == STRIPE_COPIES
            && volume.holdings.iter().all(|it| it.lost.is_empty())
    }

    pub(super) fn is_stripe_settled(&self, volume: &Volume) -> bool {
        volume.files().count() == volume.parts().count() && self.has_lineup(volume, |it| it.is_whole)
    }

    /// Only the successor of the holding that gives way may be incomplete.
    pub(super) fn may_stripe_go_on_balancing(&self, volume: &Volume) -> bool {
        let giver =
            volume.files().find(|(_, it)| it.gives_way && it.is_whole && self.holders.stays(it.holder));
        volume.files().count() == volume.parts().count() + 1
            && self.has_lineup(volume, |_| true)
            && giver.is_some_and(|(moving, _)| volume.files().all(|(part, it)| it.is_whole || part == moving))
    }

    /// The holdings that the volume must gain for a lineup, if the cluster has the holders for one.
    fn recruits(&self, volume: &Volume) -> Option<Vec<(Part, HolderId)>> {
        let lineup = self.keeps_stripe(volume).then(|| self.lineup(volume))?;
        let (mut holders, mut recruits) =
            (Vec::from_iter(lineup.iter().map(|(_, it)| it.holder)), Vec::new());
        for part in volume.parts().filter(|part| lineup.iter().all(|(other, _)| other != part)) {
            let named = Vec::from_iter(volume.files().filter(|it| it.0 == part).map(|(_, it)| it.holder));
            let holder = self.holders.one_apart(&holders, &named).filter(|_| named.len() < SPARE_HOLDINGS)?;
            holders.push(holder);
            recruits.push((part, holder));
        }
        Some(recruits)
    }
}

impl Volumes {
    /// Returns whether the volume has a lineup now. If not, it has not changed.
    pub(super) fn tend_stripe(&mut self, volume: &mut Volume, policy: &Policy) -> bool {
        let Some(recruits) = policy.recruits(volume) else { return false };
        recruits.into_iter().for_each(|(part, holder)| volume.add(part, self.new_holding(holder)));
        if volume.files().count() > volume.parts().count()
            && policy.has_lineup(volume, |it| policy.is_sound(it))
        {
            let kept = Vec::from_iter(policy.lineup(volume).into_iter().map(|(part, it)| (part, it.holder)));
            volume.retain(|part, holding| kept.contains(&(part, holding.holder)));
        }
        true
    }
}
