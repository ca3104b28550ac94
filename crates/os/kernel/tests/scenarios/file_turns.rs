//! Tasks that all read and replace one file take turns.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, Kernel, Scenario, write};
use tablestack_engine::Header;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::Transact;
use tablestack_protocol::limits::TICK;
use tablestack_protocol::tasks::{NewTask, Obstacle, Spec, Submit, TaskState};

const ALL: &[usize] = &[1, 2, 3];

struct Race {
    scenario: Scenario,
    puppets: [Puppet; 3],
    submitted: [u32; 3],
    /// Its name is at home on partition 1, and its queue on 3.
    file: String,
    up: &'static [usize],
}

fn pass_a_second(scenario: &mut Scenario, at: usize) {
    let mut header = Header { ticks: 10, ..*scenario.databases[at].header() };
    header.stamp.time = header.stamp.time.after(TICK * 10);
    scenario.entry_with(at, header, None::<Call>);
}

impl Race {
    fn new() -> Race {
        let mut scenario = Scenario::new(3);
        // The start of 1970 stands for never.
        ALL.iter().for_each(|&at| pass_a_second(&mut scenario, at));
        let mut files = (0..).map(|number| format!("/file{number}"));
        let file = files.find(|file| scenario.databases[1].map().home_of(file).0 == 3).unwrap();
        scenario.entry(1, [Transact { ops: vec![write(&file, false)] }]);
        let puppets = [1, 2, 3].map(|at| Puppet::hire(&mut scenario, at, 64));
        Race { scenario, puppets, submitted: [0; 3], file, up: ALL }
    }

    fn submit(&mut self, at: usize) {
        let number = self.submitted[at - 1];
        self.submitted[at - 1] += 1;
        let spec = Spec { reads: [&*self.file].into_iter().collect(), ..Spec::default() };
        let tasks = vec![NewTask { number, id: number.to_string().into(), slots: 1, spec }];
        self.scenario
            .call(at, Submit { job: JOB, reuses: false, chunk: number, tasks, edges: Vec::new() })
            .unwrap();
        self.scenario.drain(self.up);
    }

    /// Ends the attempts that run at a partition.
    fn finish(&mut self, at: usize, replaces: bool) {
        let puppet = &self.puppets[at - 1];
        for lease in puppet.leases(&self.scenario) {
            let files = Vec::from_iter(replaces.then(|| write(&self.file, true)));
            puppet.report(&mut self.scenario, &lease, 0, Effects { files, ..Effects::default() }, DONE);
            self.scenario.drain(self.up);
        }
    }

    /// Lets time pass on the partitions that are up, if they have a use for it.
    fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            for &at in self.up {
                if self.scenario.databases[at].awaits_tick() {
                    pass_a_second(&mut self.scenario, at);
                    self.puppets[at - 1].beat(&mut self.scenario);
                }
            }
            self.scenario.drain(self.up);
        }
    }

    /// All partitions are up again, and these tasks end. Nothing may be left of their turns.
    fn end_after_outage(&mut self) {
        self.up = ALL;
        self.scenario.drain(ALL);
        ALL.repeat(4).into_iter().for_each(|at| self.finish(at, true));
        for &at in ALL {
            (0..self.submitted[at - 1]).for_each(|it| assert_eq!(self.task(at, it).0, TaskState::Done));
        }
        let mut census = self.scenario.databases.iter().flat_map(|database| database.census());
        assert!(census.all(|(kind, rows)| !kind.contains("turns") || rows == 0));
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
    race.scenario.entry(1, [Transact { ops: vec![write(&race.file, true)] }]);
    race.scenario.drain(ALL);
    race.finish(2, false);
    assert_eq!([0, 1, 2].map(|number| race.task(2, number)), [(TaskState::Running, 2); 3]);
}

#[test]
fn racers_do_without_a_queue_whose_partition_is_down() {
    // It goes down before they have asked it for turns, or afterwards.
    for has_queued in [false, true] {
        let mut race = Race::new();
        (0..4).for_each(|_| race.submit(1));
        if has_queued {
            race.finish(1, true);
        }
        race.up = &[1, 2];
        for _ in 0..4 {
            race.finish(1, true);
            race.wait(8);
        }
        (0..4).for_each(|number| assert_eq!(race.task(1, number).0, TaskState::Done, "{has_queued}"));
        race.end_after_outage();
    }
}

#[test]
fn a_guard_does_not_outlast_its_partition() {
    let mut race = Race::new();
    race.submit(2);
    for _ in 0..2 {
        race.submit(1);
        race.finish(1, true);
        race.finish(2, true);
    }
    assert_eq!(race.task(2, 0), (TaskState::Running, 3), "it has lost in its turn");
    race.up = &[1, 2];
    race.submit(1);
    race.finish(1, true);
    race.wait(8);
    race.finish(1, true);
    assert_eq!(race.task(1, 2), (TaskState::Done, 2));
    race.end_after_outage();
}

#[test]
fn a_turn_passes_on_from_tasks_whose_partition_is_down() {
    let mut race = Race::new();
    [1, 2, 2, 3].into_iter().for_each(|at| race.submit(at));
    [1, 2, 3].into_iter().for_each(|at| race.finish(at, true));
    assert_eq!([race.task(2, 0).0, race.task(3, 0).0], [TaskState::Running, TaskState::Ready]);
    race.up = &[1, 3];
    race.wait(8);
    assert_eq!(race.task(3, 0), (TaskState::Running, 2));
    race.end_after_outage();
}

#[test]
fn a_turn_passes_on_from_a_task_whose_commit_waits_for_a_partition_that_is_down() {
    let mut race = Race::new();
    race.scenario.entry(2, [Transact { ops: vec![write("/down/old", false)] }]);
    (0..3).for_each(|_| race.submit(1));
    race.finish(1, true);
    race.up = &[1, 3];
    let [lease] = &race.puppets[0].leases(&race.scenario)[..] else { panic!("one task has the turn") };
    let files = vec![write(&race.file, true), write("/down/new", false)];
    race.puppets[0].report(&mut race.scenario, lease, 0, Effects { files, ..Effects::default() }, DONE);
    race.wait(8);
    race.finish(1, true);
    race.wait(8);
    assert_eq!([race.task(1, 1).0, race.task(1, 2).0], [TaskState::Running, TaskState::Done]);
    race.end_after_outage();
}
