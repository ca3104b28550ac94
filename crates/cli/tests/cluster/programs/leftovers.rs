//! A task is done when its last process has ended.

use super::{error, log, script};
use crate::harness::Cluster;
use serde_json::json;
use std::fs;

/// A child goes on from here only when the program has gone.
const AFTER_EXIT: &str = "while kill -0 $PROGRAM 2>/dev/null; do sleep 0.01; done; sleep 0.2";

#[test]
fn every_process_is_waited_for_whether_or_not_the_task_has_outputs() {
    let cluster = Cluster::start(&["--workers=1", "--slots=8"]);
    let leave = |id: &str, launch: &str, work: &str, more| {
        let text = format!("export PROGRAM=$$; echo 0 > out; echo '{AFTER_EXIT}; {work}' > late; {launch} &");
        script(id, &text, more)
    };
    let saving =
        |id: &str, launch, work| leave(id, launch, work, json!({"outputs": {"out": format!("/{id}")}}));
    let tasks = [
        saving("open", "sh late >> out", "seq 3"),
        saving("reopens", ". ./late", "for n in 1 2 3; do sleep 0.1; echo $n >> out; done"),
        saving("replaces", "sh late", "seq 0 3 > draft; mv draft out"),
        saving("detached", "setsid sh late <&- >&- 2>&-", "seq 3 >> out"),
        leave("shared", "sh late", &format!("seq 3 | tee {}", cluster.path("shared")), json!({})),
    ];
    cluster.with_job("run", "left", tasks).ok();
    for path in ["/open", "/reopens", "/replaces", "/detached"] {
        assert_eq!(cluster.get(path), b"0\n1\n2\n3\n", "{path}");
    }
    assert_eq!(fs::read(cluster.path("shared")).unwrap(), b"1\n2\n3\n");
    assert_eq!(log(&cluster, "left", "shared")["stdout"], "1\n2\n3\n");
}

#[test]
fn a_process_that_outlasts_the_time_limit_fails_its_task_and_is_named() {
    let cluster = Cluster::start(&["--workers=1", "--slots=4"]);
    let cases = [
        ("writer", "tail -f /dev/null >> out", "tail (pid "),
        ("daemon", "setsid sleep 1000", "sleep (pid "),
        ("subshell", "(sleep 1000; echo 1 >> out)", "sh (pid "),
    ];
    let tasks = cases.map(|(id, child, _)| {
        let more = json!({"timeout_s": 5, "outputs": {"out": format!("/{id}")}});
        script(id, &format!("echo 0 | tee out; {child} &"), more)
    });
    cluster.with_job("run", "left", tasks).fails(1, "failed");
    for (task, _, name) in cases {
        let error = error(&cluster, "left", task);
        assert!(error.contains(name) && error.contains("`leftovers`"), "{error}");
        assert_eq!(log(&cluster, "left", task)["stdout"], "0\n");
    }
    assert_eq!(cluster.run(&["fs", "ls", "/"]).ok().text(), "");
}

#[test]
fn a_process_that_fails_after_the_program_fails_the_attempt_and_one_that_is_dismissed_does_not() {
    let cluster = Cluster::start(&["--workers=1", "--slots=4"]);
    let leave = |id: &str, end: &str| {
        let late = format!("ulimit -c 0; {AFTER_EXIT}; echo $TABLESTACK_ATTEMPT > out; {end}");
        let text = format!("export PROGRAM=$$; sh -c '{late}' &");
        let mut task = script(id, &text, json!({"outputs": {"out": format!("/{id}")}}));
        task["retries"] = 1.into();
        task
    };
    let tasks = [
        leave("always", "kill -ABRT $$"),
        leave("once", "[ $TABLESTACK_ATTEMPT = 2 ] || kill -SEGV $$"),
        leave("dismissed", "kill $$"),
        leave("failed", "exit 1"),
        leave("killed", "kill -KILL $$"),
        script("server", "sleep 1000 & echo 1 > out; kill -KILL $!", json!({"outputs": {"out": "/server"}})),
    ];
    cluster.with_job("run", "left", tasks).fails(1, "failed");
    assert_eq!(error(&cluster, "left", "always"), "sh left a process that was killed by signal 6");
    assert_eq!(error(&cluster, "left", "failed"), "sh left a process that exited with code 1");
    assert_eq!(error(&cluster, "left", "killed"), "sh left a process that was killed by signal 9");
    assert_eq!(["/once", "/dismissed", "/server"].map(|path| cluster.get(path)), [b"2\n", b"1\n", b"1\n"]);
}

#[test]
fn nothing_is_waited_for_after_a_failure_or_if_leftovers_are_to_be_killed() {
    let cluster = Cluster::start(&["--workers=1"]);
    let exec =
        |flag, text| cluster.run(&["exec", "--time-limit=900", "--output=out=/out", flag, "sh", "-c", text]);
    exec("--leftovers=wait", "sleep 1000 & exit 3").fails(1, "failed");
    assert_eq!(error(&cluster, "last", "1"), "sh exited with code 3");
    exec("--leftovers=kill", "setsid sleep 1000 & echo whole > out").ok();
    assert_eq!(cluster.get("/out"), b"whole\n");
}

#[test]
fn an_output_that_tells_no_size_is_not_saved_empty() {
    let cluster = Cluster::start(&["--workers=1"]);
    let task = script("links", "ln -s /proc/version out", json!({"outputs": {"out": "/out"}}));
    cluster.with_job("run", "job", [task]).fails(1, "failed");
    assert!(error(&cluster, "job", "links").contains("holds more than its size says"));
}
