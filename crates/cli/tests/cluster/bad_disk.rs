//! A disk that returns errors under a store's log.

use crate::damage::SCRUB_OFTEN;
use crate::harness::*;
use crate::recovery::rebuild_from;
use std::fs;
use std::process::Command;

/// `bad_disk.c` fails each read of a log that has this.
const UNREADABLE: &[u8] = b"a bad sector";

/// Builds `bad_disk.c`, to be preloaded.
pub fn library(cluster: &Cluster) -> String {
    build(cluster, "bad_disk")
}

pub fn build(cluster: &Cluster, name: &str) -> String {
    let library = cluster.path(&format!("{name}.so"));
    let source = format!("{}/tests/cluster/{name}.c", env!("CARGO_MANIFEST_DIR"));
    Outcome::of(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, &source, "-ldl"]), &[]).ok();
    library
}

/// Returns once `store-3` has found that the entry with `/file` cannot be read.
fn with_bad_sector(is_full: bool) -> Cluster {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1", "--replica-threads=1", SCRUB_OFTEN]);
    let library = library(&cluster);
    cluster.kill(&["store-3"]);
    let mut up = cluster.command(&["up", "--dir", &cluster.path("")]);
    Outcome::of(up.env("LD_PRELOAD", library).env("DISK_IS_FULL", cluster.path("full")), &[]).ok();
    cluster.await_health();
    if is_full {
        fs::write(cluster.path("full"), "").unwrap();
    }
    // A checkpoint may take an entry's place before the scrub has read it.
    eventually("the scrub meets the sector", || {
        cluster.run_with_input(&["fs", "put", "-", "/file", "--force"], UNREADABLE).ok();
        cluster.log("store-3").contains("a sector cannot be read")
    });
    cluster
}

#[test]
fn a_bad_sector_in_a_log_is_mended_like_other_damage() {
    let cluster = with_bad_sector(false);
    eventually("it is mended", || cluster.log("store-3").contains("mended the log"));
    rebuild_from(&cluster, "store-3");
    assert_eq!(cluster.get("/file"), UNREADABLE);
}

#[test]
fn a_disk_that_fills_while_a_log_is_mended_stops_its_store_without_a_panic() {
    let cluster = with_bad_sector(true);
    eventually("the store says why it stops", || {
        cluster.log("store-3").contains("No space left on device (os error 28); free or replace it")
    });
    assert!(!cluster.log("store-3").contains("panicked"));
    cluster.kill(&["store-3"]);
    cluster.heal();
    rebuild_from(&cluster, "store-3");
    assert_eq!(cluster.get("/file"), UNREADABLE);
}
