//! Bootstrap: how a new cluster begins.
//!
//! An empty disk must not vote, and a new cluster has only empty disks. Nothing on a disk can tell a new cluster from a
//! lost disk, since any disk may be a copy. So a bootstrap replica starts like any other that has no log: recovering,
//! and [incomplete](crate::recovery). Its log only carries the random id of its *bootstrap folder*.
//!
//! The first replica of the map partition asks *every* replica of every partition for that id, and only
//! one that has never caught up still has it. If all answer, no disk of the cluster holds anything. The
//! ids then go into the second version of the map, which spreads like any other. That is the bootstrap.
//!
//! The replicas then recover as after a power cut, with one allowance: while no replica of a partition has an entry,
//! one whose folder the map names has lost nothing. A folder that is bootstrapped a second time has another id, so it
//! counts as a lost disk. So does a copy of the first folder, as soon as any replica has an entry.

use crate::context::Context;
use crate::peer::Says;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tablestack_wire::cluster::{ClusterMap, FolderId};
use tablestack_wire::{NodeId, PartitionId};

/// The replicas that have told the bootstrapping store that they are new, and their stores' folder ids.
#[derive(Default)]
pub(crate) struct Census {
    replicas: BTreeSet<(PartitionId, NodeId)>,
    folders: BTreeMap<NodeId, FolderId>,
}

impl Census {
    pub fn hear(&mut self, from: NodeId, partition: PartitionId, folder: FolderId) {
        self.replicas.insert((partition, from));
        self.folders.insert(from, folder);
    }

    /// Asks the replicas that have not answered, or else sends the bootstrapped map until this store has kept it.
    pub fn poll(&self, cx: &mut Context) {
        let is_initial_store = cx.replicas(PartitionId::MAP).first() == Some(&cx.node);
        if !is_initial_store || cx.map.version > cx.bootstrap.version {
            return;
        }
        let map = cx.bootstrap.clone();
        let all = map.partitions.iter().flat_map(|(&id, it)| it.replicas.iter().map(move |&node| (id, node)));
        let missing: Vec<_> = all.filter(|replica| !self.replicas.contains(replica)).collect();
        if missing.is_empty() {
            return self.announce(cx, &map);
        }
        let incarnation = cx.incarnation(PartitionId::MAP);
        for (partition, node) in missing {
            cx.send(node, partition, Says::Census { incarnation });
        }
    }

    fn announce(&self, cx: &mut Context, bootstrap: &ClusterMap) {
        let (version, bootstrap_folders) = (bootstrap.version + 1, self.folders.clone());
        let mut bootstrapped = ClusterMap { version, bootstrap_folders, ..bootstrap.clone() };
        bootstrapped.raise(cx.config.first_format);
        let bootstrapped = Arc::new(bootstrapped);
        for (node, _) in bootstrapped.members() {
            cx.send(node, PartitionId::MAP, Says::Map(bootstrapped.clone()));
        }
    }
}
