//! Logs of attempts that still run, came earlier, or were cut short.

use super::{log, query, script};
use crate::driving::Background;
use crate::harness::{Cluster, eventually};
use serde_json::{Value, json};
use std::fs::{self, File};
use tablestack_protocol::limits::LOG_BYTES;

/// `task log --follow` of task `t` in job `job`.
struct Follower {
    process: Background,
    files: [String; 2],
}

impl Follower {
    fn start(cluster: &Cluster, flags: &[&str]) -> Follower {
        let files = ["stdout", "stderr"].map(|name| cluster.path(&format!("{name}{}", flags.concat())));
        let [stdout, stderr] = files.each_ref().map(|path| File::create(path).unwrap());
        let mut command = cluster.command(&[&["task", "log", "job", "t", "--follow"], flags].concat());
        Follower { process: Background::start(command.stdout(stdout).stderr(stderr)), files }
    }

    fn await_output(&self, end: &str) {
        eventually(end, || fs::read(&self.files[0]).unwrap().ends_with(end.as_bytes()));
    }

    fn finish(mut self) -> [String; 2] {
        eventually("the follower ends", || self.process.0.try_wait().unwrap().is_some());
        assert!(self.process.0.wait().unwrap().success());
        self.files.map(|path| fs::read_to_string(path).unwrap())
    }
}

/// Submits a script in which `gate NAME` waits for [`open`].
fn submit(cluster: &Cluster, body: &str, retries: u32) {
    let gate = format!("gate() {{ until [ -e {}/$1 ]; do sleep 0.05; done; }}", cluster.path(""));
    let mut task = script("t", &format!("{gate}; {body}"), json!({}));
    task["retries"] = retries.into();
    cluster.with_job("submit", "job", [task]).ok();
}

fn open(cluster: &Cluster, gate: &str) {
    fs::write(cluster.path(gate), "").unwrap();
}

fn log_of(cluster: &Cluster, attempt: u64) -> Value {
    cluster.run(&["task", "log", "job", "t", "--json", "--attempt", &attempt.to_string()]).ok().json()
}

fn numbers(last: u32) -> String {
    (1..=last).map(|number| format!("{number}\n")).collect()
}

fn assert_removal_frees_all(cluster: &Cluster) {
    let blobs = || query(cluster, "select count(*) as n from sys.blobs")[0]["n"].clone();
    assert_ne!(blobs(), 0);
    cluster.run(&["job", "rm", "job"]).ok();
    eventually("the logs' bytes are freed", || blobs() == 0);
}

#[test]
fn a_follower_gets_each_byte_once_though_the_leader_is_killed() {
    let cluster = Cluster::start(&["--workers=0"]);
    submit(&cluster, "seq 3000; echo careful >&2; gate a; seq 3001 6000; gate b; seq 6001 9000", 0);
    let follower = Follower::start(&cluster, &[]);
    let _worker = cluster.start_worker(&[]);
    follower.await_output("\n3000\n");
    let so_far = log(&cluster, "job", "t");
    assert_eq!((&so_far["stdout"], &so_far["exit_code"]), (&json!(numbers(3000)), &Value::Null));

    let partition = cluster.explain("job", "t")["partition_id"].as_u64().unwrap();
    cluster.kill(&[&cluster.leader(partition as usize)]);
    open(&cluster, "a");
    follower.await_output("\n6000\n");
    open(&cluster, "b");
    let [stdout, stderr] = follower.finish();
    // A slow election can cost the program its lease.
    let attempts = 1..=cluster.explain("job", "t")["attempts"].as_u64().unwrap();
    let of =
        |attempt: u64| cluster.run(&["task", "log", "job", "t", "--attempt", &attempt.to_string()]).text();
    assert_eq!(stdout, attempts.map(of).collect::<String>());
    assert!(stdout.ends_with(&numbers(9000)) && stderr.starts_with("careful\n"));
    assert_removal_frees_all(&cluster);
}

#[test]
fn a_killed_workers_attempt_keeps_its_log_and_a_follower_goes_on_to_the_next() {
    let cluster = Cluster::start(&["--workers=0"]);
    let worker = cluster.start_worker(&[]);
    submit(&cluster, "echo began $TABLESTACK_ATTEMPT; gate a; echo ended", 0);
    let (all, first) = (Follower::start(&cluster, &[]), Follower::start(&cluster, &["--attempt=1"]));
    all.await_output("began 1\n");
    drop(worker);
    let _worker = cluster.start_worker(&[]);
    all.await_output("began 2\n");
    let cut_short = "[attempt 1 ended without an exit code]\n";
    assert_eq!(first.finish(), ["began 1\n", cut_short]);
    open(&cluster, "a");
    assert_eq!(all.finish(), ["began 1\nbegan 2\nended\n", cut_short]);

    cluster.kill_all();
    cluster.heal();
    assert_eq!(log_of(&cluster, 1)["stdout"], "began 1\n");
    assert_eq!(log(&cluster, "job", "t")["stdout"], "began 2\nended\n");
    cluster.run(&["task", "log", "job", "t", "--attempt=3"]).fails(1, "has no log of attempt 3");
    cluster.run(&["task", "log", "job", "t", "--attempt=3", "--follow"]).fails(1, "has no log of attempt 3");
    cluster.run(&["task", "log", "job", "t", "--attempt=0"]).fails(2, "--attempt");
    assert_removal_frees_all(&cluster);
}

#[test]
fn a_drained_attempt_and_a_cancelled_one_keep_their_logs() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let worker = cluster.start_worker(&[]);
    submit(&cluster, "echo began $TABLESTACK_ATTEMPT; gate never", 0);
    let follower = Follower::start(&cluster, &[]);
    follower.await_output("began 1\n");
    assert!(worker.terminate());
    let _worker = cluster.start_worker(&[]);
    follower.await_output("began 2\n");
    cluster.run(&["job", "cancel", "job"]).ok();
    assert_eq!(follower.finish()[0], "began 1\nbegan 2\n");
    for attempt in [1, 2] {
        let log = log_of(&cluster, attempt);
        assert_eq!((&log["stdout"], &log["running"]), (&json!(format!("began {attempt}\n")), &json!(false)));
    }
}

#[test]
fn a_flood_keeps_its_start_and_its_end_while_it_runs() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1"]);
    submit(&cluster, "seq 1000000; gate a; seq 1000001 2000000; gate b; echo last", 0);
    let follower = Follower::start(&cluster, &[]);
    for (last, gate) in [(1_000_000, "a"), (2_000_000, "b")] {
        follower.await_output(&format!("\n{last}\n"));
        let (shown, printed) = (cluster.run(&["task", "log", "job", "t"]).ok().text(), numbers(last));
        let (start, rest) = shown.split_once("\n[").unwrap();
        let (left_out, end) = rest.split_once(" bytes are left out]\n").unwrap();
        assert!(printed.starts_with(start) && printed.ends_with(end) && start.len() + end.len() <= LOG_BYTES);
        assert_eq!(start.len() + left_out.parse::<usize>().unwrap() + end.len(), printed.len());
        open(&cluster, gate);
    }
    let [stdout, _] = follower.finish();
    assert!(stdout.ends_with("\n2000000\nlast\n") && stdout.matches("\n1999999\n").count() == 1);
    assert_removal_frees_all(&cluster);
}

#[test]
fn a_task_keeps_the_logs_of_its_first_attempt_and_its_latest() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1"]);
    submit(&cluster, "seq $((1000 + TABLESTACK_ATTEMPT)); exit $TABLESTACK_ATTEMPT", 11);
    cluster.await_state("job", "t", "failed");
    for attempt in [1].into_iter().chain(6..=12) {
        let log = log_of(&cluster, attempt.into());
        assert_eq!((&log["stdout"], &log["exit_code"]), (&json!(numbers(1000 + attempt)), &json!(attempt)));
    }
    cluster.run(&["task", "log", "job", "t", "--attempt=5"]).fails(1, "has no log of attempt 5");
    assert_eq!(query(&cluster, "select attempt from logs"), json!([{"attempt": 12}]));
    assert_removal_frees_all(&cluster);
}

#[test]
fn a_character_that_is_printed_in_two_halves_is_followed_whole() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1"]);
    submit(&cluster, r"printf 'caf\303'; gate a; printf '\251'", 0);
    let follower = Follower::start(&cluster, &["--json"]);
    follower.await_output("}\n");
    open(&cluster, "a");
    let [lines, _] = follower.finish();
    let parts = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["stdout"].clone());
    assert_eq!(Vec::from_iter(parts), ["caf", "é"]);
}

#[test]
fn the_repair_after_an_unsafe_recovery_keeps_every_log() {
    let cluster = Cluster::start(&["--workers=1", "--partitions=1"]);
    submit(&cluster, "seq 1000; [ $TABLESTACK_ATTEMPT = 3 ] && echo stuck && gate never", 2);
    Follower::start(&cluster, &[]).await_output("stuck\n");
    // The cancellation reaches a majority only once `store-1` has all that came before.
    cluster.kill(&["store-3"]);
    cluster.run(&["job", "cancel", "job"]).ok();
    cluster.kill(&["store-2"]);
    eventually("the cluster is recovered", || cluster.abandon(&["store-2", "store-3"]).code == Some(0));
    assert_eq!(cluster.status()["repair"]["bytes_freed"], 0);
    assert_eq!(log_of(&cluster, 1)["stdout"], numbers(1000));
    assert_eq!(log_of(&cluster, 3)["stdout"], numbers(1000) + "stuck\n");
}
