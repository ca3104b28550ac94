//! Clients make, move, delete and look up a few directories, while partitions take turns at being down and batches
//! arrive in any order that streams allow. Each answer must be true in the entry that gives it, and a call that has expired
//! must never take effect.

use crate::scenario::{Call, Kernel, Scenario};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use tablestack_engine::{Header, Service};
use tablestack_protocol::builtin::AwaitAnswer;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::procedure::{Answer, CallId};
use tablestack_protocol::streams::Trim;
use tablestack_protocol::{PartitionId, Path, Refusal, Time, codec};

const SEEDS: u64 = 200;
const STEPS: usize = 3000;
const ALL: [usize; 4] = [1, 2, 3, 4];
const TOPS: [&str; 3] = ["/a", "/b", "/c"];
const CALLS_A_PARTITION: usize = 3;

/// The paths that exist.
type Tree = BTreeSet<String>;

struct Shuffle {
    scenario: Scenario,
    random: SmallRng,
    now: Time,
    waiting: Vec<(usize, CallId, FileOp)>,
    /// One for each order in which the calls that ended together can have run.
    trees: BTreeSet<Tree>,
    expired: u32,
    ended_beside_second_hand: u32,
}

/// The tree after a step, unless that is refused.
fn after(tree: &Tree, op: &FileOp) -> Option<Tree> {
    let is_within = |path: &str, top: &Path| top.contains(&Path::of_any_length(path).unwrap());
    let exists = |path: &Path| tree.contains(path.as_str());
    let mut tree_after = tree.clone();
    match op {
        FileOp::Stat { path } if exists(path) => {}
        FileOp::MakeDirectory { path, .. } if !exists(path) => _ = tree_after.insert(path.to_string()),
        FileOp::Delete { path, .. } if exists(path) => tree_after.retain(|it| !is_within(it, path)),
        FileOp::Rename { from, to, .. } if exists(from) && !exists(to) && !from.contains(to) => {
            let moved = |it: &String| {
                if is_within(it, from) { it.replacen(from.as_str(), to.as_str(), 1) } else { it.clone() }
            };
            tree_after = tree.iter().map(moved).collect();
        }
        _ => return None,
    }
    tree_after.extend(op.new_path().map(|path| path.as_str()[..2].to_owned()));
    Some(tree_after)
}

/// The trees that these calls can leave, in the orders that explain whether each has succeeded.
fn explain(tree: &Tree, ended: &[(FileOp, bool)]) -> Vec<Tree> {
    if ended.is_empty() {
        return vec![tree.clone()];
    }
    let beginning_with = |first| {
        let mut rest = ended.to_vec();
        let (op, has_succeeded) = rest.remove(first);
        let next = after(tree, &op);
        if next.is_some() == has_succeeded {
            explain(next.as_ref().unwrap_or(tree), &rest)
        } else {
            Vec::new()
        }
    };
    (0..ended.len()).flat_map(beginning_with).collect()
}

impl Shuffle {
    fn path(&mut self) -> Path {
        let (top, below) = (TOPS.choose(&mut self.random), ["", "", "/x", "/y"].choose(&mut self.random));
        format!("{}{}", top.unwrap(), below.unwrap()).parse().unwrap()
    }

    fn op(&mut self) -> FileOp {
        let path = self.path();
        match self.random.random_range(0..12) {
            0..3 => FileOp::MakeDirectory { path, existing_ok: false },
            3 => FileOp::Rename { from: path, to: self.path(), replace: false },
            4 => FileOp::Delete { path, recursive: true },
            _ => FileOp::Stat { path },
        }
    }

    fn transact(&mut self, at: usize, op: FileOp) {
        let answer = self.scenario.call(at, Transact { ops: vec![op.clone()] });
        if answer == Err(Refusal::Parked) {
            self.waiting.push((at, self.scenario.last_call(), op));
        } else {
            self.judge(at, &[(op, answer.is_ok())]);
        }
        self.collect_answers(at);
    }

    fn collect_answers(&mut self, at: usize) {
        let database = &self.scenario.databases[at];
        database.check().unwrap();
        assert_eq!(database.broken_invariants(), 0);
        let mut ended = Vec::new();
        self.waiting.retain(|&(partition, id, ref op)| {
            let Some(Ok(answer)) = (partition == at).then(|| database.ask(&AwaitAnswer { id })) else {
                return true;
            };
            match codec::decode::<Answer>(&answer).unwrap() {
                Err(Refusal::Expired) => self.expired += 1,
                answer => ended.push((op.clone(), answer.is_ok())),
            }
            false
        });
        self.judge(at, &ended);
    }

    fn judge(&mut self, at: usize, ended: &[(FileOp, bool)]) {
        let trees: BTreeSet<_> = self.trees.iter().flat_map(|tree| explain(tree, ended)).collect();
        assert!(!trees.is_empty(), "partition {at} says {ended:?} of {:?}", self.trees);
        self.trees = trees;
        if !self.scenario.databases[at].os().files.names.second_hand().is_empty() {
            self.ended_beside_second_hand += ended.len() as u32;
        }
    }

    fn pass(&mut self, up: &[usize], ticks: u8) {
        self.now = self.now.after(TICK * ticks.into());
        for &at in up {
            let mut header = Header { ticks, ..*self.scenario.databases[at].header() };
            header.stamp.time = self.now;
            self.scenario.entry_with(at, header, None::<Call>);
            self.collect_answers(at);
        }
    }

    /// Returns whether there was a batch.
    fn deliver_one(&mut self, from: usize, to: usize) -> bool {
        let mut delivery = self.scenario.delivery(from, to);
        delivery.batches.truncate(1);
        if from == to || delivery.batches.is_empty() {
            return false;
        }
        let delivered = vec![(PartitionId(to as u16), delivery.first + 1)];
        self.scenario.call(to, delivery).unwrap();
        self.collect_answers(to);
        self.scenario.call(from, Trim { delivered }).unwrap();
        self.collect_answers(from);
        true
    }

    fn storm(&mut self) {
        let (mut up, mut cut) = (ALL.to_vec(), (0, 0));
        for _ in 0..STEPS {
            let at = *up.choose(&mut self.random).unwrap();
            match self.random.random_range(0..300) {
                0 => {
                    let down = *[0, 0, 1, 1, 1, 2, 3].choose(&mut self.random).unwrap();
                    up = ALL.into_iter().filter(|&it| it != down).collect();
                }
                1 => cut = (at, self.random.random_range(1..=8)),
                2..14 => {
                    let ticks = self.random.random_range(1..=10);
                    self.pass(&up, ticks)
                }
                14..50 if self.waiting.iter().filter(|it| it.0 == at).count() < CALLS_A_PARTITION => {
                    let op = self.op();
                    self.transact(at, op)
                }
                _ => {
                    let to = *up.choose(&mut self.random).unwrap();
                    _ = (at, to) != cut && self.deliver_one(at, to);
                }
            }
        }
    }

    fn heal(&mut self, seconds: usize) {
        let pairs = || ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to)));
        for _ in 0..seconds {
            let comes_to_rest =
                (0..1000).any(|_| pairs().filter(|it| self.deliver_one(it.0, it.1)).count() == 0);
            assert!(comes_to_rest, "the partitions talk for ever");
            self.pass(&ALL, 10);
        }
        assert!(self.waiting.is_empty(), "{:?} still wait", self.waiting);
    }
}

#[test]
fn every_answer_is_true_when_it_is_given_and_nothing_is_left_waiting() {
    let (mut expired, mut ended_beside_second_hand) = (0, 0);
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut shuffle = Shuffle {
            scenario: Scenario::new(ALL.len() as u16),
            random: SmallRng::seed_from_u64(seed),
            now: Time(0),
            waiting: Vec::new(),
            trees: BTreeSet::from([Tree::new()]),
            expired: 0,
            ended_beside_second_hand: 0,
        };
        shuffle.storm();
        shuffle.heal(4);
        for (top, at) in TOPS.into_iter().zip(ALL) {
            shuffle.transact(at, FileOp::Delete { path: top.parse().unwrap(), recursive: true });
        }
        shuffle.heal(60);
        for at in ALL {
            let rows = shuffle.scenario.databases[at].os().files.census();
            assert!(rows.iter().all(|&(_, count)| count == 0), "{rows:?}");
        }
        expired += shuffle.expired;
        ended_beside_second_hand += shuffle.ended_beside_second_hand;
    }
    println!("{expired} calls expired, and {ended_beside_second_hand} ended beside a second-hand copy");
    assert!(expired > 0 && ended_beside_second_hand > 0);
}
