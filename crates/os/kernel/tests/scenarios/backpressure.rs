//! Tasks do not start while what they would send has nowhere to go.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, Kernel, Scenario};
use crate::sizes::{HERE, THERE, growing_job, named};
use tablestack_engine::Header;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::growing::Grow;
use tablestack_protocol::limits::{CALL_BYTES, MAILBOX_MESSAGES};
use tablestack_protocol::mail::{Body, Outgoing, Receiver, RemoveMailbox, SendMail, Step};
use tablestack_protocol::streams::Trim;
use tablestack_protocol::tasks::{NewTask, Obstacle, Spec, Submit};
use tablestack_protocol::{Name, PartitionId, Refusal, TaskRef};

fn pass(scenario: &mut Scenario, at: usize, ticks: u8, held: bool) {
    scenario.entry_with(at, Header { ticks, held, ..Header::default() }, None::<Call>);
}

fn obstacle(scenario: &Scenario, number: u32) -> Option<Obstacle> {
    scenario.databases[HERE].os().scheduler.obstacle(JOB, number)
}

#[test]
fn a_full_partition_holds_back_its_senders_for_as_long_as_it_says_so() {
    let mut scenario = Scenario::new(2);
    pass(&mut scenario, THERE, 0, true);
    scenario.deliver(THERE, HERE);
    let task = |number, partition| {
        let receivers =
            [TaskRef { partition: PartitionId(partition as u16), number: 9 }].into_iter().collect();
        NewTask {
            number,
            id: format!("{number}").into(),
            slots: 1,
            spec: Spec { receivers, ..Spec::default() },
        }
    };
    let tasks = vec![task(0, THERE), task(1, HERE)];
    scenario.call(HERE, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    for _ in 0..2 {
        pass(&mut scenario, HERE, 20, false);
        pass(&mut scenario, THERE, 20, true);
        scenario.deliver(THERE, HERE);
    }
    pass(&mut scenario, HERE, 25, false);
    let worker = Puppet::hire(&mut scenario, HERE, 2);
    assert_eq!((worker.leases(&scenario).len(), obstacle(&scenario, 0)), (1, Some(Obstacle::Congestion)));
    pass(&mut scenario, HERE, 5, false);
    assert_eq!(worker.leases(&scenario).len(), 2);
}

#[test]
fn a_job_does_not_grow_towards_a_full_partition() {
    let mut scenario = growing_job();
    pass(&mut scenario, THERE, 0, true);
    scenario.deliver(THERE, HERE);
    let refused = scenario.call(HERE, Grow { job: JOB, additions: named(THERE, "task", &[0]) });
    assert!(matches!(refused, Err(Refusal::Full(_))));
}

#[test]
fn functions_wait_while_a_partition_of_their_job_takes_no_batches() {
    let mut scenario = growing_job();
    scenario.call(HERE, Grow { job: JOB, additions: named(HERE, "parent", &[0]) }).unwrap();
    scenario.call(HERE, Grow { job: JOB, additions: named(THERE, "child", &[CALL_BYTES; 17]) }).unwrap();
    let worker = Puppet::hire(&mut scenario, HERE, 1);
    assert_eq!((worker.leases(&scenario).len(), obstacle(&scenario, 0)), (0, Some(Obstacle::Congestion)));
    scenario.call(HERE, Trim { delivered: vec![(PartitionId(THERE as u16), u64::MAX)] }).unwrap();
    assert_eq!(worker.leases(&scenario).len(), 1);
}

#[test]
fn functions_wait_while_a_mailbox_that_their_job_sends_to_is_full() {
    let mut scenario = growing_job();
    let is_here = |name: &String| scenario.databases[HERE].map().home_of(name) == PartitionId(HERE as u16);
    let mailbox = (0..).map(|number| format!("box{number}")).find(is_here).unwrap();
    scenario.call(HERE, Grow { job: JOB, additions: named(HERE, "sender", &[0; 3]) }).unwrap();
    let worker = Puppet::hire(&mut scenario, HERE, 1);
    for count in [MAILBOX_MESSAGES as usize, 1] {
        let send = Outgoing {
            to: Receiver::Mailbox(mailbox.as_str().into()),
            body: Body::Inline(Default::default()),
        };
        let lease = worker.leases(&scenario).remove(0);
        worker.report(
            &mut scenario,
            &lease,
            0,
            Effects { sends: vec![send; count], ..Effects::default() },
            DONE,
        );
        while scenario.databases[HERE].has_chores() {
            pass(&mut scenario, HERE, 0, false);
        }
    }
    assert_eq!((worker.leases(&scenario).len(), obstacle(&scenario, 2)), (0, Some(Obstacle::Congestion)));
    scenario.call(HERE, RemoveMailbox { mailbox: mailbox.into() }).unwrap();
    assert_eq!(worker.leases(&scenario).len(), 1);
}

#[test]
fn a_step_may_send_to_a_mailbox_as_soon_as_a_client_may() {
    let mut scenario = Scenario::new(2);
    let [relay, full] = [HERE, THERE].map(|at| {
        let is_there = |name: &String| scenario.databases[at].map().home_of(name) == PartitionId(at as u16);
        Name::from((0..).map(|number| format!("box{number}")).find(is_there).unwrap())
    });
    let empty = || Body::Inline(Default::default());
    let step = |scenario: &mut Scenario, at: usize, mailbox: &Name, consume, sends| {
        let version = scenario.databases[at].os().mail.mailboxes.get(mailbox).map_or(0, |it| it.version);
        let step = Step { mailbox: mailbox.clone(), version, consume, state: Default::default(), sends };
        let answer = scenario.call(at, step);
        scenario.drain(&[HERE, THERE]);
        answer
    };
    let bodies = vec![empty(); MAILBOX_MESSAGES as usize];
    scenario.call(THERE, SendMail { sender: "sender".into(), mailbox: full.clone(), bodies }).unwrap();
    let send = |scenario: &mut Scenario| step(scenario, HERE, &relay, 0, vec![(full.clone(), empty())]);
    send(&mut scenario).unwrap();
    assert!(matches!(send(&mut scenario), Err(Refusal::Full(_))));
    step(&mut scenario, THERE, &full, 2, Vec::new()).unwrap();
    send(&mut scenario).unwrap();
}

#[test]
fn no_unsafe_recovery_leaves_a_sender_holding_back_from_a_mailbox_that_has_room() {
    let mut crowded = Scenario::new(2);
    let [relay, full] = [HERE, THERE].map(|at| {
        let is_there = |name: &String| crowded.databases[at].map().home_of(name) == PartitionId(at as u16);
        Name::from((0..).map(|number| format!("box{number}")).find(is_there).unwrap())
    });
    let empty = || Body::Inline(Default::default());
    let send = |scenario: &mut Scenario| {
        let version = scenario.databases[HERE].os().mail.mailboxes.get(&relay).map_or(0, |it| it.version);
        let sends = vec![(full.clone(), empty())];
        scenario.call(
            HERE,
            Step { mailbox: relay.clone(), version, consume: 0, state: Default::default(), sends },
        )
    };
    let with_room = crowded.databases[THERE].clone();
    let bodies = vec![empty(); MAILBOX_MESSAGES as usize];
    crowded.call(THERE, SendMail { sender: "sender".into(), mailbox: full.clone(), bodies }).unwrap();
    send(&mut crowded).unwrap();
    crowded.drain(&[HERE, THERE]);
    assert!(matches!(send(&mut crowded), Err(Refusal::Full(_))));
    let before = crowded.databases.clone();

    let mut scenario = crowded;
    let mut after = |undo: &dyn Fn(&mut Scenario)| {
        scenario.databases = before.clone();
        undo(&mut scenario);
        scenario.drain(&[HERE, THERE]);
        let first = send(&mut scenario).is_ok();
        scenario.drain(&[HERE, THERE]);
        [first, send(&mut scenario).is_ok()]
    };
    let home_forgets_the_crowd = after(&|scenario| scenario.recover(THERE, with_room.clone(), 1));
    let sender_forgets_the_room = after(&|scenario| {
        scenario.call(THERE, RemoveMailbox { mailbox: full.clone() }).unwrap();
        scenario.drain(&[HERE, THERE]);
        scenario.recover(HERE, before[HERE].clone(), 1);
    });
    assert_eq!([home_forgets_the_crowd, sender_forgets_the_room], [[true; 2]; 2]);
    for at in [HERE, THERE] {
        let [_, second] = after(&|scenario| scenario.recover(at, before[at].clone(), 1));
        assert!(!second, "a mailbox that is still full pushes back again");
    }
}
