//! `examples/align`, with the real `minimap2` and `samtools`.

use super::query;
use crate::driving::Background;
use crate::harness::{Cluster, Outcome, eventually};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/align");

#[track_caller]
pub fn example(script: &str, arguments: &[&str]) -> Outcome {
    Outcome::of(Command::new(format!("{EXAMPLE}/{script}")).args(arguments), b"")
}

/// Makes the data and the serial run's alignments in `data`, and submits the job.
pub fn submit(cluster: &Cluster) {
    example("make-data", &[&cluster.path("data")]).ok();
    example("serial", &[&cluster.path("data")]).ok();
    for name in ["reference.fa", "reads.fq"] {
        cluster.run(&["fs", "put", &cluster.path(&format!("data/{name}")), &format!("/align/{name}")]).ok();
    }
    cluster.run(&["submit", &format!("{EXAMPLE}/job.jsonl"), "--name=align"]).ok();
}

/// Returns the job's report.
#[track_caller]
fn assert_same_as_serial(cluster: &Cluster) -> serde_json::Value {
    let report = cluster.run(&["job", "wait", "align", "--json"]).ok().json();
    let (serial, aligned) = (cluster.path("data/serial.bam"), cluster.path("data/aligned.bam"));
    cluster.run(&["fs", "get", "/align/aligned.bam", &aligned]).ok();
    assert_eq!(example("compare", &[&serial, &aligned]).ok().text(), "the same 20000 alignments\n");
    report
}

#[test]
fn its_alignments_equal_those_of_a_serial_run() {
    let cluster = Cluster::start(&["--slots=2"]);
    submit(&cluster);
    assert_eq!(assert_same_as_serial(&cluster)["reruns"], 0);

    let piece = cluster.path("data/piece.bam");
    cluster.run(&["fs", "get", "/align/pieces/0.bam", &piece]).ok();
    example("compare", &[&cluster.path("data/serial.bam"), &piece]).fails(1, "different alignments");
}

#[test]
fn they_are_the_same_when_a_worker_and_a_store_are_killed_on_the_way() {
    let cluster = Cluster::start(&["--workers=0"]);
    let _survivor = kill_a_worker_and_a_store(&cluster, "minimap2", || submit(&cluster));
    assert_ne!(assert_same_as_serial(&cluster)["reruns"], 0);
}

/// Kills them while the job that `submit` starts is using `tool`. Returns the worker that takes over.
pub fn kill_a_worker_and_a_store(cluster: &Cluster, tool: &str, submit: impl FnOnce()) -> Background {
    // The victim's tool does its work and then lingers, so the deaths fall inside the job.
    let (slow, lingering) = (cluster.path("slow"), cluster.path("lingering"));
    fs::create_dir(&slow).unwrap();
    let script = format!("#!/bin/sh\nPATH=${{PATH#*:}}\n{tool} \"$@\"\ntouch {lingering}\nsleep 600\n");
    fs::write(format!("{slow}/{tool}"), script).unwrap();
    fs::set_permissions(format!("{slow}/{tool}"), Permissions::from_mode(0o755)).unwrap();
    let path = format!("{slow}:{}", std::env::var("PATH").unwrap());
    let victim = cluster.start_worker_with(&["--slots=3"], &[("PATH", &path)]);

    submit();
    eventually("the tool has run", || Path::new(&lingering).exists());
    let running = query(cluster, "select partition_id from tasks where state = 'running' limit 1");
    let leader = cluster.leader(running[0]["partition_id"].as_u64().unwrap() as usize);
    let survivor = cluster.start_worker(&["--slots=2"]);
    drop(victim);
    cluster.kill(&[&leader]);
    survivor
}
