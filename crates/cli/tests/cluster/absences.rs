//! One store of three stays away, and the others restart.

use crate::driving::Background;
use crate::harness::*;
use serde_json::json;
use std::fs::{self, File};
use std::net::TcpListener;
use std::process::Stdio;
use tablestack_net::Access;

pub fn start_store(cluster: &Cluster, folder: &str, who: &[&str]) -> Background {
    Background::start(&mut store_command(cluster, folder, who))
}

pub fn store_command(cluster: &Cluster, folder: &str, who: &[&str]) -> std::process::Command {
    let (config, data) = (cluster.path("store.toml"), cluster.path(folder));
    let arguments =
        ["store", "--config", &config, "--data", &data, "--disk-reserve=16M", "--replica-threads=1"];
    let log = File::options().create(true).append(true).open(cluster.path(&format!("logs/{folder}.log")));
    let mut command = cluster.command(&[&arguments, who].concat());
    command.stdout(Stdio::null()).stderr(log.unwrap());
    command
}

/// No other test listens on `host`, so the port stays free.
fn address_on(host: &str) -> String {
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string()
}

#[test]
fn two_stores_restart_while_the_third_stays_away() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=3"]);
    cluster.put("/before", &noise(1, 100_000));
    cluster.kill(&["store-3"]);
    eventually("it is excused everywhere", || {
        let query = "select distinct subject from events where kind = 'voter_excused'";
        cluster.run(&["sql", query]).text().matches("partition ").count() == 4
    });
    cluster.run(&["status"]).fails(1, "store-3");
    cluster.put("/without", b"the third");

    cluster.kill(&["store-1"]);
    cluster.wipe("store-2");
    let mut stores = vec![start_store(&cluster, "store-1", &["--node=1"])];
    stores.push(start_store(&cluster, "store-2", &["--node=2"]));
    assert!(cluster.get("/before") == noise(1, 100_000));
    assert_eq!(cluster.get("/without"), b"the third");
    cluster.put("/after", b"the restart");

    stores.push(start_store(&cluster, "store-3", &["--node=3"]));
    cluster.await_health();
    drop(stores.remove(0));
    cluster.put("/with", b"the third");
    assert_eq!(cluster.get("/after"), b"the restart");
}

#[test]
fn after_a_power_cut_the_advice_loses_nothing_though_a_joined_stores_address_is_gone() {
    let cluster = Cluster::start(&["--workers=0", "--partitions=3"]);
    let joined = start_store(&cluster, "store-4", &["--join", &address_on("127.0.31.1")]);
    eventually("it has joined", || cluster.status()["nodes"][3]["state"] == "up");
    cluster.run(&["node", "drain", "store-3"]).ok();
    cluster.put("/kept", &noise(1, 100_000));
    cluster.with_job("submit", "open", [json!({"id": "waits", "sim": {}})]).ok();
    cluster.kill(&STORES);
    drop(joined);
    let start_others =
        || [1, 2, 3].map(|n| start_store(&cluster, &format!("store-{n}"), &[&format!("--node={n}")]));
    let others = start_others();

    let mut advice = String::new();
    eventually("status says what is awaited", || {
        advice = cluster.run(&["status"]).stderr;
        advice.contains("`store-4 = \"HOST:PORT\"`")
    });
    assert!(advice.find("empty folder").unwrap() < advice.find("node abandon").unwrap(), "{advice}");
    let log = File::create(cluster.path("logs/remove.log")).unwrap();
    let removal = Background::start(cluster.command(&["node", "remove", "store-4"]).stderr(log));
    let newcomer = start_store(&cluster, "newcomer", &["--join", &address_on("127.0.31.2")]);
    for name in ["remove", "newcomer"] {
        eventually("the command says what it waits for", || {
            cluster.log(name).contains("it waits for store-4")
        });
    }
    drop((removal, newcomer));

    let (config, address) = (cluster.path("store.toml"), address_on("127.0.31.3"));
    let moved = format!("{}\n[moved]\nstore-4 = \"{address}\"\n", fs::read_to_string(&config).unwrap());
    fs::write(&config, moved).unwrap();
    drop(others);
    let _others = start_others();
    let _empty = start_store(&cluster, "empty", &["--node=4"]);
    cluster.await_health();
    assert!(cluster.get("/kept") == noise(1, 100_000));
    assert_eq!(cluster.report("open").unwrap()["state"], "running");
    eventually("SQL reaches it", || cluster.run(&["sql", "select count(*) from files"]).code == Some(0));
}

#[test]
fn an_empty_folder_is_not_advised_for_an_only_replica() {
    let cluster = Cluster::start(&["--workers=0", "--stores=2", "--replicas=1", "--partitions=2"]);
    cluster.kill(&["store-2"]);
    let advice = cluster.run(&["status"]).fails(3, "Start what is down").stderr;
    assert!(advice.contains("only replica") && !advice.contains("loses nothing"), "{advice}");
}

#[test]
fn a_store_says_that_it_waits_for_a_listed_one_that_the_cluster_has_never_heard_of() {
    let cluster = Cluster::start(&["--workers=0", "--stores=1", "--partitions=1"]);
    let (file, stranger) = (cluster.path("listed.toml"), address_on("127.0.31.4"));
    let mut access = Access::load(cluster.path("access.toml").as_ref()).unwrap();
    access.stores.push(stranger.clone());
    access.save(file.as_ref()).unwrap();
    let _waiting =
        start_store(&cluster, "waiting", &["--cluster", &file, "--join", &address_on("127.0.31.5")]);
    eventually("it says why", || {
        cluster
            .log("waiting")
            .lines()
            .any(|line| line.starts_with("waiting, since") && line.contains(&stranger))
    });
}
