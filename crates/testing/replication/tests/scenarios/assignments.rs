//! What a leader pushes to a worker.

use crate::client::{CLIENT, session};
use crate::cluster::{Cluster, seconds};
use crate::{A, C, HOME};
use tablestack_protocol::exchange::{Assignment, Exchange, Opening, Worker};
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{JobId, PartitionId};

/// A cluster with a job that has no tasks yet, and a worker that waits for some.
pub fn idle_worker() -> Cluster {
    let mut cluster = Cluster::of(3);
    let open = cluster.call(
        C,
        PartitionId::MAP,
        OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false },
        &[],
    );
    cluster.answer(open).unwrap();
    let worker =
        Worker { name: "worker".into(), node: "node".into(), slots: 1, equipment: Default::default() };
    let exchange = Exchange {
        session: session(),
        opening: Some(Opening { worker, at: cluster.stamp.time }),
        lent: 1,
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

/// Submits a task that reads these files, and returns what the worker is pushed.
pub fn assignment(cluster: &mut Cluster, reads: &[&str]) -> Option<Assignment> {
    let spec = Spec { reads: reads.iter().copied().collect(), ..Spec::default() };
    let tasks = vec![NewTask { number: 0, id: "task".into(), slots: 1, spec }];
    let submit = cluster.call(
        A,
        HOME,
        Submit { job: JobId(1), reuses: false, chunk: 0, tasks, edges: Vec::new() },
        &[],
    );
    cluster.answer(submit).unwrap();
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
