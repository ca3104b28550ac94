//! What a reader leaves open takes only so much of a store's files and memory.

use crate::harness::{Cluster, Outcome, eventually, noise, tablestack};
use serde_json::json;
use std::fs;
use std::process::Command;

#[test]
fn open_cursors_take_only_a_share_of_a_stores_files() {
    const FILES: usize = 512;
    let cluster = Cluster::unstarted();
    let up = tablestack(&["up", "--stores=1", "--workers=0", "--partitions=8", "--disk-reserve=16M"]);
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--nofile={FILES}")).arg(up.get_program()).args(up.get_args());
    Outcome::of(limited.args(["--dir", &cluster.path(""), "--sql-timeout=1000", "--timeout=120"]), &[]).ok();
    cluster.with_job("submit", "job", (0..200).map(|n| json!({"id": n.to_string(), "sim": {}}))).ok();
    cluster.session().await_rows("select count(id) from tasks", "200");

    let scans = ["select id from tasks"; 3].join(" union all ");
    let mut sessions = Vec::new();
    let refusal = loop {
        assert!(sessions.len() < 20, "nothing was refused");
        let opened = cluster.try_session_with("observer.toml").and_then(|mut session| {
            session
                .try_query(&format!("begin; declare c cursor for {scans}; fetch 1 from c"))
                .map(|_| session)
        });
        match opened {
            Ok(session) => sessions.push(session),
            Err(refusal) => break refusal.to_string(),
        }
    };
    assert!(refusal.contains("limit on open files"), "{refusal}");
    assert!(!sessions.is_empty());
    let open = fs::read_dir(format!("/proc/{}/fd", cluster.node("store-1").pid.unwrap())).unwrap().count();
    assert!(open < FILES / 2, "{open} files are open");
    cluster.session().await_rows("select count(id) from tasks", "200");
    while let Ok(session) = cluster.try_session_with("observer.toml") {
        sessions.push(session);
    }
    cluster.run(&["credentials", "issue", "observer", "other"]).ok();
    let mut other = cluster.try_session_with("other.toml").unwrap();
    assert_eq!(other.query("select count(id) from tasks where partition_id = 1 and id = 'none'"), "0");
    drop(sessions);
    eventually("an observer is served again", || {
        let session = cluster.try_session_with("observer.toml");
        session.and_then(|mut it| it.try_query("select count(id) from tasks")).is_ok_and(|rows| rows == "200")
    });
}

#[test]
fn a_store_that_is_filling_gives_up_the_snapshot_of_an_idle_transaction() {
    let cluster = Cluster::start(&[
        "--stores=1",
        "--workers=0",
        "--memory-limit=300M",
        "--sql-memory=1M",
        "--sql-timeout=1000",
    ]);
    let (mut idle, count) = (cluster.session(), "select count(*) from tasks");
    assert_eq!(idle.query(&format!("begin; {count}")), "0");
    cluster.with_job("submit", "small", [json!({"id": "task", "sim": {}})]).ok();
    assert_eq!(idle.query(count), "0");

    let heavy = |n: u32| json!({"id": n.to_string(), "exec": {"argv": ["x".repeat(40_000)]}});
    let job: String = (0..200).map(|n| format!("{}\n", heavy(n))).collect();
    let (mut jobs, mut ending) = (0, None);
    eventually("the snapshot has been given up", || {
        jobs += 1;
        // The last ones may be refused.
        cluster.run_with_input(&["submit", "-", "--name", &jobs.to_string()], job.as_bytes());
        ending = idle.try_query(count).map(|rows| assert_eq!(rows, "0")).err();
        ending.is_some()
    });
    assert!(ending.unwrap().to_string().contains("--memory-limit"));
    idle.await_rows("rollback; select count(*) from tasks where job = 'small'", "1");
}

/// Each transaction alone has the rows of one job, and together those are more than the store's limit.
#[test]
fn idle_transactions_and_their_cursors_make_way_for_new_work() {
    let cluster = Cluster::start(&[
        "--stores=1",
        "--workers=0",
        "--memory-limit=300M",
        // So the store's growth alone ends none of them.
        "--sql-memory=100G",
        "--sql-timeout=1000",
    ]);
    // Packing does not make this smaller.
    let text: String = noise(0, 800 * 40_000).iter().map(|byte| char::from(b'0' + byte % 43)).collect();
    let heavy = |n: usize| json!({"id": n.to_string(), "exec": {"argv": [text[n * 40_000..][..40_000]]}});
    let job: String = (0..800).map(|n| format!("{}\n", heavy(n))).collect();
    let (mut watcher, mut idle, count) = (cluster.session(), Vec::new(), "select count(id) from tasks");
    for _ in 0..12 {
        cluster.run_with_input(&["submit", "-", "--name=job"], job.as_bytes()).ok();
        let mut session = cluster.session();
        session.query("begin; declare c cursor for select id from tasks; fetch 1 from c");
        idle.push(session);
        cluster.run(&["job", "cancel", "job"]).ok();
        cluster.run(&["job", "rm", "job"]).ok();
        watcher.await_rows(count, "0");
    }
    let errors = Vec::from_iter(idle.iter_mut().filter_map(|it| it.try_query("fetch 1 from c").err()));
    assert!(!errors.is_empty());
    assert!(errors.iter().all(|error| error.to_string().contains("--memory-limit")), "{errors:?}");
    assert_eq!(idle[0].query(&format!("rollback; {count}")), "0");
}
