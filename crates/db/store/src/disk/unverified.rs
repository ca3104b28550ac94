//! What a blob log is not known to have. The [refill](crate::damage) works it off.
//!
//! None of this is saved, because every start reads again all that its checkpoint covers.

use super::ALL_ADDRESSES;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;
use tablestack_wire::cluster::Gaps;
use tablestack_wire::content::{Address, Extent};

/// How many lost extents of one partition a status describes.
const LOST_DESCRIBED: usize = 64;

/// An extent that the disk lacks, and that the tables have from entry `index` on until it is freed.
#[derive(Clone, Copy)]
pub struct Gap {
    pub extent: Extent,
    pub index: u64,
}

#[derive(Default)]
pub struct Unverified(Mutex<State>);

#[derive(Default)]
struct State {
    /// The extents that begin here have not been read since the start.
    unread: Range<Address>,
    /// The tables have all of those from this entry on.
    unread_index: u64,
    /// The reading must begin anew.
    is_doubted: bool,
    /// Some store may have these.
    wanted: BTreeMap<Address, Gap>,
    /// Every store has said that it lacks these.
    lost: BTreeMap<Address, Gap>,
    /// They were asked for each of those after this.
    denied_after: Option<Instant>,
}

impl Unverified {
    pub fn below(end: Address) -> Unverified {
        Unverified(State { unread: Address::default()..end, ..State::default() }.into())
    }

    /// Whether every extent is intact or lost.
    pub fn is_empty(&self) -> bool {
        let state = self.0.lock();
        !state.is_doubted && state.unread.is_empty() && state.wanted.is_empty()
    }

    /// What is to be read, once the replica has applied that entry.
    pub fn unread(&self) -> (Range<Address>, u64) {
        let mut state = self.0.lock();
        if std::mem::take(&mut state.is_doubted) {
            state.unread = ALL_ADDRESSES;
        }
        (state.unread.clone(), state.unread_index)
    }

    /// Has every extent read again.
    pub fn doubt_all(&self) {
        self.0.lock().is_doubted = true;
    }

    pub fn read_up_to(&self, end: Address, index: u64) {
        let mut state = self.0.lock();
        (state.unread.end, state.unread_index) = (end, index);
    }

    pub fn note_read(&self, below: Address) {
        self.0.lock().unread.start = below;
    }

    pub fn lacks(&self, address: Address) -> bool {
        let state = self.0.lock();
        state.wanted.contains_key(&address) || state.lost.contains_key(&address)
    }

    pub fn is_lost(&self, address: Address) -> bool {
        self.0.lock().lost.contains_key(&address)
    }

    pub fn wanted(&self) -> Vec<Gap> {
        self.0.lock().wanted.values().copied().collect()
    }

    pub fn lost(&self) -> Vec<Gap> {
        self.0.lock().lost.values().copied().collect()
    }

    pub fn describe(&self) -> Gaps {
        let State { wanted, lost, denied_after, .. } = &*self.0.lock();
        let some = lost.values().take(LOST_DESCRIBED).map(|gap| (gap.extent.len, gap.extent.checksum));
        let denied_within = denied_after.map(|at| at.elapsed()).unwrap_or_default();
        Gaps {
            wanted: wanted.len() as u64,
            lost: lost.len() as u64,
            some_lost: some.collect(),
            denied_within,
        }
    }

    /// Returns whether it is news. What is lost stays so until it is [closed](Self::close).
    pub fn want(&self, gap: Gap) -> bool {
        let (mut state, address) = (self.0.lock(), gap.extent.address);
        !state.lost.contains_key(&address) && state.wanted.insert(address, gap).is_none()
    }

    /// Every store has denied an extent, after `asked_at`. Returns whether it is news.
    pub fn give_up(&self, extent: Extent, asked_at: Instant) -> bool {
        let mut state = self.0.lock();
        let Some(gap) = state.wanted.remove(&extent.address) else { return false };
        let of_others = state.denied_after.filter(|_| !state.lost.is_empty());
        state.denied_after = Some(of_others.map_or(asked_at, |at| at.min(asked_at)));
        state.lost.insert(extent.address, gap);
        true
    }

    /// Every store has denied these again, after `asked_at`. They are in order of address.
    pub fn note_denied(&self, extents: &[Extent], asked_at: Instant) {
        let mut state = self.0.lock();
        if state.lost.values().all(|gap| extents.binary_search(&gap.extent).is_ok()) {
            state.denied_after = Some(asked_at);
        }
    }

    /// The extent is on the disk, or nobody needs it any more.
    pub fn close(&self, extent: Extent) {
        let mut state = self.0.lock();
        state.wanted.remove(&extent.address);
        state.lost.remove(&extent.address);
    }

    /// Another history may never come to a later entry than `index`.
    pub fn go_back_to(&self, index: u64) {
        let State { wanted, lost, unread_index, .. } = &mut *self.0.lock();
        *unread_index = index.min(*unread_index);
        wanted.values_mut().chain(lost.values_mut()).for_each(|gap| gap.index = gap.index.min(index));
    }
}
