//! Surprises that are no fault of the worker's. Each script runs as a task and in a plain shell, with the same result.

use super::script;
use crate::harness::{Cluster, eventually};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::fs;
use std::process::Command;

/// Runs a script in both ways, and calls `meanwhile` with the path in its `$NOTE`. Both must succeed, with this in `out`.
fn assert_both_write(cluster: &Cluster, text: &str, meanwhile: impl Fn(&str), expected: &[u8]) {
    let (folder, note) = (cluster.path("shell"), cluster.path("shell-note"));
    fs::create_dir(&folder).unwrap();
    let mut shell =
        Command::new("sh").args(["-c", text]).current_dir(&folder).env("NOTE", &note).spawn().unwrap();
    meanwhile(&note);
    assert!(shell.wait().unwrap().success());
    assert_eq!(fs::read(format!("{folder}/out")).unwrap(), expected);

    let note = cluster.path("task-note");
    let more = json!({"env": {"NOTE": note}, "outputs": {"out": "/out"}});
    cluster.with_job("submit", "job", [script("t", text, more)]).ok();
    meanwhile(&note);
    assert_eq!(cluster.run(&["job", "wait", "job", "--json"]).ok().json()["reruns"], 0);
    assert_eq!(cluster.get("/out"), expected);
}

fn await_file(path: &str) {
    eventually("the script has got there", || fs::exists(path).unwrap());
}

#[test]
fn a_program_that_alone_is_signalled_and_exits_with_0_has_succeeded() {
    let text = r#"trap 'exit 0' TERM; echo half > out; echo $$ > "$NOTE.draft"; mv "$NOTE.draft" "$NOTE"
        while sleep 0.05; do :; done; echo rest >> out"#;
    let stop = |note: &str| {
        await_file(note);
        let id = fs::read_to_string(note).unwrap().trim().parse().unwrap();
        kill_process(Pid::from_raw(id).unwrap(), Signal::TERM).unwrap();
    };
    assert_both_write(&Cluster::start(&["--workers=1", "--partitions=1"]), text, stop, b"half\n");
}

#[test]
fn a_background_writer_that_its_shell_has_reaped_fails_unseen() {
    let text = "(echo half > out; exit 1) & wait";
    assert_both_write(&Cluster::start(&["--workers=1", "--partitions=1"]), text, |_| {}, b"half\n");
}

#[test]
fn a_running_program_can_read_a_copy_of_a_credential_that_its_user_may_read() {
    let cluster = Cluster::start(&["--workers=1", "--partitions=1"]);
    let text = r#"touch "$NOTE"; until [ -e "$NOTE.go" ]; do sleep 0.05; done; cat "$NOTE.toml" > out"#;
    let copy = |note: &str| {
        await_file(note);
        fs::copy(cluster.path("observer.toml"), format!("{note}.toml")).unwrap();
        fs::write(format!("{note}.go"), "").unwrap();
    };
    assert_both_write(&cluster, text, copy, &fs::read(cluster.path("observer.toml")).unwrap());
}
