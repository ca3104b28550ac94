//! Tasks that write through a mount. See `tasks.py`.

use super::Mount;
use super::sharing::play_on;
use crate::driving::Background;
use crate::harness::{Cluster, Outcome, eventually, report_untested};
use std::fs;
use std::process::Command;

#[track_caller]
fn play(name: &str) {
    play_on(Cluster::start(&["--workers=1", "--partitions=2"]), "tasks.py", name, &["--timeout=2"]);
}

#[test]
fn a_task_is_not_done_before_its_save_has_landed() {
    play("save_in_an_outage");
}

#[test]
fn a_task_whose_save_is_refused_at_its_exit_runs_again() {
    play("refused_at_exit");
}

#[test]
fn a_temporary_output_cannot_be_opened_for_writing_until_it_is_moved() {
    play("temporary_output");
}

#[test]
fn a_task_is_not_done_before_its_mapped_pages_are_saved() {
    play("mapped");
}

#[test]
fn a_task_that_ignores_a_refused_save_runs_again() {
    play("refusal_ignored");
}

#[test]
fn a_task_whose_mount_dies_runs_again_and_others_go_on() {
    play("mount_dies");
}

#[test]
fn a_task_is_done_though_its_mount_was_told_to_stop() {
    play("mount_ends");
}

#[test]
fn an_attempt_that_outlives_its_lease_leaves_no_trace_in_its_reruns_files() {
    if !rustix::process::geteuid().is_root() {
        return report_untested("root");
    }
    play("lost_attempt");
}

#[test]
fn a_slurm_job_empties_an_output_that_only_looks_empty() {
    play("output_that_looks_empty");
}

#[test]
fn a_mount_that_cannot_identify_a_writer_refuses_it() {
    let apart = ["unshare", "--pid", "--kill-child"];
    if Outcome::of(Command::new(apart[0]).args(&apart[1..]).arg("true"), b"").code != Some(0) {
        return report_untested("PID namespaces");
    }
    let cluster = Cluster::start(&["--workers=1", "--partitions=1"]);
    let Some(mount) = Mount::under(&apart, &cluster, "here", &[]) else { return };
    cluster.run_with_input(&["fs", "put", "-", "/old"], b"kept").ok();
    for name in ["old", "new"] {
        let script = format!("echo lost > {}/{name}", mount.folder);
        let report = cluster.run(&["exec", "--", "sh", "-c", &script]).fails(1, "failed").text();
        assert!(report.contains("Input/output error"), "{report}");
    }
    // This writer has a number, but the mount's `/proc` belongs to the outer namespace.
    let namespace = format!("--pid=/proc/{}/ns/pid_for_children", mount.process.id());
    mount.shell(&format!("nsenter {namespace} sh -c 'echo lost > old'")).fails(2, "Input/output error");

    assert_eq!(mount.shell("ls; cat old").ok().text(), "old\nkept");
    assert!(fs::read_to_string(cluster.path("here.log")).unwrap().contains("cannot find it in /proc"));
}

#[test]
fn a_mount_finds_a_keeper_that_proc_hides() {
    let hide = "mount -t proc -o hidepid=ptraceable proc /proc";
    let probe = format!("{hide} && : <>/dev/fuse");
    if Outcome::of(Command::new("unshare").args(["--mount", "sh", "-c", &probe]), b"").code != Some(0) {
        return report_untested("hidepid");
    }
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    let _worker = cluster.start_worker(&["--trust-programs"]);
    let folder = cluster.path("here");
    fs::create_dir(&folder).unwrap();
    // The mount and the writer lack a right of the keeper's, so the mount sees only the writer.
    let lowly = "setpriv --bounding-set=-sys_ptrace";
    let script = format!("{hide} && exec {lowly} {} mount {folder}", env!("CARGO_BIN_EXE_tablestack"));
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", &script]).env("TABLESTACK_CLUSTER", cluster.path("access.toml"));
    let mount = Background::start(command.env("TMPDIR", cluster.path("")));
    let id = mount.0.id();
    eventually("it is mounted", || {
        fs::read_to_string(format!("/proc/{id}/mounts")).unwrap().contains(&folder)
    });

    let doomed = format!("exec 3>{folder}/file; echo lost >&3; kill -9 {id}");
    let script = format!("exec nsenter --target={id} --mount {lowly} sh -ec '{doomed}'");
    let report = cluster.run(&["exec", "--", "sh", "-c", &script]).fails(1, "failed").text();
    assert!(report.contains("a mount could not save what it wrote"), "{report}");
}
