//! What a leader takes, by the class that it derives.

use crate::calls::short_of_disk;
use crate::cluster::{Cluster, seconds};
use crate::{A, C, HOME};
use bytes::Bytes;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::growing::{BeginJob, ReleaseValues, Withdraw};
use tablestack_protocol::jobs::{OpenJob, PinBlocks};
use tablestack_protocol::limits::MAX_STATE_BYTES;
use tablestack_protocol::mail::{Body, RemoveMailbox, Step};
use tablestack_protocol::procedure::Call;
use tablestack_protocol::tasks::Submit;
use tablestack_protocol::{JobId, PartitionId, Path, Refusal};

fn path(text: &str) -> Path {
    text.parse().unwrap()
}

fn transact(op: FileOp) -> Transact {
    Transact { ops: vec![op] }
}

fn step(consume: u32, state: usize, sends: usize) -> Step {
    let sends = vec![("other".into(), Body::Inline(Bytes::new())); sends];
    Step { mailbox: "words".into(), version: 0, consume, state: vec![0; state].into(), sends }
}

impl Cluster {
    fn is_too_full_for(&mut self, call: impl Call, blob: &[u8]) -> bool {
        let id = self.call(A, HOME, call, blob);
        matches!(self.answer(id), Err(Refusal::Full(_)))
    }

    #[track_caller]
    fn refuses(&mut self, call: impl Call) {
        assert!(self.is_too_full_for(call, &[]));
    }

    #[track_caller]
    fn takes_without_a_blob(&mut self, call: impl Call + Clone) {
        assert!(
            !self.is_too_full_for(call.clone(), &[]) && self.is_too_full_for(call, b"bytes for the disk")
        );
    }
}

#[test]
fn a_full_store_takes_only_what_leaves_it_no_fuller() {
    let mut cluster = Cluster::of(3);
    cluster.replica_thread(A).set_shortage(Some(short_of_disk(A)));
    let pins = PinBlocks {
        job: JobId(1),
        from: 0,
        hashes: vec![],
        advice: Default::default(),
        last: true,
        estimate: None,
    };
    cluster.refuses(transact(FileOp::Rename { from: path("/a"), to: path("/b/c/d"), replace: false }));
    cluster.refuses(step(0, 1, 0));
    cluster.refuses(step(1, 100_000, 0));
    cluster.refuses(step(1, 0, 2));
    cluster.refuses(OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false });
    cluster.refuses(BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false });
    cluster.refuses(pins);

    cluster.takes_without_a_blob(transact(FileOp::Stat { path: path("/a") }));
    cluster.takes_without_a_blob(transact(FileOp::Delete { path: path("/a"), recursive: true }));
    cluster.takes_without_a_blob(step(1, 8, 0));
    cluster.takes_without_a_blob(RemoveMailbox { mailbox: "words".into() });
    cluster.takes_without_a_blob(Withdraw { job: JobId(1), ids: vec!["task".into()] });
    cluster.takes_without_a_blob(ReleaseValues { job: JobId(1), ids: vec!["task".into()] });

    let deep =
        |n| FileOp::Delete { path: path(&format!("/night/{n}/lane/align/sorted/reads")), recursive: false };
    cluster.takes_without_a_blob(Transact { ops: (0..1000).map(deep).collect() });
    cluster.refuses(Transact { ops: (0..2000).map(deep).collect() });
}

#[test]
fn tasks_are_taken_only_once_their_job_has_been_announced() {
    let mut cluster = Cluster::of(3);
    let submit = |cluster: &mut Cluster| {
        let chunk = Submit { job: JobId(1), reuses: false, chunk: 0, tasks: Vec::new(), edges: Vec::new() };
        let id = cluster.call(A, HOME, chunk, &[]);
        cluster.answer(id).map(drop)
    };
    assert_eq!(submit(&mut cluster), Err(Refusal::Busy));
    cluster.call(
        C,
        PartitionId::MAP,
        OpenJob { name: "job".into(), block_lines: 1, user: None, reuses: false },
        &[],
    );
    cluster.run(seconds(1.0));
    assert_eq!(submit(&mut cluster), Ok(()));
}

#[test]
fn a_crowd_of_reads_with_large_answers_is_answered_a_few_at_a_time() {
    let mut cluster = Cluster::of(3);
    let keep = cluster.call(A, HOME, step(0, MAX_STATE_BYTES, 0), &[]);
    cluster.answer(keep).unwrap();
    let reads: Vec<_> = (0..64).map(|_| cluster.look(A, 0)).collect();
    cluster.answer(reads[1]).unwrap();
    assert!(!cluster.answers.contains_key(&reads[63]));
    cluster.answer(reads[63]).unwrap();
}
