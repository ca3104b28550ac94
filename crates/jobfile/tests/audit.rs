//! Each way in which a run can be wrong is planted in the rows of a right one, and must be caught.

use std::io::Cursor;
use tablestack_jobfile::audit::{Audit, Violation, check_file};
use tablestack_jobfile::expected::Expected;
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::tasks::{TaskPage, TaskReport, TaskState};
use tablestack_protocol::{PartitionId, Time, WorkerId};

const JOB: &str = r#"{"id":"first","sim":{"sleep_ms":10,"writes":[{"path":"/f","bytes":100}]}}
{"id":"second","after":["first"],"sim":{"sleep_ms":10,"sends":[{"to":"third","bytes":1}]}}
{"id":"third","messages":1,"collect":{}}
{"id":"wide","slots":2,"sim":{"sleep_ms":10}}"#;

/// The violations in a run on one worker of two slots, in which each task starts as the last one ends.
fn violations(allow_reruns: bool, plant: impl FnOnce(&mut Vec<TaskReport>)) -> Vec<Violation> {
    let expected = Expected::of(Cursor::new(JOB)).unwrap();
    let row = |(number, (id, result)): (u32, (&str, &[u8; 32]))| TaskReport {
        number,
        id: id.into(),
        state: TaskState::Done,
        slots: 1,
        attempts: 1,
        worker: Some(WorkerId(1)),
        ready_at: None,
        leased_at: Some(Time(10_000 * u64::from(number))),
        started_at: Some(Time(10_000 * u64::from(number))),
        ended_at: Some(Time(10_000 * u64::from(number + 1))),
        finished_at: Some(Time(10_000 * u64::from(number + 1))),
        result: Some(*result),
        error: None,
    };
    let mut tasks = (0..).zip(expected.results()).map(row).collect();
    plant(&mut tasks);
    let workers = vec![(
        WorkerId(1),
        Worker { name: "w".into(), node: "n".into(), slots: 2, equipment: Default::default() },
    )];
    let mut audit = Audit::new(&expected, allow_reruns);
    audit.see_page(PartitionId(1), TaskPage { tasks, workers, next: None });
    audit.finish().violations
}

macro_rules! assert_caught {
    ($violation:pat, $plant:expr) => {
        let found = violations(false, $plant);
        assert!(matches!(found[..], [$violation]), "{found:?}");
    };
}

#[test]
fn a_right_run_passes() {
    assert_eq!(violations(false, |_| ()), []);
    assert_eq!(violations(true, |tasks| tasks[0].attempts = 2), []);
}

#[test]
fn wrong_rows_are_caught() {
    assert_caught!(Violation::WrongResult(_), |tasks| tasks[1].result.as_mut().unwrap()[31] ^= 1);
    assert_caught!(Violation::Attempts { .. }, |tasks| tasks[0].attempts = 2);
    assert_caught!(Violation::NotDone { .. }, |tasks| tasks[2].state = TaskState::Skipped);
    assert_caught!(Violation::Incomplete(_), |tasks| tasks[2].worker = Some(WorkerId(2)));
    assert_caught!(Violation::Missing(_), |tasks| tasks.truncate(3));
    assert_caught!(Violation::Doubled(_), |tasks| tasks.push(tasks[0].clone()));
    assert_caught!(Violation::Stranger(_), |tasks| tasks
        .push(TaskReport { id: "x".into(), ..tasks[0].clone() }));
}

#[test]
fn wrong_times_are_caught() {
    assert_caught!(Violation::EarlyStart { .. }, |tasks| tasks[1].started_at = Some(Time(9_999)));
    assert_caught!(Violation::EarlyStart { .. }, |tasks| tasks[2].started_at = Some(Time(19_999)));
    assert_caught!(Violation::EarlyStart { .. }, |tasks| tasks[1].leased_at = Some(Time(9_999)));
    assert_caught!(Violation::ShortSleep { .. }, |tasks| tasks[0].started_at = Some(Time(1)));
    assert_caught!(Violation::EarlyResult(_), |tasks| tasks[0].finished_at = Some(Time(9_999)));
    assert_caught!(Violation::Overfull { busy: 3, .. }, |tasks| tasks[3].started_at = Some(Time(29_999)));
}

#[test]
fn a_damaged_file_is_caught() {
    let expected = Expected::of(Cursor::new(JOB)).unwrap();
    let (file, (_, result)) = (expected.files().next().unwrap(), expected.results().next().unwrap());
    let mut bytes = [0; 100];
    blake3::Hasher::new().update(result).update(b"f\0\0\0\0").finalize_xof().fill(&mut bytes);
    assert_eq!(check_file(&file, blake3::hash(&bytes)), Ok(()));
    bytes[50] ^= 1;
    assert_eq!(check_file(&file, blake3::hash(&bytes)), Err(Violation::DamagedFile("/f".into())));
}
