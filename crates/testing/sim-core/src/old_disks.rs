//! Disks from any moment, the bootstrap included, in setups [with old disks](crate::Setup::with_old_disks).

use crate::chance::{a_while, pick};
use crate::faults::Fault;
use crate::world::{Disk, Sim, lock};
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;
use tablestack_wire::NodeId;
use tablestack_wire::cluster::FolderId;
use tokio::time::sleep;

/// A bootstrap takes less time than this.
const BOOTSTRAP: Duration = Duration::from_secs(1);

/// Copies of each store's disk, from before its first start on.
#[derive(Default)]
pub struct Archive(Mutex<BTreeMap<NodeId, Vec<Disk>>>);

impl Archive {
    /// The copies are close together at first, so that many are of the bootstrap.
    pub async fn fill(&self, sim: &Sim) {
        if !sim.setup.lanes.concat().contains(&Fault::RollBackWitnessFar) {
            return;
        }
        let random = &mut sim.random();
        while sim.is_stormy() {
            for (&node, store) in &sim.world().stores {
                lock(&self.0).entry(node).or_default().push(store.disk.clone());
            }
            sleep(Duration::from_millis(20) + a_while(random, sim.now().min(4 * BOOTSTRAP))).await;
        }
    }

    /// One of the copies of a store's disk. Early ones are the likelier.
    pub fn any_copy(&self, node: NodeId, random: &mut SmallRng) -> Disk {
        let all = lock(&self.0);
        let Some(copies) = all.get(&node) else { return Disk::default() };
        let among = (copies.len() >> random.random_range(0..5)).max(1);
        pick(random, &copies[..among])
    }
}

/// Some stores lose power at some moment of the bootstrap, which must end all the same.
pub async fn disturb_bootstrap(sim: &Sim) {
    if !sim.setup.disturbed_bootstrap {
        return;
    }
    let random = &mut sim.random();
    sleep(a_while(random, BOOTSTRAP)).await;
    for node in (1..=sim.setup.stores).map(NodeId).filter(|_| random.random()) {
        sim.world().crash(node, false);
        sim.world().restart(node);
    }
}

/// As if their disks were not mounted for a while, and their start scripts still said `--bootstrap`.
pub async fn bootstrap_again(sim: &Sim, nodes: &[NodeId], time: Duration, random: &mut SmallRng) {
    let restart_from = |node, disk| {
        let mut world = sim.world();
        world.crash(node, true);
        let taken_out = std::mem::replace(&mut world.store(node).disk, disk);
        world.restart(node);
        taken_out
    };
    let mut unmounted = Vec::new();
    for &node in nodes {
        let bootstrap = sim.world().store(node).bootstrap_disk(FolderId(random.random()));
        unmounted.push((node, restart_from(node, bootstrap)));
    }
    sleep(time).await;
    unmounted.into_iter().for_each(|(node, disk)| drop(restart_from(node, disk)));
}
