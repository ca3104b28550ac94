//! Which of a partition's voters are enough. Every rule that counts voters is here.
//!
//! A partition has one *electorate*, which is all its voters, except in the middle of a move or a resize. It then has two: the
//! voters before it, and the voters after it. A decision takes a majority of each. This is Raft's joint consensus
//! (Ongaro and Ousterhout, 2014, section 6), so a move survives whatever both of its ends survive.

use crate::NodeId;
use crate::cluster::{Excuse, Partition};

/// A set of voters of which every decision needs a majority.
#[derive(Clone, Copy)]
pub struct Electorate<'a> {
    replicas: &'a [NodeId],
    without: &'a [NodeId],
}

impl Electorate<'_> {
    pub fn voters(self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().copied().filter(move |node| !self.without.contains(node))
    }

    fn size(self) -> usize {
        self.voters().count()
    }

    fn count(self, holds: impl Fn(NodeId) -> bool) -> usize {
        self.voters().filter(|&node| holds(node)).count()
    }
}

impl Partition {
    /// The electorate, or the old one and then the new one.
    pub fn electorates(&self) -> impl Iterator<Item = Electorate<'_>> {
        let joint = self.is_joint().then(|| self.change());
        let without = |without| Electorate { replicas: &self.replicas, without };
        std::iter::once(without(joint.unwrap_or_default().0)).chain(joint.map(|it| without(it.1)))
    }

    /// Whether the voters of which this `holds` are a majority, of each electorate.
    pub fn has_majority(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        self.electorates().all(|it| it.count(&holds) > it.size() / 2)
    }

    /// Whether the voters of which this `holds` are enough for a commit.
    pub fn can_commit_with(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        self.has_majority(|node| !self.is_excused(node, Excuse::Commits) && holds(node))
    }

    /// Whether the voters of which this `holds` could be the only ones that have some committed write.
    pub fn could_have_saved_on(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        // The voters that stay after a move may have committed without the leaver, and then lost the map that says so.
        let leaving = if self.is_joint() { 0 } else { self.leavers().len() };
        self.electorates().any(|it| it.count(&holds) > (it.size() - leaving) / 2)
    }

    /// Whether the voters of which this `holds` could be all that have heard of the next configuration, once that has
    /// settled.
    pub fn could_have_moved_on_with(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        let counts = |node| !self.is_excused(node, Excuse::Elections) && holds(node);
        self.electorates().any(|it| it.count(counts) >= it.size().div_ceil(2))
    }

    /// Whether the voters of which this `holds` lack at most one for a majority.
    pub fn is_within_one_of_a_majority(&self, holds: impl Fn(NodeId) -> bool) -> bool {
        self.electorates().all(|it| it.count(&holds) >= it.size() / 2)
    }
}
