//! The steps by which a partition gains or loses voters. [The planner](crate::placement) chooses the stores.
//!
//! 1. The leader waits for the learners to catch up. If voters are to leave, it waits for those that stay to catch up,
//!    and to read back all that they have.
//! 2. A [joint](crate::quorums) configuration has the voters before and the voters after.
//! 3. Once that has settled, another has only the voters after.

use crate::NodeId;
use crate::cluster::{Partition, Resize};
use crate::membership::MoveReport;
use std::collections::BTreeSet;

impl Partition {
    /// The replicas that must catch up before the voters change.
    pub fn awaited(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.learners().chain(self.stayers())
    }

    /// The voters that will be left, if the partition is about to shrink.
    pub fn stayers(&self) -> impl Iterator<Item = NodeId> + '_ {
        let shrinking = self.resizing.iter().filter(|it| !it.is_joint && !it.leaving.is_empty());
        shrinking.flat_map(|it| self.replicas.iter().filter(|node| !it.leaving.contains(node))).copied()
    }

    /// Takes the next step of its resize, if it has one and the report on its configuration allows that.
    pub(crate) fn advance_resize(&mut self, report: &MoveReport) {
        let has_caught_up = report.caught_up.is_some() && report.caught_up == self.awaited().next();
        match &mut self.resizing {
            Some(resize) if !resize.is_joint && has_caught_up => {
                resize.is_joint = true;
                self.replicas.extend(&resize.joining);
            }
            // A leader that is to be dropped transfers its leadership first.
            Some(Resize { is_joint: true, leaving, .. }) if !leaving.contains(&report.leader) => {
                self.replicas.retain(|node| !leaving.contains(node));
                self.excused.retain(|node, _| !leaving.contains(node));
                self.resizing = None;
            }
            _ => return,
        }
        self.begin_configuration();
    }

    pub(crate) fn has_sound_resize(&self) -> bool {
        self.resizing.as_ref().is_none_or(|Resize { joining, leaving, is_joint }| {
            let changed = BTreeSet::from_iter(joining.iter().chain(leaving));
            self.moving.is_none()
                && joining.is_empty() != leaving.is_empty()
                && changed.len() == joining.len() + leaving.len()
                && joining.iter().all(|node| self.replicas.contains(node) == *is_joint)
                && leaving.iter().all(|node| self.replicas.contains(node))
                && self.replicas.iter().any(|node| !changed.contains(node))
        })
    }
}
