//! Jobs that have no tasks here.
//!
//! A job is announced to all its partitions, and a small one uses few of them. So until a partition gets a row
//! of the job, it keeps only an [`EmptyPart`], which is one small row. Whatever changes the job there makes a
//! whole [`Part`] of that, which shrinks again if it is still empty once it has reported.

use super::growth::Growth;
use super::part::Part;
use serde::{Deserialize, Serialize};
use tablestack_jobs::Tally;
use tablestack_protocol::growing::JobKey;
use tablestack_protocol::jobs::{JobState, Owner};
use tablestack_protocol::steering::Steering;
use tablestack_protocol::{PartitionId, Since};
use tablestack_tables::Row;

#[derive(Clone, Default, Serialize, Deserialize, Row)]
pub struct EmptyPart {
    /// How the job ended, if it was stopped.
    stopped: Option<JobState>,
    /// How many retries of the job the partition has heard of.
    round: u32,
    /// A growing job's partitions, its masked key, and its tally of additions.
    growth: Option<Box<(Vec<PartitionId>, JobKey, Tally)>>,
    /// The credential that opened the job.
    pub(crate) owner: Owner,
    /// Whether the job reuses outputs.
    #[serde(with = "Since::<12>")]
    reuses: bool,
    /// The job's team, whether it is paused, and the priority that it was given while it ran.
    #[serde(with = "Since::<14>")]
    steering: Steering,
    /// Whether it has been cancelled in a way that a retry can undo.
    #[serde(with = "Since::<14>")]
    may_reopen: bool,
}

impl From<EmptyPart> for Part {
    fn from(EmptyPart { stopped, round, growth, owner, reuses, steering, may_reopen }: EmptyPart) -> Part {
        let mut part = Part { stopped, round, owner, reuses, steering, may_reopen, ..Part::default() };
        if let Some((homes, key, tally)) = growth.map(|growth| *growth) {
            part.growth = Growth { homes, key, tally, ..Growth::default() };
        }
        part
    }
}

impl EmptyPart {
    pub(crate) fn of(
        &Part { stopped, round, owner, reuses, may_reopen, ref growth, ref steering, .. }: &Part,
    ) -> EmptyPart {
        // The other fields matter only where the job has tasks.
        let Growth {
            homes,
            key,
            tally,
            jammed: _,
            held_back: _,
            numbers: _,
            values: _,
            endings: _,
            identities: _,
            versions: _,
            offers: _,
            spawners: _,
            added_bytes: _,
            outgrew_disk_at: _,
            ran_away_in: _,
        } = growth;
        let growth = growth.is_in_use().then(|| Box::new((homes.clone(), *key, tally.clone())));
        EmptyPart { stopped, round, growth, owner, reuses, steering: steering.clone(), may_reopen }
    }
}
