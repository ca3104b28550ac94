//! A partition that is down, or slow to lend, stalls only what needs it.

use crate::puppet::{DONE, Puppet, session_proof};
use crate::scenario::{Call, JOB, Kernel, MAP, Scenario, write};
use tablestack_engine::{Header, Service};
use tablestack_protocol::builtin::AwaitAnswer;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Unanswered, Worker};
use tablestack_protocol::files::{FileError, FileOp, Transact};
use tablestack_protocol::jobs::{OpenJob, StopJob};
use tablestack_protocol::limits::{MAX_LOSSES, TICK};
use tablestack_protocol::procedure::{Answer, CallId};
use tablestack_protocol::tasks::{NewTask, Obstacle, Spec, Submit, TaskState};
use tablestack_protocol::{JobId, PartitionId, Refusal, SessionId, Time, codec};

const ROOT: usize = 1;
const HERE: usize = 2;
const DOWN: usize = 3;
const UP: &[usize] = &[MAP, ROOT, HERE];
const ALL: &[usize] = &[MAP, ROOT, HERE, DOWN];

/// The names in `/down` are at home on the partition that will be down, and those in `/up` are at the root's.
fn two_directories() -> Scenario {
    let mut scenario = Scenario::new(3);
    scenario.call(MAP, OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false }).unwrap();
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
    scenario.call(HERE, Submit { job, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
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
fn a_task_is_not_blamed_for_workers_that_are_lost_after_it_has_ended() {
    let scenario = &mut two_directories();
    submit(scenario, JOB, 1, &[]);
    for stay in 1..=u64::from(MAX_LOSSES) + 1 {
        let (session, worker) = (
            SessionId { stay, ..session_proof().session },
            Worker { name: "w".into(), node: "n".into(), slots: 1, equipment: Default::default() },
        );
        let exchange = |reports| Exchange {
            session,
            opening: Some(Opening { worker: worker.clone(), at: Time(0), rests: false }),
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
        scenario.call(HERE, exchange(Vec::new())).unwrap();
        let state = scenario.databases[HERE].os().scheduler.task(JOB, 0).unwrap().state;
        assert_eq!(state, TaskState::Running, "at worker {stay}");
        let effects = Effects { files: vec![write("/down/new", false)], ..Effects::default() };
        let report = Report { lease_id: 0, part: 0, effects, outcome: DONE, worked: None };
        scenario.call(HERE, exchange(vec![report])).unwrap();
        // Its session expires, and then a poison task's delay would be over.
        (0..2).for_each(|_| pass(scenario, HERE, 60));
    }
}

#[test]
fn readers_of_a_partitions_files_wait_only_if_a_worker_could_get_no_bytes_from_it() {
    for for_bytes in [false, true] {
        let scenario = &mut two_directories();
        scenario.blob_bytes = 1;
        let content = NewContent::InBlob { offset: 0, len: 1, checksum: 0 };
        let op = FileOp::Write { path: "/up/small".parse().unwrap(), content, replace: false };
        _ = transact(scenario, DOWN, op);
        scenario.blob_bytes = 0;
        scenario.drain(ALL);
        _ = transact(scenario, ROOT, stat("/up/small"));
        scenario.drain(ALL);
        submit(scenario, JOB, 2, &["/up/small"]);
        let worker = Puppet::hire(scenario, HERE, 1);
        scenario.drain(ALL);

        let (lease, partition) = (worker.leases(scenario).remove(0), PartitionId(DOWN as u16));
        let outcome = Some(Outcome::CutOff(Unanswered { partition, for_bytes, is_stranded: false }));
        worker.report(scenario, &lease, 0, Effects::default(), outcome);
        scenario.drain(UP);
        pass(scenario, HERE, 10);
        let waits = |scenario: &Scenario| {
            let scheduler = &scenario.databases[HERE].os().scheduler;
            (0..2).filter(|&it| scheduler.obstacle(JOB, it) == Some(Obstacle::Outage(partition))).count()
        };
        assert_eq!(waits(scenario), if for_bytes { 2 } else { 1 });
        scenario.drain(ALL);
        assert_eq!((waits(scenario), worker.leases(scenario).len()), (0, 1));
    }
}

/// Four tasks read a file that the first has found stranded, and a worker has one slot.
fn stranded_readers(keeper: usize) -> (Scenario, Puppet) {
    let (mut scenario, worker) = readers(keeper, 1);
    give_back_stranded(&mut scenario, &worker, keeper);
    (scenario, worker)
}

fn readers(keeper: usize, slots: u32) -> (Scenario, Puppet) {
    let mut scenario = two_directories();
    scenario.blob_bytes = 1;
    let content = NewContent::InBlob { offset: 0, len: 1, checksum: 0 };
    let op = FileOp::Write { path: "/up/small".parse().unwrap(), content, replace: false };
    _ = transact(&mut scenario, keeper, op);
    scenario.blob_bytes = 0;
    scenario.drain(ALL);
    _ = transact(&mut scenario, ROOT, stat("/up/small"));
    scenario.drain(ALL);
    submit(&mut scenario, JOB, 4, &["/up/small"]);
    let worker = Puppet::hire(&mut scenario, HERE, slots);
    scenario.drain(ALL);
    (scenario, worker)
}

fn give_back_stranded(scenario: &mut Scenario, worker: &Puppet, keeper: usize) {
    let unanswered = Unanswered { partition: PartitionId(keeper as u16), for_bytes: true, is_stranded: true };
    let lease = worker.leases(scenario).remove(0);
    worker.report(scenario, &lease, 0, Effects::default(), Some(Outcome::CutOff(unanswered)));
    rest(scenario, worker, 2);
}

/// Lets so many seconds pass, and returns the tasks that then have leases.
fn rest(scenario: &mut Scenario, worker: &Puppet, seconds: usize) -> Vec<u32> {
    for _ in 0..seconds {
        wait(scenario, ALL, 1);
        worker.beat(scenario);
    }
    worker.leases(scenario).iter().map(|lease| lease.task).collect()
}

fn resting(scenario: &Scenario, keeper: usize) -> usize {
    let (scheduler, why) =
        (&scenario.databases[HERE].os().scheduler, Obstacle::Stranded(PartitionId(keeper as u16)));
    (0..4).filter(|&it| scheduler.obstacle(JOB, it).as_ref() == Some(&why)).count()
}

#[test]
fn readers_of_a_stranded_file_rest_and_try_one_at_a_time() {
    for keeper in [HERE, DOWN] {
        let (scenario, worker) = &mut stranded_readers(keeper);
        assert_eq!(resting(scenario, keeper), 4);
        submit(scenario, JobId(2), 1, &["/up/f"]);
        scenario.drain(ALL);
        let other = worker.leases(scenario).remove(0);
        assert_eq!(other.job, JobId(2));
        worker.report(scenario, &other, 0, Effects::default(), DONE);

        for (seconds, scout) in [(15, 0), (30, 1), (60, 2), (60, 3), (60, 0)] {
            assert_eq!(rest(scenario, worker, seconds - 3), [0; 0]);
            assert_eq!((rest(scenario, worker, 1), resting(scenario, keeper)), (vec![scout], 3));
            give_back_stranded(scenario, worker, keeper);
        }

        rest(scenario, worker, 58);
        for _ in 0..4 {
            let lease = worker.leases(scenario).remove(0);
            worker.report(scenario, &lease, 0, Effects::default(), DONE);
            rest(scenario, worker, 1);
        }
        assert_eq!(scenario.databases[HERE].os().scheduler.parts[&JOB].progress.done, 4);
        assert!(scenario.databases[HERE].os().scheduler.deferred.is_empty());
    }
}

#[test]
fn a_file_that_a_task_has_just_read_holds_up_no_reader_whoever_has_missed_it() {
    let (scenario, worker) = &mut readers(HERE, 2);
    give_back_stranded(scenario, worker, HERE);
    let waiting = |scenario: &Scenario| scenario.databases[HERE].os().scheduler.deferred.len();
    assert_eq!(waiting(scenario), 3);

    let lease = worker.leases(scenario).remove(0);
    worker.report(scenario, &lease, 0, Effects::default(), DONE);
    assert_eq!(rest(scenario, worker, 1).len(), 2);
    assert_eq!(waiting(scenario), 1, "only the task that has missed the file waits");
}

#[test]
fn readers_of_a_stranded_file_do_not_wait_for_the_end_of_one_that_runs_long() {
    let (scenario, worker) = &mut stranded_readers(DOWN);
    assert_eq!((rest(scenario, worker, 42), resting(scenario, DOWN)), (vec![0], 3));
    assert_eq!((rest(scenario, worker, 1), resting(scenario, DOWN)), (vec![0], 0));
    assert!(scenario.databases[HERE].os().scheduler.deferred.is_empty());
}

#[test]
fn readers_of_a_stranded_file_go_with_their_job_and_leave_no_other_behind() {
    // With its scout still to come, and with its scout out.
    for seconds in [0, 14] {
        let (scenario, worker) = &mut stranded_readers(DOWN);
        submit(scenario, JobId(2), 1, &["/up/small"]);
        rest(scenario, worker, seconds);
        scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
        scenario.drain(ALL);
        for lease in worker.leases(scenario) {
            worker.report(scenario, &lease, 0, Effects::default(), Some(Outcome::Abandoned));
        }
        assert!(scenario.databases[HERE].os().scheduler.deferred.iter().all(|(key, ())| key.1 != JOB));
        rest(scenario, worker, 15);
        assert_eq!(Vec::from_iter(worker.leases(scenario).iter().map(|lease| lease.job)), [JobId(2)]);
    }
}

/// A worker runs ahead with slots that are still lent to its last session. If it is sent on meanwhile, it never lends them here.
#[test]
fn a_stuck_commit_of_a_task_that_is_still_reserved_keeps_no_slots_either() {
    let scenario = &mut two_directories();
    let wide = NewTask { number: 0, id: "wide".into(), slots: 4, spec: Spec::default() };
    scenario
        .call(HERE, Submit { job: JOB, reuses: false, chunk: 0, tasks: vec![wide], edges: Vec::new() })
        .unwrap();
    let (session, worker) = (
        session_proof().session,
        Worker { name: "w".into(), node: "n".into(), slots: 4, equipment: Default::default() },
    );
    let exchange = |lent, leaving, reports| Exchange {
        session,
        opening: Some(Opening { worker: worker.clone(), at: Time(0), rests: false }),
        lent,
        reserve: 4,
        leaving,
        goes_on: true,
        resend_from: None,
        renewals: 0,
        reports,
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    };
    scenario.call(HERE, exchange(0, false, Vec::new())).unwrap();
    pass(scenario, HERE, 2);
    let effects = Effects { files: vec![write("/down/wide", false)], ..Effects::default() };
    let report = Report { lease_id: 0, part: 0, effects, outcome: DONE, worked: None };
    scenario.call(HERE, exchange(3, true, vec![report])).unwrap();
    assert_eq!(scenario.databases[HERE].os().scheduler.task(JOB, 0).unwrap().state, TaskState::Reserved);

    pass(scenario, HERE, 21);
    assert_eq!(scenario.databases[HERE].os().scheduler.assignments(session, 0)[0].released, 3);
    scenario.drain(ALL);
    scenario.databases[HERE].check().unwrap();
    let part = &scenario.databases[HERE].os().scheduler.parts[&JOB];
    assert_eq!((part.progress.done, part.leases, part.busy_slots, part.reserved_slots), (1, 0, 0, 0));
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

/// Lets so many seconds pass on the partitions that are up.
fn wait(scenario: &mut Scenario, up: &[usize], seconds: usize) {
    for _ in 0..seconds {
        for &at in up {
            pass(scenario, at, 10);
        }
        scenario.drain(up);
    }
}

/// The answer that a call has once the partitions that are up have talked, with no time passing.
fn ask(scenario: &mut Scenario, up: &[usize], at: usize, op: FileOp) -> Answer {
    let answer = transact(scenario, at, op);
    let id = scenario.last_call();
    scenario.drain(up);
    scenario.databases.iter().for_each(|database| database.check().unwrap());
    if answer == Err(Refusal::Parked) { answer_to(scenario, at, id) } else { answer }
}

fn answer_to(scenario: &Scenario, at: usize, id: CallId) -> Answer {
    codec::decode(&scenario.databases[at].ask(&AwaitAnswer { id })?).unwrap()
}

fn rename(from: &str, to: &str) -> FileOp {
    FileOp::Rename { from: from.parse().unwrap(), to: to.parse().unwrap(), replace: true }
}

#[test]
fn readers_overtake_a_writer_on_their_own_partition() {
    let scenario = &mut two_directories();
    ask(scenario, ALL, DOWN, stat("/up")).unwrap();
    transact(scenario, HERE, move_up()).unwrap_err();
    let id = scenario.last_call();
    wait(scenario, UP, 5);
    for _ in 0..2 {
        ask(scenario, UP, HERE, stat("/up/f")).unwrap();
        wait(scenario, UP, 1);
    }

    wait(scenario, ALL, 2);
    answer_to(scenario, HERE, id).unwrap();
    for at in [ROOT, HERE, DOWN] {
        assert!(ask(scenario, ALL, at, stat("/up")).unwrap_err().is(FileError::NotFound("/up".into())));
        let files = &scenario.databases[at].os().files;
        assert!(files.held_up.is_empty() && files.held_up_askers.is_empty());
    }
}

#[test]
fn readers_overtake_a_writer_that_waits_for_a_walker() {
    for writer in [ROOT, HERE] {
        let scenario = &mut two_directories();
        let spec = Spec { reads: ["/up/f"].into_iter().collect(), ..Spec::default() };
        let tasks = vec![NewTask { number: 0, id: "reader".into(), slots: 1, spec }];
        scenario.call(DOWN, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
        Puppet::hire(scenario, DOWN, 1);
        scenario.drain(ALL);
        let reader = scenario.databases[DOWN].os().scheduler.task(JOB, 0).unwrap();
        assert_eq!(reader.pending().unwrap().trails.len(), 1);

        transact(scenario, writer, rename("/up/f", "/up/g")).unwrap_err();
        let id = scenario.last_call();
        wait(scenario, UP, 5);
        ask(scenario, UP, HERE, stat("/up/f")).unwrap();
        assert_eq!(answer_to(scenario, writer, id), Err(Refusal::NotYet));

        wait(scenario, ALL, 2);
        answer_to(scenario, writer, id).unwrap();
        assert!(ask(scenario, ALL, HERE, stat("/up/f")).unwrap_err().is(FileError::NotFound("/up/f".into())));
    }
}

#[test]
fn a_writer_gives_up_no_copy_of_a_directory_to_a_home_that_is_down() {
    let (scenario, up) = (&mut two_directories(), &[MAP, HERE, DOWN]);
    transact(scenario, HERE, rename("/down", "/moved")).unwrap_err();
    let id = scenario.last_call();
    wait(scenario, up, 5);
    ask(scenario, up, HERE, stat("/down/f")).unwrap();
    scenario.drain(ALL);
    answer_to(scenario, HERE, id).unwrap();
}

#[test]
fn a_call_that_waits_for_a_partition_that_is_down_expires_and_never_takes_effect() {
    // The name's home is down, or its holder.
    for (at, path) in [(HERE, "/down/f"), (HERE, "/up"), (ROOT, "/up")] {
        let scenario = &mut two_directories();
        ask(scenario, ALL, DOWN, stat("/up")).unwrap();
        let call = Call::from(Transact { ops: vec![write("/up/new", false), rename(path, "/moved")] });
        scenario.call(at, call.clone()).unwrap_err();
        let id = scenario.last_call();
        wait(scenario, UP, 9);
        assert_eq!(answer_to(scenario, at, id), Err(Refusal::NotYet));
        wait(scenario, UP, 3);
        assert_eq!((answer_to(scenario, at, id), parked(scenario, at)), (Err(Refusal::Expired), 0));

        wait(scenario, ALL, 2);
        let database = &mut scenario.databases[at];
        database.begin(Header { ticks: 0, ..*database.header() });
        assert_eq!(database.call(&call.encode(Some(id)), None), Err(Refusal::Expired), "a late copy of it");
        database.finish();
        ask(scenario, ALL, at, stat(path)).unwrap();
        ask(scenario, ALL, at, write("/up/new", false)).unwrap();
        ask(scenario, ALL, at, rename(path, "/moved")).unwrap();
    }
}

#[test]
fn a_transaction_that_waits_for_a_holder_that_is_down_lets_go_of_its_other_names() {
    for (at, reader) in [(HERE, ROOT), (ROOT, HERE)] {
        let scenario = &mut two_directories();
        ask(scenario, ALL, DOWN, write("/up/old", false)).unwrap();
        // At its home, a name gets a lock request only if it is away.
        ask(scenario, ALL, reader, stat("/up/f")).unwrap();
        transact(scenario, at, rename("/up/f", "/up/old")).unwrap_err();
        let id = scenario.last_call();
        wait(scenario, UP, 5);
        ask(scenario, UP, reader, stat("/up/f")).unwrap();
        ask(scenario, UP, reader, rename("/up/f", "/up/g")).unwrap();

        wait(scenario, ALL, 2);
        assert!(answer_to(scenario, at, id).unwrap_err().is(FileError::NotFound("/up/f".into())));
    }
}

#[test]
fn a_commit_that_waits_for_a_partition_that_is_down_lets_go_of_its_intents() {
    let scenario = &mut two_directories();
    ask(scenario, ALL, HERE, stat("/up")).unwrap();
    submit(scenario, JOB, 1, &[]);
    let worker = Puppet::hire(scenario, HERE, 1);
    let files = vec![write("/up/f", true), write("/down/new", false)];
    let lease = &worker.leases(scenario)[0];
    worker.report(scenario, lease, 0, Effects { files, ..Effects::default() }, DONE);
    scenario.drain(UP);
    assert!(scenario.databases[ROOT].os().files.lent.iter().any(|(_, lent)| lent.is_intent));
    wait(scenario, UP, 4);
    let before = ask(scenario, UP, ROOT, stat("/up/f")).unwrap();

    worker.beat(scenario);
    scenario.drain(ALL);
    let task = scenario.databases[HERE].os().scheduler.task(JOB, 0).unwrap();
    assert_eq!((task.state, task.attempts), (TaskState::Done, 1));
    assert_ne!(ask(scenario, ALL, ROOT, stat("/up/f")).unwrap(), before);
    ask(scenario, ALL, ROOT, stat("/down/new")).unwrap();
}

#[test]
fn a_call_that_waits_for_the_intent_of_a_partition_that_is_down_expires() {
    let (scenario, up) = (&mut two_directories(), &[MAP, ROOT, DOWN]);
    ask(scenario, ALL, HERE, stat("/up")).unwrap();
    submit(scenario, JOB, 1, &[]);
    let worker = Puppet::hire(scenario, HERE, 1);
    let files = vec![write("/up/f", true), write("/down/new", false)];
    let lease = &worker.leases(scenario)[0];
    worker.report(scenario, lease, 0, Effects { files, ..Effects::default() }, DONE);
    scenario.drain(UP);
    transact(scenario, ROOT, stat("/up/f")).unwrap_err();
    let id = scenario.last_call();
    wait(scenario, up, 12);
    assert_eq!(answer_to(scenario, ROOT, id), Err(Refusal::Expired));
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
        assert!(files.all_spreads().count() == 1 && files.roll_calls.is_empty());
    }
}

/// Under load a healthy partition seems down too, and the transaction must not have to borrow everything again.
#[test]
fn what_a_transaction_has_let_go_of_stays_at_hand_for_a_while() {
    let scenario = &mut two_directories();
    ask(scenario, ALL, HERE, stat("/up")).unwrap();
    scenario.call(HERE, Transact { ops: vec![stat("/up/f"), stat("/down/f")] }).unwrap_err();
    let id = scenario.last_call();
    wait(scenario, UP, 8);
    scenario.drain(&[HERE, DOWN]);
    answer_to(scenario, HERE, id).unwrap();
}

const MAKER: usize = 3;
const WITHOUT_ROOT: &[usize] = &[MAP, HERE, MAKER];

#[test]
fn files_elsewhere_stay_within_reach_while_the_partition_of_the_root_is_down() {
    // The directory's name is still with its maker, is due to go home, or has long been there.
    for (age, is_moved) in [(0, false), (2, false), (100, false), (100, true)] {
        let scenario = &mut Scenario::new(3);
        ask(scenario, ALL, MAKER, write(if is_moved { "/old/f" } else { "/top/f" }, false)).unwrap();
        if is_moved {
            ask(scenario, ALL, ROOT, rename("/old", "/top")).unwrap();
        }
        wait(scenario, ALL, age);
        wait(scenario, WITHOUT_ROOT, 40);
        ask(scenario, WITHOUT_ROOT, MAKER, stat("/top/f")).unwrap();
        transact(scenario, HERE, write("/top/new/f", false)).unwrap_err();
        let id = scenario.last_call();
        wait(scenario, WITHOUT_ROOT, 4);
        answer_to(scenario, HERE, id).unwrap();
        ask(scenario, WITHOUT_ROOT, HERE, stat("/top/f")).unwrap();

        wait(scenario, ALL, 2);
        ask(scenario, ALL, ROOT, FileOp::Delete { path: "/top".parse().unwrap(), recursive: true }).unwrap();
        wait(scenario, ALL, 40);
        for at in [ROOT, HERE, MAKER] {
            let rows = scenario.databases[at].os().files.census();
            assert!(rows.iter().all(|&(_, count)| count == 0), "{rows:?}");
        }
    }
}

/// A clone has an empty path cache, as a replica has that has just started.
#[test]
fn a_loan_that_follows_a_second_hand_copy_is_used_alike_by_all_replicas() {
    let scenario = &mut Scenario::new(3);
    ask(scenario, ALL, MAKER, write("/top/f", false)).unwrap();
    wait(scenario, ALL, 10);
    transact(scenario, HERE, stat("/top/f")).unwrap_err();
    wait(scenario, WITHOUT_ROOT, 4);
    ask(scenario, WITHOUT_ROOT, HERE, stat("/top/f")).unwrap();
    // The loan comes, and the copy stays while the home has yet to confirm a batch.
    scenario.deliver(HERE, ROOT);
    scenario.deliver(ROOT, HERE);
    pass(scenario, HERE, 15);
    assert!(!scenario.databases[HERE].os().files.names.second_hand().is_empty());

    let restarted = &mut Scenario::new(3);
    restarted.databases = scenario.databases.clone();
    let loans = [scenario, restarted].map(|scenario| {
        transact(scenario, HERE, stat("/top/f")).unwrap();
        format!("{:?}", Vec::from_iter(scenario.databases[HERE].os().files.names.loans().iter()))
    });
    assert_eq!(loans[0], loans[1]);
}

#[test]
fn no_name_changes_while_a_second_hand_copy_of_it_is_out() {
    for (age, writer) in [(0, ROOT), (0, MAKER), (10, ROOT), (10, MAKER)] {
        let scenario = &mut Scenario::new(3);
        ask(scenario, ALL, MAKER, write("/top/f", false)).unwrap();
        wait(scenario, ALL, age);
        transact(scenario, HERE, stat("/top/f")).unwrap_err();
        wait(scenario, WITHOUT_ROOT, 4);
        ask(scenario, WITHOUT_ROOT, HERE, stat("/top")).unwrap();

        let delete = FileOp::Delete { path: "/top".parse().unwrap(), recursive: true };
        assert_eq!(ask(scenario, &[MAP, ROOT, MAKER], writer, delete), Err(Refusal::NotYet));
        scenario.drain(ALL);
        assert!(ask(scenario, ALL, HERE, stat("/top")).unwrap_err().is(FileError::NotFound("/top".into())));
    }
}

#[test]
fn no_second_hand_copy_is_used_by_a_partition_that_has_heard_of_an_unsafe_recovery() {
    for (recovered, is_on_its_way) in [(ROOT, false), (ROOT, true), (MAKER, false), (MAKER, true)] {
        let scenario = &mut Scenario::new(3);
        ask(scenario, ALL, MAKER, write("/top/f", false)).unwrap();
        wait(scenario, ALL, 10);
        transact(scenario, HERE, stat("/top")).unwrap_err();
        pass(scenario, HERE, 30);
        scenario.deliver(HERE, MAKER);
        assert_eq!(scenario.databases[MAKER].os().files.passed_on.len(), 1);
        let copy = scenario.delivery(MAKER, HERE);
        if !is_on_its_way {
            scenario.call(HERE, copy.clone()).unwrap();
            transact(scenario, HERE, stat("/top")).unwrap();
        }

        let header = Header { unsafe_recoveries: 1, ticks: 0, ..*scenario.databases[recovered].header() };
        scenario.entry_with(recovered, header, None::<Call>);
        scenario.drain(&[MAP, recovered, HERE]);
        scenario.call(HERE, copy).unwrap();
        assert!(scenario.databases[HERE].os().files.names.second_hand().is_empty());

        scenario.repair();
        ask(scenario, ALL, ROOT, rename("/top", "/moved")).unwrap();
        assert!(ask(scenario, ALL, HERE, stat("/top")).unwrap_err().is(FileError::NotFound("/top".into())));
        assert!(scenario.databases[MAKER].os().files.passed_on.is_empty());
    }
}

#[test]
fn a_writer_that_waits_for_a_second_hand_copy_on_a_partition_that_is_down_expires_and_blocks_no_reader() {
    const OTHER: usize = 4;
    let (all, up) = (&[MAP, ROOT, HERE, MAKER, OTHER], &[MAP, ROOT, MAKER, OTHER]);
    for writer in [ROOT, MAKER, OTHER] {
        let scenario = &mut Scenario::new(4);
        ask(scenario, all, MAKER, write("/top/f", false)).unwrap();
        wait(scenario, all, 10);
        transact(scenario, HERE, stat("/top")).unwrap_err();
        wait(scenario, WITHOUT_ROOT, 4);
        wait(scenario, up, 4);

        transact(scenario, writer, rename("/top", "/moved")).unwrap_err();
        let id = scenario.last_call();
        wait(scenario, up, 7);
        for reader in [ROOT, MAKER, OTHER] {
            ask(scenario, up, reader, stat("/top/f")).unwrap();
        }
        wait(scenario, up, 5);
        assert_eq!(answer_to(scenario, writer, id), Err(Refusal::Expired));

        wait(scenario, all, 4);
        ask(scenario, all, writer, rename("/top", "/moved")).unwrap();
        for reader in [ROOT, HERE, MAKER, OTHER] {
            assert!(
                ask(scenario, all, reader, stat("/top")).unwrap_err().is(FileError::NotFound("/top".into()))
            );
        }
    }
}

#[test]
fn only_its_maker_keeps_a_directory_at_the_top_from_being_moved() {
    let scenario = &mut Scenario::new(3);
    ask(scenario, ALL, HERE, write("/up/f", false)).unwrap();
    ask(scenario, ALL, DOWN, stat("/up/f")).unwrap();
    wait(scenario, ALL, 40);
    ask(scenario, UP, ROOT, move_up()).unwrap();
}

#[test]
fn as_many_tasks_fetch_their_inputs_at_once_if_those_lie_deep() {
    let scenario = &mut two_directories();
    let paths = [0, 1, 2, 3].map(|number| format!("/down/{number}{}/f", "/sub".repeat(9)));
    paths.iter().for_each(|path| _ = ask(scenario, ALL, DOWN, write(path, false)).unwrap());
    submit(scenario, JOB, 600, &paths.each_ref().map(String::as_str));
    let worker = Puppet::hire(scenario, HERE, 1000);
    assert_eq!(parked(scenario, HERE), 600);
    scenario.drain(ALL);
    assert_eq!(worker.leases(scenario).len(), 600);
}

#[test]
fn many_jobs_do_not_fetch_their_inputs_all_at_once_either() {
    let scenario = &mut two_directories();
    (1..=40).for_each(|job| submit(scenario, JobId(job), 200, &["/down/f"]));
    let worker = Puppet::hire(scenario, HERE, 4);
    for _ in 0..29 {
        pass(scenario, HERE, 1);
        worker.beat(scenario);
    }
    // The first jobs have taken their shares while those were large.
    assert!(parked(scenario, HERE) < 2000, "{} tasks fetch", parked(scenario, HERE));
}

#[test]
fn a_job_with_very_many_tasks_that_wait_for_inputs_starts_no_more_until_those_come() {
    let scenario = &mut two_directories();
    submit(scenario, JOB, 67_000, &["/down/f"]);
    let worker = Puppet::hire(scenario, HERE, 256);
    for _ in 0..140 {
        let header = Header { ticks: 30, ..*scenario.databases[HERE].header() };
        scenario.entry_with(HERE, header, None::<Call>);
        worker.beat(scenario);
    }
    assert_eq!(parked(scenario, HERE), 65_536);
    assert_eq!(scenario.databases[HERE].os().scheduler.obstacle(JOB, 66_999), Some(Obstacle::Names));
    scenario.drain(ALL);
    worker.beat(scenario);
    assert_eq!((worker.leases(scenario).len(), parked(scenario, HERE)), (256, 0));
}
