//! What a leader pushes to a worker.

use crate::client::{CLIENT, session};
use crate::cluster::{Cluster, seconds};
use crate::{A, AWAY, B, C, HOME};
use bytes::Bytes;
use tablestack_protocol::cluster::RaiseFormat;
use tablestack_protocol::exchange::{Assignment, Exchange, Opening, Worker};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{Format, JobId, PartitionId};

/// A cluster with a job that has no tasks yet, and a worker that waits for some.
pub fn idle_worker() -> Cluster {
    with_idle_worker(Cluster::of(3), 1)
}

fn with_idle_worker(mut cluster: Cluster, slots: u32) -> Cluster {
    let open = cluster.call(
        C,
        PartitionId::MAP,
        OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false },
        &[],
    );
    cluster.answer(open).unwrap();
    let worker = Worker { name: "worker".into(), node: "node".into(), slots, equipment: Default::default() };
    let exchange = Exchange {
        session: session(),
        opening: Some(Opening { worker, at: cluster.stamp.time, rests: false }),
        lent: slots.into(),
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports: Vec::new(),
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    };
    let exchange = cluster.call(A, HOME, exchange, &[]);
    cluster.answer(exchange).unwrap();
    cluster
}

fn submit(cluster: &mut Cluster, number: u32, reads: &[&str]) {
    let spec = Spec { reads: reads.iter().copied().collect(), ..Spec::default() };
    let tasks = vec![NewTask { number, id: format!("task{number}").into(), slots: 1, spec }];
    let submit = cluster.call(
        A,
        HOME,
        Submit { job: JobId(1), reuses: false, chunk: number, tasks, edges: Vec::new() },
        &[],
    );
    cluster.answer(submit).unwrap();
}

/// Submits a task that reads these files, and returns what the worker is pushed.
pub fn assignment(cluster: &mut Cluster, reads: &[&str]) -> Option<Assignment> {
    submit(cluster, 0, reads);
    cluster.run(seconds(0.1));
    cluster.assignments.drain(..).flat_map(|assignments| assignments.assignments).next()
}

#[test]
fn a_lease_brings_its_small_inputs_along() {
    let mut cluster = idle_worker();
    let writes = [("/large", &[1; 20_000][..]), ("/small", b"small"), ("/other", b"other")];
    for write in writes.map(|(path, bytes)| cluster.write_file(A, path, bytes)) {
        cluster.answer(write).unwrap();
    }
    let inputs = assignment(&mut cluster, &["/small", "/large"]).unwrap().inputs;
    assert_eq!(Vec::from_iter(inputs.into_iter().map(|input| input.bytes)), [Some("small".into()), None]);
}

#[test]
fn nothing_is_pushed_to_a_connection_that_has_closed() {
    let mut cluster = idle_worker();
    cluster.replica_thread(A).connection_closed(CLIENT);
    assert!(assignment(&mut cluster, &[]).is_none());
}

/// The other partition has written files that hold their own paths. Their names are at home, and their bytes are not.
fn idle_worker_with(slots: u32, paths: &[&str]) -> Cluster {
    let mut cluster = Cluster::of(3);
    cluster.administer(RaiseFormat(Format::CURRENT));
    cluster.run(seconds(1.0));
    for path in paths {
        // Both calls are parked until the name has come.
        cluster.write_file_on(B, AWAY, path, path.as_bytes());
        cluster.run(seconds(0.2));
        cluster.call(A, HOME, Transact { ops: vec![FileOp::Stat { path: path.parse().unwrap() }] }, &[]);
        cluster.run(seconds(0.2));
    }
    let mut cluster = with_idle_worker(cluster, slots);
    cluster.assignments.clear();
    cluster
}

/// Waits for so many assignments, in pushes that leave no gap, and returns the bytes that each brings along.
fn enclosed(cluster: &mut Cluster, count: usize) -> Vec<Vec<Option<Bytes>>> {
    cluster.run_until(|cluster| {
        cluster.assignments.iter().map(|it| it.assignments.len()).sum::<usize>() >= count
    });
    assert!(cluster.assignments.is_sorted_by(|earlier, later| earlier.upto == later.from));
    let assignments = cluster.assignments.drain(..).flat_map(|it| it.assignments);
    assignments.map(|it| it.inputs.into_iter().map(|input| input.bytes).collect()).collect()
}

#[test]
fn a_lease_brings_small_inputs_of_another_partition_along() {
    let mut cluster = idle_worker_with(1, &["/one", "/two"]);
    submit(&mut cluster, 0, &["/two", "/one"]);
    assert_eq!(enclosed(&mut cluster, 1), [[Some("/two".into()), Some("/one".into())]]);
}

#[test]
fn an_input_that_is_read_again_and_again_is_left_to_the_workers_caches() {
    let mut cluster = idle_worker_with(2, &["/popular"]);
    submit(&mut cluster, 0, &["/popular"]);
    assert_eq!(enclosed(&mut cluster, 1), [[Some("/popular".into())]]);
    cluster.run(seconds(0.16));
    submit(&mut cluster, 1, &["/popular"]);
    assert_eq!(enclosed(&mut cluster, 1), [[None]]);
}

#[test]
fn a_later_lease_does_not_overtake_one_that_waits_for_its_input() {
    let mut cluster = idle_worker_with(2, &["/one"]);
    cluster.delays.insert((B, A));
    submit(&mut cluster, 0, &["/one"]);
    submit(&mut cluster, 1, &[]);
    assert!(cluster.assignments.is_empty());
    cluster.heal();
    assert_eq!(enclosed(&mut cluster, 2), [vec![Some("/one".into())], vec![]]);
}

#[test]
fn a_silent_partition_holds_up_one_push_and_is_asked_again_once_it_answers() {
    let mut cluster = idle_worker_with(3, &["/0", "/1", "/2"]);
    cluster.delays.insert((B, A));
    submit(&mut cluster, 0, &["/0"]);
    assert!(cluster.run_until(|cluster| !cluster.assignments.is_empty()) < seconds(0.2));
    assert_eq!(enclosed(&mut cluster, 1), [[None]]);

    submit(&mut cluster, 1, &["/1"]);
    assert!(!cluster.assignments.is_empty());
    assert_eq!(enclosed(&mut cluster, 1), [[None]]);

    cluster.heal();
    submit(&mut cluster, 2, &["/2"]);
    assert_eq!(enclosed(&mut cluster, 1), [[Some("/2".into())]]);
}
