//! Generated files are what they claim to be, and the calculator agrees with the reference.

use serde_json::Value;
use std::collections::BTreeMap;
use std::io::Cursor;
use tablestack_jobfile::Error;
use tablestack_jobfile::expected::Expected;
use tablestack_jobfile::generate::{Recipe, Shape};

fn expected(file: impl Into<Vec<u8>>) -> Expected {
    Expected::of(Cursor::new(file.into())).unwrap()
}

fn tasks(recipe: Recipe) -> Vec<Value> {
    serde_json::Deserializer::from_slice(&recipe.to_vec()).into_iter().map(Result::unwrap).collect()
}

fn list<'a>(task: &'a Value, field: &str) -> &'a [Value] {
    task.get("sim").unwrap_or(&task["collect"])[field].as_array().map_or(&[], Vec::as_slice)
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn bytes(item: &Value) -> u64 {
    item["bytes"].as_u64().unwrap()
}

/// A task's id starts with its group, if it has one.
fn crosses(task: &Value, send: &Value) -> bool {
    text(&send["to"]).split('/').next() != Some(text(&task["group"]))
}

#[track_caller]
fn assert_near(found: f64, wanted: f64, tolerance: f64) {
    assert!((found - wanted).abs() <= tolerance, "{found} is not near {wanted}");
}

#[test]
fn the_test_vector_is_met() {
    let found = expected(include_str!("../../../reference/small.jsonl"));
    let (results, totals) =
        include_str!("../../../reference/small.expected").trim().rsplit_once('\n').unwrap();
    for (id, result) in found.results() {
        assert!(results.lines().any(|line| line == format!("{id},{}", blake3::Hash::from(*result))), "{id}");
    }
    let (digest, tasks) = (found.digest.to_string(), found.task_count());
    let found = serde_json::json!({"tasks": tasks, "messages": found.messages, "file_bytes": found.file_bytes, "digest": digest});
    assert_eq!(found, totals.parse::<Value>().unwrap());
}

/// The digest is that of `reference/expected.py`.
#[test]
fn deleted_names_can_be_used_again() {
    let found = expected(include_str!("deletes.jsonl"));
    assert_eq!(found.digest.to_string(), "33101965311f2fed882e397849392bf21aa2fa505e94a100ffedebc0050b1e12");
    assert_eq!(found.files().map(|file| file.path).collect::<Vec<_>>(), ["/d/kept/z", "/d/x/a"]);
}

#[test]
fn a_job_that_must_fail_has_no_answer() {
    for work in [r#""reads":["/a"]"#, r#""deletes":["/a"]"#, r#""renames":[{"from":"/d","to":"/d/e"}]"#] {
        let line = format!(r#"{{"id":"t","sim":{{"writes":[{{"path":"/d/f","bytes":1}}],{work}}}}}"#);
        assert!(matches!(Expected::of(Cursor::new(line)), Err(Error::TaskFails { .. })), "{work}");
    }
}

/// A race would most likely give another answer, or none, when the tasks are taken in another order.
#[test]
fn every_shape_is_valid_and_free_of_races_at_every_size() {
    for &shape in Shape::SIMULATED {
        let sizes: Vec<u64> =
            if shape == Shape::Bytes { vec![0, 1, 10, 41] } else { (0..70).chain([333, 5000]).collect() };
        for size in sizes {
            let file = Recipe::new(shape, size, size).to_vec();
            assert_eq!(file, Recipe::new(shape, size, size).to_vec());
            let reversed: Vec<u8> =
                file.split_inclusive(|&byte| byte == b'\n').rev().flatten().copied().collect();
            let (forwards, backwards) = (expected(file), expected(reversed));
            assert_eq!(
                (forwards.task_count(), forwards.digest),
                (size, backwards.digest),
                "{shape} of {size}"
            );
        }
    }
}

fn by_running(file: impl Into<Vec<u8>>) -> Result<Expected, Error> {
    let scratch = tempfile::tempdir().unwrap();
    Expected::running_programs(Cursor::new(file.into()), Some(scratch.path().into()))
}

#[test]
fn a_night_of_programs_is_valid_and_free_of_races_at_every_size() {
    for size in (0..12).chain([19, 20, 24, 150]) {
        let file = Recipe::new(Shape::Programs, size, size).to_vec();
        assert_eq!(tablestack_jobfile::hazards::find(Cursor::new(file.clone())).unwrap().warning_count, 0);
        assert_eq!(by_running(file).unwrap().task_count(), size);
    }
}

#[test]
fn programs_are_run_only_when_asked_for_and_only_on_files_that_programs_wrote() {
    let program = r#"{"id":"p","after":["w"],"exec":{"argv":["cp","in","out"],"inputs":{"in":"/a"},"outputs":{"out":"/b"}}}"#;
    let after = |work: &str| format!("{{\"id\":\"w\",{work}}}\n{program}");
    let real = after(r#""exec":{"argv":["sh","-c","echo hello > a"],"outputs":{"a":"/a"}}"#);
    assert!(matches!(Expected::of(Cursor::new(real.clone())), Err(Error::Unpredictable(_))));
    let found = by_running(real).unwrap();
    assert!(found.file_bytes == 12 && found.files().all(|file| blake3::hash(b"hello\n") == file.hash));
    let simulated = after(r#""sim":{"writes":[{"path":"/a","bytes":1}]}"#);
    assert!(matches!(by_running(simulated), Err(Error::Unrunnable(_))));
    let failing = after(r#""exec":{"argv":["false"],"outputs":{"a":"/a"}}"#);
    assert!(matches!(by_running(failing), Err(Error::ProgramFails { .. })));
}

#[test]
fn the_night_has_its_stated_ratios() {
    let night = tasks(Recipe::new(Shape::Night, 100_000, 7));
    let all = |field| night.iter().flat_map(move |task| list(task, field));
    let a_task = |total: usize| total as f64 / night.len() as f64;

    let sleeps: Vec<u64> = night.iter().filter_map(|task| task["sim"]["sleep_ms"].as_u64()).collect();
    assert_eq!((sleeps.iter().min(), sleeps.iter().max()), (Some(&20), Some(&200)));
    assert_near(a_task(sleeps.iter().sum::<u64>() as usize), 110.0, 1.0);

    assert_near(a_task(all("sends").count()), 8.0 / 3.0, 0.005);
    assert_eq!((all("sends").map(bytes).min(), all("sends").map(bytes).max()), (Some(16), Some(256)));
    let mut collectors: BTreeMap<&str, usize> = BTreeMap::new();
    for task in &night {
        for send in list(task, "sends").iter().filter(|send| crosses(task, send)) {
            *collectors.entry(text(&send["to"])).or_default() += 1;
        }
    }
    assert!(collectors.len() == 8 && collectors.values().sum::<usize>() * 20 >= all("sends").count());
    for (rank, &mail) in (1..).zip(collectors.values()) {
        assert_near(f64::from(rank) * mail as f64 / collectors["quality0"] as f64, 1.0, 0.15);
    }

    assert_near(a_task(all("writes").count()), 2.0, 0.005);
    assert_near(a_task(all("reads").count()), 2.5, 0.02);
    assert_near(a_task(all("writes").map(bytes).sum::<u64>() as usize), 750.0, 5.0);
    let reads_reference =
        |task: &&Value| list(task, "reads").iter().any(|path| text(path).contains("/reference/"));
    assert!(a_task(night.iter().filter(reads_reference).count()) > 0.75);

    let mut samples: BTreeMap<&str, usize> = BTreeMap::new();
    night
        .iter()
        .filter_map(|task| task["group"].as_str())
        .for_each(|group| *samples.entry(group).or_default() += 1);
    assert_eq!(all("renames").count(), samples.len());
    let above = |size| samples.values().filter(|&&tasks| tasks >= size).count() as f64;
    assert_near(above(16) / above(160), 10.0, 3.0);
    assert!(above(2048) >= 1.0);
}

#[test]
fn the_nights_critical_path_is_about_ten_tasks() {
    let night = tasks(Recipe::new(Shape::Night, 20_000, 7));
    let mut depths: BTreeMap<&str, u32> = BTreeMap::new();
    for task in &night {
        let after = task["after"].as_array().into_iter().flatten().map(|earlier| depths[text(earlier)] + 1);
        let depth = after.chain(depths.get(text(&task["id"])).copied()).max().unwrap_or(1);
        depths.insert(text(&task["id"]), depth);
        for send in list(task, "sends") {
            let receiver = depths.entry(text(&send["to"])).or_default();
            *receiver = (depth + 1).max(*receiver);
        }
    }
    assert_eq!(depths.values().max(), Some(&9));
}

#[test]
fn the_bytes_run_is_heavy_tailed() {
    let run = tasks(Recipe::new(Shape::Bytes, 50_000, 7));
    let sizes: Vec<u64> = run.iter().flat_map(|task| list(task, "writes")).map(bytes).collect();
    assert_near(sizes.iter().sum::<u64>() as f64 / run.len() as f64, 750e3, 60e3);
    assert!(sizes.contains(&0) && sizes.iter().any(|&size| size > 100_000_000));
}

#[test]
fn the_chosen_share_crosses_groups() {
    for percent in [0, 25, 100] {
        let night = tasks(Recipe { crossing_percent: percent, ..Recipe::new(Shape::Crossing, 30_000, 7) });
        let share = |field, crosses: fn(&Value, &Value) -> bool| {
            let all =
                night.iter().flat_map(|task| list(task, field).iter().map(move |item| crosses(task, item)));
            100.0 * all.clone().filter(|&crosses| crosses).count() as f64 / all.count() as f64
        };
        assert_near(share("sends", crosses), percent.into(), 1.0);
        let leaves =
            |task: &Value, rename: &Value| text(&rename["to"]).split('/').nth(2) != task["group"].as_str();
        assert_near(share("renames", leaves), percent.into(), 8.0);
    }
}
