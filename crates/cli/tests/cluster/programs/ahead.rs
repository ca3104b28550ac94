//! What a worker does ahead of a program and after it.

use super::{log, query, script};
use crate::harness::{Cluster, eventually, noise};
use serde_json::json;
use std::fs;

#[test]
fn programs_whose_files_move_while_others_run_keep_within_the_slots_and_get_their_own_bytes() {
    let cluster = Cluster::start(&["--workers=0"]);
    let _worker = cluster.start_worker(&["--slots=1", "--cache=4"]);
    let inputs = Vec::from_iter([100, 30_000, 700_000, 2_500_000].map(|size| noise(size as u64, size)));
    inputs.iter().enumerate().for_each(|(number, bytes)| cluster.put(&format!("/in/{number}"), bytes));
    let copy = |number: usize| {
        let files = json!({
            "env": {"LOCK": cluster.path("lock"), "COPY": cluster.path(&format!("expected{}", number % 4))},
            "inputs": {"in": format!("/in/{}", number % 4)}, "outputs": {"out": format!("/out/{number}")},
        });
        script(&number.to_string(), "mkdir $LOCK && cmp in $COPY && cp in out && rmdir $LOCK", files)
    };
    for (number, bytes) in inputs.iter().enumerate() {
        fs::write(cluster.path(&format!("expected{number}")), bytes).unwrap();
    }
    cluster.with_job("run", "copies", (0..100).map(copy)).ok();

    cluster.run(&["fs", "get", "--recursive", "/out", &cluster.path("out")]).ok();
    for number in 0..100 {
        assert!(fs::read(cluster.path(&format!("out/{number}"))).unwrap() == inputs[number % 4]);
    }
    let overlaps = "select count(*) as pairs from tasks a, tasks b \
                    where a.id < b.id and a.started_at < b.ended_at and b.started_at < a.ended_at";
    assert_eq!(query(&cluster, overlaps), json!([{"pairs": 0}]));
}

#[test]
fn programs_that_wait_for_their_turn_go_to_a_worker_that_comes_later() {
    let cluster = Cluster::start(&["--workers=0"]);
    let _early = cluster.start_worker(&["--name=early", "--slots=16", "--programs=1"]);
    let begun = || fs::read_dir(cluster.path("begun")).unwrap().count();
    fs::create_dir(cluster.path("begun")).unwrap();
    let env = json!({"env": {"BEGUN": cluster.path("begun"), "GO": cluster.path("go")}});
    let wait = "mkdir $BEGUN/$TABLESTACK_TASK && until [ -e $GO ]; do sleep 0.05; done";
    cluster.with_job("submit", "queue", (0..6).map(|id| script(&id.to_string(), wait, env.clone()))).ok();
    eventually("the first has begun", || begun() == 1);

    let _late = cluster.start_worker(&["--name=late", "--slots=16"]);
    eventually("all have begun", || begun() == 6);
    fs::write(cluster.path("go"), "").unwrap();
    assert_eq!(cluster.run(&["job", "wait", "queue", "--json"]).ok().json()["reruns"], 0);
}

#[test]
fn a_program_may_have_huge_pages() {
    let cluster = Cluster::start(&[]);
    cluster.with_job("run", "pages", [script("t", "grep THP_enabled /proc/self/status", json!({}))]).ok();
    let own = fs::read_to_string("/proc/self/status").unwrap();
    let line = log(&cluster, "pages", "t")["stdout"].as_str().unwrap().to_owned();
    assert!(own.contains(&line), "{line}");
}
