//! *Melees*: jobs whose tasks read all over a tree, while they swap its directories and replace its files.
//!
//! A task's result shows which files it has read. Taken in the order in which they were recorded, the tasks must have read
//! what [the model](super::tree) then had, and must leave the tree that the model has in the end.
//!
//! A client may join in from outside the job. It must find and change the tree in that same order.

use super::jobs::User;
use super::scripts::Script;
use super::tree::{Change, Item, Seen, Tree};
use super::{insist, is_not_found, list, path, patient_client};
use crate::promise::RIGHT_RESULTS;
use crate::sim::Sim;
use blake3::Hasher;
use porcupine_rs::Operation;
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::content::Blob;
use tablestack_protocol::PartitionId;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::tasks::{TaskFilter, TaskState};
use tablestack_sim_core::chance::{a_while, pick};
use tablestack_sim_core::record::{self, ensure};
use tokio::time::sleep;

const DEPTH: usize = 3;
const FILE_BYTES: usize = 20;

#[derive(Default)]
struct Task {
    after: Vec<usize>,
    sleep_ms: u64,
    reads: Vec<String>,
    writes: Vec<String>,
    renames: Vec<(String, String)>,
    deletes: Vec<String>,
}

/// The tag of a task's file. No task writes more than two.
fn tag(task: usize, index: usize) -> u32 {
    (2 * task + index) as u32
}

fn directory(random: &mut SmallRng, depth: usize) -> String {
    (0..depth).map(|_| pick(random, &["/a", "/b"])).collect()
}

fn file(random: &mut SmallRng) -> String {
    let depth = pick(random, &[1, 2, DEPTH, DEPTH, DEPTH]);
    directory(random, depth) + pick(random, &["/0", "/1"])
}

/// One task for each directory, so that the names of a path have different homes.
fn builders() -> Vec<Task> {
    let mut directories = vec![(String::new(), None)];
    for parent in 0..(1 << DEPTH) - 1 {
        directories
            .extend(["/a", "/b"].map(|name| (format!("{}{name}", directories[parent].0), Some(parent))));
    }
    let builder = |(path, parent): (String, Option<usize>)| Task {
        after: parent.into_iter().collect(),
        writes: vec![format!("{path}/0"), format!("{path}/1")],
        ..Task::default()
    };
    directories.into_iter().map(builder).collect()
}

/// Whatever a fighter does, each path that anybody reads goes on naming a file. So all must be done in the end.
fn fighter(random: &mut SmallRng, number: usize, after: Vec<usize>) -> Task {
    let reads = Vec::from_iter((0..random.random_range(1..=2)).map(|_| file(random)));
    // The longest sleep outlasts the trails of a task's inputs.
    let sleep_ms = if random.random_ratio(1, 150) { 11_000 } else { pick(random, &[0, 5, 30, 200]) };
    let mut task = Task { after, sleep_ms, reads, ..Task::default() };
    let (depth, spare) = (random.random_range(1..=DEPTH), format!("/spare{number}"));
    let own = if random.random() { task.reads[0].clone() } else { file(random) };
    let mut swap = |one: String, other: String| {
        if one != other {
            task.renames = vec![(one.clone(), spare.clone()), (other.clone(), one), (spare.clone(), other)];
        }
    };
    match random.random_range(0..6) {
        0 => swap(directory(random, depth), directory(random, depth)),
        1 => swap(own, file(random)),
        2 => {
            let new = format!("{}/new{number}", directory(random, depth));
            task.renames = vec![(own.clone(), spare.clone()), (new.clone(), own)];
            (task.writes, task.deletes) = (vec![new], vec![spare]);
        }
        3 => task.writes = vec![format!("{}/made/{number}", directory(random, depth))],
        _ => {}
    }
    task
}

impl Task {
    fn line(&self, number: usize, root: &str) -> Value {
        let full = |paths: &[String]| Vec::from_iter(paths.iter().map(|path| format!("{root}{path}")));
        let write = |path| json!({"path": path, "bytes": FILE_BYTES});
        let rename = |(from, to): &(String, String)| json!({"from": format!("{root}{from}"), "to": format!("{root}{to}")});
        let sim = json!({
            "sleep_ms": self.sleep_ms,
            "reads": full(&self.reads),
            "writes": Vec::from_iter(full(&self.writes).into_iter().map(write)),
            "renames": Vec::from_iter(self.renames.iter().map(rename)),
            "deletes": full(&self.deletes),
        });
        let (id, after) = (number.to_string(), Vec::from_iter(self.after.iter().map(usize::to_string)));
        json!({"id": id, "group": id, "after": after, "sim": sim})
    }

    fn changes(&self, number: usize) -> Vec<Change> {
        let write = |(index, path)| Change::Write { path, tag: tag(number, index), replace: false };
        let writes = self.writes.iter().cloned().enumerate().map(write);
        let renames =
            self.renames.iter().cloned().map(|(from, to)| Change::Rename { from, to, replace: false });
        let deletes = self.deletes.iter().cloned().map(|path| Change::Delete { path, recursive: true });
        writes.chain(renames).chain(deletes).collect()
    }
}

/// The tags of so many files that `hasher` comes to `result` by reading them.
fn files_read(hasher: &Hasher, count: usize, result: &[u8; 32], tags: &Tags) -> Option<Vec<u32>> {
    if count == 0 {
        return (hasher.finalize() == *result).then(Vec::new);
    }
    tags.iter().find_map(|(hash, &tag)| {
        Some([vec![tag], files_read(hasher.clone().update(hash), count - 1, result, tags)?].concat())
    })
}

/// The files' tags, by the hash of their bytes.
type Tags = BTreeMap<[u8; 32], u32>;

/// The tag of what a client writes is this and the number of its change.
const OUTSIDE_TAGS: u32 = 1 << 20;

fn outside_bytes(tag: u32) -> Vec<u8> {
    tag.to_le_bytes().repeat(FILE_BYTES / 4)
}

/// What happened between two times of the cluster. Things that overlap may come in any order.
fn during(from: i64, to: i64, op: Seen) -> Operation<Tree> {
    Operation { client_id: None, call_time: 2 * from, return_time: 2 * to + 1, op, metadata: None }
}

/// A client that replaces a melee's files and swaps its directories, once the tree has been built.
async fn meddle(sim: &Arc<Sim>, root: &str, count: u32) -> Vec<Operation<Tree>> {
    if count == 0 {
        return Vec::new();
    }
    let (client, random, mut history) = (patient_client(sim).await, &mut sim.random(), Vec::new());
    let full = |name: &str| path(&format!("{root}{name}"));
    for file in builders().iter().map(|builder| full(&builder.writes[0])) {
        while client
            .files()
            .read(&file)
            .await
            .is_err_and(|error| is_not_found(&error) || error.is_unavailable())
        {
            sleep(Duration::from_millis(50)).await;
        }
    }
    for tag in OUTSIDE_TAGS..OUTSIDE_TAGS + count {
        sleep(a_while(random, Duration::from_millis(150))).await;
        let (depth, spare, mut blob) =
            (random.random_range(1..=DEPTH), format!("/spare{tag}"), Blob::default());
        let (one, other) = (directory(random, depth), directory(random, depth));
        let (changes, ops): (Vec<_>, Vec<_>) = if one == other || random.random() {
            let (name, content) = (file(random), blob.add(&outside_bytes(tag)));
            let op = FileOp::Write { path: full(&name), content, replace: true };
            (vec![Change::Write { path: name, tag, replace: true }], vec![op])
        } else {
            let rename = |(from, to): (&String, &String)| {
                let op = FileOp::Rename { from: full(from), to: full(to), replace: false };
                (Change::Rename { from: from.clone(), to: to.clone(), replace: false }, op)
            };
            [(&one, &spare), (&other, &one), (&spare, &other)].into_iter().map(rename).unzip()
        };
        let partition = PartitionId(random.random_range(1..=sim.scenario.work_partitions));
        let began = client.stamp().time.0 as i64;
        match client.call_with(partition, Transact { ops }, blob.into_bytes()).await {
            Ok(_) => {
                let ended = client.stamp().time.0 as i64;
                history.push(during(began, ended, Seen::Changed { changes, succeeded: Some(true) }));
            }
            Err(error) => {
                ensure!(RIGHT_RESULTS, error.is_unavailable(), "a change in {root} failed: {error}")
            }
        }
    }
    record::add("files: changes beside a melee", history.len() as u64);
    history
}

impl User<'_> {
    pub(super) async fn melee(&mut self, name: &str, outside_changes: u32) {
        let (mut tasks, root) = (builders(), format!("/{name}"));
        // Then nothing in the job's file shows that its names will change.
        let only_adds = outside_changes > 0 && self.random.random();
        let built = tasks.len();
        for number in built..built + self.random.random_range(8..40) {
            let earlier = self.random.random_range(0..number);
            let task = fighter(&mut self.random, number, (0..built).chain([earlier]).collect());
            tasks.push(if only_adds {
                Task { renames: Vec::new(), deletes: Vec::new(), ..task }
            } else {
                task
            });
        }
        let script = Script::new(root.clone(), tasks.iter().enumerate().map(|(at, it)| it.line(at, &root)));
        let outsider = meddle(self.sim, &root, outside_changes);
        let (job, mut history) = tokio::join!(biased; self.run_to_end(name, &script), outsider);
        let done = TaskFilter::InState(TaskState::Done);
        let mut done = insist(RIGHT_RESULTS, || self.client.jobs().find(&job, done, usize::MAX)).await;
        ensure!(RIGHT_RESULTS, done.len() == tasks.len(), "only {} tasks of {name} are done", done.len());
        done.sort_by_key(|report| report.id.parse::<usize>().ok());

        let outside_tags = OUTSIDE_TAGS..OUTSIDE_TAGS + outside_changes;
        let mut tags =
            Tags::from_iter(outside_tags.map(|tag| (blake3::hash(&outside_bytes(tag)).into(), tag)));
        for (number, (task, report)) in tasks.iter().zip(&done).enumerate() {
            for index in 0..task.writes.len() {
                let (mut hasher, mut bytes) = (Hasher::new(), [0; FILE_BYTES]);
                hasher.update(&report.result.unwrap_or_default()).update(b"f");
                hasher.update(&(index as u32).to_le_bytes()).finalize_xof().fill(&mut bytes);
                tags.insert(blake3::hash(&bytes).into(), tag(number, index));
            }
        }
        let at = |time, op| during(time, time, op);
        history.push(at(i64::MAX / 4, Seen::Whole(self.tree_under(&root, &tags).await)));
        for (number, (task, report)) in tasks.iter().zip(&done).enumerate() {
            let (mut hasher, result) = (Hasher::new(), report.result.unwrap_or_default());
            let read = files_read(
                hasher.update(report.id.as_bytes()).update(&[0]),
                task.reads.len(),
                &result,
                &tags,
            );
            ensure!(RIGHT_RESULTS, read.is_some(), "task {number} of {name} has read what nobody wrote");
            let reads = task.reads.iter().cloned().zip(read.unwrap_or_default()).collect();
            let time = report.finished_at.unwrap_or_default().0 as i64;
            history.push(at(time, Seen::Ran { reads, changes: task.changes(number) }));
        }
        ensure!(RIGHT_RESULTS, porcupine_rs::check_operations(&history), "{name} is not serializable");
        record::add("job: racing tasks found serializable", done.len() as u64);
        self.tidy(&job, &script).await;
    }

    async fn tree_under(&self, root: &str, tags: &Tags) -> Tree {
        let (mut tree, mut directories) = (Tree::default(), vec![String::new()]);
        while let Some(directory) = directories.pop() {
            for entry in list(&self.client, &format!("{root}{directory}")).await {
                let name = format!("{directory}/{}", entry.name);
                let item = if entry.node.is_directory() {
                    directories.push(name.clone());
                    Item::Directory
                } else {
                    let full = path(&format!("{root}{name}"));
                    let bytes = insist(RIGHT_RESULTS, || self.client.files().read(&full)).await;
                    Item::File(tags.get(blake3::hash(&bytes).as_bytes()).copied().unwrap_or(u32::MAX))
                };
                tree.0.insert(name, item);
            }
        }
        tree
    }
}
