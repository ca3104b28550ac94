//! A temporary output outlasts its readers, and not its job, however late the partitions' messages come.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, MAP, Scenario, write};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tablestack_engine::Header;
use tablestack_protocol::exchange::{Assignment, Blame, Effects, Outcome};
use tablestack_protocol::files::{FileError, FileOp, Transact};
use tablestack_protocol::growing::{Additions, BeginJob, CloseJob, Grow, NamedTask, Yield};
use tablestack_protocol::jobs::{JobState, OpenJob, PinBlocks, SealJob};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{PartitionId, TaskRef};

const WORK: [usize; 3] = [1, 2, 3];

struct World {
    scenario: Scenario,
    workers: [Puppet; 3],
    random: SmallRng,
}

impl World {
    fn new(seed: u64) -> World {
        let mut scenario = Scenario::new(3);
        let workers = WORK.map(|at| Puppet::hire(&mut scenario, at, 64));
        World { scenario, workers, random: SmallRng::seed_from_u64(seed) }
    }

    /// Delivers a batch, or now and then ends a task with the effects that `work` gives it, if it gives any.
    fn step(&mut self, work: impl Fn(&Assignment) -> Option<Effects>) {
        let [from, to] = [(); 2].map(|()| self.random.random_range(0..=WORK.len()));
        if from != to {
            self.scenario.deliver_one(from, to);
        } else if from != MAP && self.random.random_bool(0.3) {
            let worker = &self.workers[from - 1];
            let leases = worker.leases(&self.scenario);
            match leases.iter().find_map(|lease| Some((lease, work(lease)?))) {
                Some((lease, effects)) => worker.report(&mut self.scenario, lease, 0, effects, DONE),
                None => {
                    let header = Header { ticks: 1, ..*self.scenario.databases[from].header() };
                    self.scenario.entry_with(from, header, None::<Call>);
                    worker.beat(&mut self.scenario);
                }
            }
        }
    }

    fn run_until(&mut self, work: impl Fn(&Assignment) -> Option<Effects>, goal: impl Fn(&World) -> bool) {
        for _ in 0..20_000 {
            if goal(self) {
                return;
            }
            self.step(&work);
        }
        panic!("the job is stuck: {:?}", self.scenario.job());
    }

    fn has_ended(&self) -> bool {
        self.scenario.job().state != JobState::Running
    }

    /// The first lookup brings the name to hand.
    fn has_file(&mut self) -> bool {
        let stat = || Transact { ops: vec![FileOp::Stat { path: "/scratch".parse().unwrap() }] };
        let _ = self.scenario.call(1, stat());
        self.scenario.drain(&[MAP, 1, 2, 3]);
        match self.scenario.call(1, stat()) {
            Err(refusal) if refusal.is(FileError::NotFound("/scratch".into())) => false,
            answer => answer.map(|_| true).unwrap(),
        }
    }

    /// The writer is on partition 1, and each partition has a reader.
    fn submit_file(&mut self) {
        let open = OpenJob { name: "job".into(), block_lines: 9, user: None, reuses: false };
        self.scenario.call(MAP, open).unwrap();
        let task = |number, id: &str, spec| NewTask { number, id: id.into(), slots: 1, spec };
        let readers = WORK.map(|at| (1, TaskRef { partition: PartitionId(at as u16), number: 0 }));
        for at in WORK {
            let spec = Spec { after: 1, reads: ["/scratch"].into_iter().collect(), ..Spec::default() };
            let (mut tasks, mut edges) = (vec![task(0, &format!("reader{at}"), spec)], Vec::new());
            if at == 1 {
                tasks.push(task(1, "writer", Spec::default()));
                edges = readers.to_vec();
            }
            self.scenario.call(at, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges }).unwrap();
        }
    }

    fn seal(&mut self) {
        let (hashes, advice) = (vec![[1; 16]], Default::default());
        let pin = PinBlocks { job: JOB, from: 0, hashes, last: true, advice, estimate: None };
        self.scenario.call(MAP, pin).unwrap();
        self.scenario.call(MAP, SealJob { job: JOB, tasks: 4 }).unwrap();
    }
}

fn write_or_read(lease: &Assignment) -> Option<Effects> {
    let steps = [write("/scratch", false), FileOp::Temporary { path: "/scratch".parse().unwrap() }];
    let files = steps.into_iter().filter(|_| lease.id == "writer").collect();
    Some(Effects { files, ..Effects::default() })
}

#[test]
fn an_output_goes_after_its_last_reader_and_before_its_job_is_done() {
    for seed in 0..30 {
        let mut world = World::new(seed);
        world.submit_file();
        (0..seed * 20).for_each(|_| world.step(write_or_read));
        world.seal();
        world.run_until(write_or_read, World::has_ended);
        let job = world.scenario.job();
        assert_eq!((job.state, job.progress.reruns), (JobState::Done, 0), "seed {seed}");
        assert!(!world.has_file(), "seed {seed}");
    }
}

#[test]
fn an_output_stays_until_the_job_is_sealed() {
    let mut world = World::new(0);
    world.submit_file();
    world.run_until(write_or_read, |world| world.scenario.job().progress.done == 4);
    assert!(world.has_file());
    world.seal();
    assert!(!world.has_ended());
    world.run_until(write_or_read, World::has_ended);
    assert!(!world.has_file());
}

#[test]
fn an_output_stays_for_a_reader_that_has_failed() {
    let mut world = World::new(0);
    world.submit_file();
    world.seal();
    let others = |lease: &Assignment| write_or_read(lease).filter(|_| lease.id != "reader3");
    world.run_until(others, |world| !world.workers[2].leases(&world.scenario).is_empty());
    let lease = world.workers[2].leases(&world.scenario).remove(0);
    let failure = Outcome::Failed { error: "no".into(), blame: Blame::Task };
    world.workers[2].report(&mut world.scenario, &lease, 0, Effects::default(), Some(failure));
    world.run_until(others, World::has_ended);
    assert_eq!(world.scenario.job().state, JobState::Failed);
    assert!(world.has_file());
}

pub fn named(id: String, reads: Option<&str>) -> Additions {
    let task = NamedTask {
        id: id.into(),
        slots: 1,
        priority: 0,
        retries: 0,
        after: Vec::new(),
        reads: reads.into_iter().collect(),
        work: Default::default(),
        needs: Default::default(),
        terms: Default::default(),
    };
    Additions { constants: Vec::new(), tasks: vec![task] }
}

#[test]
fn readers_that_readers_spawn_are_waited_for() {
    let relay = |lease: &Assignment| {
        let additions = named(format!("{}+", lease.id), Some("/scratch"));
        let yields = (lease.id.len() < 12).then(|| Box::new(Yield { value: None, additions }));
        Some(Effects { yields, ..write_or_read(lease)? })
    };
    for seed in 0..30 {
        let mut world = World::new(seed);
        let begin = BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false };
        world.scenario.call(MAP, begin).unwrap();
        world.scenario.deliver(MAP, 1);
        world.scenario.call(1, Grow { job: JOB, additions: named("writer".into(), None) }).unwrap();
        world.scenario.call(MAP, CloseJob { job: JOB }).unwrap();
        world.run_until(relay, World::has_ended);
        let job = world.scenario.job();
        assert_eq!((job.state, job.progress.done), (JobState::Done, 7), "seed {seed}");
        assert!(!world.has_file(), "seed {seed}");
    }
}
