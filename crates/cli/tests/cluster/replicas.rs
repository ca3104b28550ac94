//! `replicas set`.

use crate::harness::*;
use serde_json::json;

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
