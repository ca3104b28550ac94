//! How many rows a lookup reads, which no answer shows.

use super::{Given, Known, Owner, candidates, rows};
use crate::services::Services;
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::exchange::{Blame, Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::procedure::{Call, Invocation};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{JobId, NodeId, PartitionId, SessionId, Stamp, TaskNumber, Time, WorkerId};
use tablestack_sql::view::{Keys, Source};
use tablestack_tables::{MemoryPages, Portion, View, weigh_unpacking};

const JOB: JobId = JobId(1);

/// One partition, with tasks that may be retried twice. One worker at a time stays there.
struct Scenario {
    database: Database,
    stays: u64,
}

impl Scenario {
    fn of(tasks: TaskNumber) -> Scenario {
        let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, 1, 0);
        let mut scenario = Scenario { database: Database::new(&OS, PartitionId(1), map), stays: 0 };
        let spec = || Spec { retries: 2, ..Spec::default() };
        let task = |number| NewTask { number, id: format!("t{number}").into(), slots: 1, spec: spec() };
        scenario.entry(Submit {
            job: JOB,
            reuses: false,
            chunk: 0,
            tasks: (0..tasks).map(task).collect(),
            edges: Vec::new(),
        });
        scenario
    }

    fn entry(&mut self, call: impl Call) {
        self.database
            .begin(Header { stamp: Stamp { time: Time(1), ..Stamp::default() }, ..Header::default() });
        self.database.call(&Invocation::new(None, &call).0, None).unwrap();
        self.database.finish();
    }

    /// A worker takes the first tasks that are ready, fails the first `failures` of them, and leaves.
    fn shift(&mut self, (id, name): (u64, &str), slots: u32, failures: u32) {
        self.stays += 1;
        let (session, lent) = (SessionId { worker: WorkerId(id), stay: self.stays }, slots.into());
        let worker = Worker { name: name.into(), node: "node".into(), slots, equipment: Default::default() };
        let opening = Some(Opening { worker, at: Time(1), rests: false });
        self.entry(Exchange {
            session,
            opening,
            lent,
            reserve: 0,
            leaving: false,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports: Vec::new(),
            lent_amounts: Default::default(),
            widest_elsewhere: 0,
        });
        let report = |lease_id: u32| {
            let failure =
                (lease_id < failures).then(|| Outcome::Failed { error: "why".into(), blame: Blame::Task });
            let outcome = failure.or(Some(Outcome::Done { result: [0; 32] }));
            Report { lease_id: lease_id.into(), part: 0, effects: Effects::default(), outcome, worked: None }
        };
        let reports = (0..slots).map(report).collect();
        self.entry(Exchange {
            session,
            opening: None,
            lent,
            reserve: 0,
            leaving: true,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports,
            lent_amounts: Default::default(),
            widest_elsewhere: 0,
        });
        self.database.check().unwrap();
    }

    /// The partition as a checkpoint brings it back.
    fn reloaded(&self) -> Database {
        let mut checkpoint = MemoryPages::default();
        checkpoint.save(&self.database);
        let mut loaded = Database::blank(&OS);
        checkpoint.load_into(&mut loaded).unwrap();
        loaded
    }

    /// For each name: the tasks that its lookup yields, and how many rows that has read.
    fn lookups(&self, names: &[&'static str]) -> BTreeMap<&'static str, (Vec<TaskNumber>, usize)> {
        let (snapshot, part) = (&self.database, &self.database.scheduler().parts[&JOB]);
        let look_up = |&name: &&'static str| {
            let (keys, job_name) = (Keys::default().with_text("worker", name), "job".into());
            let found =
                candidates(Owner { snapshot, job: JOB, name: &job_name, part }, &keys, Portion::WHOLE);
            let mut found: Vec<_> = found.map(|(number, _)| number).collect();
            found.sort_unstable();
            (name, (found, part.workers.named(name).flat_map(|id| part.given_to(id)).count()))
        };
        names.iter().map(look_up).collect()
    }
}

#[test]
fn a_lookup_by_worker_reads_only_the_tasks_that_it_was_given() {
    let (ann, bob, other_bob, crowd) = ((1, "ann"), (2, "bob"), (3, "bob"), (4, "crowd"));
    let mut scenario = Scenario::of(10_000);
    // Task 0 goes from Ann to Bob and back, task 1 stays with Bob, and task 4 goes from Bob to his namesake.
    scenario.shift(ann, 4, 2);
    scenario.shift(bob, 2, 1);
    scenario.shift(ann, 1, 1);
    scenario.shift(bob, 2, 1);
    scenario.shift(other_bob, 1, 0);
    scenario.shift(crowd, 5000, 0);

    let expected = BTreeMap::from([
        ("ann", (vec![0, 2, 3], 4)),
        ("bob", (vec![1, 4, 5], 4)),
        ("crowd", ((6..5006).collect(), 5000)),
        ("nobody", (Vec::new(), 0)),
    ]);
    let names: Vec<_> = expected.keys().copied().collect();
    assert_eq!(scenario.lookups(&names), expected);

    scenario.database = scenario.reloaded();
    assert_eq!(scenario.lookups(&names), expected);
}

#[test]
fn a_folded_part_is_read_whole_by_one_portion_and_unfolded_by_no_other() {
    let mut scenario = Scenario::of(40);
    scenario.shift((1, "ann"), 40, 0);
    let task = |number| NewTask { number, id: format!("t{number}").into(), slots: 1, spec: Spec::default() };
    let tasks = (0..100_000).map(task).collect();
    scenario.entry(Submit { job: JobId(2), reuses: false, chunk: 0, tasks, edges: Vec::new() });
    let snapshot = scenario.reloaded();
    assert!(snapshot.scheduler().parts[&JOB].open().is_none());

    let known = Known { jobs: Arc::new([(JOB, "job".into())].into()), ..Known::default() };
    let read = |view: View<Database>| {
        let source = Source::new(view, Keys::default(), Given { known: known.clone(), ..Given::default() });
        weigh_unpacking(|| rows(&source).count())
    };
    let (idle, busy): (Vec<_>, Vec<_>) =
        View::portions(&snapshot, usize::MAX).map(read).partition(|&read| read == (0, 0));
    assert!(!idle.is_empty() && matches!(busy[..], [(40, _)]), "{idle:?} {busy:?}");
}
