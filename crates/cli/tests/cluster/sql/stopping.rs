//! A store that stops on purpose is not taken to have died of a statement.

use crate::harness::{Cluster, Outcome, eventually};
use std::{fs, thread};

/// The processor time of the children of a process, in ticks.
fn ticks_below(id: impl std::fmt::Display) -> u64 {
    let threads = fs::read_dir(format!("/proc/{id}/task")).unwrap().flatten();
    let children = String::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("children"))));
    let stats =
        children.split_whitespace().flat_map(|child| fs::read_to_string(format!("/proc/{child}/stat")));
    stats
        .map(|stat| stat.rsplit_once(") ").unwrap().1.split(' ').nth(11).unwrap().parse::<u64>().unwrap())
        .sum()
}

#[test]
fn a_long_query_moves_on_when_its_own_store_stops() {
    let cluster = Cluster::start(&["--partitions=1", "--workers=0"]);
    let endless = "select count(*) from generate_series(1, 100000000) a, generate_series(1, 1000) b where a * b % 7 = 3";
    let mut query = cluster.command(&["sql", endless]);
    let asking = thread::spawn(move || Outcome::of(&mut query, b""));
    let mut stores = cluster.nodes();
    let mut busy_store = || {
        let mut found = None;
        eventually("a store has run the query for long", || {
            found = stores.iter().position(|it| it.pid.is_some_and(|id| ticks_below(id) > 300));
            found.is_some() || asking.is_finished()
        });
        found.map(|position| stores.remove(position).name)
    };
    cluster.terminate(&busy_store().unwrap());
    let Some(next) = busy_store() else { panic!("{}", asking.join().unwrap().stderr) };
    cluster.kill(&[&next]);
    asking.join().unwrap().fails(3, "while it worked on the statement");
}
