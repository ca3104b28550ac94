//! What becomes of an open file when another machine changes it, or when a save fails. See `sharing.py`.

use super::Mount;
use crate::harness::{Cluster, Outcome, STORES, noise};
use std::fs;
use std::io::{Read, Write};
use std::process::Command;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mount");

#[track_caller]
fn play(name: &str, flags: &[&str]) -> Option<(Mount, Cluster)> {
    play_from("sharing.py", name, flags)
}

/// `flags` are for the first mount, which is returned. It goes before its cluster.
#[track_caller]
pub(super) fn play_from(script: &str, name: &str, flags: &[&str]) -> Option<(Mount, Cluster)> {
    play_on(Cluster::start(&["--workers=0", "--partitions=2"]), script, name, flags)
}

#[track_caller]
pub(super) fn play_on(
    cluster: Cluster,
    script: &str,
    name: &str,
    flags: &[&str],
) -> Option<(Mount, Cluster)> {
    let scratch = cluster.path("scratch");
    fs::create_dir(&scratch).unwrap();
    let here = Mount::new(&cluster, "here", &[&["--scratch", &scratch], flags].concat())?;
    let there = Mount::new(&cluster, "there", &[])?;
    let mut python = Command::new("python3");
    python.args(["-B", &format!("{FOLDER}/{script}"), name, &here.folder, &there.folder]);
    python.args(STORES.map(|store| cluster.node(store).pid.unwrap().to_string()));
    python
        .env("TABLESTACK", env!("CARGO_BIN_EXE_tablestack"))
        .env("TABLESTACK_CLUSTER", cluster.path("access.toml"))
        .env("OTHER_MOUNT_PID", there.process.id().to_string());
    Outcome::of(python.env("MOUNT_PID", here.process.id().to_string()), b"").ok();
    Some((here, cluster))
}

#[test]
fn a_write_whose_close_has_failed_does_not_come_back() {
    play("failed_close", &["--timeout=2"]);
}

#[test]
fn a_writer_goes_on_after_a_save_that_timed_out() {
    play("own_timeout", &["--timeout=2"]);
}

#[test]
fn an_open_file_stays_with_its_file_when_that_is_moved_or_deleted_here() {
    play("deleted_here", &[]);
}

#[test]
fn an_open_file_never_acts_on_another_that_has_taken_its_path() {
    play("path_taken_there", &[]);
}

#[test]
fn a_working_directory_never_stands_for_another_that_has_taken_its_path() {
    play("moved_directory", &[]);
}

#[test]
fn a_reader_keeps_its_version_when_a_neighbour_appends_to_another() {
    play("one_version", &[]);
}

#[test]
fn a_new_open_shows_the_last_save_whatever_is_unsaved_here() {
    play("last_save", &[]);
}

#[test]
fn a_writer_that_has_emptied_a_file_replaces_no_later_version() {
    play("redirect", &[]);
}

#[test]
fn a_mapped_page_that_cannot_be_kept_fails_every_close() {
    play("lost_page", &[]);
}

#[test]
fn a_truncation_never_loses_to_busy_appenders() {
    play("busy_rival", &[]);
}

#[test]
fn locks_hold_across_another_machines_save() {
    play("locks", &[]);
}

#[test]
fn a_time_is_refused_unless_every_tool_can_show_it() {
    let Some((_mount, cluster)) = &play("far_times", &[]) else { return };
    assert!(cluster.run(&["fs", "stat", "/file"]).ok().text().contains("9998-12-31"));
    assert!(cluster.run(&["sql", "select created_at from files"]).ok().text().contains("9998-12-31"));
}

#[test]
fn a_mount_that_runs_through_a_restore_shows_no_undone_bytes() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=1"]);
    let Some(mount) = Mount::new(&cluster, "here", &["--timeout=120"]) else { return };
    cluster.down().ok();
    cluster.copy_folder("store-1", "backup");
    for seed in [1, 2] {
        cluster.heal();
        for (name, size) in [("small", 10), ("large", 2 << 20)] {
            cluster.put(&format!("/{name}"), &noise(seed, size));
            assert!(mount.shell(&format!("cat {name}")).ok().stdout == noise(seed, size), "{name}");
        }
        cluster.down().ok();
        fs::remove_dir_all(cluster.path("store-1")).unwrap();
        cluster.copy_folder("backup", "store-1");
    }
}

#[test]
fn a_file_that_is_open_through_a_restore_puts_no_undone_bytes_over_a_new_one() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--partitions=1"]);
    let Some(mount) = Mount::new(&cluster, "here", &["--timeout=120"]) else { return };
    cluster.down().ok();
    cluster.copy_folder("store-1", "backup");
    cluster.heal();
    let [mut log, mut table] = [("log", true), ("table", false)].map(|(name, appends)| {
        cluster.put(&format!("/{name}"), b"undone");
        let path = format!("{}/{name}", mount.folder);
        let mut file = fs::File::options().read(true).write(true).append(appends).open(path).unwrap();
        file.read_exact(&mut [0; 6]).unwrap();
        file
    });
    cluster.down().ok();
    fs::remove_dir_all(cluster.path("store-1")).unwrap();
    cluster.copy_folder("backup", "store-1");
    cluster.heal();
    for (path, file) in [("/log", &mut log), ("/table", &mut table)] {
        cluster.put(path, b"saved");
        let is_saved = file.write_all(b"+").and_then(|()| file.sync_all()).is_ok();
        let expected = if is_saved && path == "/log" { "saved+" } else { "saved" };
        assert_eq!(String::from_utf8_lossy(&cluster.get(path)), expected);
        assert!(!is_saved || path == "/log");
    }
}

#[test]
fn the_mount_saves_mapped_pages_before_it_exits_or_else_fails() {
    for (name, code, saved) in [("mapped_at_exit", 0, "new"), ("mapped_and_overtaken", 1, "theirs")] {
        let Some((mut here, cluster)) = play(name, &[]) else { return };
        assert_eq!(here.process.wait().unwrap().code(), Some(code), "{name}");
        drop(here);
        assert_eq!(cluster.get("/file"), saved.as_bytes());
    }
}
