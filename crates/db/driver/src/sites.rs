//! What a process has learned about holders: where they are, and which have lately failed it.
//!
//! All of this is hints. A request names its holder, so a wrong address costs only a round trip.

use crate::sightings::STALE;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_wire::cluster::Health;
use tablestack_wire::volumes::Site;
use tablestack_wire::{HolderId, Name};
use tokio::time::Instant;

/// A holder that fails a writer is shunned for this long. The time doubles if the holder soon fails again.
const FIRST_SHUN: Duration = Duration::from_secs(5);
const LONGEST_SHUN: Duration = Duration::from_secs(40);
/// Readers ask a holder last for this long after it has been slow, or has been called silent.
const DOUBT: Duration = Duration::from_secs(10);
/// Readers go through a store for this long before they try the direct way again.
const CUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Sites {
    /// What all the holders could hold if they were empty, as an owner last said.
    pub capacity_bytes: u64,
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

    pub fn get(&self, holder: HolderId) -> Option<&Site> {
        self.known.get(&holder)
    }

    pub fn doubt(&mut self, holder: HolderId) {
        self.doubted_at.insert(holder, Instant::now());
    }

    pub fn is_doubted(&self, holder: HolderId) -> bool {
        self.doubted_at.get(&holder).is_some_and(|at| at.elapsed() < DOUBT) || self.is_shunned(holder)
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

    pub fn shun(&mut self, holder: HolderId) {
        self.shunned.retain(|_, shun| shun.since.elapsed() < 2 * shun.length);
        let length = match self.shunned.get(&holder) {
            None => FIRST_SHUN,
            // Many blocks notice one failure.
            Some(shun) if shun.since.elapsed() < shun.length => shun.length,
            Some(shun) => LONGEST_SHUN.min(2 * shun.length),
        };
        self.shunned.insert(holder, Shun { since: Instant::now(), length });
    }

    pub fn is_shunned(&self, holder: HolderId) -> bool {
        self.shunned.get(&holder).is_some_and(|shun| shun.since.elapsed() < shun.length)
    }

    /// The holder that failed last comes first.
    pub fn all_shunned(&self) -> Vec<HolderId> {
        let mut all = Vec::from_iter(self.shunned.keys().copied().filter(|&it| self.is_shunned(it)));
        all.sort_by_key(|holder| Reverse(self.shunned[holder].since));
        all
    }
}
