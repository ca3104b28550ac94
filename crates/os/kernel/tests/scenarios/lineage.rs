//! A record stays exactly as long as a file descends from it, in whatever order the partitions hear of things.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, Kernel, MAP, Scenario, write};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_engine::Header;
use tablestack_lineage::KEPT_FOR;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::outside::OutsideAccess;
use tablestack_protocol::tasks::{NewTask, Spec, Submit, Work};
use tablestack_protocol::{Format, PartitionId, TaskRef};

const ALL: [usize; 4] = [0, 1, 2, 3];
const TASKS: u32 = 40;

struct World {
    scenario: Scenario,
    random: SmallRng,
    /// The task that wrote each file, unless a client did.
    files: BTreeMap<String, Option<u32>>,
    /// The writers of each task's inputs.
    parents: Vec<Vec<u32>>,
}

impl World {
    fn run_tasks(seed: u64, work: &Work) -> World {
        World::run_tasks_under(Format::CURRENT, seed, work)
    }

    /// Each task also replaces one of three outside objects, and some read one first.
    fn run_tasks_under(format: Format, seed: u64, work: &Work) -> World {
        let (mut scenario, mut objects) = (Scenario::new(3), BTreeMap::new());
        let set_format = |scenario: &mut Scenario, format| {
            for at in ALL {
                let header = Header { format, ..*scenario.databases[at].header() };
                scenario.entry_with(at, header, Vec::<Transact>::new());
            }
        };
        set_format(&mut scenario, format);
        scenario
            .call(MAP, OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false })
            .unwrap();
        let puppets = [1, 2, 3].map(|at| Puppet::hire(&mut scenario, at, 1));
        let mut world = World {
            scenario,
            random: SmallRng::seed_from_u64(seed),
            files: BTreeMap::new(),
            parents: Vec::new(),
        };
        for number in 0..TASKS {
            let (at, inputs) = (world.random.random_range(1..4), world.random.random_range(0..3));
            let reads = BTreeMap::from_iter(
                (0..inputs).filter_map(|_| world.files.clone().into_iter().choose(&mut world.random)),
            );
            let spec = Spec {
                reads: reads.keys().map(String::as_str).collect(),
                work: Encoded::new(work),
                ..Spec::default()
            };
            let tasks = vec![NewTask { number, id: number.to_string().into(), slots: 1, spec }];
            world
                .scenario
                .call(at, Submit { job: JOB, reuses: false, chunk: number, tasks, edges: Vec::new() })
                .unwrap();
            world.scenario.drain(&ALL);
            let paths =
                Vec::from_iter((0..world.random.random_range(1..3)).map(|it| format!("/d{number}/{it}")));
            let [read, replaced] = [6, 3].map(|count| world.random.random_range(0..count));
            let exporter = objects.get(&read).copied();
            objects.insert(replaced, number);
            // Its reader sees another time of the last change of status than its writer.
            let access = |wrote, object, writer| OutsideAccess {
                wrote,
                url: format!("file:///shared/{object}").parse().unwrap(),
                version: format!("7 5 {writer}.0 {number}.0"),
                copy: None,
            };
            let outside = exporter
                .map(|it| access(false, read, it))
                .into_iter()
                .chain([access(true, replaced, number)]);
            let effects = Effects {
                files: paths.iter().map(|path| write(path, false)).collect(),
                outside: outside.collect(),
                ..Effects::default()
            };
            let lease = puppets[at - 1].leases(&world.scenario).remove(0);
            puppets[at - 1].report(&mut world.scenario, &lease, 0, effects, DONE);
            world.scenario.drain(&ALL);
            world.files.extend(paths.into_iter().map(|path| (path, Some(number))));
            world.parents.push(reads.into_values().flatten().chain(exporter).collect());
        }
        set_format(&mut world.scenario, Format::CURRENT);
        world
    }

    /// Moves, replaces or deletes a file, or deletes its directory.
    fn disturb(&mut self) {
        let Some(path) = self.files.keys().choose(&mut self.random).cloned() else { return };
        let (writer, directory) = (self.files.remove(&path).unwrap(), &path[..=path.rfind('/').unwrap()]);
        let op = match self.random.random_range(0..4) {
            0 => {
                let to = format!("/moved{}", self.random.random::<u32>());
                self.files.insert(to.clone(), writer);
                FileOp::Rename { from: path.parse().unwrap(), to: to.parse().unwrap(), replace: false }
            }
            1 => {
                self.files.insert(path.clone(), None);
                write(&path, true)
            }
            2 if directory != "/" => {
                self.files.retain(|other, _| !other.starts_with(directory));
                FileOp::Delete { path: directory.trim_end_matches('/').parse().unwrap(), recursive: true }
            }
            _ => FileOp::Delete { path: path.parse().unwrap(), recursive: false },
        };
        // It is parked if its names are elsewhere.
        let _ = self.scenario.call(self.random.random_range(1..4), Transact { ops: vec![op] });
        self.scenario.drain(&ALL);
    }

    fn wait(&mut self, at: usize, time: Duration) {
        self.scenario.age(at, time);
    }

    fn rest(&mut self, time: Duration) {
        for _ in 0..2 * TASKS {
            ALL.into_iter().for_each(|at| self.wait(at, time));
            self.scenario.drain(&ALL);
        }
    }

    fn recorded(&self) -> BTreeSet<u32> {
        self.scenario.databases.iter().for_each(|database| database.check().unwrap());
        let records =
            self.scenario.databases.iter().flat_map(|database| database.os().lineage.records.iter());
        records.map(|(_, record)| record.task.parse().unwrap()).collect()
    }

    fn needed(&self) -> BTreeSet<u32> {
        let mut needed = BTreeSet::from_iter(self.files.values().flatten().copied());
        for task in (0..TASKS).rev() {
            if needed.contains(&task) {
                needed.extend(&self.parents[task as usize]);
            }
        }
        needed
    }
}

fn function() -> Work {
    Work::Python { call: "call".into(), temporary: Vec::new() }
}

#[test]
fn a_leap_of_the_clocks_ages_neither_lineage_nor_history() {
    let mut world = World::run_tasks(1, &function());
    while !world.files.is_empty() {
        world.disturb();
    }
    let done = |world: &World| -> u64 {
        let minutes = world.scenario.databases.iter().flat_map(|it| it.os().scheduler.past.minutes.iter());
        minutes.map(|(_, used)| used.done).sum()
    };
    world.rest(Duration::from_secs(1));
    for at in [ALL; 5].concat() {
        world.scenario.leap(at, 3 * KEPT_FOR);
        world.scenario.drain(&ALL);
    }
    assert_eq!((world.recorded().len(), done(&world)), (TASKS as usize, TASKS.into()));
    world.rest(KEPT_FOR);
    assert_eq!((world.recorded().len(), done(&world)), (0, 0));
}

#[test]
fn ticks_age_lineage_and_history() {
    let mut world = World::run_tasks(1, &function());
    while !world.files.is_empty() {
        world.disturb();
    }
    world.rest(Duration::from_secs(1));
    let counts = |world: &World| {
        let minutes = world.scenario.databases.iter().flat_map(|it| it.os().scheduler.past.minutes.iter());
        (world.recorded().len(), minutes.map(|(_, used)| used.done).sum::<u64>())
    };
    let (margin, day) = (Duration::from_secs(600), Duration::from_secs(24 * 3600));
    let pass = |world: &mut World, at_once: Duration| {
        ALL.into_iter().for_each(|at| world.wait(at, at_once - margin));
        let before = counts(world);
        for at in [ALL; 1200].concat() {
            world.scenario.leap(at, Duration::from_secs(1));
            world.scenario.drain(&ALL);
        }
        (before, counts(world))
    };
    let all = (TASKS as usize, u64::from(TASKS));
    assert_eq!(pass(&mut world, KEPT_FOR), (all, (0, all.1)));
    assert_eq!(pass(&mut world, 62 * day - KEPT_FOR - margin), ((0, all.1), (0, 0)));
}

#[test]
fn a_record_stays_while_a_file_descends_from_it_and_then_goes() {
    for seed in 0..20 {
        let format = if seed % 4 == 0 { Format(14) } else { Format::CURRENT };
        let mut world = World::run_tasks_under(format, seed, &function());
        (0..20).for_each(|_| world.disturb());
        world.rest(Duration::from_secs(1));
        assert_eq!(world.recorded().len(), TASKS as usize, "seed {seed}: a young orphan has gone");
        while !world.files.is_empty() {
            for _ in 0..60 {
                match [(); 2].map(|()| world.random.random_range(0..4)) {
                    [0, 0] => world.disturb(),
                    [from, to] if from == to => world.wait(from, KEPT_FOR),
                    [from, to] => _ = world.scenario.deliver_one(from, to),
                }
                assert!(world.recorded().is_superset(&world.needed()), "seed {seed}");
            }
            if world.files.is_empty() || world.random.random_bool(0.2) {
                world.rest(KEPT_FOR);
                assert_eq!(world.recorded(), world.needed(), "seed {seed}");
            }
        }
        assert_eq!(world.scenario.databases[MAP].os().lineage.job(JOB), None, "seed {seed}");
    }
}

#[test]
fn a_task_that_is_saved_as_another_ends_has_not_waited_for_that() {
    let mut scenario = Scenario::new(1);
    scenario.call(MAP, OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false }).unwrap();
    scenario.leap(1, Duration::from_millis(1));
    let puppet = Puppet::hire(&mut scenario, 1, 1);
    let submit = |scenario: &mut Scenario, number, after, edges| {
        let spec = Spec { after, ..Spec::default() };
        let tasks = vec![NewTask { number, id: format!("{number}").into(), slots: 1, spec }];
        scenario.call(1, Submit { job: JOB, reuses: false, chunk: number, tasks, edges }).unwrap();
        scenario.drain(&[0, 1]);
    };
    let finish = |scenario: &mut Scenario| {
        scenario.leap(1, Duration::from_millis(1));
        let lease = puppet.leases(scenario).remove(0);
        puppet.report(scenario, &lease, 0, Effects::default(), DONE);
        scenario.drain(&[0, 1]);
        scenario.databases[1].now()
    };
    let edge = |earlier, number| vec![(earlier, TaskRef { partition: PartitionId(1), number })];
    submit(&mut scenario, 0, 0, Vec::new());
    submit(&mut scenario, 1, 1, edge(0, 1));
    let first_end = finish(&mut scenario);
    finish(&mut scenario);
    submit(&mut scenario, 2, 0, Vec::new());
    submit(&mut scenario, 3, 1, edge(0, 3));
    finish(&mut scenario);
    let part = scenario.databases[1].os().scheduler.parts.get(&JOB).unwrap();
    assert_eq!([1, 2, 3].map(|it| part.tasks.get(it).unwrap().prompted_at()), [Some(first_end), None, None]);
}

#[test]
fn simulated_tasks_leave_no_record() {
    let world = World::run_tasks(0, &Work::Sim { sleep_ms: 0, outputs: Default::default() });
    assert_eq!(world.recorded(), BTreeSet::new());
}
