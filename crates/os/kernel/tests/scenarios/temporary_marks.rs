//! The mark on a temporary output's rows keeps other jobs and clients away, so no other job is asked before it goes.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, Kernel, MAP, Scenario, write};
use crate::temporaries::named;
use tablestack_engine::Header;
use tablestack_protocol::admin::AddStore;
use tablestack_protocol::cluster::{Health, RaiseFormat, Store};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::{FileError, FileOp, Node, Transact};
use tablestack_protocol::growing::{BeginJob, CloseJob, Grow};
use tablestack_protocol::jobs::{GetJob, Job, JobState, OpenJob, PinBlocks, SealJob};
use tablestack_protocol::membership::TendMap;
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{Format, JobId, NodeId, Path, codec};

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

fn rename(from: &str, to: &str) -> FileOp {
    FileOp::Rename { from: path(from), to: path(to), replace: true }
}

fn temporary(name: &str) -> FileOp {
    FileOp::Temporary { path: path(name) }
}

/// Three work partitions. Each job has all its tasks on one of them.
struct World {
    scenario: Scenario,
    workers: [Puppet; 3],
    /// The partition of each job, and how many tasks it has.
    jobs: Vec<(usize, u32)>,
    up: Vec<usize>,
}

impl World {
    fn new() -> World {
        let mut scenario = Scenario::new(3);
        let workers = [1, 2, 3].map(|at| Puppet::hire(&mut scenario, at, 8));
        World { scenario, workers, jobs: Vec::new(), up: vec![MAP, 1, 2, 3] }
    }

    /// A job on partition 1 has written the temporary file `/w/file` and the temporary folder `/w/tmp`.
    fn with_temporaries() -> (World, JobId) {
        let mut world = World::new();
        let job = world.open(1);
        let writes = ["/w/file", "/w/tmp/top", "/w/tmp/sub/deep", "/w/kept"].map(|it| write(it, false));
        world.task(job, &[], &[&writes[..], &[temporary("/w/file"), temporary("/w/tmp")]].concat()).unwrap();
        (world, job)
    }

    fn settle(&mut self) {
        for _ in 0..4 {
            for &at in &self.up {
                let header = Header { ticks: 1, ..*self.scenario.databases[at].header() };
                self.scenario.entry_with(at, header, None::<Call>);
                if at != MAP {
                    self.workers[at - 1].beat(&mut self.scenario);
                }
            }
            self.scenario.drain(&self.up);
        }
    }

    fn set_format(&mut self, format: Format) {
        for &at in &self.up {
            self.scenario.entry_with(
                at,
                Header { format, ..*self.scenario.databases[at].header() },
                None::<Call>,
            );
        }
    }

    fn open(&mut self, at: usize) -> JobId {
        self.jobs.push((at, 0));
        let name = self.jobs.len().to_string().into();
        self.scenario.call(MAP, OpenJob { name, block_lines: 99, user: None, reuses: false }).unwrap();
        self.settle();
        JobId(self.jobs.len() as u32)
    }

    fn submit(&mut self, job: JobId, spec: Spec) -> (usize, u32) {
        let (at, count) = &mut self.jobs[job.0 as usize - 1];
        let (at, number) = (*at, std::mem::replace(count, *count + 1));
        let tasks = vec![NewTask { number, id: number.to_string().into(), slots: 1, spec }];
        self.scenario
            .call(at, Submit { job, reuses: false, chunk: number, tasks, edges: Vec::new() })
            .unwrap();
        self.settle();
        (at, number)
    }

    /// Runs a task to its end, and returns its error if it fails.
    fn task(&mut self, job: JobId, reads: &[&str], files: &[FileOp]) -> Result<(), String> {
        let (at, number) =
            self.submit(job, Spec { reads: reads.iter().copied().collect(), ..Spec::default() });
        for lease in self.workers[at - 1].leases(&self.scenario) {
            let effects = Effects { files: files.to_vec(), ..Effects::default() };
            self.workers[at - 1].report(&mut self.scenario, &lease, 0, effects, DONE);
        }
        self.settle();
        let part = self.scenario.databases[at].os().scheduler.readable_part(job).unwrap();
        let task = part.tasks.get(number).unwrap();
        assert!(matches!(task.state, TaskState::Done | TaskState::Failed));
        task.pending()
            .and_then(|it| it.history.as_ref()?.error.as_ref())
            .map_or(Ok(()), |error| Err(error.to_string()))
    }

    fn close(&mut self, job: JobId) -> JobState {
        let (hashes, advice) = (vec![[1; 16]], Default::default());
        self.scenario
            .call(MAP, PinBlocks { job, from: 0, hashes, last: true, advice, estimate: None })
            .unwrap();
        self.scenario.call(MAP, SealJob { job, tasks: self.jobs[job.0 as usize - 1].1.into() }).unwrap();
        (0..4).for_each(|_| self.settle());
        let get = GetJob { name: job.0.to_string().into(), settled: false };
        codec::decode::<Job>(&self.scenario.databases[MAP].ask(&get).unwrap()).unwrap().state
    }

    /// A client's transaction on partition 2, which has none of the names at home.
    fn client(&mut self, ops: &[FileOp]) -> Result<Vec<Option<Node>>, FileError> {
        let call = Call::from(Transact { ops: ops.to_vec() });
        let _ = self.scenario.call(2, call.clone());
        let id = self.scenario.last_call();
        self.settle();
        let database = &mut self.scenario.databases[2];
        database.begin(Header { ticks: 0, ..*database.header() });
        let answer = database.call(&call.encode(Some(id)), None);
        database.finish();
        answer.map(|bytes| codec::decode(&bytes).unwrap()).map_err(|refusal| refusal.named().unwrap())
    }

    fn find(&mut self, name: &str) -> Option<Node> {
        self.client(&[FileOp::Stat { path: path(name) }]).ok()?.remove(0)
    }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: Result<T, impl ToString>) {
    let error = outcome.map_err(|error| error.to_string()).unwrap_err();
    assert!(error.contains("is a temporary output of job number 1"), "{error}");
}

#[test]
fn no_other_job_reads_it_wherever_it_has_moved() {
    let (mut world, job) = World::with_temporaries();
    world.task(job, &[], &[rename("/w", "/done")]).unwrap();
    for at in 1..=3 {
        let other = world.open(at);
        for name in ["/done/file", "/done/tmp/top", "/done/tmp/sub/deep"] {
            assert_refused(world.task(other, &[name], &[]));
            assert_refused(world.task(other, &[], &[rename(name, "/mine")]));
            assert_refused(world.task(other, &[], &[write(name, true)]));
            world.task(job, &[name], &[]).unwrap();
        }
        world.task(other, &["/done/kept"], &[]).unwrap();
    }
    assert_eq!(world.close(job), JobState::Done);
    assert_eq!(
        ["/done/file", "/done/tmp", "/done/kept"].map(|it| world.find(it).is_some()),
        [false, false, true]
    );
}

#[test]
fn nobody_edits_it_or_adds_to_it() {
    let (mut world, job) = World::with_temporaries();
    let sub = world.find("/w/tmp/sub").unwrap().inode;
    world.client(&[write("/notes", false)]).unwrap();
    let additions = [
        vec![write("/w/tmp/new", false)],
        vec![FileOp::ExpectNothing { path: path("/w/tmp/sub/new") }, write("/w/tmp/sub/new", false)],
        vec![FileOp::MakeDirectory { path: path("/w/tmp/sub/new"), existing_ok: true }],
        vec![rename("/notes", "/w/tmp/sub/notes")],
        vec![rename("/w/tmp", "/kept")],
        vec![rename("/w/tmp/sub", "/kept")],
    ];
    for ops in &additions {
        assert_refused(world.client(ops));
        assert_refused(world.task(job, &[], ops));
    }
    assert_refused(world.client(&[write("/w/file", true)]));
    assert_refused(world.client(&[rename("/notes", "/w/file")]));
    assert_refused(world.client(&[FileOp::SetTime { path: path("/w/file"), at: None }]));
    world.client(&[rename("/w", "/done")]).unwrap();
    assert_refused(world.client(&[FileOp::InDirectory(sub), write("/w/tmp/sub/deep", true)]));
}

#[test]
fn a_file_that_is_moved_out_lasts() {
    let (mut world, job) = World::with_temporaries();
    world
        .client(&[rename("/w/tmp/top", "/top"), rename("/w/file", "/away"), rename("/away", "/w/file")])
        .unwrap();
    world.task(job, &[], &[rename("/w/tmp/sub/deep", "/deep")]).unwrap();
    assert_eq!(world.close(job), JobState::Done);
    assert!(world.find("/w/tmp").is_none());
    let other = world.open(3);
    world.task(other, &["/top", "/deep", "/w/file"], &[write("/deep", true)]).unwrap();
}

#[test]
fn a_task_cannot_take_a_strangers_files_into_its_temporary_folder() {
    let mut world = World::new();
    world.client(&[write("/data/precious", false)]).unwrap();
    let job = world.open(1);
    for moved in ["/data", "/data/precious"] {
        let error = world.task(job, &[], &[rename(moved, "/tmp/in"), temporary("/tmp")]).unwrap_err();
        assert!(error.contains("the task has not written it"), "{error}");
    }
    assert!(world.find("/data/precious").is_some());
}

#[test]
fn an_output_without_the_mark_stays_for_another_jobs_reader_after_the_raise() {
    let mut world = World::new();
    world.set_format(Format(13));
    let job = world.open(1);
    world
        .task(
            job,
            &[],
            &[write("/w/old", false), temporary("/w/old"), write("/old", false), temporary("/old")],
        )
        .unwrap();
    assert_eq!(world.find("/w/old").unwrap().temporary_of(), None);
    world.set_format(Format::CURRENT);
    world.task(job, &[], &[write("/new", false), temporary("/new"), rename("/w", "/done")]).unwrap();
    let other = world.open(3);
    world.submit(other, Spec { after: 1, reads: ["/done/old"].into_iter().collect(), ..Spec::default() });
    assert_eq!(world.close(job), JobState::Done);
    assert_eq!(["/done/old", "/old", "/new"].map(|it| world.find(it).is_some()), [true, false, false]);
}

#[test]
fn it_goes_while_a_partition_outside_its_job_is_down() {
    let (mut scenario, id) = (Scenario::new(40), JobId(1));
    let begin = BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false };
    scenario.call(MAP, begin).unwrap();
    let homes = Vec::from_iter(scenario.job().partitions.iter().map(|it| usize::from(it.0)));
    let up = Vec::from_iter((0..=40).filter(|at| *at <= 1 || homes.contains(at)));
    assert!(up.len() < 40);
    scenario.drain(&up);
    let workers = Vec::from_iter(homes.iter().map(|&at| Puppet::hire(&mut scenario, at, 1)));
    scenario.call(homes[0], Grow { job: id, additions: named("writer".into(), None) }).unwrap();
    scenario.call(MAP, CloseJob { job: id }).unwrap();
    for _ in 0..20 {
        for &at in &up {
            scenario.entry_with(at, Header { ticks: 1, ..*scenario.databases[at].header() }, None::<Call>);
        }
        for worker in &workers {
            worker.beat(&mut scenario);
            for lease in worker.leases(&scenario) {
                let files = vec![write("/scratch", false), temporary("/scratch")];
                worker.report(&mut scenario, &lease, 0, Effects { files, ..Effects::default() }, DONE);
            }
        }
        scenario.drain(&up);
    }
    assert_eq!(scenario.job().state, JobState::Done);
}

#[test]
fn work_partitions_keep_no_view_of_the_stores_health() {
    let mut scenario = Scenario::new(1);
    let health = [(NodeId(1), Health::Dead)].into_iter().collect();
    scenario.call(MAP, TendMap { health, ..TendMap::default() }).unwrap();
    scenario.call(MAP, RaiseFormat(Format::CURRENT)).unwrap();
    scenario.call(MAP, AddStore(Store::new(NodeId(2), "elsewhere", ""))).unwrap();
    scenario.drain(&[MAP, 1]);
    let health = |at: usize| scenario.databases[at].map().stores[&NodeId(1)].health;
    assert_eq!((health(MAP), health(1)), (Health::Dead, Health::Up));
    assert_eq!(scenario.databases[1].map().stores.len(), 2);
}
