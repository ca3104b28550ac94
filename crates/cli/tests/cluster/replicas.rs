//! `replicas set`.

use crate::damage::{CONTENT, SCRUB_NEVER, Spot};
use crate::driving::Background;
use crate::harness::*;
use crate::lost_bytes::replicas;
use crate::recovery::CHECKPOINT_OFTEN;
use serde_json::json;
use std::fs;
use std::io::Write;
use std::process::Stdio;

/// The different numbers of replicas that partitions have, and of copies that volumes have.
fn counts(cluster: &Cluster) -> [String; 2] {
    ["select distinct voters from partitions", "select distinct copies from volumes"].map(|query| {
        let rows = cluster.run(&["sql", "--format=csv", query]).ok().text();
        Vec::from_iter(rows.lines().skip(1)).join(" ")
    })
}

#[test]
fn a_cluster_that_began_on_one_store_is_told_to_keep_three_copies_and_then_survives_that_store() {
    let cluster = Cluster::start(&["--stores=1", "--partitions=2", "--workers=0"]);
    let large = noise(1, 300_000);
    cluster.put("/small", b"saved");
    cluster.put("/large", &large);
    cluster.run(&["replicas", "set", "3"]).fails(1, "join more first");
    cluster.up_with(&["--add-stores=2"]).ok();
    cluster.run(&["node", "settle"]).ok();
    cluster.run(&["status"]).fails(1, "replicas set 3");

    cluster.run(&["replicas", "set", "3"]).ok();
    cluster.run(&["status"]).ok();
    assert_eq!(counts(&cluster), ["3", "3"]);
    cluster.kill(&["store-1"]);
    cluster.wipe("store-1");
    cluster.heal();
    cluster.await_health();
    cluster.kill(&["store-2"]);
    assert_eq!(cluster.run(&["fs", "get", "/small", "-"]).ok().text(), "saved");
    assert!(cluster.run(&["fs", "get", "/large", "-"]).ok().stdout == large);
}

#[test]
fn replicas_and_copies_of_large_files_rise_and_fall_apart() {
    let cluster = Cluster::start(&["--stores=5", "--partitions=4", "--workers=0"]);
    let large = noise(2, 300_000);
    cluster.put("/large", &large);
    for (words, replicas, copies) in
        [(&["5"][..], 5, 3), (&["3", "--large-files=4"], 3, 4), (&["1", "--large-files=2"], 1, 2)]
    {
        let said = cluster.run(&[&["--json", "replicas", "set"], words].concat()).ok().json();
        assert_eq!(said, json!({ "replicas": replicas, "large_files": copies }));
        assert_eq!(counts(&cluster), [replicas, copies].map(|count| count.to_string()));
        cluster.run(&["status"]).ok();
        assert!(cluster.run(&["fs", "get", "/large", "-"]).ok().stdout == large);
    }
    cluster.run(&["replicas", "set", "0"]).fails(2, "0");
}

#[test]
fn fewer_replicas_keep_no_damage_that_another_could_have_mended() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_NEVER]);
    cluster.await_health();
    // Each store has the only good copy of one file.
    let files = [1, 2, 3].map(|number| (number, noise(number, 30_000)));
    for (number, bytes) in &files {
        cluster.put(&format!("/{number}"), bytes);
        for other in (1..=3).filter(|other| other != number) {
            assert!(Spot::find(&cluster, &format!("store-{other}"), CONTENT, &bytes[..64]).damage());
        }
    }
    cluster.run(&["replicas", "set", "1"]).ok();
    // A read could still be mended from the other stores' leftovers.
    let [kept] = &replicas(&cluster)[..] else { panic!("it has several replicas") };
    for (number, bytes) in files {
        assert!(Spot::look_for(&cluster, kept, CONTENT, &bytes).is_some(), "{kept} lacks /{number}");
    }
}

#[test]
fn fewer_replicas_keep_no_damaged_checkpoint() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_NEVER, CHECKPOINT_OFTEN]);
    cluster.await_health();
    let folder = cluster.path("names");
    fs::create_dir(&folder).unwrap();
    for number in 0..4000 {
        let name = String::from_iter(noise(number, 240).iter().map(|byte| char::from(b'a' + byte % 26)));
        fs::write(format!("{folder}/{name}"), b"").unwrap();
    }
    cluster.run(&["fs", "put", "-r", &folder, "/names"]).ok();
    // The next checkpoint would replace a small pack anyway.
    let spoil_if_large = |path| {
        let Ok(mut pack) = fs::File::options().write(true).open(path) else { return false };
        let size = pack.metadata().unwrap().len() as usize;
        size >= 256 << 10 && pack.write_all(&vec![0; size]).is_ok()
    };
    for store in STORES {
        eventually("the names are in a checkpoint", || {
            let files = files_under(&cluster.node(store).data.join("checkpoints/1"));
            files.iter().any(|path| path.ends_with("manifest")) && files.into_iter().any(spoil_if_large)
        });
    }
    cluster.run(&["replicas", "set", "1"]).ok();
    cluster.kill_all();
    cluster.heal();
    cluster.session().await_rows("select count(*) from files", "4000");
}

#[test]
fn fewer_replicas_keep_no_damaged_log() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_NEVER]);
    cluster.await_health();
    cluster.put("/a-name-to-look-for", b"kept");
    // The log's last page is written again with each batch.
    (0..20).for_each(|number| cluster.put(&format!("/{number}"), &noise(number, 500)));
    for store in STORES {
        assert!(Spot::find(&cluster, store, "raftlog", b"a-name-to-look-for").damage());
    }
    cluster.run(&["replicas", "set", "1"]).ok();
    cluster.kill_all();
    cluster.heal();
    assert_eq!(cluster.get("/a-name-to-look-for"), b"kept");
}

#[test]
fn the_last_replicas_checkpoint_has_parity_before_the_others_go() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", SCRUB_NEVER]);
    cluster.put("/file", &noise(1, 30_000));
    let files = |store: &str| files_under(&cluster.node(store).data.join("checkpoints/1"));
    for store in STORES {
        eventually("it has a checkpoint", || files(store).iter().any(|path| path.ends_with("manifest")));
    }
    cluster.run(&["replicas", "set", "1"]).ok();
    let [kept] = &replicas(&cluster)[..] else { panic!("it has several replicas") };
    assert!(files(kept).iter().any(|path| path.extension() == Some("parity".as_ref())));
}

#[test]
fn status_fails_while_the_cluster_has_fewer_nodes_than_it_keeps_copies() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", "--holders=1"]);
    cluster.run(&["replicas", "set", "3", "--large-files=5"]).fails(1, "add more first");
    cluster.run(&["replicas", "set", "3", "--large-files=4"]).ok();
    cluster.put("/large", &noise(1, 300_000));
    cluster.kill(&["holder-1"]);
    eventually("it is silent", || cluster.csv("select 1 from holders where condition <> 'up'").len() == 1);
    cluster.run(&["node", "remove", "holder-1", "--accept-data-loss"]).ok();
    cluster.run(&["status"]).fails(1, "too few stores and holders");
    let said = cluster.run(&["--json", "replicas", "set", "3"]).ok().json();
    assert_eq!(said, json!({ "replicas": 3, "large_files": 3 }));
    cluster.run(&["status"]).ok();
}

#[test]
fn a_drain_times_out_if_the_partition_that_it_moves_has_just_lost_its_majority() {
    let cluster = Cluster::start(&["--stores=6", "--partitions=2", "--workers=0", "--replica-threads=1"]);
    cluster.await_health();
    let status = cluster.status();
    let voters = |partition: &serde_json::Value| {
        let replicas = partition["replicas"].as_array().unwrap().iter();
        Vec::from_iter(replicas.map(|it| it["node"].as_str().unwrap().to_string()))
    };
    let all = Vec::from_iter(status["partitions"].as_array().unwrap().iter().map(voters));
    let apart = all.iter().find(|it| it.iter().all(|store| !all[0].contains(store))).unwrap();
    cluster.kill(&[&apart[0], &apart[1]]);
    let mut drain = Background::start(
        cluster.command(&["--timeout=3", "node", "drain", &apart[2]]).stderr(Stdio::null()),
    );
    eventually("the drain has given up", || {
        drain.0.try_wait().unwrap().is_some_and(|it| it.code() == Some(1))
    });
}

/// Three stores keep three replicas, and the cluster began on the first alone.
fn grown() -> Cluster {
    let cluster = Cluster::start(&["--stores=1", "--partitions=2", "--workers=0", "--replica-threads=1"]);
    cluster.put("/file", b"kept");
    cluster.up_with(&["--add-stores=2"]).ok();
    cluster.run(&["node", "settle"]).ok();
    cluster.run(&["replicas", "set", "3"]).ok();
    cluster
}

#[test]
fn the_stores_of_a_grown_cluster_get_a_damaged_map_or_identity_from_the_others() {
    let cluster = grown();
    for (store, file) in [("store-1", "map"), ("store-1", "identity"), ("store-2", "identity")] {
        cluster.kill(&[store]);
        let path = cluster.node(store).data.join(file);
        fs::write(&path, &fs::read(&path).unwrap()[1..]).unwrap();
        cluster.heal();
        cluster.await_health();
    }
    assert_eq!(cluster.get("/file"), b"kept");
}

#[test]
fn the_first_store_catches_up_from_an_empty_or_old_folder_after_its_first_peers_have_been_replaced() {
    let cluster = grown_with_the_first_folder_put_back();
    cluster.heal();
    cluster.await_health();
    cluster.up_with(&["--add-stores=2"]).ok();
    cluster.run(&["node", "remove", "store-2", "store-3"]).ok();
    for is_empty in [false, true] {
        cluster.run(&["node", "settle"]).ok();
        cluster.kill(&["store-1"]);
        if is_empty {
            cluster.wipe("store-1")
        } else {
            cluster.go_back_to_copy("store-1")
        }
        cluster.heal();
        cluster.await_health();
    }
    assert_eq!(cluster.get("/file"), b"new");
}

#[test]
fn a_store_of_a_grown_cluster_is_bootstrapped_only_once_its_mark_is_deleted() {
    let cluster = grown();
    cluster.down().ok();
    cluster.wipe("store-1");
    fs::remove_file(cluster.path("store-1.bootstrapped")).unwrap();
    let bootstrap = || Outcome::of(cluster.store_on(1, "store-1").arg("--bootstrap"), &[]);
    bootstrap().fails(1, "store-1.grown");
    fs::remove_file(cluster.path("store-1.grown")).unwrap();
    bootstrap().ok();
}

#[test]
fn two_first_stores_on_folders_from_before_three_more_joined_wait_for_those() {
    let cluster = Cluster::start(&["--stores=2", "--partitions=2", "--workers=0", "--replica-threads=1"]);
    cluster.put("/file", b"old");
    cluster.down().ok();
    [1, 2]
        .map(|node| format!("store-{node}"))
        .iter()
        .for_each(|it| cluster.copy_folder(it, &format!("{it}.copy")));
    cluster.up_with(&["--add-stores=3"]).ok();
    cluster.run(&["replicas", "set", "5"]).ok();
    cluster.run_with_input(&["fs", "put", "--force", "-", "/file"], b"new").ok();
    cluster.down().ok();
    let waiting = [1, 2].map(|node| {
        cluster.go_back_to_copy(&format!("store-{node}"));
        let log = fs::File::create(cluster.path(&format!("logs/old-{node}.log"))).unwrap();
        let store = Background::start(cluster.store_on(node, &format!("store-{node}")).stderr(log));
        eventually("it waits", || cluster.log(&format!("old-{node}")).contains(".grown"));
        store
    });
    drop(waiting);
    cluster.heal();
    assert_eq!(cluster.get("/file"), b"new");
}

/// `/file` is `new`, and all stores are down. The first has a folder from when it was alone, in which `/file` is `old`.
fn grown_with_the_first_folder_put_back() -> Cluster {
    let cluster = Cluster::start(&["--stores=1", "--partitions=2", "--workers=0", "--replica-threads=1"]);
    cluster.put("/file", b"old");
    cluster.down().ok();
    cluster.copy_folder("store-1", "store-1.copy");
    fs::copy(cluster.path("access.toml"), cluster.path("first.toml")).unwrap();
    cluster.up_with(&["--add-stores=2"]).ok();
    cluster.run(&["replicas", "set", "3"]).ok();
    cluster.run_with_input(&["fs", "put", "--force", "-", "/file"], b"new").ok();
    cluster.down().ok();
    cluster.go_back_to_copy("store-1");
    cluster
}

#[test]
fn a_first_store_on_a_folder_from_when_it_was_alone_waits_for_the_others_and_catches_up() {
    let cluster = grown_with_the_first_folder_put_back();
    let read =
        || cluster.run(&["fs", "get", "/file", "-", "--timeout=1", "--cluster", &cluster.path("first.toml")]);
    let log = fs::File::create(cluster.path("logs/first.log")).unwrap();
    let _first = Background::start(cluster.store_on(1, "store-1").stderr(log));
    eventually("it waits", || {
        let outcome = read();
        assert_eq!(outcome.code, Some(3), "it has served: {}", outcome.text());
        cluster.log("first").contains("store-1.grown")
    });
    let _others = [2, 3].map(|node| {
        let (config, data) = (cluster.path("store.toml"), cluster.path(&format!("store-{node}")));
        let mut command = cluster.command(&["store", "--config", &config, "--data", &data]);
        let address = format!("127.0.0.1:{}", cluster.node(&format!("store-{node}")).ports[0]);
        Background::start(
            command
                .args(["--join", &address, "--replica-threads=1", "--disk-reserve=16M"])
                .stderr(Stdio::null()),
        )
    });
    cluster.await_health();
    assert_eq!(read().ok().text(), "new");
}

#[test]
fn a_backup_from_when_the_first_store_was_alone_serves_once_the_mark_is_deleted() {
    let cluster = grown_with_the_first_folder_put_back();
    fs::remove_file(cluster.path("store-1.grown")).unwrap();
    let _first = cluster.start_store_on(1, "store-1");
    let read = cluster.run(&["fs", "get", "/file", "-", "--cluster", &cluster.path("first.toml")]);
    assert_eq!(read.ok().text(), "old");
}
