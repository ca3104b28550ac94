//! A job that reuses replaces an old output folder only while the folder is as the worker listed it.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Scenario, write};
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::{FileOp, Node, Transact, VersionId};
use tablestack_protocol::seals::{Imprint, Seal};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::unix::Attributes;
use tablestack_protocol::{JobId, Path, codec};

const HERE: usize = 1;

struct Folder {
    scenario: Scenario,
    worker: Puppet,
}

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

fn imprint(job: JobId) -> Imprint {
    let (hash, maker, displaced, executable, first_displaced, folder_files, exported) = Default::default();
    Imprint {
        seal: Seal::only_in(job),
        hash,
        maker,
        displaced,
        executable,
        first_displaced,
        folder_files,
        exported,
    }
}

impl Folder {
    /// The first job has made the output folder `/d`, with `/d/sub/old`.
    fn made() -> Folder {
        let mut scenario = Scenario::new(1);
        let worker = Puppet::hire(&mut scenario, HERE, 1);
        let mut folder = Folder { scenario, worker };
        folder.commit(JobId(1), None, "/d/sub/old");
        folder
    }

    fn commit(&mut self, job: JobId, watched: Option<&Node>, file: &str) {
        let tasks = vec![NewTask { number: 0, id: "make".into(), slots: 1, spec: Spec::default() }];
        self.scenario.call(HERE, Submit { job, reuses: true, chunk: 0, tasks, edges: Vec::new() }).unwrap();
        let expect = |node| FileOp::ExpectVersion { path: path("/d"), version: VersionId::of(node) };
        let imprint = Box::new(imprint(job));
        let steps = [
            FileOp::MakeDirectory { path: path("/d"), existing_ok: false },
            write(file, false),
            FileOp::Seal { path: path("/d"), imprint },
        ];
        let effects =
            Effects { files: watched.map(expect).into_iter().chain(steps).collect(), ..Effects::default() };
        let lease = self.worker.leases(&self.scenario).remove(0);
        self.worker.report(&mut self.scenario, &lease, 0, effects, DONE);
    }

    fn run(&mut self, step: FileOp) -> Option<Node> {
        let answer = self.scenario.call(HERE, Transact { ops: vec![step] }).ok()?;
        codec::decode::<Vec<Option<Node>>>(&answer).unwrap().pop().flatten()
    }

    fn watch(&mut self) -> Node {
        self.run(FileOp::Watch { path: path("/d") }).unwrap()
    }

    fn has(&mut self, file: &str) -> bool {
        self.run(FileOp::Stat { path: path(file) }).is_some()
    }
}

#[test]
fn a_folder_that_is_as_it_was_listed_is_replaced() {
    let mut folder = Folder::made();
    let watched = folder.watch();
    folder.commit(JobId(2), Some(&watched), "/d/new");
    assert!(folder.has("/d/new") && !folder.has("/d/sub/old"));
}

#[test]
fn a_file_that_arrives_after_the_listing_keeps_its_folder() {
    let mut folder = Folder::made();
    let watched = folder.watch();
    folder.run(write("/d/sub/notes", false));
    // A later watch does not revive the first.
    folder.watch();
    folder.commit(JobId(2), Some(&watched), "/d/new");
    assert!(folder.has("/d/sub/notes") && !folder.has("/d/new"));
    assert_eq!(folder.worker.leases(&folder.scenario)[0].attempt, 2);
}

#[test]
fn a_folder_that_the_worker_never_listed_stays() {
    let mut folder = Folder::made();
    folder.run(write("/d/sub/notes", false));
    folder.commit(JobId(2), None, "/d/new");
    assert!(folder.has("/d/sub/notes") && !folder.has("/d/new"));
}

#[test]
fn a_receipt_is_a_new_version_that_stays_the_later_jobs() {
    let mut folder = Folder::made();
    let (scenario, worker) = (&mut folder.scenario, &mut folder.worker);
    for (job, exported) in [(5, None), (4, Some(7))].map(|(job, it)| (JobId(job), it)) {
        let tasks = vec![NewTask { number: 0, id: "seal".into(), slots: 1, spec: Spec::default() }];
        scenario.call(HERE, Submit { job, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
        let seal = FileOp::Seal {
            path: path("/d/sub/old"),
            imprint: Box::new(Imprint { exported, ..imprint(job) }),
        };
        let lease = worker.leases(scenario).remove(0);
        worker.report(scenario, &lease, 0, Effects { files: vec![seal], ..Effects::default() }, DONE);
    }
    let receipt = folder.run(FileOp::Stat { path: path("/d/sub/old") }).unwrap();
    assert_eq!((receipt.exported(), receipt.last_job()), (Some(7), Some(JobId(5))));
    assert_eq!(receipt.content, Some(Content::Empty));
    assert_ne!(receipt.inode, receipt.first_version());
}

#[test]
fn a_change_of_mode_leaves_an_output_its_tasks() {
    let mut folder = Folder::made();
    let (job, file) = (JobId(2), "/sealed");
    let tasks = vec![NewTask { number: 0, id: "seal".into(), slots: 1, spec: Spec::default() }];
    folder.scenario.call(HERE, Submit { job, reuses: false, chunk: 0, tasks, edges: Vec::new() }).unwrap();
    let imprint = Imprint { displaced: Some(JobId(1)), ..imprint(job) };
    let files = vec![write(file, false), FileOp::Seal { path: path(file), imprint: Box::new(imprint) }];
    let lease = folder.worker.leases(&folder.scenario).remove(0);
    folder.worker.report(&mut folder.scenario, &lease, 0, Effects { files, ..Effects::default() }, DONE);

    for (file, imprint) in [(file, Some(imprint)), ("/d/sub/old", None)] {
        let attributes = Attributes { mode: Some(0o600), ..Attributes::default() };
        folder.run(FileOp::SetAttributes { path: path(file), attributes: Box::new(attributes) });
        let node = folder.run(FileOp::Stat { path: path(file) }).unwrap();
        assert!(node.is_output() && node.attributes().mode == attributes.mode);
        assert_eq!(node.sealed().map(|it| it.imprint), imprint);
    }
}
