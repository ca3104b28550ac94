//! No command destroys or exposes a local file that is not its own, or vouches for one that is not on the disk.

use crate::harness::*;
use rustix::process::Signal;
use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::Command;

const SMALL: [&str; 4] = ["--stores=1", "--workers=0", "--partitions=1", "--disk-reserve=16M"];

/// Runs its arguments under a seccomp filter, by which every `fsync` fails with `EIO`.
const WITHOUT_FSYNC: &str = r#"
import ctypes, os, platform, struct, sys
fsync = {"x86_64": 74, "aarch64": 82}[platform.machine()]
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, fsync), (6, 0, 0, 0x50005), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl, word = ctypes.CDLL(None).prctl, ctypes.c_ulong
assert prctl(38, word(1), word(0), word(0), word(0)) == 0
assert prctl(22, word(2), struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
"#;

impl Cluster {
    /// Runs a script in the cluster's folder, with the binary as `$T`.
    fn script(&self, script: &str) -> Outcome {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(self.path("")).env("WITHOUT_FSYNC", WITHOUT_FSYNC);
        shell.env("T", env!("CARGO_BIN_EXE_tablestack")).env("TABLESTACK_CLUSTER", self.path("access.toml"));
        Outcome::of(&mut shell, b"")
    }

    fn init_in(&self, folder: &str) -> Outcome {
        self.run(&["init", "--dir", &self.path(folder), "--store=somewhere:1"])
    }

    fn local(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }
}

#[test]
fn no_file_of_another_cluster_is_replaced_by_a_new_ones() {
    let cluster = Cluster::unstarted();
    cluster.init_in("other").ok();
    for file in
        ["authority.toml", "authority.issued", "worker.toml", "observer.toml", "store.toml", "access.toml"]
    {
        fs::copy(cluster.path(&format!("other/{file}")), cluster.path(file)).unwrap();
        cluster.up_with(&SMALL).fails(2, file);
        cluster.init_in("").fails(2, file);
        assert_eq!(cluster.local(file), cluster.local(&format!("other/{file}")));
        fs::remove_file(cluster.path(file)).unwrap();
    }
    cluster.up_with(&SMALL).ok();
}

#[test]
fn the_note_of_an_interrupted_bootstrap_stands_for_no_data_and_no_other_cluster() {
    let cluster = Cluster::unstarted();
    cluster.up_with(&["--stores=1", "--replicas=3"]).fails(2, "need as many stores");
    assert_eq!(fs::read_dir(cluster.path("")).unwrap().count(), 0);
    cluster.up_with(&SMALL).ok();
    cluster.put("/precious", b"saved");
    let interrupt = || {
        cluster.down().ok();
        cluster.script("mv shape.json bootstrap.json; rm nodes.json").ok();
    };
    interrupt();
    cluster.up_with(&SMALL).ok();
    assert_eq!(cluster.get("/precious"), b"saved");

    interrupt();
    cluster.init_in("other").ok();
    cluster.script("mv authority.toml own; cp other/authority.toml .; rm -r store-1/*").ok();
    cluster.up_with(&SMALL).fails(2, "did not make");
    cluster.script("cmp other/authority.toml authority.toml; mv own authority.toml").ok();
    let said = cluster.up_with(&["--stores=2", "--workers=0", "--partitions=1", "--disk-reserve=16M"]);
    assert!(said.ok().stderr.contains("is up: 2 stores"));
}

#[test]
fn up_fails_if_the_stores_refuse_to_start() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    cluster.down().ok();
    let swap = "mv store-1 x; mv store-2 store-1; mv x store-2";
    cluster.script(swap).ok();
    cluster.up_with(&[]).fails(1, "belongs to store");
    cluster.script(swap).ok();
    cluster.heal();
}

#[test]
fn up_does_not_take_a_deleted_clusters_worker_for_its_own() {
    let cluster = Cluster::start(&["--stores=1", "--workers=1", "--partitions=1"]);
    let orphan = cluster.node("worker-1").process();
    cluster.pause("worker-1");
    cluster.kill(&["store-1"]);
    cluster.script("rm -r ./*").ok();
    let refused = cluster.up_with(&SMALL);
    orphan.signal(Signal::KILL);
    refused.fails(2, "still run");
    cluster.up_with(&SMALL).ok();
}

#[test]
fn a_key_is_never_written_into_a_file_that_was_there() {
    let cluster = Cluster::unstarted();
    let plant = "touch loot; chmod 644 loot; ln loot authority.toml.draft; ln -s loot access.toml.draft";
    cluster.script(plant).ok();
    cluster.init_in("").ok();
    assert_eq!(cluster.local("loot"), "");
    for file in ["authority.toml", "access.toml"] {
        assert_eq!(fs::symlink_metadata(cluster.path(file)).unwrap().mode(), 0o100600);
        assert!(cluster.local(file).contains("PRIVATE KEY"));
    }
}

#[test]
fn a_fetched_file_keeps_its_targets_mode_and_replaces_no_link() {
    let cluster = Cluster::start(&SMALL);
    cluster.put("/data", b"new\n");
    for mode in [0o600, 0o640, 0o755] {
        fs::write(cluster.path("target"), "old").unwrap();
        fs::set_permissions(cluster.path("target"), Permissions::from_mode(mode)).unwrap();
        cluster.script("umask 022; $T fs get /data target").ok();
        assert_eq!(fs::metadata(cluster.path("target")).unwrap().mode() & 0o777, mode);
        assert_eq!(cluster.local("target"), "new\n");
    }
    symlink("made", cluster.path("dangling")).unwrap();
    cluster.script("umask 027; $T fs get /data dangling; [ -L dangling ]; [ $(stat -c %a made) = 640 ]").ok();

    // A link of our own stands for `/dev/stdout`, which a failure would otherwise replace.
    symlink("/proc/self/fd/1", cluster.path("stdout")).unwrap();
    cluster.script("{ echo first; $T fs get /data stdout; $T fs get /data stdout; echo last; } > all").ok();
    cluster.script("$T fs get /data /proc/self/fd/3 3>> all; [ -L stdout ]").ok();
    assert_eq!(cluster.local("all"), "first\nnew\nnew\nlast\nnew\n");
}

#[test]
fn a_get_to_any_descriptor_moves_its_callers_offset() {
    let cluster = Cluster::start(&SMALL);
    cluster.put("/data", b"new\n");
    cluster.script("{ echo first >&3; $T fs get /data /dev/fd/3; echo last >&3; } 3> all").ok();
    assert_eq!(cluster.local("all"), "first\nnew\nlast\n");
}

#[test]
fn a_stream_that_is_open_the_wrong_way_is_an_error() {
    let cluster = Cluster::start(&SMALL);
    cluster.put("/data", b"kept");
    cluster.run(&["mail", "send", "box", "letter"]).ok();
    for command in [
        "mail receive box 1< /dev/null",
        "fs put --force - /data 0> in",
        "mail send box - 0> in",
        "sql 0> in",
    ] {
        cluster.script(&format!("$T {command}")).fails(1, "Bad file descriptor");
    }
    assert_eq!(cluster.run(&["fs", "get", "/data", "-"]).ok().text(), "kept");
    assert_eq!(cluster.run(&["mail", "receive", "box"]).ok().text(), "letter\n");
}

#[test]
fn what_cannot_be_synced_is_neither_reported_as_fetched_nor_consumed() {
    let cluster = Cluster::start(&SMALL);
    cluster.put("/data", b"new");
    cluster.run(&["mail", "send", "box", "letter"]).ok();
    fs::write(cluster.path("target"), "old").unwrap();
    for command in ["fs get /data target", "fs get /data - > out", "mail receive box > mail"] {
        cluster.script(&format!("python3 -c \"$WITHOUT_FSYNC\" $T {command}")).fails(1, "Input/output error");
    }
    assert_eq!(cluster.local("target"), "old");
    cluster.script("$T mail receive box > mail; $T fs get /data /dev/null").ok();
    assert_eq!(cluster.local("mail"), "letter\n");
}

#[test]
fn no_command_takes_a_url_for_a_local_path() {
    let cluster = Cluster::start(&SMALL);
    cluster.script("echo x | $T fs put - /x; mkdir empty").ok();
    for words in [
        "backup URL",
        "restore URL",
        "fs get /x URL",
        "fs get --recursive / URL",
        "fs put URL /y",
        "run URL",
        "exec --each URL true",
        "up --dir URL",
        "init --dir URL",
        "holder --data URL",
        "worker --scratch URL",
        "mount URL",
        "slurm-commands URL",
        "status --cluster URL",
    ] {
        for url in ["s3://bucket/x", "s3:/bucket/x", "file:///x", "simplecache::gs://bucket"] {
            // These take it, which scripts/test-outside tests.
            if url.starts_with("s3://") && ["backup", "restore", "fs"].iter().any(|it| words.starts_with(it))
            {
                continue;
            }
            let script = format!("cd empty; $T {}", words.replace("URL", url));
            cluster.script(&script).fails(2, &format!("{url} is a URL"));
        }
    }
    let local = "cd empty; ls -A; $T fs get -r / ./s3://bucket; $T fs get /x 12:30; cat s3:/bucket/x 12:30";
    assert_eq!(cluster.script(local).ok().text(), "x\nx\n");
}
