//! A job that has ended has delivered its mail.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, Kernel, MAP, Scenario};
use crate::sizes::{HERE, THERE, growing_job, named};
use tablestack_engine::Header;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::growing::{CloseJob, Grow};
use tablestack_protocol::jobs::{JobState, StopJob};
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::{Name, PartitionId};

/// More than one entry delivers to its own partition.
const MESSAGES: usize = 100_000;

/// A closed job, whose only task has just sent to a mailbox on `home`.
fn job_that_has_sent(home: usize) -> Scenario {
    let mut scenario = growing_job();
    let is_there = |name: &String| scenario.databases[MAP].map().home_of(name) == PartitionId(home as u16);
    let mailbox = Name::from((0..).map(|number| format!("box{number}")).find(is_there).unwrap());
    scenario.call(HERE, Grow { job: JOB, additions: named(HERE, "sender", &[0]) }).unwrap();
    scenario.call(MAP, CloseJob { job: JOB }).unwrap();
    (0..4).for_each(|_| report(&mut scenario));
    let worker = Puppet::hire(&mut scenario, HERE, 1);
    let send = Outgoing { to: Receiver::Mailbox(mailbox), body: Body::Inline(Default::default()) };
    let lease = worker.leases(&scenario).remove(0);
    worker.report(
        &mut scenario,
        &lease,
        0,
        Effects { sends: vec![send; MESSAGES], ..Effects::default() },
        DONE,
    );
    scenario
}

/// A tick passes, in which the work partitions talk only with the map partition.
fn report(scenario: &mut Scenario) {
    for at in [HERE, THERE] {
        scenario.entry_with(at, Header { ticks: 1, ..Header::default() }, None::<Call>);
        scenario.drain(&[MAP, at]);
    }
}

#[test]
fn a_job_is_done_only_once_its_messages_are_in_their_mailboxes() {
    for home in [HERE, THERE] {
        let mut scenario = job_that_has_sent(home);
        for round in 0..20 {
            if round == 10 {
                scenario.drain(&[HERE, THERE]);
            }
            report(&mut scenario);
            let arrived = scenario.databases[home].os().mail.messages.len();
            assert!(arrived == MESSAGES || scenario.job().state == JobState::Running);
        }
        assert_eq!(scenario.job().state, JobState::Done);
    }
}

#[test]
fn a_job_whose_mail_is_stuck_can_be_cancelled() {
    let mut scenario = job_that_has_sent(THERE);
    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    (0..4).for_each(|_| report(&mut scenario));
    assert!(scenario.job().settled);
}
