//! The steps of the runbook that no test of faults or of membership takes.

use super::page;
use crate::harness::{Cluster, Outcome, STORES, noise};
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
