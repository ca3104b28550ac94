//! A task's commit changes names of another partition by intents, and borrows only what is contested.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, Kernel, Scenario, write};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};

const HOME: usize = 1;
const WRITER: usize = 2;
const RIVAL: usize = 3;
const ALL: &[usize] = &[1, 2, 3];

/// `/d/old` is at [`HOME`], and the other partitions know `/d`.
fn directory() -> Scenario {
    let mut scenario = Scenario::new(3);
    scenario.entry(HOME, [Transact { ops: vec![write("/d/old", false)] }]);
    for at in [WRITER, RIVAL] {
        scenario.entry(at, [Transact { ops: vec![FileOp::Stat { path: "/d".parse().unwrap() }] }]);
    }
    scenario.settle(ALL);
    scenario
}

/// Has a task for each of `commits` report its end. No partition message has moved yet.
fn commit(scenario: &mut Scenario, at: usize, commits: Vec<Vec<FileOp>>) {
    let task =
        |number: u32| NewTask { number, id: number.to_string().into(), slots: 1, spec: Spec::default() };
    let tasks = (0..commits.len() as u32).map(task).collect();
    scenario.call(at, Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    let puppet = Puppet::hire(scenario, at, 8);
    for (lease, files) in puppet.leases(scenario).iter().zip(commits) {
        puppet.report(scenario, lease, 0, Effects { files, ..Effects::default() }, DONE);
    }
}

fn state(scenario: &Scenario, at: usize, number: u32) -> TaskState {
    scenario.databases[at].os().scheduler.task(JOB, number).unwrap().state
}

fn names(scenario: &Scenario) -> Vec<&str> {
    scenario.databases.iter().for_each(|database| database.check().unwrap());
    scenario.databases[HOME].os().files.names.entries().iter().map(|(key, _)| key.name.as_str()).collect()
}

fn move_old() -> FileOp {
    FileOp::Rename { from: "/d/old".parse().unwrap(), to: "/d/moved".parse().unwrap(), replace: false }
}

#[test]
fn a_commit_takes_one_round_trip_and_leaves_no_loan() {
    let scenario = &mut directory();
    commit(scenario, WRITER, vec![vec![write("/d/new", false), move_old()]]);
    scenario.deliver(WRITER, HOME);
    scenario.deliver(HOME, WRITER);
    assert_eq!(state(scenario, WRITER, 0), TaskState::Done);
    assert_eq!(scenario.databases[WRITER].os().files.names.loans().len(), 1, "only `/d` is borrowed");
    scenario.deliver(WRITER, HOME);
    assert_eq!(names(scenario), ["d", "moved", "new"]);
    assert_eq!(scenario.databases[HOME].os().files.lent.len(), 1);
}

#[test]
fn commits_that_prepare_the_same_names_all_end() {
    let scenario = &mut directory();
    let both = |first, second| vec![write(first, true), write(second, true)];
    commit(scenario, WRITER, vec![both("/d/a", "/d/b"), both("/d/b", "/d/c")]);
    commit(scenario, RIVAL, vec![both("/d/c", "/d/a")]);
    scenario.settle(ALL);
    let states = [(WRITER, 0), (WRITER, 1), (RIVAL, 0)].map(|(at, number)| state(scenario, at, number));
    assert_eq!(states, [TaskState::Done; 3]);
    assert_eq!(names(scenario), ["d", "a", "b", "c", "old"]);
}

#[test]
fn a_denied_commit_ends_as_soon_as_one_that_had_borrowed() {
    let scenario = &mut directory();
    scenario.entry(RIVAL, [Transact { ops: vec![FileOp::Stat { path: "/d/old".parse().unwrap() }] }]);
    scenario.settle(ALL);
    commit(scenario, WRITER, vec![vec![move_old()]]);
    for (from, to) in [(WRITER, HOME), (HOME, RIVAL), (RIVAL, HOME), (HOME, WRITER)] {
        scenario.deliver(from, to);
    }
    assert_eq!(state(scenario, WRITER, 0), TaskState::Done);
    scenario.settle(ALL);
    assert_eq!(names(scenario), ["d", "moved"]);
}

#[test]
fn a_call_can_borrow_a_name_that_its_own_partition_has_prepared() {
    let scenario = &mut directory();
    commit(scenario, WRITER, vec![vec![write("/d/new", false)]]);
    scenario.entry(WRITER, [Transact { ops: vec![FileOp::Stat { path: "/d/new".parse().unwrap() }] }]);
    scenario.settle(ALL);
    assert!(scenario.databases[WRITER].os().files.parked.is_empty());
}

#[test]
fn a_refused_commit_sends_its_nodes_home_unchanged() {
    let scenario = &mut directory();
    scenario.entry(HOME, [Transact { ops: vec![write("/d/moved", false)] }]);
    commit(scenario, WRITER, vec![vec![move_old()]]);
    scenario.settle(ALL);
    assert_eq!(state(scenario, WRITER, 0), TaskState::Failed);
    assert_eq!(names(scenario), ["d", "moved", "old"]);
}

#[test]
fn an_unsafe_recovery_at_any_step_loses_no_node_and_leaves_nobody_waiting() {
    for (recovered, hops) in [HOME, WRITER].into_iter().flat_map(|at| (0..4).map(move |hops| (at, hops))) {
        let scenario = &mut directory();
        commit(scenario, WRITER, vec![vec![move_old()]]);
        for (from, to) in [(WRITER, HOME), (HOME, WRITER)].into_iter().cycle().take(hops) {
            scenario.deliver(from, to);
        }
        scenario.recover(recovered, scenario.databases[recovered].clone(), 1);
        let left = names(scenario);
        assert!(left == ["d", "old"] || left == ["d", "moved"], "{left:?} after {hops} hops");
        assert!(scenario.databases.iter().all(|database| database.os().files.parked.is_empty()));
    }
}
