//! A partition that has lost its last entries harms nothing that the others have.

use crate::holders::{beat, content, placed};
use crate::scenario::{Call, JOB, Kernel, MAP, Scenario};
use crate::two_names::rename;
use std::collections::BTreeSet;
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{BeginUpload, NewContent};
use tablestack_protocol::exchange::{Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::files::{FileOp, Spread, Transact};
use tablestack_protocol::jobs::{Job, JobState, OpenJob, PinBlocks, SealJob};
use tablestack_protocol::procedure::Answer;
use tablestack_protocol::streams::{Deliver, Trim};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::volumes::{NoteBlocks, OpenVolume};
use tablestack_protocol::{Inode, Name, NodeId, PartitionId, Refusal, SessionId, WorkerId, codec};

/// The home of the root's names.
const HOME: usize = 1;
const OTHER: usize = 2;
const THIRD: usize = 3;
const BULK: usize = 4;
const ALL: [usize; 5] = [MAP, HOME, OTHER, THIRD, BULK];
const SMALL: NewContent = NewContent::InBlob { offset: 0, len: 1, checksum: 0 };

impl Scenario {
    pub fn with_bulk() -> Scenario {
        let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, 3, 1);
        let mut scenario = Scenario::new(3);
        scenario.databases = map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect();
        scenario.blob_bytes = 1;
        scenario
    }

    /// Runs a transaction, and has the names that it borrowed go home.
    pub fn transact(&mut self, at: usize, ops: impl Into<Vec<FileOp>>, among: &[usize]) {
        let _parked = self.call(at, Transact { ops: ops.into() });
        self.drain(among);
        for _ in 0..10 {
            self.entry_with(at, Header { ticks: 100, ..*self.databases[at].header() }, None::<Call>);
            self.drain(among);
        }
        assert!(self.databases[at].os().files.parked.is_empty());
    }

    /// One block, in a volume that stays open for as long as the test's clock stands still.
    fn upload(&mut self, owner: usize) -> NewContent {
        self.hear(beat(0, 0));
        content([placed(self.open_volume(owner, OpenVolume::default()).unwrap().volume, 0, 1)])
    }

    /// The blocks of all large files.
    fn blocks(&self) -> usize {
        self.databases.iter().map(|database| database.content.blocks.len()).sum()
    }

    fn link(&mut self, at: usize, content: NewContent) -> Answer {
        self.call(at, Transact { ops: vec![write("/large", content)] })
    }

    fn open_job(&mut self, name: &str) -> Job {
        codec::decode(
            &self
                .call(MAP, OpenJob { name: name.into(), block_lines: 1, user: None, reuses: false })
                .unwrap(),
        )
        .unwrap()
    }

    fn finish_one_task(&mut self) {
        let session = SessionId { worker: WorkerId(1), stay: 1 };
        let worker = Worker { name: "w".into(), node: "n".into(), slots: 1, equipment: Default::default() };
        let exchange = |opening, reports| Exchange {
            session,
            opening,
            lent: 1,
            reserve: 0,
            leaving: false,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports,
            lent_amounts: Default::default(),
            widest_elsewhere: 0,
        };
        self.call(HOME, exchange(Some(Opening { worker, at: Default::default(), rests: false }), Vec::new()))
            .unwrap();
        let lease_id = self.databases[HOME].os().scheduler.assignments(session, 0)[0].assignments[0].lease_id;
        let outcome = Some(Outcome::Done { result: [0; 32] });
        let report = Report { lease_id, part: 0, effects: Default::default(), outcome, worked: None };
        self.call(HOME, exchange(None, vec![report])).unwrap();
    }

    /// Begins a new term on every partition.
    fn restart(&mut self) {
        for at in ALL {
            let header = *self.databases[at].header();
            self.entry_with(at, Header { term: header.term + 1, ticks: 0, ..header }, None::<Call>);
        }
    }

    /// Carries what can be carried, and returns the partitions that are then out of step.
    fn out_of_step(&mut self) -> Vec<usize> {
        let pairs =
            || ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to))).filter(|(from, to)| from != to);
        for (from, to) in (0..3).flat_map(|_| pairs()) {
            let outbox = self.databases[from].streams.outboxes.get(&PartitionId(to as u16)).cloned();
            for (first, batch) in outbox.iter().flat_map(|outbox| outbox.numbered()).cloned() {
                let delivery =
                    Deliver { from: PartitionId(from as u16), after: 0, first, batches: vec![batch] };
                if self.call(to, delivery).is_ok() {
                    self.call(from, Trim { delivered: vec![(PartitionId(to as u16), first + 1)] }).unwrap();
                }
            }
        }
        ALL.into_iter().filter(|&at| self.databases[at].streams.out_of_step).collect()
    }

    fn spread_root(&mut self) {
        let make = |number: u32| write(&format!("/{number}"), NewContent::Empty);
        self.transact(OTHER, Vec::from_iter((0..Spread::AFTER_VISITS).map(make)), &ALL);
        assert!(self.databases[HOME].os().files.all_spreads().next().is_some());
    }

    /// The inode of each row whose name begins so, in order of name.
    fn inodes(&self, stem: &str) -> Vec<(Name, Inode)> {
        let rows = self.databases.iter().flat_map(|database| database.os().files.names.entries().iter());
        let rows = rows.filter(|(key, _)| key.name.starts_with(stem));
        Vec::from_iter(BTreeSet::from_iter(rows.map(|(key, node)| (key.name.clone(), node.inode))))
    }

    fn blobs(&self, at: usize) -> usize {
        self.databases[at].content.extents().count()
    }
}

fn write(path: &str, content: NewContent) -> FileOp {
    FileOp::Write { path: path.parse().unwrap(), content, replace: false }
}

fn delete(path: &str) -> FileOp {
    FileOp::Delete { path: path.parse().unwrap(), recursive: false }
}

#[test]
fn deleting_a_file_whose_bytes_were_lost_frees_no_other_blob() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(OTHER, [write("/old", SMALL)], &ALL);
    let earlier = scenario.databases[OTHER].clone();
    scenario.transact(OTHER, [write("/lost", SMALL)], &ALL);
    scenario.recover(OTHER, earlier, 1);
    scenario.drain(&ALL);

    scenario.transact(HOME, [delete("/lost")], &ALL);
    assert_eq!(scenario.blobs(OTHER), 1);

    scenario.transact(OTHER, [write("/new", SMALL)], &ALL);
    assert_eq!(scenario.blobs(OTHER), 2);
    scenario.transact(HOME, [delete("/new")], &ALL);
    assert_eq!(scenario.blobs(OTHER), 1, "what is written afterwards must be freed as ever");
}

#[test]
fn a_file_that_is_deleted_twice_frees_no_neighbour() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(OTHER, [write("/kept", SMALL), write("/twice", SMALL)], &ALL);
    scenario.spread_root();
    let earlier = scenario.databases[HOME].clone();
    scenario.transact(HOME, [delete("/twice")], &ALL);
    scenario.recover(HOME, earlier, 1);

    scenario.transact(THIRD, [delete("/twice")], &[HOME, THIRD]);
    scenario.drain(&[THIRD, OTHER]);
    assert_eq!(scenario.blobs(OTHER), 1);
}

#[test]
fn a_large_file_whose_owner_has_lost_later_entries_keeps_its_blocks() {
    let mut scenario = Scenario::with_bulk();
    let content = scenario.upload(OTHER);
    scenario.transact(OTHER, [write("/large", content)], &ALL);
    let earlier = scenario.databases[OTHER].clone();
    scenario.transact(OTHER, [make("/lost")], &ALL);
    scenario.recover(OTHER, earlier, 1);
    scenario.transact(OTHER, [make("/later")], &ALL);
    assert_eq!((scenario.blocks(), scenario.findings().broken_references), (1, 0));

    scenario.transact(HOME, [delete("/large")], &ALL);
    assert_eq!(scenario.blocks(), 0);
}

#[test]
fn a_file_that_has_both_its_names_keeps_its_bytes_until_both_are_deleted() {
    for (name, deleter) in [("small", HOME), ("large", HOME), ("large", THIRD)] {
        let mut scenario = Scenario::with_old_files();
        scenario.transact(THIRD, [make("/third/file")], &ALL);
        let (earlier, old, new) =
            (scenario.databases[HOME].clone(), format!("/{name}"), format!("/third/{name}"));
        scenario.transact(HOME, [rename(&old, &new)], &ALL);
        scenario.recover(HOME, earlier, 1);
        scenario.transact(deleter, [delete(&old)], &ALL);
        assert_eq!(scenario.tick_all(), 2);
        scenario.transact(deleter, [delete(&new)], &ALL);
        assert_eq!(scenario.tick_all(), 1);
    }
}

#[test]
fn bytes_without_a_name_are_freed_and_names_without_bytes_are_reported() {
    let mut scenario = Scenario::with_old_files();
    let earlier = scenario.databases[HOME].clone();
    scenario.transact(HOME, [delete("/small"), delete("/large")], &ALL);
    let content = scenario.upload(OTHER);
    scenario.transact(OTHER, [write("/lost", SMALL), write("/lost too", content)], &ALL);
    scenario.recover(HOME, earlier, 1);
    let findings = scenario.findings();
    assert_eq!((scenario.tick_all(), findings.bytes_freed, findings.broken_references), (0, 2, 2));
    let lost = |scenario: &Scenario| {
        scenario.databases.iter().map(|it| it.protection(None).with_lost_blocks).sum::<u64>()
    };
    assert_eq!(lost(&scenario), 1);
    scenario.transact(HOME, [delete("/large")], &ALL);
    assert_eq!((scenario.tick_all(), lost(&scenario)), (0, 0));
    let lost_blobs =
        |scenario: &Scenario| scenario.databases.iter().map(|it| it.protection(None).lost_blobs).sum::<u64>();
    assert_eq!(lost_blobs(&scenario), 1);
    scenario.transact(HOME, [delete("/small")], &ALL);
    assert_eq!((scenario.tick_all(), lost_blobs(&scenario)), (0, 0));
}

#[test]
fn an_upload_and_an_open_volume_are_ended_by_the_loss_of_any_partition() {
    for recovered in [MAP, HOME] {
        let mut scenario = Scenario::with_bulk();
        scenario.hear(beat(0, 0));
        let volume = scenario.open_volume(HOME, OpenVolume::default()).unwrap().volume;
        let upload = codec::decode(&scenario.call(HOME, BeginUpload { size: 0 }).unwrap()).unwrap();
        scenario.call(HOME, NoteBlocks { upload, blocks: vec![(0, placed(volume, 0, 1))] }).unwrap();
        scenario.recover(recovered, scenario.databases[recovered].clone(), 1);
        assert_eq!(
            scenario.link(HOME, NewContent::Uploaded { upload, size: 1 }),
            Err(Refusal::UploadExpired)
        );
        assert_eq!(scenario.link(HOME, content([placed(volume, 4096, 1)])), Err(Refusal::UploadExpired));
        assert_eq!(scenario.blocks(), 0);

        let content = scenario.upload(HOME);
        scenario.link(HOME, content).unwrap();
    }
}

#[test]
fn a_link_that_waits_for_its_name_during_an_unsafe_recovery_makes_no_file() {
    let mut scenario = Scenario::with_bulk();
    let earlier = scenario.databases[BULK].clone();
    let content = scenario.upload(OTHER);
    assert_eq!(scenario.link(OTHER, content), Err(Refusal::Parked));
    scenario.recover(BULK, earlier, 1);
    scenario.drain(&[BULK, OTHER]);
    scenario.drain(&ALL);
    scenario.databases.iter().for_each(|database| database.check().unwrap());

    assert_eq!((scenario.blocks(), scenario.inodes("large").len()), (0, 0));

    let content = scenario.upload(OTHER);
    scenario.transact(OTHER, [write("/large", content)], &ALL);
    assert_eq!((scenario.blocks(), scenario.inodes("large").len()), (1, 1));
}

#[test]
fn a_job_that_the_map_partition_has_forgotten_is_removed_and_a_new_one_is_not() {
    let mut scenario = Scenario::with_bulk();
    let earlier = scenario.databases[MAP].clone();
    let submit = |scenario: &mut Scenario, name| {
        let job = scenario.open_job(name).id;
        scenario.drain(&ALL);
        let tasks = vec![NewTask { number: 0, id: "task".into(), slots: 1, spec: Spec::default() }];
        scenario.call(HOME, Submit { job, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
        scenario.entry_with(HOME, Header { ticks: 2, ..*scenario.databases[HOME].header() }, None::<Call>);
        scenario.drain(&ALL);
        job
    };
    assert_eq!(submit(&mut scenario, "forgotten"), JOB);
    scenario.recover(MAP, earlier, 1);
    let new = submit(&mut scenario, "new");

    let scheduler = &scenario.databases[HOME].os().scheduler;
    assert_eq!(Vec::from_iter(scheduler.parts.keys()), [&new]);
    assert_eq!(scheduler.parts[&new].queued(), 1);
}

#[test]
fn no_job_number_is_given_twice_though_an_unsafe_recovery_undoes_another() {
    let mut scenario = Scenario::with_bulk();
    let earlier = scenario.databases[MAP].clone();
    let numbers = [1, 2, 3].map(|unsafe_recoveries| {
        scenario.recover(MAP, earlier.clone(), unsafe_recoveries);
        scenario.open_job("job").id
    });
    assert!(numbers[0] < numbers[1] && numbers[1] < numbers[2], "{numbers:?}");
}

#[test]
fn a_map_partition_that_has_gone_far_back_is_the_only_one_blamed() {
    let mut scenario = Scenario::with_bulk();
    let backup = scenario.databases[MAP].clone();
    for _ in 0..3 {
        scenario.restart();
        assert_eq!(scenario.out_of_step(), []);
    }
    scenario.databases[MAP] = backup;
    scenario.restart();
    assert_eq!(scenario.out_of_step(), ALL);
    assert!(ALL.into_iter().all(|at| scenario.databases[at].streams.has_gone_back == (at == MAP)));
}

#[test]
fn idle_partitions_notice_if_only_some_of_them_are_restored() {
    for restored in [&ALL[..], &[MAP], &[BULK], &[MAP, HOME], &[HOME, OTHER, THIRD, BULK]] {
        let mut scenario = Scenario::with_bulk();
        scenario.restart();
        assert_eq!(scenario.out_of_step(), []);
        let backup = scenario.databases.clone();
        scenario.restart();
        assert_eq!(scenario.out_of_step(), []);

        restored.iter().for_each(|&at| scenario.databases[at] = backup[at].clone());
        scenario.restart();
        assert_eq!(scenario.out_of_step(), if restored == ALL { &[][..] } else { &ALL }, "{restored:?}");
        let blamed = |scenario: &Scenario| {
            Vec::from_iter(ALL.into_iter().filter(|&at| scenario.databases[at].streams.has_gone_back))
        };
        // An idle partition is compared only with the map partition.
        let older = if restored.contains(&MAP) { &[MAP] } else { restored };
        assert_eq!(blamed(&scenario), if restored == ALL { &[] } else { older }, "{restored:?}");

        scenario.begin_recovery(1);
        scenario.repair();
        assert_eq!(scenario.out_of_step(), []);
        scenario.transact(OTHER, [write("/new", SMALL)], &ALL);

        let backup = scenario.databases[HOME].clone();
        scenario.restart();
        assert_eq!(scenario.out_of_step(), []);
        scenario.databases[HOME] = backup;
        scenario.restart();
        assert_eq!(scenario.out_of_step(), ALL, "an unsafe recovery excuses no later gap");
        assert_eq!(blamed(&scenario), [HOME]);
    }
}

#[test]
fn a_spread_of_the_root_that_a_partition_has_lost_still_leaves_each_name_one_home() {
    for recovered in [HOME, THIRD] {
        let mut scenario = Scenario::with_bulk();
        let earlier = scenario.databases[recovered].clone();
        let make = |name: &str| write(&format!("/{name}"), NewContent::Empty);
        let crowd = Vec::from_iter((0..Spread::AFTER_VISITS).map(|number| make(&number.to_string())));
        scenario.transact(OTHER, crowd, &ALL);
        assert!(scenario.databases[recovered].os().files.all_spreads().next().is_some());
        scenario.recover(recovered, earlier, 1);

        let names = |stem| (0..12).map(move |number| format!("{stem}{number}"));
        let _ = scenario.call(recovered, Transact { ops: names("early").map(|name| make(&name)).collect() });
        scenario.drain(&ALL);
        for at in [HOME, OTHER, THIRD] {
            names("early").chain(names("late")).for_each(|name| scenario.transact(at, [make(&name)], &ALL));
        }
        let rows = scenario.databases.iter().flat_map(|database| database.os().files.names.entries().iter());
        assert_eq!(rows.filter(|(key, _)| key.name.starts_with(['e', 'l'])).count(), 24);
        scenario.databases.iter().for_each(|database| database.check().unwrap());
    }
}

fn twelve(stem: &str, op: impl Fn(&str) -> FileOp) -> Vec<FileOp> {
    (0..12).map(|number| op(&format!("/{stem}{number}"))).collect()
}

fn make(path: &str) -> FileOp {
    write(path, NewContent::Empty)
}

#[test]
fn a_maker_that_has_lost_a_spread_makes_no_name_that_another_home_has() {
    for asker in [HOME, THIRD] {
        let mut scenario = Scenario::with_bulk();
        let earlier = scenario.databases.clone();
        scenario.spread_root();
        scenario.transact(OTHER, twelve("name", make), &ALL);
        let rows = scenario.databases[OTHER].os().files.names.entries().iter();
        let kept = Vec::from_iter(rows.map(|(key, node)| (key.name.clone(), node.inode)));
        assert!(!kept.is_empty());

        // Only OTHER still knows of the spread.
        scenario.databases[THIRD] = earlier[THIRD].clone();
        scenario.recover(HOME, earlier[HOME].clone(), 1);
        for op in twelve("name", make) {
            let _ = scenario.call(asker, Transact { ops: vec![op] });
            scenario.drain(&[HOME, THIRD]);
        }
        scenario.transact(asker, [], &ALL);
        let names = scenario.inodes("name");
        assert!(names.len() == 12 && kept.iter().all(|row| names.contains(row)), "{names:?}");
        scenario.databases.iter().for_each(|database| database.check().unwrap());
    }
}

#[test]
fn a_name_that_comes_back_at_the_maker_gives_way_to_a_later_one_at_its_new_home() {
    let mut scenario = Scenario::with_bulk();
    ["again", "once"].into_iter().for_each(|stem| scenario.transact(HOME, twelve(stem, make), &ALL));
    let (earlier, once) = (scenario.databases[HOME].clone(), scenario.inodes("once"));
    ["again", "once"].into_iter().for_each(|stem| scenario.transact(HOME, twelve(stem, delete), &ALL));
    scenario.spread_root();
    scenario.transact(OTHER, twelve("again", make), &ALL);
    scenario.recover(HOME, earlier, 1);
    scenario.transact(HOME, [], &ALL);

    let again = scenario.inodes("again");
    assert_eq!((again.len(), scenario.inodes("once")), (12, once));
    assert!(again.iter().any(|(_, inode)| inode.maker() == PartitionId(OTHER as u16)));
    ["again", "once"].into_iter().for_each(|stem| scenario.transact(THIRD, twelve(stem, delete), &ALL));
    assert_eq!([scenario.inodes("again"), scenario.inodes("once")], [[], []]);
}

impl Scenario {
    /// It has a small file on OTHER and a large one on THIRD, both with their names at HOME.
    fn with_old_files() -> Scenario {
        let mut scenario = Scenario::with_bulk();
        scenario.transact(OTHER, [write("/small", SMALL)], &ALL);
        let content = scenario.upload(THIRD);
        scenario.transact(THIRD, [write("/large", content)], &ALL);
        assert_eq!(scenario.tick_all(), 2);
        scenario
    }

    /// Returns how many blobs and blocks are left.
    fn tick_all(&mut self) -> usize {
        for at in ALL {
            self.entry_with(at, Header { ticks: 1, ..*self.databases[at].header() }, None::<Call>);
        }
        self.blobs(OTHER) + self.blocks()
    }
}

#[test]
fn old_files_give_their_disk_back_whether_or_not_others_have_acted_on_the_lost_time() {
    for recovered in [&[HOME][..], &ALL] {
        let mut scenario = Scenario::with_old_files();
        let earlier = scenario.databases.clone();
        scenario.transact(THIRD, [make("/lost")], &ALL);
        scenario.call(HOME, Transact { ops: vec![delete("/small")] }).unwrap();
        recovered.iter().for_each(|&at| scenario.databases[at] = earlier[at].clone());
        scenario.begin_recovery(1);
        scenario.repair();
        scenario.transact(HOME, [delete("/small"), delete("/large")], &ALL);
        assert_eq!(scenario.tick_all(), 0);
    }
}

#[test]
fn a_loan_that_comes_back_from_the_past_replaces_no_later_file() {
    let mut scenario = Scenario::with_bulk();
    let _parked = scenario.call(OTHER, Transact { ops: vec![make("/file")] });
    scenario.drain(&ALL);
    let earlier = scenario.databases[OTHER].clone();
    scenario.transact(HOME, [delete("/file"), make("/file")], &ALL);
    let later = scenario.inodes("file");
    for reader in [OTHER, THIRD] {
        let _parked =
            scenario.call(reader, Transact { ops: vec![FileOp::Stat { path: "/file".parse().unwrap() }] });
        scenario.drain(&ALL);
    }
    scenario.recover(OTHER, earlier, 1);
    scenario.drain(&ALL);
    assert_eq!(scenario.inodes("file"), later, "THIRD still reads the later one");
}

#[test]
fn a_loan_that_comes_back_from_the_past_ends_no_later_one() {
    let mut scenario = Scenario::with_bulk();
    let _parked = scenario.call(OTHER, Transact { ops: vec![make("/top/file")] });
    scenario.drain(&ALL);
    let earlier = scenario.databases[OTHER].clone();
    scenario.transact(HOME, [FileOp::Stat { path: "/top".parse().unwrap() }], &ALL);
    let _parked = scenario.call(OTHER, Transact { ops: vec![delete("/top")] });
    while scenario.databases[HOME].os().files.lent.iter().all(|(_, lent)| !lent.exclusive) {
        assert!(scenario.deliver_one(HOME, OTHER) || scenario.deliver_one(OTHER, HOME));
    }
    scenario.recover(OTHER, earlier, 1);
    assert_eq!(scenario.paths(), ["/top/file"]);
}

impl Scenario {
    pub fn sees(&mut self, at: usize, path: &str) -> bool {
        let stat = || Transact { ops: vec![FileOp::Stat { path: path.parse().unwrap() }] };
        let _parked = self.call(at, stat());
        self.drain(&ALL);
        let answer = self.call(at, stat());
        assert_ne!(answer, Err(Refusal::Parked));
        answer.is_ok()
    }
}

#[test]
fn a_directory_that_was_deleted_in_the_lost_time_is_empty_for_all() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(THIRD, [make("/back/file")], &ALL);
    assert!(scenario.sees(OTHER, "/back/file"));
    let earlier = scenario.databases[HOME].clone();
    let path = "/back".parse().unwrap();
    let _parked = scenario.call(HOME, Transact { ops: vec![FileOp::Delete { path, recursive: true }] });
    scenario.drain(&ALL);
    scenario.recover(HOME, earlier, 1);
    scenario.drain(&ALL);
    assert_eq!([HOME, OTHER, THIRD].map(|at| scenario.sees(at, "/back/file")), [false; 3]);
}

#[test]
fn a_borrowed_name_replaces_the_older_file_that_its_home_has_gone_back_to() {
    let mut scenario = Scenario::with_bulk();
    scenario.transact(HOME, [make("/file")], &ALL);
    let earlier = scenario.databases[HOME].clone();
    let _parked = scenario.call(OTHER, Transact { ops: vec![delete("/file"), make("/file")] });
    scenario.drain(&ALL);
    scenario.recover(HOME, earlier, 1);
    assert_eq!(scenario.inodes("file")[0].1.maker(), PartitionId(OTHER as u16));
}

#[test]
fn a_job_stays_done_only_if_no_partition_has_lost_its_results() {
    // The partition goes back to before the job, before its task, before the task's end, or loses nothing.
    for steps_kept in 0..4 {
        let mut scenario = Scenario::with_bulk();
        let mut past = vec![scenario.databases[HOME].clone()];
        let mut step = |scenario: &mut Scenario| {
            scenario.drain(&ALL);
            past.push(scenario.databases[HOME].clone());
        };
        let job = scenario.open_job("job").id;
        step(&mut scenario);
        let tasks = vec![NewTask { number: 0, id: "task".into(), slots: 1, spec: Spec::default() }];
        scenario.call(HOME, Submit { job, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
        let (hashes, advice) = (vec![[1; 16]], Default::default());
        scenario.call(MAP, PinBlocks { job, from: 0, hashes, last: true, advice, estimate: None }).unwrap();
        scenario.call(MAP, SealJob { job, tasks: 1 }).unwrap();
        step(&mut scenario);
        scenario.finish_one_task();
        step(&mut scenario);
        assert_eq!(scenario.job().state, JobState::Done);

        scenario.recover(HOME, past.remove(steps_kept), 1);
        scenario.entry_with(HOME, Header { ticks: 10, ..*scenario.databases[HOME].header() }, None::<Call>);
        scenario.drain(&ALL);
        let Job { state, progress, settled, .. } = scenario.job();
        let expected = if steps_kept == 3 { (JobState::Done, 1) } else { (JobState::Cancelled, 0) };
        assert_eq!(((state, progress.done), settled), (expected, true), "{steps_kept}");
    }
}
