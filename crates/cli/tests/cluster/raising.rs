//! Workers and clients that run while `upgrade` raises the format follow it.

use crate::harness::{Cluster, DEADLINE, eventually};
use crate::recordings::column;
use serde_json::{Value, json};
use std::fs;
use std::path::Path;
use std::time::Duration;
use tablestack_protocol::Format;
use tokio::time::{sleep, timeout};

fn idle_cluster_of_format_12() -> Cluster {
    let cluster = Cluster::recorded("format12/stopped");
    cluster.heal();
    for job in column(&cluster, "select job from jobs where state = 'running'") {
        cluster.run(&["job", "cancel", &job]).ok();
    }
    cluster
}

#[test]
fn an_idle_client_hears_of_the_new_format() {
    let cluster = idle_cluster_of_format_12();
    cluster.with_client(async |client| {
        client.files().stat(&"/plain".parse().unwrap()).await?;
        assert_eq!(client.format(), Format(12));
        cluster.run(&["upgrade"]).ok();
        let heard = async {
            while client.map().format() < Format::CURRENT {
                sleep(Duration::from_millis(10)).await;
            }
        };
        Ok(timeout(DEADLINE, heard).await?)
    });
}

/// Only from format 13 on does a worker report which job's file it replaces.
#[test]
fn a_running_worker_reports_in_the_new_format() {
    let cluster = idle_cluster_of_format_12();
    let _worker = cluster.start_worker(&["--slots=4"]);
    let (reached, gate) = (cluster.path("reached"), cluster.path("gate"));
    let make = |word: &str| -> Value {
        json!({"id": "make", "exec": {"argv": ["sh", "-c", format!("echo {word} > out")], "outputs": {"out": "/after/in"}}})
    };
    let script = format!("touch {reached}; until test -e {gate}; do sleep 0.05; done");
    let wait = json!({"id": "wait", "after": ["make"], "exec": {"argv": ["sh", "-c", script]}});
    let copy = json!({"id": "copy", "after": ["wait"], "exec":
        {"argv": ["cp", "in", "out"], "inputs": {"in": "/after/in"}, "outputs": {"out": "/after/out"}}});
    cluster.with_job("submit", "earlier", [make("earlier"), wait, copy]).ok();
    eventually("the first job waits", || Path::new(&reached).exists());

    cluster.run(&["upgrade"]).ok();
    cluster.run_with_input(&["run", "-", "--reuse"], make("later").to_string().as_bytes()).ok();
    fs::write(gate, "").unwrap();
    cluster.run(&["job", "wait", "earlier"]).fails(1, "");
    let error = column(&cluster, "select error from tasks where job = 'earlier' and id = 'copy'").concat();
    assert!(error.contains("later job"), "{error}");
}
