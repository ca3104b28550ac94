//! Tasks read a few names that others replace, move and delete, while batches arrive in any order that streams
//! allow. What a task is given, and what it commits on, must be what its paths then name.

use crate::scenario::{Call, JOB, Kernel, Scenario};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::streams::{Messages, RawMessage};
use tablestack_engine::{Database, Header, Service};
use tablestack_files::{FileMessage, Key};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::files::{FileOp, Node, Transact};
use tablestack_protocol::streams::Trim;
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{Inode, PartitionId, Path, SessionId, TaskRef, Time, WorkerId};
use tablestack_scheduler::Lease;

const SEEDS: u64 = 32;
const STEPS: usize = 600;
const ALL: [usize; 3] = [1, 2, 3];
const DIRECTORIES: [&str; 5] = ["/a", "/b", "/c", "/a/sub", "/b/sub"];
const FILES: usize = 8;
const SESSION: SessionId = SessionId { worker: WorkerId(1), stay: 1 };

struct Shuffle {
    scenario: Scenario,
    /// The same entries, on databases that forget their path cache each time.
    forgetful: Scenario,
    random: SmallRng,
    tasks: u32,
    done_on_copies: u32,
    /// Whether directories are also watched, and tasks have followers elsewhere, to which they lend ahead.
    is_watchful: bool,
    watches_ended: u32,
    /// Whether the watches are on directories' own names.
    lists: bool,
}

fn write(path: &str) -> FileOp {
    FileOp::Write { path: path.parse().unwrap(), content: NewContent::Empty, replace: true }
}

fn exchange(reports: Vec<Report>) -> Call {
    let worker =
        Worker { name: "worker".into(), node: "node".into(), slots: 8, equipment: Default::default() };
    let opening = Some(Opening { worker, at: Time(1), rests: false });
    Exchange {
        session: SESSION,
        opening,
        lent: 8,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports,
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    }
    .into()
}

fn leases(database: &Database) -> &[Lease] {
    database.os().scheduler.sessions.get(&SESSION).map_or(&[], |session| &session.leases)
}

fn under_way(
    databases: &[Database],
    from: PartitionId,
    to: PartitionId,
) -> impl Iterator<Item = RawMessage<'_>> {
    let next = databases[usize::from(to.0)].streams.received.get(&from).copied().unwrap_or(0);
    let outbox = databases[usize::from(from.0)].streams.outboxes.get(&to);
    outbox.into_iter().flat_map(move |outbox| outbox.iter_from(next)).flat_map(Messages::of)
}

/// The latest state of a name, wherever that is.
fn node(databases: &[Database], key: &Key) -> Option<Node> {
    let home = databases[usize::from(key.directory.maker().0)].os().files.home(key);
    let files = &databases[usize::from(home.0)].os().files;
    let Some(holder) = files.lent.get(key).filter(|lent| lent.exclusive).map(|lent| lent.holders[0]) else {
        return files.names.entries().get(key).cloned();
    };
    if let Some(held) =
        databases[usize::from(holder.0)].os().files.names.loans().get(key).and_then(|loan| loan.held())
    {
        return held.node.clone();
    }
    let parked = databases[usize::from(holder.0)].os().files.parked.iter();
    let intents = parked.flat_map(|(_, parked)| &parked.intents);
    if let Some(node) = intents.filter(|intent| intent.key == *key).find_map(|intent| intent.held()) {
        return node.clone();
    }
    let mut messages = under_way(databases, home, holder).chain(under_way(databases, holder, home));
    messages.find_map(|message| match message.decode()? {
        FileMessage::Lend { key: other, node, .. }
        | FileMessage::Prepared { key: other, node, .. }
        | FileMessage::Return(other, node)
            if other == *key =>
        {
            Some(node)
        }
        _ => None,
    })?
}

fn inputs_stand(databases: &[Database], lease: &Lease, reads: &[String]) -> bool {
    let child = |directory, name: &str| Some(node(databases, &Key { directory, name: name.into() })?.inode);
    let found = reads.iter().map(|path| path.split('/').skip(1).try_fold(Inode::ROOT, child));
    found.eq(lease.inputs.files.iter().map(|(inode, _)| Some(*inode)))
}

/// Each watched directory that has one of the usual paths, with its watch and its usual names.
fn watched(databases: &[Database]) -> BTreeMap<Inode, (Option<u64>, BTreeSet<String>)> {
    let child =
        |parent: Node, name: &str| node(databases, &Key { directory: parent.inode, name: name.into() });
    let directories =
        DIRECTORIES.iter().filter_map(|path| path.split('/').skip(1).try_fold(Node::ROOT, child));
    let describe = |directory: Node| {
        let names = (0..FILES).map(|file| file.to_string()).chain(["sub".into()]);
        let names = names.filter(|name| child(directory.clone(), name).is_some()).collect();
        (directory.inode, (directory.watch(), names))
    };
    directories.filter(|directory| directory.watch().is_some()).map(describe).collect()
}

/// Each directory with one of the usual paths whose names are watched, with that watch and what its usual names stand for.
fn listed(databases: &[Database]) -> BTreeMap<(Inode, u64), Vec<Option<Inode>>> {
    let child = |directory: Inode, name: &str| node(databases, &Key { directory, name: name.into() });
    let find =
        |path: &str| path.split('/').skip(1).try_fold(Node::ROOT, |parent, name| child(parent.inode, name));
    let describe = |directory: Node| {
        let watch = directory.names_watch()?;
        let names = (0..FILES).map(|file| file.to_string()).chain(["sub".into()]);
        Some((
            (directory.inode, watch),
            names.map(|name| Some(child(directory.inode, &name)?.inode)).collect(),
        ))
    };
    DIRECTORIES.into_iter().filter_map(find).filter_map(describe).collect()
}

impl Shuffle {
    fn new(seed: u64) -> Shuffle {
        let (scenario, forgetful, random) =
            (Scenario::new(3), Scenario::new(3), SmallRng::seed_from_u64(seed));
        let mut shuffle = Shuffle {
            scenario,
            forgetful,
            random,
            tasks: 0,
            done_on_copies: 0,
            is_watchful: false,
            watches_ended: 0,
            lists: false,
        };
        if seed.is_multiple_of(4) {
            // Others' new names make a directory spread.
            shuffle.entry(1, 0, vec![Transact { ops: vec![write("/a/first")] }.into()]);
            let ops = (0..1100).map(|number| write(&format!("/a/filler{number}"))).collect();
            shuffle.entry(2, 0, vec![Transact { ops }.into()]);
            shuffle.settle();
        }
        for directory in DIRECTORIES {
            let (at, call) = (shuffle.partition(), shuffle.fill(directory));
            shuffle.entry(at, 0, vec![call]);
            shuffle.settle();
        }
        shuffle
    }

    fn partition(&mut self) -> usize {
        self.random.random_range(1..=3)
    }

    fn directory(&mut self) -> &'static str {
        DIRECTORIES.choose(&mut self.random).unwrap()
    }

    fn file(&mut self) -> Path {
        format!("{}/{}", self.directory(), self.random.random_range(0..FILES)).parse().unwrap()
    }

    fn fill(&self, directory: &str) -> Call {
        Transact { ops: (0..FILES).map(|file| write(&format!("{directory}/{file}"))).collect() }.into()
    }

    fn change(&mut self) -> FileOp {
        let [one, other] = [(); 2].map(|()| self.directory().parse().unwrap());
        if self.is_watchful && self.random.random_ratio(1, 3) {
            return if self.lists { FileOp::WatchNames { path: one } } else { FileOp::Watch { path: one } };
        }
        match self.random.random_range(0..8) {
            0 | 1 => write(self.file().as_str()),
            2 => FileOp::Rename { from: self.file(), to: self.file(), replace: true },
            3 => FileOp::Delete { path: self.file(), recursive: false },
            4 => FileOp::SetTime { path: self.file(), at: None },
            5 => FileOp::Delete { path: one, recursive: true },
            _ => FileOp::Rename { from: one, to: other, replace: false },
        }
    }

    fn submit(&mut self) -> Call {
        let reads: Vec<_> = (0..self.random.random_range(1..=3)).map(|_| self.file()).collect();
        let spec = Spec { reads: reads.iter().map(Path::as_str).collect(), retries: 2, ..Spec::default() };
        self.tasks += 1;
        let task = NewTask { number: self.tasks, id: self.tasks.to_string().into(), slots: 1, spec };
        // The followers are never submitted.
        let follower = |number| TaskRef { partition: PartitionId(1 + number as u16 % 3), number };
        let followers = (0..9).filter(|_| self.is_watchful).map(|it| follower(2 * STEPS as u32 + it));
        let edges = followers.map(|follower| (self.tasks, follower)).collect();
        Submit { job: JOB, reuses: false, chunk: self.tasks as _, tasks: vec![task], edges }.into()
    }

    fn report(&mut self, at: usize) -> Call {
        let lease_id =
            leases(&self.scenario.databases[at]).choose(&mut self.random).map(|lease| lease.lease_id);
        let files = Vec::from_iter(
            self.random.random_ratio(1, if self.is_watchful { 2 } else { 6 }).then(|| self.change()),
        );
        let (effects, outcome) = (Effects { files, ..Effects::default() }, Outcome::Done { result: [0; 32] });
        exchange(Vec::from_iter(lease_id.map(|lease_id| Report {
            lease_id,
            part: 0,
            effects,
            outcome: Some(outcome),
            worked: None,
        })))
    }

    fn step(&mut self) {
        let at = self.partition();
        let calls = (0..self.random.random_range(1..=2)).map(|_| match self.random.random_range(0..40) {
            0 => {
                Transact { ops: (0..self.random.random_range(1..=2)).map(|_| self.change()).collect() }.into()
            }
            1 => {
                let directory = self.directory();
                self.fill(directory)
            }
            2..6 => self.submit(),
            6..10 => self.report(at),
            _ => {
                let from = 1 + (at + self.random.random_range(0..2)) % 3;
                let mut delivery = self.scenario.delivery(from, at);
                let had =
                    self.scenario.databases[at].streams.received.get(&delivery.from).copied().unwrap_or(0);
                delivery.batches.truncate((had - delivery.first) as usize + self.random.random_range(1..6));
                delivery.into()
            }
        });
        let calls = calls.collect();
        let ticks = *[0, 0, 0, 0, 0, 1, 1, 10, 100].choose(&mut self.random).unwrap();
        self.entry(at, ticks, calls);
    }

    fn entry(&mut self, at: usize, ticks: u8, mut calls: Vec<Call>) {
        let here = PartitionId(at as u16);
        let received = |database: &Database| Some((database.here(), *database.streams.received.get(&here)?));
        let delivered = self.scenario.databases.iter().filter_map(received).collect();
        calls.extend([exchange(Vec::new()), Trim { delivered }.into()]);
        let before = self.scenario.databases.clone();
        self.forgetful.databases[at] = self.forgetful.databases[at].clone();
        for scenario in [&mut self.scenario, &mut self.forgetful] {
            scenario.entry_with(at, Header { ticks, ..Header::default() }, calls.clone());
        }
        self.scenario.databases[at].check().unwrap();
        assert_eq!(self.scenario.databases[at].fingerprint(), self.forgetful.databases[at].fingerprint());
        self.check_leases(&before, at);
        self.check_watches(&before);
    }

    fn check_watches(&mut self, before: &[Database]) {
        let after = listed(&self.scenario.databases);
        for (watch, earlier) in listed(before) {
            match after.get(&watch) {
                Some(names) => assert_eq!(*names, earlier, "a name has changed under a watch"),
                None => self.watches_ended += 1,
            }
        }
        let after = watched(&self.scenario.databases);
        for (directory, (watch, earlier)) in watched(before) {
            match after.get(&directory).filter(|it| it.0 == watch) {
                Some((_, names)) => assert!(names.is_subset(&earlier), "{names:?} came under a watch"),
                None => self.watches_ended += 1,
            }
        }
    }

    fn check_leases(&mut self, before: &[Database], at: usize) {
        let after = &self.scenario.databases;
        let task = |database: &Database, lease: &Lease| {
            database.os().scheduler.parts[&JOB].tasks.get(lease.task).cloned()
        };
        let reads = |database, lease| -> Vec<String> {
            task(database, lease).unwrap().pending().unwrap().spec.reads.iter().map(Into::into).collect()
        };
        let is_new = |lease: &&Lease| leases(&before[at]).iter().all(|old| old.lease_id != lease.lease_id);
        for lease in leases(&after[at]).iter().filter(is_new) {
            assert!(inputs_stand(after, lease, &reads(&after[at], lease)), "{lease:?} was stale at once");
        }
        for lease in leases(&before[at]) {
            if task(&after[at], lease).unwrap().state == TaskState::Done {
                let reads = reads(&before[at], lease);
                assert!(inputs_stand(before, lease, &reads), "{lease:?} was done on stale {reads:?}");
                let task = task(&before[at], lease).unwrap();
                self.done_on_copies += u32::from(!task.pending().unwrap().trails.is_empty());
            }
        }
    }

    fn settle(&mut self) {
        let pairs =
            || ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to))).filter(|(from, to)| from != to);
        for _ in 0..1000 {
            let is_waiting = |&(from, to): &(usize, usize)| {
                let [from, to] = [from, to].map(|number| PartitionId(number as u16));
                under_way(&self.scenario.databases, from, to).next().is_some()
            };
            let waiting: Vec<_> = pairs().filter(is_waiting).collect();
            if waiting.is_empty() {
                return;
            }
            for (from, to) in waiting {
                self.entry(to, 0, vec![self.scenario.delivery(from, to).into()]);
            }
        }
        panic!("the partitions never fell silent");
    }

    /// No time passes until all has ended, so nothing is freed by falling idle.
    fn end(&mut self) {
        self.settle();
        while let Some(at) = ALL.into_iter().find(|&at| !leases(&self.scenario.databases[at]).is_empty()) {
            let call = self.report(at);
            self.entry(at, 0, vec![call]);
            self.settle();
        }
        for at in ALL {
            assert!(
                self.scenario.databases[at].os().files.parked.is_empty(),
                "partition {at} waits for ever"
            );
        }
        for name in ["/a", "/b", "/c"] {
            let ops = vec![FileOp::Delete { path: name.parse().unwrap(), recursive: true }];
            self.entry(1, 0, vec![Transact { ops }.into()]);
            self.settle();
        }
        for at in ALL.repeat(8) {
            self.entry(at, 100, Vec::new());
            self.settle();
        }
        for files in self.scenario.databases.iter().map(|database| &database.os().files) {
            assert!(files.census().iter().all(|&(_, rows)| rows == 0), "{:?}", files.census());
        }
    }
}

#[test]
fn no_task_starts_or_commits_on_a_stale_copy_and_nothing_waits_for_ever() {
    let mut done_on_copies = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut shuffle = Shuffle::new(seed);
        (0..STEPS).for_each(|_| shuffle.step());
        shuffle.end();
        done_on_copies += shuffle.done_on_copies;
    }
    assert!(done_on_copies > 100, "only {done_on_copies} tasks were done on copies");
}

#[test]
fn no_name_slips_past_a_watch_while_directories_are_lent_ahead() {
    let mut watches_ended = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut shuffle = Shuffle { is_watchful: true, ..Shuffle::new(seed) };
        (0..STEPS).for_each(|_| shuffle.step());
        shuffle.end();
        watches_ended += shuffle.watches_ended;
    }
    assert!(watches_ended > 50, "only {watches_ended} watches ended");
}

#[test]
fn no_name_changes_in_a_directory_whose_listing_a_commit_could_still_expect() {
    let mut watches_ended = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut shuffle = Shuffle { is_watchful: true, lists: true, ..Shuffle::new(seed) };
        (0..STEPS).for_each(|_| shuffle.step());
        shuffle.end();
        watches_ended += shuffle.watches_ended;
    }
    assert!(watches_ended > 50, "only {watches_ended} watches ended");
}
