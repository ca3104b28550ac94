//! Placing a new cluster's replicas so that few pairs of stores share a partition (Cidon et al., 2013).
//!
//! With three replicas, a partition stops if two of its stores fail. The fewer pairs share any partition, the likelier
//! it is that two failures stop nothing. Every store computes this for itself, so the result is part of the format.

use crate::cluster::{ClusterMap, Store};
use crate::{NodeId, PartitionId};
use std::cmp::Reverse;
use std::collections::BTreeMap;

impl ClusterMap {
    /// Places the replicas of a map whose partitions hold nothing yet. It forms as few groups of stores as give every
    /// store an equal share, deals the partitions to those, and leaves the rest to the planner.
    pub fn group_replicas(&mut self) {
        let (stores, copies) = (self.stores.len(), usize::from(self.copies));
        // So few partitions make few pairs anyway, and need all the stores that they can get.
        if usize::from(self.hashed_partitions) < stores {
            return;
        }
        let mut uses = BTreeMap::<NodeId, usize>::new();
        let mut groups = Vec::new();
        while groups.is_empty() || groups.len() * copies % stores != 0 {
            groups.push(self.next_group(&groups, &mut uses));
        }
        for (&PartitionId(id), partition) in &mut self.partitions {
            // The map partition has little to do, so it takes no turn from a work partition.
            let turn = usize::from(id.checked_sub(1).unwrap_or(self.hashed_partitions));
            let (round, group) = (turn / groups.len(), turn % groups.len());
            partition.replicas.clone_from(&groups[group]);
            partition.replicas.rotate_left(round % copies);
        }
        self.arrange();
    }

    fn next_group(&self, earlier: &[Vec<NodeId>], uses: &mut BTreeMap<NodeId, usize>) -> Vec<NodeId> {
        let mut group: Vec<NodeId> = Vec::new();
        for _ in 0..self.copies {
            let rank = |&(node, store): &(&NodeId, &Store)| {
                let others = || group.iter().map(|it| &self.stores[it]);
                let in_zone = others().filter(|it| it.zone == store.zone).count();
                let on_host = others().filter(|it| it.host == store.host).count();
                let is_paired = |other| earlier.iter().any(|it| it.contains(node) && it.contains(other));
                let new_pairs = group.iter().filter(|&it| !is_paired(it)).count();
                // The zone with most stores left goes first, so that the last groups can be spread too.
                let is_left = |(other, it): &(&NodeId, &Store)| {
                    it.zone == store.zone && uses.get(other) <= uses.get(node)
                };
                (
                    in_zone,
                    on_host,
                    uses.get(node).copied(),
                    new_pairs,
                    Reverse(self.stores.iter().filter(is_left).count()),
                )
            };
            let best = self.stores.iter().filter(|(node, _)| !group.contains(node)).min_by_key(rank);
            group.extend(best.map(|(&node, _)| node));
        }
        group.iter().for_each(|&node| *uses.entry(node).or_default() += 1);
        group
    }
}
