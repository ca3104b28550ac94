//! [Real clusters](crate::recordings) of format 11 are opened whole.

use crate::harness::{Cluster, STORES, eventually, files_under};
use crate::nodes::contents;
use crate::recordings::{assert_sound, column, delete_all_files, expected, goes_on_whole, read_files};
use crate::recovery::rebuild_from;
use std::collections::BTreeSet;
use std::fs;

#[test]
fn a_cluster_that_was_stopped_goes_on() {
    goes_on_whole(&Cluster::recorded("format11/stopped"), &expected("format11/stopped"));
}

#[test]
fn a_cluster_that_was_killed_goes_on() {
    goes_on_whole(&Cluster::recorded("format11/killed"), &expected("format11/killed"));
}

#[test]
fn the_backup_of_an_upgraded_cluster_goes_on() {
    let (old, expected) = (Cluster::recorded("format11/killed"), expected("format11/killed"));
    old.heal();
    old.take_backup();
    old.kill_all();
    let refusal = Cluster::start(&["--stores=1", "--workers=0"]).restore_from(&old).stderr;
    let advised = refusal.split_once("make a new cluster with ").unwrap().1.replace("s ", "s=");
    let new =
        Cluster::start(&Vec::from_iter(advised.split_whitespace().chain(["--stores=1", "--workers=0"])));
    new.restore_from(&old).ok();
    let found = read_files(&new, "/plain/");
    assert!(found.contains_key("/plain/on-two-stores") && found.contains_key("/plain/sizes/9500000"));
    assert!(found.iter().all(|(path, content)| expected.files.get(path) == Some(content)), "{found:?}");
}

#[test]
fn a_store_that_loses_its_disk_during_the_upgrade_catches_up() {
    let cluster = Cluster::recorded("format11/killed");
    fs::remove_dir_all(cluster.path("store-2")).unwrap();
    goes_on_whole(&cluster, &expected("format11/killed"));
}

/// The recording killed store-1 first, so its log and its segments lack the last large file.
#[test]
fn kills_during_the_upgrade_lose_nothing_and_a_store_that_lagged_gets_every_block() {
    let cluster = Cluster::recorded("format11/killed");
    let has_volumes =
        |store: &&str| !files_under(cluster.path(&format!("{store}/volumes")).as_ref()).is_empty();
    let answers =
        |query| cluster.run(&["sql", query, "--format=csv", "--timeout=5"]).text().lines().count() > 1;
    let steps: [&dyn Fn() -> bool; 4] = [
        &|| STORES.iter().any(has_volumes),
        &|| STORES.iter().all(has_volumes),
        &|| cluster.status()["volumes"]["count"].as_u64() > Some(0),
        &|| answers("select volume from volumes where copies > 0"),
    ];
    for has_come in steps {
        let _killed_when_dropped =
            [1, 2, 3].map(|node| cluster.start_store_on(node, &format!("store-{node}")));
        eventually("the upgrade has come to its next step", has_come);
    }
    cluster.heal();
    assert_eq!(column(&cluster, "select distinct copies from volumes"), ["3"]);
    rebuild_from(&cluster, "store-1");
    let (found, expected) = (read_files(&cluster, "/plain/"), expected("format11/killed").files);
    assert!(found.contains_key("/plain/on-two-stores") && found.contains_key("/plain/sizes/9500000"));
    assert!(found.iter().all(|(path, content)| expected.get(path) == Some(content)), "{found:?}");
}

/// Its map, its tasks' work and its waiting messages are still encoded as in format 8, and so are its checksums.
#[test]
fn a_cluster_that_began_in_format_8_goes_on() {
    goes_on_whole(&Cluster::recorded("format11/upgraded"), &expected("format11/upgraded"));
}

#[test]
fn a_cluster_that_is_still_in_format_8_is_refused_untouched() {
    let cluster = Cluster::recorded("format11/format8");
    let folders = || STORES.map(|store| contents(&cluster.path(store)));
    let (before, advice) = (folders(), "open it once with the build of commit 4637c3a");
    let (config, data) = (cluster.path("store.toml"), cluster.path("store-1"));
    cluster.run(&["store", "--config", &config, "--data", &data, "--node=1"]).fails(1, advice);
    cluster.up_with(&[]).fails(1, advice);
    assert!(folders() == before);
}

/// The recovery has left some files two names, and has kept bytes that have no name.
#[test]
fn a_cluster_that_has_had_an_unsafe_recovery_is_repaired_and_keeps_every_file() {
    let cluster = Cluster::recorded("format11/recovered");
    cluster.heal();
    let (found, before) = (read_files(&cluster, "/"), expected("format11/recovered").files);
    assert!(found.iter().all(|(path, content)| before.get(path) == Some(content)), "{found:?}");
    assert_eq!(BTreeSet::from_iter(found.values()), BTreeSet::from_iter(before.values()));
    assert!(cluster.status()["repair"]["bytes_freed"].as_u64() > Some(0));
    assert_eq!(column(&cluster, "select inode from directories group by 1 having count(*) > 1"), [""; 0]);
    delete_all_files(&cluster);
    cluster.session().await_rows("select count(*) from sys.names", "0");
    assert_sound(&cluster);
}
