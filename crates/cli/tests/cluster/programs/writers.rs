//! Outputs that something is still writing when their program exits.

use super::{error, script};
use crate::harness::Cluster;
use serde_json::json;

#[test]
fn the_writer_of_an_output_is_waited_for_and_fails_its_task_if_it_must_be_killed() {
    let cluster = Cluster::start(&["--workers=1", "--slots=4"]);
    let leave = |id: &str, leftover: &str| {
        let text = format!("echo start > out; mkfifo ready; {leftover} & read _ < ready");
        script(id, &text, json!({"outputs": {"out": format!("/{id}")}}))
    };
    let lingers = "sh -c 'echo > ready; sleep 1000'";
    let tasks = [
        leave("writer", &format!("{lingers} >> out")),
        leave("daemon", &format!("setsid sh -c \"{lingers} >> out; true\"")),
        leave("reader", &format!("{lingers} < out > other")),
        // It goes on only when the program has gone.
        script(
            "late",
            "(while kill -0 $$; do sleep 0.01; done; sleep 0.1; seq 100000; echo end) > out &",
            json!({"outputs": {"out": "/late"}}),
        ),
    ];
    cluster.with_job("run", "left", tasks).fails(1, "failed");
    for task in ["writer", "daemon"] {
        assert!(error(&cluster, "left", task).contains("was still writing the output \"out\""));
    }
    assert_eq!(cluster.run(&["fs", "ls", "/"]).ok().text(), "late\nreader\n");
    assert!(cluster.get("/late").ends_with(b"\n100000\nend\n"));
    assert_eq!(cluster.get("/reader"), b"start\n");
}

#[test]
fn a_child_that_opens_an_output_for_each_line_is_waited_for_and_fails_its_task_if_it_must_be_killed() {
    let cluster = Cluster::start(&["--workers=1", "--slots=4"]);
    // The child goes on only when the program has gone, and is then all that writes.
    let leave = |id: &str, child: &str| {
        let text = format!("echo 0 > out; (while kill -0 $$; do sleep 0.01; done; {child}) &");
        script(id, &text, json!({"outputs": {"out": format!("/{id}")}}))
    };
    let tasks = [
        leave("ends", "for n in 1 2 3; do sleep 0.3; echo $n >> out; done"),
        leave("endless", "while sleep 0.3; do echo more >> out; done"),
        leave("replaces", "while sleep 0.3; do date +%N > draft; mv draft out; done"),
        leave("rests", "sleep 0.3; echo 1 >> out; sleep 1000"),
    ];
    cluster.with_job("run", "left", tasks).fails(1, "failed");
    for task in ["endless", "replaces"] {
        assert!(error(&cluster, "left", task).contains("was still writing the output \"out\""));
    }
    assert_eq!(cluster.get("/ends"), b"0\n1\n2\n3\n");
    assert_eq!(cluster.get("/rests"), b"0\n1\n");
}

#[test]
fn a_child_that_still_computes_or_has_an_output_mapped_is_not_taken_for_an_idle_daemon() {
    let cluster = Cluster::start(&["--workers=1", "--slots=5"]);
    let leave = |id: &str, child: &str| {
        let text = format!("echo 0 > out; mkfifo ready; ({child}) & read _ < ready");
        script(id, &text, json!({"outputs": {"out": format!("/{id}")}}))
    };
    // Python's own `mmap` would keep the file open.
    let map = r#"exec python3 -c 'import ctypes, os, time
out, long = os.open("out", os.O_RDWR), ctypes.c_long
ctypes.CDLL(None).mmap(None, long(2), 3, 1, out, long(0))
os.close(out), open("ready", "w").write("\n"), time.sleep(1000)'"#;
    let tasks = [
        leave("computes", "echo > ready; sha256sum /dev/zero; echo 1 >> out"),
        leave("forks", "echo > ready; while seq 100000 > draft; do :; done; echo 1 >> out"),
        leave("maps", map),
        leave("rests", "echo > ready; timeout 3 sha256sum /dev/zero; sleep 1000"),
        leave("pauses", "echo > ready; timeout 9 sha256sum /dev/zero; sleep 6; echo 1 >> out"),
    ];
    cluster.with_job("run", "left", tasks).fails(1, "failed");
    for (task, words) in [("computes", "at work"), ("forks", "at work"), ("maps", "still writing")] {
        assert!(error(&cluster, "left", task).contains(words), "{task}");
    }
    assert_eq!(cluster.get("/rests"), b"0\n");
    // Its late line may be seen just before it exits, which fails the task.
    assert!(
        error(&cluster, "left", "pauses").contains("still writing") || cluster.get("/pauses") == b"0\n1\n"
    );
}

#[test]
fn an_idle_subshell_or_a_child_that_was_told_of_an_output_is_not_taken_for_a_daemon() {
    let cluster = Cluster::start(&["--workers=1", "--slots=8"]);
    let leave = |id: &str, child: &str| {
        let text = format!("echo 0 > out; mkfifo ready never; {child} & cat ready");
        script(id, &text, json!({"outputs": {"out": format!("/{id}")}}))
    };
    let python = |code: &str| {
        format!("python3 -c 'import os, socket, time; {code}; open(\"ready\", \"w\"); time.sleep(1000)'")
    };
    let serve = |family: &str, address: &str| {
        python(&format!("s = socket.socket(socket.{family}); s.bind({address}); s.listen()"))
    };
    // In a file, the subshell's commands are among no process's arguments.
    let in_a_file = "echo '(echo > ready; read _ < never; echo 1 >> $1t) &' > late; exec sh late ou";
    let sleepers = [
        leave("sleeps", "(echo > ready; sleep 1000; echo 1 >> out)"),
        leave("waits", &format!("({in_a_file})")),
        leave("detached", "setsid sh -c 'echo > ready; sleep 1000; echo 1 >>out'"),
        leave("told", &format!("{} --to=./out", python("pass"))),
    ];
    let daemons = [
        leave("tcp", &format!("({}; echo 1 >> out)", serve("AF_INET", r#"("127.0.0.1", 0)"#))),
        leave("unix", &format!("({}; echo 1 >> out)", serve("AF_UNIX", r#""socket""#))),
        leave("forked", &python("os.fork() and os._exit(0); os.setsid()")),
        leave("other", &format!("{} --timeout out.log", python("pass"))),
    ];
    cluster.with_job("run", "left", sleepers.iter().chain(&daemons).cloned()).fails(1, "failed");
    for task in sleepers.iter().map(|task| task["id"].as_str().unwrap()) {
        assert!(
            error(&cluster, "left", task).contains("had not ended, and might yet have written"),
            "{task}"
        );
    }
    assert_eq!(cluster.run(&["fs", "ls", "/"]).ok().text(), "forked\nother\ntcp\nunix\n");
}

#[test]
fn an_output_that_tells_no_size_is_not_saved_empty() {
    let cluster = Cluster::start(&["--workers=1"]);
    let task = script("links", "ln -s /proc/version out", json!({"outputs": {"out": "/out"}}));
    cluster.with_job("run", "job", [task]).fails(1, "failed");
    assert!(error(&cluster, "job", "links").contains("holds more than its size says"));
}
