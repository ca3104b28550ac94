//! A scratch disk that is small, or that loses writes.

use super::{error, log, script};
use crate::driving::Background;
use crate::harness::{Cluster, eventually, report_untested};
use serde_json::json;
use std::fs;
use std::process::{Command, Stdio};

/// An XFS on a thin volume, whose pool is `$2`. Its journal has its room already.
const THIN: &str = r#"mount -t tmpfs -o size=400m none $2; truncate -s 1G $2/volume; mkfs.xfs -q $2/volume
    bytes() { echo $(($(xfs_db -r -c "sb 0" -c "print $2" $1 | cut -d= -f2) * 4096)); }
    fallocate -o $(bytes $2/volume logstart) -l $(bytes $2/volume logblocks) $2/volume; mount -o loop $2/volume $1"#;

/// A cluster whose only worker has made its scratch folder `$1` by `mount`, in a namespace of its own.
fn with_disk(mount: &str, flags: &str) -> Option<(Cluster, Background)> {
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
