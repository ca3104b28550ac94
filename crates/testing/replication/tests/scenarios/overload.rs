//! A leader has more calls than it can run soon.

use crate::assignments::idle_worker;
use crate::client::session;
use crate::cluster::{Cluster, seconds};
use crate::{A, B, C, HOME};
use std::collections::VecDeque;
use tablestack_kernel::Os;
use tablestack_protocol::cluster::{OpenEpoch, RaiseFormat};
use tablestack_protocol::exchange::{Exchange, Outcome, Report};
use tablestack_protocol::tasks::{CancelTask, NewTask, Spec, Submit};
use tablestack_protocol::{Epoch, Format, JobId, NodeId, PartitionId, TaskRef, codec};
use tablestack_replica::{Config, PeerMessage};

/// One [bulky] call fills an entry, and a store applies such an entry in every other step.
const CALLS_A_SECOND: usize = 100;

fn narrow_cluster() -> Cluster {
    Cluster::with(3, Config { entry_work_bytes: 2_000, apply_bytes: 1_000, ..Config::default() })
}

pub fn heartbeat() -> Exchange {
    Exchange {
        session: session(),
        opening: None,
        lent: 0,
        reserve: 0,
        leaving: false,
        goes_on: false,
        resend_from: None,
        renewals: 0,
        reports: Vec::new(),
        lent_amounts: Default::default(),
        widest_elsewhere: 0,
    }
}

fn bulky() -> Exchange {
    let report = Report {
        lease_id: 0,
        part: 0,
        effects: Default::default(),
        outcome: Some(Outcome::Abandoned),
        worked: None,
    };
    Exchange { reports: vec![report; 300], ..heartbeat() }
}

fn is_append(message: &PeerMessage) -> bool {
    format!("{message:?}").contains("kind: Append,")
}

impl Cluster {
    fn flood(&mut self, node: NodeId, calls: usize) -> Vec<u64> {
        (0..calls).map(|_| self.call(node, HOME, bulky(), &[])).collect()
    }

    fn answered(&self, calls: &[u64]) -> usize {
        calls.iter().filter(|call| self.answers.contains_key(call)).count()
    }
}

#[test]
fn a_heartbeat_and_a_query_pass_a_backlog() {
    let mut cluster = narrow_cluster();
    let flood = cluster.flood(A, CALLS_A_SECOND);
    cluster.run(seconds(0.2));
    let heartbeat = cluster.call_in_no_hurry(A, HOME, heartbeat());
    let open = cluster.call(C, PartitionId::MAP, OpenEpoch, &[]);
    let epoch: Epoch = codec::decode(&cluster.answer(open).unwrap()).unwrap();
    let now = cluster.now;
    cluster.replica_thread(A).want_snapshot(now, HOME, epoch, 0);

    cluster
        .run_until(|cluster| cluster.answers.contains_key(&heartbeat) && cluster.snapshots.contains_key(&0));
    assert!(cluster.snapshots[&0].is_ok());
    assert!(cluster.answered(&flood) < flood.len() / 2, "{}", cluster.answered(&flood));
    cluster.run_until(|cluster| cluster.answered(&flood) == flood.len());
    assert_eq!(cluster.leader(), Some(A));
}

#[test]
fn a_long_round_trip_does_not_leave_a_backlog_waiting() {
    let config = Config { slow_margin: seconds(60.0), ..narrow_cluster().config };
    let mut cluster = Cluster::with(3, config);
    let flood = cluster.flood(A, 5 * CALLS_A_SECOND);
    let mut in_the_last_second = 0;
    for _ in 0..3 {
        let before = cluster.answered(&flood);
        // Followers' answers arrive ten times a second, so two entries in flight would make twenty calls.
        for _ in 0..10 {
            cluster.delays.extend([(B, A), (C, A)]);
            cluster.run(seconds(0.095));
            cluster.heal();
            cluster.step();
        }
        in_the_last_second = cluster.answered(&flood) - before;
    }
    assert!(in_the_last_second >= 40, "{in_the_last_second}");
}

#[test]
fn leadership_leaves_a_store_whose_entries_are_slow_to_leave_it() {
    let mut cluster = narrow_cluster();
    cluster.flood(A, 10 * CALLS_A_SECOND);
    cluster.run(seconds(0.3));
    // A thin link with a queue for each flow: it lets through whatever is small, and four entries a second to each follower.
    let (began, mut queue) = (cluster.now, VecDeque::new());
    let is_bulky = |(_, message): &mut (NodeId, PeerMessage)| {
        message.heading.from == A && message.heading.partition == HOME && is_append(message)
    };
    while cluster.leader() != Some(B) && cluster.leader() != Some(C) {
        assert!(cluster.now - began < seconds(8.0), "{:#?}", cluster.statuses(HOME));
        queue.extend(cluster.network.extract_if(.., is_bulky));
        if (cluster.now - began).as_millis().is_multiple_of(125) {
            cluster.network.extend(queue.pop_front());
        }
        cluster.step();
    }
}

#[test]
fn a_heartbeat_passes_the_skipping_of_many_tasks_however_many_ticks_are_in_flight() {
    const TASKS: u32 = 150_000;
    let (mut cluster, job) = (idle_worker(), JobId(1));
    cluster.administer(RaiseFormat(Format::CURRENT));
    cluster.run(seconds(1.0));
    for chunk in 0..TASKS / 1_000 {
        let numbers = chunk * 1_000..(chunk + 1) * 1_000;
        let spec = Spec { after: 1, ..Spec::default() };
        let task =
            |number: u32| NewTask { number, id: number.to_string().into(), slots: 1, spec: spec.clone() };
        let edges =
            numbers.clone().filter(|&it| it > 0).map(|number| (0, TaskRef { partition: HOME, number }));
        let (edges, tasks) = (edges.collect(), numbers.map(task).collect());
        let submit = cluster.call(A, HOME, Submit { job, reuses: false, chunk, tasks, edges }, &[]);
        cluster.answer(submit).unwrap();
    }
    let skipped =
        |cluster: &Cluster| cluster.database(A, HOME).1.tables::<Os>().scheduler.parts[&job].progress.skipped;
    let cancel = cluster.call(A, HOME, CancelTask { job, task: 0 }, &[]);
    cluster.answer(cancel).unwrap();
    cluster.delays.extend([(B, A), (C, A)]);
    cluster.run(seconds(0.5));
    let heartbeat = cluster.call_in_no_hurry(A, HOME, heartbeat());
    cluster.run(seconds(0.15));
    cluster.heal();
    cluster.answer(heartbeat).unwrap();
    assert!(skipped(&cluster) < 20_000, "{}", skipped(&cluster));
    cluster.run_until(|cluster| skipped(cluster) == u64::from(TASKS - 1));
}
