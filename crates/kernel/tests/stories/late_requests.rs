//! Transactions may still be waiting for names when their directory is deleted.

use crate::story::{self, Story};
use tablestack_kernel::Kernel;
use tablestack_protocol::files::{FileOp, Transact};

fn write(number: usize) -> FileOp {
    story::write(&format!("/d/{number}"), false)
}

/// Partition 3 asks partition 2 for names in `/d`, which is deleted before the requests arrive.
fn ask_too_late(names: usize) -> Story {
    let (mut story, directory) = (Story::new(3), || "/d".parse().unwrap());
    story.entry(2, [Transact { ops: vec![FileOp::MakeDirectory { path: directory(), existing_ok: false }] }]);
    story.settle(&[1, 2]);
    story.entry(1, [Transact { ops: vec![FileOp::Stat { path: directory() }] }]);
    story.settle(&[1, 2]);

    let refused = FileOp::Stat { path: "/missing".parse().unwrap() };
    story.entry(3, [Transact { ops: (0..names).map(write).chain([refused]).collect() }]);
    story.settle(&[1, 3]);
    story.entry(1, [Transact { ops: vec![FileOp::Delete { path: directory(), recursive: true }] }]);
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
    story.entry(2, [Transact { ops: vec![FileOp::MakeDirectory { path: directory(), existing_ok: false }] }]);
    story.settle(&[1, 2]);
    story.entry(3, [Transact { ops: (0..1100).map(write).collect() }]);
    story.settle(&[1, 2, 3]);
    assert!(!story.kernels[2].files.spreads.is_empty());

    // This fetches the directory's own name, so that the delete need not wait.
    story.entry(
        2,
        [Transact { ops: vec![FileOp::Rename { from: directory(), to: directory(), replace: true }] }],
    );
    story.settle(&[1, 2, 3]);
    let delete = Transact { ops: vec![FileOp::Delete { path: directory(), recursive: true }] };
    story.entry(2, [Transact { ops: (2000..2010).map(write).collect() }, delete]);
    story.settle(&[1, 2, 3]);
    assert!(story.kernels[2].files.parked.is_empty());
}
