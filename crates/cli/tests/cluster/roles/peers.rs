//! Whom a store takes for its peer.

use super::{Line, block_on};
use crate::harness::{Cluster, eventually};
use tablestack_net::{Role, Service};
use tablestack_protocol::content::Address;
use tablestack_protocol::frames::{Ask, Request};
use tablestack_protocol::{NodeId, PartitionId, Stamp};

/// The purpose, in a store's greeting, that offers a checkpoint.
const CATCH_UP: u8 = 1;
/// The purpose, in a store's greeting, after which requests may follow.
const FETCH: u8 = 2;

#[test]
fn a_store_hangs_up_on_one_that_runs_another_application() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let access = cluster.issue(Role::Store, "peer");
    let is_turned_away = |application: &str| {
        block_on(async {
            let mut line = Line::open(&access, Service::Replication).await.unwrap();
            let writer = &mut line.connection.writer;
            writer.push(&(NodeId(2), NodeId(1), application, FETCH)).unwrap();
            let status = Request { id: 1, stamp: Stamp::default(), ask: Ask::Status { known_map: 0 } };
            writer.send(&status).await.unwrap();
            line.ends().await
        })
    };
    assert!(!is_turned_away("tablestack"));
    assert!(is_turned_away("bank"));
}

#[test]
fn revoking_a_store_ends_the_checkpoint_that_it_is_sending() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let access = cluster.issue(Role::Store, "thief");
    block_on(async {
        let mut line = Line::open(&access, Service::Replication).await.unwrap();
        let (mark, page_bytes) = ((PartitionId(1), 1_000_u64, 1_u64, Address::default()), 0_u64);
        let hello = (NodeId(2), NodeId(1), "tablestack", CATCH_UP, mark, page_bytes);
        line.connection.writer.send(&hello).await.unwrap();
        assert!(!line.ends().await, "it asks for the pages");
        cluster.run(&["credentials", "revoke", "thief"]).ok();
        assert!(line.ends().await);
    });
    // A transfer that only stalls ends too, in time.
    let said = "cannot receive a checkpoint from store 2";
    eventually("it says why", || cluster.log("store-1").contains(said));
    let log = cluster.log("store-1");
    assert!(log.lines().any(|line| line.contains(said) && line.contains("has been revoked")), "{log}");
}
