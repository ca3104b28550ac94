//! `check` warns of tasks that would race for a file, and of no others.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::io::Cursor;
use tablestack_jobfile::generate::{Recipe, Shape};
use tablestack_jobfile::hazards::find;

fn warnings(tasks: impl IntoIterator<Item = Value>) -> Vec<String> {
    let file = String::from_iter(tasks.into_iter().map(|task| format!("{task}\n")));
    let findings = find(Cursor::new(file)).unwrap();
    assert!(findings.is_complete);
    findings.warnings
}

fn writer(id: &str, after: &[&str], path: &str) -> Value {
    json!({"id": id, "after": after, "exec": {"argv": ["true"], "outputs": {"out": path}}})
}

fn reader(id: &str, after: &[&str], path: &str) -> Value {
    json!({"id": id, "after": after, "exec": {"argv": ["true"], "inputs": {"in": path}}})
}

#[test]
fn a_reader_must_wait_for_its_writer() {
    assert_eq!(
        warnings([reader("r", &[], "/a"), writer("w", &[], "/a"), reader("outside", &[], "/b")]),
        [
            r#"line 1, task "r": it reads /a, but does not wait for task "w" (line 2), which writes it; use `after`"#
        ]
    );
    assert_eq!(warnings([reader("r", &[], "/a"), writer("w", &["r"], "/a")]).len(), 1);
    let in_place =
        json!({"id": "t", "exec": {"argv": ["true"], "inputs": {"f": "/a"}, "outputs": {"f": "/a"}}});
    assert!(warnings([in_place])[0].contains("also writes it"));

    let sender = json!({"id": "s", "after": ["w"], "sim": {"sends": [{"to": "r", "bytes": 1}]}});
    let receiver = json!({"id": "r", "messages": 1, "sim": {"reads": ["/a"]}});
    assert!(warnings([receiver, sender, writer("w", &[], "/a")]).is_empty());

    let mover = json!({"id": "m", "after": ["w"], "sim": {"renames": [{"from": "/tmp", "to": "/done"}]}});
    let moved =
        |after| warnings([writer("w", &[], "/tmp/a"), mover.clone(), reader("r", &[after], "/done/a")]);
    assert!(moved("m").is_empty() && moved("w")[0].contains(r#"wait for task "m""#));
}

#[test]
fn a_folder_is_read_and_written_with_all_that_it_holds() {
    let with = |field: &str, after: &[&str]| json!({"id": field, "after": after, "exec": {"argv": ["true"], field: {"d/": "/d"}}});
    assert!(warnings([writer("w", &[], "/d/e/f"), with("inputs", &[])])[0].contains("it reads /d/e/f, but"));
    assert!(warnings([writer("w", &[], "/d/e/f"), with("inputs", &["w"])]).is_empty());
    assert!(warnings([writer("w", &["inputs"], "/d/e/f"), with("inputs", &[])]).is_empty());
    assert_eq!(warnings([with("outputs", &[]), with("inputs", &[]), reader("r", &[], "/d/f")]).len(), 2);
}

#[test]
fn a_path_has_one_writer_unless_it_is_removed_in_between() {
    assert_eq!(
        warnings([writer("a", &[], "/d/f"), writer("b", &["a"], "/d/f")]),
        [r#"line 2, task "b": it writes /d/f, and so does task "a" (line 1)"#]
    );
    let remover = json!({"id": "rm", "after": ["r"], "sim": {"deletes": ["/d"]}});
    let first_life = [writer("a", &[], "/d/f"), reader("r", &["a"], "/d/f"), remover];
    let with = |task| warnings(first_life.iter().cloned().chain([task]));
    assert!(with(writer("b", &["rm"], "/d/f")).is_empty());
    assert!(with(writer("b", &[], "/d/f"))[0].contains("and so does"));
}

#[test]
fn random_graphs_agree_with_their_transitive_closure() {
    let mut random = SmallRng::seed_from_u64(0);
    for _ in 0..300 {
        let (mut tasks, mut ancestors, mut unordered) = (Vec::new(), Vec::<u32>::new(), Vec::new());
        for task in 0..20 {
            let after = Vec::from_iter((0..task).filter(|_| random.random_bool(0.2)));
            ancestors.push(after.iter().fold(0, |all, &earlier| all | 1 << earlier | ancestors[earlier]));
            let source = random.random_range(0..8);
            unordered.push(ancestors[task] & 1 << source == 0);
            let sim = json!({"reads": [format!("/{source}")], "writes": [{"path": format!("/{task}"), "bytes": 1}]});
            let after = Vec::from_iter(after.iter().map(usize::to_string));
            tasks.insert(
                random.random_range(0..=task),
                json!({"id": task.to_string(), "after": after, "sim": sim}),
            );
        }
        let warnings = warnings(tasks);
        let is_blamed = |task| warnings.iter().any(|warning| warning.contains(&format!("task \"{task}\": ")));
        assert_eq!(Vec::from_iter((0..20).map(is_blamed)), unordered);
    }
}

#[test]
fn barriers_chains_and_the_night_are_searched_to_the_end_without_a_warning() {
    let ids = Vec::from_iter((0..30_000).map(|number| number.to_string()));
    let stages = ids.iter().flat_map(|id| {
        [writer(id, &[], &format!("/{id}")), reader(&format!("r{id}"), &["barrier"], &format!("/{id}"))]
    });
    assert!(warnings(stages.chain([json!({"id": "barrier", "after": ids, "sim": {}})])).is_empty());
    let chain = ids.windows(2).map(|pair| reader(&pair[1], &[&pair[0]], "/index"));
    assert!(warnings(chain.chain([writer("0", &[], "/index")])).is_empty());

    let mut night = Vec::new();
    Recipe::new(Shape::Night, 30_000, 1).write(&mut night).unwrap();
    let findings = find(Cursor::new(night)).unwrap();
    assert!(findings.is_complete && findings.warnings.is_empty(), "{findings:?}");
}
