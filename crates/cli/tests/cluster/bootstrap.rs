//! No folder that `--bootstrap` prepared, whether copied or made again, loses what a cluster has saved.

use crate::driving::Background;
use crate::harness::*;
use std::fs;
use std::process::{Command, Stdio};

impl Cluster {
    /// The command that runs an initial store on the folder of this name.
    pub fn store_on(&self, node: u32, folder: &str) -> Command {
        let (config, node, data) = (self.path("store.toml"), node.to_string(), self.path(folder));
        let mut command = self.command(&["store", "--config", &config, "--node", &node, "--data", &data]);
        command.args(["--replica-threads=1", "--disk-reserve=16M"]);
        command
    }

    pub fn start_store_on(&self, node: u32, folder: &str) -> Background {
        Background::start(self.store_on(node, folder).stderr(Stdio::null()))
    }

    pub fn copy_folder(&self, from: &str, to: &str) {
        assert!(
            Command::new("cp").args(["-a", &self.path(from), &self.path(to)]).status().unwrap().success()
        );
    }

    /// Runs `--bootstrap` as on a new machine, which has no receipt.
    pub fn bootstrap_on_new_machine(&self, node: u32, folder: &str) {
        fs::remove_file(self.path(&format!("store-{node}.bootstrapped"))).unwrap();
        assert_eq!(Outcome::of(self.store_on(node, folder).arg("--bootstrap"), &[]).ok().stderr, "");
    }

    /// The files of a cluster whose stores are stopped, and have the newly bootstrapped folders `new-1` to `new-3`.
    fn about_to_be_bootstrapped() -> Cluster {
        let cluster = Cluster::start(&["--workers=0", "--partitions=1"]);
        cluster.down().ok();
        (1..=3).for_each(|node| cluster.bootstrap_on_new_machine(node, &format!("new-{node}")));
        cluster
    }

    #[track_caller]
    fn refuses_to_read(&self, path: &str) {
        self.run(&["fs", "get", path, "-", "--timeout=4"]).fails(3, "");
    }
}

#[test]
fn a_cluster_begins_only_with_all_its_stores() {
    let cluster = Cluster::about_to_be_bootstrapped();
    let _two = [cluster.start_store_on(1, "new-1"), cluster.start_store_on(2, "new-2")];
    eventually("status says why", || cluster.run(&["status"]).stderr.contains("once all its stores run"));
    cluster.refuses_to_read("/nothing");
    let _third = cluster.start_store_on(3, "new-3");
    cluster.await_health();
}

#[test]
fn a_copy_from_before_the_first_start_does_not_vote() {
    let cluster = Cluster::about_to_be_bootstrapped();
    cluster.copy_folder("new-2", "image");
    let [first, second, third] = [1, 2, 3].map(|node| cluster.start_store_on(node, &format!("new-{node}")));
    cluster.await_health();
    // The store keeps its incarnation, so it can vote without recovering first.
    third.pause();
    cluster.put("/saved", &noise(1, 5_000_000));
    drop((first, second));

    let _second = cluster.start_store_on(2, "image");
    third.signal(rustix::process::Signal::CONT);
    cluster.refuses_to_read("/saved");
    let _first = cluster.start_store_on(1, "new-1");
    assert!(cluster.get("/saved") == noise(1, 5_000_000));
}

#[test]
fn two_new_machines_that_are_bootstrapped_again_do_not_outvote_the_third() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.kill(&["store-3"]);
    cluster.put("/saved", b"on the first two");
    cluster.kill(&["store-1", "store-2"]);
    let again = [1, 2].map(|node| {
        cluster.bootstrap_on_new_machine(node, &format!("again-{node}"));
        cluster.start_store_on(node, &format!("again-{node}"))
    });
    cluster.refuses_to_read("/saved");
    let _third = cluster.start_store_on(3, "store-3");
    let why = "the logs of store-1 and store-2 are missing";
    eventually("status says why", || cluster.run(&["status"]).stderr.contains(why));
    cluster.refuses_to_read("/saved");

    let [first, _second] = again;
    drop(first);
    let _first = cluster.start_store_on(1, "store-1");
    assert_eq!(cluster.get("/saved"), b"on the first two");
}

#[test]
fn a_new_machine_that_is_bootstrapped_into_a_serving_cluster_catches_up() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.put("/saved", b"kept");
    cluster.wipe("store-1");
    cluster.bootstrap_on_new_machine(1, "store-1");
    cluster.heal();
    crate::recovery::rebuild_from(&cluster, "store-1");
    assert_eq!(cluster.get("/saved"), b"kept");
}

/// As on the day that no disk is mounted.
#[test]
fn a_flag_that_is_left_in_every_start_script_bootstraps_nothing() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.put("/saved", b"kept");
    cluster.down().ok();
    let unmounted = [1, 2, 3].map(|node| {
        let folder = format!("unmounted-{node}");
        let said = Outcome::of(cluster.store_on(node, &folder).arg("--bootstrap"), &[]).ok().stderr;
        assert!(said.contains("Nothing was bootstrapped") && !fs::exists(cluster.path(&folder)).unwrap());
        cluster.start_store_on(node, &folder)
    });
    cluster.refuses_to_read("/saved");
    drop(unmounted);
    cluster.heal();
    assert_eq!(cluster.get("/saved"), b"kept");
}

#[test]
fn a_clone_of_a_stores_machine_does_not_join() {
    let cluster = Cluster::about_to_be_bootstrapped();
    cluster.copy_folder("new-1", "image");
    cluster.heal();
    for clone in ["image", "store-1"] {
        let (config, data) = (cluster.path("store.toml"), cluster.path(clone));
        let join = ["store", "--config", &config, "--data", &data, "--join=127.0.0.1:1"];
        cluster.run(&join).fails(1, "belongs to store-1");
    }
    assert_eq!(cluster.status()["nodes"].as_array().unwrap().len(), 3);
}
