//! A partition does not ask for names faster than their homes answer, and does not take a busy home for a dead one.

use crate::puppet::Puppet;
use crate::scenario::{Call, JOB, Kernel, Scenario, write};
use tablestack_engine::Header;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{Format, PartitionId};

const HOME: usize = 1;
const READER: usize = 2;
const TASKS: u32 = 4_000;

/// Each task of the reader needs a name of its own from the home, and has a free slot.
fn readers(format: Format) -> (Scenario, Puppet) {
    let mut scenario = Scenario::new(2);
    for at in [HOME, READER] {
        scenario.entry_with(at, Header { format, ..*scenario.databases[at].header() }, None::<Call>);
    }
    let path = |number| format!("/top/{number}");
    let ops = (0..TASKS).map(|number| write(&path(number), false)).collect();
    scenario.call(HOME, Transact { ops }).unwrap();
    let _parked =
        scenario.call(READER, Transact { ops: vec![FileOp::Stat { path: "/top".parse().unwrap() }] });
    scenario.drain(&[HOME, READER]);
    let worker = Puppet::hire(&mut scenario, READER, TASKS);
    let task = |number: u32| {
        let spec = Spec { reads: [path(number).as_str()].into_iter().collect(), ..Spec::default() };
        NewTask { number, id: number.to_string().into(), slots: 1, spec }
    };
    let tasks = (0..TASKS).map(task).collect();
    scenario.call(READER, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    (scenario, worker)
}

/// Returns how many transactions wait afterwards.
fn pass(scenario: &mut Scenario, worker: &Puppet, ticks: u32) -> usize {
    for _ in 0..ticks {
        let mut header = Header { ticks: 1, ..*scenario.databases[READER].header() };
        header.stamp.time = header.stamp.time.after(TICK);
        scenario.entry_with(READER, header, None::<Call>);
        worker.beat(scenario);
    }
    scenario.databases[READER].check().unwrap();
    scenario.databases[READER].os().files.parked.len()
}

#[test]
fn tasks_begin_to_look_for_names_gradually() {
    let (mut scenario, worker) = readers(Format(14));
    assert_eq!([0, 1, 1].map(|ticks| pass(&mut scenario, &worker, ticks)), [640, 896, 1152]);
    let (mut scenario, worker) = readers(Format(13));
    assert_eq!(pass(&mut scenario, &worker, 0), TASKS as usize);
}

#[test]
fn a_home_that_is_behind_gets_no_more_to_do_until_it_has_caught_up_or_is_down() {
    let (mut scenario, worker) = readers(Format(14));
    let seems_down = |scenario: &Scenario| scenario.databases[READER].is_stalled(PartitionId(HOME as u16));
    let waiting = pass(&mut scenario, &worker, 10);
    for _ in 0..3 {
        assert!(scenario.deliver_one(READER, HOME));
        assert_eq!(pass(&mut scenario, &worker, 10), waiting);
        assert!(!seems_down(&scenario));
    }
    assert!(pass(&mut scenario, &worker, 15) > waiting && seems_down(&scenario));

    for _ in 0..20 {
        scenario.drain(&[HOME, READER]);
        pass(&mut scenario, &worker, 1);
    }
    assert_eq!(worker.leases(&scenario).len(), TASKS as usize);
}

#[test]
fn a_task_with_very_many_reads_keeps_its_first_names_while_it_slowly_finds_the_others() {
    let seconds_to_start = |format| {
        let mut scenario = Scenario::new(2);
        for at in [HOME, READER] {
            scenario.entry_with(at, Header { format, ..*scenario.databases[at].header() }, None::<Call>);
        }
        let paths = Vec::from_iter((0..80_000).map(|number| format!("/top/{number}")));
        for some in paths.chunks(10_000) {
            let ops = some.iter().map(|path| write(path, false)).collect();
            scenario.call(HOME, Transact { ops }).unwrap();
        }
        let stat = Transact { ops: vec![FileOp::Stat { path: "/top".parse().unwrap() }] };
        let _parked = scenario.call(READER, stat);
        scenario.drain(&[HOME, READER]);
        let worker = Puppet::hire(&mut scenario, READER, 1);
        let spec = Spec { reads: paths.iter().map(String::as_str).collect(), ..Spec::default() };
        let tasks = vec![NewTask { number: 0, id: "gather".into(), slots: 1, spec }];
        scenario
            .call(READER, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() })
            .unwrap();
        (0..180).find(|_| {
            for (at, other) in [(HOME, READER), (READER, HOME)] {
                let mut header = Header { ticks: 10, ..*scenario.databases[at].header() };
                header.stamp.time = header.stamp.time.after(10 * TICK);
                scenario.entry_with(at, header, None::<Call>);
                scenario.deliver_one(at, other);
            }
            worker.beat(&mut scenario);
            scenario.databases[READER].os().scheduler.task(JOB, 0).unwrap().is_leased()
        })
    };
    let seconds = [Format(14), Format::CURRENT].map(seconds_to_start);
    assert!(matches!(seconds, [None, Some(60..)]), "{seconds:?}");
}
