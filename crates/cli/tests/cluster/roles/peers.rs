//! Whom a store takes for its peer.

use super::{Line, block_on};
use crate::harness::Cluster;
use tablestack_net::{Role, Service};
use tablestack_protocol::frames::{Ask, Request};
use tablestack_protocol::{NodeId, Stamp};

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
