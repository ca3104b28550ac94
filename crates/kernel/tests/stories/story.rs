//! Several kernels, and the streams between them.

use tablestack_kernel::{Header, Kernel};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::jobs::{GetJob, Job};
use tablestack_protocol::procedures::{Answer, Call, CallId, Invocation};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::{JobId, NodeId, PartitionId, Time, codec};

pub const MAP: usize = 0;
/// The first job that is opened, which stories call "job".
pub const JOB: JobId = JobId(1);

/// Partitions by their numbers, whose parcels move only when the story says so.
pub struct Story {
    pub kernels: Vec<Kernel>,
    calls: u128,
}

pub fn write(path: &str, replace: bool) -> FileOp {
    FileOp::Write { path: path.parse().unwrap(), content: NewContent::Empty, replace }
}

impl Story {
    /// The map partition, and so many work partitions.
    pub fn new(partitions: u16) -> Story {
        let map = ClusterMap::founding(vec![Store::new(NodeId(1), "nowhere", "")], 1, partitions, 0);
        Story { kernels: map.partitions.keys().map(|&id| Kernel::new(id, map.clone())).collect(), calls: 0 }
    }

    pub fn entry(&mut self, at: usize, calls: impl IntoIterator<Item = impl Into<Call>>) -> Vec<Answer> {
        self.entry_with(at, Header { ticks: 0, ..self.kernels[at].header() }, calls)
    }

    pub fn entry_with(
        &mut self,
        at: usize,
        header: Header,
        calls: impl IntoIterator<Item = impl Into<Call>>,
    ) -> Vec<Answer> {
        let kernel = &mut self.kernels[at];
        kernel.begin(header);
        let run = |call: Call| {
            self.calls += 1;
            let id = call.needs_id().then_some(CallId { at: Time(0), nonce: self.calls });
            kernel.call(&codec::encode(&Invocation { id, call }), None)
        };
        let answers = calls.into_iter().map(Into::into).map(run).collect();
        kernel.finish();
        answers
    }

    pub fn call(&mut self, at: usize, call: impl Into<Call>) -> Answer {
        self.entry(at, [call]).remove(0)
    }

    pub fn job(&self) -> Job {
        let get = GetJob { name: "job".into(), settled: false };
        codec::decode(&self.kernels[MAP].read(&get.into()).unwrap()).unwrap()
    }

    pub fn delivery(&self, from: usize, to: usize) -> Deliver {
        let outbox =
            self.kernels[from].streams.outboxes.get(&PartitionId(to as u16)).cloned().unwrap_or_default();
        let parcels = outbox.iter_from(0).cloned().collect();
        Deliver { from: PartitionId(from as u16), after: 0, first: outbox.first(), parcels }
    }

    pub fn deliver(&mut self, from: usize, to: usize) {
        self.call(to, self.delivery(from, to)).unwrap();
    }

    /// Lets these partitions talk until they have nothing more to say.
    pub fn settle(&mut self, partitions: &[usize]) {
        for _ in 0..10 {
            for &from in partitions {
                partitions.iter().filter(|&&to| to != from).for_each(|&to| self.deliver(from, to));
            }
        }
    }
}
