//! Which history a map belongs to.
//!
//! Versions order the maps of one history only. A history begins with a bootstrap, and forks wherever an unsafe
//! recovery imposes a map, since no majority has then agreed to it. Credentials and addresses may
//! be the same on both sides of a fork. So every map lists how it came about, and a store takes only a map that goes on
//! from its own.

use crate::cluster::{ClusterMap, History, Imposition, Partition};
use crate::codec;
use crate::limits::MAX_UNSAFE_RECOVERIES;
use crate::roles::Credential;
use xxhash_rust::xxh3::xxh3_64;

/// An unsafe recovery leaps to the next multiple of this term. A blob's address has 32 bits for the term.
pub const TERMS_A_RECOVERY: u64 = (1 << 32) / (MAX_UNSAFE_RECOVERIES as u64 + 1);

impl Partition {
    /// Each unsafe recovery has Raft terms of its own, which begin here. So no entry passes for one that was undone, and
    /// no address on the blob log is used twice.
    pub fn first_term(&self) -> u64 {
        u64::from(self.unsafe_recoveries) * TERMS_A_RECOVERY
    }
}

impl History {
    /// As it was before any map was imposed.
    pub fn at_first(bootstrap: u64) -> History {
        History { bootstrap, impositions: 0, digest: 0 }
    }
}

impl ClusterMap {
    pub fn history(&self) -> Option<History> {
        (self.version > 1).then(|| self.history_after(&self.impositions))
    }

    fn history_after(&self, impositions: &[Imposition]) -> History {
        History {
            bootstrap: xxh3_64(&codec::encode(&self.bootstrap_folders)),
            impositions: impositions.len(),
            digest: if impositions.is_empty() { 0 } else { xxh3_64(&codec::encode(&impositions)) },
        }
    }

    /// Whether a map of that history is sure to be neither an ancestor of this one nor a descendant.
    pub fn is_foreign_to(&self, theirs: Option<History>) -> bool {
        let Some(theirs) = theirs.filter(|_| self.version > 1) else { return false };
        match self.impositions.get(..theirs.impositions) {
            Some(shared) => self.history_after(shared) != theirs,
            None => self.history_after(&[]).bootstrap != theirs.bootstrap,
        }
    }

    /// Whether a store that has this map may take `next`, if that is newer.
    pub fn may_lead_to(&self, next: &ClusterMap) -> bool {
        let goes_on = next.impositions.starts_with(&self.impositions) && !next.is_foreign_to(self.history());
        goes_on && !self.disowns(next)
    }

    /// Whether `other` was imposed by a credential that this map has revoked, and has forked from it that way.
    pub fn disowns(&self, other: &ClusterMap) -> bool {
        let mut unknown = other.impositions.iter().filter(|it| !self.impositions.contains(it));
        unknown.any(|imposition| self.revoked.contains(&imposition.by))
    }

    /// Whether whoever has this map must give it up on seeing `other`, whatever their versions.
    pub fn is_disowned_by(&self, other: &ClusterMap) -> bool {
        other.disowns(self) && !self.disowns(other)
    }

    /// Records who imposes this version.
    pub fn sign(&mut self, by: Credential, nonce: u64) {
        self.impositions.push(Imposition { version: self.version, by, nonce });
    }
}
