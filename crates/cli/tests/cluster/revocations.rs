//! A revocation reaches the cluster that was meant, and outlasts a restore.

use crate::driving::Background;
use crate::harness::*;
use std::fs::{self, File};
use std::process::Stdio;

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

#[test]
fn an_admin_outside_the_clusters_folder_undoes_no_revocation() {
    let cluster = Cluster::start(&LONE);
    let alice = cluster.run(&["credentials", "issue", "submitter", "alice", "--json"]).ok().json();
    cluster.run(&["credentials", "issue", "admin", "bob"]).ok();
    let (home, bob, backup) = (cluster.path(""), cluster.path("bob/bob.toml"), cluster.path("backup"));
    fs::create_dir(cluster.path("bob")).unwrap();
    fs::copy(cluster.path("bob.toml"), &bob).unwrap();
    cluster.take_backup();
    let revoke = ["--cluster", &bob, "credentials", "revoke", alice["id"].as_str().unwrap(), "--dir", &home];
    cluster.run(&revoke[..5]).fails(1, "is revoked, but a restore");
    assert!(cluster.list_as_alice().stderr.contains("revoked"));
    assert!(!fs::exists(cluster.path("bob/revoked")).unwrap());
    cluster.run(&revoke).ok();

    // The store's new machine has only its own file.
    cluster.down().ok();
    let (config, data) = (cluster.path("new/store.toml"), cluster.path("new/store"));
    fs::create_dir(cluster.path("new")).unwrap();
    fs::copy(cluster.path("store.toml"), &config).unwrap();
    let store = ["store", "--config", &config, "--node=1", "--data", &data, "--disk-reserve=16M"];
    cluster.run(&[&store[..], &["--bootstrap"]].concat()).ok();
    let _store = Background::start(cluster.command(&store).stderr(Stdio::null()));
    cluster.await_health();
    let restore = ["--cluster", &bob, "restore", &backup, "--dir", &home];
    cluster.run(&restore[..4]).fails(2, "is not the cluster's folder");
    cluster.run(&[&restore[..5], &["/nonexistent"]].concat()).fails(2, "is no folder");
    cluster.run(&restore).ok();
    assert!(cluster.list_as_alice().stderr.contains("revoked"));

    let other = Cluster::start(&LONE);
    fs::copy(other.path("access.toml"), &bob).unwrap();
    other.run(&restore[..4]).ok();
}

#[test]
fn a_revocation_is_listed_before_it_takes_effect() {
    let cluster = Cluster::start(&LONE);
    cluster.run(&["credentials", "issue", "submitter", "alice"]).ok();
    cluster
        .run(&["credentials", "revoke", "observer", "--cluster", &cluster.path("alice.toml")])
        .fails(1, "may not change the cluster");
    assert!(!fs::exists(cluster.path("revoked")).unwrap());

    let folder = File::open(cluster.path("")).unwrap();
    folder.lock().unwrap();
    let mut revoke =
        Background::start(cluster.command(&["credentials", "revoke", "alice"]).stdout(Stdio::null()));
    eventually("the command waits to write the list", || {
        let pid = format!(" {} ", revoke.0.id());
        fs::read_to_string("/proc/locks").unwrap().lines().any(|it| it.contains("->") && it.contains(&pid))
    });
    cluster.list_as_alice().ok();
    folder.unlock().unwrap();
    assert!(revoke.0.wait().unwrap().success());
    assert!(cluster.list_as_alice().stderr.contains("revoked"));
}

#[test]
fn the_authoritys_safe_place_does_not_pass_for_the_clusters_folder() {
    let (cluster, safe) = (Cluster::start(&LONE), tempfile::tempdir().unwrap());
    let alice = cluster.run(&["credentials", "issue", "submitter", "alice", "--json"]).ok().json();
    cluster.run(&["credentials", "issue", "admin", "bob"]).ok();
    let (bob, backup) = (cluster.path("bob/bob.toml"), cluster.path("backup"));
    fs::create_dir(cluster.path("bob")).unwrap();
    fs::copy(cluster.path("bob.toml"), &bob).unwrap();
    fs::copy(cluster.path("authority.toml"), safe.path().join("authority.toml")).unwrap();
    fs::remove_file(cluster.path("authority.toml")).unwrap();
    cluster.take_backup();
    let in_safe = |words: &[&str]| cluster.run(&[words, &["--dir", safe.path().to_str().unwrap()]].concat());
    let eve = in_safe(&["credentials", "issue", "submitter", "eve", "--json"]).ok().json();
    let (alice, eve) = (alice["id"].as_str().unwrap(), eve["id"].as_str().unwrap());

    in_safe(&["--cluster", &bob, "credentials", "revoke", "eve"]).fails(1, "is not the cluster's folder");
    in_safe(&["credentials", "revoke", "eve"]).ok();
    cluster.run(&["credentials", "revoke", "alice"]).ok();
    let list = fs::read_to_string(cluster.path("revoked")).unwrap();
    assert!(list.contains(alice) && list.contains(eve), "{list}");
    let issued = in_safe(&["credentials", "list"]).ok().stdout;
    assert!([alice, eve].iter().all(|id| String::from_utf8_lossy(issued.as_ref()).contains(id)));
    in_safe(&["credentials", "issue", "observer", "bob"]).ok();
    in_safe(&["credentials", "revoke", "bob"]).fails(2, "two credentials are named bob");
    let store = in_safe(&["credentials", "issue", "store", "stolen", "--json"]).ok().json();
    cluster.run(&["credentials", "revoke", store["id"].as_str().unwrap()]).ok();
    let copy = safe.path().join("revoked");
    fs::write(&copy, list).unwrap();
    for (name, admin) in [("first", &cluster.path("access.toml")), ("second", &bob)] {
        in_safe(&["--cluster", admin, "credentials", "issue", "observer", name]).ok();
        let file = fs::read_to_string(safe.path().join(format!("{name}.toml"))).unwrap();
        assert!(file.contains(store["id"].as_str().unwrap()), "{name}");
    }
    fs::remove_file(copy).unwrap();
    in_safe(&["--cluster", &bob, "restore", &backup]).fails(2, "is not the cluster's folder");

    // The stores' file marks no folder, wherever it goes.
    fs::copy(cluster.path("store.toml"), safe.path().join("store.toml")).unwrap();
    fs::rename(cluster.path("store.toml"), cluster.path("moved")).unwrap();
    in_safe(&["--cluster", &bob, "restore", &backup]).fails(2, "is not the cluster's folder");
    let revoked = cluster.run(&["credentials", "revoke", "worker"]);
    fs::rename(cluster.path("moved"), cluster.path("store.toml")).unwrap();
    revoked.ok();
    fs::remove_file(cluster.path("authority.issued")).unwrap();
    cluster.run(&["credentials", "revoke", alice]).ok();
}
