//! A task goes where its names are, also if its group cuts across them, and the partitions stay even.

use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_jobfile::BLOCK_LINES;
use tablestack_jobfile::plan::{parse, whole};
use tablestack_protocol::{JobId, PartitionId};

const PARTITIONS: u16 = 4;

/// The partition of each task. None may have much more than its share.
fn places(lines: impl Iterator<Item = Value>) -> BTreeMap<String, PartitionId> {
    let file = String::from_iter(lines.map(|line| format!("{line}\n")));
    let partitions = Vec::from_iter((1..=PARTITIONS).map(PartitionId));
    let mut places = BTreeMap::new();
    for block in whole(JobId(1), &partitions, parse(file.as_bytes(), BLOCK_LINES)).unwrap() {
        for chunk in block.chunks {
            places.extend(chunk.call.tasks.iter().map(|task| (task.id.to_string(), chunk.partition)));
        }
    }
    for partition in partitions {
        let load = places.values().filter(|&&it| it == partition).count();
        assert!(load * usize::from(PARTITIONS) < places.len() * 5 / 4, "{partition} has {load}");
    }
    places
}

fn writes(paths: impl IntoIterator<Item = String>) -> Vec<Value> {
    paths.into_iter().map(|path| json!({"path": path, "bytes": 1})).collect()
}

#[test]
fn tasks_that_replace_files_stay_with_their_directory_for_any_number_of_rounds() {
    const CELLS: u32 = 2000;
    let places = places((0..30 * CELLS).map(|task| {
        let (cell, id) = (task % CELLS, task.to_string());
        let path = |round: u32| format!("/state/{}/{cell}.{round}", cell / 50);
        let old = Vec::from_iter((task / CELLS).checked_sub(1).map(path));
        let sim = json!({"reads": old, "writes": writes([path(task / CELLS)]), "deletes": old});
        json!({"id": id, "group": (cell % 97).to_string(), "sim": sim})
    }));
    let first_in_directory = |task: u32| (task % CELLS / 50 * 50).to_string();
    assert!((0..30 * CELLS).all(|task| places[&task.to_string()] == places[&first_in_directory(task)]));
}

#[test]
fn programs_follow_their_inputs_and_deletions_to_another_groups_directory() {
    let places = places((0..40_000).map(|task| {
        let (sample, id) = (task % 20_000, task.to_string());
        let file = format!("/samples/{sample}/raw");
        match task < 20_000 {
            true => json!({"id": id, "exec": {"argv": ["a"], "outputs": {"out": file}}}),
            false => {
                let exec = json!({"argv": ["b"], "inputs": {"in": file}, "deletes": [file]});
                json!({"id": id, "group": (task % 101).to_string(), "exec": exec})
            }
        }
    }));
    // The planner forgets a few directories.
    let apart = (0..20_000).filter(|task| places[&task.to_string()] != places[&(task + 20_000).to_string()]);
    assert!(apart.count() < 1000);
}

#[test]
fn the_writers_and_readers_of_a_small_shuffle_share_a_partition() {
    const SIDE: u32 = 8;
    let places = places((0..2000 * 2 * SIDE).map(|task| {
        let (shuffle, number, id) = (task / (2 * SIDE), task % SIDE, task.to_string());
        let path = |from: u32, to: u32| format!("/spill/{shuffle}/{from}/{to}");
        let sim = match task / SIDE % 2 {
            0 => json!({"writes": writes((0..SIDE).map(|to| path(number, to)))}),
            _ => json!({"reads": Vec::from_iter((0..SIDE).map(|from| path(from, number)))}),
        };
        json!({"id": id, "group": number.to_string(), "sim": sim})
    }));
    let with_first = |task: u32| places[&task.to_string()] == places[&(task - task % (2 * SIDE)).to_string()];
    assert!((0..2000 * 2 * SIDE).all(with_first));
}

#[test]
fn neither_a_popular_file_nor_a_shared_directory_breaks_up_a_group_whose_tasks_are_tied() {
    let reference = json!({"id": "reference", "sim": {"writes": writes(["/shared/reference".into()])}});
    let samples = (0..40_000).map(|task| {
        let (step, id) = (task % 100, task.to_string());
        let after = Vec::from_iter((step > 0).then(|| (task - 1).to_string()));
        let directory = if step == 99 { "shared".into() } else { (task / 100).to_string() };
        let sim = json!({"reads": ["/shared/reference"], "writes": writes([format!("/{directory}/{task}")])});
        json!({"id": id, "group": (task / 100).to_string(), "after": after, "sim": sim})
    });
    let places = places([reference].into_iter().chain(samples));
    let of_group =
        |group: u32| BTreeSet::from_iter((0..100).map(|it| places[&(100 * group + it).to_string()]));
    // A tie across two blocks does not count.
    assert!((0..400).filter(|&group| of_group(group).len() > 1).count() <= 10);
}
