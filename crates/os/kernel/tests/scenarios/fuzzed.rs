//! What the fuzzer has found, each told in a few calls.

use crate::holders::{beat, placed};
use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, Kernel, MAP, Scenario};
use tablestack_protocol::content::{BeginUpload, NewContent};
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::volumes::{NoteBlocks, OpenVolume};
use tablestack_protocol::{Inode, PartitionId, TaskRef, codec};

const WORK: usize = 1;

/// A job of one task.
fn one_task() -> Scenario {
    let mut scenario = Scenario::new(1);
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

/// Empty content is not kept, so its blocks would never be freed.
#[test]
fn an_upload_that_is_mailed_as_empty_is_refused_and_freed() {
    let mut scenario = one_task();
    scenario.hear(beat(0, 0));
    let volume = scenario.open_volume(WORK, OpenVolume::default()).unwrap().volume;
    let upload = codec::decode(&scenario.call(WORK, BeginUpload { size: 0 }).unwrap()).unwrap();
    scenario.call(WORK, NoteBlocks { upload, blocks: vec![(0, placed(volume, 0, 1))] }).unwrap();
    let to = Receiver::Task(TaskRef { partition: PartitionId(WORK as u16), number: 1 });
    let sends = vec![Outgoing {
        to,
        body: Body::Stored(Encrypted::new(NewContent::Uploaded { upload, size: 0 }, ContentKey([1; 16]))),
    }];
    finish(&mut scenario, Effects { sends, ..Effects::default() });
    assert_eq!(scenario.databases[WORK].os().scheduler.all_time().failed, 1);

    scenario.transact(WORK, [], &[MAP, WORK]);
    assert!(scenario.databases[WORK].content.blocks.is_empty());
}
