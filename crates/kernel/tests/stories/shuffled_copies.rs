//! Tasks read a few names that others replace, move and delete, while parcels arrive in any order that streams
//! allow. What a task is given, and what it commits on, must be what its paths then name.

use crate::story::{JOB, Story};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_kernel::files::{Input, Key};
use tablestack_kernel::record::Record;
use tablestack_kernel::scheduler::Lease;
use tablestack_kernel::streams::records;
use tablestack_kernel::{Header, Kernel};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::files::{FileOp, Node, Transact};
use tablestack_protocol::procedures::Call;
use tablestack_protocol::streams::Trim;
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{GrantId, Inode, PartitionId, Path, TaskRef, Time, WorkerId};

const SEEDS: u64 = 32;
const STEPS: usize = 600;
const ALL: [usize; 3] = [1, 2, 3];
const DIRECTORIES: [&str; 5] = ["/a", "/b", "/c", "/a/sub", "/b/sub"];
const FILES: usize = 8;
const GRANT: GrantId = GrantId { worker: WorkerId(1), stay: 1 };

struct Shuffle {
    story: Story,
    /// The same entries, on kernels that forget their shortcuts each time.
    forgetful: Story,
    random: SmallRng,
    tasks: u32,
    done_on_copies: u32,
    /// Whether directories are also watched, and tasks have followers elsewhere, to which they lend ahead.
    is_watchful: bool,
    watches_ended: u32,
}

fn write(path: &str) -> FileOp {
    FileOp::Write { path: path.parse().unwrap(), content: NewContent::Empty, replace: true }
}

fn exchange(reports: Vec<Report>) -> Call {
    let worker = Worker { name: "worker".into(), node: "node".into(), slots: 8 };
    let opening = Some(Opening { worker, at: Time(1) });
    Exchange { grant: GRANT, opening, lent: 8, leaving: false, resend_from: None, renewals: 0, reports }
        .into()
}

fn leases(kernel: &Kernel) -> &[Lease] {
    kernel.scheduler.grants.get(&GRANT).map_or(&[], |grant| &grant.leases)
}

fn under_way(kernels: &[Kernel], from: PartitionId, to: PartitionId) -> impl Iterator<Item = Record> {
    let next = kernels[usize::from(to.0)].streams.received.get(&from).copied().unwrap_or(0);
    let outbox = kernels[usize::from(from.0)].streams.outboxes.get(&to);
    outbox.into_iter().flat_map(move |outbox| outbox.iter_from(next)).flat_map(records)
}

/// The latest state of a name, wherever that is.
fn node(kernels: &[Kernel], key: &Key) -> Option<Node> {
    let home = kernels[usize::from(key.directory.maker().0)].files.home(key);
    let files = &kernels[usize::from(home.0)].files;
    let Some(holder) = files.lent.get(key).filter(|lent| lent.exclusive).map(|lent| lent.holders[0]) else {
        return files.entries.get(key).cloned();
    };
    if let Some(held) = kernels[usize::from(holder.0)].files.loans.get(key).and_then(|loan| loan.held()) {
        return held.node.clone();
    }
    let mut records = under_way(kernels, home, holder).chain(under_way(kernels, holder, home));
    records.find_map(|record| match record {
        Record::Lend { key: other, node, .. } | Record::Return(other, node) if other == *key => Some(node),
        _ => None,
    })?
}

fn inputs_stand(kernels: &[Kernel], lease: &Lease, reads: &[String]) -> bool {
    let child = |directory, name: &str| Some(node(kernels, &Key { directory, name: name.into() })?.inode);
    let found = reads.iter().map(|path| path.split('/').skip(1).try_fold(Inode::ROOT, child));
    found.eq(lease.inputs.iter().map(|(inode, _)| Some(*inode)))
}

/// Each watched directory that has one of the usual paths, with its watch and its usual names.
fn watched(kernels: &[Kernel]) -> BTreeMap<Inode, (Option<u64>, BTreeSet<String>)> {
    let child = |parent: Node, name: &str| node(kernels, &Key { directory: parent.inode, name: name.into() });
    let directories =
        DIRECTORIES.iter().filter_map(|path| path.split('/').skip(1).try_fold(Node::ROOT, child));
    let describe = |directory: Node| {
        let names = (0..FILES).map(|file| file.to_string()).chain(["sub".into()]);
        let names = names.filter(|name| child(directory.clone(), name).is_some()).collect();
        (directory.inode, (directory.watch(), names))
    };
    directories.filter(|directory| directory.watch().is_some()).map(describe).collect()
}

impl Shuffle {
    fn new(seed: u64) -> Shuffle {
        let (story, forgetful, random) = (Story::new(3), Story::new(3), SmallRng::seed_from_u64(seed));
        let mut shuffle = Shuffle {
            story,
            forgetful,
            random,
            tasks: 0,
            done_on_copies: 0,
            is_watchful: false,
            watches_ended: 0,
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
            return FileOp::Watch { path: one };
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
        Submit { job: JOB, chunk: self.tasks as _, tasks: vec![task], edges }.into()
    }

    fn report(&mut self, at: usize) -> Call {
        let ticket = leases(&self.story.kernels[at]).choose(&mut self.random).map(|lease| lease.ticket);
        let files = Vec::from_iter(
            self.random.random_ratio(1, if self.is_watchful { 2 } else { 6 }).then(|| self.change()),
        );
        let (effects, outcome) = (Effects { files, ..Effects::default() }, Outcome::Done { result: [0; 32] });
        exchange(Vec::from_iter(ticket.map(|ticket| Report {
            ticket,
            part: 0,
            effects,
            outcome: Some(outcome),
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
                let mut delivery = self.story.delivery(from, at);
                let had = self.story.kernels[at].streams.received.get(&delivery.from).copied().unwrap_or(0);
                delivery.parcels.truncate((had - delivery.first) as usize + self.random.random_range(1..6));
                delivery.into()
            }
        });
        let calls = calls.collect();
        let ticks = *[0, 0, 0, 0, 0, 1, 1, 10, 100].choose(&mut self.random).unwrap();
        self.entry(at, ticks, calls);
    }

    fn entry(&mut self, at: usize, ticks: u8, mut calls: Vec<Call>) {
        let here = PartitionId(at as u16);
        let received = |kernel: &Kernel| Some((kernel.partition(), *kernel.streams.received.get(&here)?));
        let delivered = self.story.kernels.iter().filter_map(received).collect();
        calls.extend([exchange(Vec::new()), Trim { delivered }.into()]);
        let before = self.story.kernels.clone();
        self.forgetful.kernels[at] = self.forgetful.kernels[at].clone();
        for story in [&mut self.story, &mut self.forgetful] {
            story.entry_with(at, Header { ticks, ..Header::default() }, calls.clone());
        }
        self.story.kernels[at].check().unwrap();
        assert_eq!(self.story.kernels[at].fingerprint(), self.forgetful.kernels[at].fingerprint());
        self.check_leases(&before, at);
        self.check_watches(&before);
    }

    fn check_watches(&mut self, before: &[Kernel]) {
        let after = watched(&self.story.kernels);
        for (directory, (watch, earlier)) in watched(before) {
            match after.get(&directory).filter(|it| it.0 == watch) {
                Some((_, names)) => assert!(names.is_subset(&earlier), "{names:?} came under a watch"),
                None => self.watches_ended += 1,
            }
        }
    }

    fn check_leases(&mut self, before: &[Kernel], at: usize) {
        let after = &self.story.kernels;
        let task =
            |kernel: &Kernel, lease: &Lease| kernel.scheduler.parts[&JOB].tasks.get(lease.task).cloned();
        let reads = |kernel, lease| -> Vec<String> {
            task(kernel, lease).unwrap().pending().unwrap().spec.reads.iter().map(Into::into).collect()
        };
        let is_new = |lease: &&Lease| leases(&before[at]).iter().all(|old| old.ticket != lease.ticket);
        for lease in leases(&after[at]).iter().filter(is_new) {
            assert!(inputs_stand(after, lease, &reads(&after[at], lease)), "{lease:?} was stale at once");
        }
        for lease in leases(&before[at]) {
            if task(&after[at], lease).unwrap().state == TaskState::Done {
                let reads = reads(&before[at], lease);
                assert!(inputs_stand(before, lease, &reads), "{lease:?} was done on stale {reads:?}");
                let is_copy = |input: &Input| matches!(input, Input::Copied(_));
                let task = task(&before[at], lease).unwrap();
                self.done_on_copies += u32::from(task.pending().unwrap().inputs.iter().any(is_copy));
            }
        }
    }

    fn settle(&mut self) {
        let pairs =
            || ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to))).filter(|(from, to)| from != to);
        for _ in 0..1000 {
            let is_waiting = |&(from, to): &(usize, usize)| {
                let [from, to] = [from, to].map(|number| PartitionId(number as u16));
                under_way(&self.story.kernels, from, to).next().is_some()
            };
            let waiting: Vec<_> = pairs().filter(is_waiting).collect();
            if waiting.is_empty() {
                return;
            }
            for (from, to) in waiting {
                self.entry(to, 0, vec![self.story.delivery(from, to).into()]);
            }
        }
        panic!("the partitions never fell silent");
    }

    /// No time passes until all has ended, so nothing is freed by falling idle.
    fn end(&mut self) {
        self.settle();
        while let Some(at) = ALL.into_iter().find(|&at| !leases(&self.story.kernels[at]).is_empty()) {
            let call = self.report(at);
            self.entry(at, 0, vec![call]);
            self.settle();
        }
        for at in ALL {
            assert!(self.story.kernels[at].files.parked.is_empty(), "partition {at} waits for ever");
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
        for Kernel { files, .. } in &self.story.kernels {
            let left = [files.entries.len(), files.lent.len(), files.sealed.len(), files.seals.len()];
            assert_eq!(left, [0; 4]);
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
