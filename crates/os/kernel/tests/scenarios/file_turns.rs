//! Tasks that all read and replace one file take turns.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, Kernel, Scenario, write};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::Transact;
use tablestack_protocol::tasks::{NewTask, Obstacle, Spec, Submit, TaskState};

const ALL: &[usize] = &[1, 2, 3];
const FILE: &str = "/file";

struct Race {
    scenario: Scenario,
    puppets: [Puppet; 3],
    submitted: [u32; 3],
}

impl Race {
    fn new() -> Race {
        let mut scenario = Scenario::new(3);
        scenario.entry(1, [Transact { ops: vec![write(FILE, false)] }]);
        let puppets = [1, 2, 3].map(|at| Puppet::hire(&mut scenario, at, 64));
        Race { scenario, puppets, submitted: [0; 3] }
    }

    fn submit(&mut self, at: usize) {
        let number = self.submitted[at - 1];
        self.submitted[at - 1] += 1;
        let spec = Spec { reads: [FILE].into_iter().collect(), ..Spec::default() };
        let tasks = vec![NewTask { number, id: number.to_string().into(), slots: 1, spec }];
        self.scenario.call(at, Submit { job: JOB, chunk: number, tasks, edges: Vec::new() }).unwrap();
        self.scenario.drain(ALL);
    }

    /// Ends the attempts that run at a partition.
    fn finish(&mut self, at: usize, replaces: bool) {
        let puppet = &self.puppets[at - 1];
        for lease in puppet.leases(&self.scenario) {
            let files = Vec::from_iter(replaces.then(|| write(FILE, true)));
            puppet.report(&mut self.scenario, &lease, 0, Effects { files, ..Effects::default() }, DONE);
            self.scenario.drain(ALL);
        }
    }

    fn task(&self, at: usize, number: u32) -> (TaskState, u32) {
        let task = self.scenario.databases[at].os().scheduler.task(JOB, number).unwrap();
        (task.state, task.attempts)
    }
}

#[test]
fn each_of_many_racers_needs_three_attempts_at_most() {
    let mut race = Race::new();
    ALL.repeat(8).into_iter().for_each(|at| race.submit(at));
    ALL.repeat(24).into_iter().for_each(|at| race.finish(at, true));
    for (at, number) in ALL.iter().flat_map(|&at| (0..8).map(move |number| (at, number))) {
        assert!(matches!(race.task(at, number), (TaskState::Done, ..=3)), "{:?}", race.task(at, number));
    }
    let mut census = race.scenario.databases.iter().flat_map(|database| database.census());
    assert!(census.all(|(kind, rows)| !kind.contains("turns") || rows == 0));
}

#[test]
fn a_task_that_waits_for_its_turn_says_so() {
    let mut race = Race::new();
    (0..3).for_each(|_| race.submit(2));
    race.finish(2, true);
    assert_eq!(race.scenario.databases[2].os().scheduler.obstacle(JOB, 2), Some(Obstacle::FileTurn));
}

#[test]
fn quick_newcomers_do_not_starve_a_slow_task() {
    let mut race = Race::new();
    race.submit(2);
    for _ in 0..3 {
        race.submit(3);
        race.finish(3, true);
        race.finish(2, true);
    }
    assert_eq!(race.task(2, 0), (TaskState::Done, 3));
    race.finish(3, true);
    assert_eq!(race.task(3, 2), (TaskState::Done, 2));
}

#[test]
fn tasks_that_only_read_the_file_run_again_side_by_side() {
    let mut race = Race::new();
    (0..3).for_each(|_| race.submit(2));
    race.scenario.entry(1, [Transact { ops: vec![write(FILE, true)] }]);
    race.scenario.drain(ALL);
    race.finish(2, false);
    assert_eq!([0, 1, 2].map(|number| race.task(2, number)), [(TaskState::Running, 2); 3]);
}
