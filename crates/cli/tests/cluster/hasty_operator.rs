//! An operator who erases a disk the moment that a command exits with 0, while another node stalls, loses nothing.
//!
//! `HASTY_ROUNDS=50` makes it go on for longer.

use crate::harness::*;
use std::thread;
use std::time::Duration;

/// Each node in turn is harmed, and another is paused meanwhile.
fn erase_each(flags: &[&str], nodes: &[&str], is_safe: fn(&Cluster, &str) -> bool) {
    let cluster = Cluster::start(&[&["--partitions=2", "--workers=0"], flags].concat());
    let content = |number: usize| noise(number as u64, [60_000, 900_000][number % 2]);
    let rounds = std::env::var("HASTY_ROUNDS").map_or(nodes.len(), |it| it.parse().unwrap());
    for round in 0..rounds {
        let (victim, stalling) = (nodes[round % nodes.len()], nodes[(round + 2) % nodes.len()]);
        (2 * round..2 * round + 2)
            .for_each(|number| cluster.put(&format!("/{number}/file"), &content(number)));
        thread::scope(|scope| {
            cluster.pause(stalling);
            scope.spawn(|| {
                // The longer pause makes it silent.
                thread::sleep(Duration::from_millis([300, 8000][round % 2]));
                cluster.resume(stalling);
            });
            eventually("the command exits with 0", || is_safe(&cluster, victim));
            cluster.wipe(victim);
        });
        cluster.up_with(&["--timeout=1"]);
    }
    cluster.heal();
    (0..2 * rounds).for_each(|number| assert!(cluster.get(&format!("/{number}/file")) == content(number)));
}

fn status(cluster: &Cluster, _: &str) -> bool {
    cluster.run(&["status"]).code == Some(0)
}

#[test]
fn the_next_store_is_erased_as_soon_as_status_is_content() {
    erase_each(&[], &STORES, status);
}

#[test]
fn the_next_holder_is_erased_as_soon_as_the_cluster_has_settled() {
    let settle = |cluster: &Cluster, _: &str| cluster.run(&["node", "settle"]).code == Some(0);
    erase_each(&["--holders=3"], &["holder-1", "holder-2", "holder-3"], settle);
}

/// Each volume has one copy, so any that the drain has left behind is lost.
#[test]
fn a_holder_is_erased_as_soon_as_it_is_drained() {
    let drain = |cluster: &Cluster, node: &str| cluster.run(&["node", "drain", node]).code == Some(0);
    erase_each(&["--stores=1", "--holders=3"], &["holder-1", "holder-2", "holder-3"], drain);
}
