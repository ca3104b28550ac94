//! `init`, `store`, `up`, `down` and `status`.

use crate::driving::Background;
use crate::harness::*;
use crate::process::Process;
use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use tablestack_protocol::{Format, codec};

fn pids(cluster: &Cluster) -> Vec<i32> {
    cluster.nodes().iter().map(|node| node.pid.unwrap()).collect()
}

fn processes(cluster: &Cluster) -> Vec<Process> {
    cluster.nodes().iter().map(Node::process).collect()
}

fn store(cluster: &Cluster, node: &str, data: &str, flags: &[&str]) -> Outcome {
    let config = cluster.path("store.toml");
    cluster.run(&[&["store", "--config", &config, "--node", node, "--data", data], flags].concat())
}

#[test]
fn up_returns_a_serving_cluster_and_down_ends_it() {
    let cluster = Cluster::start(&["--workers=5", "--worker-processes=2"]);
    assert!(cluster.run(&["status"]).ok().text().contains("all their replicas vote"));
    let roles: Vec<_> = cluster.nodes().into_iter().map(|node| node.role).collect();
    assert_eq!(roles, ["store", "store", "store", "worker", "worker"]);
    for private in ["access.toml", "store.toml", "authority.toml", "store-1", "worker-1"] {
        assert_eq!(fs::metadata(cluster.path(private)).unwrap().permissions().mode() & 0o077, 0, "{private}");
    }

    let processes = processes(&cluster);
    cluster.pause("store-2");
    cluster.down().ok();
    assert!(!processes.iter().any(Process::is_running));
    cluster.run(&["status"]).fails(3, "no store answers");
    cluster.down().ok();
}

#[test]
fn one_store_and_five_stores_serve_and_restart() {
    let with_idle_stores = ["--stores=5", "--replicas=1", "--partitions=1"];
    for flags in [&["--stores=1"][..], &["--stores=5"], &["--stores=5", "--replicas=5"], &with_idle_stores] {
        let cluster = Cluster::start(flags);
        cluster.put("/a", b"kept");
        cluster.kill_all();
        cluster.heal();
        assert_eq!(cluster.run(&["fs", "get", "/a", "-"]).ok().text(), "kept");
    }
}

#[test]
fn up_starts_only_what_is_missing() {
    let cluster = Cluster::start(&[]);
    let before = pids(&cluster);
    cluster.kill(&["store-2", "worker-1"]);
    cluster.heal();
    let same: Vec<_> = before.iter().zip(pids(&cluster)).map(|(&before, after)| before == after).collect();
    assert_eq!(same, [true, false, true, false, true]);
}

#[test]
fn a_pid_that_has_been_reused_is_left_alone() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let old = pids(&cluster)[0];
    cluster.kill_all();
    let mut stranger = Background::start(Command::new("sleep").arg("120"));
    let nodes = fs::read_to_string(cluster.path("nodes.json")).unwrap();
    let nodes = nodes.replace(&format!("\"pid\": {old}"), &format!("\"pid\": {}", stranger.0.id()));
    fs::write(cluster.path("nodes.json"), nodes).unwrap();
    cluster.down();
    assert!(stranger.0.try_wait().unwrap().is_none());
    cluster.heal();
}

#[test]
fn an_interrupted_bootstrap_is_done_again() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.down().ok();
    fs::rename(cluster.path("shape.json"), cluster.path("bootstrap.json")).unwrap();
    fs::remove_dir_all(cluster.path("store-3")).unwrap();
    cluster.up_with(&["--workers=0", "--partitions=2"]).ok();
    cluster.run(&["status"]).ok();
}

#[test]
fn status_works_without_a_majority_and_says_what_may_be_stale() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.kill(&["store-1"]);
    eventually("the others have taken over", || cluster.run(&["status"]).code == Some(1));
    cluster.pause("store-2");
    assert!(cluster.run(&["status"]).fails(3, "have no leader").text().contains("may be stale"));
    assert_eq!(cluster.status()["partitions"][0]["stale"], true);
    cluster.resume("store-2");
    cluster.heal();
}

#[test]
fn a_folder_or_port_that_is_taken_gets_a_clear_error() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (data, spare) = (cluster.path("store-1"), cluster.path("spare"));
    store(&cluster, "1", &data, &[]).fails(1, "in use by another store");
    store(&cluster, "1", &spare, &[]).fails(1, "is in use; stop whatever listens");
    store(&cluster, "4", &spare, &[]).fails(2, "no store 4");

    cluster.kill(&["store-1"]);
    store(&cluster, "2", &data, &[]).fails(1, "belongs to store 1");
    fs::remove_file(cluster.path("store-1.bootstrapped")).unwrap();
    store(&cluster, "1", &data, &["--bootstrap"]).fails(1, "has been used");
    let squatter = TcpListener::bind(("127.0.0.1", cluster.node("store-1").ports[0])).unwrap();
    cluster.up_with(&[]).fails(1, "cannot listen on");
    drop(squatter);
    cluster.heal();
}

#[test]
fn another_clusters_files_are_refused() {
    let (cluster, other) = (Cluster::start(&["--stores=1", "--workers=0"]), Cluster::unstarted());
    let address = format!("127.0.0.1:{}", cluster.node("store-1").ports[0]);
    let init = || other.run(&["init", "--dir", &other.path(""), "--store", &address]);
    init().ok();
    init().fails(2, "has a cluster's credentials");
    other.up_with(&[]).fails(2, "did not make");
    other.run(&["status"]).fails(3, "not this cluster's");
    cluster.run(&["status", "--cluster", &cluster.path("nodes.json")]).fails(2, "not an access file");
    Outcome::of(&mut tablestack(&["status"]), &[]).fails(3, "there is no local cluster");

    cluster.down().ok();
    store(&other, "1", &cluster.path("store-1"), &[]).fails(1, "belongs to another cluster");
}

#[test]
fn garbage_on_a_port_harms_nothing() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let connect = || TcpStream::connect(("127.0.0.1", cluster.node("store-1").ports[0])).unwrap();
    let _silent: Vec<_> = (0..50).map(|_| connect()).collect();
    for garbage in [noise(1, 100_000), b"GET / HTTP/1.1\r\n\r\n".into(), vec![0x16, 3, 1, 0xff, 0xff]] {
        let mut socket = connect();
        let _ = socket.write_all(&garbage).and_then(|()| socket.read_to_end(&mut Vec::new()));
    }
    cluster.await_health();
}

#[test]
fn a_full_store_refuses_new_data_and_says_why() {
    for (flag, words) in [("--memory-limit=1M", "memory limit"), ("--disk-reserve=1000000T", "free disk")] {
        let cluster = Cluster::start(&["--stores=1", "--workers=0", flag]);
        eventually("the write is refused", || {
            cluster.run_with_input(&["fs", "put", "-", "/a", "--timeout=1"], b"more").stderr.contains(words)
        });
        cluster.run(&["fs", "ls", "/"]).ok();
    }
}

#[test]
fn up_and_down_go_by_the_access_file_and_never_by_another_cluster() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let processes = processes(&cluster);
    cluster.run(&["down"]).ok();
    assert!(!processes.iter().any(Process::is_running));
    cluster.run(&["up"]).ok();
    cluster.await_health();

    let elsewhere = Cluster::unstarted();
    fs::copy(cluster.path("access.toml"), elsewhere.path("access.toml")).unwrap();
    for command in [&["up"][..], &["down"], &["demo", "--keep"]] {
        elsewhere.run(command).fails(2, "is not a local cluster's");
    }
}

#[test]
fn up_counts_the_stores_that_there_are_and_leaves_a_removed_one_alone() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    assert!(cluster.up_with(&["--add-stores=1"]).ok().stderr.contains("is up: 2 stores"));
    cluster.run(&["node", "settle"]).ok();
    cluster.run(&["node", "remove", "store-2"]).ok();
    eventually("it has exited", || !is_running(pids(&cluster)[1]));
    let link = cluster.up_with(&["--json"]).ok().json()["dashboard"].to_string();
    assert_eq!(cluster.nodes().len(), 1);
    assert!(link.contains(&cluster.node("store-1").http.unwrap()));
}

#[test]
fn status_and_the_tables_show_a_full_store() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0", "--disk-reserve=1000000T"]);
    eventually("status warns", || cluster.run(&["status"]).stderr.contains("store-1 is short of disk"));
    assert_eq!(cluster.session().query("select distinct short_of from replicas"), "disk");
}

#[test]
fn status_and_the_tables_show_that_an_unsafe_recovery_has_left_too_few_replicas() {
    let cluster = Cluster::start(&["--workers=0"]);
    let lacking = || cluster.session().query("select distinct lacks_copies from partitions");
    assert_eq!(lacking(), "f");
    cluster.kill(&["store-3"]);
    eventually("status advises", || cluster.run(&["status"]).stderr.contains("start store-3 again"));
    cluster.kill(&["store-2"]);
    cluster.abandon(&["store-2", "store-3"]).ok();
    assert!(cluster.run(&["status"]).stderr.contains("partitions have fewer than 3 replicas"));
    eventually("status asks for stores", || {
        cluster.run(&["status"]).fails(1, "").stderr.contains("add stores")
    });
    cluster.run(&["status"]).fails(1, "partitions have fewer than 3 replicas");
    assert_eq!(lacking(), "t");
}

#[test]
fn a_folder_of_another_format_is_refused_and_left_as_it_is() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.put("/a", b"kept");
    cluster.kill(&["store-3"]);
    let (config, data) = (cluster.path("store.toml"), cluster.path("store-3"));
    let start = |flag| cluster.run(&["store", "--config", &config, "--data", &data, flag]);
    let make_older = |name: &str| {
        let files = files_under(data.as_ref()).into_iter().filter(|path| path.ends_with(name));
        files.for_each(|file| set_format(&file, Format(Format::OLDEST.0 - 1)));
    };
    let refusal = format!("is in format {}, and this release reads format", Format::OLDEST.0 - 1);

    // First only its logs are older, as if they had been copied in, and then the whole of it.
    for name in ["salt", "identity"] {
        make_older(name);
        let before = contents(&data);
        start("--node=3").fails(1, &refusal);
        assert!(contents(&data) == before);
    }
    start("--join=127.0.0.1:1").fails(1, &refusal);
    cluster.up_with(&[]).fails(1, &refusal);
    assert_eq!(cluster.status()["nodes"].as_array().unwrap().len(), 3);
}

#[test]
fn one_checkpoint_that_is_too_new_keeps_the_whole_folder_untouched() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.put("/a", b"kept");
    let (config, data) = (cluster.path("store.toml"), cluster.path("store-3"));
    let manifest = || files_under(data.as_ref()).into_iter().find(|path| path.ends_with("manifest"));
    eventually("a checkpoint is written", || manifest().is_some());
    cluster.kill(&["store-3"]);
    let newer = Format(Format::CURRENT.0 + 1);
    set_format(&manifest().unwrap(), newer);

    let before = contents(&data);
    let refusal = format!("manifest is in format {newer}, and this release reads formats");
    let outcome = cluster.run(&["store", "--config", &config, "--data", &data, "--node=3"]);
    assert!(outcome.stderr.contains("too new"));
    outcome.fails(1, &refusal);
    assert!(contents(&data) == before);
}

pub fn contents(folder: &str) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = files_under(folder.as_ref()).into_iter();
    files.map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

/// A small file has a checksum of the rest, and then its format.
fn set_format(file: &Path, format: Format) {
    let mut bytes = fs::read(file).unwrap();
    bytes[4] = format.0;
    let checksum = codec::checksum(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(file, bytes).unwrap();
}

#[test]
fn stores_that_are_told_to_stop_do_not_panic() {
    let cluster = Cluster::start(&["--workers=0"]);
    for _ in 0..3 {
        cluster.down().ok();
        cluster.heal();
    }
    for store in STORES {
        assert!(!cluster.log(store).contains("panicked"), "{}", cluster.log(store));
    }
}

#[test]
fn status_suspects_that_stores_with_nothing_at_all_were_never_bootstrapped() {
    let cluster = Cluster::start(&["--workers=0"]);
    STORES.iter().for_each(|store| cluster.wipe(store));
    cluster.up_with(&[]).ok();
    eventually("it says so", || cluster.run(&["status"]).stderr.contains("If this cluster has never served"));
}

#[test]
fn status_does_not_count_a_store_that_is_stopping() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
    for store in STORES {
        let process = cluster.node(store).process();
        process.signal(rustix::process::Signal::TERM);
        eventually("it has begun to stop", || cluster.log(store).contains("stopping: "));
        assert_ne!(cluster.run(&["status"]).code, Some(0));
        eventually("it has gone", || !process.is_running());
        cluster.heal();
    }
}
