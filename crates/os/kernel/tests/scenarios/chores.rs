//! Freeing what was deleted holds up nothing else.

use crate::scenario::{JOB, Kernel, MAP, Scenario, write};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::jobs::{OpenJob, RemoveJob, StopJob};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};

const HERE: usize = 1;

fn fill(scenario: &mut Scenario, directory: &str, thousands: usize) {
    for part in 0..thousands {
        let ops = (0..1000).map(|file| write(&format!("{directory}/{part}/{file}"), false)).collect();
        scenario.call(HERE, Transact { ops }).unwrap();
    }
}

fn delete(scenario: &mut Scenario, directory: &str) {
    let ops = vec![FileOp::Delete { path: directory.parse().unwrap(), recursive: true }];
    scenario.call(HERE, Transact { ops }).unwrap();
}

fn names(scenario: &Scenario) -> usize {
    scenario.databases[HERE].os().files.names.entries().len()
}

/// Runs entries until no chore is left. Returns the most by which one of them has lowered the `count`.
fn largest_step(scenario: &mut Scenario, count: impl Fn(&Scenario) -> usize) -> usize {
    let mut largest = 0;
    while scenario.databases[HERE].has_chores() {
        let before = count(scenario);
        scenario.entry(HERE, Vec::<Transact>::new());
        largest = largest.max(before - count(scenario));
    }
    assert_eq!(count(scenario), 0);
    largest
}

#[test]
fn a_large_tree_is_freed_a_little_in_each_entry() {
    let mut scenario = Scenario::new(1);
    fill(&mut scenario, "/old", 20);
    delete(&mut scenario, "/old");
    assert!(names(&scenario) > 19_000);
    assert!(largest_step(&mut scenario, names) < 1000);
}

#[test]
fn a_large_job_is_freed_a_little_in_each_entry() {
    let mut scenario = Scenario::new(1);
    scenario.call(MAP, OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false }).unwrap();
    let task =
        |number: u32| NewTask { number, id: number.to_string().into(), slots: 1, spec: Spec::default() };
    let tasks = (0..20_000).map(task).collect();
    scenario.call(HERE, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    scenario.call(MAP, StopJob { job: JOB, flaw: None }).unwrap();
    scenario.call(MAP, RemoveJob { job: JOB }).unwrap();
    scenario.deliver(MAP, HERE);
    let rows = |scenario: &Scenario| {
        scenario.databases[HERE].os().scheduler.parts.get(&JOB).map_or(0, |part| part.tasks.end() as usize)
    };
    assert!(rows(&scenario) > 18_000);
    assert!(largest_step(&mut scenario, rows) < 2000);
}

#[test]
fn freeing_keeps_up_with_a_client_that_makes_and_deletes_without_pause() {
    let mut scenario = Scenario::new(1);
    for _ in 0..8 {
        fill(&mut scenario, "/scratch", 5);
        delete(&mut scenario, "/scratch");
        assert!(names(&scenario) < 5100);
    }
}
