//! What a store passes on for others, and what it does not.

use super::Line;
use super::abuse::allow_many_files;
use crate::harness::{Cluster, eventually};
use tablestack_net::{Allowance, ConnectError, Connector, Role};
use tablestack_protocol::admin::Revoke;
use tablestack_protocol::cluster::StoreStatus;
use tablestack_protocol::frames::{Ask, Wait};
use tablestack_protocol::procedure::Invocation;
use tablestack_protocol::{NodeId, PartitionId, Refusal, codec};

#[test]
fn tunnels_lead_only_to_other_stores_lend_no_rights_and_are_bounded_and_revoked() {
    allow_many_files();
    let cluster = Cluster::start(&["--workers=0"]);
    let (rogue, honest) = (cluster.issue(Role::Observer, "rogue"), cluster.issue(Role::Observer, "honest"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let open = |access, to| {
        let connector = Connector::new(access).unwrap();
        let connection = runtime.block_on(connector.connect_through(&rogue.stores[0], NodeId(to)))?;
        Ok::<_, ConnectError>(Line { connection, last_id: 0 })
    };
    assert!(open(&honest, 1).is_err() && open(&honest, 4).is_err());

    // As many as the far store would admit.
    let allowed = Allowance::of(Role::Observer).connections;
    let mut lines: Vec<_> = (0..allowed).map(|_| open(&rogue, 2).unwrap()).collect();
    let status = runtime.block_on(lines[0].ask(Ask::Status { known_map: 0 })).unwrap();
    let status: StoreStatus = codec::decode(&status).unwrap();
    assert_eq!(status.node, NodeId(2));
    let invocation = Invocation::new(None, &Revoke(honest.credential().unwrap()));
    let (partition, (proof, blob)) = (PartitionId::MAP, Default::default());
    let revoked =
        runtime.block_on(lines[0].ask(Ask::Call { partition, can_wait: Wait::No, proof, invocation, blob }));
    assert!(matches!(revoked, Err(Refusal::Forbidden { .. })));

    assert!(matches!(open(&rogue, 3), Err(ConnectError::Refused(Refusal::Full(_)))));
    assert!(open(&honest, 3).is_ok());
    lines.pop();
    eventually("a closed tunnel's place is free", || open(&rogue, 3).is_ok());

    // So that it is the first store that ends them.
    cluster.pause("store-2");
    cluster.run(&["credentials", "revoke", "rogue"]).ok();
    lines.iter_mut().for_each(|line| assert!(runtime.block_on(line.ends())));
    assert!(matches!(open(&rogue, 3), Err(ConnectError::Refused(Refusal::Revoked(_)))));
    cluster.resume("store-2");
}
