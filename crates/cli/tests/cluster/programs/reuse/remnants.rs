//! `--reuse` gives what a fresh run would give, or fails.

use super::super::error;
use super::chains::giving;
use super::{Gate, copies, refusal, resume, reusing, step};
use crate::harness::{Cluster, Outcome};
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::PermissionsExt;

fn gathers(folder: &str, output: &str) -> Value {
    json!({"inputs": {"in/": folder}, "outputs": {"out": output}})
}

fn says(cluster: &Cluster, id: &str, word: &str, output: &str) -> Value {
    step(cluster, id, &[], &format!("printf {word} > out"), json!({"outputs": {"out": output}}))
}

#[test]
fn a_task_is_not_shown_its_followers_old_output() {
    let cluster = &Cluster::start(&[]);
    cluster.put("/data/sample", b"1");
    let job = |command| {
        [
            step(cluster, "total", &[], command, gathers("/data", "/total")),
            step(cluster, "report", &["total"], "cp in out", copies("/total", "/data/new/report")),
        ]
    };
    assert_eq!(resume(cluster, &job("ls in > out")), "report total");
    for _ in 0..2 {
        assert_eq!(resume(cluster, &job("ls in > out")), "");
    }
    assert!(refusal(cluster, &job("ls -R in > out"), "total").contains("/data/new/report"));
    assert_eq!(cluster.get("/total"), b"sample\n");
}

#[test]
fn a_task_is_not_shown_the_folder_that_only_its_old_output_needed() {
    let cluster = &Cluster::start(&[]);
    let job = [step(cluster, "count", &[], "ls in > out", gathers("/run", "/run/qc/deep/count"))];
    for (sample, listing) in [("a", "a\n"), ("b", "a\nb\n")] {
        cluster.put(&format!("/run/{sample}/reads"), b"1");
        assert_eq!([resume(cluster, &job), resume(cluster, &job)], ["count", ""]);
        assert_eq!(cluster.get("/run/qc/deep/count"), listing.as_bytes());
    }
}

#[test]
fn a_dropped_tasks_part_is_not_merged_whatever_made_it_and_its_folder() {
    let cluster = &Cluster::start(&[]);
    for kind in ["exec", "sim"] {
        let folder = format!("/{kind}");
        resume(
            cluster,
            &[step(cluster, "make", &[], "mkdir d; touch d/0", json!({"outputs": {"d/": folder}}))],
        );
        let part = |id: &&str| match kind {
            "exec" => says(cluster, id, id, &format!("{folder}/{id}")),
            _ => json!({"id": id, "sim": {"writes": [{"path": format!("{folder}/{id}"), "bytes": 1}]}}),
        };
        let merged = format!("{folder}.merged");
        let job = |parts: &[&str]| {
            let merge = step(cluster, "merge", parts, "ls in > out", gathers(&folder, &merged));
            Vec::from_iter(parts.iter().map(part).chain([merge]))
        };
        giving(cluster, &folder, &job(&["1", "2"])).ok();
        assert!(refusal(cluster, &job(&["1"]), "merge").contains(&format!("{folder}/2")));
        cluster.run(&["fs", "rm", &format!("{folder}/2")]).ok();
        giving(cluster, &folder, &job(&["1"])).ok();
        assert_eq!(cluster.get(&merged), b"0\n1\n");
    }
}

#[test]
fn a_dropped_tasks_part_is_not_merged_after_the_merge_has_run_alone() {
    let cluster = &Cluster::start(&[]);
    let job = |parts: &[&str]| {
        let merge = step(cluster, "merge", parts, "cat in/* > out", gathers("/parts", "/merged"));
        let parts = parts.iter().map(|id| says(cluster, id, id, &format!("/parts/{id}")));
        Vec::from_iter(parts.chain([merge]))
    };
    resume(cluster, &job(&["a", "b"]));
    assert_eq!(resume(cluster, &job(&[])), "merge");
    assert!(refusal(cluster, &job(&["a"]), "merge").contains("it reads /parts/b"));
    cluster.run(&["fs", "rm", "/parts/b"]).ok();
    resume(cluster, &job(&["a"]));
    assert_eq!(cluster.get("/merged"), b"a");
}

#[test]
fn another_tasks_output_is_not_taken_for_the_tasks_own() {
    let cluster = &Cluster::start(&[]);
    resume(cluster, &[says(cluster, "1", "old", "/data/all")]);
    cluster.put("/data/today", b"new");
    let add = step(cluster, "1", &[], "cat in/* > out", gathers("/data", "/data/all"));
    assert!(refusal(cluster, &[add], "1").contains("the task reads it"));
    assert_eq!(cluster.get("/data/all"), b"old");
}

#[test]
fn an_output_that_its_writer_has_given_up_is_not_read() {
    let cluster = &Cluster::start(&[]);
    let job = |genome, read| {
        let call = step(cluster, "call", &["align"], "cp in out", copies(read, "/calls"));
        [says(cluster, "align", genome, &format!("/{genome}")), call]
    };
    resume(cluster, &job("hg19", "/hg19"));
    assert!(refusal(cluster, &job("hg38", "/hg19"), "call").contains("it reads /hg19"));
    resume(cluster, &job("hg38", "/hg38"));
    assert_eq!(cluster.get("/calls"), b"hg38");
    assert_eq!(
        resume(cluster, &[step(cluster, "call", &[], "rev in > out", copies("/hg38", "/calls"))]),
        "call"
    );
}

#[test]
fn a_job_does_not_replace_what_one_of_its_tasks_has_read() {
    let cluster = &Cluster::start(&[]);
    resume(cluster, &[says(cluster, "align", "hg19", "/aligned")]);
    let call = |after| step(cluster, "call", after, "cp in out", copies("/aligned", "/calls"));
    let align = says(cluster, "align", "hg38", "/aligned");
    let mut late = align.clone();
    late["after"] = json!(["call"]);
    assert!(refusal(cluster, &[call(&[]), late], "align").contains("has read the old one"));
    resume(cluster, &[call(&["align"]), align]);
    assert_eq!(cluster.get("/calls"), b"hg38");
}

#[test]
fn a_changed_executable_reruns_its_tasks() {
    let cluster = &Cluster::start(&[]);
    let (folder, tool) = (cluster.path("bin"), cluster.path("bin/tool"));
    fs::create_dir(&folder).unwrap();
    let task = |id: &str, name: &str| {
        let exec = json!({"argv": [name], "env": {"PATH": folder}, "outputs": {"out": format!("/{id}")}});
        json!({"id": id, "exec": exec})
    };
    let job = [task("by-name", "tool"), task("by-path", &tool)];
    for (round, (word, reused)) in [("one", 0), ("one", 2), ("two", 0)].into_iter().enumerate() {
        // Another thread's child could hold a file that this process has written, which could then not be run.
        fs::write(cluster.path("text"), format!("#!/bin/sh\nprintf {word} > out\n")).unwrap();
        assert!(
            std::process::Command::new("cp").args([&cluster.path("text"), &tool]).status().unwrap().success()
        );
        fs::set_permissions(&tool, fs::Permissions::from_mode(0o755)).unwrap();
        assert_eq!(reusing(cluster, "run", &round.to_string(), &job).ok().json()["reused"], reused);
        assert_eq!([cluster.get("/by-name"), cluster.get("/by-path")], [word.as_bytes(); 2]);
    }
}

#[test]
fn a_job_does_not_read_what_a_later_job_has_put_in_the_place_of_its_output() {
    overtake(|cluster, tasks| reusing(cluster, "submit", "earlier", tasks));
}

#[test]
fn nor_does_a_job_without_the_flag() {
    overtake(|cluster, tasks| cluster.with_job("submit", "earlier", tasks.to_vec()));
}

fn overtake(submit: fn(&Cluster, &[Value]) -> Outcome) {
    let cluster = &Cluster::start(&[]);
    let gate = Gate::new(cluster, "gate");
    let earlier = [
        says(cluster, "make", "early", "/data/made"),
        step(cluster, "wait", &["make"], &gate.command(), json!({})),
        step(cluster, "file", &["wait"], "cp in out", copies("/data/made", "/of-file")),
        step(cluster, "folder", &["wait"], "cp in/made out", gathers("/data", "/of-folder")),
    ];
    submit(cluster, &earlier).ok();
    gate.await_program();
    resume(cluster, &[says(cluster, "make", "late", "/data/made")]);
    gate.open();
    cluster.run(&["job", "wait", "earlier"]).fails(1, "failed");
    for task in ["file", "folder"] {
        assert!(
            error(cluster, "earlier", task).contains("/data/made, which a later job has replaced"),
            "{task}"
        );
    }
    resume(cluster, &earlier);
    assert_eq!([cluster.get("/of-file"), cluster.get("/of-folder")], [b"early"; 2]);
}

#[test]
fn a_folder_that_a_task_has_moved_is_no_users() {
    let cluster = &Cluster::start(&[]);
    let make =
        step(cluster, "make", &[], "mkdir -p d/sub; echo a > d/sub/x", json!({"outputs": {"d/": "/out"}}));
    let renames = json!([{"from": "/out/sub", "to": "/out/final"}]);
    let job = [make, json!({"id": "publish", "after": ["make"], "sim": {"renames": renames}})];
    assert_eq!([resume(cluster, &job), resume(cluster, &job)], ["make"; 2]);
    cluster.run(&["fs", "mv", "/out/final", "/out/mine"]).ok();
    let renames = json!([{"from": "/out/mine", "to": "/out/kept"}]);
    resume(cluster, &[json!({"id": "tidy", "sim": {"renames": renames}})]);
    assert!(refusal(cluster, &job, "make").contains("would delete /out/kept"));
    assert_eq!(cluster.get("/out/kept/x"), b"a\n");
}
