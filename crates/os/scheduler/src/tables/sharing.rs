//! How the partition's jobs stand in the whole cluster, as the map partition has said.

use super::part::Part;
use super::queue::Footprint;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::collections::BTreeMap;
use tablestack_jobs::{Party, Standing, Standings};
use tablestack_protocol::jobs::Owner;
use tablestack_protocol::{JobId, Name};
use tablestack_tables::Tables;

/// No worker is moved for a smaller difference between two parties.
const MARGIN_MS: u64 = 300;

/// How the partition's jobs stand in the whole cluster.
#[derive(Clone, Default, Tables)]
#[variables(name = "sharing")]
pub(crate) struct Sharing {
    /// Partition 0's latest answer: who is ahead, and how many slots each team with a ceiling may hold here.
    pub standings: Standings,
    /// The tick of the latest report of the jobs' slots.
    pub reported_at: u64,
    /// Whether that report has yet to be answered.
    pub is_unanswered: bool,
    /// Whether it named any job.
    pub has_named_jobs: bool,
    /// The busy slots of each job at each tick since, added up.
    pub slot_ticks: BTreeMap<JobId, u64>,
    /// For each team with a ceiling, and each footprint that may fit no worker: how long its tasks have left their allowance unused.
    #[since(15)]
    pub stalls: BTreeMap<(Name, Footprint), Stall>,
    /// What the teams with ceilings held or asked for in the latest report, but for tasks that have found no worker.
    #[since(15)]
    pub usable_slots: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stall {
    /// A checksum of the first tasks, which changes when one starts.
    pub heads: u32,
    /// Whether it has changed since they first waited, or last rested.
    pub has_started: bool,
    /// At how many reports since then the team has had room for one.
    pub reports: u32,
    /// The tick until which they ask only for what nobody else wants.
    pub rests_until: Option<u64>,
}

/// A job, and how far its team, its owner and the job itself are ahead of their rivals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobStanding {
    team: Name,
    owner: Owner,
    pub job: JobId,
    pub ahead_ms: [u64; 3],
}

impl Sharing {
    pub fn of(&self, party: &Party) -> Standing {
        self.standings.parties.get(party).copied().unwrap_or_default()
    }

    /// `None` means that no job here has a rival, or that the map partition is not heard.
    pub fn of_job(&self, job: JobId, part: &Part) -> Option<JobStanding> {
        (!self.standings.parties.is_empty()).then(|| {
            let (team, owner) = (part.steering.team.clone(), part.owner);
            let parties = [Party::Team(team.clone()), Party::Owner(owner), Party::Job(job)];
            JobStanding { team, owner, job, ahead_ms: parties.map(|party| self.of(&party).ahead_ms) }
        })
    }

    /// Whether the map partition must still be told that the jobs here have ended.
    pub fn owes_report(&self) -> bool {
        self.has_named_jobs || !self.standings.allowances.is_empty()
    }
}

impl JobStanding {
    pub fn has_team_behind(&self, other: &JobStanding) -> bool {
        self.team != other.team && JobStanding::compare(Some(self), Some(other)).is_lt()
    }

    /// `Less` means that the first job is clearly behind the second. Jobs of two teams stand as their teams do, and so on.
    pub fn compare(first: Option<&JobStanding>, second: Option<&JobStanding>) -> Ordering {
        let Some((first, second)) = first.zip(second) else { return Ordering::Equal };
        let level = if first.team != second.team { 0 } else { 1 + usize::from(first.owner == second.owner) };
        let (ours, theirs) = (first.ahead_ms[level], second.ahead_ms[level]);
        if first.job != second.job && ours.abs_diff(theirs) > MARGIN_MS {
            ours.cmp(&theirs)
        } else {
            Ordering::Equal
        }
    }
}
