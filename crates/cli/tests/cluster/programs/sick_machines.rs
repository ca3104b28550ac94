//! A worker's real examination of its machine: a scratch disk that hangs or fails, and a lack of process ids.

use super::scratch::with_disk;
use super::{query, script};
use crate::driving::Background;
use crate::harness::{Cluster, Outcome, eventually, report_untested};
use serde_json::json;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

const EXT4: &str = "truncate -s 100M $2/image; mkfs.ext4 -q $2/image; mount -o loop $2/image $1";

/// Returns the id of the job's program, once that has begun. It does its `work` when the test [says so](go).
fn begin(cluster: &Cluster, job: &str, work: &str) -> String {
    let (began, go) = (cluster.path(&format!("gates/{job}")), cluster.path("gates/go"));
    fs::create_dir_all(cluster.path("gates")).unwrap();
    // It starts no process while it waits.
    let text = format!("echo $$ > {began}; until [ -e {go} ]; do :; done; {work}");
    cluster
        .with_job("submit", job, [script("it", &text, json!({"outputs": {"out": format!("/{job}")}}))])
        .ok();
    let id = || fs::read_to_string(&began).unwrap_or_default();
    eventually("the program has begun", || id().ends_with('\n'));
    id().trim().into()
}

fn go(cluster: &Cluster) {
    fs::write(cluster.path("gates/go"), "").unwrap();
}

fn start_sound(cluster: &Cluster) -> Background {
    let worker = cluster.start_worker(&["--name=sound"]);
    let states = || query(cluster, "select state from workers where node = 'sound'");
    eventually("the sound worker has come", || states() == json!([{"state": "active"}]));
    worker
}

/// The job has no retries.
#[track_caller]
fn assert_done_on_sound(cluster: &Cluster, job: &str) {
    eventually("the job ends", || cluster.report(job).unwrap()["state"] != "running");
    let attempts = query(cluster, &format!("select worker, error from attempts where job = '{job}'"));
    let task = cluster.explain(job, "it");
    assert!(task["state"] == "done" && attempts.to_string().contains("sound/"), "{attempts}");
    assert_eq!(cluster.get(&format!("/{job}")), b"result\n");
}

#[track_caller]
fn assert_machine_is_blamed(cluster: &Cluster, why: &str) {
    let errors = query(cluster, "select error from attempts where outcome = 'failed'").to_string();
    assert!(errors.contains(why), "{errors}");
}

fn in_mounts_of(worker: &Background) -> Command {
    let mut command = Command::new("nsenter");
    command.args(["--mount", "--target", &worker.0.id().to_string()]);
    command
}

/// A file system takes no write until this is dropped, or the test's process ends in any way.
struct Frost(Child);

impl Frost {
    fn on(worker: &Background, folder: &str) -> Frost {
        let mut command = in_mounts_of(worker);
        let text = "trap '' INT TERM HUP; fsfreeze -f $0 && echo frozen; read _; fsfreeze -u $0";
        let piped = command.args(["sh", "-c", text, folder]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut frost = Frost(piped.spawn().unwrap());
        assert_eq!(BufReader::new(frost.0.stdout.take().unwrap()).lines().next().unwrap().unwrap(), "frozen");
        frost
    }
}

impl Drop for Frost {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.0.wait();
    }
}

#[test]
fn beside_a_hung_disk_a_job_ends_and_another_can_be_cancelled() {
    let Some((cluster, sick)) = with_disk(EXT4, "--slots=2") else { return };
    let programs = ["kept", "cancelled"].map(|job| begin(&cluster, job, "echo result > out"));
    let _sound = start_sound(&cluster);
    let _frost = Frost::on(&sick, &cluster.path("scratch"));
    go(&cluster);
    let waits_for_disk = |id| fs::read_to_string(format!("/proc/{id}/stat")).unwrap().contains(") D ");
    eventually("the programs wait for the disk", || programs.iter().all(waits_for_disk));

    let mut cancel =
        Background::start(cluster.command(&["job", "cancel", "cancelled"]).stdout(Stdio::null()));
    assert_done_on_sound(&cluster, "kept");
    eventually("the cancellation returns", || cancel.0.try_wait().unwrap().is_some());
    assert!(cancel.0.wait().unwrap().success());
    assert_eq!(cluster.report("cancelled").unwrap()["state"], "cancelled");
}

#[test]
fn a_program_whose_disk_begins_to_fail_is_not_blamed() {
    let Some((cluster, sick)) = with_disk(EXT4, "--slots=1") else { return };
    begin(&cluster, "job", "echo result > out");
    let _sound = start_sound(&cluster);
    Outcome::of(in_mounts_of(&sick).args(["mount", "-o", "remount,abort", &cluster.path("scratch")]), &[])
        .ok();
    go(&cluster);
    assert_done_on_sound(&cluster, "job");
    assert_machine_is_blamed(&cluster, "its worker cannot write in");
}

/// Root's processes have no limit. This user can still use root's files.
fn as_nobody(program: &str) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--reuid=65534", "--regid=65534", "--clear-groups"]);
    command.args(["--inh-caps=+dac_override", "--ambient-caps=+dac_override", program]);
    command
}

#[test]
fn a_program_whose_machine_runs_out_of_process_ids_is_not_blamed() {
    if !rustix::process::geteuid().is_root() {
        return report_untested("root");
    }
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=1"]);
    fs::create_dir(cluster.path("scratch")).unwrap();
    let mut command = as_nobody(env!("CARGO_BIN_EXE_tablestack"));
    command.args(["worker", "--slots=1", "--trust-programs", "--scratch", &cluster.path("scratch")]);
    let sick = Background::start(command.env("TABLESTACK_CLUSTER", cluster.path("worker.toml")));
    // Without the shell's complaint, only the examination can tell.
    let program = begin(&cluster, "job", "exec 2>&-; echo result | cat > out");
    let _sound = start_sound(&cluster);
    for id in [program, sick.0.id().to_string()] {
        Outcome::of(as_nobody("prlimit").args(["--nproc=1", "--pid", &id]), &[]).ok();
    }
    go(&cluster);
    assert_done_on_sound(&cluster, "job");
    assert_machine_is_blamed(&cluster, "out of process ids");
}
