//! Replicas that run entries more slowly than their leader logs them.

use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, D, HOME};
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::ReplicaRole;
use tablestack_replica::Config;

fn with_deltas() -> Config {
    Config { delta_from_bytes: 0, ..Config::default() }
}

/// The stores that start in `work` run one entry in every other step.
fn slowly(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) {
    let usual = std::mem::replace(&mut cluster.config.apply_bytes, 1);
    work(cluster);
    cluster.config.apply_bytes = usual;
}

/// Has the leader log an entry in every step, for at most a minute.
#[track_caller]
fn load_until(cluster: &mut Cluster, done: impl Fn(&Cluster) -> bool) {
    let end = cluster.now + seconds(60.0);
    while !done(cluster) {
        assert!(cluster.now < end, "it never happened: {:#?}", cluster.statuses(HOME));
        cluster.leader().map(|leader| cluster.post(leader, "load"));
        cluster.step();
    }
}

fn load_for(cluster: &mut Cluster, time: f64) {
    let end = cluster.now + seconds(time);
    load_until(cluster, |cluster| cluster.now >= end);
}

fn lag(cluster: &Cluster, node: NodeId) -> u64 {
    let statuses = cluster.statuses(HOME);
    statuses[&cluster.leader().unwrap()].applied.saturating_sub(statuses[&node].applied)
}

fn drain_under_load(cluster: &mut Cluster, old: NodeId) {
    slowly(cluster, |cluster| cluster.replace(old, D));
    load_until(cluster, |cluster| cluster.newest_map().held_by(old).count() == 0);
}

fn busy(config: Config) -> Cluster {
    let mut cluster =
        Cluster::with(3, Config { entries_in_flight: 8, gather_from_calls: u32::MAX, ..config });
    load_for(&mut cluster, 10.0);
    cluster
}

#[test]
fn a_move_to_a_slow_store_ends_under_load_with_deltas_and_without() {
    for config in [with_deltas(), Config::default()] {
        let mut cluster = busy(config);
        drain_under_load(&mut cluster, C);
        let words = cluster.words();
        cluster.run_until(|cluster| lag(cluster, D) == 0);
        assert!(words.len() > 2_000);
    }
}

#[test]
fn a_leader_is_drained_under_load_though_all_the_others_are_slow() {
    let mut cluster = busy(Config::default());
    for node in [B, C] {
        slowly(&mut cluster, |cluster| cluster.restart(node));
        load_until(&mut cluster, |cluster| cluster.role(node) == ReplicaRole::Follower);
    }
    drain_under_load(&mut cluster, A);
}

#[test]
fn a_slow_follower_that_has_missed_a_delta_gets_one_from_its_own_base() {
    let mut cluster = busy(with_deltas());
    slowly(&mut cluster, |cluster| cluster.restart(C));
    load_for(&mut cluster, 20.0);
    for pause in [1.5, 3.0, 8.0] {
        cluster.isolate(C);
        load_for(&mut cluster, pause);
        cluster.heal();
        load_for(&mut cluster, 15.0);
        // From here on deltas alone keep it within two of their intervals.
        let checkpoints = cluster.checkpoints_sent;
        for _ in 0..10 {
            load_for(&mut cluster, 1.0);
            assert!(lag(&cluster, C) <= lag(&cluster, B) + 1, "{:#?}", cluster.statuses(HOME));
        }
        assert_eq!(cluster.checkpoints_sent, checkpoints);
    }
    cluster.converge();
}

#[test]
fn a_follower_that_gains_on_the_log_is_sent_no_checkpoint() {
    let mut cluster = busy(Config::default());
    slowly(&mut cluster, |cluster| cluster.restart(C));
    cluster.run(seconds(25.0));
    assert!(lag(&cluster, C) > 0);
    cluster.converge();
    assert_eq!(cluster.checkpoints_sent, 0);
}
