//! *Remakes*: jobs that overwrite, swap, delete and remake a few names, and whose graph orders every conflict.
//!
//! So such a job has one right digest. But the text of a path says little about the file that a task reads there: the
//! lines are in any order, directories move, and two users of a name are often ordered only through other tasks.

use super::scripts::Script;
use super::tree::{Change, Item, Tree};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use tablestack_protocol::path;
use tablestack_sim_core::chance::pick;

#[derive(Default)]
struct Task {
    reads: Vec<String>,
    writes: Vec<String>,
    renames: Vec<(String, String)>,
    deletes: Vec<String>,
}

fn any_directory(random: &mut SmallRng) -> String {
    (0..random.random_range(1..=2)).map(|_| pick(random, &["/a", "/b", "/c"])).collect()
}

fn any_file(random: &mut SmallRng) -> String {
    any_directory(random) + pick(random, &["/0", "/1"])
}

/// Whether the paths are the same, or one is within the other.
fn overlap(one: &str, other: &str) -> bool {
    path::ancestors(one).any(|it| it == other) || path::ancestors(other).any(|it| it == one)
}

impl Task {
    /// A task that may or may not be possible in this tree.
    fn draw(random: &mut SmallRng, tree: &Tree, number: usize) -> Task {
        let files = tree.0.iter().filter(|(_, item)| **item != Item::Directory).map(|(path, _)| path.clone());
        let count = random.random_range(0..=2);
        let mut task = Task { reads: files.choose_multiple(random, count), ..Task::default() };
        let (spare, new) = (format!("/spare{number}"), format!("/new{number}"));
        let any = if random.random() { any_file } else { any_directory };
        let (one, other) = (any(random), any(random));
        match random.random_range(0..10) {
            0..3 => task.writes = vec![any_file(random)],
            3 => task.renames = vec![(one, other)],
            4 => task.renames = vec![(one.clone(), spare.clone()), (other.clone(), one), (spare, other)],
            5 | 6 => {
                let old = task.reads.first().cloned().unwrap_or_else(|| any_file(random));
                task.renames = vec![(old.clone(), spare.clone()), (new.clone(), old)];
                (task.writes, task.deletes) = (vec![new], vec![spare]);
            }
            7 => task.deletes = vec![one],
            8 => task.deletes = task.reads.clone(),
            _ => {}
        }
        task
    }

    fn applied_to(&self, tree: &Tree) -> Option<Tree> {
        let writes = self.writes.iter().cloned().map(|path| Change::Write { path, tag: 0, replace: false });
        let renames =
            self.renames.iter().cloned().map(|(from, to)| Change::Rename { from, to, replace: false });
        let deletes = self.deletes.iter().cloned().map(|path| Change::Delete { path, recursive: true });
        let mut tree = tree.clone();
        writes.chain(renames).chain(deletes).try_for_each(|change| tree.apply(&change))?;
        Some(tree)
    }

    fn changed(&self) -> impl Iterator<Item = &String> {
        let renamed = self.renames.iter().flat_map(|(from, to)| [from, to]);
        self.writes.iter().chain(renamed).chain(&self.deletes)
    }

    fn disturbs(&self, other: &Task) -> bool {
        self.changed().any(|path| other.changed().chain(&other.reads).any(|used| overlap(path, used)))
    }

    fn work(&self, root: &str, sleep_ms: u64) -> Value {
        let full = |path: &String| format!("{root}{path}");
        json!({
            "sleep_ms": sleep_ms,
            "reads": Vec::from_iter(self.reads.iter().map(full)),
            "writes": Vec::from_iter(self.writes.iter().map(|path| json!({"path": full(path), "bytes": 20}))),
            "renames": Vec::from_iter(self.renames.iter().map(|(from, to)| json!({"from": full(from), "to": full(to)}))),
            "deletes": Vec::from_iter(self.deletes.iter().map(full)),
            "sends": [],
        })
    }
}

pub fn remakes(root: String, random: &mut SmallRng) -> Script {
    let (mut tree, mut tasks, mut lines) = (Tree::default(), Vec::<Task>::new(), Vec::<Value>::new());
    // All that each task waits for, directly or not.
    let mut ancestors = Vec::<BTreeSet<usize>>::new();
    let count = random.random_range(12..60);
    while tasks.len() < count {
        let number = tasks.len();
        let task = Task::draw(random, &tree, number);
        let Some(changed) = task.applied_to(&tree) else { continue };
        let (mut before, mut after, mut messages) = (BTreeSet::new(), Vec::new(), 0);
        for (earlier, other) in tasks.iter().enumerate().rev() {
            if !before.contains(&earlier) && (task.disturbs(other) || other.disturbs(&task)) {
                before.extend(ancestors[earlier].iter().chain([&earlier]));
                if random.random() {
                    after.push(earlier.to_string());
                } else {
                    let sends = lines[earlier]["sim"]["sends"].as_array_mut().expect("every task has sends");
                    sends.push(json!({"to": number.to_string(), "bytes": 8}));
                    messages += 1;
                }
            }
        }
        let (id, sim) = (number.to_string(), task.work(&root, pick(random, &[0, 0, 5, 30, 200])));
        lines.push(json!({"id": id, "group": id, "after": after, "messages": messages, "sim": sim}));
        ancestors.push(before);
        tasks.push(task);
        tree = changed;
    }
    match random.random_range(0..3) {
        0 => lines.shuffle(random),
        1 => lines.reverse(),
        _ => {}
    }
    Script::new(root, lines)
}
