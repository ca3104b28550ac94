//! Stores that were removed boot again, from disks that do not know it.

use crate::driving::Background;
use crate::harness::*;
use std::fs;
use std::time::Duration;
use tablestack_client::Client;
use tokio::runtime::Runtime;

const CURRENT: [&str; 3] = ["store-4", "store-5", "store-6"];

impl Cluster {
    /// `/file` is `new`. The initial stores' folders `old-1` and `old-2` have `old`, and `old-3` is empty. The access
    /// file lists all six stores, and `initial_stores.toml` only the initial stores.
    fn with_initial_stores_retired() -> Cluster {
        let cluster = Cluster::start(&["--workers=0", "--partitions=1", "--replica-threads=1"]);
        cluster.put("/file", b"old");
        cluster.down().ok();
        [1, 2].iter().for_each(|node| cluster.copy_folder(&format!("store-{node}"), &format!("old-{node}")));
        fs::copy(cluster.path("access.toml"), cluster.path("initial_stores.toml")).unwrap();
        cluster.heal();
        cluster.up_with(&["--add-stores=3"]).ok();
        cluster.run(&["node", "remove", "store-1", "store-2", "store-3"]).ok();
        eventually("they have exited", || !STORES.iter().any(|it| is_running(cluster.node(it).pid.unwrap())));
        cluster.run_with_input(&["fs", "put", "--force", "-", "/file"], b"new").ok();
        cluster
    }

    fn boot_retired(&self) -> [Background; 3] {
        [1, 2, 3].map(|node| self.start_store_on(node, &format!("old-{node}")))
    }

    fn read_as_initial_stores_know_it(&self) -> Outcome {
        self.run(&["fs", "get", "/file", "-", "--timeout=1", "--cluster", &self.path("initial_stores.toml")])
    }
}

#[test]
fn the_cluster_tells_them_and_they_exit() {
    let cluster = Cluster::with_initial_stores_retired();
    for mut store in cluster.boot_retired() {
        eventually("it has exited", || store.0.try_wait().unwrap().is_some());
        assert_eq!(store.0.wait().unwrap().code(), Some(2));
    }
    assert_eq!(cluster.get("/file"), b"new");
}

#[test]
fn an_older_folder_in_their_place_starts_only_once_the_mark_of_the_removal_is_deleted() {
    let cluster = Cluster::with_initial_stores_retired();
    cluster.kill(&CURRENT);
    for node in 1..=3 {
        let folder = format!("store-{node}");
        fs::remove_dir_all(cluster.path(&folder)).unwrap();
        if node < 3 {
            cluster.copy_folder(&format!("old-{node}"), &folder);
        }
        let log = fs::File::create(cluster.path("logs/refused.log")).unwrap();
        let mut store = Background::start(cluster.store_on(node, &folder).stderr(log));
        eventually("it has exited", || store.0.try_wait().unwrap().is_some());
        assert_eq!(store.0.wait().unwrap().code(), Some(2));
        assert!(cluster.log("refused").contains(&format!("{folder}.removed")));
    }

    STORES.iter().for_each(|store| fs::remove_file(cluster.path(&format!("{store}.removed"))).unwrap());
    let _restored = [1, 2, 3].map(|node| cluster.start_store_on(node, &format!("store-{node}")));
    eventually("the backup serves", || cluster.read_as_initial_stores_know_it().stdout == b"old");
}

#[test]
fn they_serve_no_client_that_knows_of_a_store_which_it_cannot_reach() {
    let cluster = Cluster::with_initial_stores_retired();
    cluster.kill(&CURRENT);
    let _retired = cluster.boot_retired();
    // Nothing can tell this client, or them.
    eventually("they have revived", || cluster.read_as_initial_stores_know_it().stdout == b"old");

    let join = ["store", "--config", &cluster.path("store.toml"), "--data", &cluster.path("newcomer")];
    let join = [&join[..], &["--join=127.0.0.1:1"]].concat();
    for command in [
        &["fs", "get", "/file", "-"][..],
        &["fs", "mkdir", "/lost"],
        &["sql", "select count(*) from files"],
        &["dashboard"],
        &["status"],
        &["node", "abandon"],
        &join,
    ] {
        cluster.run(&[command, &["--timeout=3"]].concat()).fails(3, "may be retired ones");
    }
}

#[test]
fn a_client_that_can_reach_both_takes_the_current_stores() {
    let cluster = Cluster::with_initial_stores_retired();
    cluster.put("/another", b"");
    CURRENT.iter().for_each(|store| cluster.pause(store));
    let _retired = cluster.boot_retired();
    eventually("they have revived", || cluster.read_as_initial_stores_know_it().stdout == b"old");
    // They answer first, and until then nobody has told them.
    let asked = [&["fs", "get", "/file", "-"][..], &["sql", "--json", "select count(*) as n from files"]];
    let [file, count] = std::thread::scope(|scope| {
        let asking = asked.map(|command| scope.spawn(|| cluster.run(command).ok()));
        cluster.run(&["status", "--timeout=2"]).fails(3, "may be retired ones");
        CURRENT.iter().for_each(|store| cluster.resume(store));
        asking.map(|asking| asking.join().unwrap())
    });
    assert_eq!(file.text(), "new");
    assert!(count.text().contains('2'), "{}", count.text());
}

#[test]
fn a_listed_store_that_is_only_dead_keeps_no_client_out() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.put("/file", b"kept");
    cluster.pause("store-1");
    assert_eq!(cluster.get("/file"), b"kept");
    cluster.run(&["sql", "select 1"]).ok();
}

/// A client of a cluster whose stores are about to be replaced. It has made one call.
fn idle_client() -> (Cluster, Runtime, Client) {
    let cluster = Cluster::start(&["--workers=0", "--partitions=1", "--replica-threads=1"]);
    cluster.put("/file", b"old");
    cluster.down().ok();
    (1..=3).for_each(|node| cluster.copy_folder(&format!("store-{node}"), &format!("old-{node}")));
    fs::copy(cluster.path("access.toml"), cluster.path("initial_stores.toml")).unwrap();
    cluster.heal();
    let (runtime, access) = (Runtime::new().unwrap(), cluster.access("initial_stores.toml"));
    let client = runtime.block_on(tablestack::global::connect(&access, DEADLINE)).unwrap();
    runtime.block_on(client.files().stat(&"/file".parse().unwrap())).unwrap();
    (cluster, runtime, client)
}

fn replace_initial_stores(cluster: &Cluster) {
    cluster.up_with(&["--add-stores=3"]).ok();
    cluster.run(&["node", "remove", "store-1", "store-2", "store-3"]).ok();
    eventually("they have exited", || !STORES.iter().any(|it| is_running(cluster.node(it).pid.unwrap())));
    cluster.put("/new", b"");
}

/// Its access file names no other store, and nothing has told the retired ones.
#[test]
fn a_client_that_was_idle_through_the_move_does_not_use_them() {
    let (cluster, runtime, client) = idle_client();
    replace_initial_stores(&cluster);
    CURRENT.iter().for_each(|store| cluster.pause(store));
    let _retired = cluster.boot_retired();
    eventually("they have revived", || cluster.read_as_initial_stores_know_it().stdout == b"old");
    let (impatient, path) = (client.with_timeout(Duration::from_secs(2)), "/new".parse().unwrap());
    assert!(runtime.block_on(impatient.files().stat(&path)).unwrap_err().is_unavailable());
    CURRENT.iter().for_each(|store| cluster.resume(store));
    runtime.block_on(client.files().stat(&path)).unwrap();
}

#[test]
fn a_client_that_had_no_connection_through_the_move_reads_its_access_file_again() {
    let (cluster, runtime, client) = idle_client();
    cluster.kill(&STORES);
    cluster.heal();
    replace_initial_stores(&cluster);
    fs::copy(cluster.path("access.toml"), cluster.path("initial_stores.toml")).unwrap();
    runtime.block_on(client.files().stat(&"/new".parse().unwrap())).unwrap();
}

#[test]
fn the_access_file_that_has_removed_them_finds_their_successors_and_is_not_misled() {
    use std::os::unix::fs::PermissionsExt;
    let (cluster, ..) = idle_client();
    let (file, link) = (cluster.path("initial_stores.toml"), cluster.path("link.toml"));
    fs::write(&file, fs::read_to_string(&file).unwrap() + "# A note.\n").unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    cluster.up_with(&["--add-stores=3"]).ok();
    cluster.run(&["node", "remove", "store-1", "store-2", "store-3", "--cluster", &link]).ok();
    eventually("they have exited", || !STORES.iter().any(|it| is_running(cluster.node(it).pid.unwrap())));
    assert!(fs::read_to_string(&file).unwrap().ends_with("# A note.\n"));
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o640);
    cluster.run(&["fs", "mkdir", "/kept", "--cluster", &file]).ok();

    cluster.kill(&CURRENT);
    let _retired = cluster.boot_retired();
    eventually("they are seen through", || {
        cluster.read_as_initial_stores_know_it().stderr.contains("may be retired ones")
    });
}
