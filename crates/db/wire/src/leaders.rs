//! Evening out the preferred leaders, from format 14 on.
//!
//! A leader costs its store several times what a follower does, and the store that leads most sets a job's rate. It may
//! share no partition with one that leads few, so leaderships are passed along a chain of stores: an *alternating path*,
//! as in Harvey et al., "Semi-Matchings for Bipartite Graphs and Load Balancing" (2003). When none is left, no choice of
//! leaders is more even.

use crate::cluster::{ClusterMap, PartitionKind};
use crate::placement::Sort;
use crate::{NodeId, PartitionId};
use std::collections::{BTreeMap, VecDeque};

/// The partitions of one sort that each store is to lead.
type Led = BTreeMap<NodeId, Vec<PartitionId>>;

impl ClusterMap {
    /// Passes one leadership on, if that evens them out or relieves a store that is to have none.
    pub(crate) fn level_leaders(&mut self) -> bool {
        let mut sorts = BTreeMap::<_, Led>::new();
        for (&id, it) in &self.partitions {
            // The map partition has little to do, so it takes no work partition's place.
            let sort = (it.kind == PartitionKind::Map, Sort::of(id, it, self.most_in_use()));
            sorts.entry(sort).or_default().entry(it.destination()[0]).or_default().push(id);
        }
        let path = sorts.values().find_map(|led| led.keys().find_map(|&from| self.path_from(from, led)));
        for &(id, rank) in path.iter().flatten() {
            self.partitions.entry(id).and_modify(|it| it.replicas.swap(0, rank));
        }
        path.is_some()
    }

    /// The shortest path to a store that leads at least two fewer. Each step is a partition and its new leader's rank.
    fn path_from(&self, from: NodeId, led: &Led) -> Option<Vec<(PartitionId, usize)>> {
        let of = |node| led.get(&node).map_or(&[][..], Vec::as_slice);
        let most = if self.takes_replicas(from) { of(from).len().checked_sub(2)? } else { usize::MAX };
        let (mut paths, mut queue) = (BTreeMap::from([(from, Vec::new())]), VecDeque::from([from]));
        while let Some(giver) = queue.pop_front() {
            for &id in of(giver).iter().filter(|id| !self.partitions[id].is_changing()) {
                for (rank, &taker) in self.partitions[&id].replicas.iter().enumerate() {
                    if paths.contains_key(&taker) || !self.takes_replicas(taker) {
                        continue;
                    }
                    let path = [&paths[&giver][..], &[(id, rank)]].concat();
                    if of(taker).len() <= most {
                        return Some(path);
                    }
                    paths.insert(taker, path);
                    queue.push_back(taker);
                }
            }
        }
        None
    }
}
