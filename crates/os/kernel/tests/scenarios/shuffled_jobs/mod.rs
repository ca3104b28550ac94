//! Jobs are submitted, cancelled, retried and removed while their tasks fail, race for files and spawn others, workers die,
//! partitions are down, and batches arrive in any order that streams allow. Each task that is done leaves one letter, and no other does.

mod clients;
mod workers;

use crate::scenario::{Call, Kernel, MAP, Scenario, write};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::{Header, Service};
use tablestack_protocol::files::Transact;
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::jobs::{Job, OpenJob, RemoveJob, StopJob};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::procedure::Answer;
use tablestack_protocol::streams::Trim;
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{Name, PartitionId, Time, WorkerId, codec};

const SEEDS: u64 = 100;
const STEPS: usize = 2500;
const ALL: [usize; 4] = [MAP, 1, 2, 3];
const SLOTS: u32 = 4;
const CONTESTED: [&str; 2] = ["/a/shared", "/b/shared"];

/// What the test knows of a task, by its id. No two jobs have the same id.
#[derive(Default)]
struct Plan {
    after: Vec<Name>,
    replaces: Option<&'static str>,
    children: Vec<NamedTask>,
}

struct Submission {
    job: Job,
    /// What has yet to be saved, last first.
    calls: Vec<(usize, Call)>,
    saved: Vec<(usize, Call)>,
    /// How many of its tasks were done when it settled as cancelled.
    done_at_cancellation: Option<usize>,
}

struct Hand {
    id: WorkerId,
    /// The partition of each stay so far, and whether it has been opened.
    stays: Vec<(usize, bool)>,
    reserve: u32,
}

struct Shuffle {
    scenario: Scenario,
    random: SmallRng,
    now: Time,
    up: Vec<usize>,
    is_stormy: bool,
    /// Whether workers also give tasks back because an input is out of reach.
    lacks_inputs: bool,
    /// Whether jobs are also paused, given priorities, and retried after they were cancelled.
    is_steered: bool,
    plans: BTreeMap<Name, Plan>,
    submissions: Vec<Submission>,
    hands: Vec<Hand>,
    serial: u64,
    /// The tasks of the jobs that were removed, as far as it was settled whether they are done.
    seen_done: BTreeSet<Name>,
    never_done: BTreeSet<Name>,
    /// How many jobs were removed in each state.
    ends: BTreeMap<String, u32>,
}

fn output(id: &str) -> String {
    format!("/{}/{id}", ["a", "b", "c", "a/deep"][id.bytes().map(usize::from).sum::<usize>() % 4])
}

impl Shuffle {
    fn call(&mut self, at: usize, call: impl Into<Call>) -> Answer {
        let answer = self.scenario.call(at, call);
        self.scenario.databases[at].check().unwrap();
        answer
    }

    fn pass(&mut self, ticks: u8) {
        self.now = self.now.after(TICK * ticks.into());
        for at in self.up.clone() {
            let mut header = Header { ticks, ..*self.scenario.databases[at].header() };
            header.stamp.time = self.now;
            header.term += u64::from(self.is_stormy && self.random.random_bool(0.01));
            header.held = self.is_stormy && self.random.random_bool(0.03);
            self.scenario.entry_with(at, header, None::<Call>);
            self.scenario.databases[at].check().unwrap();
        }
    }

    /// Returns whether there was a batch.
    fn deliver(&mut self, from: usize, to: usize, most: usize) -> bool {
        let mut delivery = self.scenario.delivery(from, to);
        delivery.batches.truncate(most);
        if from == to || delivery.batches.is_empty() {
            return false;
        }
        let delivered = vec![(PartitionId(to as u16), delivery.first + delivery.batches.len() as u64)];
        self.call(to, delivery).unwrap();
        self.call(from, Trim { delivered }).unwrap();
        true
    }

    fn storm(&mut self) {
        for _ in 0..STEPS {
            let [from, to] = [(); 2].map(|()| *self.up.choose(&mut self.random).unwrap());
            let hand = self.random.random_range(0..self.hands.len());
            let which = self.random.random_range(0..4);
            let (is_there, has_map) = (which < self.submissions.len(), self.up.contains(&MAP));
            match self.random.random_range(0..300) {
                0 => {
                    let down = self.random.random_range(0..6);
                    self.up = ALL.into_iter().filter(|&it| it != down).collect();
                }
                1 => {
                    self.hands.remove(hand);
                    self.hire();
                }
                2..22 => {
                    let ticks = self.random.random_range(1..=4);
                    self.pass(ticks)
                }
                22..30 if has_map && is_there => self.steer(which),
                22..30 if has_map => self.open_job(),
                30..70 if is_there => self.submit(which),
                70..73 if is_there => self.cancel_task(which, to),
                70..130 => self.work(hand, 0.5),
                _ => {
                    let most = self.random.random_range(1..6);
                    self.deliver(from, to, most);
                }
            }
        }
    }

    /// With a partition down for good, a job that needs nothing of it must end, on the one worker that is left.
    fn go_on_without(&mut self, down: usize) {
        self.up = ALL.into_iter().filter(|&it| it != down).collect();
        let [at, first_stay] = [(); 2].map(|()| *self.up[1..].choose(&mut self.random).unwrap());
        self.hands =
            vec![Hand { id: WorkerId(0), stays: vec![(first_stay, false)], reserve: self.hands[0].reserve }];
        let job: Job = codec::decode(
            &self
                .call(MAP, OpenJob { name: "other".into(), block_lines: 1, user: None, reuses: false })
                .unwrap(),
        )
        .unwrap();
        (0..self.random.random_range(1..40)).for_each(|_| self.calm(1));
        let task = |number: u32| NewTask {
            number,
            id: number.to_string().into(),
            slots: 1 + number,
            spec: Spec::default(),
        };
        self.call(
            at,
            Submit {
                job: job.id,
                reuses: false,
                chunk: 0,
                tasks: (0..SLOTS).map(task).collect(),
                edges: Vec::new(),
            },
        )
        .unwrap();
        let has_ended = (0..600).any(|_| {
            self.calm(1);
            self.done(job.id).len() == SLOTS as usize
        });
        assert!(has_ended, "a job on {at} waits for partition {down}");
        self.call(MAP, StopJob { job: job.id, flaw: None }).unwrap();
        self.call(MAP, RemoveJob { job: job.id }).unwrap();
        self.up = ALL.to_vec();
    }

    fn calm(&mut self, ticks: u8) {
        self.is_stormy = false;
        let up = self.up.clone();
        let pairs = || up.iter().flat_map(|&from| up.iter().map(move |&to| (from, to)));
        let comes_to_rest =
            (0..1000).any(|_| pairs().filter(|it| self.deliver(it.0, it.1, usize::MAX)).count() == 0);
        assert!(comes_to_rest, "the partitions talk for ever");
        self.pass(ticks);
        (0..self.hands.len()).for_each(|hand| self.work(hand, 1.0));
        for which in (0..self.submissions.len()).rev() {
            self.submit(which);
            self.steer(which);
        }
    }
}

#[test]
fn every_job_ends_with_the_right_counts_and_leaves_nothing_behind() {
    shuffle_jobs(false, false);
}

#[test]
fn so_does_every_job_whose_tasks_rest_for_their_inputs() {
    shuffle_jobs(true, false);
}

#[test]
fn so_does_every_job_that_is_steered() {
    [false, true].into_iter().for_each(|lacks_inputs| shuffle_jobs(lacks_inputs, true));
}

fn shuffle_jobs(lacks_inputs: bool, is_steered: bool) {
    let mut ends = BTreeMap::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut shuffle = Shuffle {
            scenario: Scenario::new(ALL.len() as u16 - 1),
            random: SmallRng::seed_from_u64(seed),
            now: Time(0),
            up: ALL.to_vec(),
            is_stormy: false,
            lacks_inputs,
            is_steered,
            plans: BTreeMap::new(),
            submissions: Vec::new(),
            hands: Vec::new(),
            serial: 0,
            seen_done: BTreeSet::new(),
            never_done: BTreeSet::new(),
            ends,
        };
        for (at, path) in (2..).zip(CONTESTED) {
            _ = shuffle.call(at, Transact { ops: vec![write(path, false)] });
            shuffle.calm(1);
        }
        (0..=seed % 4).for_each(|_| shuffle.hire());
        shuffle.is_stormy = true;
        shuffle.storm();
        shuffle.go_on_without(1 + seed as usize % 3);
        let all_end = (0..1000).any(|_| {
            shuffle.calm(1);
            shuffle.submissions.is_empty()
        });
        assert!(all_end, "{} does not end", shuffle.submissions[0].job.name);
        (0..30).for_each(|_| shuffle.calm(10));
        let letters = shuffle.letters();
        assert!(letters.is_superset(&shuffle.seen_done), "a task that is done has left no letter");
        assert!(letters.is_disjoint(&shuffle.never_done), "a task that was never done has left a letter");
        for database in &shuffle.scenario.databases {
            let rows = database.os().scheduler.census();
            assert!(rows.iter().all(|&(_, count)| count == 0), "{rows:?}");
            assert_eq!(database.broken_invariants(), 0);
        }
        ends = shuffle.ends;
    }
    assert_eq!(ends.remove("reopened").is_some_and(|jobs| jobs > 100), is_steered);
    assert_eq!(Vec::from_iter(ends.keys()), ["cancelled", "done", "failed"]);
}
