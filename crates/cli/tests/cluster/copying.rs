//! `fs cp`

use crate::harness::{Cluster, eventually};
use serde_json::json;

#[test]
fn a_copy_shares_its_bytes_and_outlives_its_source() {
    let cluster = Cluster::start(&["--partitions=4", "--workers=1"]);
    let large = Vec::from_iter((0..3_000_000u32).map(|it| (it % 251) as u8));
    let files = [("large", &large[..]), ("sub/small", b"small"), ("empty", b"")];
    files.iter().for_each(|(name, bytes)| cluster.put(&format!("/one/{name}"), bytes));
    let count = "select (select count(*) from sys.blocks) + (select count(*) from sys.blobs)";
    let stored =
        || cluster.run(&["sql", "--format=csv", count]).ok().text().lines().last().unwrap().to_owned();
    let before = stored();
    cluster.run(&["fs", "cp", "/one", "/two"]).fails(1, "--recursive");
    assert_eq!(cluster.run(&["fs", "cp", "-r", "/one", "/two", "--json"]).ok().json()["copied"], 3);
    cluster.run(&["fs", "cp", "/one/large", "/two/empty"]).fails(1, "--force");
    cluster.run(&["fs", "cp", "/two/large", "/three"]).ok();
    assert_eq!(stored(), before);

    cluster.run(&["fs", "rm", "-r", "/one"]).ok();
    cluster.kill_all();
    cluster.heal();
    let backup = cluster.path("backup");
    cluster.run(&["backup", &backup]).ok();
    let restored = Cluster::start(&["--partitions=4", "--workers=0"]);
    restored.run(&["restore", &backup]).ok();
    for cluster in [&cluster, &restored] {
        cluster.run(&["fs", "rm", "/three"]).ok();
        for (name, bytes) in files {
            assert!(cluster.run(&["fs", "get", &format!("/two/{name}"), "-"]).ok().stdout == bytes, "{name}");
        }
    }
    cluster.run(&["fs", "rm", "-r", "/two"]).ok();
    eventually("the bytes are freed", || stored() == "0");
}

#[test]
fn a_recursive_copy_replaces_none_of_its_own_sources() {
    let cluster = Cluster::start(&["--partitions=2", "--workers=0"]);
    let files = ["/a/x", "/a/s/x", "/a/s/s/x"];
    files.iter().for_each(|path| cluster.put(path, path.as_bytes()));
    for (from, to) in [("/a", "/a/s"), ("/a/s", "/a"), ("/a", "/a")] {
        cluster.run(&["fs", "cp", "-r", from, to]).fails(1, "is among the files to copy");
    }
    cluster.run(&["fs", "cp", "-r", "/a", "/a/new"]).ok();
    for path in files {
        for copy in [path, &path.replace("/a", "/a/new")] {
            assert_eq!(cluster.run(&["fs", "get", copy, "-"]).ok().stdout, path.as_bytes());
        }
    }
}

#[test]
fn a_task_may_read_a_copy_of_the_output_that_it_replaces() {
    let cluster = Cluster::start(&["--partitions=2", "--workers=1"]);
    cluster.put("/in", b"a");
    let exec =
        json!({"argv": ["sh", "-c", "cat in in >out"], "inputs": {"in": "/in"}, "outputs": {"out": "/out"}});
    let task = json!({"id": "double", "exec": exec}).to_string() + "\n";
    for _ in 0..2 {
        cluster.run_with_input(&["run", "-", "--reuse"], task.as_bytes()).ok();
        cluster.run(&["fs", "cp", "--force", "/out", "/in"]).ok();
    }
    assert_eq!(cluster.run(&["fs", "get", "/in", "-"]).ok().stdout, b"aaaa");
}

#[test]
fn a_recursive_copy_takes_a_wide_tree_in_pieces() {
    let cluster = Cluster::start(&["--partitions=2", "--workers=0"]);
    let folder = cluster.path("tree");
    for (directory, files) in (0..40).map(|number| (number, [1024, 1030, 1][number.min(2)])) {
        std::fs::create_dir_all(format!("{folder}/{directory}/empty")).unwrap();
        (1..files).for_each(|file| std::fs::write(format!("{folder}/{directory}/{file}"), "").unwrap());
    }
    cluster.run(&["fs", "put", "-r", &folder, "/a"]).ok();
    cluster.run(&["fs", "cp", "-r", "/a", "/b"]).ok();
    let count =
        |view| cluster.session().query(&format!("select count(*) from {view} where path like '/b/%'"));
    assert_eq!([count("files"), count("directories")], ["2052", "80"]);
}
