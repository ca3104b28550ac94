//! Transactions may still be waiting for names when their directory is deleted.

use tablestack_kernel::{Header, Kernel};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::procedures::{Call, CallId, Invocation};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::{PartitionId, Time, codec};

/// Work partitions by their numbers, whose parcels move only when the story says so.
struct Story {
    kernels: Vec<Kernel>,
    calls: u128,
}

impl Story {
    fn new(partitions: u16) -> Story {
        let store = Store::new(tablestack_protocol::NodeId(1), "nowhere", "");
        let map = ClusterMap::founding(vec![store], 1, partitions, 0);
        Story { kernels: map.partitions.keys().map(|&id| Kernel::new(id, map.clone())).collect(), calls: 0 }
    }

    fn entry(&mut self, at: usize, calls: impl IntoIterator<Item = impl Into<Call>>) {
        let kernel = &mut self.kernels[at];
        kernel.begin(Header::default());
        for call in calls.into_iter().map(Into::<Call>::into) {
            self.calls += 1;
            let id = call.needs_id().then_some(CallId { at: Time(0), nonce: self.calls });
            let _ = kernel.call(&codec::encode(&Invocation { id, call }), None);
        }
        kernel.finish();
    }

    fn call(&mut self, at: usize, call: impl Into<Call>) {
        self.entry(at, [call]);
    }

    fn deliver(&mut self, from: usize, to: usize) {
        let outbox =
            self.kernels[from].streams.outboxes.get(&PartitionId(to as u16)).cloned().unwrap_or_default();
        let parcels = outbox.iter_from(0).cloned().collect();
        self.call(to, Deliver { from: PartitionId(from as u16), after: 0, first: 0, parcels });
    }

    /// Lets these partitions talk until they have nothing more to say.
    fn settle(&mut self, partitions: &[usize]) {
        for _ in 0..10 {
            for (&from, &to) in partitions.iter().flat_map(|from| partitions.iter().map(move |to| (from, to)))
            {
                if from != to {
                    self.deliver(from, to);
                }
            }
        }
    }
}

fn write(number: usize) -> FileOp {
    FileOp::Write {
        path: format!("/d/{number}").parse().unwrap(),
        content: NewContent::Empty,
        replace: false,
    }
}

/// Partition 3 asks partition 2 for names in `/d`, which is deleted before the requests arrive.
fn ask_too_late(names: usize) -> Story {
    let (mut story, directory) = (Story::new(3), || "/d".parse().unwrap());
    story.call(2, Transact { ops: vec![FileOp::MakeDirectory { path: directory(), existing_ok: false }] });
    story.settle(&[1, 2]);
    story.call(1, Transact { ops: vec![FileOp::Stat { path: directory() }] });
    story.settle(&[1, 2]);

    let refused = FileOp::Stat { path: "/missing".parse().unwrap() };
    story.call(3, Transact { ops: (0..names).map(write).chain([refused]).collect() });
    story.settle(&[1, 3]);
    story.call(1, Transact { ops: vec![FileOp::Delete { path: directory(), recursive: true }] });
    story.settle(&[1, 3]);
    story.settle(&[1, 2]);
    story.settle(&[1, 2, 3]);
    story
}

#[test]
fn late_requests_leave_nothing_behind() {
    for names in [1, 2000] {
        let Kernel { files, .. } = &ask_too_late(names).kernels[2];
        assert!(!files.lent.is_empty(), "the requests never came");
        assert!(files.visits.is_empty() && files.spreads.is_empty());
    }
}

#[test]
fn a_transaction_wakes_when_its_spread_directory_is_deleted_under_it() {
    let (mut story, directory) = (Story::new(3), || "/d".parse().unwrap());
    story.call(2, Transact { ops: vec![FileOp::MakeDirectory { path: directory(), existing_ok: false }] });
    story.settle(&[1, 2]);
    story.call(3, Transact { ops: (0..1100).map(write).collect() });
    story.settle(&[1, 2, 3]);
    assert!(!story.kernels[2].files.spreads.is_empty());

    // This fetches the directory's own name, so that the delete need not wait.
    story.call(
        2,
        Transact { ops: vec![FileOp::Rename { from: directory(), to: directory(), replace: true }] },
    );
    story.settle(&[1, 2, 3]);
    let delete = Transact { ops: vec![FileOp::Delete { path: directory(), recursive: true }] };
    story.entry(2, [Transact { ops: (2000..2010).map(write).collect() }, delete]);
    story.settle(&[1, 2, 3]);
    assert!(story.kernels[2].files.parked.is_empty());
}
