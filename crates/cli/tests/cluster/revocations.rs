//! A revocation reaches the cluster that was meant, and outlasts a restore.

use crate::harness::*;
use std::fs;

const LONE: [&str; 4] = ["--stores=1", "--workers=0", "--partitions=1", "--bulk-partitions=1"];

impl Cluster {
    fn list_as_alice(&self) -> Outcome {
        self.run(&["fs", "ls", "/", "--cluster", &self.path("alice.toml")])
    }
}

#[test]
fn credentials_of_one_cluster_are_not_revoked_in_another() {
    let (first, second) = (Cluster::start(&LONE), Cluster::start(&LONE));
    second.run(&["credentials", "issue", "submitter", "alice"]).ok();
    for verb in [&["revoke", "alice"][..], &["list"], &["issue", "observer", "bob"]] {
        first.run(&[&["credentials", "--dir", &second.path("")], verb].concat()).fails(2, "another cluster");
    }
    second.list_as_alice().ok();
    second.run(&["credentials", "--dir", &second.path(""), "revoke", "alice"]).ok();
    assert!(second.list_as_alice().stderr.contains("revoked"));
}

#[test]
fn a_restore_does_not_undo_a_revocation() {
    let cluster = Cluster::start(&LONE);
    cluster.run(&["credentials", "issue", "submitter", "alice"]).ok();
    cluster.down().ok();
    cluster.copy_folder("store-1", "backup");
    cluster.heal();
    cluster.run(&["credentials", "revoke", "alice"]).ok();
    cluster.down().ok();
    fs::remove_dir_all(cluster.path("store-1")).unwrap();
    cluster.copy_folder("backup", "store-1");
    cluster.heal();

    assert!(cluster.list_as_alice().stderr.contains("revoked"));
    assert!(cluster.run(&["status"]).ok().stderr.contains("the cluster has forgotten that"));
    assert!(cluster.run(&["credentials", "list"]).ok().text().contains("revoke again"));
    cluster.run(&["credentials", "revoke", "alice"]).ok();
    assert_eq!(cluster.run(&["status"]).ok().stderr, "");
}
