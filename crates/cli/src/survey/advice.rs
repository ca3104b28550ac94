//! A survey in words: what is wrong, and what to do about it.

use super::{Health, PartitionView, RepairState, ReplicaView, Stuck, Survey};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

/// Stores that are started together answer within this time of each other.
const STARTING: Duration = Duration::from_secs(10);

/// Stores that were never bootstrapped cannot be told from stores that have all lost their disks.
const NEVER_BOOTSTRAPPED: &str = "If this cluster has never served: it begins once all its stores run, each on a folder \
    that `tablestack store --bootstrap` has prepared.";

impl Survey {
    pub fn summary(&self) -> String {
        let count = |health| self.partitions.iter().filter(|partition| partition.health == health).count();
        let all = self.partitions.len();
        match self.health {
            Health::Healthy => format!("All {all} partitions have a leader, and all their replicas vote."),
            Health::Degraded if count(Health::Degraded) == 0 => match self.volumes.troubles().join("\n") {
                troubles if troubles.is_empty() => {
                    "the cluster has too few copies of its data; add stores".into()
                }
                troubles => troubles,
            },
            Health::Degraded => {
                let (degraded, advice) = (count(Health::Degraded), self.advice_on_degraded());
                let laggards = self.laggards();
                format!(
                    "{degraded} of {all} partitions serve with a replica that does not vote or is behind; {advice}{laggards}"
                )
            }
            Health::Unavailable if all == 0 => "no store answers; is the cluster up?".into(),
            Health::Unavailable => {
                let repair = self.repair.as_ref().filter(|repair| repair.state != RepairState::Done);
                match (count(Health::Unavailable), repair) {
                    (0, Some(repair)) => repair.to_string(),
                    (0, None) => "the cluster serves nothing until its restore has finished".into(),
                    (leaderless, _) => {
                        format!("{leaderless} of {all} partitions have no leader{}", self.reasons())
                    }
                }
            }
        }
    }

    /// What needs an operator, though every replica may vote.
    pub fn warnings(&self) -> Vec<String> {
        let full = self.nodes.iter().filter_map(|store| {
            let advice = "remove jobs or files, or add stores";
            Some(format!("{} is short of {}, so new work is refused; {advice}", store.node, store.short_of?))
        });
        let declining = self.map.members().filter_map(|(node, store)| {
            let (name, count) = (&store.name, self.map.declined_by(node).len());
            (count > 0).then(|| {
                format!("{name} has no room for a replica of {count} partitions, so those do not move there")
            })
        });
        let lacking = self.map.partitions.values().filter(|it| self.map.lacks_copies(it)).count();
        let (all, copies) = (self.partitions.len(), self.map.copies);
        let few = format!(
            "{lacking} of {all} partitions have fewer than {copies} replicas; they need stores to copy to"
        );
        let set_aside =
            self.set_aside.iter().map(|it| format!("worker {} is set aside: {}", it.worker, it.why));
        let mut subjects = BTreeMap::<_, Vec<&str>>::new();
        self.alerts
            .iter()
            .for_each(|it| subjects.entry((&it.kind, &it.detail)).or_default().push(&it.subject));
        let alerts =
            subjects.iter().map(|((kind, detail), all)| format!("{} ({kind}): {detail}", all.join(", ")));
        let lost = self.partitions.iter().filter_map(PartitionView::warning_of_loss);
        lost.chain(full)
            .chain(declining)
            .chain(set_aside)
            .chain(alerts)
            .chain((lacking > 0).then_some(few))
            .chain(self.outgrown_copies())
            .chain((self.nodes.iter().any(|store| store.format > Some(self.map.format()))).then(|| {
                format!(
                    "the cluster is still in format {}; `tablestack upgrade` ends the upgrade",
                    self.map.format()
                )
            }))
            .collect()
    }

    /// A cluster that began on too few stores for three replicas is unsafe until an operator chooses a number.
    pub fn outgrown_copies(&self) -> Option<String> {
        let (map, stores) = (&self.map, self.map.members().count());
        let was_too_small = map.copies < 3 && usize::from(map.copies) == map.bootstrap_folders.len();
        (was_too_small && stores >= 3 && map.chosen_volume_copies.is_none()).then(|| {
            format!(
                "the cluster has grown to {stores} stores, but each partition has only {} of 3 replicas, so losing one \
                 store stops it; run `tablestack replicas set 3`",
                map.copies
            )
        })
    }

    /// A line for each reason why partitions are stuck.
    fn reasons(&self) -> String {
        let mut reasons = BTreeMap::<_, Vec<_>>::new();
        for partition in &self.partitions {
            if let Some(stuck) = &partition.stuck {
                reasons.entry(stuck).or_default().push(partition.partition_id.to_string());
            }
        }
        let last_resort = |why: &Stuck| match why {
            Stuck::AwaitsStores { .. } => "",
            _ if self.is_starting() => "",
            _ => ". Or see `tablestack node abandon`",
        };
        let lines = reasons
            .iter()
            .map(|(why, ids)| format!("\n  partition {}: {why}{}", ids.join(", "), last_resort(why)));
        lines
            .chain(self.remedy())
            .chain(self.map.bootstrap_folders.is_empty().then(|| format!("\n{NEVER_BOOTSTRAPPED}")))
            .collect()
    }

    /// Whether some store still opens its files, however long that takes, or may be about to answer. Nothing that can
    /// lose data is advised meanwhile.
    fn is_starting(&self) -> bool {
        let any_is = |role| self.partitions.iter().flat_map(|it| &it.replicas).any(|it| it.role == role);
        any_is("starting") || self.longest_uptime < STARTING && any_is("recovering") && any_is("unreachable")
    }

    /// What to do about the stores that partitions wait for, the least harmful first.
    fn remedy(&self) -> Option<String> {
        let awaited = self.partitions.iter().flat_map(|partition| match &partition.stuck {
            Some(Stuck::AwaitsStores { stores, .. }) => &stores[..],
            _ => &[],
        });
        let awaited = Vec::from_iter(BTreeSet::from_iter(awaited.map(String::as_str)));
        let (first, names) = (awaited.first()?, awaited.join(" "));
        if self.is_starting() {
            return Some(
                "\nThe stores have only just started. Start any that is down, and look again shortly".into(),
            );
        }
        let is_alone = |it: &PartitionView| it.replicas.iter().filter(|it| it.role != "learner").count() == 1;
        let then = match self.partitions.iter().any(|it| it.stuck.is_some() && is_alone(it)) {
            true => "so is each partition that had its only replica there, unless you restore a backup",
            false => {
                "start it with an empty folder: that loses nothing, as long as most of each partition's folders \
                 are intact, and no old copies"
            }
        };
        Some(format!(
            "\nStart what is down. If a store's disk is gone, {then}.\
             \nIf its address is gone too, add `[moved]` and below that `{first} = \"HOST:PORT\"` to the end of every \
             store's file, and restart them all.\
             \nOnly if that cannot be done, see `tablestack node abandon {names}`, which can lose data and cancels all jobs"
        ))
    }

    /// A line for each replica that is catching up, and for each trouble with the volumes.
    fn laggards(&self) -> String {
        let replicas =
            self.partitions.iter().flat_map(|it| it.replicas.iter().map(move |replica| (it, replica)));
        let line = |(partition, replica): (&PartitionView, &ReplicaView)| {
            let (id, store, lag) = (partition.partition_id, &replica.node, replica.lag?);
            let doing = match lag {
                0 => "is verifying or fetching the bytes of its files".into(),
                _ => format!("is catching up, and is {lag} entries behind"),
            };
            replica.behind.then(|| format!("\n  partition {id}: {store} {doing}"))
        };
        replicas
            .filter_map(line)
            .chain(self.volumes.troubles().iter().map(|it| format!("\n  {it}")))
            .collect()
    }

    fn advice_on_degraded(&self) -> String {
        let silent = self.nodes.iter().filter(|store| store.error.is_some()).map(|store| store.node.as_str());
        match silent.collect::<Vec<_>>().join(" and ") {
            silent if silent.is_empty() => match self.dead_links().join(", and between ") {
                links if links.is_empty() => "that passes once it has caught up".into(),
                links => {
                    format!("it does not hear its leader. If that lasts, check the network between {links}")
                }
            },
            silent => format!("start {silent} again, or see `tablestack node remove`"),
        }
    }

    /// The pairs of stores of which one leads a partition, and the other's replica has not heard of that.
    fn dead_links(&self) -> Vec<String> {
        let mut pairs = BTreeSet::new();
        for partition in &self.partitions {
            let Some(leader) = &partition.leader else { continue };
            let unaware = partition.replicas.iter().filter(|replica| replica.leaderless);
            pairs.extend(unaware.map(|replica| (leader.min(&replica.node), leader.max(&replica.node))));
        }
        pairs.into_iter().map(|(one, other)| format!("{one} and {other}")).collect()
    }
}

impl fmt::Display for Stuck {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Stuck::LogsLost { stores } => write!(
                out,
                "the logs of {} are missing or damaged, so saved writes may be lost. Bring their folders \
                 back",
                stores.join(" and ")
            ),
            Stuck::Diverged { stores } => write!(
                out,
                "the tables of {} differ from those of their last leader, which has lost its own. Bring \
                 its folder back",
                stores.join(" and ")
            ),
            Stuck::OutOfStep { stores, restored } => {
                write!(out, "the partitions come from different times, so nothing is served. ")?;
                if !restored.is_empty() {
                    write!(out, "The data on {} is older than the rest. ", restored.join(" and "))?;
                }
                write!(out, "Restore the backup again, with all its folders")?;
                if !stores.is_empty() {
                    write!(out, ", and keep {} stopped unless the backup has it", stores.join(" and "))?;
                }
                Ok(())
            }
            Stuck::AwaitsStores { stores, recovering } => {
                write!(out, "it waits for {}", stores.join(" and "))?;
                if !recovering.is_empty() {
                    let recovering = recovering.join(" and ");
                    write!(out, ", without which {recovering} cannot vote after a restart")?;
                }
                Ok(())
            }
        }
    }
}
