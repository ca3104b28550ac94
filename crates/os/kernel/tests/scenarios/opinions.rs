//! A task has failed on the only free worker, and perhaps for that worker's fault. The other one is busy.

use crate::scenario::{JOB, Kernel, Scenario};
use tablestack_engine::Header;
use tablestack_protocol::exchange::{Blame, Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::streams::Trim;
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{JobId, LeaseId, PartitionId, SessionId, TaskNumber, WorkerId, codec};

const OTHER_JOB: JobId = JobId(2);
const FREE: u64 = 1;
const BUSY: u64 = 2;

/// The free worker is at partition 1, with the task in doubt.
struct Doubt {
    scenario: Scenario,
    busy_at: usize,
}

impl Doubt {
    fn new(busy_at: usize, busy_with: JobId) -> Doubt {
        let mut doubt = Doubt { scenario: Scenario::new(2), busy_at };
        doubt.submit(busy_at, busy_with, 1);
        doubt.hire(BUSY);
        doubt.submit(1, JOB, 0);
        doubt.hire(FREE);
        doubt.report(FREE, 0, Outcome::Failed { error: "no such program".into(), blame: Blame::Unclear });
        doubt
    }

    fn submit(&mut self, at: usize, job: JobId, number: TaskNumber) {
        let task = NewTask { number, id: number.to_string().into(), slots: 1, spec: Spec::default() };
        self.scenario
            .call(at, Submit { job, reuses: false, chunk: number, tasks: vec![task], edges: Vec::new() })
            .unwrap();
    }

    fn hire(&mut self, id: u64) {
        let worker = Worker {
            name: format!("w{id}").into(),
            node: format!("node-{id}").into(),
            slots: 1,
            equipment: Default::default(),
        };
        self.exchange(id, Some(Opening { worker, at: Default::default(), rests: false }), Vec::new());
    }

    fn report(&mut self, id: u64, lease_id: LeaseId, outcome: Outcome) {
        let effects = Effects::default();
        self.exchange(
            id,
            None,
            vec![Report { lease_id, part: 0, effects, outcome: Some(outcome), worked: None }],
        );
    }

    fn exchange(&mut self, id: u64, opening: Option<Opening>, reports: Vec<Report>) {
        let (session, at) =
            (SessionId { worker: WorkerId(id), stay: 1 }, if id == BUSY { self.busy_at } else { 1 });
        let exchange = Exchange {
            session,
            opening,
            lent: 1,
            reserve: 0,
            leaving: false,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports,
            lent_amounts: Default::default(),
            widest_elsewhere: 0,
        };
        self.scenario.call(at, exchange).unwrap();
    }

    /// A stream that is not trimmed looks stalled.
    fn carry(&mut self, from: usize, to: usize) {
        let next = codec::decode(&self.scenario.call(to, self.scenario.delivery(from, to)).unwrap()).unwrap();
        self.scenario.call(from, Trim { delivered: vec![(PartitionId(to as u16), next)] }).unwrap();
    }

    /// The partitions hear each other meanwhile only if they are `in_touch`.
    fn wait(&mut self, seconds: u32, in_touch: bool) -> TaskState {
        for _ in 0..10 * seconds {
            for at in [1, 2] {
                let mut header = Header { ticks: 1, ..*self.scenario.databases[at].header() };
                header.stamp.time.0 += TICK.as_micros() as u64;
                self.scenario.entry_with(at, header, Vec::<Exchange>::new());
            }
            [FREE, BUSY].into_iter().for_each(|id| self.exchange(id, None, Vec::new()));
            if in_touch {
                [(1, 2), (2, 1)].into_iter().for_each(|(from, to)| self.carry(from, to));
            }
        }
        self.scenario.databases[1].os().scheduler.parts[&JOB].tasks.get(0).unwrap().state
    }
}

#[test]
fn a_task_is_blamed_after_ten_seconds_if_nothing_shows_that_its_job_works() {
    for busy_at in [1, 2] {
        let mut doubt = Doubt::new(busy_at, OTHER_JOB);
        assert_eq!(doubt.wait(9, true), TaskState::Ready);
        assert_eq!(doubt.wait(2, true), TaskState::Failed);
        let task = doubt.scenario.databases[1].os().scheduler.parts[&JOB].tasks.get(0).unwrap();
        let error = task.pending().unwrap().history.as_ref().unwrap().error.as_deref();
        assert_eq!(error, Some("on node-1, and no other worker was free to try it: no such program"));
    }
}

#[test]
fn a_task_waits_while_another_of_its_job_runs_elsewhere() {
    for busy_at in [1, 2] {
        assert_eq!(Doubt::new(busy_at, JOB).wait(30, true), TaskState::Ready);
    }
}

#[test]
fn a_task_waits_if_another_of_its_job_is_done() {
    let mut doubt = Doubt::new(2, JOB);
    doubt.submit(2, OTHER_JOB, 0);
    doubt.report(BUSY, 0, Outcome::Done { result: [0; 32] });
    assert_eq!(doubt.wait(30, true), TaskState::Ready);
}

#[test]
fn a_task_waits_if_its_worker_is_set_aside() {
    let mut doubt = Doubt::new(1, OTHER_JOB);
    doubt.submit(1, JobId(3), 0);
    doubt.report(FREE, 1, Outcome::Failed { error: "no scratch folder".into(), blame: Blame::Worker });
    assert_eq!(doubt.wait(30, true), TaskState::Ready);
}

#[test]
fn a_partition_that_is_silent_for_a_while_may_still_know_a_worker() {
    let mut doubt = Doubt::new(2, JOB);
    for _ in 0..2 {
        assert_eq!(doubt.wait(9, false), TaskState::Ready);
        assert_eq!(doubt.wait(30, true), TaskState::Ready);
    }
}

#[test]
fn a_partition_that_stays_silent_keeps_no_wrong_task_from_failing() {
    assert_eq!(Doubt::new(2, OTHER_JOB).wait(11, false), TaskState::Failed);
}

#[test]
fn a_task_waits_for_a_partition_that_may_have_the_evidence() {
    let mut doubt = Doubt::new(1, OTHER_JOB);
    assert_eq!(doubt.wait(30, false), TaskState::Ready);
    assert_eq!(doubt.wait(1, true), TaskState::Failed);
}
