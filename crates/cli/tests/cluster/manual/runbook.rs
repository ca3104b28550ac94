//! The steps of the runbook that no test of faults or of membership takes.

use super::page;
use crate::harness::{Cluster, Outcome, STORES, noise};
use serde_json::json;
use std::fs;
use std::process::Command;

#[test]
fn a_backup_of_stopped_stores_is_restored_and_the_largest_directory_is_found() {
    let (cluster, bytes) = (Cluster::start(&["--workers=0"]), noise(1, 3 << 20));
    let backup = |store| cluster.path(&format!("{store}.backup"));
    cluster.put("/kept/file", &bytes);
    cluster.down().ok();
    for store in STORES {
        Outcome::of(Command::new("cp").args(["-a", &cluster.path(store), &backup(store)]), &[]).ok();
    }
    cluster.heal();
    cluster.run(&["fs", "rm", "--recursive", "/kept"]).ok();
    cluster.down().ok();
    for store in STORES {
        fs::remove_dir_all(cluster.path(store)).unwrap();
        fs::rename(backup(store), cluster.path(store)).unwrap();
    }
    cluster.heal();
    assert!(cluster.get("/kept/file") == bytes);

    let page = page("docs/operations.md");
    let query = page.split('"').find(|text| text.starts_with("select directory")).unwrap();
    assert_eq!(cluster.session().query(query), "/kept|3145728");
}

#[test]
fn a_worker_that_outlives_a_restore_does_not_read_the_undone_file_from_its_cache() {
    let cluster = Cluster::start(&["--stores=1", "--partitions=1", "--workers=1"]);
    let (folder, backup) = (cluster.path("store-1"), cluster.path("backup"));
    cluster.kill(&["store-1"]);
    Outcome::of(Command::new("cp").args(["-a", &folder, &backup]), &[]).ok();
    let digest_of_reading = |seed| {
        cluster.heal();
        cluster.put("/input", &noise(seed, 1 << 20));
        cluster.with_job("run", "read", [json!({"id": "read", "sim": {"reads": ["/input"]}})]).ok();
        let digest = cluster.session().query("select digest from jobs");
        cluster.kill(&["store-1"]);
        digest
    };
    let undone = digest_of_reading(1);
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&backup, &folder).unwrap();
    assert_ne!(digest_of_reading(2), undone);
}
