//! A cluster in which one store has run out of room.

use crate::driving::Background;
use crate::harness::*;
use std::fs;
use std::process::Stdio;

#[test]
fn one_full_replica_holds_back_new_work_and_tasks_but_not_deleting() {
    for (flag, words) in [("--memory-limit=1M", "memory limit"), ("--disk-reserve=999999T", "free disk")] {
        let cluster = Cluster::start(&["--partitions=1", "--workers=0"]);
        cluster.put("/old", &noise(0, 3_000_000));
        let job = cluster.path("job.jsonl");
        fs::write(&job, cluster.run(&["generate", "independent", "--tasks=10"]).ok().stdout).unwrap();
        cluster.run(&["submit", &job, "--name=waiting"]).ok();

        let follower = STORES.iter().position(|&store| store != cluster.leader(1)).unwrap();
        let (node, data) = (format!("--node={}", follower + 1), cluster.path(STORES[follower]));
        cluster.kill(&[STORES[follower]]);
        let arguments = ["store", "--config", &cluster.path("store.toml"), &node, "--data", &data, flag];
        let cramped = Background::start(tablestack(&arguments).stderr(Stdio::null()));
        let put = || cluster.run_with_input(&["fs", "put", "-", "/new", "--force", "--timeout=2"], b"bytes");
        eventually("new work is refused", || put().stderr.contains(words));

        let _worker = Background::start(cluster.command(&["worker"]).stderr(Stdio::null()));
        assert!(put().stderr.contains(&format!("store {}", follower + 1)));
        cluster.run(&["fs", "rm", "/old"]).ok();
        assert_eq!(cluster.done("waiting"), Some(0));

        drop(cramped);
        cluster.heal();
        assert_eq!(cluster.run(&["job", "wait", "waiting", "--json"]).ok().json()["state"], "done");
        cluster.run_with_input(&["fs", "put", "-", "/new", "--force"], b"bytes").ok();
    }
}
