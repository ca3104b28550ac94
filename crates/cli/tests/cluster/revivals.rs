//! Stores go on from a backup, and only then meet a store that had joined after it.

use crate::harness::{Cluster, STORES, eventually};
use std::fs;

#[test]
fn restored_stores_that_meet_a_later_one_serve_nothing_until_that_is_abandoned() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=3"]);
    let backed_up = STORES.into_iter().chain(["access.toml", "nodes.json"]);
    cluster.put("/file", b"backup");
    cluster.down().ok();
    backed_up.clone().for_each(|name| cluster.copy_folder(name, &format!("backup-of-{name}")));
    cluster.heal();
    cluster.up_with(&["--add-stores=1"]).ok();
    eventually("the new store has replicas", || cluster.status()["nodes"][3]["replicas"].as_u64() > Some(0));
    cluster.run(&["node", "settle"]).ok();
    cluster.run_with_input(&["fs", "put", "--force", "-", "/file"], b"mistake").ok();
    cluster.down().ok();

    for name in backed_up {
        fs::rename(cluster.path(name), cluster.path(&format!("undone-{name}"))).unwrap();
        cluster.copy_folder(&format!("backup-of-{name}"), name);
    }
    fs::rename(cluster.path("joined.json"), cluster.path("hidden")).unwrap();
    cluster.heal();
    cluster.put("/since", b"since");
    fs::rename(cluster.path("hidden"), cluster.path("joined.json")).unwrap();
    cluster.await_out_of_step();
    cluster.run(&["status"]).fails(3, "keep store-4 stopped");
    cluster.run(&["fs", "get", "/file", "-", "--timeout=1"]).fails(3, "");
    eventually("only store-4 stands in the way", || {
        cluster.run(&["node", "abandon"]).stderr.contains("store-4's replica of partition")
    });

    cluster.kill(&["store-4"]);
    eventually("it is abandoned", || cluster.abandon(&["store-4"]).code == Some(0));
    assert_eq!([cluster.get("/file"), cluster.get("/since")], [&b"backup"[..], b"since"]);
}
