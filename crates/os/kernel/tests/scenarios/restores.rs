//! A backup is restored under a worker that runs on.

use crate::scenario::{JOB, Kernel, Scenario};
use tablestack_protocol::exchange::SessionRefusal;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{Refusal, SessionId, Time, WorkerId, codec};

/// The answer of an exchange of a worker with one slot, which opens its stay if it has had none.
fn exchange(scenario: &mut Scenario, renewals: u64, reports: Vec<Report>) -> Result<u64, Refusal> {
    let session = SessionId { worker: WorkerId(1), stay: 1 };
    let worker =
        Worker { name: "worker".into(), node: "node".into(), slots: 1, equipment: Default::default() };
    let opening = (renewals == 0).then_some(Opening { worker, at: Time(1), rests: false });
    let exchange = Exchange {
        session,
        opening,
        lent: 1,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals,
        reports,
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    };
    scenario.call(1, exchange).map(|answer| codec::decode(&answer).unwrap())
}

fn submit(scenario: &mut Scenario, id: &str) {
    let tasks = vec![NewTask { number: 0, id: id.into(), slots: 1, spec: Spec::default() }];
    scenario.call(1, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
}

#[test]
fn a_result_from_an_undone_history_is_not_taken_for_the_task_that_has_its_lease_id_now() {
    let mut scenario = Scenario::new(1);
    let renewals = exchange(&mut scenario, 0, Vec::new()).unwrap();
    let backup = scenario.databases.clone();
    submit(&mut scenario, "undone");
    let renewals = exchange(&mut scenario, renewals, Vec::new()).unwrap();

    scenario.databases = backup;
    submit(&mut scenario, "other");
    let outcome = Some(Outcome::Done { result: [1; 32] });
    let report = Report { lease_id: 0, part: 0, effects: Effects::default(), outcome, worked: None };
    let answer = exchange(&mut scenario, renewals, vec![report]);
    let part = scenario.databases[1].os().scheduler.parts.get(&JOB).unwrap();
    assert_eq!((part.leases, part.progress.done, answer), (1, 0, Err(SessionRefusal::Undone.into())));
}

#[test]
fn a_stay_that_began_after_the_backup_is_undone_too() {
    let mut scenario = Scenario::new(1);
    let backup = scenario.databases.clone();
    let renewals = exchange(&mut scenario, 0, Vec::new()).unwrap();
    scenario.databases = backup;
    assert_eq!(exchange(&mut scenario, renewals, Vec::new()), Err(SessionRefusal::Undone.into()));
}
