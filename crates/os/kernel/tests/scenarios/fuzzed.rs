//! What the fuzzer has found, each told in a few calls.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, Kernel, MAP, Scenario};
use tablestack_engine::Database;
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{BeginUpload, NewContent, PutBlock};
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::jobs::{OpenJob, RemoveJob, StopJob};
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{Inode, NodeId, PartitionId, TaskRef, codec};

const WORK: usize = 1;
const BULK: usize = 2;

/// A job of one task, on a cluster that also has a bulk partition.
fn one_task() -> Scenario {
    let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, 1, 1);
    let mut scenario = Scenario::new(1);
    scenario.databases = map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect();
    scenario.call(MAP, OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false }).unwrap();
    scenario.deliver(MAP, WORK);
    let tasks = vec![NewTask { number: 0, id: "task".into(), slots: 1, spec: Spec::default() }];
    scenario.call(WORK, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    scenario
}

fn finish(scenario: &mut Scenario, effects: Effects) {
    let worker = Puppet::hire(scenario, WORK, 1);
    let lease = worker.leases(scenario).remove(0);
    worker.report(scenario, &lease, 0, effects, DONE);
}

/// Its commit would wait for ever for a partition that does not exist, and keep its lock requests meanwhile.
#[test]
fn a_task_that_peeks_into_a_directory_fails() {
    let mut scenario = one_task();
    let peek = FileOp::Peek { directory: Inode::new(PartitionId(99), 1), name: "name".into() };
    finish(&mut scenario, Effects { files: vec![peek], ..Effects::default() });
    assert!(scenario.databases[WORK].os().files.parked.is_empty());
    assert_eq!(scenario.databases[WORK].os().scheduler.all_time().failed, 1);
}

/// It may have blocks, whatever size its sender claims.
#[test]
fn an_upload_that_is_mailed_as_empty_is_freed_with_its_job() {
    let mut scenario = one_task();
    let begun = scenario.call(WORK, BeginUpload { stripes: vec![PartitionId(BULK as u16)], size: 0 });
    let upload = codec::decode(&begun.unwrap()).unwrap();
    scenario.blob_bytes = 1;
    scenario.call(BULK, PutBlock { upload, block: 0, checksum: 0 }).unwrap();
    let to = Receiver::Task(TaskRef { partition: PartitionId(WORK as u16), number: 1 });
    let sends = vec![Outgoing {
        to,
        body: Body::Stored(Encrypted::new(NewContent::Uploaded { upload, size: 0 }, ContentKey([1; 16]))),
    }];
    finish(&mut scenario, Effects { sends, ..Effects::default() });
    scenario.settle(&[MAP, WORK, BULK]);
    assert_eq!(scenario.databases[BULK].content.blocks.len(), 1);

    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.call(MAP, RemoveJob { job: JOB }).unwrap();
    scenario.settle(&[MAP, WORK, BULK]);
    assert!(scenario.databases[BULK].content.blocks.is_empty());
}
