//! What the map says of a store follows from its answers to the roll call.

use crate::cluster::{Cluster, Store, seconds};
use crate::{A, B, C, D, E};
use tablestack_protocol::admin::AddStore;
use tablestack_protocol::cluster::{self, Health};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_replica::Config;

impl Cluster {
    /// Its dead stores are soon replaced.
    fn with_a_spare_store() -> Cluster {
        let mut cluster = Cluster::with(3, Config { dead_after: seconds(5.0), ..Config::default() });
        cluster.save(A, "kept");
        cluster.add(D);
        cluster
    }

    fn add(&mut self, node: NodeId) {
        self.stores.insert(node, Store::default());
        self.administer(AddStore(cluster::Store::new(node, &format!("host:1{node}"), "")));
        self.run(seconds(0.1));
        self.store(node).map = Some(self.newest_map().clone().into());
        self.restart(node);
    }
}

#[test]
fn a_store_that_can_send_but_not_receive_holds_up_no_repair() {
    let mut cluster = Cluster::with_a_spare_store();
    cluster.cuts.extend([A, B, C, E].map(|node| (node, D)));
    cluster.add(E);
    cluster.kill(C);
    cluster.await_drained(C);
    assert_eq!(cluster.words(), ["kept"]);
    cluster.heal();
    cluster.run_until(|cluster| cluster.newest_map().stores[&D].health == Health::Up);
}

#[test]
fn the_replicas_of_a_store_whose_disk_hangs_are_rebuilt() {
    let mut cluster = Cluster::with_a_spare_store();
    cluster.run(seconds(5.0));
    cluster.store(A).stalled = true;
    cluster.run_until(|cluster| cluster.stores[&A].replica_thread.as_ref().unwrap().disk_hangs());
    cluster.replica_thread(A).set_disk_hangs(true);
    cluster.await_drained(A);
    cluster.kill(A);
    assert_eq!(cluster.words(), ["kept"]);
}

#[test]
fn an_edited_address_makes_a_new_version_of_the_map_and_no_replica_differ() {
    let mut cluster = Cluster::unborn(3, Config::default());
    cluster.start_all_bootstrap();
    cluster.converge();
    let version = cluster.newest_map().version;
    cluster.map.stores.get_mut(&B).unwrap().address = "elsewhere:1".into();
    // It has no checkpoint yet, and so begins its tables anew.
    cluster.restart(B);
    cluster.run_until(|cluster| {
        let stored = cluster.database(A, PartitionId::MAP).1.map();
        stored.stores[&B].address == "elsewhere:1" && stored.version > version
    });
    cluster.converge();
}
