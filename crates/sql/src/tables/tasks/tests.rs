//! How many rows a lookup reads, which no answer shows.

use super::{Keys, Owner, candidates};
use datafusion::prelude::{col, lit};
use std::collections::BTreeMap;
use tablestack_kernel::{Header, Kernel};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::procedures::{Call, Invocation};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{GrantId, JobId, NodeId, PartitionId, Stamp, TaskNumber, Time, WorkerId, codec};
use tablestack_tables::MemoryPages;

const JOB: JobId = JobId(1);

/// One partition, with tasks that may be retried twice. One worker at a time stays there.
struct Story {
    kernel: Kernel,
    stays: u64,
}

impl Story {
    fn of(tasks: TaskNumber) -> Story {
        let map = ClusterMap::founding(vec![Store::new(NodeId(1), "nowhere", "")], 1, 1, 0);
        let mut story = Story { kernel: Kernel::new(PartitionId(1), map), stays: 0 };
        let spec = || Spec { retries: 2, ..Spec::default() };
        let task = |number| NewTask { number, id: format!("t{number}").into(), slots: 1, spec: spec() };
        story.entry(Submit { job: JOB, chunk: 0, tasks: (0..tasks).map(task).collect(), edges: Vec::new() });
        story
    }

    fn entry(&mut self, call: impl Into<Call>) {
        self.kernel.begin(Header { stamp: Stamp { time: Time(1), ..Stamp::default() }, ..Header::default() });
        self.kernel.call(&codec::encode(&Invocation { id: None, call: call.into() }), None).unwrap();
        self.kernel.finish();
    }

    /// A worker takes the first tasks that are ready, fails the first `failures` of them, and leaves.
    fn shift(&mut self, (id, name): (u64, &str), slots: u32, failures: u32) {
        self.stays += 1;
        let (grant, lent) = (GrantId { worker: WorkerId(id), stay: self.stays }, slots.into());
        let worker = Worker { name: name.into(), node: "node".into(), slots };
        let opening = Some(Opening { worker, at: Time(1) });
        self.entry(Exchange {
            grant,
            opening,
            lent,
            leaving: false,
            resend_from: None,
            renewals: 0,
            reports: Vec::new(),
        });
        let report = |ticket: u32| {
            let failure = (ticket < failures).then(|| Outcome::Failed { error: "why".into() });
            let outcome = failure.or(Some(Outcome::Done { result: [0; 32] }));
            Report { ticket: ticket.into(), part: 0, effects: Effects::default(), outcome }
        };
        let reports = (0..slots).map(report).collect();
        self.entry(Exchange {
            grant,
            opening: None,
            lent,
            leaving: true,
            resend_from: None,
            renewals: 0,
            reports,
        });
        self.kernel.check().unwrap();
    }

    /// For each name: the tasks that its lookup yields, and how many rows that has read.
    fn lookups(&self, names: &[&'static str]) -> BTreeMap<&'static str, (Vec<TaskNumber>, usize)> {
        let (image, part) = (&self.kernel, &self.kernel.scheduler.parts[&JOB]);
        let look_up = |&name: &&'static str| {
            let (keys, job_name) = (Keys::of(&[col("worker").eq(lit(name))]), "job".into());
            let found = candidates(Owner { image, job: JOB, name: &job_name, part }, &keys);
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
    let mut story = Story::of(10_000);
    // Task 0 goes from Ann to Bob and back, task 1 stays with Bob, and task 4 goes from Bob to his namesake.
    story.shift(ann, 4, 2);
    story.shift(bob, 2, 1);
    story.shift(ann, 1, 1);
    story.shift(bob, 2, 1);
    story.shift(other_bob, 1, 0);
    story.shift(crowd, 5000, 0);

    let expected = BTreeMap::from([
        ("ann", (vec![0, 2, 3], 4)),
        ("bob", (vec![1, 4, 5], 4)),
        ("crowd", ((6..5006).collect(), 5000)),
        ("nobody", (Vec::new(), 0)),
    ]);
    let names: Vec<_> = expected.keys().copied().collect();
    assert_eq!(story.lookups(&names), expected);

    let mut checkpoint = MemoryPages::default();
    checkpoint.save(&story.kernel);
    story.kernel = checkpoint.load().unwrap();
    assert_eq!(story.lookups(&names), expected);
}
