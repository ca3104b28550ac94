//! Stores that are short of disk are sent nothing that may not fit, and deleting gives the disk back.

use crate::calls::short_of_disk;
use crate::catching_up::{churn, cramped};
use crate::cluster::{Cluster, seconds};
use crate::overload::heartbeat;
use crate::{A, B, C, D, HOME};
use tablestack_engine::Room;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_replica::Config;

#[test]
fn a_learner_without_disk_takes_nothing_and_its_move_waits_for_room() {
    let mut cluster = Cluster::of(3);
    churn(&mut cluster);
    cluster.replace(C, D);
    cluster.replica_thread(D).set_shortage(Some(short_of_disk(D)));
    let is_learning = |cluster: &Cluster| cluster.newest_map().partitions[&HOME].learner() == Some(D);
    cluster.run_until(is_learning);
    cluster.run(seconds(2.0));
    assert!(cluster.disk(D, HOME).blob_log.is_empty());

    cluster.replica_thread(D).set_declined([HOME].into());
    cluster.run_until(|cluster| !is_learning(cluster));
    cluster.replica_thread(D).set_shortage(None);
    cluster.run(seconds(5.0));
    assert_eq!(Vec::from_iter(cluster.newest_map().held_by(C)), [HOME]);
    assert!(!is_learning(&cluster));

    cluster.replica_thread(D).set_declined([].into());
    cluster.await_drained(C);
}

#[test]
fn a_follower_without_disk_catches_up_by_a_checkpoint_and_not_by_blobs_that_have_been_replaced() {
    let mut cluster = Cluster::of(3);
    cluster.replica_thread(C).set_shortage(Some(short_of_disk(C)));
    cluster.isolate(C);
    cluster.run(seconds(2.0));
    for round in 1..=3 {
        let call = cluster.write_file(A, "/file", &[round; 70_000]);
        cluster.answer(call).unwrap();
    }
    cluster.heal();
    cluster.run_until(|cluster| {
        assert!(cluster.stores[&C].disks[&HOME].blob_log.len() <= 70_000);
        cluster.checkpoints_sent > 0
    });
    cluster.converge();
}

#[test]
fn deleting_gives_the_disk_back_while_a_checkpoint_is_being_sent() {
    let mut cluster = Cluster::with(3, Config { checkpoint_bytes: 100_000, ..cramped() });
    cluster.kill(C);
    churn(&mut cluster);
    cluster.run(seconds(4.0));
    cluster.late_checkpoints = Some(Vec::new());
    cluster.restart(C);
    cluster
        .run_until(|cluster| cluster.late_checkpoints.iter().flatten().any(|it| it.2.mark.partition == HOME));

    let delete = |file| FileOp::Delete { path: format!("/file-{file}").parse().unwrap(), recursive: false };
    let call = cluster.call(A, HOME, Transact { ops: (1..10).map(delete).collect() }, &[]);
    cluster.answer(call).unwrap();
    cluster.run_until(|cluster| cluster.stores[&A].disks[&HOME].blob_log.len() == 100);
    for (from, to, checkpoint) in cluster.late_checkpoints.take().unwrap() {
        cluster.send_checkpoint(from, to, checkpoint);
    }
    cluster.converge();
}

#[test]
fn stores_that_are_short_of_disk_keep_no_log_for_a_follower_whose_disk_hangs() {
    let mut cluster = Cluster::with(3, cramped());
    cluster.store(C).stalled = true;
    churn(&mut cluster);
    cluster.run(seconds(4.0));
    assert!(cluster.disk(A, HOME).entries.len() > 40);
    for node in [A, B] {
        cluster.replica_thread(node).set_shortage(Some(short_of_disk(node)));
    }
    cluster
        .run_until(|cluster| [A, B].iter().all(|node| cluster.stores[node].disks[&HOME].entries.len() < 40));
    for node in [A, B] {
        cluster.replica_thread(node).set_shortage(None);
    }
    cluster.store(C).stalled = false;
    cluster.converge();
}

/// Calls bring blobs all the time, and each checkpoint is a second under way. So some are always committed before it arrives.
#[test]
fn one_checkpoint_makes_a_follower_without_disk_level_with_a_busy_partition() {
    let mut cluster = Cluster::of(3);
    cluster.replica_thread(C).set_shortage(Some(short_of_disk(C)));
    cluster.replica_thread(C).set_room(Room {
        now: 1 << 30,
        assured: 1 << 30,
        disk_is_short: true,
        disk_left: None,
    });
    cluster.isolate(C);
    let work_for_a_second = |cluster: &mut Cluster| {
        let late = cluster.late_checkpoints.replace(Vec::new());
        for _ in 0..10 {
            let call = cluster.call(A, HOME, heartbeat(), &[1; 70_000]);
            let _ = cluster.answer(call);
            cluster.run(seconds(0.1));
        }
        late.into_iter().flatten().for_each(|(from, to, it)| cluster.send_checkpoint(from, to, it));
    };
    (0..3).for_each(|_| work_for_a_second(&mut cluster));
    cluster.heal();
    (0..20).for_each(|_| work_for_a_second(&mut cluster));
    assert_eq!(cluster.checkpoints_sent, 1);
    assert_eq!(cluster.statuses(HOME)[&A].behind, []);
}
