//! A hostile worker or submitter may refer to a task on a partition that is not one of its job's.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, Kernel, MAP, Scenario};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::growing::{Additions, BeginJob, Grow, NamedTask, home};
use tablestack_protocol::jobs::{RemoveJob, StopJob};
use tablestack_protocol::limits::MAX_HOMES;
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::{PartitionId, TaskRef};

/// The one partition that is not the job's.
const STRANGER: usize = MAX_HOMES + 1;

fn all_but_the_stranger() -> Vec<usize> {
    (MAP..STRANGER).collect()
}

/// Also returns the partition in whose outbox the mail is.
fn with_mail_for_the_stranger() -> (Scenario, usize) {
    let mut scenario = Scenario::new(STRANGER as u16);
    scenario
        .call(MAP, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
        .unwrap();
    scenario.settle(&all_but_the_stranger());
    let (after, reads, work) = Default::default();
    let task = NamedTask {
        id: "task".into(),
        slots: 1,
        priority: 0,
        retries: 0,
        after,
        reads,
        work,
        needs: Default::default(),
        terms: Default::default(),
    };
    let at = usize::from(home(&scenario.job().partitions, &task.id).0);
    let additions = Additions { constants: Vec::new(), tasks: vec![task] };
    scenario.call(at, Grow { job: JOB, additions }).unwrap();

    let worker = Puppet::hire(&mut scenario, at, 1);
    let lease = worker.leases(&scenario).remove(0);
    let to = Receiver::Task(TaskRef { partition: PartitionId(STRANGER as u16), number: 0 });
    let sends = vec![Outgoing { to, body: Body::Inline(Default::default()) }];
    worker.report(&mut scenario, &lease, 0, Effects { sends, ..Effects::default() }, DONE);
    (scenario, at)
}

fn remove_job(scenario: &mut Scenario) {
    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.call(MAP, RemoveJob { job: JOB }).unwrap();
    scenario.settle(&[MAP, STRANGER]);
}

fn stranger_has_a_part(scenario: &Scenario) -> bool {
    let scheduler = &scenario.databases[STRANGER].os().scheduler;
    !scheduler.parts.is_empty() || !scheduler.empty_parts.is_empty()
}

#[test]
fn the_part_that_a_stray_reference_makes_is_removed_with_its_job() {
    let (mut scenario, sender) = with_mail_for_the_stranger();
    scenario.deliver(sender, STRANGER);
    assert!(stranger_has_a_part(&scenario));
    remove_job(&mut scenario);
    assert!(!stranger_has_a_part(&scenario));
}

#[test]
fn a_stray_reference_that_comes_after_the_removal_makes_no_part() {
    let (mut scenario, sender) = with_mail_for_the_stranger();
    remove_job(&mut scenario);
    scenario.deliver(sender, STRANGER);
    assert!(!stranger_has_a_part(&scenario));
}
