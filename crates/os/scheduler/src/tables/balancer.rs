//! The workers that partitions want of each other.

use super::referrals::{Need, Question, SearchId};
use super::sharing::JobStanding;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use tablestack_protocol::resources::Needs;
use tablestack_protocol::{Format, PartitionId, Since};
use tablestack_tables::Row;

/// A want that has not been repeated for this many ticks is void.
pub(crate) const WANT_TICKS: u64 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Want {
    /// The fewest slots that a worker must have to be of use.
    pub(crate) width: u32,
    pub(crate) slots: u64,
    /// The total slots of the useful workers that the asker already has.
    pub(crate) has: u64,
    pub(crate) priority: i8,
    /// The free slots that the asker has gathered for each of these tasks, on workers that it keeps for them.
    pub(crate) gathered: u32,
    /// Whether it is for more workers to keep for a wide task that is overdue. That goes before others of its priority.
    pub(crate) is_overdue: bool,
    /// Set if the want is for a search: for tasks that must avoid some nodes.
    pub(crate) search: Option<Box<(SearchId, Need)>>,
    /// Present while that search holds an inquiry.
    pub(crate) question: Option<Box<Question>>,
    /// What each of the tasks needs beside slots.
    #[serde(with = "Since::<12>")]
    pub(crate) needs: Needs,
    /// If they have needs: for how many ticks the first of them has had a claim.
    #[serde(with = "Since::<12>")]
    pub(crate) waited: u64,
    /// Whether the asker has only long backlogs, with wide tasks in them. Those can wait for a longer turn.
    #[serde(with = "Since::<12>")]
    pub(crate) is_patient: bool,
    /// The least served of the jobs that it is for, if that has rivals.
    #[serde(with = "Since::<14>")]
    pub(crate) standing: Option<Box<JobStanding>>,
    /// Whether it is for what is left of a team's allowance. It is asked for beside the partition's other wants.
    #[serde(with = "Since::<15>")]
    pub(crate) is_for_allowance: bool,
}

impl Want {
    pub(crate) fn search(&self) -> Option<&(SearchId, Need)> {
        self.search.as_deref()
    }
}

#[derive(Clone, Default, Serialize, Deserialize, Row)]
pub(crate) struct Balancer {
    /// The workers that other partitions want, by priority, and then in the order that they first asked.
    pub(crate) requests: Vec<Request>,
    /// The partitions that it last asked for workers.
    pub(crate) asked: Vec<PartitionId>,
    /// The width of the tasks for which it then had no worker at all.
    pub(crate) lacked: Option<u32>,
    /// A checksum of the kinds of tasks that it then asked for, if some of them had needs.
    #[serde(with = "Since::<12>")]
    pub(crate) asked_kinds: Option<u32>,
    /// Where its round of the other partitions goes on.
    pub(crate) next_to_ask: usize,
    /// The last tick at which it lacked slots.
    pub(crate) short_at: Option<u64>,
    /// The tick from which it takes it that no other partition has idle slots for its backlog.
    pub(crate) reserves_from: u64,
    /// How many leases it granted in the last whole tick.
    #[serde(with = "Since::<15>")]
    pub(crate) turnover: u64,
    /// How many it has granted since.
    #[serde(with = "Since::<15>")]
    pub(crate) granted_in_tick: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) from: PartitionId,
    pub(crate) want: Want,
    pub(crate) heard: u64,
    /// The tick since which the asker has had no worker, if it has none.
    #[serde(with = "Since::<14>")]
    pub(crate) bare_since: Option<u64>,
}

impl Request {
    pub(crate) fn is_live(&self, ticks: u64) -> bool {
        ticks - self.heard < WANT_TICKS
    }

    /// Whether it is for tasks that go before those of this priority, and could run on any node.
    pub(crate) fn outranks(&self, priority: i8, has_claim: bool) -> bool {
        (self.want.priority, self.want.is_overdue) > (priority, has_claim)
            && self.want.search.is_none()
            && self.want.needs.is_empty()
    }
}

impl Balancer {
    /// How many tasks the partition's own workers will take, at their present pace, in the time for which a want lasts.
    pub(crate) fn horizon(&self) -> u64 {
        WANT_TICKS * self.turnover
    }

    pub fn note(&mut self, from: PartitionId, wants: Vec<Want>, heard: u64, format: Format) {
        let position =
            self.requests.iter().position(|request| request.from == from).unwrap_or(self.requests.len());
        let earlier = self.requests.iter().filter(|request| request.from == from);
        let since = earlier.filter_map(|request| request.bare_since).min().unwrap_or(heard);
        self.requests.retain(|request| request.from != from);
        let request = |want: Want| {
            let bare_since = (want.has == 0 && format.has::<14>()).then_some(since);
            Request { from, want, heard, bare_since }
        };
        self.requests.splice(position..position, wants.into_iter().map(request));
        self.requests.sort_by_key(|request| Reverse(request.want.priority));
    }
}
