//! `tablestack mount`, with real tools.
//!
//! Any process that this one starts would close, and so save, the files that this one has open. So all
//! that opens files runs in a process of its own: a shell, or a scenario of `scenarios.py`.

mod appending;
mod comparing;
mod dates;
mod inheriting;
mod locking;
mod logs;
mod ordering;
mod reading;
mod saving;
mod sharing;
mod standing;
mod tasks;
mod teams;
mod tools;

use crate::driving::Background;
use crate::harness::{Cluster, Outcome, STORES, eventually, noise, report_untested};
use crate::programs::pipeline;
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

const SCENARIOS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mount/scenarios.py");

/// It is unmounted when dropped.
struct Mount {
    folder: String,
    process: Child,
}

impl Mount {
    /// `None` where this user may not use FUSE, once it has checked that the command says so.
    fn new(cluster: &Cluster, name: &str, flags: &[&str]) -> Option<Mount> {
        Mount::under(&[], cluster, name, flags)
    }

    /// Has the command `wrapper` start the mount.
    fn under(wrapper: &[&str], cluster: &Cluster, name: &str, flags: &[&str]) -> Option<Mount> {
        let folder = cluster.path(name);
        fs::create_dir_all(&folder).unwrap();
        let arguments = [&["mount", &folder], flags].concat();
        if File::options().read(true).write(true).open("/dev/fuse").is_err() {
            cluster.run(&arguments).fails(1, "takes /dev/fuse");
            report_untested("to open /dev/fuse");
            return None;
        }
        let log = File::create(format!("{folder}.log")).unwrap();
        // Refused drafts outlive the mount, and are to go with the cluster's folder.
        let mut command = cluster.command(&arguments);
        if let [program, flags @ ..] = wrapper {
            let plain = std::mem::replace(&mut command, Command::new(program));
            command.args(flags).arg(plain.get_program()).args(plain.get_args());
            command.env("TABLESTACK_CLUSTER", cluster.path("access.toml"));
        }
        let process = command.env("TMPDIR", cluster.path("")).stderr(log).spawn();
        let mut mount = Mount { folder, process: process.unwrap() };
        eventually("it is mounted", || {
            assert!(mount.process.try_wait().unwrap().is_none(), "the mount has failed");
            mount.is_mounted()
        });
        Some(mount)
    }

    /// As if on two machines.
    fn pair(cluster: &Cluster) -> Option<[Mount; 2]> {
        Some([Mount::new(cluster, "here", &[])?, Mount::new(cluster, "there", &["--cache=4"])?])
    }

    fn is_mounted(&self) -> bool {
        fs::read_to_string("/proc/self/mounts").unwrap().contains(&format!(" {} ", self.folder))
    }

    fn shell(&self, script: &str) -> Outcome {
        let script = format!("set -euo pipefail; cd {}; {script}", self.folder);
        Outcome::of(Command::new("bash").args(["-c", &script]).env("LC_ALL", "C"), b"")
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        let _ = Command::new("fusermount3").args(["-uqz", &self.folder]).status();
    }
}

fn scenario(name: &str, [here, there]: &[Mount; 2]) -> Command {
    let mut command = Command::new("python3");
    command.args([SCENARIOS, name, &here.folder, &there.folder]);
    command
}

#[track_caller]
fn play(name: &str) {
    let cluster = Cluster::start(&["--workers=0"]);
    let Some(mounts) = Mount::pair(&cluster) else { return };
    Outcome::of(&mut scenario(name, &mounts), b"").ok();
}

#[test]
fn random_changes_have_the_same_effect_as_on_a_local_disk() {
    play("random_changes");
}

#[test]
fn names_and_times_behave() {
    play("names_and_times");
}

#[test]
fn a_directory_is_listed_as_it_is_when_it_is_read_and_not_when_it_was_opened() {
    play("open_directories");
}

#[test]
fn a_file_that_is_moved_onto_itself_is_still_saved() {
    play("move_onto_itself");
}

#[test]
fn what_was_moved_out_of_a_removed_directory_is_not_said_to_be_missing() {
    play("former_parent_removed");
}

/// Otherwise nothing that was saved through a mount could be read while partition 1 is down.
#[test]
fn directories_at_the_top_are_made_on_all_partitions() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=3"]);
    let Some(mount) = Mount::new(&cluster, "here", &[]) else { return };
    mount.shell("for n in $(seq 20); do mkdir d$n; touch d$n/file; done").ok();
    let makers = "select count(distinct inode >> 48) from directories where path <> '/'";
    assert_eq!(cluster.session().query(makers), "3");
}

#[test]
fn what_a_move_has_buried_is_within_reach() {
    play("buried");
}

#[test]
fn what_is_not_supported_has_its_errno() {
    play("unsupported");
}

#[test]
fn writers_on_two_machines_never_undo_each_other_unawares() {
    play("two_writers");
}

#[test]
fn removing_a_directory_never_takes_a_saved_file_with_it() {
    play("racing_removal");
}

#[test]
fn samtools_answers_an_indexed_region_query() {
    let cluster = Cluster::start(&[]);
    let Some([here, there]) = Mount::pair(&cluster) else { return };
    pipeline::submit(&cluster);
    cluster.run(&["job", "wait", "align"]).ok();
    let region = |mount: &Mount, bam: &str| {
        mount.shell(&format!("samtools view {bam} chr2:150000-160000 | sort")).ok().text()
    };
    let expected = region(&here, &cluster.path("data/serial.bam"));
    assert!(expected.lines().count() > 100);
    assert_eq!(region(&here, "align/aligned.bam"), expected);

    let in_place =
        "minimap2 -ax sr reference.fa reads.fq | samtools sort -m 1M -o own.bam; samtools index own.bam";
    here.shell(&format!("cd align; {in_place}")).ok();
    assert_eq!(region(&there, "align/own.bam"), expected);
}

#[test]
fn a_program_sees_a_mount_that_is_newer_than_its_keeper() {
    let cluster = Cluster::start(&["--workers=1", "--slots=1"]);
    cluster.run(&["exec", "--output=out=/made", "--", "sh", "-c", "touch out"]).ok();
    let Some(mount) = Mount::new(&cluster, "here", &[]) else { return };
    cluster.run(&["exec", "--", "sh", "-c", &format!("cat {}/made", mount.folder)]).ok();
}

#[test]
fn common_tools_work_unchanged() {
    let cluster = Cluster::start(&["--workers=0"]);
    let Some([mut here, there]) = Mount::pair(&cluster) else { return };
    let large = noise(1, (20 << 20) + 7);
    fs::write(cluster.path("large"), &large).unwrap();
    here.shell(concat!(
        "cp -p ../large .; cp -rp ",
        env!("CARGO_MANIFEST_DIR"),
        "/src tree; tar cf tree.tar tree; mkdir again; tar xf tree.tar -C again --no-same-owner;",
        "seq 5 > list; seq 6 7 >> list; sed -i s/3/three/ list; sort -r -o list list;",
        "printf '#!/bin/sh\necho ran' > tool; chmod +x tool; mkdir many; touch many/{1..300}"
    ))
    .ok();
    assert!(cluster.get("/large") == large);
    let seen = there.shell(
        "cmp large ../large; diff -r tree again/tree; echo $(cat list) $(./tool) $(find many -type f | wc -l)
         [ $(stat -c %Y large) = $(stat -c %Y ../large) ]; rm -r tree again many; ls -A",
    );
    assert_eq!(seen.ok().text(), "three 7 6 5 4 2 1 ran 300\nlarge\nlist\ntool\ntree.tar\n");

    let Some(read_only) = Mount::new(&cluster, "read-only", &["--read-only"]) else { return };
    read_only.shell("cat list; touch list").fails(1, "Read-only file system");
    kill_process(Pid::from_child(&here.process), Signal::TERM).unwrap();
    assert!(here.process.wait().unwrap().success() && !here.is_mounted());
}

#[test]
fn what_was_closed_or_synced_survives_the_death_of_the_mount_and_of_every_store() {
    let cluster = Cluster::start(&["--workers=0"]);
    let Some(mut mounts) = Mount::pair(&cluster) else { return };
    let mut writer = scenario("write_until_killed", &mounts);
    let mut writer = Background::start(writer.stdout(Stdio::piped()).stderr(Stdio::null()));
    let mut confirmed = BufReader::new(writer.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    for store in STORES {
        assert!(confirmed.nth(20).is_some(), "a store's death was not hidden");
        cluster.kill(&[store]);
        assert!(confirmed.nth(20).is_some(), "a store's death was not hidden");
        cluster.heal();
    }
    assert!(writer.0.try_wait().unwrap().is_none(), "a store's death was not hidden");
    let before_the_end = confirmed.next().unwrap();
    cluster.kill_all();
    mounts[0].process.kill().unwrap();
    let last = confirmed.last().unwrap_or(before_the_end);
    writer.0.wait().unwrap();
    cluster.heal();
    Outcome::of(scenario("check_written", &mounts).arg(last), b"").ok();
}

#[test]
fn close_fails_if_the_file_cannot_be_saved() {
    let cluster = Cluster::start(&["--workers=0"]);
    let Some(mount) = Mount::new(&cluster, "here", &["--timeout=5"]) else { return };
    let pids = STORES.map(|store| cluster.node(store).pid.unwrap().to_string()).join(" ");
    mount
        .shell(&format!(
            "(echo one; until [ -s file ]; do sleep 0.1; done; kill -9 {pids}) | dd of=file bs=1"
        ))
        .fails(1, "closing output file 'file': Input/output error");
}
