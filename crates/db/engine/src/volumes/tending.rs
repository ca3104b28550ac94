//! A volume's life: opening, closing, moving and going.
//!
//! One rule mends, drains and fills. A closed volume gains holdings until enough of them are on holders that stay. It
//! keeps every holding until enough are whole on holders that are up, and then it drops the rest. So a holder that is
//! leaving, or presumed dead, remains a source for as long as its copy could be needed.
//!
//! Each tick does a bounded share of the work that no call asks for.

use super::{Change, Holding, Volume, Volumes};
use crate::holders::Holders;
use tablestack_tables::Tree;
use tablestack_wire::cluster::{Health, StoreState};
use tablestack_wire::content::{Address, Segment};
use tablestack_wire::holders::Finding;
use tablestack_wire::limits::{RETIRING_TICKS, UPLOAD_TICKS};
use tablestack_wire::planted::Bug;
use tablestack_wire::{Format, HolderId};

/// A tick looks at so many volumes for each of its chores.
const VOLUMES_A_TICK: usize = 256;
/// Of the unsettled volumes, most only wait for a holder's report, so a tick looks at fewer.
const UNSETTLED_A_TICK: usize = 64;
const CHANGES_KEPT_TICKS: u64 = 600;
const CHANGES_FORGOTTEN_A_TICK: usize = 8192;
/// A volume takes no offer once it has this many holdings beyond its copies, and no replacement at twice as many.
const SPARE_HOLDINGS: usize = 8;
/// A holding remembers so many of its lost blocks.
const LOST_BLOCKS_KEPT: usize = 256;

/// What the volumes need to know of the rest of the partition.
pub(crate) struct Policy<'a> {
    pub holders: &'a Holders,
    pub copies: usize,
    pub ticks: u64,
    pub format: Format,
}

impl Policy<'_> {
    /// Whether the volume could do without any copy but those that are whole on holders that serve.
    pub fn is_safe(&self, volume: &Volume) -> bool {
        self.sound(volume).count() >= self.copies
    }

    /// The same for the blocks that are not lost.
    pub fn is_rest_safe(&self, volume: &Volume) -> bool {
        let serving = volume.holdings.iter().filter(|it| !it.gives_way && self.holders.serves(it.holder));
        // A copy that has yet to be checked may have what the others lack.
        serving.clone().all(|it| it.is_whole || !it.lost.is_empty() || self.holders.is_full(it.holder))
            && serving.filter(|it| volume.has_all_that_is_left(it)).count() >= self.copies
    }

    /// Whether the volume lacks only what none of its holders has, and so does without those that are leaving.
    pub fn lacks_only_lost_blocks(&self, volume: &Volume) -> bool {
        self.format.has::<13>() && volume.holdings.iter().all(|it| !it.is_whole) && self.is_rest_safe(volume)
    }

    fn sound(&self, volume: &Volume) -> impl Iterator<Item = HolderId> {
        let is_whole = |holding: &&Holding| holding.is_whole || Bug::DropBeforeFilled.is_planted();
        let whole =
            volume.holdings.iter().filter(|it| !it.gives_way).filter(is_whole).map(|holding| holding.holder);
        whole.filter(|&holder| self.holders.serves(holder))
    }

    /// The holders that have a whole copy or can get one, and will keep it.
    fn staying(&self, volume: &Volume) -> impl Iterator<Item = HolderId> {
        let stays = |holding: &&Holding| {
            self.holders.stays(holding.holder) && (holding.is_whole || !self.holders.is_full(holding.holder))
        };
        volume.holdings.iter().filter(|it| !it.gives_way).filter(stays).map(|holding| holding.holder)
    }

    fn is_faultless(&self, volume: &Volume) -> bool {
        volume.holdings.iter().all(|holding| holding.is_whole && self.holders.stays(holding.holder))
    }

    /// The last holding is the successor's.
    fn may_go_on_balancing(&self, volume: &Volume) -> bool {
        volume.holdings.len() == self.copies + 1
            && volume.holdings[..self.copies].iter().all(|it| it.is_whole && self.holders.stays(it.holder))
            && self.staying(volume).count() == self.copies
            && self.holders.crowding(self.staying(volume), self.copies) == 0
    }

    fn replacement(&self, volume: &Volume) -> Option<HolderId> {
        let staying = Vec::from_iter(self.staying(volume));
        // Without any holding there is nothing to copy from.
        let has_space = (1..self.copies + 2 * SPARE_HOLDINGS).contains(&volume.holdings.len());
        let is_short = staying.len() < self.copies;
        if !has_space || !is_short && self.crowding(&staying) == 0 {
            return None;
        }
        let holder = self.holders.replacement(&staying, &Vec::from_iter(volume.holders()))?;
        let helps = || self.crowding(&[&staying[..], &[holder]].concat()) < self.crowding(&staying);
        (is_short || helps()).then_some(holder)
    }

    fn crowding(&self, holders: &[HolderId]) -> usize {
        self.holders.crowding(holders.iter().copied(), self.copies)
    }

    fn is_settled(&self, volume: &Volume) -> bool {
        volume.holdings.len() == self.copies
            && self.is_faultless(volume)
            && self.holders.crowding(volume.holders(), self.copies) == 0
    }

    fn drop_spare_holdings(&self, volume: &mut Volume) {
        if self.lacks_only_lost_blocks(volume) {
            volume.holdings.retain(|it| self.holders.standing(it.holder).0 == StoreState::Active);
        }
        if volume.holdings.len() <= self.copies || !self.is_safe(volume) {
            return;
        }
        // Older copies give way only to a safer set, so that a newcomer's word alone cannot displace them.
        let oldest = self.holders.safest(self.sound(volume).take(self.copies), self.copies);
        let safest = self.holders.safest(self.sound(volume), self.copies);
        let (safety, kept) = if safest.0 > oldest.0 { safest } else { oldest };
        // A copy that is still filling may be the only one in another zone.
        if safety >= self.holders.safest(self.staying(volume), self.copies).0 {
            volume.holdings.retain(|holding| kept.contains(&holding.holder));
        }
    }
}

impl Volumes {
    /// The new volume's copies are whole from the start, since its writer offers only what all of them have synced.
    pub(crate) fn open(&mut self, lock: u64, holders: &[HolderId], policy: &Policy) -> u64 {
        self.issued += 1;
        let (serial, until) = (self.issued, policy.ticks + UPLOAD_TICKS);
        self.volumes.insert(serial, Volume { lock, open_until: Some(until), ..Volume::default() });
        self.volume_expiries.insert((until, serial), ());
        self.edit(serial, policy, |volumes, volume| {
            let whole = |&holder| Holding { is_whole: true, ..volumes.new_holding(holder) };
            volume.holdings.extend(holders.iter().map(whole));
        });
        serial
    }

    /// Returns whether the volume should get further blocks.
    pub(crate) fn touch(&mut self, serial: u64, policy: &Policy) -> bool {
        let Some(volume) = self.volumes.get_mut(&serial).filter(|volume| volume.is_open()) else {
            return false;
        };
        if !policy.is_faultless(volume) || policy.replacement(volume).is_some() {
            volume.retires_at.get_or_insert(policy.ticks + RETIRING_TICKS);
        }
        volume.open_until = Some((policy.ticks + UPLOAD_TICKS).min(volume.retires_at.unwrap_or(u64::MAX)));
        volume.retires_at.is_none()
    }

    pub(crate) fn close(&mut self, serial: u64, policy: &Policy) {
        self.edit(serial, policy, |_, volume| volume.open_until = None);
    }

    /// After an unsafe recovery, the holders may have acted on entries that are lost. So no copy is known to be whole.
    pub(crate) fn doubt(&mut self, serial: u64, policy: &Policy) {
        self.edit(serial, policy, |volumes, volume| {
            volume.open_until = None;
            volume.holdings.iter_mut().for_each(|holding| *holding = volumes.new_holding(holding.holder));
        });
    }

    pub(crate) fn add_filling(&mut self, serial: u64, holders: &[HolderId], policy: &Policy) {
        self.edit(serial, policy, |volumes, volume| {
            for &holder in holders {
                if volume.holding(holder).is_none() {
                    volume.holdings.push(volumes.new_holding(holder));
                }
            }
        });
    }

    pub(crate) fn on_finding(&mut self, serial: u64, holder: HolderId, finding: Finding, policy: &Policy) {
        self.edit(serial, policy, |volumes, volume| {
            let is_closed = !volume.is_open();
            let takes_offers =
                !policy.is_safe(volume) && volume.holdings.len() < policy.copies + SPARE_HOLDINGS;
            let wants_lost_blocks = takes_offers && policy.lacks_only_lost_blocks(volume);
            match (volume.holdings.iter_mut().find(|holding| holding.holder == holder), finding) {
                (Some(holding), Finding::Whole { number }) if holding.number == number && is_closed => {
                    (holding.is_whole, holding.lost, holding.may_lack_more) = (true, Vec::new(), false);
                }
                (Some(holding), Finding::Lacking { number }) if holding.number == number => {
                    let lost = holding.lost.clone();
                    let may_lack_more = policy.format.has::<13>() && !lost.is_empty();
                    *holding = Holding { lost, may_lack_more, ..volumes.new_holding(holder) };
                }
                (Some(holding), Finding::Lost { number, mut offsets }) if holding.number == number => {
                    if holding.is_whole {
                        *holding = volumes.new_holding(holder);
                    }
                    offsets.truncate(LOST_BLOCKS_KEPT);
                    (holding.lost, holding.may_lack_more) = (offsets, false);
                }
                // An open volume has moved only if the rows have gone back in time since.
                (None, Finding::Offer) if takes_offers && (is_closed || policy.format.has::<13>()) => {
                    volume.holdings.push(volumes.new_holding(holder));
                }
                (None, Finding::Found) if wants_lost_blocks => {
                    // No holder has asked the finder, so no report of a loss stands.
                    let holders = Vec::from_iter(volume.holders().chain([holder]));
                    volume.holdings = holders.into_iter().map(|it| volumes.new_holding(it)).collect();
                }
                _ => {}
            }
        });
    }

    /// Has the ticks look at all the holder's volumes.
    pub(crate) fn scan_holder(&mut self, holder: HolderId) {
        if self.holding_counts.contains(&holder) {
            self.holder_scans.insert(holder, 0);
        }
    }

    /// Whether some volumes have yet to be looked at, whose holder has died or is leaving.
    pub fn is_scanning(&self) -> bool {
        !self.holder_scans.is_empty()
    }

    pub(crate) fn on_tick(&mut self, policy: &Policy) {
        for serial in take_due(&mut self.volume_expiries, policy.ticks) {
            match self.volumes.get(&serial).and_then(|volume| volume.open_until) {
                Some(until) if until > policy.ticks => _ = self.volume_expiries.insert((until, serial), ()),
                Some(_) => self.close(serial, policy),
                None => {}
            }
        }
        for serial in take_due(&mut self.volume_announcements, policy.ticks) {
            self.edit(serial, policy, |_, volume| volume.unannounced_bytes = 0);
        }
        if let Some(&(holder, from)) = self.holder_scans.first() {
            let serials = Vec::from_iter(self.held_by(holder, from).take(VOLUMES_A_TICK));
            match serials.get(VOLUMES_A_TICK - 1) {
                Some(last) => self.holder_scans.insert(holder, last + 1),
                None => self.holder_scans.remove(&holder),
            };
            serials.into_iter().for_each(|serial| self.edit(serial, policy, |_, _| {}));
        }
        // A holder may have come, or come back, that can take one of these.
        let unsettled = self.unsettled_volumes.iter_from(&self.next_unsettled).map(|&(serial, ())| serial);
        let serials = Vec::from_iter(unsettled.take(UNSETTLED_A_TICK));
        self.next_unsettled = serials.get(UNSETTLED_A_TICK - 1).map_or(0, |last| last + 1);
        serials.into_iter().for_each(|serial| self.edit(serial, policy, |_, _| {}));
        self.forget_changes(policy.ticks);
    }

    fn forget_changes(&mut self, ticks: u64) {
        let changes = self.volume_changes.iter().take(CHANGES_FORGOTTEN_A_TICK);
        if let Some(&(last, _)) = changes.take_while(|(_, it)| it.tick + CHANGES_KEPT_TICKS < ticks).last() {
            for (revision, change) in self.volume_changes.iter().take_while(|(revision, _)| *revision <= last)
            {
                change
                    .holders
                    .iter()
                    .for_each(|&holder| _ = self.forgotten_changes.insert(holder, *revision));
            }
            self.volume_changes.drain_from(&0, |&revision| revision <= last, |_, _| {});
        }
    }

    pub(super) fn new_holding(&mut self, holder: HolderId) -> Holding {
        self.revision += 1;
        Holding {
            holder,
            number: self.revision,
            is_whole: false,
            gives_way: false,
            lost: Vec::new(),
            may_lack_more: false,
        }
    }

    /// The only way in which a volume's state or holdings change. It applies `change`, then the rule of this module, and
    /// then brings the indexes up to date and tells the holders.
    pub(super) fn edit(
        &mut self,
        serial: u64,
        policy: &Policy,
        change: impl FnOnce(&mut Volumes, &mut Volume),
    ) {
        let Some(before) = self.volumes.get(&serial).cloned() else { return };
        let mut volume = before.clone();
        change(self, &mut volume);
        self.tend(serial, &mut volume, policy);
        if before.is_open() && !volume.is_open() {
            volume.retires_at = None;
            let freed = self.blocks_of(serial).filter(|&(_, is_freed)| is_freed);
            for (extent, _) in Vec::from_iter(freed) {
                self.volume_blocks.remove(&extent.address);
            }
        }
        let is_gone = !volume.is_open() && volume.live_blocks == 0;
        if is_gone {
            volume.holdings.clear();
        }
        let is_settled = is_gone || policy.is_settled(&volume);
        mark(&mut self.unsettled_volumes, serial, !is_settled);
        mark(&mut self.balancing_volumes, serial, volume.holdings.iter().any(|it| it.gives_way));
        let has_lost = volume.holdings.is_empty() || volume.holdings.iter().any(|it| !it.lost.is_empty());
        mark(&mut self.lost_volumes, serial, has_lost && !is_gone);
        if volume == before && !is_gone {
            return;
        }

        let mut holders = Vec::from_iter(before.holders());
        for holder in before.holders().filter(|&holder| volume.holding(holder).is_none()) {
            self.holdings.remove(&(holder, serial));
            if let Some(count @ 2..) = self.holding_counts.remove(&holder) {
                self.holding_counts.insert(holder, count - 1);
            }
        }
        for holder in volume.holders().filter(|&holder| before.holding(holder).is_none()) {
            self.holdings.insert((holder, serial), ());
            *self.holding_counts.get_or_insert_with(&holder, || 0) += 1;
            holders.push(holder);
        }
        self.revision += 1;
        let is_news = !(before.is_open() && before.holdings.is_empty());
        self.volume_changes.insert(
            self.revision,
            Change { tick: policy.ticks, serial, lock: volume.lock, holders, is_news },
        );
        if is_gone {
            self.volumes.remove(&serial);
        } else {
            self.volumes.insert(serial, Volume { revision: self.revision, unannounced_bytes: 0, ..volume });
        }
    }

    fn tend(&mut self, serial: u64, volume: &mut Volume, policy: &Policy) {
        let is_removed = |holding: &Holding| policy.holders.is_removed(holding.holder);
        if volume.holdings.iter().any(is_removed) {
            // Otherwise a block could be linked whose copies are all given up.
            volume.open_until = None;
            volume.holdings.retain(|holding| !is_removed(holding));
        }
        let segment = Segment::of_volume(serial);
        for holding in &mut volume.holdings {
            holding.lost.retain(|&offset| self.volume_blocks.contains(&Address { segment, offset }));
            // A holder that returns from the dead must show what its disk still has.
            if holding.is_whole && policy.holders.standing(holding.holder).1 == Health::Dead {
                *holding = self.new_holding(holding.holder);
            }
        }
        if volume.is_open() {
            return;
        }
        if volume.holdings.iter().any(|it| it.gives_way) && !policy.may_go_on_balancing(volume) {
            volume.holdings.iter_mut().for_each(|holding| holding.gives_way = false);
        }
        while let Some(holder) = policy.replacement(volume) {
            volume.holdings.push(self.new_holding(holder));
        }
        policy.drop_spare_holdings(volume);
    }
}

fn take_due(queue: &mut Tree<(u64, u64), ()>, ticks: u64) -> Vec<u64> {
    let keys = queue.iter().map(|&(key, ())| key).take_while(|&(due, _)| due <= ticks);
    let keys = Vec::from_iter(keys.take(VOLUMES_A_TICK));
    keys.iter().for_each(|key| _ = queue.remove(key));
    keys.into_iter().map(|(_, serial)| serial).collect()
}

/// It looks first, since a write copies a page that a snapshot shares.
fn mark(set: &mut Tree<u64, ()>, serial: u64, is_member: bool) {
    match (set.contains(&serial), is_member) {
        (false, true) => set.insert(serial, ()),
        (true, false) => set.remove(&serial),
        _ => None,
    };
}
