//! A task deletes or replaces only what it has seen, or what its job owns.

use super::super::error;
use super::{Gate, refusal, resume, step};
use crate::harness::Cluster;
use serde_json::json;

#[test]
fn no_kind_of_task_replaces_a_users_file() {
    let cluster = &Cluster::start(&[]);
    cluster.put("/mine", b"precious");
    let program = step(cluster, "t", &[], "touch out", json!({"outputs": {"out": "/mine"}}));
    for task in [program, json!({"id": "t", "sim": {"writes": [{"path": "/mine", "bytes": 1}]}})] {
        assert!(refusal(cluster, &[task], "t").contains("/mine"));
        assert_eq!(cluster.get("/mine"), b"precious");
    }
}

#[test]
fn a_temporary_output_stays_once_it_is_another_jobs_or_a_users() {
    let cluster = &Cluster::start(&[]);
    let gate = Gate::new(cluster, "gate");
    let write = |id| step(cluster, id, &[], "printf x > out", json!({"outputs": {"out": format!("/{id}")}}));
    let ids = ["reused", "moved", "plain"];
    let inputs = json!({"inputs": {"a": "/reused", "b": "/moved", "c": "/plain"}});
    let mut job = vec![step(cluster, "read", &ids, &gate.command(), inputs)];
    for id in ids {
        let mut task = write(id);
        task["temporary"] = json!([format!("/{id}")]);
        job.push(task);
    }
    cluster.with_job("submit", "first", job).ok();
    gate.await_program();
    resume(cluster, &[write("reused")]);
    cluster.run(&["fs", "mv", "/moved", "/away"]).ok();
    cluster.run(&["fs", "mv", "/away", "/moved"]).ok();
    gate.open();
    cluster.run(&["job", "wait", "first"]).ok();
    assert_eq!([cluster.get("/reused"), cluster.get("/moved")], [b"x"; 2]);
    cluster.run(&["fs", "stat", "/plain"]).fails(1, "no such file");
}

#[test]
fn a_program_cannot_delete_its_own_output() {
    let cluster = &Cluster::start(&[]);
    cluster.put("/sample/part", b"1");
    let merge = |deletes| {
        let files = json!({"inputs": {"in": "/sample/part"}, "outputs": {"out": "/sample/all"}, "deletes": [deletes]});
        [step(cluster, "merge", &[], "cp in out", files)]
    };
    for (name, deletes) in [("folder", "/sample"), ("file", "/sample/all")] {
        cluster.with_job("run", name, merge(deletes)).fails(2, "own output /sample/all");
    }
    cluster.with_job("run", "part", merge("/sample/part")).ok();
    assert_eq!(cluster.get("/sample/all"), b"1");
}

#[test]
fn no_other_job_reads_a_temporary_output() {
    let cluster = &Cluster::start(&[]);
    let own = Gate::new(cluster, "own");
    let outputs = json!({"outputs": {"a": "/wanted", "b": "/folder/wanted", "c": "/plain"}});
    let mut write = step(cluster, "write", &[], "printf a > a; printf b > b; touch c", outputs);
    write["temporary"] = json!(["/wanted", "/folder/wanted", "/plain"]);
    let inputs = json!({"inputs": {"a": "/wanted", "b": "/folder/wanted", "c": "/plain"}});
    cluster
        .with_job("submit", "first", [write, step(cluster, "read", &["write"], &own.command(), inputs)])
        .ok();
    own.await_program();
    let second = [
        step(cluster, "file", &[], "true", json!({"inputs": {"a": "/wanted"}})),
        step(cluster, "folder", &[], "true", json!({"inputs": {"in/": "/folder"}})),
    ];
    cluster.with_job("run", "second", second).fails(1, "failed");
    for task in ["file", "folder"] {
        assert!(error(cluster, "second", task).contains("/wanted: is a temporary output"), "{task}");
    }
    let later = [
        step(cluster, "wait", &[], "true", json!({})),
        step(cluster, "read", &["wait"], "true", json!({"inputs": {"a": "/wanted"}})),
    ];
    cluster.with_job("submit", "later", later).fails(2, "/wanted: is a temporary output");
    assert_eq!(cluster.get("/wanted"), b"a");
    own.open();
    cluster.run(&["job", "wait", "first"]).ok();
    for path in ["/wanted", "/folder/wanted", "/plain"] {
        cluster.run(&["fs", "stat", path]).fails(1, "no such file");
    }
}

#[test]
fn what_a_user_has_moved_into_an_output_folder_stays() {
    let cluster = &Cluster::start(&[]);
    let make = |word| {
        let command = format!("mkdir -p d/calls; printf {word} > d/calls/x");
        [step(cluster, "make", &[], &command, json!({"outputs": {"d/": "/d"}}))]
    };
    for (from, to, file) in [("/d/calls/x", "/d/first", "/d/first"), ("/d/calls", "/d/first", "/d/first/x")] {
        resume(cluster, &make("one"));
        cluster.run(&["fs", "mv", from, to]).ok();
        assert!(refusal(cluster, &make("two"), "make").contains("would delete /d/first"));
        assert_eq!(cluster.get(file), b"one");
        cluster.run(&["fs", "rm", "--recursive", to]).ok();
    }
    resume(cluster, &make("two"));
    assert_eq!(cluster.get("/d/calls/x"), b"two");
}
