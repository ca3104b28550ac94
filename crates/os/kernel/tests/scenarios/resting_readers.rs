//! Tasks that rest because an input is out of reach are neither lost nor doubled, and do not rest for good.

use crate::holders::{beat, content, placed};
use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, Kernel, MAP, Scenario};
use tablestack_engine::{Header, Service};
use tablestack_protocol::cluster::StoreState;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Assignment, Effects, Outcome, Unanswered};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::growing::{Additions, BeginJob, CloseJob, Grow, NamedTask, Withdraw, home};
use tablestack_protocol::holders::{Finding, Identity, ReportHoldings, SetHolderState};
use tablestack_protocol::jobs::{Job, JobState, OpenJob, StopJob};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::tasks::{NewTask, Obstacle, Spec, Submit, TaskState};
use tablestack_protocol::volumes::VolumeId;
use tablestack_protocol::{JobId, Name, PartitionId, codec};

const HERE: usize = 2;
/// The partition that has the bytes of every input.
const KEEPER: usize = 3;
const ALL: &[usize] = &[MAP, 1, HERE, KEEPER];
const WITHOUT_KEEPER: &[usize] = &[MAP, 1, HERE];
const WHY: [Obstacle; 2] =
    [Obstacle::Outage(PartitionId(KEEPER as u16)), Obstacle::Stranded(PartitionId(KEEPER as u16))];

/// The files `/x` and `/y`, and a worker with one slot.
struct Readers {
    scenario: Scenario,
    worker: Puppet,
    up: &'static [usize],
}

impl Readers {
    fn new() -> Readers {
        let mut scenario = Scenario::new(3);
        let worker = Puppet::hire(&mut scenario, HERE, 1);
        let mut readers = Readers { scenario, worker, up: ALL };
        readers.wait(1);
        ["/x", "/y"].into_iter().for_each(|path| readers.put(KEEPER, path));
        readers
    }

    /// A growing job, whose four tasks all rest.
    fn at_rest(why: &Obstacle) -> (Readers, JobId, Vec<Name>) {
        let mut readers = Readers::new();
        let (job, ids) = readers.grow("job", 4, "/x");
        let is_stranded = matches!(why, Obstacle::Stranded(_));
        if !is_stranded {
            readers.up = WITHOUT_KEEPER;
        }
        while let Some(lease) = readers.lease() {
            readers.give_back(&lease, is_stranded);
        }
        assert_eq!(readers.waiting_for(job, why), 4);
        (readers, job, ids)
    }

    fn put(&mut self, at: usize, path: &str) {
        let content = NewContent::InBlob { offset: 0, len: 1, checksum: 0 };
        let ops = vec![FileOp::Write { path: path.parse().unwrap(), content, replace: true }];
        self.scenario.blob_bytes = 1;
        let _parked = self.scenario.call(at, Transact { ops });
        self.scenario.blob_bytes = 0;
        // Its name goes home.
        self.wait(5);
    }

    fn open(&mut self, call: impl Into<Call>) -> Job {
        let job = codec::decode(&self.scenario.call(MAP, call).unwrap()).unwrap();
        self.scenario.drain(ALL);
        job
    }

    fn submit(&mut self, name: &str, count: u32, paths: &str) -> JobId {
        let job = self.open(OpenJob { name: name.into(), block_lines: 1, user: None, reuses: false }).id;
        let spec = || Spec { reads: paths.split_whitespace().collect(), ..Spec::default() };
        let task = |number: u32| NewTask { number, id: number.to_string().into(), slots: 1, spec: spec() };
        let tasks = (0..count).map(task).collect();
        self.scenario.call(HERE, Submit { job, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
        self.wait(1);
        job
    }

    fn grow(&mut self, name: &str, count: usize, path: &str) -> (JobId, Vec<Name>) {
        let Job { id: job, partitions, .. } =
            self.open(BeginJob { name: name.into(), key: Default::default(), user: None, reuses: false });
        let ids = (0..).map(|number: u32| Name::from(number.to_string()));
        let ids: Vec<_> = ids.filter(|id| usize::from(home(&partitions, id).0) == HERE).take(count).collect();
        let task = |id: &Name| NamedTask {
            id: id.clone(),
            slots: 1,
            priority: 0,
            retries: 0,
            after: Vec::new(),
            reads: [path].into_iter().collect(),
            work: Default::default(),
            needs: Default::default(),
            terms: Default::default(),
        };
        let additions = Additions { constants: Vec::new(), tasks: ids.iter().map(task).collect() };
        self.scenario.call(HERE, Grow { job, additions }).unwrap();
        self.scenario.call(MAP, CloseJob { job }).unwrap();
        self.wait(1);
        (job, ids)
    }

    fn wait(&mut self, seconds: usize) {
        for _ in 0..seconds {
            for &at in self.up {
                let mut header = Header { ticks: 10, ..*self.scenario.databases[at].header() };
                header.stamp.time = header.stamp.time.after(TICK * 10);
                self.scenario.entry_with(at, header, None::<Call>);
            }
            self.scenario.drain(self.up);
            self.worker.beat(&mut self.scenario);
        }
    }

    fn elect(&mut self) {
        for &at in self.up {
            let header = *self.scenario.databases[at].header();
            self.scenario.entry_with(at, Header { term: header.term + 1, ticks: 0, ..header }, None::<Call>);
        }
    }

    fn lease(&self) -> Option<Assignment> {
        self.worker.leases(&self.scenario).pop()
    }

    fn end(&mut self, lease: &Assignment, outcome: Option<Outcome>) {
        self.worker.report(&mut self.scenario, lease, 0, Effects::default(), outcome);
        self.scenario.drain(self.up);
        // A partition is known to be up only a moment after it was probed.
        let mut header = Header { ticks: 0, ..*self.scenario.databases[HERE].header() };
        header.stamp.time = header.stamp.time.after(TICK / 100);
        self.scenario.entry_with(HERE, header, None::<Call>);
        self.scenario.drain(self.up);
    }

    fn give_back(&mut self, lease: &Assignment, is_stranded: bool) {
        let partition = PartitionId(KEEPER as u16);
        self.end(lease, Some(Outcome::CutOff(Unanswered { partition, for_bytes: true, is_stranded })));
    }

    /// For so many seconds, does the tasks that `can_read`, and gives the others back. Returns how many there were of each.
    fn work(&mut self, seconds: usize, can_read: impl Fn(JobId) -> bool) -> (usize, usize) {
        let (mut done, mut in_vain) = (0, 0);
        for _ in 0..seconds {
            while let Some(lease) = self.lease() {
                if can_read(lease.job) {
                    self.end(&lease, DONE);
                    done += 1;
                } else {
                    self.give_back(&lease, self.up == ALL);
                    in_vain += 1;
                }
            }
            self.wait(1);
        }
        (done, in_vain)
    }

    fn waiting_for(&self, job: JobId, why: &Obstacle) -> usize {
        let scheduler = &self.scenario.databases[HERE].os().scheduler;
        let tasks = scheduler.parts[&job].tasks.iter_from(0);
        tasks.filter(|&(number, _)| scheduler.obstacle(job, number).as_ref() == Some(why)).count()
    }

    fn state(&self) -> JobState {
        self.scenario.job().state
    }

    /// Brings the bytes back, and returns how many tasks then run. No trace of the rest may stay.
    fn mend(&mut self) -> usize {
        self.up = ALL;
        let (done, _) = self.work(100, |_| true);
        for database in &self.scenario.databases {
            let mut rows = database.os().scheduler.census();
            rows.retain(|&(name, count)| count > 0 && name != "parts of jobs");
            assert_eq!((rows, database.broken_invariants()), (Vec::new(), 0));
        }
        done
    }
}

#[test]
fn they_rest_through_changes_of_leader_and_then_run_once() {
    for why in &WHY {
        let (readers, job, _) = &mut Readers::at_rest(why);
        let mut scouts = 0;
        for _ in 0..120 {
            readers.elect();
            scouts += readers.work(1, |_| false).1;
        }
        assert_eq!(scouts, if readers.up == ALL { 3 } else { 0 });
        assert_eq!(readers.waiting_for(*job, why), 4);
        assert_eq!((readers.mend(), readers.state()), (4, JobState::Done));
    }
}

#[test]
fn they_go_on_after_an_unsafe_recovery_of_the_partition_that_has_their_bytes() {
    for why in &WHY {
        let (readers, ..) = &mut Readers::at_rest(why);
        readers.wait(3);
        readers.scenario.recover(KEEPER, readers.scenario.databases[KEEPER].clone(), 1);
        readers.worker.come_back(&mut readers.scenario);
        readers.mend();
        assert_ne!(readers.state(), JobState::Running);
    }
}

#[test]
fn an_unsafe_recovery_of_their_own_partition_cancels_them_and_holds_up_no_later_reader() {
    for why in &WHY {
        let (readers, ..) = &mut Readers::at_rest(why);
        let earlier = readers.scenario.databases[HERE].clone();
        readers.work(20, |_| false);
        readers.scenario.recover(HERE, earlier, 1);
        assert!(readers.scenario.databases[HERE].os().scheduler.deferred.is_empty());
        readers.worker.come_back(&mut readers.scenario);
        readers.up = ALL;
        readers.wait(1);
        readers.submit("later", 2, "/x");
        assert_eq!((readers.mend(), readers.state()), (2, JobState::Cancelled));
    }
}

#[test]
fn their_job_is_cancelled_at_once_and_none_of_them_runs_afterwards() {
    for why in &WHY {
        let (readers, job, _) = &mut Readers::at_rest(why);
        readers.scenario.call(MAP, StopJob { job: *job, flaw: None }).unwrap();
        readers.wait(1);
        assert!(readers.scenario.databases[HERE].os().scheduler.deferred.is_empty());
        assert_eq!((readers.mend(), readers.state()), (0, JobState::Cancelled));
    }
}

#[test]
fn one_that_is_withdrawn_is_skipped_at_once_and_the_others_still_run() {
    for why in &WHY {
        let (readers, job, ids) = &mut Readers::at_rest(why);
        for _ in 0..2 {
            readers.scenario.call(HERE, Withdraw { job: *job, ids: ids[..2].into() }).unwrap();
        }
        let part = &readers.scenario.databases[HERE].os().scheduler.parts[job];
        assert_eq!((part.progress.skipped, readers.waiting_for(*job, why)), (2, 2), "{why:?}");
        assert_eq!(readers.mend(), 2);
        assert_eq!(readers.scenario.job().progress.skipped, 2);
    }
}

#[test]
fn a_scout_that_is_withdrawn_leaves_nobody_behind() {
    let (readers, job, _) = &mut Readers::at_rest(&WHY[1]);
    readers.wait(15);
    let scout = readers.lease().unwrap();
    readers.scenario.call(HERE, Withdraw { job: *job, ids: vec![scout.id.clone()] }).unwrap();
    readers.give_back(&scout, true);
    let task = readers.scenario.databases[HERE].os().scheduler.task(*job, scout.task).unwrap();
    assert_eq!(task.state, TaskState::Skipped);
    assert_eq!(readers.mend(), 3);
}

#[test]
fn those_of_a_replaced_file_do_not_wait_behind_those_of_one_that_is_still_stranded() {
    // More than are looked at in one tick.
    const EACH: usize = 300;
    // The tasks of a growing job make no file a suspect.
    for grows in [false, true] {
        let readers = &mut Readers::new();
        let [stranded, replaced] = ["/x", "/y"].map(|path| match grows {
            true => readers.grow(&path[1..], EACH, path).0,
            false => readers.submit(&path[1..], EACH as u32, path),
        });
        // The next scout then reads `/x`.
        readers.work(110, |_| false);
        assert_eq!([stranded, replaced].map(|job| readers.waiting_for(job, &WHY[1])), [EACH; 2]);
        readers.put(KEEPER, "/y");
        assert_eq!(readers.work(70, |job| job == replaced), (EACH, 1), "only a scout may try in vain");
        assert_eq!(readers.waiting_for(stranded, &WHY[1]), EACH);
        assert_eq!(readers.mend(), EACH);
    }
}

#[test]
fn those_of_a_replaced_file_do_not_wait_for_the_partition_that_had_it() {
    let readers = &mut Readers::new();
    // It reads no file, so it is a message or an argument that it lacks.
    let other = readers.submit("other", 1, "");
    let [kept, replaced] = ["/x", "/y"].map(|path| readers.submit(&path[1..], 300, path));
    readers.up = WITHOUT_KEEPER;
    assert_eq!(readers.work(5, |_| false), (0, 1));
    readers.put(HERE, "/y");
    assert_eq!(readers.work(130, |job| job == replaced), (300, 0));
    assert_eq!([other, kept].map(|job| readers.waiting_for(job, &WHY[0])), [1, 300]);
    assert_eq!(readers.mend(), 301);
}

#[test]
fn those_of_a_file_that_is_back_do_not_wait_for_a_turn_of_each_reader_of_another() {
    for grows in [false, true] {
        let readers = &mut Readers::new();
        let [stranded, mended] = ["/x", "/y"].map(|path| match grows {
            true => readers.grow(&path[1..], 40, path).0,
            false => readers.submit(&path[1..], 40, path),
        });
        readers.work(1000, |_| false);
        assert_eq!([stranded, mended].map(|job| readers.waiting_for(job, &WHY[1])), [40; 2]);
        // That is four turns.
        assert_eq!(readers.work(245, |job| job == mended).0, 40);
        assert_eq!(readers.mend(), 40);
    }
}

#[test]
fn all_of_them_try_once_more_when_a_holder_returns() {
    let readers = &mut Readers::new();
    readers.scenario.hear(beat(0, 0));
    let paths = Vec::from_iter((0..8).map(|number| format!("/{number}")));
    paths.iter().for_each(|path| readers.put(KEEPER, path));
    let jobs = Vec::from_iter(paths.iter().map(|path| readers.submit(&path[1..], 1, path)));
    readers.work(100, |_| false);
    readers.scenario.hear(beat(0, 0));
    assert_eq!(readers.work(3, |job| job == jobs[7]), (1, 7));
    assert_eq!(readers.work(10, |_| false), (0, 0));
    assert_eq!(readers.mend(), 7);
}

impl Readers {
    /// Makes `/large`, on a holder that then falls silent. Returns its volume, and a job of 300 readers that all wait.
    fn without_holder(&mut self) -> (VolumeId, JobId) {
        self.scenario.hear(beat(0, 0));
        let volume = self.scenario.open_volume(KEEPER, Default::default()).unwrap().volume;
        let write = FileOp::Write {
            path: "/large".parse().unwrap(),
            content: content([placed(volume, 0, 1)]),
            replace: false,
        };
        let _parked = self.scenario.call(KEEPER, Transact { ops: vec![write] });
        self.scenario.close_volume(volume);
        self.wait(10);
        let job = self.submit("job", 300, "/large");
        assert_eq!(self.work(70, |_| false), (0, 0), "none takes a slot");
        self.wait(2);
        assert_eq!(self.waiting_for(job, &Obstacle::Holders), 300);
        (volume, job)
    }
}

#[test]
fn those_whose_holders_are_down_take_no_slot_and_run_when_one_returns() {
    let readers = &mut Readers::new();
    readers.without_holder();
    readers.scenario.hear(beat(0, 0));
    assert_eq!(readers.work(4, |_| true), (300, 0));
    assert_eq!(readers.mend(), 0);
}

#[test]
fn those_whose_holders_are_down_run_once_their_file_is_replaced_or_given_up() {
    for is_replaced in [true, false] {
        let readers = &mut Readers::new();
        readers.without_holder();
        if is_replaced {
            readers.put(KEEPER, "/large");
        } else {
            let remove = SetHolderState {
                holder: Identity::Key(0).holder(),
                state: StoreState::Removed,
                accepts_loss: true,
            };
            readers.scenario.call(MAP, remove).unwrap();
        }
        assert_eq!(readers.work(40, |_| true), (300, 0));
    }
}

#[test]
fn a_hint_whose_holders_are_down_keeps_nobody_from_a_volume_that_has_moved() {
    let readers = &mut Readers::new();
    let (volume, job) = readers.without_holder();
    readers.scenario.call(MAP, StopJob { job, flaw: None }).unwrap();
    readers.scenario.hear(beat(1, 1));
    readers.wait(1);
    assert!(readers.scenario.databases[HERE].os().scheduler.deferred.is_empty());
    let number = readers.scenario.databases[KEEPER].volume(volume).unwrap().holdings[1].number;
    let findings = vec![(volume, Finding::Whole { number })];
    readers.scenario.call(KEEPER, ReportHoldings { identity: Identity::Key(1), life: 0, findings }).unwrap();
    readers.submit("later", 5, "/large");
    assert_eq!(readers.work(3, |_| true), (5, 0));
}
