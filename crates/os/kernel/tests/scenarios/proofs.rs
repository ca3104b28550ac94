//! A worker reads only what its own tasks are given.

use crate::scenario::{JOB, Kernel, MAP, Scenario};
use tablestack_protocol::exchange::SessionRefusal;
use tablestack_protocol::exchange::{
    Assignment, Effects, Exchange, LeaseProof, Opening, Outcome, Report, SessionProof, Worker, WorkerKey,
};
use tablestack_protocol::growing::{Additions, BeginJob, Grow, JobKey, NamedTask, ReadValues, home};
use tablestack_protocol::mail::{Body, Message, Outgoing, ReadMail, Receiver};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{PartitionId, SessionId, TaskRef, Time, codec};

fn session_proof(key: u64) -> SessionProof {
    SessionProof { session: SessionId { worker: WorkerKey(key).worker(), stay: 1 }, key: WorkerKey(key) }
}

/// An exchange of a worker with one slot. Returns the lease that it then has.
fn exchange(
    scenario: &mut Scenario,
    at: usize,
    session_proof: SessionProof,
    reports: Vec<Report>,
) -> Option<Assignment> {
    let worker =
        Worker { name: "worker".into(), node: "node".into(), slots: 1, equipment: Default::default() };
    let (session, opening) = (session_proof.session, Some(Opening { worker, at: Time(1), rests: false }));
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
    scenario.call(at, exchange).unwrap();
    scenario.databases[at].os().scheduler.assignments(session, 0).pop()?.assignments.pop()
}

fn done(lease: &Assignment, sends: Vec<Outgoing>) -> Vec<Report> {
    let (effects, outcome) =
        (Effects { sends, ..Effects::default() }, Some(Outcome::Done { result: [0; 32] }));
    vec![Report { lease_id: lease.lease_id, part: 0, effects, outcome, worked: None }]
}

#[test]
fn only_the_holder_of_a_live_lease_reads_its_mail() {
    let (mut scenario, holder, other) = (Scenario::new(1), session_proof(1), session_proof(2));
    let receiver = TaskRef { partition: PartitionId(1), number: 1 };
    let specs = [
        Spec { receivers: [receiver].into_iter().collect(), ..Spec::default() },
        Spec { messages: 1, ..Spec::default() },
    ];
    let tasks = (0..).zip(specs).map(|(number, spec)| NewTask {
        number,
        id: number.to_string().into(),
        slots: 1,
        spec,
    });
    scenario
        .call(1, Submit { job: JOB, reuses: false, chunk: 0, tasks: tasks.collect(), edges: Vec::new() })
        .unwrap();
    let sender = exchange(&mut scenario, 1, holder, Vec::new()).unwrap();
    let secret = Outgoing { to: Receiver::Task(receiver), body: Body::Inline("secret".into()) };
    let lease = exchange(&mut scenario, 1, holder, done(&sender, vec![secret])).unwrap();
    exchange(&mut scenario, 1, other, Vec::new());

    let read = |scenario: &Scenario, session_proof| {
        let read = ReadMail { lease: LeaseProof { session_proof, lease_id: lease.lease_id }, from: 0 };
        scenario.databases[1].ask(&read).map(|page| codec::decode::<Vec<Message>>(&page).unwrap().len())
    };
    assert_eq!(read(&scenario, holder), Ok(1));
    assert_eq!(read(&scenario, other), Err(SessionRefusal::NoSuchLease.into()));
    assert_eq!(
        read(&scenario, SessionProof { key: other.key, ..holder }),
        Err(SessionRefusal::NotYours.into())
    );
    exchange(&mut scenario, 1, holder, done(&lease, Vec::new()));
    assert_eq!(read(&scenario, holder), Err(SessionRefusal::NoSuchLease.into()));
}

/// Begins a growing job with one task, and returns the lease of that and its partition.
fn lease_in_growing_job(scenario: &mut Scenario, key: JobKey) -> (Assignment, usize) {
    let all: Vec<_> = (0..scenario.databases.len()).collect();
    scenario.call(MAP, BeginJob { name: "job".into(), key, user: None, reuses: false }).unwrap();
    scenario.settle(&all);
    let (after, reads, work) = Default::default();
    let tasks = vec![NamedTask {
        id: "task".into(),
        slots: 1,
        priority: 0,
        retries: 0,
        after,
        reads,
        work,
        needs: Default::default(),
        terms: Default::default(),
    }];
    let at = home(&scenario.job().partitions, "task").0.into();
    scenario.call(at, Grow { job: JOB, additions: Additions { constants: Vec::new(), tasks } }).unwrap();
    (exchange(scenario, at, session_proof(1), Vec::new()).unwrap(), at)
}

#[test]
fn values_are_read_only_with_the_key_that_comes_with_a_lease() {
    let mut scenario = Scenario::new(2);
    let (lease, at) = lease_in_growing_job(&mut scenario, JobKey(7));
    let read = |key| scenario.databases[at].ask(&ReadValues { job: JOB, key, names: Vec::new() }).map(drop);
    assert_eq!(read(lease.values.unwrap().key), Ok(()));
    assert_eq!(read(JobKey(8)), Err(SessionRefusal::NoSuchLease.into()));
}

/// After a restore a job's number is given out again, perhaps with other partitions.
#[test]
fn each_lease_says_where_the_values_of_its_job_are() {
    for partitions in [3, 2] {
        let mut scenario = Scenario::new(partitions);
        let (lease, _) = lease_in_growing_job(&mut scenario, JobKey(7));
        assert_eq!(lease.values.unwrap().homes, scenario.job().partitions);
    }
}
