//! The blocks of a large file, whose link and whose deletion reach a bulk partition on different streams.

use crate::scenario::Scenario;
use tablestack_engine::Database;
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{BeginUpload, NewContent, PutBlock};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::{NodeId, PartitionId, codec};

const MAKER: usize = 1;
const DELETER: usize = 2;
const BULK: usize = 3;

/// The work partitions lend each other the names that it needs.
fn transact(scenario: &mut Scenario, at: usize, op: FileOp) {
    let _parked = scenario.call(at, Transact { ops: vec![op] });
    scenario.settle(&[MAKER, DELETER]);
}

#[test]
fn a_block_that_comes_between_an_uploads_deletion_and_its_link_is_freed() {
    let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, 2, 1);
    let mut scenario = Scenario::new(2);
    scenario.databases = map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect();
    let begun = scenario.call(MAKER, BeginUpload { stripes: vec![PartitionId(BULK as u16)] });
    let upload = codec::decode(&begun.unwrap()).unwrap();
    let (path, content) = ("/large".parse().unwrap(), NewContent::Uploaded { upload, size: 1 });
    transact(&mut scenario, MAKER, FileOp::Write { path, content, replace: false });
    transact(&mut scenario, DELETER, FileOp::Delete { path: "/large".parse().unwrap(), recursive: false });

    scenario.deliver(DELETER, BULK);
    // A repeat of the client's call, which was long on its way.
    scenario.blob_bytes = 1;
    scenario.call(BULK, PutBlock { upload, block: 0, checksum: 0 }).unwrap();
    scenario.blob_bytes = 0;
    scenario.settle(&[MAKER, DELETER, BULK]);
    assert_eq!(scenario.databases[BULK].content.extents().count(), 0);
}
