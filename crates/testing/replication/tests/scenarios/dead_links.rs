//! Replicas move though two stores cannot reach each other.

use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, D, HOME};
use tablestack_protocol::PartitionId;
use tablestack_protocol::cluster::Health;

#[test]
fn a_move_ends_though_its_learner_is_cut_off_from_the_leader() {
    for is_cut_from_two in [false, true] {
        let mut cluster = Cluster::of(3);
        cluster.save(A, "kept");
        cluster.cut(A, D);
        if is_cut_from_two {
            cluster.cut(B, D);
        }
        cluster.replace(B, D);
        cluster.run(seconds(40.0));
        cluster.await_drained(B);
        assert!(cluster.newest_map().is_voter(D, HOME));
        assert_eq!(cluster.words(), ["kept"]);
    }
}

#[test]
fn a_store_that_is_cut_off_from_the_maps_leader_alone_is_up_and_takes_replicas() {
    let mut cluster = Cluster::of(3);
    assert_eq!(cluster.leader_of(PartitionId::MAP), Some(C));
    cluster.cut(C, D);
    cluster.replace(B, D);
    cluster.run(seconds(20.0));
    cluster.await_drained(B);
    cluster.run(seconds(15.0));
    assert_eq!(cluster.newest_map().stores[&D].health, Health::Up);
}
