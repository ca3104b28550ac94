//! However much a task spawns, names or is given, it travels in batches and assignments of bounded size.

use crate::puppet::{DONE, Puppet, session_proof};
use crate::scenario::{Call, JOB, Kernel, MAP, Scenario, write};
use bytes::Bytes;
use tablestack_engine::Header;
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::exchange::{Effects, LeaseProof};
use tablestack_protocol::files::Transact;
use tablestack_protocol::growing::{Additions, BeginJob, CloseJob, Grow, NamedTask, Yield, home};
use tablestack_protocol::jobs::JobState;
use tablestack_protocol::limits::{ASSIGNMENTS_BYTES, CALL_BYTES, MAX_BATCH_BYTES, MAX_SECTION_BYTES};
use tablestack_protocol::sections::{Continuation, ReadSection};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{PartitionId, TaskRef};

pub const HERE: usize = 1;
pub const THERE: usize = 2;

fn counting(len: usize) -> Bytes {
    (0u32..).flat_map(u32::to_le_bytes).take(len).collect()
}

/// Tasks whose home is `at`, each with so many bytes of work.
pub fn named(at: usize, prefix: &str, sizes: &[usize]) -> Additions {
    let is_at_home = |id: &String| home(&[PartitionId(1), PartitionId(2)], id) == PartitionId(at as u16);
    let ids = (0..).map(|number| format!("{prefix}{number}")).filter(is_at_home);
    let task = |(id, &bytes): (String, _)| {
        let (id, work) = (id.into(), Encoded::from_bytes(counting(bytes)));
        NamedTask {
            id,
            slots: 1,
            priority: 0,
            retries: 0,
            after: Vec::new(),
            reads: Default::default(),
            work,
            needs: Default::default(),
            terms: Default::default(),
        }
    };
    Additions { constants: Vec::new(), tasks: ids.zip(sizes).map(task).collect() }
}

pub fn growing_job() -> Scenario {
    let mut scenario = Scenario::new(2);
    scenario
        .call(MAP, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
        .unwrap();
    scenario.settle(&[MAP, HERE, THERE]);
    scenario
}

fn tasks_at(scenario: &Scenario, at: usize) -> u64 {
    scenario.databases[at].os().scheduler.parts.get(&JOB).map_or(0, |part| part.progress.tasks)
}

/// Each batch from here to there, in a call of its own.
fn batches(scenario: &Scenario) -> Vec<Deliver> {
    let Deliver { from, first, batches, .. } = scenario.delivery(HERE, THERE);
    (first..)
        .zip(batches)
        .map(|(first, batch)| Deliver { from, after: first, first, batches: vec![batch] })
        .collect()
}

#[test]
fn a_fan_out_travels_in_small_batches_and_each_child_appears_once_and_whole() {
    let mut scenario = growing_job();
    scenario.call(HERE, Grow { job: JOB, additions: named(HERE, "parent", &[0]) }).unwrap();
    scenario.call(MAP, CloseJob { job: JOB }).unwrap();
    scenario.settle(&[MAP, HERE, THERE]);
    let worker = Puppet::hire(&mut scenario, HERE, 1);
    let parent = worker.leases(&scenario).remove(0);
    let spawn = |additions| Effects {
        yields: Some(Box::new(Yield { value: None, additions })),
        ..Effects::default()
    };
    worker.report(&mut scenario, &parent, 0, spawn(named(THERE, "early", &[4000; 250])), None);
    worker.report(&mut scenario, &parent, 1, spawn(named(THERE, "giant", &[CALL_BYTES])), None);
    worker.report(&mut scenario, &parent, 2, spawn(named(THERE, "late", &[4000; 250])), DONE);

    for batch in batches(&scenario) {
        assert!(batch.batches[0].messages.len() <= MAX_BATCH_BYTES);
        let before = tasks_at(&scenario, THERE);
        scenario.entry(THERE, [batch.clone(), batch]);
        assert!(tasks_at(&scenario, THERE) - before < 32);
        [HERE, THERE].into_iter().for_each(|from| scenario.deliver(from, MAP));
        assert_eq!(scenario.job().state, JobState::Running);
    }
    assert_eq!(tasks_at(&scenario, THERE), 501);
    assert!(scenario.databases[THERE].streams.fragments.is_empty());
    let giant = Puppet::hire(&mut scenario, THERE, 501).leases(&scenario).remove(250);
    let mut work = giant.work.bytes().to_vec();
    for index in 1..=giant.more_sections {
        work.extend(section(&scenario, THERE, giant.lease_id, index, 0).work);
    }
    assert!(giant.id.starts_with("giant") && work == counting(CALL_BYTES));
}

#[test]
fn fragments_on_either_side_of_a_loss_are_not_joined() {
    let mut scenario = growing_job();
    for prefix in ["first", "second", "third"] {
        scenario.call(HERE, Grow { job: JOB, additions: named(THERE, prefix, &[CALL_BYTES / 2]) }).unwrap();
    }
    let all = batches(&scenario);
    let (each, start) = (all.len() / 3, all.len() % 3 + 2);
    scenario.entry(THERE, all[..start].to_vec());
    // It goes on at the same place in the second partition message as it had reached in the first.
    let mut rest = all[start + each..].to_vec();
    rest[0].after = 0;
    scenario.entry_with(THERE, Header { unsafe_recoveries: 1, ..Header::default() }, None::<Call>);
    scenario.entry(THERE, rest);
    assert_eq!(tasks_at(&scenario, THERE), 1);
    assert!(scenario.databases[THERE].streams.fragments.is_empty());
}

fn section(scenario: &Scenario, at: usize, lease_id: u64, index: u32, inputs_before: u32) -> Continuation {
    let read =
        ReadSection { lease: LeaseProof { session_proof: session_proof(), lease_id }, index, inputs_before };
    let answer = scenario.databases[at].ask(&read).unwrap();
    assert!(answer.len() <= 2 * MAX_SECTION_BYTES);
    codec::decode(&answer).unwrap()
}

#[test]
fn a_long_task_exists_once_all_its_sections_have_come_in_whatever_order() {
    let mut scenario = Scenario::new(1);
    let paths: Vec<_> = (0..3000).map(|number| format!("/{number:0200}")).collect();
    for paths in paths.chunks(500) {
        scenario.call(HERE, Transact { ops: paths.iter().map(|path| write(path, false)).collect() }).unwrap();
    }
    let spec = Spec {
        work: Encoded::from_bytes(counting(CALL_BYTES)),
        reads: paths.iter().map(String::as_str).collect(),
        receivers: (1..70_000).map(|number| TaskRef { partition: PartitionId(1), number }).collect(),
        ..Spec::default()
    };
    let sections = spec.clone().into_sections();
    let twice_each = sections[1..].iter().rev().flat_map(|section| [section, section]);
    for (chunk, spec) in (0..).zip(twice_each.chain([&sections[0]])) {
        assert_eq!(tasks_at(&scenario, HERE), 0);
        let tasks = vec![NewTask { number: 0, id: "long".into(), slots: 1, spec: spec.clone() }];
        scenario.call(HERE, Submit { job: JOB, reuses: false, chunk, tasks, edges: Vec::new() }).unwrap();
    }

    let worker = Puppet::hire(&mut scenario, HERE, 1);
    let mut lease = worker.leases(&scenario).remove(0);
    assert!(codec::encode(&lease).len() <= 2 * MAX_SECTION_BYTES);
    let mut work = lease.work.bytes().to_vec();
    for index in 1..=lease.more_sections {
        let more = section(&scenario, HERE, lease.lease_id, index, lease.inputs.len() as u32);
        work.extend(more.work);
        lease.receivers.extend(more.receivers);
        lease.inputs.extend(more.inputs);
    }
    assert!(
        work == *spec.work.bytes() && lease.receivers == spec.receivers && lease.inputs.len() == paths.len()
    );
    worker.report(&mut scenario, &lease, 0, Effects::default(), DONE);
    assert!(scenario.databases[HERE].os().scheduler.parts[&JOB].sections.is_empty());
}

#[test]
fn a_wide_worker_is_told_of_large_tasks_some_at_a_time() {
    const TASKS: u32 = 100;
    let mut scenario = Scenario::new(1);
    for number in 0..TASKS {
        let spec = Spec { work: Encoded::from_bytes(counting(MAX_SECTION_BYTES)), ..Spec::default() };
        let tasks = vec![NewTask { number, id: format!("{number}").into(), slots: 1, spec }];
        scenario
            .call(HERE, Submit { job: JOB, reuses: false, chunk: number, tasks, edges: Vec::new() })
            .unwrap();
    }
    Puppet::hire(&mut scenario, HERE, TASKS);
    let (mut heard, mut lease_ids) = (0, Vec::new());
    while heard < TASKS.into() {
        let push = scenario.databases[HERE].os().scheduler.assignments(session_proof().session, heard);
        assert!(codec::encode(&push).len() <= ASSIGNMENTS_BYTES + 2 * CALL_BYTES);
        assert_eq!(push.last().unwrap().upto, u64::from(TASKS), "the worker must see that there is more");
        for assignments in push {
            if assignments.from == heard {
                lease_ids.extend(assignments.assignments.iter().map(|lease| lease.lease_id));
                heard = assignments.upto;
            }
        }
    }
    assert!(lease_ids.into_iter().eq(0..TASKS.into()));
}
