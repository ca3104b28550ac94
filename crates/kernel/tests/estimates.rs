//! A submitter's estimate of its job's size is kept for showing, and has no say in when the job ends.

use tablestack_kernel::{Header, Kernel};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::jobs::{GetJob, Job, JobState, OpenJob, PinBlocks, SealJob, StopJob};
use tablestack_protocol::procedures::{Call, CallId, Invocation};
use tablestack_protocol::{JobId, NodeId, PartitionId, Time, codec};

const JOB: JobId = JobId(1);

struct MapPartition {
    kernel: Kernel,
    calls: u128,
}

impl MapPartition {
    fn with_an_open_job() -> MapPartition {
        let map = ClusterMap::founding(vec![Store::new(NodeId(1), "nowhere", "")], 1, 1, 0);
        let mut partition = MapPartition { kernel: Kernel::new(PartitionId::MAP, map), calls: 0 };
        partition.call(OpenJob { name: "job".into(), block_lines: 1 }).unwrap();
        partition
    }

    /// The job after a call that is not refused.
    fn call(&mut self, call: impl Into<Call>) -> Option<Job> {
        self.calls += 1;
        let invocation =
            Invocation { id: Some(CallId { at: Time(0), nonce: self.calls }), call: call.into() };
        self.kernel.begin(Header::default());
        let answer = self.kernel.call(&codec::encode(&invocation), None);
        self.kernel.finish();
        answer.ok().map(|_| self.job())
    }

    fn job(&self) -> Job {
        let get = GetJob { name: "job".into(), settled: false };
        codec::decode(&self.kernel.read(&get.into()).unwrap()).unwrap()
    }
}

fn pin(block: u32, estimate: Option<u64>) -> PinBlocks {
    PinBlocks { job: JOB, from: block, hashes: vec![[1; 16]], spared: Vec::new(), last: false, estimate }
}

#[test]
fn the_estimate_that_has_seen_most_of_the_file_is_kept() {
    let mut map = MapPartition::with_an_open_job();
    let pins = [pin(0, None), pin(1, Some(70)), pin(2, Some(80)), pin(1, Some(70)), pin(3, None)];
    let expected = pins.map(|pin| map.call(pin).unwrap().expected_tasks());
    assert_eq!(expected, [None, Some(70), Some(80), Some(80), Some(80)]);

    assert!(map.call(PinBlocks { hashes: vec![[2; 16]], ..pin(3, Some(5)) }).is_none(), "a different file");
    assert_eq!(map.job().expected_tasks(), Some(80));
    assert_eq!(map.call(StopJob { job: JOB, flaw: None }).unwrap().expected_tasks(), None);
}

#[test]
fn only_the_seal_says_when_a_job_is_done() {
    for (estimate, tasks, state) in [(0, 1, JobState::Running), (u64::MAX, 0, JobState::Done)] {
        let mut map = MapPartition::with_an_open_job();
        let job = map.call(PinBlocks { last: true, ..pin(0, Some(estimate)) }).unwrap();
        assert_eq!(job.state, JobState::Running);
        let job = map.call(SealJob { job: JOB, tasks }).unwrap();
        assert_eq!((job.state, job.expected_tasks()), (state, Some(tasks)));
    }
}
