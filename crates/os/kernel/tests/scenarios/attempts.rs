//! Attempts that end as they should not: with their worker, or at the wrong step.

use crate::scenario::{Call, JOB, Kernel, Scenario};
use tablestack_engine::{Database, Header};
use tablestack_protocol::exchange::{
    Assignment, Effects, Exchange, Opening, Outcome, Particulars, Report, Worker,
};
use tablestack_protocol::limits::{MAX_LOSSES, OUTAGES_IN_A_LOSS};
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{PartitionId, SessionId, TaskRef, Time, WorkerId};

const HERE: PartitionId = PartitionId(1);

/// One partition, and one worker of one slot at a time.
struct Workshop {
    database: Database,
    term: u64,
    session: SessionId,
}

impl Workshop {
    fn of(specs: Vec<Spec>) -> Workshop {
        let session = SessionId { worker: WorkerId(0), stay: 1 };
        let mut workshop = Workshop { database: Scenario::new(1).databases.remove(1), term: 1, session };
        let task = |(number, spec)| NewTask { number, id: format!("task-{number}").into(), slots: 1, spec };
        let tasks = (0..).zip(specs).map(task).collect();
        workshop
            .entry(0, Some(Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }.into()));
        workshop
    }

    /// Returns the lease that the worker is given, if any.
    fn entry(&mut self, ticks: u8, call: Option<Call>) -> Option<Assignment> {
        self.database.begin(Header { term: self.term, ticks, ..Header::default() });
        if let Some(call) = call {
            self.database.call(&call.encode(None), None).unwrap();
        }
        let notices = self.database.finish();
        let assignments = notices.into_iter().flat_map(|(to, from)| {
            self.database.os().scheduler.assignments(SessionId::from_bits(to.id), from)
        });
        assignments.flat_map(|assignments| assignments.assignments).last()
    }

    fn exchange(&mut self, opening: Option<Opening>, reports: Vec<Report>) -> Option<Assignment> {
        let session = self.session;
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
        self.entry(0, Some(exchange.into()))
    }

    fn hire(&mut self) -> Option<Assignment> {
        self.session.worker.0 += 1;
        let name = format!("worker-{}", self.session.worker.0);
        let worker =
            Worker { name: name.as_str().into(), node: name.into(), slots: 1, equipment: Default::default() };
        self.exchange(Some(Opening { worker, at: Time(1), rests: false }), Vec::new())
    }

    fn finish(&mut self, lease: Assignment, effects: Effects) -> Option<Assignment> {
        let outcome = Some(Outcome::Done { result: [0; 32] });
        self.exchange(
            None,
            vec![Report { lease_id: lease.lease_id, part: 0, effects, outcome, worked: None }],
        )
    }

    /// Kills each worker that is given the task, up to 255 of them, and returns how many that was.
    fn count_victims(mut self, with_leader: bool, says_that_it_begins: bool) -> u8 {
        let mut victims = 0;
        while victims < u8::MAX
            && let Some(Assignment { lease_id, probation, .. }) = self.hire()
        {
            if says_that_it_begins && probation.is_some_and(|probation| probation.is_last) {
                let effects = Effects::default();
                self.exchange(None, vec![Report { lease_id, part: 0, effects, outcome: None, worked: None }]);
            }
            victims += 1;
            self.term += u64::from(with_leader);
            // Its leases expire, and then the poison task's turn comes.
            self.entry(u8::MAX, None);
            self.entry(u8::MAX, None);
        }
        assert_eq!(self.database.os().scheduler.parts.get(&JOB).unwrap().progress.failed, 1);
        victims
    }
}

#[test]
fn an_outage_counts_against_a_task_far_less_than_a_dead_worker_but_it_counts() {
    let victims = |with_leader| Workshop::of(vec![Spec::default()]).count_victims(with_leader, true);
    assert_eq!(victims(false), MAX_LOSSES);
    assert_eq!(victims(true), MAX_LOSSES * OUTAGES_IN_A_LOSS);
}

#[test]
fn a_last_death_before_the_task_has_begun_counts_like_an_outage() {
    let victims = Workshop::of(vec![Spec::default()]).count_victims(false, false);
    assert_eq!(victims, MAX_LOSSES - 1 + OUTAGES_IN_A_LOSS);
}

#[test]
fn a_task_that_is_ended_at_an_early_step_leaves_no_mail_behind() {
    // More messages than one step takes.
    const MESSAGES: u32 = 70_000;
    let collector = TaskRef { partition: HERE, number: 1 };
    let sender = Spec { receivers: (0..MESSAGES).map(|_| collector).collect(), ..Spec::default() };
    let mut workshop =
        Workshop::of(vec![sender, Spec { messages: MESSAGES, in_steps: true, ..Spec::default() }]);
    let lease = workshop.hire().unwrap();
    let send = |_| Outgoing { to: Receiver::Task(collector), body: Body::Inline(vec![0; 100].into()) };
    let effects = Effects { sends: (0..MESSAGES).map(send).collect(), ..Effects::default() };
    let step = workshop.finish(lease, effects).or_else(|| workshop.entry(0, None)).unwrap();
    assert!(matches!(&step.particulars, Particulars::Step(step) if !step.last));
    while workshop.database.has_chores() {
        workshop.entry(0, None);
    }
    assert_eq!(workshop.database.os().scheduler.parts.get(&JOB).unwrap().unconsumed, u64::from(MESSAGES));

    workshop.finish(step, Effects::default());
    let part = workshop.database.os().scheduler.parts.get(&JOB).unwrap();
    assert_eq!((part.progress.done, part.unconsumed), (2, 0));
}
