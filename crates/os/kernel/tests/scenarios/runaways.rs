//! Attempts whose effects never end, reported by a worker that does not stop when it is told to.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, Kernel, Scenario};
use tablestack_engine::{Header, Room};
use tablestack_protocol::codec;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::{Assignment, Effects, Outcome};
use tablestack_protocol::limits::{MAX_EFFECTS_ON_FULL_DISK, MAX_MESSAGE_BYTES};
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::tasks::{
    ExplainTask, Explanation, NewTask, Obstacle, Spec, Submit, TaskReport, TaskState,
};
use tablestack_scheduler::Part;

const HERE: usize = 1;
const ROOM: u64 = 1 << 20;
/// How many parts of [`mail`] fit in that.
const PARTS_THAT_FIT: u32 = 15;

fn room(now: u64) -> Option<Room> {
    Some(Room { now, assured: ROOM / 2, disk_is_short: false, disk_left: None })
}

/// Ticks pass, and the worker renews its leases.
fn pass(scenario: &mut Scenario, worker: &Puppet, header: Header) {
    scenario.entry_with(HERE, Header { ticks: 10, ..header }, None::<Call>);
    worker.beat(scenario);
}

/// So many tasks, which all run.
fn begin(tasks: u32) -> (Scenario, Puppet) {
    let mut scenario = Scenario::new(1);
    let task = |number| NewTask { number, id: format!("{number}").into(), slots: 1, spec: Spec::default() };
    let submit = Submit {
        job: JOB,
        reuses: false,
        chunk: 0,
        tasks: (0..tasks).map(task).collect(),
        edges: Vec::new(),
    };
    scenario.entry_with(HERE, Header { room: room(ROOM), ..Header::default() }, [submit]);
    let worker = Puppet::hire(&mut scenario, HERE, tasks);
    (scenario, worker)
}

fn mail_to(mailbox: &str) -> Effects {
    let send = Outgoing { to: Receiver::Mailbox(mailbox.into()), body: Body::Inline(vec![0; 500].into()) };
    Effects { sends: vec![send; 100], ..Effects::default() }
}

fn mail() -> Effects {
    mail_to("box")
}

fn part(scenario: &Scenario) -> &Part {
    &scenario.databases[HERE].os().scheduler.parts[&JOB]
}

fn staged(scenario: &Scenario) -> u64 {
    scenario.databases[HERE].os().scheduler.staged.bytes()
}

fn task(scenario: &Scenario, id: &str) -> TaskReport {
    let answer = scenario.databases[HERE].ask(&ExplainTask { job: JOB, id: id.into() }).unwrap();
    codec::decode::<Option<Explanation>>(&answer).unwrap().unwrap().task
}

/// Each attempt reports a part in turn, and is done after `parts` of them, until every task has ended.
fn race(scenario: &mut Scenario, worker: &Puppet, parts: u32) {
    let mut running = Vec::<(Assignment, u32)>::new();
    for _ in 0..10_000 {
        let progress =
            |lease: &Assignment| running.iter().find(|it| it.0.lease_id == lease.lease_id).map(|it| it.1 + 1);
        running =
            worker.leases(scenario).into_iter().map(|it| (it.clone(), progress(&it).unwrap_or(0))).collect();
        if part(scenario).progress.ended() == part(scenario).progress.tasks {
            return;
        }
        for (lease, part) in &running {
            let outcome = if worker.must_stop(scenario, lease) {
                Some(Outcome::Abandoned)
            } else {
                DONE.filter(|_| *part == parts)
            };
            worker.report(scenario, lease, *part, mail(), outcome);
            assert!(staged(scenario) <= 2 * ROOM);
        }
        pass(scenario, worker, Header { room: room(ROOM), ..Header::default() });
    }
    panic!("the tasks do not end");
}

#[test]
fn a_runaway_fails_alone_and_at_once_frees_what_it_had_staged() {
    let (mut scenario, worker) = begin(2);
    let [runaway, modest] = worker.leases(&scenario).try_into().unwrap();
    worker.report(&mut scenario, &modest, 0, mail(), None);
    let modest_bytes = staged(&scenario);
    for part in 0..100 {
        assert_eq!(worker.must_stop(&scenario, &runaway), part > PARTS_THAT_FIT);
        worker.report(&mut scenario, &runaway, part, mail(), None);
        assert!(staged(&scenario) <= modest_bytes + ROOM);
    }
    assert_eq!(staged(&scenario), modest_bytes);

    worker.report(&mut scenario, &runaway, 100, mail(), DONE);
    worker.report(&mut scenario, &modest, 1, mail(), DONE);
    let failed = task(&scenario, &runaway.id);
    assert_eq!((failed.state, task(&scenario, &modest.id).state), (TaskState::Failed, TaskState::Done));
    assert!(failed.error.unwrap().contains("--memory-limit"));
    assert_eq!((staged(&scenario), scenario.databases[HERE].os().mail.messages.len()), (0, 200));
}

#[test]
fn many_runaways_stay_within_a_bound_together_and_all_fail() {
    let (mut scenario, worker) = begin(8);
    race(&mut scenario, &worker, u32::MAX);
    assert_eq!((part(&scenario).progress.failed, staged(&scenario)), (8, 0));
}

#[test]
fn tasks_that_fit_only_one_after_another_all_succeed_once() {
    let (mut scenario, worker) = begin(8);
    race(&mut scenario, &worker, PARTS_THAT_FIT);
    assert_eq!((part(&scenario).progress.done, staged(&scenario)), (8, 0));
    assert_eq!(scenario.databases[HERE].os().mail.messages.len(), 8 * 100 * (PARTS_THAT_FIT as usize + 1));
}

#[test]
fn a_task_within_what_is_assured_waits_while_others_have_filled_the_stores() {
    let (mut scenario, worker) = begin(1);
    let lease = worker.leases(&scenario).remove(0);
    (0..5).for_each(|part| worker.report(&mut scenario, &lease, part, mail(), None));
    pass(&mut scenario, &worker, Header { room: room(ROOM / 4), ..Header::default() });
    worker.report(&mut scenario, &lease, 5, mail(), None);
    assert!(worker.must_stop(&scenario, &lease) && staged(&scenario) == 0);
    worker.report(&mut scenario, &lease, 0, Effects::default(), Some(Outcome::Abandoned));
    assert_eq!(scenario.databases[HERE].os().scheduler.obstacle(JOB, 0), Some(Obstacle::Room));
    race(&mut scenario, &worker, 6);
    assert_eq!(part(&scenario).progress.done, 1);
}

#[test]
fn a_task_that_full_stores_do_not_start_waits_for_room_and_not_for_slots() {
    let mut scenario = Scenario::new(1);
    let worker = Puppet::hire(&mut scenario, HERE, 4);
    let tasks = vec![NewTask { number: 0, id: "task".into(), slots: 1, spec: Spec::default() }];
    let submit = Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() };
    scenario.entry_with(HERE, Header { held: true, ..Header::default() }, [submit]);
    assert!(worker.leases(&scenario).is_empty());
    let answer = scenario.databases[HERE].ask(&ExplainTask { job: JOB, id: "task".into() }).unwrap();
    let explanation: Option<Explanation> = codec::decode(&answer).unwrap();
    assert_eq!(explanation.unwrap().obstacle, Some(Obstacle::Room));
}

#[test]
fn on_stores_that_are_full_light_tasks_finish_and_heavy_ones_share_the_room_of_one() {
    let (mut scenario, worker) = begin(100);
    let leases = worker.leases(&scenario);
    let (light, heavy) = leases.split_first().unwrap();
    pass(&mut scenario, &worker, Header { held: true, room: room(ROOM), ..Header::default() });
    heavy.iter().for_each(|lease| worker.report(&mut scenario, lease, 0, mail(), DONE));
    worker.report(&mut scenario, light, 0, Effects::default(), DONE);
    assert_eq!(part(&scenario).progress.done, u64::from(PARTS_THAT_FIT) + 1);
    race(&mut scenario, &worker, 0);
    assert_eq!(
        (part(&scenario).progress.done, scenario.databases[HERE].os().mail.messages.len()),
        (100, 99 * 100)
    );
}

#[test]
fn a_task_whose_messages_fill_the_disk_twice_fails_and_leaves_none_of_them() {
    let (mut scenario, worker) = begin(1);
    scenario.blob_bytes = MAX_MESSAGE_BYTES as u32;
    let content = NewContent::InBlob { offset: 0, len: scenario.blob_bytes, checksum: 0 };
    let body = Body::Stored(Encrypted::new(content, ContentKey([1; 16])));
    let sends = vec![
        Outgoing { to: Receiver::Mailbox("box".into()), body };
        MAX_EFFECTS_ON_FULL_DISK / MAX_MESSAGE_BYTES
    ];
    let full = Some(Room { now: ROOM, assured: ROOM, disk_is_short: true, disk_left: None });
    for state in [TaskState::Ready, TaskState::Failed] {
        pass(&mut scenario, &worker, Header { room: room(ROOM), ..Header::default() });
        let lease = worker.leases(&scenario).remove(0);
        worker.report(&mut scenario, &lease, 0, Effects { sends: sends.clone(), ..Effects::default() }, None);
        pass(&mut scenario, &worker, Header { held: true, room: full, ..Header::default() });
        worker.report(&mut scenario, &lease, 1, Effects { sends: sends.clone(), ..Effects::default() }, None);
        worker.report(&mut scenario, &lease, 0, Effects::default(), Some(Outcome::Abandoned));
        assert_eq!(
            (task(&scenario, &lease.id).state, scenario.databases[HERE].content.extents().count()),
            (state, 0)
        );
    }
}

#[test]
fn a_bad_part_fails_its_task_rather_than_running_it_for_ever() {
    let (mut scenario, worker) = begin(1);
    let lease = worker.leases(&scenario).remove(0);
    worker.report(&mut scenario, &lease, 0, mail_to(""), None);
    worker.report(&mut scenario, &lease, 0, Effects::default(), Some(Outcome::Abandoned));
    assert_eq!(part(&scenario).progress.failed, 1);
}
