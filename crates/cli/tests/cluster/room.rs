//! A cluster in which stores have run out of room.

use crate::driving::Background;
use crate::harness::*;
use serde_json::json;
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

        let leader = cluster.leader(1);
        let follower = STORES.iter().position(|&store| store != leader).unwrap();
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

#[test]
fn a_job_that_is_done_is_compared_with_its_file_while_a_store_is_full() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=1"]);
    let run = |file: &[u8]| cluster.run_with_input(&["run", "-", "--name=night", "--json"], file);
    run(br#"{"id":"a","sim":{}}"#).ok();

    cluster.kill(&[STORES[0]]);
    let (config, data) = (cluster.path("store.toml"), cluster.path(STORES[0]));
    let arguments = ["store", "--config", &config, "--node=1", "--data", &data, "--disk-reserve=999999T"];
    let _cramped = Background::start(tablestack(&arguments).stderr(Stdio::null()));
    let submit = |name: &str, file: &[u8]| {
        cluster.run_with_input(&["submit", "-", "--name", name, "--timeout=3"], file)
    };
    let mut names = (0..).map(|number| format!("new-{number}"));
    eventually("new jobs are refused", || submit(&names.next().unwrap(), b"").stderr.contains("free disk"));

    submit("night", br#"{"id":"a","sim":{}}"#).ok();
    assert_eq!(run(br#"{"id":"a","sim":{}}"#).ok().json()["done"], 1);
    let refusal = submit("night", br#"{"id":"b","sim":{}}"#).stderr;
    assert!(refusal.contains("different file"), "{refusal}");
}

/// Nights of one seed would write the same files.
const SEEDS: [&str; 3] = ["1", "2", "3"];
const MEMORY_LIMIT: u64 = 300 << 20;
/// The limit is 70% of a machine's memory, unless it is given.
const MACHINE_MEMORY: u64 = MEMORY_LIMIT * 10 / 7;
/// A store that evicts its rows in good time may never be full. With this it evicts none until it is.
const EVICT_LATE: &str = "--evict-above=1T";

/// A cluster that has been given tasks until it refused them.
fn full_cluster(flags: &[&str]) -> Cluster {
    let limit = format!("--memory-limit={MEMORY_LIMIT}");
    let cluster = Cluster::start(&[&["--partitions=6", "--workers=0", &limit, EVICT_LATE], flags].concat());
    fill(&cluster, SEEDS[0]);
    cluster
}

/// The job is named after its seed.
fn fill(cluster: &Cluster, seed: &str) {
    let refusals = || STORES.map(|store| cluster.log(store).matches("refusing new work").count());
    let before = refusals();
    submit_until(cluster, seed, "a store is full", || refusals() != before);
}

fn submit_until(cluster: &Cluster, seed: &str, what: &str, holds: impl FnMut() -> bool) {
    let mut generate = tablestack(&["generate", "night", "--tasks=40000000", "--seed", seed]);
    let mut generate = Background::start(generate.stdout(Stdio::piped()).stderr(Stdio::null()));
    let mut submit = cluster.command(&["submit", "-", "--name", seed, "--rate=100000"]);
    let _submit = Background::start(submit.stdin(generate.0.stdout.take().unwrap()).stderr(Stdio::null()));
    eventually(what, holds);
}

#[track_caller]
fn assert_all_fit(cluster: &Cluster, when: &str) {
    assert_all_below(cluster, MACHINE_MEMORY, when);
}

#[track_caller]
fn assert_all_below(cluster: &Cluster, bytes: u64, when: &str) {
    for store in STORES {
        let peak = peak_memory(cluster.node(store).pid.unwrap());
        assert!(peak < bytes, "{store} took {} MiB {when}", peak >> 20);
    }
}

#[test]
fn stores_that_evict_in_good_time_hold_more_tasks_than_would_fit() {
    let limit = format!("--memory-limit={MEMORY_LIMIT}");
    let cluster = Cluster::start(&["--partitions=6", "--workers=0", &limit, "--checkpoint-after=1M"]);
    let saved = || cluster.report(SEEDS[0]).and_then(|report| report["tasks"].as_u64());
    submit_until(&cluster, SEEDS[0], "they have more than fits", || saved() > Some(700_000));
    assert_all_fit(&cluster, "to save them");
}

#[test]
fn full_stores_run_a_long_log_in_the_memory_in_which_they_ran() {
    let cluster = full_cluster(&["--checkpoint-after=1G"]);
    cluster.kill_all();
    cluster.heal();
    assert_all_fit(&cluster, "to run its log");
}

#[test]
fn full_stores_load_their_checkpoints_in_the_memory_in_which_they_ran() {
    let cluster = full_cluster(&["--checkpoint-after=1M"]);
    for store in STORES {
        cluster.terminate(store);
        cluster.heal();
        assert_all_fit(&cluster, "in a rolling restart");
    }
    cluster.down().ok();
    cluster.heal();
    // Unpacked, their pages would be over the limit, but not always over the machine's memory.
    assert_all_below(&cluster, MEMORY_LIMIT, "to start");
}

/// Each reads all of a table, and looks into others.
const QUERIES_OVER_EVERYTHING: [&str; 7] = [
    "select count(*), count(waits_for), sum(length(id)), sum(missing_messages) from tasks",
    "select count(*), count(task), sum(length(needs)) from dependencies",
    "select count(*), count(receiver), sum(bytes) from messages",
    "select count(*), count(writer), sum(length(path)), sum(size) from files",
    "select count(*), sum(checksum) from blocks",
    "select count(*), sum(length(path)) from directories",
    "select count(*) from (select id from tasks limit 50000)",
];

fn query_everything(cluster: &Cluster, queries: &[&str]) -> Vec<String> {
    queries.iter().map(|query| cluster.run(&["sql", "--format=csv", query]).ok().text()).collect()
}

/// After a start all pages are evicted, which makes room for more.
fn cluster_full_of_packed_pages() -> Cluster {
    let cluster = full_cluster(&["--checkpoint-after=1M", "--kept-log=1K"]);
    for seed in &SEEDS[1..] {
        cluster.down().ok();
        cluster.heal();
        fill(&cluster, seed);
    }
    cluster.down().ok();
    cluster.heal();
    cluster
}

#[test]
fn a_query_over_everything_fits_in_full_stores() {
    let cluster = cluster_full_of_packed_pages();
    query_everything(&cluster, &[QUERIES_OVER_EVERYTHING[0], "select count(*) from dependencies"]);
    assert_all_fit(&cluster, "for a query");
}

/// No portion is small enough to hold what one such row refers to. Unpacked, the followers take about 35 MiB.
#[test]
fn the_followers_of_one_task_are_listed_in_less_memory_than_they_take() {
    const FOLLOWERS: usize = 100_000;
    let cluster = Cluster::start(&[
        "--stores=1",
        "--partitions=1",
        "--workers=0",
        "--sql-memory=4M",
        "--checkpoint-after=1K",
    ]);
    let follower = |n| json!({"id": format!("{n:0100}"), "after": ["first"], "sim": {}});
    let tasks = [json!({"id": "first", "sim": {}})].into_iter().chain((0..FOLLOWERS).map(follower));
    cluster.with_job("submit", "job", tasks).ok();
    cluster.down().ok();
    cluster.heal();
    let letters = cluster.session().query("select sum(length(task)) from dependencies");
    assert_eq!(letters, (100 * FOLLOWERS).to_string());
}

#[test]
fn full_stores_take_over_from_one_that_dies_and_it_gets_their_checkpoints_beside_its_own() {
    let cluster = cluster_full_of_packed_pages();
    cluster.kill(&["store-3"]);
    let workers = cluster.start_worker(&["--workers=16"]);
    // The first to end have followers in every page. There is no room for many, whose files take memory too.
    eventually("some tasks are done", || {
        SEEDS.iter().filter_map(|job| cluster.done(job)).sum::<u64>() > 20_000
    });
    drop(workers);
    cluster.heal();
    assert!(cluster.log("store-3").contains("received a checkpoint"));
    assert_all_fit(&cluster, "to take over or to catch up");
}

/// The leases, and the streams that may still carry news of a task. The balancer's requests never stop.
const UNDER_WAY: &str = "select (select count(*) from leases),
    (select count(*) from streams where oldest_at <= (select max(finished_at) from tasks))";

#[test]
fn packed_pages_give_the_same_answers() {
    let cluster = Cluster::start(&["--partitions=2", "--workers=0", "--checkpoint-after=1M"]);
    let job = cluster.path("job.jsonl");
    fs::write(&job, cluster.run(&["generate", "night", "--tasks=120000", "--seed=1"]).ok().stdout).unwrap();
    cluster.run(&["submit", &job, "--name=night"]).ok();
    let workers = cluster.start_worker(&["--workers=32"]);
    eventually("half of it is done", || cluster.done("night") > Some(60_000));
    assert!(workers.terminate());
    // Workers that get no answer in time leave leases behind, and nothing changes until those expire.
    cluster.session().await_rows(UNDER_WAY, "0|0");
    let mut unpacked = Vec::new();
    eventually("nothing changes any more", || {
        let answers = query_everything(&cluster, &QUERIES_OVER_EVERYTHING);
        std::mem::replace(&mut unpacked, answers) == unpacked
    });
    cluster.down().ok();
    cluster.heal();
    assert_eq!(query_everything(&cluster, &QUERIES_OVER_EVERYTHING), unpacked);
}
