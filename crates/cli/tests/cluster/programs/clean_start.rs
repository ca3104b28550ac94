//! What each attempt starts with: a `TMPDIR` of its own, and variables that follow its slots.

use super::{log, script};
use crate::driving::Background;
use crate::harness::{Cluster, eventually};
use serde_json::json;
use std::fs;
use std::path::Path;

#[test]
fn each_attempt_has_an_empty_temporary_folder_that_can_hold_sockets_and_goes_with_it() {
    const USE: &str = r#"
        set -e; [ -z "$(ls -A "$TMPDIR")" ]; [ "$TMP" = "$TMPDIR" ]
        echo $TABLESTACK_TASK >> "$TMPDIR/part"
        [ $TABLESTACK_ATTEMPT -gt 1 ]
        touch "$MEETING/$TABLESTACK_TASK"; until [ $(ls "$MEETING" | wc -l) = 3 ]; do sleep 0.01; done
        python3 -c 'import multiprocessing.connection as it; print(it.Listener().address, end="")'
        mv "$TMPDIR/part" out"#;
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let (scratch, meeting) = (cluster.path(&"long".repeat(30)), cluster.path("meeting"));
    fs::create_dir(&scratch).and_then(|()| fs::create_dir(&meeting)).unwrap();
    let mut worker = cluster.command(&["worker", "--slots=3"]);
    let worker =
        Background::start(worker.env("TMPDIR", &scratch).env("TMP", &scratch).env("TABLESTACK_LOG", "error"));
    let ids = ["a", "b", "c"];
    let tasks = ids.map(|id| {
        let mut task =
            script(id, USE, json!({"env": {"MEETING": meeting}, "outputs": {"out": format!("/{id}")}}));
        task["retries"] = 1.into();
        task
    });
    cluster.with_job("run", "job", tasks).ok();
    let sockets = ids.map(|id| log(&cluster, "job", id)["stdout"].as_str().unwrap().to_owned());
    let has_gone = |socket: &String, levels| !Path::new(socket).ancestors().nth(levels).unwrap().exists();
    for (id, socket) in ids.iter().zip(&sockets) {
        assert_eq!(cluster.get(&format!("/{id}")), format!("{id}\n").as_bytes());
        eventually("its TMPDIR has gone", || has_gone(socket, 2));
    }
    assert!(worker.terminate());
    eventually("the shortcuts have gone", || sockets.iter().all(|socket| has_gone(socket, 4)));
}

#[test]
fn thread_counts_follow_the_slots_unless_the_user_has_set_them() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let mut worker = cluster.command(&["worker"]);
    worker.env_remove("OMP_NUM_THREADS").env_remove("OPENBLAS_NUM_THREADS").env("MKL_NUM_THREADS", "9");
    let _worker = Background::start(worker.env("TABLESTACK_LOG", "error"));
    let cases = [
        ("narrow", 1, json!({}), "1,1,9\n"),
        ("wide", 3, json!({}), "3,3,9\n"),
        ("one", 3, json!({"OPENBLAS_NUM_THREADS": "5"}), "3,5,9\n"),
        ("all", 3, json!({"OMP_NUM_THREADS": "5"}), "5,,9\n"),
    ];
    let tasks = cases.iter().map(|(id, slots, env, _)| {
        let mut task =
            script(id, "echo $OMP_NUM_THREADS,$OPENBLAS_NUM_THREADS,$MKL_NUM_THREADS", json!({"env": env}));
        task["slots"] = json!(slots);
        task
    });
    cluster.with_job("run", "job", tasks).ok();
    for (id, _, _, expected) in cases {
        assert_eq!(log(&cluster, "job", id)["stdout"], expected);
    }
}

#[test]
fn python_programs_agree_on_hashes() {
    let cluster = Cluster::start(&["--workers=2", "--partitions=1"]);
    cluster.run(&["exec", "--name=job", "--array=1-2", "python3", "-c", "print(hash('word'))"]).ok();
    assert_eq!(log(&cluster, "job", "1")["stdout"], log(&cluster, "job", "2")["stdout"]);
}

#[test]
fn a_task_holds_the_lock_that_keeps_systemd_from_cleaning_its_folders() {
    let cluster = Cluster::start(&["--workers=1", "--partitions=1"]);
    cluster.run(&["exec", "sh", "-c", "flock --nonblock --conflict-exit-code 7 .. true; [ $? = 7 ]"]).ok();
}
