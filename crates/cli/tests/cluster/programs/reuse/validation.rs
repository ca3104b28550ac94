//! A commit checks the task's input folders, with the names that they lacked.

use super::super::error;
use super::{Gate, step};
use crate::harness::Cluster;
use serde_json::json;

#[test]
fn a_file_that_arrives_while_its_folder_is_packed_and_deleted_is_packed_too() {
    let cluster = &Cluster::start(&[]);
    let gate = Gate::new(cluster, "gate");
    cluster.put("/inbox/deep/early", b"1");
    let files = json!({"inputs": {"in/": "/inbox"}, "outputs": {"out": "/packed"}, "deletes": ["/inbox"]});
    let pack = step(cluster, "pack", &[], &format!("cat in/*/* > out; {}", gate.command()), files);
    cluster.with_job("submit", "job", [pack]).ok();
    gate.await_program();
    cluster.put("/inbox/deep/late", b"2");
    gate.open();
    cluster.run(&["job", "wait", "job"]).ok();
    assert_eq!(cluster.get("/packed"), b"12");
}

#[test]
fn of_two_tasks_that_delete_each_others_input_folder_only_one_is_done() {
    const PAIRS: usize = 8;
    let cluster = &Cluster::start(&["--workers=1", "--slots=16", "--partitions=4"]);
    let (mut tasks, mut gates, all) = (Vec::new(), Vec::new(), Gate::new(cluster, "all"));
    for pair in 0..PAIRS {
        for (own, other) in [("a", "b"), ("b", "a")] {
            let id = format!("{own}{pair}");
            let gate = Gate::new(cluster, &id);
            cluster.put(&format!("/{id}/data"), b"1");
            let files = json!({"inputs": {"in/": format!("/{id}")}, "deletes": [format!("/{other}{pair}")]});
            tasks.push(step(cluster, &id, &[], &format!("{}; {}", gate.command(), all.command()), files));
            gate.open();
            gates.push(gate);
        }
    }
    cluster.with_job("submit", "job", tasks).ok();
    gates.iter().for_each(Gate::await_program);
    all.open();
    let report = cluster.run(&["job", "wait", "job", "--json"]).json();
    assert_eq!([&report["done"], &report["failed"]], [&json!(PAIRS); 2]);
}

#[test]
fn a_folders_reader_runs_again_for_any_change_but_a_clients_new_file() {
    let cluster = &Cluster::start(&[]);
    let sim = |name, work| _ = cluster.with_job("run", name, [json!({"id": "1", "sim": work})]).ok();
    cluster.put("/spare", b"2");
    let changes: [(&str, &dyn Fn(), &str); 4] = [
        ("arrives", &|| cluster.put("/arrives/new/2", b"2"), "1"),
        (
            "edited",
            &|| _ = cluster.run_with_input(&["fs", "put", "--force", "-", "/edited/d/1"], b"2").ok(),
            "2",
        ),
        ("written", &|| sim("w", json!({"writes": [{"path": "/written/d/2", "bytes": 0}]})), "1"),
        ("moved", &|| sim("m", json!({"renames": [{"from": "/spare", "to": "/moved/d/2"}]})), "12"),
    ];
    for (name, change, sum) in changes {
        let (gate, runs) = (Gate::new(cluster, name), cluster.path(&format!("{name}.runs")));
        cluster.put(&format!("/{name}/d/1"), b"1");
        let files =
            json!({"inputs": {"in/": format!("/{name}")}, "outputs": {"out": format!("/{name}/sum")}});
        let command = format!("cat in/*/* > out; echo >> {runs}; {}", gate.command());
        cluster.with_job("submit", name, [step(cluster, "sum", &[], &command, files)]).ok();
        gate.await_program();
        change();
        gate.open();
        cluster.run(&["job", "wait", name]).ok();
        assert_eq!(cluster.get(&format!("/{name}/sum")), sum.as_bytes(), "{name}");
        assert!(name == "arrives" || std::fs::read(runs).unwrap().len() > 1, "{name}");
    }
}

#[test]
fn a_clients_new_file_that_a_task_moves_into_the_folder_is_seen() {
    let cluster = &Cluster::start(&[]);
    let gate = Gate::new(cluster, "gate");
    cluster.put("/in/1", b"1");
    let files = json!({"inputs": {"in/": "/in"}, "outputs": {"out": "/sum"}});
    cluster
        .with_job(
            "submit",
            "sum",
            [step(cluster, "sum", &[], &format!("cat in/* > out; {}", gate.command()), files)],
        )
        .ok();
    gate.await_program();
    cluster.put("/spare", b"2");
    cluster
        .with_job(
            "run",
            "move",
            [json!({"id": "1", "sim": {"renames": [{"from": "/spare", "to": "/in/2"}]}})],
        )
        .ok();
    gate.open();
    cluster.run(&["job", "wait", "sum"]).ok();
    assert_eq!(cluster.get("/sum"), b"12");
}

#[test]
fn a_task_that_has_the_root_as_an_input_may_change_no_file() {
    let cluster = &Cluster::start(&[]);
    cluster.put("/file", b"1");
    let task = |files| [step(cluster, "all", &[], "cp in/file out", files)];
    cluster.with_job("run", "looks", task(json!({"inputs": {"in/": "/"}}))).ok();
    let writes = task(json!({"inputs": {"in/": "/"}, "outputs": {"out": "/copy"}}));
    cluster.with_job("run", "writes", writes).fails(1, "failed");
    assert!(error(cluster, "writes", "all").contains("use a folder below it"));
}
