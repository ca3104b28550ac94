//! Followers of a busy partition take their leader's pages.

use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, HOME};
use tablestack_engine::Room;
use tablestack_kernel::Os;
use tablestack_protocol::NodeId;
use tablestack_protocol::cluster::Resource;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_replica::{Config, Shortage};

/// Any call makes a partition of this cluster busy.
fn cluster() -> Cluster {
    Cluster::with(3, Config { delta_from_bytes: 0, delta_interval: seconds(1.0), ..Config::default() })
}

/// Saves numbered words for a while, and returns how many states of its tables `follower` went through.
fn keep_busy(cluster: &mut Cluster, words: &mut Vec<String>, time: f64, follower: NodeId) -> usize {
    let (end, mut states) = (cluster.now + seconds(time), Vec::new());
    while cluster.now < end {
        words.push(words.len().to_string());
        cluster.save(A, &words[words.len() - 1]);
        states.push(cluster.statuses(HOME)[&follower].applied);
    }
    states.dedup();
    states.len()
}

fn agree(cluster: &mut Cluster) -> bool {
    let mailbox = |node| {
        cluster
            .replica_thread(node)
            .database(HOME)
            .map(|(_, it)| it.tables::<Os>().mail.messages.iter().cloned().collect())
    };
    let [a, b, c]: [Option<Vec<_>>; 3] = [A, B, C].map(mailbox);
    a == b && b == c
}

#[test]
fn followers_apply_a_delta_a_second_while_their_leader_is_busy_and_run_the_rest_when_it_is_not() {
    let (mut cluster, mut words) = (cluster(), Vec::new());
    keep_busy(&mut cluster, &mut words, 2.0, B);
    assert!((4..=6).contains(&keep_busy(&mut cluster, &mut words, 4.0, B)));
    cluster.run(seconds(2.5));
    assert!(agree(&mut cluster));
}

#[test]
fn a_follower_that_takes_over_runs_what_no_delta_has_covered() {
    let (mut cluster, mut words) = (cluster(), Vec::new());
    keep_busy(&mut cluster, &mut words, 3.5, B);
    assert!(cluster.statuses(HOME)[&B].applied + 10 < cluster.statuses(HOME)[&A].applied);
    cluster.kill(A);
    assert!(cluster.run_until(|cluster| cluster.leader().is_some()) < seconds(1.3));
    assert_eq!(cluster.words(), words);
}

#[test]
fn a_follower_that_misses_deltas_takes_them_again_once_it_has_caught_up() {
    let (mut cluster, mut words) = (cluster(), Vec::new());
    keep_busy(&mut cluster, &mut words, 2.5, C);
    cluster.isolate(C);
    keep_busy(&mut cluster, &mut words, 3.0, C);
    cluster.heal();
    keep_busy(&mut cluster, &mut words, 3.0, C);
    assert!(keep_busy(&mut cluster, &mut words, 3.0, C) <= 5);
    cluster.run(seconds(2.5));
    assert!(agree(&mut cluster));
}

#[test]
fn a_busy_leader_transfers_leadership_without_waiting_for_a_delta() {
    let (mut cluster, mut words) = (cluster(), Vec::new());
    keep_busy(&mut cluster, &mut words, 3.5, B);
    cluster.replica_thread(A).leave();
    assert!(cluster.run_until(|cluster| cluster.leader() == Some(B)) < seconds(0.3));
    assert_eq!(cluster.words(), words);
}

#[test]
fn a_delta_in_many_parts_is_taken_whole() {
    let config = Config { delta_from_bytes: 0, append_bytes: 64, ..Config::default() };
    let (mut cluster, mut words) = (Cluster::with(3, config), Vec::new());
    keep_busy(&mut cluster, &mut words, 4.0, B);
    assert!((4..=6).contains(&keep_busy(&mut cluster, &mut words, 8.0, B)));
    cluster.run(seconds(4.5));
    assert!(agree(&mut cluster));
}

#[test]
fn there_are_no_deltas_while_a_store_has_next_to_no_memory() {
    let (mut cluster, mut words) = (cluster(), Vec::new());
    keep_busy(&mut cluster, &mut words, 3.2, B);
    cluster.replica_thread(C).set_shortage(Some(Shortage { severe: true, of: Resource::Memory, node: C }));
    cluster.run(seconds(0.5));
    cluster.replica_thread(C).set_shortage(None);
    cluster.run(seconds(0.2));
    assert!(keep_busy(&mut cluster, &mut words, 2.0, B) > 20);
    keep_busy(&mut cluster, &mut words, 4.0, B);
    assert!(keep_busy(&mut cluster, &mut words, 3.0, B) <= 5);
}

#[test]
fn followers_with_little_room_run_at_once_a_small_call_that_makes_many_rows() {
    let (mut cluster, mut words) = (cluster(), Vec::new());
    cluster.replica_thread(B).set_room(Room {
        now: 8 << 20,
        assured: 8 << 20,
        disk_is_short: false,
        disk_left: None,
    });
    keep_busy(&mut cluster, &mut words, 3.2, B);
    let ops = vec![FileOp::MakeDirectory { path: "/a".repeat(2000).parse().unwrap(), existing_ok: true }];
    let call = cluster.call(A, HOME, Transact { ops }, &[]);
    cluster.answer(call).unwrap();
    cluster.run(seconds(0.3));
    assert_eq!(cluster.database(B, HOME).1.tables::<Os>().files.visits.len(), 2000);
}
