//! `--reuse` on a cluster that still has an earlier format.

use super::chains::giving;
use super::{refusal, resume, step};
use crate::harness::Cluster;
use serde_json::json;
use std::fs;
use std::os::unix::fs::symlink;

#[test]
fn a_tool_that_changes_after_an_old_outputs_first_reuse_is_noticed() {
    let cluster = &Cluster::recorded("format12/stopped");
    cluster.heal();
    let workers = Vec::from_iter(cluster.nodes().into_iter().filter(|it| it.name.starts_with("worker")));
    cluster.kill(&Vec::from_iter(workers.iter().map(|it| &*it.name)));
    let tools = cluster.path("tools");
    fs::create_dir(&tools).unwrap();
    let search = format!("{tools}:{}", std::env::var("PATH").unwrap());
    let _worker = cluster.start_worker_with(&[], &[("PATH", &search)]);
    let reused = || {
        cluster.run(&["run", &cluster.path("finished.jsonl"), "--reuse", "--json"]).ok().json()["reused"]
            .clone()
    };
    assert_eq!(reused(), 3);
    symlink("/bin/bash", format!("{tools}/sh")).unwrap();
    assert_eq!(reused(), 0);
}

#[test]
fn a_dropped_part_is_still_refused_and_no_path_can_be_given() {
    let cluster = &Cluster::recorded("format13/stopped");
    cluster.heal();
    let _worker = cluster.start_worker(&[]);
    let job = |parts: &[&str]| {
        let part = |id: &&str| {
            step(cluster, id, &[], "touch out", json!({"outputs": {"out": format!("/shares/{id}")}}))
        };
        let files = json!({"inputs": {"in/": "/shares"}, "outputs": {"out": "/sum"}});
        Vec::from_iter(parts.iter().map(part).chain([step(cluster, "merge", parts, "ls in > out", files)]))
    };
    resume(cluster, &job(&["1", "2"]));
    assert!(refusal(cluster, &job(&["1"]), "merge").contains("/shares/2"));
    giving(cluster, "/shares", &job(&["1"])).fails(2, "tablestack upgrade");
    cluster.run(&["upgrade"]).ok();
    assert!(refusal(cluster, &job(&["1"]), "merge").contains("/shares/2"));
    giving(cluster, "/shares", &job(&["1"])).ok();
}
