//! What a process has learned about holders: where they are, and which have lately failed it.
//!
//! All of this is hints. A request names its holder, so a wrong address costs only a round trip.

use crate::sightings::STALE;
use crate::stash::Stash;
use crate::traffic::{IsRemote, Traffic};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::cluster::Health;
use tablestack_wire::volumes::{Place, Site};
use tablestack_wire::{HolderId, Name, PartitionId};
use tokio::time::Instant;

/// A holder that fails a writer is shunned for this long. The time doubles if the holder soon fails again.
const FIRST_SHUN: Duration = Duration::from_secs(5);
const LONGEST_SHUN: Duration = Duration::from_secs(40);
/// A writer complains of a holder that has so many strikes.
const STRIKES: u32 = 4;
/// Readers ask a holder last for this long after it has been slow, or has been called silent.
const DOUBT: Duration = Duration::from_secs(10);
/// Readers go through a store for this long before they try the direct way again.
const CUT: Duration = Duration::from_secs(30);
/// A slow save is forgotten by a factor of e in this time.
const MEMORY: Duration = Duration::from_secs(3);
/// A reader looks at what a holder has said of a block as soon as that block has come.
const CROWDED_BLOCKS: usize = 64;

#[derive(Default)]
pub(crate) struct Sites {
    /// What all the holders could hold if they were empty, as an owner last said.
    pub capacity_bytes: u64,
    /// The longest that a block has lately taken on all its holders but the last, and when that was.
    usual: Option<(Duration, Instant)>,
    /// When a writer last found a link to a holder full.
    links_full_at: Option<Instant>,
    /// When a reader last gave up on holders that were not known to have ended.
    pub missed_at: Option<Instant>,
    pub traffic: Traffic,
    pub stash: Option<Arc<dyn Stash>>,
    /// The latest blocks of which a holder has said that many read them, each by its volume's owner and serial, and its offset.
    crowded: VecDeque<(PartitionId, u64, u32)>,
    known: BTreeMap<HolderId, Site>,
    shunned: BTreeMap<HolderId, Shun>,
    doubted_at: BTreeMap<HolderId, Instant>,
    /// When each was out of reach, though a store could fetch one of its volumes.
    cut_at: BTreeMap<HolderId, Instant>,
    /// The addresses at which a connection was refused a moment ago.
    refused_at: BTreeMap<Name, Instant>,
}

struct Shun {
    since: Instant,
    length: Duration,
    /// Since when the holder is taken for down, and not only for slow.
    down_since: Option<Instant>,
    /// What speaks against it since it was last quick. See [`Sites::note_lag`].
    strikes: u32,
}

impl Sites {
    pub fn learn(&mut self, sites: &[Site]) {
        for site in sites {
            if site.health != Health::Up {
                self.doubt(site.holder);
            }
            self.known.insert(site.holder, site.clone());
        }
    }

    /// Looks at the traffic of a process on this `machine`.
    pub fn with_traffic<T>(&mut self, machine: &str, look: impl FnOnce(&mut Traffic, IsRemote) -> T) -> T {
        let local = self.known.values().filter(|site| !machine.is_empty() && site.machine == machine);
        let local = Vec::from_iter(local.map(|site| &site.address));
        look(&mut self.traffic, &|address| !local.contains(&address))
    }

    pub fn get(&self, holder: HolderId) -> Option<&Site> {
        self.known.get(&holder)
    }

    /// All the holders of a block but one have taken at least so long. One slow holder thus cannot raise its own allowance.
    pub fn note_usual(&mut self, took: Duration) {
        self.usual = Some((took.max(self.usual()), Instant::now()));
    }

    /// How long a healthy holder may take at present. On full links or busy machines that is long, and to ask another, or to
    /// connect anew, would only make it longer.
    pub fn usual(&self) -> Duration {
        self.usual
            .map_or(Duration::ZERO, |(took, at)| took.mul_f64((-at.elapsed().div_duration_f64(MEMORY)).exp()))
    }

    /// Returns whether links have been full lately. A connection can then stand still for long, though its holder is well.
    pub fn note_links(&mut self, are_full: bool) -> bool {
        self.links_full_at = are_full.then(Instant::now).or(self.links_full_at);
        self.links_full_at.is_some_and(|at| at.elapsed() < LONGEST_SHUN)
    }

    pub fn doubt(&mut self, holder: HolderId) {
        self.doubted_at.insert(holder, Instant::now());
    }

    pub fn is_doubted(&self, holder: HolderId) -> bool {
        self.doubted_at.get(&holder).is_some_and(|at| at.elapsed() < DOUBT) || self.is_shunned(holder)
    }

    /// The place may be a piece's.
    pub fn note_crowd(&mut self, Place { volume, span }: Place) {
        self.crowded.push_front((volume.owner, volume.serial, span.offset));
        self.crowded.truncate(CROWDED_BLOCKS);
    }

    /// Whether a holder has said so since this was last asked.
    pub fn take_crowd(&mut self, Place { volume, span }: Place) -> bool {
        let before = self.crowded.len();
        self.crowded.retain(|&block| block != (volume.owner, volume.serial, span.offset));
        self.crowded.len() < before
    }

    pub fn note_cut(&mut self, holder: HolderId) {
        self.cut_at.insert(holder, Instant::now());
    }

    pub fn is_cut(&self, holder: HolderId) -> bool {
        self.cut_at.get(&holder).is_some_and(|at| at.elapsed() < CUT)
    }

    pub fn note_refusal(&mut self, address: &str) {
        self.refused_at.retain(|_, at| at.elapsed() < STALE);
        self.refused_at.insert(address.into(), Instant::now());
    }

    /// Whether a holder's process seems to be gone. One that only stalls refuses no connection.
    pub fn has_ended(&self, site: &Site) -> bool {
        site.health == Health::Dead
            || self.refused_at.get(&site.address).is_some_and(|at| at.elapsed() < STALE)
    }

    pub fn shun(&mut self, holder: HolderId, is_down: bool) {
        let down_since = self.down_since(holder).or(is_down.then(Instant::now));
        self.shunned.retain(|_, shun| shun.since.elapsed() < 2 * LONGEST_SHUN);
        // A writer may not get the holder again until its present volumes are full, so a relapse can come late.
        let last = self.shunned.get(&holder);
        let strikes = last.map_or(0, |shun| shun.strikes);
        let length = match last.filter(|shun| shun.since.elapsed() < 2 * shun.length) {
            None => FIRST_SHUN,
            // Many blocks notice one failure.
            Some(shun) if shun.since.elapsed() < shun.length => shun.length,
            Some(shun) => LONGEST_SHUN.min(2 * shun.length),
        };
        self.shunned.insert(holder, Shun { since: Instant::now(), length, down_since, strikes });
    }

    /// Shuns a holder that lags, and counts that against it unless it has been quick since the last time. One whose line
    /// still moves gets two strikes, and one that may only have stalled gets one.
    pub fn note_lag(&mut self, machine: &str, site: &Site, still_moves: bool) {
        let is_news = !self.is_shunned(site.holder);
        self.shun(site.holder, false);
        if is_news {
            let was_quick = self
                .with_traffic(machine, |traffic, is_remote| traffic.take_quickness(&site.address, is_remote));
            if let Some(Shun { strikes, .. }) = self.shunned.get_mut(&site.holder) {
                *strikes = if was_quick { 0 } else { *strikes } + 1 + u32::from(still_moves);
            }
        }
    }

    /// Since when a holder that is shunned is taken for down.
    pub fn down_since(&self, holder: HolderId) -> Option<Instant> {
        self.shunned.get(&holder).filter(|_| self.is_shunned(holder))?.down_since
    }

    /// The holders that have been shunned as slow `since`, and have enough strikes for a complaint.
    pub fn laggards(&self, since: Instant) -> Vec<HolderId> {
        let is_laggard = |it: &Shun| it.since > since && it.strikes >= STRIKES && it.down_since.is_none();
        self.shunned.iter().filter(|(_, shun)| is_laggard(shun)).map(|(&holder, _)| holder).collect()
    }

    /// Whether it was taken for down in a shun that may have just ended.
    pub fn was_down(&self, holder: HolderId) -> bool {
        self.shunned
            .get(&holder)
            .is_some_and(|it| it.down_since.is_some() && it.since.elapsed() < 2 * it.length)
    }

    pub fn is_shunned(&self, holder: HolderId) -> bool {
        self.shunned.get(&holder).is_some_and(|shun| shun.since.elapsed() < shun.length)
    }

    /// Those that are down come first, and among equals the holder that failed last.
    pub fn all_shunned(&self) -> Vec<HolderId> {
        let mut all = Vec::from_iter(self.shunned.keys().copied().filter(|&it| self.is_shunned(it)));
        all.sort_by_key(|holder| {
            Reverse((self.shunned[holder].down_since.is_some(), self.shunned[holder].since))
        });
        all
    }
}
