//! The cluster's clock follows the stores' wall clocks, and `status` says when it does not.

use crate::harness::*;
use serde_json::json;
use std::process::Command;
use std::time::SystemTime;

/// Preloaded, it has a process's monotonic clock run at three quarters of its speed.
const SLOW_CLOCK: &str = r"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_MONOTONIC) {
        static long long first;
        long long nanos = time->tv_sec * 1000000000LL + time->tv_nsec;
        first = first ? first : nanos;
        nanos -= (nanos - first) / 4;
        *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
    }
    return failed;
}";

/// Preloaded, it has a process's monotonic clock leap by two seconds when the file `$LEAP` appears.
const LEAPING_CLOCK: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_MONOTONIC && getenv("LEAP") && !access(getenv("LEAP"), F_OK))
        time->tv_sec += 2;
    return failed;
}"#;

fn build_library(cluster: &Cluster, source: &str) -> String {
    let library = cluster.path("preloaded.so");
    let flags = ["-shared", "-fPIC", "-xc", "-o", &library, "-"];
    Outcome::of(Command::new("cc").args(flags), source.as_bytes()).ok();
    library
}

pub fn restart_with_clocks_ahead(cluster: &Cluster, stores: &[&str], seconds: i64) {
    let (library, source) =
        (cluster.path("clock.so"), concat!(env!("CARGO_MANIFEST_DIR"), "/../../checks/attacks/clock.c"));
    Outcome::of(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, source]), &[]).ok();
    cluster.kill(stores);
    let mut up = cluster.command(&["up", "--dir", &cluster.path("")]);
    Outcome::of(up.env("LD_PRELOAD", library).env("CLOCK_AHEAD", seconds.to_string()), &[]).ok();
    cluster.await_health();
}

fn is_warned_of(cluster: &Cluster, kind: &str, subject: &str) -> bool {
    cluster.status()["alerts"]
        .as_array()
        .unwrap()
        .iter()
        .any(|it| it["kind"] == kind && it["subject"] == subject)
}

#[test]
fn a_clock_that_is_ahead_comes_back_while_work_goes_on() {
    let cluster = Cluster::start(&["--workers=1"]);
    // It can seem less than it is, by the time that the answer takes.
    let lead = || {
        let now: f64 = cluster.session().query("select extract(epoch from now())").parse().unwrap();
        now - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
    };
    restart_with_clocks_ahead(&cluster, &STORES[..2], 2);
    // The third store keeps the time while the others get right clocks again.
    eventually("the third store is outvoted", || is_warned_of(&cluster, "clock_skew", "store-3"));
    cluster.kill(&STORES[..2]);
    cluster.heal();

    let night = cluster.run(&["generate", "night", "--tasks=300", "--seed=1"]).ok().stdout;
    cluster.run_with_input(&["run", "-", "--name=night"], &night).ok();
    cluster.run_with_input(&["verify", "-", "--name=night"], &night).ok();
    eventually("the lead is gone", || lead() < 0.5 && cluster.status()["alerts"][0].is_null());
    assert_eq!(cluster.session().query("select count(*) from tasks where state = 'done'"), "300");
}

#[test]
fn status_warns_while_the_clusters_clock_is_ahead() {
    let cluster = Cluster::start(&["--workers=0"]);
    restart_with_clocks_ahead(&cluster, &STORES, 3600);
    cluster.kill(&STORES);
    cluster.heal();
    eventually("status warns", || is_warned_of(&cluster, "clock_ahead", "the cluster's clock"));
}

#[test]
fn a_worker_whose_clock_runs_slow_times_its_tasks_by_the_clusters() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let library = build_library(&cluster, SLOW_CLOCK);
    let _worker = cluster.start_worker_with(&["--slots=1"], &[("LD_PRELOAD", &library)]);
    cluster.with_job("run", "job", [json!({"id": "t", "exec": {"argv": ["sleep", "3"]}})]).ok();
    let seconds = "select extract(epoch from ended_at) - extract(epoch from started_at) from tasks";
    let seconds: f64 = cluster.session().query(seconds).parse().unwrap();
    assert!(seconds > 2.9, "it seems to have run for {seconds} s");
}

#[test]
fn tasks_do_not_overlap_when_their_workers_clock_has_to_be_set_back() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let (library, leap) = (build_library(&cluster, LEAPING_CLOCK), cluster.path("leap"));
    let _worker = cluster.start_worker_with(&["--slots=1"], &[("LD_PRELOAD", &library), ("LEAP", &leap)]);
    let tasks = || (0..4).map(|id| json!({"id": id.to_string(), "sim": {"sleep_ms": 1500}}));
    cluster.with_job("submit", "job", tasks()).ok();
    let mut session = cluster.session();
    eventually("one is done", || session.query("select count(*) from tasks where state = 'done'") != "0");
    std::fs::write(leap, "").unwrap();
    cluster.run(&["job", "wait", "job"]).ok();
    cluster.with_job("verify", "job", tasks()).ok();
}
