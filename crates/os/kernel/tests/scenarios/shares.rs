//! Teams, owners and jobs share slot time.

use crate::crew::{Crew, DONE, HERE, THERE};
use crate::scenario::Kernel;
use std::collections::BTreeMap;
use tablestack_protocol::exchange::Worked;
use tablestack_protocol::limits::TICK;
use tablestack_protocol::roles::{Credential, Role};
use tablestack_protocol::steering::{JoinTeam, SetTeam};
use tablestack_protocol::tasks::TaskState::{Reserved, Running};
use tablestack_protocol::{JobId, TaskNumber};

pub const SLOTS: u32 = 16;
pub const TICKS: u64 = 300;
pub const BOTH: &[usize] = &[HERE, THERE];

pub struct Cluster {
    pub crew: Crew,
    now: u64,
    /// For how many ticks each job's tasks run.
    lengths: BTreeMap<JobId, u64>,
    ends: BTreeMap<TaskNumber, u64>,
}

impl Cluster {
    /// Eight workers, with reserves of this size.
    pub fn new(reserve: u32) -> Cluster {
        Cluster::with_memory(reserve, 0)
    }

    pub fn with_memory(reserve: u32, memory_mb: u32) -> Cluster {
        let mut crew = Crew::new();
        (crew.hears_map, crew.memory_mb) = (true, memory_mb);
        (0..8).for_each(|hand| _ = crew.hire(BOTH[hand % 2], SLOTS / 8, reserve));
        Cluster { crew, now: 0, lengths: BTreeMap::new(), ends: BTreeMap::new() }
    }

    pub fn team(&mut self, set: SetTeam, owners: &[u64]) {
        for &number in owners {
            let credential = Credential { role: Role::Submitter, number };
            self.crew.command(JoinTeam { credential, team: set.name.clone() }).unwrap();
        }
        self.crew.command(set).unwrap();
    }

    /// A job without tasks yet. Those will run for so many ticks.
    pub fn open_job(&mut self, owner: u64, length: u64) {
        self.crew.open_job(owner);
        self.lengths.insert(self.crew.job, length);
    }

    /// A job that has enough tasks to fill the cluster alone.
    pub fn job(&mut self, owner: u64, partitions: &[usize], width: u32, length: u64) {
        self.open_job(owner, length);
        let tasks = (TICKS * u64::from(SLOTS / width) / length) as usize;
        partitions.iter().for_each(|&at| _ = self.crew.submit_of_widths(at, vec![width; tasks], 0));
    }

    /// The slots that each job has held in each tick.
    pub fn run(&mut self, ticks: u64) -> Vec<Vec<u32>> {
        let mut held = vec![Vec::new(); self.lengths.len()];
        for _ in 0..ticks {
            self.now += 1;
            let due = Vec::from_iter(self.ends.extract_if(.., |_, end| *end <= self.now));
            due.into_iter().for_each(|(task, _)| self.crew.finish(task));
            held.iter_mut().for_each(|slots| slots.push(0));
            for (job, task, slots) in self.crew.running() {
                self.ends.entry(task).or_insert(self.now + self.lengths[&job]);
                *held[job.0 as usize - 1].last_mut().unwrap() += slots;
            }
            self.crew.wait(1);
        }
        held
    }

    /// Each job gets its part of the slot time to within a tenth, and few slots idle.
    #[track_caller]
    pub fn shares_are(&mut self, expected: &[f64]) {
        self.run(20);
        let used = Vec::from_iter(self.run(TICKS).iter().map(|slots| f64::from(slots.iter().sum::<u32>())));
        let all: f64 = used.iter().sum();
        let is_fair = used.iter().zip(expected).all(|(used, share)| (used / all / share - 1.0).abs() <= 0.1);
        println!("{used:?}");
        assert!(is_fair && all >= 0.85 * f64::from(SLOTS) * TICKS as f64, "{used:?}");
    }
}

pub fn weighing(name: &str, weight: u32) -> SetTeam {
    SetTeam { name: name.into(), weight: Some(weight), ..SetTeam::default() }
}

#[test]
fn owners_share_slot_time_whatever_their_tasks_lengths_widths_and_partitions() {
    for (first, second) in
        [(BOTH, BOTH), (&[HERE][..], &[THERE][..]), (BOTH, &[THERE][..]), (&[HERE][..], BOTH)]
    {
        for (width, reserve) in [(1, 0), (1, 4), (2, 2)] {
            println!("on {first:?} and {second:?}, {width} wide, with reserves of {reserve}");
            let mut cluster = Cluster::new(reserve);
            cluster.job(1, first, width, 10);
            cluster.job(2, second, 1, 2);
            cluster.shares_are(&[0.5, 0.5]);
        }
    }
}

#[test]
fn teams_share_by_weight_and_then_their_owners_and_jobs_evenly() {
    for (first, second) in [(BOTH, BOTH), (&[HERE][..], &[THERE][..])] {
        let mut cluster = Cluster::new(2);
        cluster.team(weighing("heavy", 3), &[1, 2]);
        cluster.team(weighing("light", 1), &[3]);
        cluster.job(1, first, 1, 10);
        cluster.job(1, second, 1, 3);
        cluster.job(2, first, 1, 5);
        cluster.job(3, second, 1, 7);
        cluster.shares_are(&[0.1875, 0.1875, 0.375, 0.25]);
    }
}

#[test]
fn the_history_has_the_work_of_a_task_that_ends_before_its_lease_has_slots() {
    let mut crew = Crew::new();
    crew.hire(HERE, 1, 1);
    let [first, second] = crew.submit(HERE, 1, 0);
    crew.wait(10);
    assert_eq!(crew.states([first, second]), [Running, Reserved]);
    let recorded = |crew: &Crew| -> u64 {
        crew.scenario.databases[HERE].os().scheduler.past.minutes.iter().map(|it| it.1.slot_micros).sum()
    };
    let (before, started_at) = (recorded(&crew), crew.task(second).leased_at);
    crew.report(second, DONE, Some(Worked { started_at, micros: 300_000, usage: None, input_bytes: 0 }));
    assert_eq!(recorded(&crew) - before, 300_000);
}

#[test]
fn the_history_has_all_the_slot_time_of_tasks_that_began_in_reserves() {
    let mut cluster = Cluster::new(4);
    cluster.job(1, BOTH, 1, 10);
    cluster.job(2, BOTH, 1, 3);
    let recorded = |cluster: &Cluster| -> u64 {
        let pasts = cluster.crew.scenario.databases.iter().map(|it| &it.os().scheduler.past);
        pasts.flat_map(|past| past.minutes.iter().map(|(_, used)| used.slot_micros)).sum()
    };
    let before = recorded(&cluster);
    let held: u32 = cluster.run(60).iter().flatten().sum();
    assert_eq!(u128::from(recorded(&cluster) - before), (TICK * held).as_micros());
}
