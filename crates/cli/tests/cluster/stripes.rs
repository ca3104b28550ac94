//! Large files as one whole copy and a stripe, on holders with hosts of their own.

use crate::damage::SCRUB_OFTEN;
use crate::harness::*;
use std::fs;
use std::os::unix::fs::MetadataExt;

const SIZES: [usize; 3] = [65_536 + 9, 900_001, (5 << 20) + 9000];

/// Seven holders, each at a loopback address of its own.
fn on_seven_hosts() -> Cluster {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0", "--holders=7", SCRUB_OFTEN]);
    cluster.down().ok();
    let file = cluster.path("holders.json");
    let addresses: Vec<String> = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    let apart = (2..).zip(addresses).map(|(host, it)| it.replace("127.0.0.1", &format!("127.0.0.{host}")));
    fs::write(&file, serde_json::to_vec(&Vec::from_iter(apart)).unwrap()).unwrap();
    cluster.heal();
    let moved = "select count(*) from sys.holders where address not like '127.0.0.1:%'";
    eventually("both partitions have the new addresses", || cluster.csv(moved) == ["14"]);
    cluster.await_health();
    cluster
}

fn with_files() -> Cluster {
    let cluster = on_seven_hosts();
    SIZES.iter().for_each(|&size| cluster.put(&format!("/{size}"), &noise(size as u64, size)));
    cluster.await_closed_volumes();
    cluster
}

impl Cluster {
    fn has_the_files(&self) -> bool {
        SIZES.iter().all(|&size| self.get(&format!("/{size}")) == noise(size as u64, size))
    }

    /// The holders of the largest volume: that of its whole copy, and then those of its pieces.
    fn lineup(&self) -> Vec<String> {
        let row = self.csv("select holders from volumes order by bytes desc limit 1").remove(0);
        row.trim_matches('"').split(',').map(String::from).collect()
    }

    #[track_caller]
    fn assert_striped(&self) {
        assert_eq!(self.csv("select distinct width, copies, under_protected from volumes"), ["4,3,f"]);
        eventually("the files take under 2.4 times their size", || {
            let files = self.nodes().into_iter().flat_map(|node| files_under(&node.data.join("volumes")));
            let taken: u64 = files.flat_map(fs::metadata).map(|file| file.blocks() * 512).sum();
            (2.25..2.4).contains(&(taken as f64 / SIZES.iter().sum::<usize>() as f64))
        });
    }
}

#[test]
fn a_stripe_is_read_and_backed_up_without_two_holders_and_restores_as_a_stripe() {
    let (old, new) = (with_files(), on_seven_hosts());
    old.assert_striped();
    let lineup = old.lineup();
    old.kill(&[&lineup[0], &lineup[2]]);
    assert!(old.has_the_files());
    old.run(&["status"]).fails(1, "does not answer");
    old.take_backup();
    new.restore_from(&old).ok();
    new.await_health();
    new.assert_striped();
    let lineup = new.lineup();
    new.kill(&[&lineup[0], &lineup[1]]);
    assert!(new.has_the_files());

    let small = Cluster::start(&["--partitions=1", "--workers=0"]);
    small.restore_from(&old).ok();
    assert!(small.has_the_files());
    assert_eq!(small.csv("select distinct width, copies from volumes"), ["1,3"]);
}

#[test]
fn two_emptied_disks_are_refilled_and_removals_move_the_parts_and_then_turn_them_into_copies() {
    let cluster = with_files();
    let lineup = cluster.lineup();
    cluster.kill_all();
    for holder in [&lineup[0], &lineup[5]] {
        fs::remove_dir_all(cluster.node(holder).data.join("volumes")).unwrap();
    }
    cluster.heal();
    cluster.assert_striped();
    cluster.run(&["node", "remove", &lineup[0]]).ok();
    cluster.await_health();
    cluster.assert_striped();
    cluster.run(&["node", "remove", &lineup[1]]).ok();
    cluster.await_health();
    assert_eq!(cluster.csv("select distinct width, copies, under_protected from volumes"), ["1,3,f"]);
    assert!(cluster.has_the_files());
}
