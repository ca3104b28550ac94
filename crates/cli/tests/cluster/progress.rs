//! How large a job is said to be while its file is still being submitted.

use crate::driving::Background;
use crate::harness::{Cluster, eventually};
use serde_json::{Value, json};
use std::io::Write;
use std::process::Stdio;

/// The job's report, once one of its tasks is done.
fn under_way(cluster: &Cluster, name: &str) -> Value {
    eventually("a task is done", || cluster.done(name) > Some(0));
    cluster.report(name).unwrap()
}

fn in_table(cluster: &Cluster, name: &str) -> String {
    let query = format!("select sealed, expected_tasks from jobs where job = '{name}'");
    cluster.run(&["sql", &query, "--format=csv"]).ok().text().lines().last().unwrap().into()
}

#[test]
fn a_file_gives_an_estimate_and_a_time_left() {
    let cluster = Cluster::start(&[]);
    let _submitter = cluster.trickle("slow");
    let report = under_way(&cluster, "slow");
    assert!(report["expected_tasks"] == 50_000 && report["sealed"] == false, "{report}");
    assert!(
        report["tasks"].as_u64() < Some(50_000) && report["seconds_left"].as_f64() > Some(0.0),
        "{report}"
    );
    let shown = cluster.run(&["job", "show", "slow"]).ok().text();
    assert!(shown.contains("of about 50,000 done") && shown.contains(" left\n"), "{shown}");
    assert!(cluster.run(&["job", "list"]).ok().text().contains("~50000"));
    assert_eq!(in_table(&cluster, "slow"), "f,50000");

    let report = cluster.run(&["job", "cancel", "slow", "--json"]).ok().json();
    assert!(report["expected_tasks"].is_null() && report["seconds_left"].is_null(), "{report}");
}

#[test]
fn a_pipe_gives_none() {
    let cluster = Cluster::start(&[]);
    let mut command = cluster.command(&["submit", "-", "--name=piped"]);
    let submitter = Background::start(command.stdin(Stdio::piped()));
    for number in 0..300 {
        writeln!(submitter.0.stdin.as_ref().unwrap(), "{}", json!({"id": number.to_string(), "sim": {}}))
            .unwrap();
    }
    let report = under_way(&cluster, "piped");
    assert!(report["expected_tasks"].is_null() && report["seconds_left"].is_null(), "{report}");
    assert_eq!(in_table(&cluster, "piped"), "f,");
}

#[test]
fn a_job_ends_with_its_last_task_however_wrong_the_estimate() {
    let cluster = Cluster::start(&[]);
    for (name, long_lines) in [("too-few", 0..500), ("too-many", 500..1000)] {
        let group = |number| "g".repeat(if long_lines.contains(&number) { 200 } else { 1 });
        let task = |number: u32| json!({"id": number.to_string(), "group": group(number), "sim": {}});
        let report = cluster.with_job("run", name, (0..1000).map(task)).ok().json();
        assert!(report["done"] == 1000 && report["expected_tasks"] == 1000, "{report}");
        assert_eq!(in_table(&cluster, name), "t,1000");
    }
}
