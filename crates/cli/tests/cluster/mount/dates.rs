//! Files' dates in a cluster whose stores' wall clocks were once far ahead. See `dates.py`.

use super::Mount;
use crate::clocks::restart_with_clocks_ahead;
use crate::harness::{Cluster, Outcome, STORES};
use std::process::Command;

#[test]
fn dates_are_right_and_saves_keep_their_order_once_the_wall_clocks_are_set_back() {
    let cluster = Cluster::start(&["--workers=1"]);
    restart_with_clocks_ahead(&cluster, &STORES, 200_000);
    cluster.run(&["fs", "mkdir", "/early"]).ok();
    cluster.kill(&STORES);
    cluster.heal();
    let Some([here, there]) = &Mount::pair(&cluster) else { return };
    let (tablestack, mut python) = (cluster.command(&[]), Command::new("python3"));
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mount/dates.py"));
    python.args([&here.folder, &there.folder]).arg(tablestack.get_program()).args(tablestack.get_args());
    python.envs(tablestack.get_envs().filter_map(|(name, value)| Some((name, value?))));
    Outcome::of(&mut python, b"").ok();
}
