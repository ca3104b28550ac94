//! Clients move and delete files and directories at the top, while partitions take turns at being down, and some go back by
//! unsafe recoveries. Each file shares its blob with a bystander, which must keep its bytes. In the end all must agree on
//! every name, and deleting one at the top must leave the others as they are, and free its rows. Recoveries also come
//! in the middle of repairs.

use crate::scenario::{Call, Kernel, Scenario};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use tablestack_engine::{Database, Header};
use tablestack_protocol::builtin::AwaitAnswer;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::limits::TICK;
use tablestack_protocol::procedure::{Answer, CallId};
use tablestack_protocol::streams::Trim;
use tablestack_protocol::{Inode, PartitionId, Path, Refusal, Time, codec};

const SEEDS: u64 = 200;
const STEPS: usize = 2000;
const ALL: [usize; 4] = [1, 2, 3, 4];
const WITH_MAP: [usize; 5] = [0, 1, 2, 3, 4];
const TOPS: [&str; 4] = ["/a", "/b", "/c", "/d"];
const BELOW: [&str; 5] = ["", "/x", "/y", "/z", "/w"];
const SMALL: NewContent = NewContent::InBlob { offset: 0, len: 1, checksum: 0 };

struct Shuffle {
    scenario: Scenario,
    random: SmallRng,
    now: Time,
    waiting: Vec<(usize, CallId, FileOp)>,
    /// For each partition, the states to which it may go back.
    earlier: Vec<Vec<Database>>,
    recoveries: u32,
    /// If not, no directory may be lost.
    deletes_directories: bool,
    /// How many there must be, once all are written.
    blobs: Option<usize>,
}

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

impl Shuffle {
    fn path(&mut self) -> Path {
        let (top, below) = (TOPS.choose(&mut self.random), BELOW.choose(&mut self.random));
        path(&format!("{}{}", top.unwrap(), below.unwrap()))
    }

    fn op(&mut self) -> FileOp {
        let path = self.path();
        match self.random.random_range(0..12) {
            0 => FileOp::MakeDirectory { path, existing_ok: false },
            1..5 => FileOp::Rename { from: path, to: self.path(), replace: false },
            5 => FileOp::Delete { path, recursive: self.deletes_directories && self.random.random_bool(0.3) },
            _ => FileOp::Stat { path },
        }
    }

    fn blobs(&self) -> usize {
        self.scenario.databases.iter().map(|database| database.content.extents().count()).sum()
    }

    fn names(&self) -> usize {
        self.scenario.databases.iter().map(|database| database.os().files.names.entries().len()).sum()
    }

    fn look(&mut self, at: usize) {
        let database = &self.scenario.databases[at];
        assert_eq!(database.broken_invariants(), 0);
        self.waiting
            .retain(|&(on, id, _)| on != at || database.ask(&AwaitAnswer { id }) == Err(Refusal::NotYet));
        assert!(self.blobs.is_none_or(|blobs| blobs == self.blobs()), "a bystander has lost its bytes");
    }

    fn pass(&mut self, up: &[usize], ticks: u8) {
        self.now = self.now.after(TICK * ticks.into());
        for &at in up {
            let mut header = Header { ticks, ..*self.scenario.databases[at].header() };
            header.stamp.time = self.now;
            self.scenario.entry_with(at, header, None::<Call>);
            self.look(at);
        }
    }

    /// Returns whether there was a batch.
    fn deliver_one(&mut self, from: usize, to: usize) -> bool {
        if self.scenario.databases[from].has_chores() {
            self.scenario.entry(from, None::<Call>);
        }
        let mut delivery = self.scenario.delivery(from, to);
        delivery.batches.truncate(1);
        if from == to || delivery.batches.is_empty() {
            return false;
        }
        let delivered = vec![(PartitionId(to as u16), delivery.first + 1)];
        self.scenario.call(to, delivery).unwrap();
        self.look(to);
        self.scenario.call(from, Trim { delivered }).unwrap();
        true
    }

    /// Some partitions go back in time. Mostly the repair then gets as far as some phase, or to its end.
    fn recover(&mut self) {
        for at in WITH_MAP {
            if self.random.random_bool(0.4) {
                let back = *[1, 1, 1, 2, 3, 10, 40].choose(&mut self.random).unwrap();
                let kept = self.earlier[at].len().saturating_sub(back) + 1;
                self.earlier[at].truncate(kept);
                self.scenario.databases[at] = self.earlier[at].last().unwrap().clone();
            }
        }
        self.recoveries += 1;
        self.scenario.begin_recovery(self.recoveries);
        self.pass(&WITH_MAP, 1);
        for _ in 0..self.random.random_range(0..8000) {
            let [from, to] = [(); 2].map(|()| *WITH_MAP.choose(&mut self.random).unwrap());
            if self.deliver_one(from, to) && self.random.random_bool(0.02) {
                self.earlier[to].push(self.scenario.databases[to].clone());
            }
        }
    }

    /// There is one unsafe recovery if `once` says so, and otherwise one now and then.
    fn storm(&mut self, once: bool) {
        let (mut up, mut cut) = (ALL.to_vec(), (0, 0));
        self.earlier = self.scenario.databases.iter().map(|it| vec![it.clone()]).collect();
        let when = self.random.random_range(0..STEPS);
        for step in 0..STEPS {
            if once && step == when {
                self.recover();
            }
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
                14..50 if self.waiting.iter().filter(|it| it.0 == at).count() < 3 => {
                    let op = self.op();
                    if self.scenario.call(at, Transact { ops: vec![op.clone()] }) == Err(Refusal::Parked) {
                        self.waiting.push((at, self.scenario.last_call(), op));
                    }
                    self.look(at);
                }
                50 if !once && self.random.random_bool(0.5) => self.recover(),
                51..100 => self.earlier[at].push(self.scenario.databases[at].clone()),
                _ => {
                    let to = *up.choose(&mut self.random).unwrap();
                    _ = (at, to) != cut && self.deliver_one(at, to);
                }
            }
        }
    }

    fn talk(&mut self) {
        let pairs = || ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to)));
        let comes_to_rest = (0..3000).any(|_| pairs().filter(|it| self.deliver_one(it.0, it.1)).count() == 0);
        assert!(comes_to_rest, "the partitions talk for ever");
    }

    fn heal(&mut self, seconds: usize) {
        for _ in 0..seconds {
            self.talk();
            self.pass(&ALL, 10);
        }
        assert!(self.waiting.is_empty(), "still wait: {:?}", self.waiting);
    }

    fn answer(&mut self, at: usize, ops: Vec<FileOp>) -> Answer {
        let answer = self.scenario.call(at, Transact { ops: ops.clone() });
        if answer != Err(Refusal::Parked) {
            return answer;
        }
        let id = self.scenario.last_call();
        for _ in 0..10 {
            self.talk();
            if let Ok(answer) = self.scenario.databases[at].ask(&AwaitAnswer { id }) {
                return codec::decode(&answer).unwrap();
            }
            self.pass(&ALL, 10);
        }
        panic!("hangs: {ops:?} at {at}");
    }

    fn below_other_tops(&mut self, than: &str, at: usize) -> Vec<Answer> {
        let others = TOPS.iter().filter(|&&top| top != than);
        let names = others.flat_map(|top| BELOW.map(|below| format!("{top}{below}")));
        names.map(|name| self.answer(at, vec![FileOp::Stat { path: path(&name) }])).collect()
    }

    fn compare(&mut self) {
        for name in TOPS.iter().flat_map(|top| BELOW.map(|below| format!("{top}{below}"))) {
            let answers = ALL.map(|at| self.answer(at, vec![FileOp::Stat { path: path(&name) }]));
            assert!(answers.iter().all(|it| *it == answers[0]), "disagree: {name} {answers:?}");
        }
        let mut names = BTreeSet::new();
        for database in &self.scenario.databases {
            database.check().unwrap();
            for (key, _) in database.os().files.names.entries().iter() {
                assert!(names.insert(key.clone()), "doubled: {key:?}");
            }
        }
    }
}

fn run(seed: u64) {
    let mut shuffle = Shuffle {
        scenario: Scenario::new(ALL.len() as u16),
        random: SmallRng::seed_from_u64(seed),
        now: Time(0),
        waiting: Vec::new(),
        earlier: Vec::new(),
        recoveries: 0,
        deletes_directories: seed.is_multiple_of(3),
        blobs: None,
    };
    shuffle.scenario.blob_bytes = 1;
    for (top, at) in TOPS.into_iter().zip(ALL) {
        for below in ["/x", "/y", "/untouched"] {
            let write = |name: String| FileOp::Write { path: path(&name), content: SMALL, replace: false };
            let ops = vec![write(format!("{top}{below}")), write(format!("/kept{top}{below}"))];
            shuffle.answer(at, ops).unwrap();
        }
    }
    shuffle.heal(30);
    shuffle.blobs = Some(shuffle.blobs());
    shuffle.storm(seed.is_multiple_of(4));
    if shuffle.recoveries > 0 {
        shuffle.scenario.repair();
    }
    shuffle.heal(10);
    let untouched = shuffle.scenario.paths().into_iter().filter(|path| path.ends_with("/untouched"));
    assert!(
        shuffle.deletes_directories || untouched.count() == 2 * TOPS.len(),
        "a directory is lost or doubled"
    );
    shuffle.compare();
    for (top, at) in TOPS.into_iter().zip(ALL) {
        let others = shuffle.below_other_tops(top, at);
        let _ = shuffle.answer(at, vec![FileOp::Delete { path: path(top), recursive: true }]);
        shuffle.heal(1);
        assert_eq!(shuffle.below_other_tops(top, at), others, "deleting {top} has harmed another");
    }
    shuffle.heal(10);
    shuffle.compare();

    let names = shuffle.names();
    for at in ALL {
        let write = FileOp::Write { path: path("/new/file"), content: NewContent::Empty, replace: false };
        let rename = FileOp::Rename { from: path("/new"), to: path("/moved"), replace: false };
        shuffle.answer(at, vec![write, rename]).unwrap();
        shuffle.answer(at, vec![FileOp::Delete { path: path("/moved"), recursive: true }]).unwrap();
    }
    shuffle.heal(10);
    assert_eq!(shuffle.names(), names, "a new directory is not purged");

    shuffle.blobs = None;
    let names =
        shuffle.scenario.databases.iter().flat_map(|database| database.os().files.names.entries().iter());
    let tops =
        names.filter(|(key, _)| key.directory == Inode::ROOT).map(|(key, _)| path(&format!("/{}", key.name)));
    let deletions = tops.map(|path| FileOp::Delete { path, recursive: true }).collect();
    shuffle.answer(1, deletions).unwrap();
    shuffle.scenario.assert_empty();
}

#[test]
fn no_bystander_loses_its_bytes_and_all_come_to_agree_on_every_name() {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        run(seed);
    }
}
