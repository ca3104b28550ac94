//! Which of its partitions a job uses.
//!
//! Each partition logs its own entries and sends its own batches, and keeps a part of the job. So a job that is small or
//! slow costs the stores about half as much on a few partitions as on all. The choice is pinned with each block.
//!
//! A job is known to be slow only if something other than the stores limits it: its `--rate`, or its workers, as is seen or as
//! [its lines tell](super::ceiling). Workers are shared out by partition, so a large job also uses all partitions while it has
//! to compete with another.

use std::collections::BTreeMap;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::jobs::{Job, Positions};

/// Half of what a partition does with ease. So one that is the limit has its job spread further.
const TASKS_A_SECOND: u64 = 7_500;
/// A task counts as one for every so many bytes of its line, since a longer line has more files and messages.
const TASK_BYTES: u64 = 400;
/// A small job gets one partition for so many tasks.
const TASKS_A_PARTITION: u64 = 8;
const FEWEST: usize = 3;
/// Too little would be gained with only so many partitions.
const ALWAYS_USED: usize = 4;

/// What the stages of a submission tell each other, beside the blocks.
#[derive(Clone, Default)]
pub(super) struct Outlook {
    /// The partitions that are behind.
    pub spared: Positions,
    /// How many tasks a second the job will reach, if that is known.
    pub rate: Option<u64>,
    /// Whether another job competes for its workers.
    pub has_rival: bool,
    /// The partitions that the last pinned block uses. An empty list stands for all.
    pub used: Positions,
}

impl Outlook {
    pub fn uses(&self, position: u16) -> bool {
        self.used.is_empty() || self.used.contains(&position)
    }
}

pub(super) struct Breadth {
    /// All the job's partitions. Any first few of them are spread evenly over their leaders.
    order: Positions,
    leaders: usize,
}

impl Breadth {
    pub fn new(job: &Job, map: &ClusterMap) -> Breadth {
        let leader = |id| map.partitions.get(id).and_then(|partition| partition.replicas.first());
        Breadth::with_leaders(&Vec::from_iter(job.partitions.iter().map(leader)), job.id.0 as usize)
    }

    fn with_leaders(leaders: &[impl Ord], rotation: usize) -> Breadth {
        let mut order = Vec::from_iter(0..leaders.len() as u16);
        order.rotate_left(rotation % leaders.len().max(1));
        // Each leader's first partition comes before any leader's second.
        let mut counts = BTreeMap::new();
        let rank = |position: u16| {
            (
                *counts.entry(&leaders[usize::from(position)]).and_modify(|count| *count += 1).or_insert(0),
                position,
            )
        };
        let mut ranked = Vec::from_iter(order.into_iter().map(rank));
        ranked.sort_by_key(|&(rank, _)| rank);
        Breadth { order: ranked.into_iter().map(|(_, position)| position).collect(), leaders: counts.len() }
    }

    pub fn could_narrow(&self, used: &Positions) -> bool {
        (if used.is_empty() { self.order.len() } else { used.len() }) > ALWAYS_USED
    }

    /// The partitions for a job with lines of about `line_bytes`, as far as its size and its rate are known.
    pub fn choose(&self, tasks: Option<u64>, rate: Option<u64>, line_bytes: u64) -> Positions {
        let needed = |tasks: u64, each: u64| {
            tasks.saturating_mul(line_bytes.max(TASK_BYTES)).div_ceil(each * TASK_BYTES) as usize
        };
        let by_size = tasks.map(|tasks| needed(tasks, TASKS_A_PARTITION));
        // A slow job can still be large, so all stores share its rows and its bytes.
        let by_rate = rate.map(|rate| needed(rate.max(1), TASKS_A_SECOND).next_multiple_of(self.leaders));
        match by_size.into_iter().chain(by_rate).min().map(|count| count.max(FEWEST)) {
            Some(count) if count.max(ALWAYS_USED) < self.order.len() => self.order[..count].to_vec(),
            _ => Positions::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_gets_partitions_by_its_size_and_its_rate_from_each_leader_in_turn() {
        let breadth = Breadth::with_leaders(b"aaaaaabbbbbccccc", 1);
        assert_eq!(breadth.choose(Some(20), None, 30), [1, 6, 11]);
        assert_eq!(breadth.choose(None, Some(30_000), 400), [1, 6, 11, 2, 7, 12]);
        assert_eq!(breadth.choose(Some(1 << 30), Some(3_000), 4_000).len(), 6);
        for (tasks, rate) in [(None, None), (Some(1_000), None), (None, Some(150_000))] {
            assert!(breadth.choose(tasks, rate, 400).is_empty());
        }
    }
}
