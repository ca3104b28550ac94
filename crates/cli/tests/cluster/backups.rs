//! `backup` of a running cluster, and `restore` into an empty one.

use crate::damage::{CONTENT, Spot};
use crate::driving::Background;
use crate::harness::*;
use serde_json::Value;
use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;
use tablestack_wire::backup::{BackupRefusal, CloseForRestore};

const MIB: usize = 1 << 20;
const TINY: [&str; 3] = ["--stores=1", "--partitions=2", "--workers=0"];

impl Cluster {
    /// Into the folder `backup` beside the cluster's own files.
    #[track_caller]
    pub fn take_backup(&self) -> Value {
        self.run(&["backup", &self.path("backup"), "--json"]).ok().json()
    }

    pub fn restore_from(&self, origin: &Cluster) -> Outcome {
        self.run(&["restore", &origin.path("backup")])
    }
}

fn with_files(flags: &[&str]) -> Cluster {
    let cluster = Cluster::start(flags);
    cluster.put("/small", &noise(1, 3000));
    cluster.put("/large", &noise(2, 3 * MIB + 5));
    cluster
}

#[track_caller]
fn assert_has_files(cluster: &Cluster) {
    assert!(cluster.get("/small") == noise(1, 3000) && cluster.get("/large") == noise(2, 3 * MIB + 5));
}

fn size_of(folder: &str) -> usize {
    files_under(Path::new(folder)).iter().map(|file| file.metadata().unwrap().len() as usize).sum()
}

#[test]
fn a_running_job_goes_on_to_the_right_digest_in_a_cluster_of_another_shape() {
    let old = with_files(&[
        "--stores=2",
        "--holders=2",
        "--workers=1",
        "--slots=4",
        "--evict-above=1M",
        "--checkpoint-after=64K",
    ]);
    let job = old.run(&["generate", "night", "--tasks=1500", "--seed=1"]).ok().stdout;
    fs::write(old.path("night.jsonl"), &job).unwrap();
    old.run(&["submit", &old.path("night.jsonl"), "--name=night"]).ok();
    eventually("some tasks are done", || old.done("night") > Some(20));
    old.take_backup();
    assert_eq!(old.report("night").unwrap()["state"], "running");
    old.kill_all();

    let new = Cluster::start(&["--stores=4", "--slots=512"]);
    new.restore_from(&old).ok();
    new.run(&["status"]).ok();
    // Every replica and every copy was restored, and none is lost in a crash.
    new.kill(&["store-2", "store-3", "store-4"]);
    new.wipe("store-1");
    new.heal();
    new.run(&["job", "wait", "night"]).ok();
    new.run(&["verify", &old.path("night.jsonl"), "--name=night", "--allow-reruns"]).ok();
    assert_has_files(&new);
}

#[test]
fn a_later_backup_writes_only_what_is_new_or_damaged_and_drops_what_is_deleted() {
    let cluster = with_files(&TINY);
    let written = || cluster.take_backup()["written_bytes"].as_u64().unwrap() as usize;
    assert!(written() > 3 * MIB);
    assert!(written() < MIB / 8);
    cluster.put("/more", &noise(3, 8 * MIB));
    assert!((8 * MIB..9 * MIB).contains(&written()));
    cluster.run(&["fs", "rm", "/more"]).ok();
    eventually("the room is back", || written() < MIB && size_of(&cluster.path("backup")) < 4 * MIB);

    let files = files_under(Path::new(&cluster.path("backup")));
    flip(files.iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap());
    assert!((MIB..2 * MIB).contains(&written()));
    let new = Cluster::start(&TINY);
    new.restore_from(&cluster).ok();
    assert_has_files(&new);
    new.run(&["fs", "stat", "/more"]).fails(1, "");
}

#[test]
fn backups_that_break_off_do_not_pile_up_in_their_folder() {
    let cluster = with_files(&TINY);
    cluster.take_backup();
    cluster.put("/more", &noise(3, 8 * MIB));
    let folder = cluster.path("backup");
    let sizes = [(); 3].map(|()| {
        // Writes beyond this limit on a file's size fail, as on a full disk.
        let script = r#"trap '' XFSZ; ulimit -f 4096; exec "$0" backup "$1" --cluster "$2" --timeout 120"#;
        let arguments =
            ["-c", script, env!("CARGO_BIN_EXE_tablestack"), &folder, &cluster.path("access.toml")];
        Outcome::of(Command::new("sh").args(arguments), &[]).fails(1, "cannot use");
        size_of(&folder)
    });
    assert!(sizes[2] < sizes[0] + MIB, "{sizes:?}");
    cluster.run(&["restore", &folder, "--check"]).ok();
}

fn flip(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_backup_with_any_file_damaged_or_missing_is_refused_before_anything_changes() {
    let (old, new) = (with_files(&TINY), Cluster::start(&TINY));
    old.take_backup();
    for file in files_under(Path::new(&old.path("backup"))).into_iter().filter(|it| !it.ends_with("lock")) {
        let whole = fs::read(&file).unwrap();
        flip(&file);
        new.restore_from(&old).fails(1, "the backup is damaged");
        fs::write(&file, &whole[..whole.len() - 1]).unwrap();
        new.run(&["restore", &old.path("backup"), "--check"]).fails(1, "the backup is damaged");
        fs::remove_file(&file).unwrap();
        new.restore_from(&old)
            .fails(1, if file.ends_with("manifest") { "no finished backup" } else { "is missing" });
        fs::write(&file, whole).unwrap();
    }
    assert_eq!(new.run(&["fs", "ls", "/", "--json"]).ok().text().matches("small").count(), 0);
    new.restore_from(&old).ok();
    assert_has_files(&new);
}

#[test]
fn only_an_admin_may_and_nothing_is_written_over() {
    let (old, used) = (with_files(&TINY), Cluster::start(&TINY));
    let folder = old.path("backup");
    old.run(&["backup", &folder, "--cluster", &old.path("observer.toml")]).fails(1, "may not take a backup");
    assert!(!Path::new(&folder).exists());
    old.run(&["backup", &old.path("logs")]).fails(1, "choose an empty folder");
    old.take_backup();
    used.run(&["backup", &folder]).fails(1, "another cluster");
    used.run(&["restore", &folder, "--cluster", &used.path("worker.toml")]).fails(1, "may not restore");

    used.put("/mine", b"kept");
    used.restore_from(&old).fails(1, "is not empty");
    assert_eq!(used.get("/mine"), b"kept");
    let other = Cluster::start(&["--stores=1", "--partitions=3", "--workers=0"]);
    other.restore_from(&old).fails(1, "--partitions 2");
    other.put("/still-serves", b"");
}

#[test]
fn a_restore_that_breaks_off_leaves_the_cluster_closed_and_can_be_run_again() {
    let (old, new) = (with_files(&TINY), Cluster::start(&["--partitions=2", "--workers=0"]));
    old.take_backup();
    // A file where the store wants a folder.
    let obstacle = new.node("store-2").data.join("restore");
    fs::write(&obstacle, "").unwrap();
    new.restore_from(&old).fails(1, "store-2 cannot take its replicas");
    fs::remove_file(obstacle).unwrap();
    new.kill_all();
    new.up_with(&[]).ok();
    eventually("status says why", || new.run(&["status"]).stderr.contains("until its restore has finished"));
    new.run(&["fs", "mkdir", "/early", "--timeout=1"]).fails(3, "");
    new.restore_from(&old).ok();
    assert_has_files(&new);
}

#[test]
fn with_the_same_credentials_and_addresses_no_old_client_gets_in_and_no_revocation_is_undone() {
    let cluster = with_files(&TINY);
    cluster.run(&["credentials", "revoke", "observer"]).ok();
    cluster.take_backup();
    // Only the backup knows of that one, and only the administrator's list knows of this one.
    fs::remove_file(cluster.path("revoked")).unwrap();
    cluster.run(&["credentials", "revoke", "worker"]).ok();
    cluster.with_client(async |old_client| {
        cluster.wipe("store-1");
        fs::rename(cluster.path("revoked"), cluster.path("list")).unwrap();
        for file in ["store-1.bootstrapped", "store-1.revocations"] {
            fs::remove_file(cluster.path(file)).unwrap();
        }
        let (config, data) = (cluster.path("store.toml"), cluster.path("store-1"));
        let store = [
            "store",
            "--config",
            &config,
            "--node=1",
            "--data",
            &data,
            "--replica-threads=1",
            "--disk-reserve=16M",
        ];
        cluster.run(&[&store[..], &["--bootstrap"]].concat()).ok();
        let _store = Background::start(cluster.command(&store).stderr(Stdio::null()));
        cluster.await_health();
        fs::rename(cluster.path("list"), cluster.path("revoked")).unwrap();
        cluster.restore_from(&cluster).ok();

        assert_has_files(&cluster);
        for file in ["observer.toml", "worker.toml"] {
            let outcome = cluster.run(&["fs", "get", "/small", "-", "--cluster", &cluster.path(file)]);
            assert!(outcome.stderr.contains("has been revoked"), "{outcome:?}");
        }
        let (old_client, map) =
            (old_client.with_timeout(Duration::from_secs(2)), tablestack_wire::PartitionId::MAP);
        assert!(old_client.read(map, tablestack_wire::cluster::GetMap).await.is_err());
        Ok(())
    });
}

#[test]
fn a_stores_folder_that_goes_back_without_the_holders_gives_errors_and_no_wrong_bytes() {
    let cluster = with_files(&["--stores=1", "--partitions=1", "--workers=0", "--holders=1"]);
    let (folder, copy) = (cluster.path("store-1"), cluster.path("copy"));
    cluster.put("/deleted", &noise(3, MIB));
    cluster.down().ok();
    Outcome::of(Command::new("cp").args(["-a", &folder, &copy]), &[]).ok();
    cluster.heal();
    cluster.run(&["fs", "rm", "/deleted"]).ok();
    eventually("its bytes are freed", || size_of(&cluster.path("holder-1/volumes")) < 4 * MIB);
    cluster.put("/undone", &noise(4, MIB));
    cluster.down().ok();
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(copy, folder).unwrap();
    cluster.up_with(&[]).ok();

    // This file gets the numbers that the undone one had.
    cluster.put("/new", &noise(5, MIB));
    assert!(cluster.get("/new") == noise(5, MIB));
    assert_has_files(&cluster);
    assert!(cluster.run(&["fs", "get", "/deleted", "-"]).fails(1, "damaged or missing").stdout.is_empty());
}

#[test]
fn bytes_that_the_cluster_has_lost_are_reported_and_keep_nothing_else_out_of_a_backup() {
    let (old, new) = (with_files(&TINY), Cluster::start(&TINY));
    for (path, bytes) in [("/lost-small", noise(3, 3000)), ("/lost-large", noise(4, MIB))] {
        old.put(path, &bytes);
        assert!(Spot::find(&old, "store-1", CONTENT, &bytes[..64]).damage());
    }
    old.run(&["backup", &old.path("backup")]).fails(1, "lacks 2 pieces");
    new.run(&["restore", &old.path("backup")]).fails(0, "lacks 2 pieces");
    assert_has_files(&new);
    for path in ["/lost-small", "/lost-large"] {
        assert!(new.run(&["fs", "get", path, "-"]).fails(1, "damaged or missing").stdout.is_empty());
    }
}

#[test]
fn a_later_backup_keeps_the_last_copy_of_what_the_cluster_has_lost() {
    let flags = ["--stores=1", "--partitions=1", "--workers=0"];
    let (old, new) = (with_files(&flags), Cluster::start(&flags));
    old.put("/more", &noise(3, 8 * MIB));
    old.take_backup();
    old.run(&["fs", "rm", "/more"]).ok();
    eventually("most of the pack is unused", || old.take_backup()["bytes"].as_u64().unwrap() < 4 << 20);
    assert!(size_of(&old.path("backup")) > 11 * MIB);
    for bytes in [noise(1, 3000), noise(2, 3 * MIB + 5)] {
        assert!(Spot::find(&old, "store-1", CONTENT, &bytes[..64]).damage());
    }
    assert_eq!(old.take_backup()["lost_values"], 0);
    assert!(size_of(&old.path("backup")) < 4 * MIB);
    new.restore_from(&old).ok();
    assert_has_files(&new);
}

#[test]
fn a_restore_that_was_overtaken_closes_no_partition_of_the_restored_cluster() {
    let (old, new) = (Cluster::start(&TINY), Cluster::start(&TINY));
    old.take_backup();
    new.restore_from(&old).ok();
    new.with_client(async |client| {
        for &partition in client.map().partitions.keys() {
            assert!(
                client
                    .call(partition, CloseForRestore::Close(u64::MAX))
                    .await
                    .unwrap_err()
                    .is(BackupRefusal::NotNew)
            );
        }
        Ok(())
    });
    new.put("/still-serves", b"");
}
