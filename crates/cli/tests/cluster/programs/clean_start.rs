//! What each attempt starts with: a `TMPDIR` of its own, inputs with their times, and variables that follow its slots.

use super::{log, script};
use crate::driving::Background;
use crate::harness::{Cluster, eventually};
use serde_json::json;
use std::fs;
use std::path::Path;
use tablestack_protocol::Time;
use tablestack_protocol::files::FileOp;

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

#[test]
fn inputs_have_the_times_of_their_files_on_any_partition_and_in_a_task_of_many_sections() {
    let cluster = Cluster::start(&["--workers=1", "--partitions=4"]);
    let paths: Vec<_> = (0..8).map(|n| format!("/{n}/{}", "long".repeat(60))).collect();
    for (n, path) in paths.iter().enumerate() {
        cluster.put(path, &vec![7; [0, 5, 70_000, 3 << 20][n % 4]]);
    }
    let task = |id: &str, count: usize| {
        let mut task = script(id, "stat -c %.6Y *", json!({}));
        (0..count).for_each(|n| {
            task["exec"]["inputs"][format!("{n:04}")] = json!(paths[if n < 8 { n } else { n % 2 }])
        });
        task
    };
    for (job, second) in [("first", 1_000_000_000), ("touched", 1_200_000_000)] {
        cluster.with_client(async |client| {
            for (n, path) in (0..).zip(&paths) {
                let op = FileOp::SetTime { path: path.parse()?, at: Some(Time(second * 1_000_000 + n)) };
                client.files().transact(&path.parse()?, vec![op]).await?;
            }
            Ok(())
        });
        cluster.with_job("run", job, [task("short", 8), task("long", 5000)]).ok();
        for (id, count) in [("short", 8), ("long", 5000)] {
            let times = (0..count).map(|n| format!("{second}.{:06}\n", if n < 8 { n } else { n % 2 }));
            assert!(log(&cluster, job, id)["stdout"] == times.collect::<String>(), "{job} {id}");
        }
    }
}
