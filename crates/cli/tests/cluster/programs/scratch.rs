//! A scratch disk that is small, or that loses writes.

use super::{error, log, query, script};
use crate::driving::Background;
use crate::harness::{Cluster, Outcome, eventually, noise, report_untested};
use serde_json::{Value, json};
use std::fs;
use std::process::{Command, Stdio};

/// An XFS on a thin volume, whose pool is `$2`. Its journal has its room already.
const THIN: &str = r#"mount -t tmpfs -o size=400m none $2; truncate -s 1G $2/volume; mkfs.xfs -q $2/volume
    bytes() { echo $(($(xfs_db -r -c "sb 0" -c "print $2" $1 | cut -d= -f2) * 4096)); }
    fallocate -o $(bytes $2/volume logstart) -l $(bytes $2/volume logblocks) $2/volume; mount -o loop $2/volume $1"#;

/// A cluster whose only worker has made its scratch folder `$1` by `mount`, in a namespace of its own.
pub fn with_disk(mount: &str, flags: &str) -> Option<(Cluster, Background)> {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=1"]);
    let folders = ["scratch", "pool"].map(|name| cluster.path(name));
    folders.iter().for_each(|folder| fs::create_dir(folder).unwrap());
    let after_mounting = |rest: &str| {
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-ec", &format!("{mount}; {rest}"), env!("CARGO_BIN_EXE_tablestack")]);
        command.args(&folders).env("TABLESTACK_CLUSTER", cluster.path("worker.toml")).stderr(Stdio::null());
        command
    };
    if !after_mounting("true").status().is_ok_and(|status| status.success()) {
        report_untested("root");
        return None;
    }
    let worker = Background::start(&mut after_mounting(&format!("exec $0 worker --scratch $1 {flags}")));
    cluster.run(&["exec", "true"]).ok();
    Some((cluster, worker))
}

fn with_100_mib(flags: &str) -> Option<(Cluster, Background)> {
    with_disk("mount -t tmpfs -o size=100m none $1", flags)
}

fn needing(disk_mb: u32, mut task: Value) -> Value {
    task["disk_mb"] = disk_mb.into();
    task
}

#[test]
fn a_program_waits_until_the_last_ones_files_have_left_a_small_disk() {
    let Some((cluster, _worker)) = with_100_mib("--slots=1") else { return };
    let work = "[ $(df --output=used . | tail -1) -lt 5000 ] && head -c 60000000 /dev/zero > work && head -c 8000000 work > o";
    let task =
        |number: u32| script(&number.to_string(), work, json!({"outputs": {"o": format!("/out/{number}")}}));
    cluster.with_job("run", "array", (0..20).map(task)).ok();
}

#[test]
fn the_room_of_disk_mb_is_free_of_the_cache_and_of_ended_tasks() {
    let Some((cluster, _worker)) = with_100_mib("--slots=2") else { return };
    cluster.put("/reference", &noise(1, 20_000_000));
    cluster.with_job("run", "read", [script("read", "true", json!({"inputs": {"ref": "/reference"}}))]).ok();
    cluster.run(&["exec", "--timeout=120", "--array=1-2", "sleep", "0.1"]).ok();
    let litter = "seq 20000 | xargs touch; head -c 89000000 /dev/zero > work; seq 20001 40000 | xargs touch";
    let check = "[ $(df --output=iused . | tail -1) -lt 1000 ] && ";
    let task = |number: u32| {
        needing(90, script(&number.to_string(), &format!("{check}({litter}) && [ -s work ]"), json!({})))
    };
    let mut tasks = Vec::from_iter((0..3).map(task));
    tasks.push(needing(90, script("large", "head -c 89000000 /dev/zero > work", json!({}))));
    tasks[0]["after"] = json!(["large"]);
    cluster.with_job("run", "large", tasks).ok();
}

/// The disk fails to write the file, and is then well again. Linux drops the file's pages.
fn lose(file: &str, pool: &str) -> String {
    format!("sync --data {file}; rm {pool}/neighbour; dd if={file} iflag=nocache count=0")
}

#[test]
fn an_output_that_the_disk_has_lost_is_not_saved() {
    for flags in ["", "--trust-programs"] {
        let Some((cluster, _worker)) = with_disk(THIN, flags) else { return };
        let pool = cluster.path("pool");
        let work =
            format!("cat /dev/zero > {pool}/neighbour; yes | head -c 8000000 > o; {}", lose("o", &pool));
        cluster
            .with_job("run", "job", [script("it", &work, json!({"outputs": {"o": "/out"}}))])
            .fails(1, "failed");
        assert!(
            error(&cluster, "job", "it").contains("has lost a write"),
            "{}",
            error(&cluster, "job", "it")
        );
    }
}

#[test]
fn a_job_that_may_run_only_once_does_not_run_again_for_a_neighbours_lost_write() {
    let Some((cluster, worker)) = with_disk(THIN, "") else { return };
    let [pool, scratch] =
        ["pool", "scratch"].map(|it| format!("/proc/{}/root{}", worker.0.id(), cluster.path(it)));
    cluster.run(&["slurm-commands", &cluster.path("bin")]).ok();
    fs::create_dir(cluster.path("work")).unwrap();
    let shell = |script: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(cluster.path("work"));
        Outcome::of(command.env("TABLESTACK_CLUSTER", cluster.path("access.toml")), &[]).text()
    };
    shell("../bin/sbatch --no-requeue --wrap 'echo ran >> runs; until [ -e go ]; do sleep 0.01; done'");
    eventually("the job has begun", || shell("cat runs") == "ran\n");
    let _sound = cluster.start_worker(&["--name=sound"]);
    eventually("another worker has come", || {
        query(&cluster, "select 1 from workers where node = 'sound'") != json!([])
    });
    shell(&format!("cat /dev/zero > {pool}/neighbour; yes | head -c 8000000 > {scratch}/other"));
    shell(&format!("{}; touch go", lose(&format!("{scratch}/other"), &pool)));
    let state = || shell("../bin/sacct -nP -j 1 -o state");
    eventually("the job has ended", || !["RUNNING\n", "PENDING\n"].contains(&&*state()));
    assert_eq!(shell("cat runs"), "ran\n");
    assert!(query(&cluster, "select error from attempts").to_string().contains("has lost a write"));
}

#[test]
fn an_input_that_the_disk_has_lost_is_given_to_no_later_program() {
    let Some((cluster, worker)) = with_disk(THIN, "") else { return };
    let [pool, scratch] =
        ["pool", "scratch"].map(|it| format!("/proc/{}/root{}", worker.0.id(), cluster.path(it)));
    let shell =
        |script: String| Command::new("sh").args(["-c", &script]).stderr(Stdio::null()).status().unwrap();
    cluster.put("/reference", &vec![b'y'; 16 << 20]);
    let count = || [script("count", "tr -cd y < ref | wc -c", json!({"inputs": {"ref": "/reference"}}))];
    shell(format!("cat /dev/zero > {pool}/neighbour"));
    cluster.with_job("run", "first", count());
    shell(lose(&format!("$(find {scratch}/ -name ref | grep . || echo /dev/null)"), &pool));
    cluster.with_job("submit", "later", count()).ok();
    eventually("the later program is done", || cluster.done("later") == Some(1));
    assert_eq!(log(&cluster, "later", "count")["stdout"], format!("{}\n", 16 << 20));
}
