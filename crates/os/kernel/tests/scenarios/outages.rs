//! A partition that is down, or slow to lend, stalls only what needs it.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, Kernel, MAP, Scenario, write};
use tablestack_engine::Header;
use tablestack_protocol::exchange::{Effects, Report};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::jobs::{OpenJob, StopJob};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::procedure::Answer;
use tablestack_protocol::tasks::{NewTask, Obstacle, Spec, Submit, TaskState};
use tablestack_protocol::{JobId, Refusal};

const ROOT: usize = 1;
const HERE: usize = 2;
const DOWN: usize = 3;
const UP: &[usize] = &[MAP, ROOT, HERE];
const ALL: &[usize] = &[MAP, ROOT, HERE, DOWN];

/// The names in `/down` are at home on the partition that will be down, and those in `/up` are at the root's.
fn two_directories() -> Scenario {
    let mut scenario = Scenario::new(3);
    scenario.call(MAP, OpenJob { name: "job".into(), block_lines: 1 }).unwrap();
    transact(&mut scenario, ROOT, write("/up/f", false)).unwrap();
    transact(&mut scenario, DOWN, write("/down/f", false)).unwrap_err();
    scenario.drain(ALL);
    for at in [ROOT, HERE] {
        _ = transact(&mut scenario, at, stat("/down"));
        scenario.drain(ALL);
    }
    pass(&mut scenario, HERE, 1);
    scenario
}

fn transact(scenario: &mut Scenario, at: usize, op: FileOp) -> Answer {
    scenario.call(at, Transact { ops: vec![op] })
}

fn stat(path: &str) -> FileOp {
    FileOp::Stat { path: path.parse().unwrap() }
}

fn move_up() -> FileOp {
    FileOp::Rename { from: "/up".parse().unwrap(), to: "/moved".parse().unwrap(), replace: false }
}

fn pass(scenario: &mut Scenario, at: usize, ticks: u8) {
    let mut header = Header { ticks, ..*scenario.databases[at].header() };
    header.stamp.time = header.stamp.time.after(TICK * ticks.into());
    scenario.entry_with(at, header, None::<Call>);
    scenario.databases[at].check().unwrap();
}

fn submit(scenario: &mut Scenario, job: JobId, count: u32, reads: &[&str]) {
    let spec = || Spec { reads: reads.iter().copied().collect(), ..Spec::default() };
    let task = |number: u32| NewTask { number, id: number.to_string().into(), slots: 1, spec: spec() };
    let tasks = (0..count).map(task).collect();
    scenario.call(HERE, Submit { job, chunk: 0, tasks, edges: Vec::new() }).unwrap();
}

fn parked(scenario: &Scenario, at: usize) -> usize {
    scenario.databases[at].os().files.parked.len()
}

/// Ends every running task with a write of its own into `/down`.
fn write_down(scenario: &mut Scenario, worker: &Puppet) {
    for lease in worker.leases(scenario) {
        let files = vec![write(&format!("/down/{}", lease.task), false)];
        worker.report(scenario, &lease, 0, Effects { files, ..Effects::default() }, DONE);
    }
}

#[test]
fn stuck_commits_give_up_their_slots_and_still_take_effect_once() {
    let scenario = &mut two_directories();
    submit(scenario, JOB, 4, &[]);
    let worker = Puppet::hire(scenario, HERE, 2);
    write_down(scenario, &worker);
    assert!(worker.leases(scenario).is_empty());
    pass(scenario, HERE, 21);
    worker.beat(scenario);
    assert_eq!(worker.leases(scenario).len(), 2, "the other tasks have no slots");
    write_down(scenario, &worker);

    scenario.drain(ALL);
    worker.beat(scenario);
    let scheduler = &scenario.databases[HERE].os().scheduler;
    for task in (0..4).map(|number| scheduler.task(JOB, number).unwrap()) {
        assert_eq!((task.state, task.attempts), (TaskState::Done, 1));
    }
    assert!(scheduler.sessions.iter().all(|(_, session)| session.free() == 2));
    assert_eq!(scheduler.parts[&JOB].busy_slots, 0);
    assert_eq!(scenario.databases[DOWN].os().files.names.entries().len(), 5);
}

#[test]
fn a_job_with_very_many_stuck_commits_leaves_the_slots_to_others() {
    let scenario = &mut two_directories();
    submit(scenario, JOB, 4097, &[]);
    let worker = Puppet::hire(scenario, HERE, 4096);
    let reports = worker.leases(scenario).into_iter().map(|lease| {
        let files = vec![write(&format!("/down/{}", lease.task), false)];
        let effects = Effects { files, ..Effects::default() };
        Report { lease_id: lease.lease_id, part: 0, effects, outcome: DONE, worked: None }
    });
    worker.exchange(scenario, None, reports.collect());
    pass(scenario, HERE, 21);
    worker.beat(scenario);
    submit(scenario, JobId(2), 1, &[]);
    assert_eq!(Vec::from_iter(worker.leases(scenario).iter().map(|lease| lease.job)), [JobId(2)]);
    assert_eq!(scenario.databases[HERE].os().scheduler.obstacle(JOB, 4096), Some(Obstacle::Names));
    scenario.drain(ALL);
    assert_eq!(worker.leases(scenario).len(), 2);
}

#[test]
fn a_backlog_does_not_fetch_its_inputs_all_at_once() {
    let scenario = &mut two_directories();
    submit(scenario, JOB, 2000, &["/down/f"]);
    let worker = Puppet::hire(scenario, HERE, 4);
    let at_first = parked(scenario, HERE);
    for _ in 0..29 {
        pass(scenario, HERE, 1);
        worker.beat(scenario);
    }
    assert_eq!(parked(scenario, HERE), at_first);

    // Other jobs go on meanwhile, and tasks that seem stuck do not hold up the rest of theirs.
    submit(scenario, JobId(2), 1, &[]);
    assert_eq!(worker.leases(scenario).len(), 1);
    pass(scenario, HERE, 1);
    assert!((at_first + 1..=2 * at_first).contains(&parked(scenario, HERE)));
    scenario.drain(ALL);
    assert_eq!((worker.leases(scenario).len(), parked(scenario, HERE)), (4, 0));
}

#[test]
fn waiting_tasks_do_not_count_against_file_commands() {
    let scenario = &mut two_directories();
    Puppet::hire(scenario, HERE, 1 << 20);
    (1..=540).for_each(|job| submit(scenario, JobId(job), 500, &["/down/f"]));
    assert_eq!(parked(scenario, HERE), 270_000);
    assert_eq!(transact(scenario, HERE, stat("/up/f")), Err(Refusal::Parked));
}

#[test]
fn a_stopped_job_lets_go_of_its_inputs() {
    let scenario = &mut two_directories();
    submit(scenario, JOB, 3, &["/up/f", "/down/f"]);
    Puppet::hire(scenario, HERE, 4);
    scenario.drain(UP);
    pass(scenario, ROOT, 2);
    transact(scenario, ROOT, move_up()).unwrap_err();
    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.drain(UP);
    assert_eq!([parked(scenario, HERE), parked(scenario, ROOT)], [0, 0]);
    transact(scenario, ROOT, stat("/moved/f")).unwrap();

    // The late answers find nobody.
    scenario.drain(ALL);
    scenario.databases.iter().for_each(|database| database.check().unwrap());
}

#[test]
fn a_task_that_waits_for_a_partition_that_is_down_lets_go_of_its_other_inputs() {
    let scenario = &mut two_directories();
    submit(scenario, JOB, 3, &["/up/f", "/down/f"]);
    let worker = Puppet::hire(scenario, HERE, 4);
    scenario.drain(UP);
    pass(scenario, ROOT, 2);
    transact(scenario, ROOT, move_up()).unwrap_err();
    scenario.drain(UP);
    assert_eq!(parked(scenario, ROOT), 1, "the tasks are older");
    pass(scenario, HERE, 30);
    scenario.drain(UP);
    transact(scenario, ROOT, stat("/moved/f")).unwrap();

    // They look again, and do not start with a path that has gone.
    worker.beat(scenario);
    scenario.drain(ALL);
    worker.beat(scenario);
    assert_eq!((worker.leases(scenario).len(), parked(scenario, HERE)), (0, 0));
    assert!(
        (0..3).all(|number| scenario.databases[HERE].os().scheduler.task(JOB, number).unwrap().attempts > 0)
    );
}

#[test]
fn readers_overtake_a_writer_that_waits_for_a_partition_that_is_down() {
    for is_early in [false, true] {
        let scenario = &mut two_directories();
        transact(scenario, DOWN, stat("/up")).unwrap_err();
        scenario.drain(ALL);
        transact(scenario, ROOT, move_up()).unwrap_err();
        pass(scenario, ROOT, if is_early { 0 } else { 30 });
        pass(scenario, HERE, 1);
        assert_eq!(transact(scenario, HERE, stat("/up/f")), Err(Refusal::Parked));
        scenario.drain(UP);
        pass(scenario, ROOT, if is_early { 30 } else { 0 });
        scenario.drain(UP);
        assert_eq!([parked(scenario, HERE), parked(scenario, ROOT)], [0, 1]);

        // The move takes the name from the reader too.
        scenario.drain(ALL);
        transact(scenario, ROOT, stat("/moved/f")).unwrap();
        assert_eq!(transact(scenario, HERE, stat("/up")), Err(Refusal::Parked));
    }
}

#[test]
fn a_directory_spreads_only_when_every_partition_is_up() {
    let scenario = &mut two_directories();
    for round in 0..2 {
        let ops = (0..1100).map(|number| write(&format!("/up/{round}-{number}"), false)).collect();
        scenario.call(HERE, Transact { ops }).unwrap_err();
        scenario.drain(UP);
        assert_eq!(parked(scenario, HERE), 0);
    }
    scenario.drain(ALL);
    for at in [ROOT, HERE, DOWN] {
        let files = &scenario.databases[at].os().files;
        assert!(files.spreads.len() == 1 && files.roll_calls.is_empty());
    }
}
