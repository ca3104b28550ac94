//! The workers that are here, or were lately.
//!
//! A worker's row outlives its grants, so that a late repeat of an opening is not taken for a new stay. When
//! the row is forgotten, one *horizon* does that for all who have gone.

use super::{Scheduler, roster};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::{GrantId, Time, WorkerId};

const REMEMBER_VISITORS: Duration = Duration::from_secs(600);

/// A worker as this partition last saw it. Of all partitions' rows, the one with the latest stay is true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Visitor {
    pub worker: Worker,
    pub stay: u64,
    /// When that stay began, by the worker's account.
    pub since: Time,
    pub presence: Presence,
    /// When it last opened or closed a grant here.
    pub seen_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// Here, or sent on to another partition.
    Active,
    Left,
    Lost,
}

impl Scheduler {
    /// Whether a stay that began `at` that time may have been opened here before.
    pub(super) fn has_seen(&self, id: GrantId, at: Time) -> bool {
        match self.visitors.get(&id.worker) {
            Some(visitor) => id.stay <= visitor.stay,
            None => at < self.visitor_horizon || (at == self.visitor_horizon && at.0 > 0),
        }
    }

    /// A worker that has come again since this stay is still active.
    pub(super) fn note_presence(&mut self, id: GrantId, presence: Presence) {
        if let Some(visitor) = self.visitors.get_mut(&id.worker).filter(|visitor| visitor.stay == id.stay) {
            visitor.presence = presence;
        }
    }

    pub fn visitors_named<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (WorkerId, &'a Visitor)> {
        roster::named(&self.visitor_names, name).filter_map(|id| Some((id, self.visitors.get(&id)?)))
    }

    pub(super) fn welcome(&mut self, id: WorkerId, visitor: Visitor) {
        let name = visitor.worker.name.clone();
        let earlier = self.visitors.insert(id, visitor).map(|earlier| earlier.worker.name);
        if earlier.as_ref() != Some(&name) {
            if let Some(earlier) = earlier {
                self.visitor_names.remove(&(earlier, id));
            }
            self.visitor_names.insert((name, id), ());
        }
    }

    pub(super) fn forget_visitors(&mut self, now: Time) {
        let has_grant = |worker| self.grants_of(worker).next().is_some();
        let gone = self
            .visitors
            .iter()
            .filter(|(id, visitor)| now.since(visitor.seen_at) > REMEMBER_VISITORS && !has_grant(*id));
        for (id, Visitor { worker, since, .. }) in gone.cloned().collect::<Vec<_>>() {
            self.visitors.remove(&id);
            self.visitor_names.remove(&(worker.name, id));
            self.visitor_horizon = self.visitor_horizon.max(since);
        }
    }
}
