//! A revocation reaches the cluster that was meant, and outlasts a restore.

use crate::harness::*;
use std::fs;

const LONE: [&str; 3] = ["--stores=1", "--workers=0", "--partitions=1"];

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
    // The store's own list is gone too, as when its whole machine is restored.
    fs::remove_file(cluster.path("store-1.revocations")).unwrap();
    cluster.heal();

    assert!(cluster.list_as_alice().stderr.contains("revoked"));
    assert!(cluster.run(&["status"]).ok().stderr.contains("the cluster has forgotten that"));
    assert!(cluster.run(&["credentials", "list"]).ok().text().contains("revoke again"));
    cluster.run(&["credentials", "revoke", "alice"]).ok();
    assert_eq!(cluster.run(&["status"]).ok().stderr, "");
}

#[test]
fn stores_without_the_admins_list_outlast_a_restore_too_and_tell_one_that_never_heard() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    for name in ["alice", "bob"] {
        cluster.run(&["credentials", "issue", "submitter", name]).ok();
    }
    cluster.down().ok();
    STORES.iter().for_each(|store| cluster.copy_folder(store, &format!("backup-of-{store}")));
    cluster.heal();
    cluster.run(&["credentials", "revoke", "alice"]).ok();
    eventually("the first store has heard", || fs::exists(cluster.path("store-1.revocations")).unwrap());
    cluster.down().ok();
    for store in STORES {
        fs::remove_dir_all(cluster.path(store)).unwrap();
        cluster.copy_folder(&format!("backup-of-{store}"), store);
    }
    for list in ["revoked", "store-2.revocations", "store-3.revocations"] {
        let _ = fs::remove_file(cluster.path(list));
    }
    cluster.heal();

    eventually("the last store has heard", || fs::exists(cluster.path("store-3.revocations")).unwrap());
    assert!(cluster.list_as_alice().stderr.contains("revoked"));
    assert_eq!(cluster.run(&["credentials", "list"]).ok().text().matches("revoked").count(), 1);
    cluster.run(&["fs", "ls", "/", "--cluster", &cluster.path("bob.toml")]).ok();
}

#[test]
fn a_store_keeps_its_list_readable_for_every_release_and_starts_with_no_guard_damaged() {
    let cluster = Cluster::start(&LONE);
    cluster.run(&["credentials", "revoke", "observer"]).ok();
    eventually("the store has heard", || fs::exists(cluster.path("store-1.revocations")).unwrap());
    cluster.down().ok();
    let whole = fs::read(cluster.path("store-1.revocations")).unwrap();
    // The format follows the checksum.
    assert_eq!(whole[4], tablestack_protocol::Format::OLDEST.0);
    for file in ["store-1.removed", "store-1.revocations"] {
        fs::write(cluster.path(file), &whole[1..]).unwrap();
        Outcome::of(&mut cluster.store_on(1, "store-1"), &[]).fails(1, "does not start without it");
        fs::remove_file(cluster.path(file)).unwrap();
    }
    cluster.heal();
}
