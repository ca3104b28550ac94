//! The blocks of a large file, which reach a bulk partition by other ways than the news of its link and its deletion.

use crate::scenario::{Call, Scenario};
use std::time::Duration;
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{BeginUpload, NewContent, PutBlock};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::{NodeId, PartitionId, UploadId, codec};

const MAKER: usize = 1;
const DELETER: usize = 2;
const BULK: usize = 3;

/// The work partitions lend each other the names that it needs.
fn transact(scenario: &mut Scenario, at: usize, op: FileOp) {
    let _parked = scenario.call(at, Transact { ops: vec![op] });
    scenario.settle(&[MAKER, DELETER]);
}

fn cluster() -> Scenario {
    let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, 2, 1);
    let mut scenario = Scenario::new(2);
    scenario.databases = map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect();
    scenario
}

fn begin(scenario: &mut Scenario) -> UploadId {
    let begun = scenario.call(MAKER, BeginUpload { stripes: vec![PartitionId(BULK as u16)], size: 0 });
    codec::decode(&begun.unwrap()).unwrap()
}

/// A tick of the bulk partition, so many seconds after its last entry.
fn wait(scenario: &mut Scenario, seconds: u64) {
    let mut header = Header { ticks: 1, ..*scenario.databases[BULK].header() };
    header.stamp.time = header.stamp.time.after(Duration::from_secs(seconds));
    scenario.entry_with(BULK, header, None::<Call>);
}

#[test]
fn a_block_under_an_id_that_is_yet_to_come_takes_none_of_that_uploads_blocks_with_it() {
    // A block that is there already is acknowledged too.
    for stray in [0, 7] {
        let (mut scenario, upload) = (cluster(), UploadId::new(PartitionId(MAKER as u16), 1));
        scenario.blob_bytes = 1;
        scenario.call(BULK, PutBlock { upload, block: stray, checksum: 0 }).unwrap();
        wait(&mut scenario, 11);
        scenario.deliver(BULK, MAKER);

        // The answer that nobody wants it is on its way.
        assert_eq!(begin(&mut scenario), upload);
        wait(&mut scenario, 1);
        scenario.call(BULK, PutBlock { upload, block: 0, checksum: 0 }).unwrap();
        let (path, content) = ("/large".parse().unwrap(), NewContent::Uploaded { upload, size: 1 });
        transact(&mut scenario, MAKER, FileOp::Write { path, content, replace: false });
        scenario.settle(&[MAKER, BULK]);
        assert!(scenario.databases[BULK].content.blocks.contains(&(upload, 0)));
    }
}

#[test]
fn a_block_that_comes_between_an_uploads_deletion_and_its_link_is_freed() {
    let mut scenario = cluster();
    let upload = begin(&mut scenario);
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
