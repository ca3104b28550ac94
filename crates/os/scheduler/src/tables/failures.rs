//! Where a task has failed, and who is blamed for that so far.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::limits::MAX_OPINIONS;
use tablestack_protocol::{Name, Time, WorkerId};

/// A task gets no third opinion once its unclear failures have taken this long in all. Otherwise a slow task that
/// always fails would run on node after node.
const TIME_FOR_OPINIONS: Duration = Duration::from_secs(10);

/// Where a task has failed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Failures {
    /// The last failure on each node, oldest first, and at most [`MAX_OPINIONS`].
    pub(crate) on_nodes: Vec<Failure>,
    /// Whether its next attempt keeps off those nodes.
    pub(crate) goes_elsewhere: bool,
    /// The task has had all its second opinions, so it is blamed for any further unclear failure.
    pub(crate) is_own_fault: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub worker: WorkerId,
    /// The worker's node. Failures are counted by node, since the workers of one process share their faults.
    pub node: Name,
    pub at: Time,
    pub(crate) took: Duration,
    pub blame: Blame,
    pub error: Name,
}

impl Failures {
    pub(crate) fn awaits_opinion(&self) -> bool {
        self.goes_elsewhere && self.on_nodes.last().is_some_and(|last| last.blame == Blame::Unclear)
    }

    pub(crate) fn was_out_of_reach(&self) -> bool {
        self.on_nodes.iter().any(|failure| failure.blame == Blame::Reach)
    }

    /// The nodes that the next attempt avoids, sorted. A node that blamed the task can still give a second opinion.
    pub(crate) fn nodes_to_avoid(&self) -> Vec<Name> {
        let avoided = self.on_nodes.iter().filter(|it| it.blame == Blame::Unclear || !self.awaits_opinion());
        let mut nodes: Vec<_> = avoided.map(|failure| failure.node.clone()).collect();
        nodes.sort_unstable();
        nodes
    }

    /// Adds a failure, and returns who is blamed for it for now.
    pub(crate) fn add(&mut self, mut failure: Failure) -> Blame {
        self.on_nodes.retain(|other| other.node != failure.node);
        // A node that could not reach the holders has given no opinion.
        self.on_nodes.retain(|other| other.blame != Blame::Reach || failure.blame == Blame::Reach);
        self.on_nodes.truncate(MAX_OPINIONS - 1);
        if failure.blame == Blame::Unclear {
            self.is_own_fault |= self.is_last_opinion(&failure);
            failure.blame = if self.is_own_fault { Blame::Task } else { Blame::Unclear };
        }
        let blame = failure.blame;
        self.on_nodes.push(failure);
        self.goes_elsewhere = true;
        blame
    }

    fn is_last_opinion(&self, latest: &Failure) -> bool {
        let earlier = || self.on_nodes.iter().filter(|failure| failure.blame == Blame::Unclear);
        let took = earlier().map(|failure| failure.took).sum::<Duration>() + latest.took;
        self.on_nodes.len() + 1 == MAX_OPINIONS || earlier().count() > 0 && took >= TIME_FOR_OPINIONS
    }
}
