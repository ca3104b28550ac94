//! Choosing the holders of a volume.
//!
//! If volumes drew their holders at random, almost any three machines that died together would share one. So the holders
//! stand on two rings, and a volume gets a holder and its next neighbours in other zones. That makes about two sets for
//! each holder. These are *copysets* (Cidon et al., 2013). Of two sets that are drawn, the volume takes the roomier.
//!
//! The stores have a ring of their own. They get a volume only if it would be less safe without them, and never a piece.

use super::Holders;
use super::domains::share_host;
use super::rings::{HOSTS, MACHINES, STORES, ZONES, mix, position, within_rank};
use std::cmp::{Reverse, max_by_key};
use tablestack_wire::HolderId;
use tablestack_wire::holders::Holder;
use tablestack_wire::ids::stable_hash;
use tablestack_wire::stripes::{STRIPE_COPIES, with_parts};
use tablestack_wire::volumes::Part;

/// A search looks at so many holders of a ring.
const NEIGHBOURS: usize = 48;
/// The gaps on a ring are uneven, so the holder after a long gap would be drawn several times as often as the mean. A
/// search therefore first skips some holders, as many as the last bits of its starting point say.
const SKIPS: u64 = 64;
/// A wider stripe saves little more, and makes each write wait for more holders.
const WIDEST: u64 = 4;
/// Stripes use one ring only, since each set of their holders has ten triples whose loss is fatal.
const STRIPES: u8 = 0;
/// Each reader of a crowded file needs a connection to each of its sharers.
const SHARERS: usize = 256;

/// What a writer asks of a new volume's holders. See [`OpenVolume`](tablestack_wire::volumes::OpenVolume).
#[derive(Default)]
pub(crate) struct Wishes<'a> {
    pub machine: &'a str,
    pub shun: &'a [HolderId],
    pub avoid: &'a [HolderId],
    pub down: &'a [HolderId],
}

/// The holders of a new volume.
pub struct Placement {
    /// See [`OpenedVolume`](tablestack_wire::volumes::OpenedVolume) for both.
    pub width: u8,
    pub holders: Vec<HolderId>,
}

impl Placement {
    pub fn files(&self) -> impl Iterator<Item = (Part, HolderId)> {
        with_parts(self.width, self.holders.iter().copied())
    }
}

/// How well a set of holders protects a volume: its copies, its zones and its hosts. Two zones are enough to outlive one.
pub(crate) type Safety = (usize, usize, usize);

type Member<'a> = (HolderId, &'a Holder);

impl Holders {
    /// The holders of a new volume. They are fewer than `copies` if no more can take it.
    pub(crate) fn place(&self, wishes: &Wishes, seed: u64, copies: usize) -> Vec<HolderId> {
        let draw = |excluded: &[HolderId]| self.draw(wishes.machine, excluded, mix(seed), copies);
        let mut chosen = draw(wishes.shun);
        if chosen.len() <= copies / 2 {
            // The holders that have failed last come first, and are the last to be taken back.
            let mut shun = wishes.shun;
            while chosen.len() <= copies / 2 && !shun.is_empty() {
                shun = &shun[..shun.len() / 2];
                chosen = draw(shun);
            }
        } else if chosen.iter().any(|(holder, _)| wishes.avoid.contains(holder)) {
            let other = draw(&[wishes.shun, wishes.avoid].concat());
            if self.rank(&other) >= self.rank(&chosen) {
                chosen = other;
            }
        }
        chosen.into_iter().map(|(holder, _)| holder).collect()
    }

    /// The same, but a holder that is only slow is taken back if the volume would be less safe without it. One that the
    /// writer takes for down is taken back only for the second zone or host.
    pub(crate) fn place_safely(&self, wishes: &Wishes, seed: u64, copies: usize) -> Vec<HolderId> {
        let placed = self.place(wishes, seed, copies);
        let placed = self.outside_failing_zone(&placed, wishes, seed, copies).unwrap_or(placed);
        let (mut safety, mut chosen) = self.safest(placed.into_iter(), copies);
        let least = |(_, zones, hosts): Safety| (zones, hosts.min(2));
        // The holders that have failed last come first, and are the last to be taken back.
        let shunned = wishes.shun.iter().rev().filter(|&&it| self.serves(it) && !self.is_full(it));
        let (down, slow): (Vec<HolderId>, Vec<_>) = shunned.partition(|it| wishes.down.contains(it));
        for (holder, is_down) in
            slow.into_iter().map(|it| (it, false)).chain(down.into_iter().map(|it| (it, true)))
        {
            let wider = self.safest(chosen.iter().copied().chain([holder]), copies);
            if wider.0 > safety && (!is_down || least(wider.0) > least(safety)) {
                (safety, chosen) = wider;
            }
        }
        chosen
    }

    /// Other holders than those `placed`, if one of these is in a [failing zone](Self::failing_zone) and the others are as safe.
    fn outside_failing_zone(
        &self,
        placed: &[HolderId],
        wishes: &Wishes,
        seed: u64,
        copies: usize,
    ) -> Option<Vec<HolderId>> {
        let zone = self.failing_zone(wishes.shun)?;
        let is_within = |row: &Holder| row.zone == zone && row.machine != wishes.machine;
        let placed = self.members(placed.iter().copied());
        placed.iter().find(|(_, row)| is_within(row))?;
        let within = self.holders.iter().filter(|(_, row)| is_within(row)).map(|&(holder, _)| holder);
        let excluded = Vec::from_iter(wishes.shun.iter().copied().chain(within));
        let others = self.draw(wishes.machine, &excluded, mix(seed), copies);
        (self.rank(&others) >= self.rank(&placed)).then(|| others.iter().map(|&(holder, _)| holder).collect())
    }

    /// Before format 15: like [`place`](Self::place), but a writer's wishes never put all the copies on one host.
    pub(crate) fn place_apart(&self, wishes: &Wishes, seed: u64, copies: usize) -> Vec<HolderId> {
        let chosen = self.place(wishes, seed, copies);
        let hosts = |holders: &[HolderId]| self.safety(&self.members(holders.iter().copied())).2;
        // The holders that have failed last come first, and are the last to be taken back.
        let shunned = wishes.shun.iter().rev().filter(|&&it| self.serves(it) && !self.is_full(it));
        let mut wider = shunned.map(|&it| self.safest(chosen.iter().copied().chain([it]), copies).1);
        let apart = if hosts(&chosen) == 1 { wider.find(|it| hosts(it) > 1) } else { None };
        apart.unwrap_or(chosen)
    }

    /// The widest stripe that the cluster has holders for, if that is wider than copies are.
    pub(crate) fn place_stripe(&self, wishes: &Wishes, seed: u64, copies: usize) -> Option<Placement> {
        let (count, seed) = (self.widest(copies)? + 2, mix(seed));
        let draw = |excluded: &[HolderId]| match self.local(wishes.machine, excluded, seed) {
            Some(local) => self.line_up(&[local], excluded, position(STRIPES, local) / SKIPS * SKIPS, count),
            None => {
                let [one, other] = [0, 1].map(|draw| self.line_up(&[], excluded, mix(seed ^ draw), count));
                max_by_key(other, one, |set| (set.len(), set.iter().map(|(_, row)| row.room_bytes).min()))
            }
        };
        let mut chosen = draw(wishes.shun);
        if chosen.iter().any(|(holder, _)| wishes.avoid.contains(holder)) {
            chosen = max_by_key(chosen, draw(&[wishes.shun, wishes.avoid].concat()), Vec::len);
        }
        if let Some(zone) = self.failing_zone(wishes.shun) {
            chosen.retain(|(_, row)| row.zone != zone || row.machine == wishes.machine);
        }
        let width = chosen.len().checked_sub(2).filter(|&width| width > 1)? as u8;
        Some(Placement { width, holders: chosen.into_iter().map(|(holder, _)| holder).collect() })
    }

    /// The zone of both the holders that have last failed a writer. If it is cut off, the writer would try its holders one
    /// by one until they are known to be silent. A stripe without it is narrower, and as safe. So are copies in two zones.
    fn failing_zone(&self, shun: &[HolderId]) -> Option<&str> {
        let zone = |holder| self.holders.get(&holder).filter(|row| !row.is_slow).map(|row| &*row.zone);
        let [last, before] = shun.first_chunk()?.map(zone);
        last.filter(|zone| self.zones > 1 && last == before && !(zone.is_empty() && self.unzoned_are_apart))
    }

    /// No stripe is wider than this. It leaves one holder out, to take the place of any that dies.
    pub(crate) fn widest(&self, copies: usize) -> Option<usize> {
        let domains = if self.zones > 1 { self.zones.min(self.hosts) } else { self.hosts };
        let width = domains.min(self.separate.saturating_sub(1)).saturating_sub(2).min(WIDEST);
        (copies == STRIPE_COPIES && width > 1).then_some(width as usize)
    }

    /// One more holder for a stripe. Stripes with the same `survivors` get the same one.
    pub(crate) fn one_apart(&self, survivors: &[HolderId], excluded: &[HolderId]) -> Option<HolderId> {
        let seed = survivors.iter().fold(0, |seed, holder| seed ^ mix(holder.0));
        let survivors = self.members(survivors.iter().copied());
        let lineup = self.line_up(&survivors, excluded, mix(seed), survivors.len() + 1);
        lineup.get(survivors.len()).map(|&(holder, _)| holder)
    }

    /// Whether two holders may have parts of one stripe. They share no host, and no zone if the cluster has several.
    pub(crate) fn are_apart(&self, one: HolderId, other: HolderId) -> bool {
        let rows = self.holders.get(&one).zip(self.holders.get(&other));
        rows.is_some_and(|(one, other)| self.lie_apart(one, other))
    }

    fn lie_apart(&self, one: &Holder, other: &Holder) -> bool {
        !share_host(one, other) && (self.zones <= 1 || !self.share_zone(one, other))
    }

    /// Adds to `fixed` from a point of a ring on, until there are `count` or no holder is apart from all of them.
    fn line_up<'a>(
        &'a self,
        fixed: &[Member<'a>],
        excluded: &[HolderId],
        point: u64,
        count: usize,
    ) -> Vec<Member<'a>> {
        let strangers = [ZONES, HOSTS].into_iter().flat_map(|ring| self.strangers(ring, point, excluded));
        let mut candidates = self.neighbours(STRIPES, point, excluded).into_iter().chain(strangers);
        let mut chosen = fixed.to_vec();
        while chosen.len() < count
            && let Some(next) = candidates.find(|(_, row)| chosen.iter().all(|it| self.lie_apart(it.1, row)))
        {
            chosen.push(next);
        }
        chosen
    }

    /// One of these holders, if they all share a host though the cluster could lose a host and still have two.
    pub(crate) fn sole_host(&self, holders: &[HolderId], copies: usize) -> Option<&Holder> {
        let members = self.members(holders.iter().copied());
        (copies > 1 && self.hosts > 2 && self.safety(&members).2 == 1).then(|| members[0].1)
    }

    pub(crate) fn serves_beyond(&self, sole_host: &Holder) -> bool {
        self.holders.iter().any(|(_, row)| super::serves(row) && !share_host(row, sole_host))
    }

    /// One more holder for a volume. Volumes with the same `survivors` get the same one, so the sets stay few.
    pub(crate) fn replacement(&self, survivors: &[HolderId], excluded: &[HolderId]) -> Option<HolderId> {
        let seed = survivors.iter().fold(0, |seed, holder| seed ^ mix(holder.0));
        let survivors = self.members(survivors.iter().copied());
        let completed = self.complete(&survivors, excluded, (seed % 2) as u8, mix(seed), survivors.len() + 1);
        completed.get(survivors.len()).map(|&(holder, _)| holder)
    }

    /// The `copies` among `holders` that lie furthest apart. Earlier ones are preferred.
    pub(crate) fn safest(
        &self,
        holders: impl Iterator<Item = HolderId>,
        copies: usize,
    ) -> (Safety, Vec<HolderId>) {
        let members = self.members(holders);
        let mut chosen = self.spread(&[], &members, copies);
        // If a host is in two zones, the first choice decides whether the second zone costs a host.
        for &first in members.iter().filter(|_| self.wants_all_hosts && members.len() > copies) {
            chosen = max_by_key(self.spread(&[first], &members, copies), chosen, |set| self.safety(set));
        }
        (self.safety(&chosen), chosen.into_iter().map(|(holder, _)| holder).collect())
    }

    fn members(&self, holders: impl Iterator<Item = HolderId>) -> Vec<Member<'_>> {
        holders.filter_map(|holder| Some((holder, self.holders.get(&holder)?))).collect()
    }

    fn draw(&self, machine: &str, excluded: &[HolderId], seed: u64, copies: usize) -> Vec<Member<'_>> {
        let [one, other] =
            [0, 1].map(|ring| self.complete(&[], excluded, ring, mix(seed ^ u64::from(ring)), copies));
        let merit = |set: &[Member]| (self.rank(set), set.iter().map(|(_, row)| row.room_bytes).min());
        let drawn = if merit(&other) > merit(&one) { other } else { one };
        // A copy on the writer's own machine saves a third of what it sends.
        let local = self.local(machine, excluded, seed).map(|local| {
            let ring = (seed % 2) as u8;
            self.complete(&[local], excluded, ring, position(ring, local) / SKIPS * SKIPS, copies)
        });
        local.filter(|local| self.rank(local) >= self.rank(&drawn)).unwrap_or(drawn)
    }

    /// A holder on this machine, unless it has under half the mean room.
    fn local(&self, machine: &str, excluded: &[HolderId], seed: u64) -> Option<Member<'_>> {
        let holder = self.within(MACHINES, stable_hash(machine), seed, excluded)?;
        let is_roomy = |row: &&Holder| row.room_bytes >> 20 >= self.room_mib / self.serving.max(1) / 2;
        Some((holder, self.holders.get(&holder).filter(is_roomy)?))
    }

    /// Adds to `fixed` from a point of a ring on, until there are `copies`.
    fn complete<'a>(
        &'a self,
        fixed: &[Member<'a>],
        excluded: &[HolderId],
        ring: u8,
        point: u64,
        copies: usize,
    ) -> Vec<Member<'a>> {
        let mut candidates = self.neighbours(ring, point, excluded);
        let mut without_stores = self.spread(fixed, &candidates, copies);
        let ((_, zones, hosts), wanted) = (self.safety(&without_stores), self.wanted_spread(copies));
        if zones < wanted.0 || hosts < wanted.1 {
            candidates
                .extend([ZONES, HOSTS].into_iter().flat_map(|ring| self.strangers(ring, point, excluded)));
            without_stores = self.spread(fixed, &candidates, copies);
        }
        if self.safety(&without_stores) == (copies, copies.min(2), copies) {
            return without_stores;
        }
        candidates.extend(self.neighbours(STORES, point, excluded));
        let with_stores = self.spread(fixed, &candidates, copies);
        if self.safety(&with_stores) > self.safety(&without_stores) { with_stores } else { without_stores }
    }

    /// A holder from each of some zones, or hosts.
    fn strangers(&self, ring: u8, point: u64, excluded: &[HolderId]) -> Vec<Member<'_>> {
        let from =
            |hash| self.holder_rings.iter_from(&(ring, hash, HolderId(0))).next().filter(|it| it.0.0 == ring);
        let domains = std::iter::successors(from(0), |((_, hash, _), ())| from(hash.checked_add(1)?));
        self.members(
            domains
                .take(NEIGHBOURS)
                .filter_map(|((_, hash, _), ())| self.within(ring, *hash, point, excluded)),
        )
    }

    /// One of the holders of a machine, zone or host.
    fn within(&self, ring: u8, hash: u64, seed: u64, excluded: &[HolderId]) -> Option<HolderId> {
        let from = |first| {
            let keys = self.holder_rings.iter_from(&(ring, hash, HolderId(first)));
            keys.map_while(move |&((on, other, holder), ())| ((on, other) == (ring, hash)).then_some(holder))
        };
        // The ids of separate holders are spread evenly from 2^62 to 2^63.
        from(seed >> 2 | 1 << 62).chain(from(0)).take(NEIGHBOURS).find(|holder| !excluded.contains(holder))
    }

    /// See [`GetSharers`](tablestack_wire::volumes::GetSharers).
    pub(crate) fn sharers(&self, seed: u64) -> impl Iterator<Item = HolderId> {
        self.around(0, mix(seed)).take(SHARERS)
    }

    /// All the holders of a ring, from a point on.
    fn around(&self, ring: u8, point: u64) -> impl Iterator<Item = HolderId> {
        let from = |point| {
            let keys = self.holder_rings.iter_from(&(ring, point, HolderId(0))).map(|&(key, ())| key);
            keys.take_while(move |key| key.0 == ring)
        };
        from(point).chain(from(0).take_while(move |key| key.1 < point)).map(|key| key.2)
    }

    fn neighbours(&self, ring: u8, point: u64, excluded: &[HolderId]) -> Vec<Member<'_>> {
        let skipped = (point % SKIPS) as usize;
        let next = self.members(self.around(ring, point).take(1)).pop();
        let point = next.map_or(point, |next| within_rank(ring, point, next));
        let around = self.around(ring, point).filter(|holder| !excluded.contains(holder));
        let mut holders = Vec::from_iter(around.take(skipped + NEIGHBOURS));
        let first = skipped.checked_rem(holders.len()).unwrap_or(0);
        holders.rotate_left(first);
        self.members(holders.into_iter().take(NEIGHBOURS))
    }

    /// Adds to `fixed`, one at a time, the first candidate that shares the least with those that are chosen.
    fn spread<'a>(&self, fixed: &[Member<'a>], candidates: &[Member<'a>], copies: usize) -> Vec<Member<'a>> {
        let mut chosen = fixed.to_vec();
        while chosen.len() < copies {
            let crowding = |(holder, row): &&Member| {
                let in_zone = chosen.iter().filter(|(_, other)| self.share_zone(other, row)).count();
                let on_host = chosen.iter().filter(|(_, other)| share_host(other, row)).count();
                // A second zone and a further host are worth a store's disk. A third zone is not.
                (in_zone == chosen.len(), on_host, holder.store().is_some(), in_zone)
            };
            let free =
                candidates.iter().filter(|(holder, _)| chosen.iter().all(|(other, _)| other != holder));
            let Some(&best) = free.min_by_key(crowding) else { break };
            chosen.push(best);
        }
        chosen
    }

    fn safety(&self, set: &[Member]) -> Safety {
        let distinct = |share: &dyn Fn(&Holder, &Holder) -> bool| {
            let is_first = |&at: &usize| set[..at].iter().all(|(_, earlier)| !share(earlier, set[at].1));
            (0..set.len()).filter(is_first).count()
        };
        (set.len(), distinct(&|one, other| self.share_zone(one, other)).min(2), distinct(&share_host))
    }

    /// Of two sets that are equally safe, the one with fewer stores is better.
    fn rank(&self, set: &[Member]) -> (Safety, Reverse<usize>) {
        (self.safety(set), Reverse(set.iter().filter(|(holder, _)| holder.store().is_some()).count()))
    }
}
