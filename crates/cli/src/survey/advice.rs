//! A survey in words: what is wrong, and what to do about it.

use super::{Health, PartitionView, Stuck, Survey};
use std::collections::BTreeMap;
use std::fmt;

/// Stores that were never founded cannot be told from stores that have all lost their disks.
const NEVER_FOUNDED: &str = "If this cluster has never served, its stores were not founded: stop them, empty their \
    folders, and run `tablestack store --found` once for each.";

impl Survey {
    pub fn summary(&self) -> String {
        let count = |health| self.partitions.iter().filter(|partition| partition.health == health).count();
        let all = self.partitions.len();
        match self.health {
            Health::Healthy => format!("All {all} partitions have a leader, and all their replicas vote."),
            Health::Degraded => {
                let (degraded, advice) = (count(Health::Degraded), self.advice_on_degraded());
                format!("{degraded} of {all} partitions serve with a replica that does not vote; {advice}")
            }
            Health::Unavailable if all == 0 => "no store answers; is the cluster up?".into(),
            Health::Unavailable => {
                format!("{} of {all} partitions have no leader{}", count(Health::Unavailable), self.reasons())
            }
        }
    }

    /// What needs an operator, though every replica may vote.
    pub fn warnings(&self) -> Vec<String> {
        let full = self.nodes.iter().filter_map(|store| {
            let advice = "remove jobs or files, or add stores";
            Some(format!("{} is short of {}, so new work is refused; {advice}", store.node, store.short_of?))
        });
        let lacking = self.map.partitions.values().filter(|it| self.map.lacks_copies(it)).count();
        let (all, copies) = (self.partitions.len(), self.map.copies);
        let few = format!(
            "{lacking} of {all} partitions have fewer than {copies} replicas; they need stores to copy to"
        );
        full.chain((lacking > 0).then_some(few)).collect()
    }

    /// A line for each reason why partitions are stuck.
    fn reasons(&self) -> String {
        let mut reasons = BTreeMap::<_, Vec<_>>::new();
        for partition in &self.partitions {
            if let Some(stuck) = &partition.stuck {
                reasons.entry(stuck).or_default().push(partition.partition_id.to_string());
            }
        }
        let lines = reasons.iter().map(|(why, ids)| format!("\n  partition {}: {why}", ids.join(", ")));
        let is_blank = |it: &PartitionView| it.term == 0 && matches!(it.stuck, Some(Stuck::LogsLost { .. }));
        lines.chain(self.partitions.iter().all(is_blank).then(|| format!("\n{NEVER_FOUNDED}"))).collect()
    }

    fn advice_on_degraded(&self) -> String {
        let silent = self.nodes.iter().filter(|store| store.error.is_some()).map(|store| store.node.as_str());
        match silent.collect::<Vec<_>>().join(" and ") {
            silent if silent.is_empty() => "that passes once it has caught up".into(),
            silent => format!("start {silent} again, or see `tablestack node remove`"),
        }
    }
}

impl fmt::Display for Stuck {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Stuck::LogsLost { stores } => write!(
                out,
                "the logs of {} are missing or damaged, so saved writes may be lost. Bring their folders \
                 back, or see `tablestack node abandon`",
                stores.join(" and ")
            ),
            Stuck::Diverged { stores } => write!(
                out,
                "the tables of {} differ from those of their last leader, which has lost its own. Bring \
                 its folder back, or see `tablestack node abandon`",
                stores.join(" and ")
            ),
            Stuck::AwaitsStores { stores, rejoining } => {
                write!(out, "it waits for {}", stores.join(" and "))?;
                if !rejoining.is_empty() {
                    let rejoining = rejoining.join(" and ");
                    write!(out, ", without which {rejoining} cannot vote after a restart")?;
                }
                write!(out, ". Start what is down, or see `tablestack node abandon {}`", stores.join(" "))
            }
        }
    }
}
