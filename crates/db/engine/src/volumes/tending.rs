//! A volume's life: opening, closing, moving and going.
//!
//! One rule mends, drains and fills. A closed volume gains holdings until enough of them are on holders that stay. It
//! keeps every holding until enough are whole on holders that are up, and then it drops the rest. So a holder that is
//! leaving, or presumed dead, remains a source for as long as its copy could be needed.
//!
//! Each tick does a bounded share of the work that no call asks for.

use super::{Change, Holding, Volume, Volumes};
use crate::holders::Holders;
use crate::holders::placement::Placement;
use tablestack_tables::Tree;
use tablestack_wire::cluster::{Health, StoreState};
use tablestack_wire::content::{Address, Segment};
use tablestack_wire::holders::Finding;
use tablestack_wire::limits::{RETIRING_TICKS, UPLOAD_TICKS};
use tablestack_wire::planted::Bug;
use tablestack_wire::volumes::Part;
use tablestack_wire::{Format, HolderId};

/// A tick looks at so many volumes for each of its chores.
const VOLUMES_A_TICK: usize = 256;
/// Of the unsettled volumes, most only wait for a holder's report, so a tick looks at fewer.
const UNSETTLED_A_TICK: usize = 64;
const CHANGES_KEPT_TICKS: u64 = 600;
const CHANGES_FORGOTTEN_A_TICK: usize = 8192;
/// A volume takes no offer once it has this many holdings beyond its copies, and no replacement at twice as many.
pub(super) const SPARE_HOLDINGS: usize = 8;
/// So many of a holding's lost blocks are looked at with each change. Before format 15 the others were forgotten.
const LOST_BLOCKS_KEPT: usize = 256;

/// What the volumes need to know of the rest of the partition.
pub(crate) struct Policy<'a> {
    pub holders: &'a Holders,
    pub copies: usize,
    pub ticks: u64,
    pub format: Format,
}

impl Policy<'_> {
    /// Whether the volume could do without any file but those that are complete on holders that serve.
    pub fn is_safe(&self, volume: &Volume) -> bool {
        self.has_all_copies(volume) || self.has_lineup(volume, |it| self.is_sound(it))
    }

    fn has_all_copies(&self, volume: &Volume) -> bool {
        self.sound(volume).count() >= self.copies
    }

    /// Whether it has all its copies, and none that is still filling would make them safer.
    fn has_safest_copies(&self, volume: &Volume) -> bool {
        let safety = self.holders.safest(self.sound(volume), self.copies).0;
        self.has_all_copies(volume) && safety >= self.holders.safest(self.staying(volume), self.copies).0
    }

    /// The same for the blocks that are not lost.
    pub fn is_rest_safe(&self, volume: &Volume) -> bool {
        let serving = volume.holdings.iter().filter(|it| !it.gives_way && self.holders.serves(it.holder));
        // A copy that has yet to be checked may have what the others lack.
        serving.clone().all(|it| it.is_whole || !it.lost.is_empty() || !self.can_fill(it))
            && serving.filter(|it| volume.has_all_that_is_left(it)).count() >= self.copies
    }

    /// Whether the volume lacks only what none of its holders has, and so does without those that are leaving.
    pub fn lacks_only_lost_blocks(&self, volume: &Volume) -> bool {
        self.format.has::<13>() && volume.holdings.iter().all(|it| !it.is_whole) && self.is_rest_safe(volume)
    }

    pub(super) fn is_sound(&self, holding: &Holding) -> bool {
        let is_whole = holding.is_whole || Bug::DropBeforeFilled.is_planted();
        is_whole && !holding.gives_way && self.holders.serves(holding.holder)
    }

    fn sound(&self, volume: &Volume) -> impl Iterator<Item = HolderId> {
        volume.holdings.iter().filter(|it| self.is_sound(it)).map(|holding| holding.holder)
    }

    /// Whether the holding is complete or can become so, and its holder will keep it.
    pub(super) fn stays(&self, holding: &Holding) -> bool {
        !holding.gives_way
            && self.holders.stays(holding.holder)
            && (holding.is_whole || self.can_fill(holding))
    }

    fn can_fill(&self, holding: &Holding) -> bool {
        !holding.is_stuck && !self.holders.is_full(holding.holder)
    }

    /// Whether the holders that are up have all its blocks, so that a successor which saves none is itself at fault.
    fn has_source(&self, volume: &Volume) -> bool {
        volume.holdings.iter().any(|it| self.holders.is_up(it.holder) && volume.has_all_that_is_left(it))
            || volume.worth_of_pieces(|holder| self.holders.is_up(holder)) > 0
    }

    fn staying(&self, volume: &Volume) -> impl Iterator<Item = HolderId> {
        volume.holdings.iter().filter(|it| self.stays(it)).map(|holding| holding.holder)
    }

    fn must_move(&self, volume: &Volume) -> bool {
        match volume.is_striped() {
            true => !self.is_stripe_settled(volume),
            false if self.format.has::<15>() && volume.holdings.len() > self.copies => true,
            false => !self.is_faultless(volume) || self.replacement(volume).is_some(),
        }
    }

    fn is_faultless(&self, volume: &Volume) -> bool {
        volume.holdings.iter().all(|holding| holding.is_whole && self.holders.stays(holding.holder))
    }

    /// The last holding is the successor's.
    fn may_go_on_balancing(&self, volume: &Volume) -> bool {
        if volume.is_striped() {
            return self.may_stripe_go_on_balancing(volume);
        }
        volume.holdings.len() == self.copies + 1
            && volume.holdings[..self.copies].iter().all(|it| it.is_whole && self.holders.stays(it.holder))
            && self.staying(volume).count() == self.copies
            && self.holders.crowding(self.staying(volume), self.copies) == 0
    }

    fn replacement(&self, volume: &Volume) -> Option<HolderId> {
        let staying = Vec::from_iter(self.staying(volume));
        // Without any holding there is nothing to copy from.
        let has_space =
            volume.files().next().is_some() && volume.holdings.len() < self.copies + 2 * SPARE_HOLDINGS;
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
        if volume.is_striped() {
            return self.is_stripe_settled(volume);
        }
        volume.holdings.len() == self.copies
            && self.is_faultless(volume)
            && self.holders.crowding(volume.holders(), self.copies) == 0
    }

    fn drop_spare_holdings(&self, volume: &mut Volume) {
        if self.lacks_only_lost_blocks(volume) {
            volume.holdings.retain(|it| self.holders.standing(it.holder).0 == StoreState::Active);
        }
        if volume.holdings.len() <= self.copies || !self.has_all_copies(volume) {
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
    pub(crate) fn open(&mut self, lock: u64, placement: &Placement, policy: &Policy) -> u64 {
        self.issued += 1;
        let (serial, until) = (self.issued, policy.ticks + UPLOAD_TICKS);
        self.volumes.insert(serial, Volume { lock, open_until: Some(until), ..Volume::default() });
        self.volume_expiries.insert((until, serial), ());
        self.edit(serial, policy, |volumes, volume| volumes.place_whole(volume, placement));
        serial
    }

    /// Says that these holders have their parts complete, and that no others have any.
    pub(super) fn place_whole(&mut self, volume: &mut Volume, placement: &Placement) {
        volume.retain(|_, _| false);
        volume.width = placement.width;
        for (part, holder) in placement.files() {
            volume.add(part, Holding { is_whole: true, ..self.new_holding(holder) });
        }
    }

    /// Returns whether the volume should get further blocks.
    pub(crate) fn touch(&mut self, serial: u64, policy: &Policy) -> bool {
        let Some(volume) = self.volumes.get_mut(&serial).filter(|volume| volume.is_open()) else {
            return false;
        };
        if policy.must_move(volume) {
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
            volume.files_mut().for_each(|(_, holding)| *holding = volumes.new_holding(holding.holder));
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

    pub(crate) fn on_finding(
        &mut self,
        serial: u64,
        (part, holder): (Part, HolderId),
        finding: Finding,
        policy: &Policy,
    ) {
        self.edit(serial, policy, |volumes, volume| {
            let is_closed = !volume.is_open();
            let takes_offers = !policy.is_safe(volume)
                && match part {
                    None => volume.holdings.len() < policy.copies + SPARE_HOLDINGS,
                    Some(index) => volume.takes_piece(index),
                };
            let wants_lost_blocks = takes_offers && part.is_none() && policy.lacks_only_lost_blocks(volume);
            let may_give_up = is_closed && policy.format.has::<15>() && policy.has_source(volume);
            let file = volume.files_mut().find(|(other, it)| (*other, it.holder) == (part, holder));
            match (file.map(|(_, holding)| holding), finding) {
                (Some(holding), Finding::Whole { number }) if holding.number == number && is_closed => {
                    *holding = Holding {
                        is_whole: true,
                        gives_way: holding.gives_way,
                        ..Holding::new(holder, number)
                    };
                }
                (Some(holding), Finding::Stuck { number }) if holding.number == number && may_give_up => {
                    holding.is_stuck = !holding.is_whole;
                }
                (Some(holding), Finding::Lacking { number }) if holding.number == number => {
                    let (lost, more_lost) = (holding.lost.clone(), holding.more_lost.clone());
                    let may_lack_more = policy.format.has::<13>() && !lost.is_empty();
                    *holding = Holding { lost, more_lost, may_lack_more, ..volumes.new_holding(holder) };
                }
                (Some(holding), Finding::Lost { number, mut offsets }) if holding.number == number => {
                    if holding.is_whole {
                        *holding = volumes.new_holding(holder);
                    }
                    if policy.format.has::<15>() {
                        offsets.sort_unstable();
                        holding.more_lost = offsets.split_off(LOST_BLOCKS_KEPT.min(offsets.len()));
                    }
                    offsets.truncate(LOST_BLOCKS_KEPT);
                    (holding.lost, holding.may_lack_more, holding.is_stuck) = (offsets, false, false);
                }
                // An open volume has moved only if the rows have gone back in time since.
                (None, Finding::Offer) if takes_offers && (is_closed || policy.format.has::<13>()) => {
                    volume.add(part, volumes.new_holding(holder));
                    // The piece may complete a lost block, and no holder has asked for it.
                    for holding in volume.holdings.iter_mut().filter(|it| part.is_some() && !it.is_whole) {
                        *holding = volumes.new_holding(holding.holder);
                    }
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

    /// Stands for the volumes that have yet to be looked at: one for each such holder. It falls as the scan goes on.
    pub fn least_unscanned(&self) -> u64 {
        self.holder_scans.len().min(self.volumes.len().max(1)) as u64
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
        self.scan(policy);
        // A holder may have come, or come back, that can take one of these.
        let unsettled = self.unsettled_volumes.iter_from(&self.next_unsettled).map(|&(serial, ())| serial);
        let serials = Vec::from_iter(unsettled.take(UNSETTLED_A_TICK));
        self.next_unsettled = serials.get(UNSETTLED_A_TICK - 1).map_or(0, |last| last + 1);
        serials.into_iter().for_each(|serial| self.edit(serial, policy, |_, _| {}));
        self.forget_changes(policy.ticks);
    }

    /// Looks at a tick's worth of volumes, of as many holders as that takes.
    fn scan(&mut self, policy: &Policy) {
        let mut room = VOLUMES_A_TICK;
        while room > 0
            && let Some(&(holder, from)) = self.holder_scans.first()
        {
            let serials = Vec::from_iter(self.held_by(holder, from).take(room));
            match serials.get(room - 1) {
                Some(last) => self.holder_scans.insert(holder, last + 1),
                None => self.holder_scans.remove(&holder),
            };
            room = if policy.format.has::<15>() { room - serials.len().max(1) } else { 0 };
            serials.into_iter().for_each(|serial| self.edit(serial, policy, |_, _| {}));
        }
    }

    fn forget_changes(&mut self, ticks: u64) {
        let changes = self.volume_changes.iter().take(CHANGES_FORGOTTEN_A_TICK);
        if let Some(&(last, _)) = changes.take_while(|(_, it)| it.tick + CHANGES_KEPT_TICKS < ticks).last() {
            for (revision, change) in self.volume_changes.iter().take_while(|(revision, _)| *revision <= last)
            {
                change.files().for_each(|(_, holder)| _ = self.forgotten_changes.insert(holder, *revision));
            }
            self.volume_changes.drain_from(&0, |&revision| revision <= last, |_, _| {});
        }
    }

    pub(super) fn new_holding(&mut self, holder: HolderId) -> Holding {
        self.revision += 1;
        Holding::new(holder, self.revision)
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
            volume.retain(|_, _| false);
        }
        let is_settled = is_gone || policy.is_settled(&volume);
        mark(&mut self.unsettled_volumes, serial, !is_settled);
        mark(&mut self.balancing_volumes, serial, volume.files().any(|(_, it)| it.gives_way));
        let has_lost =
            volume.files().next().is_none() || volume.holdings.iter().any(|it| !it.lost.is_empty());
        mark(&mut self.lost_volumes, serial, has_lost && !is_gone);
        if volume == before && !is_gone {
            return;
        }

        for holder in before.all_holders().into_iter().filter(|&holder| !volume.names(holder)) {
            self.holdings.remove(&(holder, serial));
            if let Some(count @ 2..) = self.holding_counts.remove(&holder) {
                self.holding_counts.insert(holder, count - 1);
            }
        }
        for holder in volume.all_holders().into_iter().filter(|&holder| !before.names(holder)) {
            self.holdings.insert((holder, serial), ());
            *self.holding_counts.get_or_insert_with(&holder, || 0) += 1;
        }
        let gained = volume.holders().filter(|&holder| before.holding(holder).is_none());
        let holders = before.holders().chain(gained).collect();
        let gained =
            volume.pieces.iter().filter(|(index, it)| before.file(Some(*index), it.holder).is_none());
        let pieces = before.pieces.iter().chain(gained).map(|(index, it)| (*index, it.holder)).collect();
        self.revision += 1;
        let is_news = !(before.is_open() && before.files().next().is_none());
        self.volume_changes.insert(
            self.revision,
            Change { tick: policy.ticks, serial, lock: volume.lock, holders, is_news, pieces },
        );
        if is_gone {
            self.volumes.remove(&serial);
        } else {
            self.volumes.insert(serial, Volume { revision: self.revision, unannounced_bytes: 0, ..volume });
        }
    }

    fn tend(&mut self, serial: u64, volume: &mut Volume, policy: &Policy) {
        let is_removed = |holding: &Holding| policy.holders.is_removed(holding.holder);
        if volume.files().any(|(_, holding)| is_removed(holding)) {
            // Otherwise a block could be linked whose copies are all given up.
            volume.open_until = None;
            volume.retain(|_, holding| !is_removed(holding));
        }
        let segment = Segment::of_volume(serial);
        for (_, holding) in volume.files_mut() {
            let is_live = |&offset: &u32| self.volume_blocks.contains(&Address { segment, offset });
            holding.lost.retain(is_live);
            if holding.lost.is_empty() {
                holding.more_lost.retain(is_live);
                holding.lost.extend(holding.more_lost.drain(..LOST_BLOCKS_KEPT.min(holding.more_lost.len())));
            }
            // A holder that returns from the dead must show what its disk still has.
            if holding.is_whole && policy.holders.standing(holding.holder).1 == Health::Dead {
                *holding = self.new_holding(holding.holder);
            }
        }
        if volume.is_open() {
            return;
        }
        // A copy is to stand alone that has had others beside it. So it is read back first, which a dead holder cannot do.
        if volume.files().count() > policy.copies {
            let lowered_at = self.lowered_at;
            for holding in volume.holdings.iter_mut().filter(|it| it.is_whole && it.number <= lowered_at) {
                *holding = self.new_holding(holding.holder);
            }
        }
        if volume.files().any(|(_, it)| it.gives_way) && !policy.may_go_on_balancing(volume) {
            volume.files_mut().for_each(|(_, holding)| holding.gives_way = false);
        }
        if self.tend_stripe(volume, policy) {
            return;
        }
        while let Some(holder) = policy.replacement(volume) {
            volume.holdings.push(self.new_holding(holder));
        }
        policy.drop_spare_holdings(volume);
        if volume.is_striped() && policy.has_safest_copies(volume) {
            (volume.width, volume.pieces) = (0, Vec::new());
        }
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
