//! A task finds a deep path in one trip, returns nothing, and still notices when any name on it changes.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, Kernel, Scenario, write};
use tablestack_engine::{Header, Service};
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::programs::Program;
use tablestack_protocol::tasks::{NewTask, Outputs, Spec, Submit, TaskState, Work};

/// The homes of `a` and `b`, and of `c` and `f`.
const UPPER: usize = 1;
const LOWER: usize = 2;
const PATH: &str = "/top/a/b/c/f";

struct Walker {
    scenario: Scenario,
    reader: usize,
    worker: Puppet,
}

fn rename(from: &str, to: &str) -> FileOp {
    FileOp::Rename { from: from.parse().unwrap(), to: to.parse().unwrap(), replace: false }
}

impl Walker {
    /// The reader knows `/top`, and every other name is at its home.
    fn new(reader: usize) -> Walker {
        let mut scenario = Scenario::new(reader as u16);
        let worker = Puppet::hire(&mut scenario, reader, 1);
        let mut walker = Walker { scenario, reader, worker };
        walker.transact(UPPER, vec![write("/top/a/other", false)]);
        walker.transact(LOWER, vec![write(PATH, false), write("/top/a/b/c/beside", false)]);
        walker.transact(reader, vec![FileOp::Stat { path: "/top".parse().unwrap() }]);
        walker.wait(&walker.all(), 3);
        walker
    }

    fn all(&self) -> [usize; 3] {
        [UPPER, LOWER, self.reader]
    }

    fn transact(&mut self, at: usize, ops: Vec<FileOp>) {
        self.transact_among(&self.all(), at, ops);
        assert_eq!(self.rows(at, "parked transactions"), 0);
    }

    fn transact_among(&mut self, up: &[usize], at: usize, ops: Vec<FileOp>) {
        let _parked = self.scenario.call(at, Transact { ops });
        self.scenario.drain(up);
    }

    fn wait(&mut self, up: &[usize], seconds: usize) {
        for &at in up.iter().cycle().take(seconds * up.len()) {
            let mut header = Header { ticks: 10, ..*self.scenario.databases[at].header() };
            header.stamp.time = header.stamp.time.after(TICK * 10);
            self.scenario.entry_with(at, header, None::<Call>);
            self.scenario.databases[at].check().unwrap();
            self.scenario.drain(up);
            self.worker.beat(&mut self.scenario);
        }
    }

    fn submit(&mut self, path: &str, outputs: Outputs) {
        self.submit_work(path, Work::Sim { sleep_ms: 0, outputs });
    }

    fn submit_work(&mut self, path: &str, work: Work) {
        let work = Encoded::new(&work);
        let spec = Spec { reads: [path].into_iter().collect(), work, ..Spec::default() };
        let tasks = vec![NewTask { number: 0, id: "reader".into(), slots: 1, spec }];
        let submit = Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() };
        self.scenario.call(self.reader, submit).unwrap();
    }

    /// Has the task walk, and start after three hops.
    fn start(&mut self, outputs: Outputs) {
        self.submit(PATH, outputs);
        for (from, to) in [(self.reader, UPPER), (UPPER, LOWER), (LOWER, self.reader)] {
            assert_eq!(self.task().0, TaskState::Ready);
            self.scenario.deliver(from, to);
        }
        assert_eq!(self.task(), (TaskState::Running, 1));
    }

    fn report(&mut self, files: Vec<FileOp>) {
        let lease = self.worker.leases(&self.scenario).remove(0);
        self.worker.report(&mut self.scenario, &lease, 0, Effects { files, ..Effects::default() }, DONE);
    }

    fn task(&self) -> (TaskState, u32) {
        let task = self.scenario.databases[self.reader].os().scheduler.task(JOB, 0).unwrap();
        (task.state, task.attempts)
    }

    fn rows(&self, at: usize, kind: &str) -> usize {
        self.scenario.databases[at].os().files.census().into_iter().find(|row| row.0 == kind).unwrap().1
    }
}

#[test]
fn a_deep_path_takes_a_hop_for_each_home_and_no_loan_and_its_bits_expire() {
    let walker = &mut Walker::new(3);
    walker.start(Outputs::default());
    walker.report(Vec::new());
    assert_eq!((walker.task(), walker.rows(3, "loans")), ((TaskState::Done, 1), 1));
    assert!(walker.rows(UPPER, "reader bits") > 0);
    walker.wait(&walker.all(), 10);
    assert_eq!([UPPER, LOWER].map(|at| walker.rows(at, "reader bits")), [0, 0]);
}

#[test]
fn a_file_that_its_reader_will_delete_comes_with_the_walk() {
    let walker = &mut Walker::new(3);
    walker.start(Outputs { deletes: vec![PATH.parse().unwrap()], ..Outputs::default() });
    walker.report(vec![FileOp::Delete { path: PATH.parse().unwrap(), recursive: true }]);
    assert_eq!(walker.task(), (TaskState::Done, 1));
}

#[test]
fn so_does_a_file_that_a_program_will_delete() {
    let walker = &mut Walker::new(3);
    let program = Program { deletes: vec![PATH.parse().unwrap()], ..Program::default() };
    walker.submit_work(PATH, Work::Exec(Box::new(program)));
    walker.scenario.drain(&walker.all());
    walker.report(vec![FileOp::Delete { path: PATH.parse().unwrap(), recursive: true }]);
    assert_eq!(walker.task(), (TaskState::Done, 1));
}

#[test]
fn a_task_runs_again_if_any_name_on_its_path_has_changed_however_long_it_has_run() {
    // Partition 67 has its bits in another word than partition 3, at the same place.
    for (reader, seconds) in [(3, 0), (67, 0), (3, 12)] {
        for moved in ["/top/a", "/top/a/b", "/top/a/b/c", PATH, "/top/a/b/c/beside"] {
            for writer in [UPPER, LOWER, reader] {
                let walker = &mut Walker::new(reader);
                walker.start(Outputs::default());
                walker.wait(&walker.all(), seconds);
                let is_on_path = PATH.starts_with(moved);
                let anew = is_on_path.then(|| write(PATH, false));
                walker.transact(writer, [rename(moved, "/top/away")].into_iter().chain(anew).collect());
                walker.report(Vec::new());
                walker.scenario.drain(&walker.all());
                let expected = if is_on_path { (TaskState::Running, 2) } else { (TaskState::Done, 1) };
                assert_eq!(walker.task(), expected, "partition {writer} moved {moved} after {seconds} s");
            }
        }
    }
}

#[test]
fn a_trail_that_its_revocation_or_its_expiry_has_overtaken_is_not_used() {
    for seconds in [0, 12] {
        let walker = &mut Walker::new(3);
        // The lower home gives back its loan of `a`.
        walker.wait(&walker.all(), 35);
        walker.transact(3, vec![FileOp::Stat { path: "/top".parse().unwrap() }]);
        walker.submit(PATH, Outputs::default());
        walker.scenario.deliver(3, UPPER);
        walker.scenario.deliver(UPPER, LOWER);
        walker.wait(&[UPPER, 3], seconds);
        walker.transact_among(&[UPPER, 3], UPPER, vec![rename("/top/a", "/top/away")]);
        assert_eq!(walker.rows(UPPER, "parked transactions"), 0);
        walker.scenario.drain(&walker.all());
        assert_eq!(walker.task(), (TaskState::Failed, 1));
    }
}

#[test]
fn a_reader_that_is_down_holds_up_only_the_names_that_it_has_passed() {
    let (walker, up) = (&mut Walker::new(3), &[UPPER, LOWER]);
    walker.start(Outputs::default());
    walker.wait(up, 60);
    walker.transact_among(up, LOWER, vec![write("/top/a/b/c/beside", true), write("/top/a/b/c/new", false)]);
    assert_eq!(walker.rows(LOWER, "parked transactions"), 0);
    walker.transact_among(up, LOWER, vec![write(PATH, true)]);
    walker.wait(up, 5);
    assert_eq!(walker.rows(LOWER, "parked transactions"), 1);
    walker.wait(&walker.all(), 20);
    for kind in ["parked transactions", "reader bits", "revoked names"] {
        assert_eq!(walker.all().map(|at| walker.rows(at, kind)), [0; 3], "{kind}");
    }
}

#[test]
fn a_path_of_more_names_than_all_its_walks_can_follow_is_found() {
    for depth in [61, 62, 63, 64, 400] {
        let (walker, path) = (&mut Walker::new(3), format!("/top/a{}/f", "/d".repeat(depth)));
        walker.transact(LOWER, vec![write(&path, false)]);
        walker.submit(&path, Outputs::default());
        walker.scenario.drain(&walker.all());
        walker.report(Vec::new());
        walker.scenario.drain(&walker.all());
        assert_eq!(walker.task(), (TaskState::Done, 1));
    }
}
