//! `temporary` and `deletes`: intermediate files go by themselves, and never before their readers.

use super::reuse::reusing;
use super::{error, script};
use crate::harness::{Cluster, eventually};
use serde_json::{Value, json};
use std::fs;

fn exists(cluster: &Cluster, path: &str) -> bool {
    cluster.with_client(async |client| Ok(client.files().stat(&path.parse().unwrap()).await.is_ok()))
}

fn with(mut task: Value, field: &str, list: &[&str]) -> Value {
    task[field] = list.into();
    task
}

#[test]
fn outputs_go_while_the_job_runs_but_stay_for_a_reader_that_has_failed() {
    let cluster = &Cluster::start(&[]);
    cluster.put("/old", b"old");
    let [gate, mended] = ["gate", "mended"].map(|name| cluster.path(name));
    let outputs =
        json!({"outputs": {"a": "/w/a", "b": "/w/in/b", "d/": "/w/d", "k": "/w/kept"}, "deletes": ["/old"]});
    let make = script("make", "mkdir d; echo 1 | tee a b k d/x", outputs);
    let reader =
        |id, command: &str, inputs| with(script(id, command, json!({"inputs": inputs})), "after", &["make"]);
    let tasks = [
        with(make, "temporary", &["/w/a", "/w/in/b", "/w/d"]),
        reader("quick", "cat a", json!({"a": "/w/a"})),
        reader("slow", &format!("until test -e {gate}; do sleep 0.05; done"), json!({"x": "/w/d/x"})),
        reader("broken", &format!("test -e {mended} && cat in/b"), json!({"in/": "/w/in"})),
    ];
    cluster.with_job("submit", "job", tasks).ok();
    eventually("the first output has gone", || exists(cluster, "/w/kept") && !exists(cluster, "/w/a"));
    assert!(exists(cluster, "/w/d/x") && !exists(cluster, "/old"));

    fs::write(gate, "").unwrap();
    cluster.run(&["job", "wait", "job"]).fails(1, "failed");
    assert!(!exists(cluster, "/w/d") && exists(cluster, "/w/in/b"));

    fs::write(mended, "").unwrap();
    cluster.run(&["job", "retry", "job"]).ok();
    cluster.run(&["job", "wait", "job"]).ok();
    assert!(!exists(cluster, "/w/in/b") && exists(cluster, "/w/kept"));
}

#[test]
fn outputs_are_followed_into_a_moved_directory_and_may_be_read_there() {
    let cluster = &Cluster::start(&[]);
    let sample = |n| {
        let [work, done] = ["work", "done"].map(|place| format!("/{place}/{n}"));
        let [part, sum] = ["part", "sum"].map(|name| format!("{work}/{name}"));
        let writes = json!([{"path": part, "bytes": 10}, {"path": sum, "bytes": 10}]);
        [
            json!({"id": format!("w{n}"), "temporary": [part], "sim": {"writes": writes}}),
            json!({"id": format!("m{n}"), "after": [format!("w{n}")],
                "sim": {"sleep_ms": 200, "renames": [{"from": work, "to": done}]}}),
            json!({"id": format!("r{n}"), "after": [format!("m{n}")],
                "sim": {"sleep_ms": 200, "reads": [format!("{done}/part")]}}),
        ]
    };
    let file = cluster.path("job.jsonl");
    fs::write(&file, String::from_iter((0..300).flat_map(sample).map(|task| format!("{task}\n")))).unwrap();
    assert_eq!(cluster.run(&["run", &file, "--name", "moved", "--json"]).ok().json()["reruns"], 0);
    assert!(!exists(cluster, "/done/7/part") && exists(cluster, "/done/7/sum"));
    cluster.run(&["verify", &file, "--name", "moved"]).ok();
}

#[test]
fn a_task_cannot_add_to_a_temporary_folder() {
    let cluster = &Cluster::start(&[]);
    let make = script("make", "mkdir -p d/sub; touch d/sub/x", json!({"outputs": {"d/": "/d"}}));
    let add = script(
        "add",
        "printf result > r",
        json!({"inputs": {"x": "/d/sub/x"}, "outputs": {"r": "/d/sub/r"}}),
    );
    let tasks = [with(make, "temporary", &["/d"]), with(add, "after", &["make"])];
    cluster.with_job("run", "job", tasks).fails(1, "failed");
    assert!(error(cluster, "job", "add").contains("/d: is a temporary output"));
    cluster.run(&["fs", "put", "-", "/d/sub/notes"]).fails(1, "/d: is a temporary output");
    cluster.run(&["fs", "put", "--force", "-", "/d/sub/x"]).fails(1, "is a temporary output");
    cluster.run(&["fs", "rm", "--recursive", "/d"]).ok();
}

#[test]
fn a_mended_job_takes_over_or_replaces_what_a_failed_one_has_left() {
    let cluster = &Cluster::start(&[]);
    let job = |word: &str, code: u8| {
        let outputs = json!({"outputs": {"d/": "/d", "f": "/f"}});
        let make = script("make", &format!("mkdir -p d/sub; printf {word} | tee f > d/sub/x"), outputs);
        let files = json!({"inputs": {"d/": "/d", "f": "/f"}, "outputs": {"out": "/out"}});
        let read = script("read", &format!("cat f d/sub/x > out; exit {code}"), files);
        [with(make, "temporary", &["/d", "/f"]), with(read, "after", &["make"])]
    };
    cluster.with_job("run", "first", job("a", 1)).fails(1, "failed");
    reusing(cluster, "run", "second", &job("b", 1)).fails(1, "failed");
    assert_eq!(reusing(cluster, "run", "third", &job("b", 0)).ok().json()["reused"], 1);
    assert_eq!(cluster.get("/out"), b"bb");
    assert!(!exists(cluster, "/d") && !exists(cluster, "/f"));
}

#[test]
fn only_a_tasks_own_output_can_be_temporary() {
    let cluster = &Cluster::start(&["--workers=0"]);
    let task = json!({"id": "t", "temporary": ["/input"], "sim": {"reads": ["/input"]}});
    cluster.with_job("run", "job", [task]).fails(2, "not an output of the task");
}

#[test]
fn a_reader_fails_on_what_has_followed_a_later_jobs_temporary_output() {
    let cluster = &Cluster::start(&[]);
    // The second job replaces the output, or reuses it.
    for second in ["two", "one"] {
        let (folder, gate) = (format!("/{second}"), cluster.path(second));
        let [path, other] = ["index", "other"].map(|name| format!("{folder}/{name}"));
        let name = |number| format!("{second}-{number}");
        let write =
            |word| script("write", &format!("printf {word} > out"), json!({"outputs": {"out": path}}));
        let read = |id, inputs| with(script(id, "true", json!({"inputs": inputs})), "after", &["gate"]);
        let wait = script("gate", &format!("until test -e {gate}; do sleep 0.05; done"), json!({}));
        let first = [
            write("one"),
            script("other", "touch out", json!({"outputs": {"out": other}})),
            with(wait, "after", &["write", "other"]),
            read("file", json!({"in": path})),
            read("folder", json!({"in/": folder})),
            read("own", json!({"in": other})),
        ];
        cluster.with_job("submit", &name(1), first).ok();
        eventually("the first job has written", || exists(cluster, &path));
        reusing(cluster, "run", &name(2), &[with(write(second), "temporary", &[&path])]).ok();
        cluster.with_job("run", &name(3), [write("three")]).ok();
        fs::write(gate, "").unwrap();
        assert_eq!(cluster.run(&["job", "wait", &name(1), "--json"]).fails(1, "failed").json()["failed"], 2);
        for id in ["file", "folder"] {
            assert!(error(cluster, &name(1), id).contains("which a later job may have changed"));
        }
    }
}
