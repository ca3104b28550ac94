//! A growing job ends when its last task has, and never before, however late its batches come.

use crate::scenario::{Call, Kernel};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use tablestack_engine::{Database, Header, Room};
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::content::{Extent, NewContent};
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::{Assignment, Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::growing::{Additions, BeginJob, CloseJob, ConstantId, Grow, NamedTask, Yield};
use tablestack_protocol::jobs::{GetJob, Job, JobState, RemoveJob};
use tablestack_protocol::mail::Body;
use tablestack_protocol::procedure::{Answer, CallId};
use tablestack_protocol::programs::{Log, Printed};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::{Format, JobId, NodeId, PartitionId, SessionId, Time, WorkerId};

const JOB: JobId = JobId(1);
const PARTITIONS: usize = 4;
const DEPTH: usize = 4;
/// The root, and two children for each task above the last level.
const TASKS: u64 = (2 << DEPTH) - 1;

fn in_blob() -> Box<Encrypted<NewContent>> {
    Encrypted::new(NewContent::InBlob { offset: 0, len: 1, checksum: 0 }, ContentKey([1; 16]))
}

struct World {
    databases: Vec<Database>,
    calls: u32,
    /// The number of the next batch from one partition to another.
    delivered: BTreeMap<(usize, usize), u64>,
    room: Option<Room>,
    tasks_run: usize,
    /// The size of the argument that each task stores for its children, if it has one of its own.
    argument_bytes: Option<u32>,
}

impl World {
    fn new() -> World {
        let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, PARTITIONS as u16, 0);
        let databases = map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect();
        World {
            databases,
            calls: 0,
            delivered: BTreeMap::new(),
            room: None,
            tasks_run: 0,
            argument_bytes: None,
        }
    }

    fn call(&mut self, at: usize, call: impl Into<Call>) -> Answer {
        let (database, call) = (&mut self.databases[at], call.into());
        self.calls += 1;
        let id = call.needs_id.then_some(CallId { at: Time(0), nonce: self.calls.into() });
        let mut blob = Extent { len: 1 + self.argument_bytes.unwrap_or(0), ..Extent::default() };
        blob.address.offset = self.calls * blob.len;
        database.begin(Header { room: self.room, format: Format::CURRENT, ..Header::default() });
        let answer = database.call(&call.encode(id), Some(blob));
        database.finish();
        database.check().unwrap();
        answer
    }

    /// Delivers at most `limit` batches.
    fn deliver(&mut self, from: usize, to: usize, limit: usize) {
        let Some((_, outbox)) = self.databases[from].outboxes().find(|(other, _)| usize::from(other.0) == to)
        else {
            return;
        };
        let first = self.delivered.get(&(from, to)).copied().unwrap_or(0);
        let batches: Vec<_> = outbox.iter_from(first).take(limit).cloned().collect();
        self.delivered.insert((from, to), first + batches.len() as u64);
        self.call(to, Deliver { from: PartitionId(from as u16), after: first, first, batches }).unwrap();
    }

    fn deliver_all(&mut self) {
        for pair in (0..5).flat_map(|_| 0..(PARTITIONS + 1).pow(2)) {
            self.deliver(pair / (PARTITIONS + 1), pair % (PARTITIONS + 1), usize::MAX);
        }
    }

    /// A new worker comes, ends the task that it is given, says so twice, and leaves.
    fn work(&mut self, at: usize) {
        let session = SessionId { worker: WorkerId(self.calls.into()), stay: 1 };
        let opening = Opening {
            worker: Worker { name: "w".into(), node: "n".into(), slots: 1, equipment: Default::default() },
            at: Time(0),
            rests: false,
        };
        let exchange = |opening, leaving, reports| Exchange {
            session,
            opening,
            lent: 1,
            reserve: 0,
            leaving,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports,
            lent_amounts: Default::default(),
            widest_elsewhere: 0,
        };
        self.call(at, exchange(Some(opening), false, Vec::new())).unwrap();
        let assignments = self.databases[at].os().scheduler.assignments(session, 0);
        let mut reports: Vec<_> =
            assignments.iter().flat_map(|assignments| &assignments.assignments).map(spawn_two).collect();
        if let Some(len) = self.argument_bytes
            && let Some(yields) = reports.first_mut().and_then(|it| it.effects.yields.as_mut())
        {
            let content = NewContent::InBlob { offset: 1, len, checksum: 0 };
            let body = Body::Stored(Encrypted::new(content, ContentKey([1; 16])));
            yields.additions.constants = vec![(ConstantId(u128::from(self.calls).to_le_bytes()), body)];
        }
        self.tasks_run += reports.len();
        for _ in 0..2 {
            let _ = self.call(at, exchange(None, true, reports.clone()));
        }
    }

    fn job(&self) -> Job {
        let get = GetJob { name: "job".into(), settled: false };
        codec::decode(&self.databases[0].ask(&get).unwrap()).unwrap()
    }
}

fn task(id: &str, after: Option<&str>) -> NamedTask {
    let (after, work) = (after.into_iter().map(Into::into).collect(), Encoded::from_bytes(Bytes::new()));
    NamedTask {
        id: id.into(),
        slots: 1,
        priority: 0,
        retries: 0,
        after,
        reads: Default::default(),
        work,
        needs: Default::default(),
        terms: Default::default(),
    }
}

fn spawn_two(assignment: &Assignment) -> Report {
    let [left, right] = ["l", "r"].map(|side| format!("{}{side}", assignment.id));
    let mut additions =
        Additions { constants: vec![(ConstantId([0; 16]), Body::Stored(in_blob()))], tasks: Vec::new() };
    if assignment.id.len() <= DEPTH {
        additions.tasks = vec![task(&right, Some(&left)), task(&left, None), task(&left, None)];
    }
    let [stdout, stderr] = [(); 2].map(|()| Printed { size: 1, start: Some(in_blob()), end: Bytes::new() });
    let log = Some(Box::new(Log { attempt: 1, exit_code: 0, stdout, stderr }));
    let effects = Effects {
        log,
        yields: Some(Box::new(Yield { value: Some(Body::Stored(in_blob())), additions })),
        ..Effects::default()
    };
    Report {
        lease_id: assignment.lease_id,
        part: 0,
        effects,
        outcome: Some(Outcome::Done { result: [0; 32] }),
        worked: None,
    }
}

#[test]
fn a_job_ends_with_its_last_task_and_leaves_no_bytes_behind() {
    for seed in 0..200 {
        let (mut world, mut random) = (World::new(), SmallRng::seed_from_u64(seed));
        world
            .call(0, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
            .unwrap();
        world.deliver(0, 1, 1);
        let additions = Additions { constants: Vec::new(), tasks: vec![task("/", None)] };
        world.call(1, Grow { job: JOB, additions }).unwrap();
        world.call(0, CloseJob { job: JOB }).unwrap();
        for step in 0.. {
            let [from, to] = [(); 2].map(|()| random.random_range(0..=PARTITIONS));
            match world.job().state {
                JobState::Running if step == 100_000 => panic!("seed {seed}: the job does not end"),
                JobState::Running if from == to && to > 0 => world.work(to),
                JobState::Running => world.deliver(from, to, random.random_range(1..20)),
                _ => break,
            }
        }
        let Job { state, progress, sealed, .. } = world.job();
        assert_eq!((state, progress.done, sealed), (JobState::Done, TASKS, Some(TASKS)), "seed {seed}");

        world.call(0, RemoveJob { job: JOB }).unwrap();
        world.deliver_all();
        assert!(
            world.databases.iter().all(|database| database.content.extents().count() == 0),
            "seed {seed}"
        );
    }
}

#[test]
fn a_spawning_job_fails_if_it_goes_on_growing_while_its_tasks_take_more_disk_than_is_left() {
    let end = |disk_left, first: &str, waves: u32| {
        let mut world = World::new();
        let ample = 1 << 30;
        world.room = Some(Room { now: ample, assured: ample, disk_is_short: false, disk_left });
        world
            .call(0, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
            .unwrap();
        world.deliver_all();
        let work = Encoded::from_bytes(vec![0; 500_000].into());
        for wave in 0..waves {
            let large =
                |number| NamedTask { work: work.clone(), ..task(&format!("{wave}{number:09}"), None) };
            let first =
                |number| NamedTask { priority: 1, ..task(&format!("{first}{wave}{number:02}"), None) };
            for task in (0..100).map(large).chain((0..8).map(first)) {
                let additions = Additions { constants: Vec::new(), tasks: vec![task] };
                // Nothing here is acknowledged, so one sender's streams would be congested.
                let sender = 1 + world.calls as usize % PARTITIONS;
                world.call(sender, Grow { job: JOB, additions }).unwrap();
            }
            world.deliver_all();
            (0..4).flat_map(|_| 1..=PARTITIONS).for_each(|at| world.work(at));
        }
        world.call(0, CloseJob { job: JOB }).unwrap();
        for _ in 0..200 {
            world.deliver_all();
            (1..=PARTITIONS).for_each(|at| world.work(at));
            if world.job().state != JobState::Running {
                break;
            }
        }
        world.job().state
    };
    assert_eq!(end(Some(10 << 20), "/", 3), JobState::Failed);
    assert_eq!(end(Some(1 << 30), "/", 3), JobState::Done);
    assert_eq!(end(Some(10 << 20), "spawns nothing", 3), JobState::Done);
    assert_eq!(end(Some(10 << 20), "/", 1), JobState::Done);
    assert_eq!(end(Some(0), "/", 3), JobState::Done);
}

#[test]
fn a_runaway_on_a_small_disk_fails_at_once_on_all_its_partitions() {
    let mut world = World::new();
    let ample = 1 << 30;
    world.room = Some(Room { now: ample, assured: ample, disk_is_short: false, disk_left: Some(40 << 20) });
    world
        .call(0, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
        .unwrap();
    world.deliver_all();
    let work = Encoded::from_bytes(vec![0; 50_000].into());
    for wave in 0..2 {
        let large = |number| NamedTask { work: work.clone(), ..task(&format!("{wave}{number:09}"), None) };
        let first = |number| NamedTask { priority: 1, ..task(&format!("/{wave}{number:02}"), None) };
        for task in (0..300).map(large).chain((0..80).map(first)) {
            let additions = Additions { constants: Vec::new(), tasks: vec![task] };
            let sender = 1 + world.calls as usize % PARTITIONS;
            world.call(sender, Grow { job: JOB, additions }).unwrap();
        }
        world.deliver_all();
        // A worker stays at one partition at a time.
        (0..10).for_each(|_| world.work(1));
        world.deliver_all();
    }
    let tasks_run = world.tasks_run;
    world.call(0, CloseJob { job: JOB }).unwrap();
    for _ in 0..200 {
        world.deliver_all();
        (1..=PARTITIONS).for_each(|at| world.work(at));
        if world.job().state != JobState::Running {
            break;
        }
    }
    assert_eq!(world.job().state, JobState::Failed);
    // Each partition judges when the next spawned task comes to it.
    assert!(world.tasks_run < tasks_run + 2 * PARTITIONS, "{tasks_run} {}", world.tasks_run);
}

#[test]
fn the_arguments_of_spawned_tasks_count_towards_a_runaway() {
    let end = |argument_bytes, disk_left| {
        let mut world = World::new();
        let ample = 1 << 30;
        world.room =
            Some(Room { now: ample, assured: ample, disk_is_short: false, disk_left: Some(disk_left) });
        world.argument_bytes = Some(argument_bytes);
        world
            .call(0, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
            .unwrap();
        world.deliver_all();
        let additions = Additions { constants: Vec::new(), tasks: vec![task("/", None)] };
        world.call(1, Grow { job: JOB, additions }).unwrap();
        world.call(0, CloseJob { job: JOB }).unwrap();
        for _ in 0..200 {
            world.deliver_all();
            (1..=PARTITIONS).for_each(|at| world.work(at));
        }
        world.job().state
    };
    assert_eq!(end(1, 100_000), JobState::Done);
    assert_eq!(end(30_000, 1 << 30), JobState::Done);
    assert_eq!(end(30_000, 100_000), JobState::Failed);
}
