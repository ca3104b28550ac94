//! A folder of another history brings nothing back, and is not destroyed. Nor does an empty one let a revoked admin in.

use crate::driving::Background;
use crate::harness::*;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

const SMALL: [&str; 2] = ["--workers=0", "--partitions=1"];

impl Cluster {
    fn move_folder(&self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    /// Whether some file in the folder has these bytes.
    fn keeps(&self, folder: &str, bytes: &[u8]) -> bool {
        let has_them = |file| fs::read(file).unwrap().windows(bytes.len()).any(|window| window == bytes);
        files_under(Path::new(&self.path(folder))).iter().any(has_them)
    }
}

#[test]
fn a_folder_from_before_the_cluster_was_begun_anew_is_refused() {
    let cluster = Cluster::start(&SMALL);
    cluster.put("/old", b"old");
    cluster.await_health();
    cluster.down().ok();
    for (node, store) in (1..).zip(STORES) {
        cluster.move_folder(store, &format!("old-{node}"));
        cluster.bootstrap_on_new_machine(node, store);
    }
    cluster.heal();
    cluster.put("/new", b"new");
    cluster.terminate("store-3");
    Outcome::of(&mut cluster.store_on(3, "old-3"), &[]).fails(1, "the cluster was begun anew");

    assert_eq!(cluster.get("/new"), b"new");
    cluster.run(&["fs", "get", "/old", "-"]).fails(1, "/old");
    cluster.heal();
}

#[test]
fn what_an_unsafe_recovery_has_undone_is_set_aside_when_its_folder_is_back() {
    let cluster = Cluster::start(&SMALL);
    cluster.kill(&["store-1"]);
    cluster.put("/first", b"first");
    cluster.heal();
    cluster.kill(&["store-2"]);
    let undone = noise(2, 1000);
    cluster.put("/undone", &undone);
    // By then store 3 has noted on its disk that the entry is committed.
    cluster.put("/later", b"later");
    cluster.kill(&["store-1", "store-3"]);
    cluster.move_folder("store-1", "unmounted-1");
    cluster.move_folder("store-3", "unmounted-3");
    let empty = [1, 2, 3].map(|node| cluster.start_store_on(node, &format!("store-{node}")));
    eventually("all partitions are stuck", || {
        cluster.run(&["status"]).stderr.contains("partition 0, 1: the logs of store-1 and store-3")
    });
    cluster.abandon(&[]).ok();
    cluster.put("/new", b"new");
    cluster.await_health();

    let [_first, _second, third] = empty;
    drop(third);
    let _third = cluster.start_store_on(3, "unmounted-3");
    cluster.await_health();
    assert_eq!([cluster.get("/first"), cluster.get("/new")], [&b"first"[..], b"new"]);
    cluster.run(&["fs", "get", "/undone", "-"]).fails(1, "/undone");
    assert!(cluster.keeps("unmounted-3/damaged", &undone));
}

#[test]
fn an_empty_store_never_lets_in_what_its_peers_know_as_revoked() {
    let cluster = Cluster::start(&SMALL);
    cluster.run(&["credentials", "issue", "admin", "mallory"]).ok();
    cluster.run(&["credentials", "revoke", "mallory"]).ok();
    let mallory = tablestack_net::Connector::new(&cluster.access("mallory.toml")).unwrap();
    let address = cluster.access("access.toml").stores[2].clone();
    cluster.wipe("store-3");
    // It waits for its peers' answers for as long as two elections take.
    let third = Background::start(cluster.store_on(3, "store-3").arg("--election-timeout=60"));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let started = std::time::Instant::now();
        while !mallory.connect(&address).await.err().expect("she was let in").is_permanent() {
            assert!(started.elapsed() < DEADLINE);
        }
    });
    drop(third);
    cluster.heal();
}

#[test]
fn an_only_copy_without_its_manifest_is_left_as_it_is() {
    let cluster = Cluster::start(&[&SMALL[..], &["--stores=1", "--checkpoint-after=4K"]].concat());
    cluster.put("/file", b"saved");
    // By a second checkpoint the log has been cut back to the first.
    let (manifest, mut seen) = (cluster.path("store-1/checkpoints/1/manifest"), BTreeSet::new());
    eventually("there have been three checkpoints", || {
        cluster.run_with_input(&["fs", "put", "--force", "-", "/filler"], &noise(3, 8000)).ok();
        seen.extend(fs::read(&manifest));
        seen.len() >= 3
    });
    cluster.down().ok();
    cluster.move_folder("store-1/checkpoints/1/manifest", "manifest");
    Outcome::of(&mut cluster.store_on(1, "store-1"), &[]).fails(1, "has no other replica");
    cluster.move_folder("manifest", "store-1/checkpoints/1/manifest");
    cluster.heal();
    assert_eq!(cluster.get("/file"), b"saved");
}

/// The folder is a whole cluster, so no other store can turn it away.
#[test]
fn a_running_client_does_not_go_over_to_another_history() {
    let cluster = Cluster::start(&[&SMALL[..], &["--stores=1"]].concat());
    cluster.down().ok();
    cluster.move_folder("store-1", "old");
    cluster.bootstrap_on_new_machine(1, "store-1");
    cluster.heal();
    let (runtime, access) = (tokio::runtime::Runtime::new().unwrap(), cluster.access("access.toml"));
    let client = runtime.block_on(tablestack::global::connect(&access, DEADLINE)).unwrap();
    cluster.put("/new", b"");
    cluster.kill(&["store-1"]);
    let old = cluster.start_store_on(1, "old");
    cluster.await_health();

    let (impatient, path) = (client.with_timeout(std::time::Duration::from_secs(1)), "/new".parse().unwrap());
    assert!(runtime.block_on(impatient.files().stat(&path)).unwrap_err().is_unavailable());
    drop(old);
    cluster.heal();
    runtime.block_on(client.files().stat(&path)).unwrap();
}
