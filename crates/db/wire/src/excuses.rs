//! Excusing a voter that stays away, so that the others can restart without it.
//!
//! A replica that starts must hear from all who may hold a promise of its earlier incarnation. So while one store of
//! three is away, a second could not restart. An *excused* voter holds no such promise, and is not asked. A majority
//! stays as large as it was, and must be found among the others: of three, both.
//!
//! A rolled-back replica goes by an old map, and an emptied one by a map that is newer than its partition's last commit.
//! So an excuse is given, and taken back, in [steps](Excuse). Each is a configuration, which must settle among the voters
//! that are not excused before the next begins, and each is safe beside the one before and the one after.
//! `journal/bugs/one-store-missing.md` shows what is lost if one is left out.

use crate::NodeId;
pub use crate::cluster::Excuse;
use crate::cluster::Partition;

impl Partition {
    pub fn is_excused(&self, node: NodeId, from: Excuse) -> bool {
        self.excused.get(&node).is_some_and(|&excuse| excuse >= from)
    }

    /// The voters that are not excused from that.
    pub fn needed_for(&self, duty: Excuse) -> impl Iterator<Item = NodeId> + '_ {
        self.replicas.iter().copied().filter(move |&node| !self.is_excused(node, duty))
    }

    /// Takes the next step of a voter's excuse, if there is one, and the others are a majority.
    pub(crate) fn excuse(&mut self, node: NodeId) {
        let next = match self.excused.get(&node) {
            // In the middle of a move, the others are about to be one fewer.
            None if self.replicas.contains(&node) && self.leavers().is_empty() && !self.is_joint() => {
                Excuse::Commits
            }
            Some(Excuse::Commits) => Excuse::Elections,
            Some(Excuse::Elections) => Excuse::Recoveries,
            None | Some(Excuse::Recoveries) => return,
        };
        if self.can_commit_with(|other| other != node) {
            self.excused.insert(node, next);
            self.begin_configuration();
        }
    }

    /// Takes the last step of a voter's excuse back.
    pub(crate) fn recall(&mut self, node: NodeId) {
        match self.excused.remove(&node) {
            Some(Excuse::Recoveries) => self.excused.insert(node, Excuse::Elections),
            Some(Excuse::Elections) => self.excused.insert(node, Excuse::Commits),
            Some(Excuse::Commits) => None,
            None => return,
        };
        self.begin_configuration();
    }
}
