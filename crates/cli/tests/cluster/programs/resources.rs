//! Memory, GPUs and labels, from a job file or `exec` to the program and the table of attempts.

use super::{error, log, query, script};
use crate::harness::{Cluster, Outcome, eventually};
use serde_json::{Value, json};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

fn needing(id: &str, text: &str, mut needs: Value) -> Value {
    (needs["id"], needs["exec"]) = (id.into(), script(id, text, json!({}))["exec"].take());
    needs
}

/// A command that takes so much memory, and then does as `rest` says.
fn hog(megabytes: u32, rest: &str) -> String {
    format!("python3 -Sc 'import os, time; held = b\"x\" * ({megabytes} << 20); {rest}'")
}

#[test]
fn a_task_that_passes_its_memory_is_killed_alone_and_may_get_more() {
    let cluster = Cluster::start(&["--workers=1", "--memory=2G"]);
    let (for_ever, until_enough) =
        ("time.sleep(600)", r#"time.sleep(600 * (int(os.environ["TABLESTACK_MEMORY_MB"]) < 130))"#);
    let tasks = [
        needing("one", &hog(200, for_ever), json!({"memory_mb": 100})),
        needing(
            "three",
            &format!("for n in 1 2 3; do (setsid {} &); done; sleep 600", hog(50, for_ever)),
            json!({"memory_mb": 100}),
        ),
        needing("forks", &hog(60, "os.fork(); os.fork(); time.sleep(1)"), json!({"memory_mb": 100})),
        needing("grows", &hog(120, until_enough), json!({"memory_mb": 50, "max_memory_mb": 180})),
        needing("unlimited", &hog(300, "all(time.process_time() < 0.3 for _ in iter(int, 1))"), json!({})),
        needing("small", "true", json!({"after": ["unlimited"]})),
    ];
    cluster.with_job("run", "memory", tasks).fails(1, "job memory failed");
    for task in ["one", "three"] {
        let error = error(&cluster, "memory", task);
        assert!(error.contains("was killed for passing its 100 MB of memory, at "), "{error}");
    }
    let attempts = "select string_agg(concat_ws(' ', task, attempt, outcome, memory_mb), ', ' order by task, attempt) as a from attempts";
    assert_eq!(
        query(&cluster, attempts)[0]["a"],
        "forks 1 done 100, grows 1 failed 50, grows 2 failed 100, grows 3 done 180, one 1 failed 100, small 1 done, \
         three 1 failed 100, unlimited 1 done"
    );
    let used = |task: &str| {
        let row =
            query(&cluster, &format!("select * from attempts where job = 'memory' and task = '{task}'"));
        (row[0]["cpu_ms"].as_f64().unwrap(), row[0]["peak_memory_bytes"].as_u64().unwrap_or(0) >> 20)
    };
    assert!(matches!(used("unlimited"), (290.0.., 300..350)), "{:?}", used("unlimited"));
    // Its keeper has more.
    assert!(matches!(used("small"), (..200.0, ..4)), "{:?}", used("small"));
    assert!(matches!(used("three"), (_, 100..200)), "{:?}", used("three"));
}

#[test]
fn a_child_that_is_slow_to_start_does_not_double_its_parents_memory() {
    let cluster = Cluster::start(&["--workers=1", "--memory=2G"]);
    let spawn =
        r#"os.posix_spawnp("cat", ["cat"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "pipe", 0, 0)])"#;
    let task = |id, megabytes, seconds: u32| {
        let text = format!("mkfifo pipe; (sleep {seconds}; echo late > pipe) & {}", hog(megabytes, spawn));
        needing(id, &text, json!({"memory_mb": 100}))
    };
    let tasks = [task("fits", 60, 3), task("too-large", 200, 600)];
    cluster.with_job("run", "spawns", tasks).fails(1, "job spawns failed");
    assert_eq!(
        query(
            &cluster,
            "select outcome, peak_memory_bytes < 100 * 1048576 as fits from attempts order by task"
        ),
        json!([{"outcome": "done", "fits": true}, {"outcome": "failed", "fits": false}])
    );
    assert_eq!(log(&cluster, "spawns", "fits")["stdout"], "late\n");
}

#[test]
fn workers_find_their_gpus_and_each_task_has_its_own() {
    let cluster = Cluster::unstarted();
    let (tools, locks) = (cluster.path("tools"), cluster.path("tools/lock"));
    let listing = "#!/bin/sh\nfor n in 0 1 2 3; do echo \"GPU $n: NVIDIA H200 (UUID: GPU-$n)\"; done";
    fs::create_dir_all(&tools).unwrap();
    fs::write(format!("{tools}/nvidia-smi"), listing).unwrap();
    fs::set_permissions(format!("{tools}/nvidia-smi"), Permissions::from_mode(0o755)).unwrap();
    let mut up = cluster.command(&[
        "up",
        "--dir",
        &cluster.path(""),
        "--workers=2",
        "--partitions=4",
        "--disk-reserve=16M",
    ]);
    up.env("PATH", format!("{tools}:{}", std::env::var("PATH").unwrap())).env_remove("CUDA_VISIBLE_DEVICES");
    Outcome::of(&mut up, b"").ok();

    let exclusive = format!(
        "set -e; echo -n $CUDA_VISIBLE_DEVICES; IFS=,; for gpu in $TABLESTACK_GPUS; do mkdir {locks}$gpu; done; \
         sleep 0.05; for gpu in $TABLESTACK_GPUS; do rmdir {locks}$gpu; done"
    );
    let task = |n: u32| {
        needing(&n.to_string(), &exclusive, json!({"resources": {"gpu": n % 3}, "group": n.to_string()}))
    };
    cluster.with_job("run", "gpus", (0..45).map(task)).ok();
    for count in 0..3 {
        let told = log(&cluster, "gpus", &count.to_string());
        assert_eq!(told["stdout"].as_str().unwrap().matches("GPU-").count(), count);
    }
    let workers =
        query(&cluster, "select distinct gpus, busy_gpus, memory_mb > 0 as has_memory from workers");
    assert_eq!(workers, json!([{"gpus": 2, "busy_gpus": 0, "has_memory": true}]));
}

#[test]
fn a_task_waits_until_the_programs_of_a_killed_worker_have_left_its_gpu() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (scratch, gpu, note) = (cluster.path("scratch"), cluster.path("gpu"), cluster.path("note"));
    fs::create_dir(&scratch).unwrap();
    let flags = ["--resource=gpu=1", "--scratch", &scratch];
    let needs = json!({"resources": {"gpu": 1}, "retries": 0});
    // The old program is slow to die, since it holds its keeper stopped. Its second attempt does nothing.
    let old = format!(
        "test -e {note} || flock {gpu} timeout 90 sh -c \"touch {note}; while kill -STOP $PPID; do sleep 0.001; done\""
    );
    let killed = cluster.start_worker(&flags);
    cluster.with_job("submit", "old", [needing("t", &old, needs.clone())]).ok();
    eventually("the old program has its GPU", || fs::exists(&note).unwrap());
    cluster.with_job("submit", "new", [needing("t", &format!("flock --nonblock {gpu} true"), needs)]).ok();
    drop(killed);
    let _restarted = cluster.start_worker(&flags);
    cluster.run(&["job", "wait", "new"]).ok();
}

#[test]
fn a_task_that_fits_no_worker_says_why_and_runs_when_one_comes() {
    let cluster = Cluster::start(&["--workers=1", "--memory=1G", "--resource=licence=1"]);
    eventually("the worker has come", || query(&cluster, "select 1 from workers") != json!([]));
    let said = cluster.path("said");
    let mut run = cluster.command(&[
        "exec",
        "--name=big",
        "--memory=1.5G",
        "--resource=licence=1",
        "--label=fast",
        "true",
    ]);
    let mut run = run.stderr(fs::File::create(&said).unwrap()).spawn().unwrap();
    let why = "task 1 waits for a worker that fits: it needs 1536 MB of memory, and no worker has more than 1024 MB";
    eventually("the task has said why it waits", || fs::read_to_string(&said).unwrap().contains(why));
    assert_eq!(
        query(&cluster, "select waits_for, needs from tasks"),
        json!([{"waits_for": "a worker that fits", "needs": "1536 MB of memory, licence=1, label fast"}])
    );
    cluster.run(&["exec", "--array=1-20", "--memory=1G", "--resource=licence=1", "true"]).ok();
    let _worker = cluster.start_worker(&["--memory=2G", "--resource=licence=1", "--label=fast"]);
    assert!(run.wait().unwrap().success());
}

#[test]
fn bad_needs_are_named_before_anything_runs() {
    let cluster = Cluster::start(&["--workers=1"]);
    let cases = [
        (json!({"resources": {"gpus": 1}}), "`resources` has \"gpus\": there is no such resource"),
        (json!({"resources": {"fpga": 1}}), "`resources` has \"fpga\", which no worker has"),
        (json!({"resources": {"gpu": 0.5}}), "`resources.gpu`"),
        (json!({"memory_mb": "4G"}), "`memory_mb`"),
        (json!({"memory_mb": 9, "max_memory_mb": 8}), "`max_memory_mb` must be at least"),
        (json!({"labels": ["a b"]}), "`labels` has \"a b\""),
    ];
    for (number, (needs, words)) in cases.into_iter().enumerate() {
        let tasks = [needing("good", "true", json!({})), needing("bad", "true", needs)];
        cluster.with_job("run", &format!("bad-{number}"), tasks).fails(2, words).fails(2, "line 2");
    }
    assert_eq!(query(&cluster, "select id from tasks"), json!([]));
    for command in ["exec", "worker"] {
        cluster.run(&[command, "--memory=500"]).fails(2, "a size needs a unit");
    }
}

#[test]
fn attempts_that_are_lost_or_cancelled_are_listed_and_simulated_successes_are_not() {
    let cluster = Cluster::start(&["--workers=1"]);
    let tasks = [
        json!({"id": "quick", "sim": {}}),
        json!({"id": "slow", "after": ["quick"], "sim": {"sleep_ms": 600_000}}),
    ];
    cluster.with_job("submit", "naps", tasks).ok();
    let runs = |attempt: u32| {
        query(&cluster, "select attempt from leases where task = 'slow'")[0]["attempt"] == attempt
    };
    eventually("the task runs", || runs(1));
    cluster.kill(&["worker-1"]);
    cluster.heal();
    eventually("the task runs again", || runs(2));
    cluster.run(&["job", "cancel", "naps"]).ok();
    assert_eq!(
        query(&cluster, "select task, outcome from attempts where worker like 'worker-1%' order by attempt"),
        json!([{"task": "slow", "outcome": "lost"}, {"task": "slow", "outcome": "cancelled"}])
    );
}

#[test]
fn a_process_whose_main_thread_has_exited_is_kept_to_its_memory() {
    let cluster = Cluster::start(&["--workers=1", "--memory=2G"]);
    let program = "import ctypes, threading, time
def work():
    time.sleep(1); data = b'x' * (200 << 20); time.sleep(600)
threading.Thread(target=work).start()
ctypes.CDLL(None).pthread_exit(0)";
    cluster.run(&["exec", "--memory=100M", "--time-limit=60", "python3", "-c", program]).fails(1, "failed");
    assert!(error(&cluster, "last", "1").contains("was killed for passing its 100 MB"));
}
